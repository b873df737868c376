package simulator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"custody/internal/protocol"
)

const (
	// repairTimeout covers a restart check, the detection of a lost witness, and several replacements.
	repairTimeout = 150 * time.Second
	// parityRepairTimeout covers the sweep that finds a lost copy, the rebuild delay of the seeds, and several derivations.
	parityRepairTimeout = 8 * time.Minute
	// quiescenceTimeout covers the timeouts of an abandoned stream and of its transfer.
	quiescenceTimeout = 90 * time.Second
)

// checkConvergence checks what the archive promises once every fault has ended, and pauses rotation.
func (c *cluster) checkConvergence() {
	c.waitForRotation()
	c.waitUntil(repairTimeout, func() error { return cmp.Or(c.checkGroups(), c.checkEvacuations(), c.checkDamageReports()) })
	if c.expectsRepairs {
		c.waitUntil(parityRepairTimeout, c.checkRepairs)
	}
	c.setRotationPaused(true)
	c.waitUntil(quiescenceTimeout, c.checkQuiescence)
	c.checkFinalReads()
	for _, h := range c.listRunningHosts() {
		h.checkRetirements()
	}
	c.assertNoError(c.history.checkLinearizable(c.objects))
}

// isLost includes a record for which a recovery found no copy. The oracle checks that none was to be found.
func (c *cluster) isLost(object *objectState) bool {
	return c.oracle.lostCopies[object.getCopyKey()] || object.record.Damage == protocol.CodeUnrecovered && !c.oracle.isProtected(object)
}

// waitForRotation checks P5: every document whose copy survives changes holder within its epoch and the grace period.
func (c *cluster) waitForRotation() {
	start := c.GetNow()
	c.waitUntil(c.epoch+protocol.GracePeriod, func() error {
		for _, state := range c.oracle.groups {
			for _, object := range state.objects {
				if object.heldSince <= start && !c.isLost(object) && !object.record.Label.Object.IsParity() {
					return fmt.Errorf("P5: copy %+v is on peer %s since %s", object.record.Label.GetRef(), object.record.GetHolder(), object.heldSince)
				}
			}
		}
		return nil
	})
}

// checkGroups returns an error unless every group has all its voters, and no other peer has a replica of it.
func (c *cluster) checkGroups() error {
	replicaCounts := map[protocol.PeerID]int{}
	for _, state := range c.oracle.groups {
		route := state.route
		if len(route.Members) != c.witnessCount || route.CountVoters() != c.witnessCount {
			return fmt.Errorf("route %+v does not have exactly %d voters", route, c.witnessCount)
		}
		for _, member := range route.Members {
			h := c.hostsByID[member.Peer]
			applied := h.node.Witness.GetLedger(route.Group)
			if !h.isRunning() || applied == nil || applied.GetGroupConfig().Position != route.Position {
				return fmt.Errorf("member %s of route %+v has not caught up", h, route)
			}
			replicaCounts[member.Peer]++
		}
	}
	for _, h := range c.listRunningHosts() {
		if actual, expected := h.node.Witness.GetStatus().ReplicaCount, replicaCounts[h.record.ID]; actual != expected {
			return fmt.Errorf("peer %s has %d replicas, expected %d", h, actual, expected)
		}
	}
	return nil
}

// checkEvacuations returns an error if an evacuating peer has a custody log or a copy that could move.
func (c *cluster) checkEvacuations() error {
	for _, h := range c.listRunningHosts() {
		if !h.node.IsEvacuating() {
			continue
		}
		status := h.node.Holder.GetStatus()
		if len(h.disk.records) > 0 || len(h.disk.copies) > len(status.Damaged) || len(status.Damaged) == 0 && !h.node.IsEmpty() {
			return fmt.Errorf("evacuating peer %s has %d log records and copies %v; status %+v", h, len(h.disk.records), h.disk.listCopyKeys(), status)
		}
	}
	return nil
}

// checkDamageReports returns an error if a running holder has lost a copy and its record does not say so.
func (c *cluster) checkDamageReports() error {
	for _, state := range c.oracle.groups {
		for _, object := range state.objects {
			if c.isLost(object) && object.record.Damage == protocol.CodeOK && !c.hostsByID[object.record.GetHolder()].isDestroyed {
				return fmt.Errorf("lost copy %+v on peer %s is not recorded as damaged", object.record.Label.GetRef(), object.record.GetHolder())
			}
		}
	}
	return nil
}

// checkQuiescence checks P3: no transfer is pending, and the disks have each current copy and nothing else.
func (c *cluster) checkQuiescence() error {
	for _, h := range c.listRunningHosts() {
		if !h.table.Orders.GetSettings().RotationPaused {
			return fmt.Errorf("peer %s has not received the order to pause rotation", h)
		}
		for _, key := range h.disk.listCopyKeys() {
			if object := c.oracle.objects[key.object]; (object == nil || !object.exists || object.getCopyKey() != key) && !c.isRetainable(h, key) {
				return fmt.Errorf("P3: peer %s has a spare copy of object %s from transfer %d", h, key.object, key.transfer)
			}
		}
	}
	for _, state := range c.oracle.groups {
		for pending := range state.ledger.IterateTransfers() {
			return fmt.Errorf("P3: transfer %d of group %d is still pending", pending.ID, state.route.Group)
		}
		for _, wipe := range state.ledger.GetUnconfirmedWipes() {
			h, key := c.hostsByID[wipe.Holder], getCopyKey(wipe.Copy)
			_, isOnDisk := h.disk.copies[key]
			if !h.isDestroyed && (!isOnDisk || !c.isRetainable(h, key) || !c.isLostUnreported(key.object)) {
				return fmt.Errorf("the wipe of %+v on peer %s is unconfirmed", wipe.Copy, wipe.Holder)
			}
		}
		for _, object := range state.objects {
			ref, h := object.record.Label.GetRef(), c.hostsByID[object.record.GetHolder()]
			if h.disk.checkCopy(ref) != protocol.CodeOK && !c.isLost(object) {
				return fmt.Errorf("P3: holder %s has no copy of %+v", h, ref)
			}
		}
	}
	return nil
}

// hasUnprovenVersion reports whether a recovery keeps a version of id above its record, because no survivor had reached the route. It then refuses that name.
func (c *cluster) hasUnprovenVersion(id protocol.ObjectID) bool {
	object := c.oracle.objects[id]
	return slices.ContainsFunc(c.oracle.getGroupState(id).ledger.GetRecovery().ListQuarantinedRecords(), func(kept protocol.Record) bool {
		return kept.Label.Object == id && kept.Label.Version < c.oracle.unprovenBelow && (object == nil || !object.exists || object.record.Label.Version < kept.Label.Version)
	})
}

// checkFinalReads checks that each object is readable, absent or refused, exactly as its record and its disk require.
func (c *cluster) checkFinalReads() {
	reads := make([]*operation, len(c.objects))
	c.runOperations(len(reads), func(cl *client, index int, done func()) { reads[index] = cl.readObject(c.objects[index], done) })
	for _, read := range reads {
		object := c.oracle.objects[read.object]
		if isLost := object != nil && object.exists && c.isLost(object); read.result == resultRefused && !isLost && !c.hasUnprovenVersion(read.object) {
			c.failRun("a read of object %s without faults was refused", read.object)
		}
	}
}
