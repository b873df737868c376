package simulator

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"custody/internal/protocol"
)

// maxAuditedObjectCount bounds the archives in which the oracle reads every stripe after every entry.
const maxAuditedObjectCount = 64

// parityOracle checks the invariants E1 to E6 of docs/parity.md, except E5, which toleranceOracle checks.
type parityOracle struct {
	// members has the documents that were in an encoded stripe in the previous state of their group.
	members map[protocol.ObjectID]*memberState
	// keyOwners maps each member key that a ledger has had to its document.
	keyOwners map[protocol.MemberKey]protocol.ObjectID
	// formerCopies has the copy that each rebuild has replaced, with the generation of that rebuild.
	formerCopies map[copyKey]protocol.Generation
	// witnesses has every peer that a route has named. Such a peer may forward the replies of its group.
	witnesses map[protocol.PeerID]bool
	// claimedStripes has each stripe that was the only one of a document while that counted as protected.
	claimedStripes map[protocol.StripeID]bool
	// establishedStripes has those of them that were established during such a claim. They owe the target, and the others a tolerance of 1.
	establishedStripes map[protocol.StripeID]bool
}

func newParityOracle() parityOracle {
	return parityOracle{
		members: map[protocol.ObjectID]*memberState{}, keyOwners: map[protocol.MemberKey]protocol.ObjectID{},
		formerCopies: map[copyKey]protocol.Generation{}, witnesses: map[protocol.PeerID]bool{}, claimedStripes: map[protocol.StripeID]bool{},
		establishedStripes: map[protocol.StripeID]bool{},
	}
}

func (p *parityOracle) recordWitnesses(route protocol.GroupConfig) {
	for _, member := range route.Members {
		p.witnesses[member.Peer] = true
	}
}

func (s shape) isAudited() bool { return s.Parity && s.objectCount <= maxAuditedObjectCount }

type memberState struct {
	label      protocol.Label
	generation protocol.Generation
	layouts    []protocol.StripeLayout // The newest first.
}

func (m *memberState) findOwnShard(layout protocol.StripeLayout) protocol.ShardLocation {
	return layout.Shards[slices.IndexFunc(layout.Shards, func(shard protocol.ShardLocation) bool { return shard.Label.Object == m.label.Object })]
}

// observeStripes compares the stripes of a group with those of its previous state.
func (o *oracle) observeStripes(state *groupState) {
	if !o.cluster.isAudited() {
		return
	}
	table, generation := state.ledger.GetStripes(), state.position.GetGeneration()
	current := map[protocol.ObjectID]*memberState{}
	for _, object := range state.objects {
		label := object.record.Label
		if label.Object.IsParity() || object.record.Damage == protocol.CodeUnrecovered {
			continue
		}
		member := &memberState{label: label, generation: generation, layouts: table.ListLayouts(label.Object)}
		for _, layout := range member.layouts {
			o.parity.keyOwners[member.findOwnShard(layout).Key] = label.Object
		}
		current[label.Object] = member
	}
	for _, id := range o.cluster.objects {
		if o.getGroupState(id) != state {
			continue
		}
		previous, next := o.parity.members[id], current[id]
		o.parity.members[id] = next
		switch {
		case previous == nil || previous.generation != generation:
		case next != nil && next.label.Version == previous.label.Version:
		case next != nil || !o.objects[id].exists:
			o.checkErasure(state, previous)
		}
	}
	o.checkFormerCopies(state)
}

// checkErasure checks E2: the entry that ends a version leaves none of its keys in the ledger.
func (o *oracle) checkErasure(state *groupState, ended *memberState) {
	if len(ended.layouts) == 0 {
		return
	}
	snapshot := state.ledger.EncodeSnapshot()
	for _, layout := range ended.layouts {
		if key := ended.findOwnShard(layout).Key; bytes.Contains(snapshot, key[:]) {
			o.cluster.failRun("E2: version %d of %s has ended, but the ledger has its key of stripe %s", ended.label.Version, ended.label.Object, layout.ID)
		}
	}
}

// checkKeyRecipient checks E2: outside the group, a key reaches only a reader or the holder of its document, and the encoder of its stripe.
func (o *oracle) checkKeyRecipient(to protocol.PeerID, message protocol.Message) {
	if o.hasForked || !o.cluster.isAudited() || o.parity.witnesses[to] {
		return
	}
	switch body := message.(type) {
	case *protocol.ColumnGrants:
		for _, grant := range body.Grants {
			if owner, isKnown := o.parity.keyOwners[grant.Key]; isKnown && (owner != grant.Copy.Object || o.durableCopies[getCopyKey(grant.Copy)].record.ID != to) {
				o.cluster.failRun("E2: peer %s gets the key of %s, which it does not hold", to, owner)
			}
		}
	case *protocol.Derivation:
		for _, job := range body.Jobs {
			output := job.Outputs[0]
			if o.getGroupState(output.Object).prepared[output.Transfer].Receiver != to {
				o.cluster.failRun("E2: peer %s gets the keys of stripe %s, of which it is not the encoder", to, job.Stripe.ID)
			}
		}
	}
}

// checkPendingDerivation checks E1, E3 and E4 for each document that a derivation may still commit.
func (o *oracle) checkPendingDerivation(pending *protocol.PendingTransfer) {
	c := o.cluster
	for index, id := range pending.Objects {
		object := o.objects[id]
		if pending.Codes[index] != protocol.CodeOK || id.IsParity() {
			continue
		}
		state := o.getGroupState(id)
		switch _, isKnown := state.prepared[pending.ID]; {
		case object == nil || !object.exists || object.record.Label.Transfer > pending.ID:
			c.failRun("E4: rebuild %d of %s is pending after a delete, store or handoff", pending.ID, id)
		case object.record.Damage == protocol.CodeUnrecovered:
			c.failRun("E3: rebuild %d of the unrecovered record of %s is pending", pending.ID, id)
		case !isKnown && (object.record.Damage == protocol.CodeOK || object.isPresumedMissing && state.ledger.GetRecovery().IsUnasked(object.record.GetHolder())) && !o.mayBeLost(object):
			c.failRun("E1: %s is rebuilt, although peer %s has had an intact copy for only %s", id, object.record.GetHolder(), c.GetNow()-object.heldSince)
		}
		for other := range state.ledger.IterateTransfers() {
			if other.ID != pending.ID && len(other.Items) == 0 && len(other.KeptLabels) == 0 && includesObject(other, id) {
				c.failRun("E4: rebuild %d of %s is pending beside transfer %d", pending.ID, id, other.ID)
			}
		}
	}
}

// mayBeLost reports whether the holder of an undamaged record is retired, or can have been missing for the rebuild delay.
func (o *oracle) mayBeLost(object *objectState) bool {
	holder := object.record.GetHolder()
	return slices.ContainsFunc(o.cluster.hosts, func(h *host) bool {
		return h.table.Peers.IsRetired(holder) || o.cluster.GetNow()-object.heldSince >= h.table.Orders.GetSettings().GetRebuildDelay()
	})
}

// checkDurableCopy checks E1: only the receiver of a committed preparation writes an object's bytes.
func (o *oracle) checkDurableCopy(h *host, ref protocol.CopyRef) {
	prepared := o.getGroupState(ref.Object).prepared[ref.Transfer]
	if o.cluster.Parity && len(prepared.Stripes) > 0 && (prepared.Receiver != h.record.ID || !includesObject(&prepared, ref.Object)) && !o.hasForked && !h.isUninformed() {
		o.cluster.failRun("E1: peer %s writes %+v, which derivation %d does not permit", h, ref, ref.Transfer)
	}
}

// observeRebuild takes a record that replaces that of object.
func (o *oracle) observeRebuild(object *objectState, record *protocol.Record) {
	state := o.getGroupState(record.Label.Object)
	if object.exists && !record.Label.Object.IsParity() && len(state.prepared[record.Label.Transfer].Stripes) > 0 &&
		protocol.Position(record.Label.Transfer).GetGeneration() == state.position.GetGeneration() {
		o.cluster.recordEvent("rebuild committed", "copy", record.Label.GetRef())
		o.parity.formerCopies[object.getCopyKey()] = state.position.GetGeneration()
	}
}

// checkFormerCopies checks E1: the ledger counts a rebuilt document for its former holder while that disk has an intact copy.
func (o *oracle) checkFormerCopies(state *groupState) {
	for _, key := range slices.SortedFunc(maps.Keys(o.parity.formerCopies), compareCopyKeys) {
		if o.getGroupState(key.object) != state {
			continue
		}
		h := o.durableCopies[key]
		if o.parity.formerCopies[key] != state.position.GetGeneration() || o.lostCopies[key] || h.disk.checkCopy(protocol.CopyRef{Object: key.object, Transfer: key.transfer}) != protocol.CodeOK {
			delete(o.parity.formerCopies, key)
		} else if !slices.ContainsFunc(state.ledger.GetStripes().ListFormerHolders(), func(former protocol.FormerHolder) bool { return former.Holder == h.record.ID }) {
			o.cluster.failRun("E1: peer %s still has the rebuilt document %s, but the ledger does not count it", h, key.object)
		}
	}
}

// checkServedColumn checks E6: a shard leaves its holder only if it is current, and only for a client or the encoder of its stripe.
func (o *oracle) checkServedColumn(h *host, requester protocol.Caller, request *protocol.ColumnRequest, ref protocol.CopyRef, arrivedAt time.Duration) {
	// An encoder also gets the copy of a store that had not ended when the request arrived.
	if requester.Role != protocol.RolePeer || !o.getGroupState(ref.Object).wasPendingStore(h, ref, arrivedAt) {
		o.checkServedCopy(h, ref, arrivedAt)
	}
	prepared := o.getGroupState(ref.Object).prepared[request.Transfer]
	isPermitted := prepared.Receiver == requester.ID && slices.ContainsFunc(request.Columns, func(column protocol.ColumnRef) bool {
		return column.Object == ref.Object && slices.Contains(prepared.Stripes, column.Stripe)
	})
	if requester.Role == protocol.RolePeer && !isPermitted && !o.hasForked && !h.isUninformed() {
		o.cluster.failRun("E6: peer %s sends %+v to peer %s, which transfer %d does not permit", h, ref, requester.ID, request.Transfer)
	}
}

// isDecodable reports whether the running peers have enough intact shards for a recorded document.
func (c *cluster) isDecodable(id protocol.ObjectID) bool {
	return slices.ContainsFunc(c.oracle.getGroupState(id).ledger.GetStripes().ListLayouts(id), func(layout protocol.StripeLayout) bool {
		intact := slices.DeleteFunc(layout.Shards, func(shard protocol.ShardLocation) bool {
			h := c.hostsByID[shard.Holder]
			return shard.Label.Object == id || !h.isRunning() || h.table.Orders.IsRevoked(shard.Holder) || h.disk.checkCopy(shard.Label.GetRef()) != protocol.CodeOK
		})
		return len(intact) >= layout.ColumnSlots.CountSlots()
	})
}

// checkRepairs returns an error unless repair has done all that the disks permit: each document that has an intact copy
// is protected, and each that can be decoded has such a copy. Failure detection may only have delayed that (E6).
func (c *cluster) checkRepairs() error {
	for _, id := range c.objects {
		object, state := c.oracle.objects[id], c.oracle.getGroupState(id).ledger
		if object == nil || !object.exists || object.record.Damage == protocol.CodeUnrecovered {
			continue
		}
		if c.isLost(object) && c.isDecodable(id) {
			return fmt.Errorf("document %s of peer %s is lost and decodable, but was not rebuilt", id, object.record.GetHolder())
		}
		if !c.isLost(object) && !state.GetStripes().HasEstablishedStripe(state.GetRecords().FindObject(id)) {
			return fmt.Errorf("document %s is in no established stripe", id)
		}
	}
	return nil
}
