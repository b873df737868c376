package simulator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"custody/internal/protocol"
)

const (
	// maxMeasuredObjectCount bounds the archives in which the oracle checks T1 and T2 after every entry.
	maxMeasuredObjectCount = 512
	// A delete or overwrite waits for a fill unless it leaves minWriteSpareCount remaining spare shards, and an available tolerance of minWriteTolerance.
	minWriteSpareCount = 6
	minWriteTolerance  = 2
	// minPromisingHolderCount peers beside the witnesses have a target of at least 1.
	minPromisingHolderCount = 6
	// An entry applies within maxProposalDelay of the last one before which its leader could have parity off.
	maxProposalDelay = 20 * time.Second
)

// getTargetTolerance returns the figure of the operator guide for an archive of peerCount enrolled peers.
func getTargetTolerance(peerCount int) int {
	for _, row := range []struct{ peerCount, tolerance int }{{100, 6}, {40, 3}, {20, 2}, {12, 1}} {
		if peerCount >= row.peerCount {
			return row.tolerance
		}
	}
	return 0
}

func (c *cluster) isRetired(h *host) bool {
	return slices.ContainsFunc(c.hosts, func(other *host) bool { return other.table.Peers.IsRetired(h.record.ID) })
}

// hasParityOff reports whether any peer has that setting.
func (c *cluster) hasParityOff() bool {
	return slices.ContainsFunc(c.hosts, func(h *host) bool { return h.table.Orders.GetSettings().IsParityOff })
}

// getTarget counts absent peers too. A group learns of a joiner late, so the size never exceeds the initial one.
func (c *cluster) getTarget() int {
	peerCount := min(c.peerCount, len(c.listHosts(func(h *host) bool { return !c.isRetired(h) })))
	if peerCount-c.witnessCount < minPromisingHolderCount {
		return 0
	}
	return max(getTargetTolerance(peerCount), 1)
}

// toleranceOracle checks the rules T1 and T2 of docs/parity.md for one state of a group.
//
// No group can know of a fault at once. The oracle therefore measures what an entry must preserve on the shards that are certainly
// there, and what it has left on all that may be. Both sets are equal unless a loss is unnoticed.
type toleranceOracle struct {
	*oracle
	state *groupState
}

func (t toleranceOracle) getMark(h *host) (isMissing, isLost bool) {
	mark, isMarked := t.state.ledger.GetStripes().FindMissingHolder(h.record.ID)
	return isMarked, mark.IsLost && t.cluster.isRetired(h) // No absence proves a loss.
}

func (t toleranceOracle) isReportedLost(shard shardFacts) bool {
	_, isLost := t.getMark(shard.holder)
	return isLost || shard.damage != protocol.CodeOK && shard.damage != protocol.CodeUnrecovered
}

// mayRemain accepts a shard that is on its disk, or whose loss nobody has reported.
func (t toleranceOracle) mayRemain(shard shardFacts) bool {
	if mark, _ := t.state.ledger.GetStripes().FindMissingHolder(shard.holder.record.ID); mark.IsLost && !shard.isOnDisk() {
		return false
	}
	_, isLost := t.getMark(shard.holder)
	return !t.isReportedLost(shard) || !isLost && shard.isOnDisk()
}

// doesRemain accepts a shard that is on the disk of an enrolled peer, whether or not that runs or a recovery has heard from it.
func (t toleranceOracle) doesRemain(shard shardFacts) bool {
	return !t.isReportedLost(shard) && shard.isOnDisk() && !t.cluster.isRetired(shard.holder)
}

// mayBeAvailable accepts a shard unless the group has been told that it cannot be read.
func (t toleranceOracle) mayBeAvailable(shard shardFacts) bool {
	isMissing, _ := t.getMark(shard.holder)
	return !isMissing && shard.damage == protocol.CodeOK
}

// isClaimed reports whether the group tells any client that a document is protected.
func (s *groupState) isClaimed(label protocol.Label) bool {
	record, err := s.ledger.GetProtectedRecord(label.Object)
	return err == nil && record.IsProtected || s.ledger.GetStripes().GetProtection(label.GetRef()) == protocol.ProtectionComplete
}

// observeTolerance must follow each entry.
func (o *oracle) observeTolerance(state *groupState) {
	if !o.cluster.Parity || o.cluster.objectCount > maxMeasuredObjectCount {
		return
	}
	if o.cluster.hasParityOff() {
		o.staging.parityOffUntil = o.cluster.GetNow() + maxProposalDelay
	}
	t, previous, current := toleranceOracle{o, state}, state.facts, o.readGroupFacts(state)
	state.facts = current
	if previous != nil && previous.generation == current.generation {
		t.checkEntry(previous, current)
	}
	t.checkClaims(current)
}

// checkEntry checks T2 for the entry between two states.
func (t toleranceOracle) checkEntry(previous, current *groupFacts) {
	for _, before := range previous.stripes {
		if change := t.compareStripe(before, current); change.isDestructive() {
			for _, shard := range before.shards {
				if document := previous.byID[shard.label.Object]; document != nil && t.isCurrent(shard.label) {
					t.checkStayingDocument(document, t.getDocument(current, shard.label.Object), change)
				}
			}
		}
	}
}

// checkClaims checks T1, and notes the stripes on which a claim rests.
func (t toleranceOracle) checkClaims(facts *groupFacts) {
	isTolerant := make(map[*stripeFacts]bool, len(facts.stripes))
	for _, stripe := range facts.stripes {
		isTolerant[stripe] = stripe.measureTolerance(t.mayBeAvailable) >= 1
	}
	for _, object := range t.state.objects {
		label := object.record.Label
		if label.Object.IsParity() {
			continue
		}
		document := t.getDocument(facts, label.Object)
		hasTolerantStripe := slices.ContainsFunc(document.stripes, func(stripe *stripeFacts) bool { return isTolerant[stripe] })
		if len(document.stripes) == 1 && !t.parity.establishedStripes[document.stripes[0].id] && t.state.isClaimed(label) {
			id := document.stripes[0].id
			t.parity.claimedStripes[id], t.parity.establishedStripes[id] = true, hasTolerantStripe && t.state.ledger.GetStripes().FindStripe(id).IsEstablished
		}
		if hasTolerantStripe || !t.state.isClaimed(label) {
			continue
		}
		if lost, isFound := document.findFatalLoss(t.mayBeAvailable, 1); isFound {
			t.cluster.failRun("T1: document %s counts as protected, but is unreadable without %v; its available shards are %s", label.Object, lost, document.describeStripes(t.mayBeAvailable))
		}
	}
}

// isCurrent reports whether the version of label is the recorded one. A parity row gets a new version when it is computed again.
func (t toleranceOracle) isCurrent(label protocol.Label) bool {
	object := t.objects[label.Object]
	return object.exists && object.record.Label.Version == label.Version
}

// stripeChange is what one entry has taken from a stripe. A handoff takes nothing.
type stripeChange struct {
	before                                  *stripeFacts
	endedMembers, removedRows, replacedRows []shardFacts
	isRemoved                               bool
}

func (c stripeChange) isDestructive() bool {
	return c.isRemoved || len(c.endedMembers)+len(c.removedRows)+len(c.replacedRows) > 0
}

func (t toleranceOracle) compareStripe(before *stripeFacts, current *groupFacts) stripeChange {
	_, exists := slices.BinarySearchFunc(current.stripes, before.id, func(stripe *stripeFacts, id protocol.StripeID) int { return cmp.Compare(stripe.id, id) })
	change := stripeChange{before: before, isRemoved: !exists}
	for _, shard := range before.shards {
		switch {
		case t.isCurrent(shard.label):
		case !shard.label.Object.IsParity() && t.isEndedByRecovery(shard.label.Object):
			return stripeChange{before: before}
		case !shard.label.Object.IsParity():
			change.endedMembers = append(change.endedMembers, shard)
		case t.objects[shard.label.Object].exists:
			change.replacedRows = append(change.replacedRows, shard)
		default:
			change.removedRows = append(change.removedRows, shard)
		}
	}
	return change
}

// isEndedByRecovery reports whether an entry has only revealed a write of an earlier generation, which cannot wait.
func (t toleranceOracle) isEndedByRecovery(id protocol.ObjectID) bool {
	if object := t.objects[id]; object.exists {
		return protocol.Position(object.record.Label.Version).GetGeneration() < t.state.position.GetGeneration()
	}
	return t.state.ledger.GetRecovery().IsRunning() && !t.hasOpenDelete(id)
}

// listUnfilledMembers returns the ended members that were on a disk, and whose slot had no available row off its encoder.
func (t toleranceOracle) listUnfilledMembers(change stripeChange) []shardFacts {
	return slices.DeleteFunc(slices.Clone(change.endedMembers), func(member shardFacts) bool {
		return !t.doesRemain(member) || slices.ContainsFunc(change.before.shards, func(row shardFacts) bool {
			return row.label.Object.IsParity() && row.label.Object.GetSlot() == member.label.Object.GetSlot() && !row.label.IsOnEncoder() && t.mayBeAvailable(row)
		})
	})
}

func (c *cluster) mayLackSpace() bool {
	return slices.ContainsFunc(c.hosts, func(h *host) bool { return h.disk.quota != 0 || h.disk.isFull })
}

// getRequiredTolerance returns the tolerance that a change must preserve, after the ways out of T2.
// No client has been told of a stripe on which no claim has rested, so its members only have to stay readable.
func (t toleranceOracle) getRequiredTolerance(change stripeChange) int {
	c, isRelease := t.cluster, len(change.removedRows) > 0 && !change.isRemoved
	switch {
	case change.isRemoved && c.GetNow() < t.staging.parityOffUntil:
		return -1
	case len(change.endedMembers) > 0 && c.GetNow() < t.staging.parityOffUntil:
		return 0
	case !t.parity.claimedStripes[change.before.id], isRelease && slices.ContainsFunc(change.removedRows, func(row shardFacts) bool { return row.holder.node.IsEvacuating() }):
		return 0
	case !t.parity.establishedStripes[change.before.id], (isRelease || len(change.endedMembers) > 0) && c.mayLackSpace(), len(change.endedMembers) > 0 && len(t.listUnfilledMembers(change)) == 0:
		return min(c.getTarget(), 1)
	default:
		return c.getTarget()
	}
}

// checkStayingDocument checks T2 for a member of a stripe that has lost something.
func (t toleranceOracle) checkStayingDocument(before, after *documentFacts, change stripeChange) {
	c, id := t.cluster, after.label.Object
	previous := change.before.measureTolerance(t.doesRemain)
	if _, wasExposed := before.findFatalLoss(t.doesRemain, 1); previous == 0 && !wasExposed { // The stripe needs its encoder, but the document does not.
		previous = 1
	}
	required := min(t.getRequiredTolerance(change), previous)
	if required < 0 {
		return
	}
	if lost, isFound := after.findFatalLoss(t.mayRemain, required); isFound {
		c.failRun("T2: after %s, the loss of %v destroys document %s, which must tolerate %d; its remaining shards were %s and are %s",
			change, lost, id, required, before.describeStripes(t.doesRemain), after.describeStripes(t.mayRemain))
	}
	if change.isRemoved && len(change.endedMembers) == 0 && t.parity.establishedStripes[change.before.id] {
		expected := min(change.before.countSpares(func(shard shardFacts) bool {
			return t.doesRemain(shard) && t.mayBeAvailable(shard) && !shard.label.IsOnEncoder()
		}), minWriteSpareCount)
		if actual := after.measureBestStripe(func(stripe *stripeFacts) int { return stripe.countSpares(t.mayBeAvailable) }); expected >= 0 && actual < expected {
			c.failRun("E5: %s leaves document %s %d spare shards, expected %d: %s", change, id, actual, expected, after.describeStripes(t.mayBeAvailable))
		}
	}
	unfilled := t.listUnfilledMembers(change)
	if len(unfilled) == 0 || c.mayLackSpace() || c.GetNow() < t.staging.parityOffUntil || !t.parity.establishedStripes[change.before.id] {
		return
	}
	if spareCount := after.measureBestStripe(func(stripe *stripeFacts) int { return stripe.countSpares(t.mayRemain) }); spareCount < minWriteSpareCount {
		c.failRun("T2: %s has waited for no fill, and leaves document %s %d spare shards, expected %d: %s", change, id, spareCount, minWriteSpareCount, after.describeStripes(t.mayRemain))
	}
	if lost, isFound := after.findFatalLoss(t.mayBeAvailable, minWriteTolerance); isFound && slices.ContainsFunc(unfilled, t.mayBeAvailable) {
		c.failRun("T2: %s has waited for no fill, and leaves document %s unreadable without %v: %s", change, id, lost, after.describeStripes(t.mayBeAvailable))
	}
}

func (c stripeChange) String() string {
	if c.isRemoved {
		return fmt.Sprintf("the removal of stripe %s", c.before.id)
	}
	return fmt.Sprintf("an entry that ends %d members, removes %d rows and replaces %d rows of stripe %s", len(c.endedMembers), len(c.removedRows), len(c.replacedRows), c.before.id)
}
