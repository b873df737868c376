package holder

import (
	"cmp"
	"slices"

	"custody/internal/core/placement"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// Only the group knows the stripes of a copy. It refuses a receiver that has too many of their shards, and names the others that have.

const maxCheckedFailureCount = 4

// refusalBackoff is the pause of a batch whose reachable receivers the group refuses. That can last for a night, and each attempt costs a request to the group.
var refusalBackoff = reactor.Backoff{Min: handoffBackoff.Min, Max: protocol.GracePeriod / 3}

// refusedReceivers is the last protocol.HandoffRefusal whose first copy is of one batch. It applies to that batch's next handoff.
type refusedReceivers struct {
	belowTarget, unprotected, fatal []protocol.PeerID
}

// listAvoided returns the peers that a search at level omits.
func (r refusedReceivers) listAvoided(level protocol.SpreadLevel) []protocol.PeerID {
	switch level {
	case protocol.SpreadTarget:
		return r.belowTarget
	case protocol.SpreadProtected:
		return r.unprotected
	case protocol.SpreadRemaining:
		return r.fatal
	default:
		return nil
	}
}

// chooseSpreadLevel spares a rescue the round trips of a refusal, because its copy may be the last. A peer in danger avoids
// only the fatal receivers, such as the encoder of a new document, and only until the others have failed it maxCheckedFailureCount times.
func (s *Sender) chooseSpreadLevel(outgoing *handoff) protocol.SpreadLevel {
	switch isInDanger := s.table.Peers.IsInDanger(s.reactor.Self); {
	case outgoing.isRescue || s.isRevoked() || isInDanger && outgoing.copies[0].batch.retry.failureCount >= maxCheckedFailureCount:
		return protocol.SpreadUnchecked
	case isInDanger:
		return protocol.SpreadRemaining
	default:
		return protocol.SpreadTarget
	}
}

// getLowestSpreadLevel returns the level to which a handoff falls back. Only an evacuation may make the loss of one peer fatal.
// Short of that, a document must keep P5, and a witness must lose the copies of its group. Parity can stay,
// except on its encoder, where it delays the confirmation of a store. For lack of space it gives up no more than a release would.
func (s *Sender) getLowestSpreadLevel(outgoing *handoff) protocol.SpreadLevel {
	switch head := outgoing.copies[0]; {
	case outgoing.isDispersal:
		return protocol.SpreadTarget
	case s.isEvacuationAnnounced() || s.isDiskDamaging():
		return protocol.SpreadUnchecked
	case !outgoing.isParity() || s.isWitness(outgoing.group.id):
		return protocol.SpreadRemaining
	case head.label.IsOnEncoder() || s.isStopping || s.mustLeave(head.batch):
		return protocol.SpreadProtected
	default:
		return protocol.SpreadTarget
	}
}

// lowerSpreadLevel follows a search in which no receiver was even busy. It reports whether another search has further candidates.
func (s *Sender) lowerSpreadLevel(outgoing *handoff) bool {
	avoidedCount := len(outgoing.refused.listAvoided(outgoing.spreadLevel))
	for outgoing.spreadLevel > s.getLowestSpreadLevel(outgoing) {
		if outgoing.spreadLevel--; len(outgoing.refused.listAvoided(outgoing.spreadLevel)) < avoidedCount {
			return true
		}
	}
	return false
}

// pauseRefusedBatch follows a search that has found no receiver. If it had to omit refused ones, the batch pauses.
// Its other copies then go first, because their stripes may admit a receiver.
func (s *Sender) pauseRefusedBatch(outgoing *handoff) {
	head, isRefused := outgoing.copies[0].batch, len(outgoing.refused.listAvoided(outgoing.spreadLevel)) > 0
	head.retry.hasFatalReceivers = isRefused && outgoing.spreadLevel == protocol.SpreadRemaining
	if isRefused {
		head.retry.idleUntil = s.reactor.GetNow() + s.reactor.AddJitter(refusalBackoff.GetDelay(head.retry.failureCount))
		isSending := func(held *heldCopy) bool { return held.phase == phaseSending }
		head.copies = append(slices.DeleteFunc(slices.Clone(head.copies), isSending), filterCopies(head.copies, isSending)...)
	}
}

// applyRefusal returns the refused copies to their batches, and prepares the handoff of the others.
func (s *Sender) applyRefusal(outgoing *handoff, refusal *protocol.HandoffRefusal) {
	var admitted, refused []*heldCopy
	for index, held := range outgoing.copies {
		if _, isRefused := slices.BinarySearch(refusal.Indexes, index); isRefused {
			refused = append(refused, held)
		} else {
			admitted = append(admitted, held)
		}
	}
	if len(refused) > 0 {
		refused[0].batch.retry.refused = refusedReceivers{refusal.BelowTarget, refusal.Unprotected, refusal.Fatal}
	}
	if len(admitted) == 0 || len(refused) == 0 {
		placement.WithdrawOffer(s.reactor, outgoing.receiver, outgoing.group.id, outgoing.size)
		outgoing.skipsBackoff = len(refused) > 0 && outgoing.refused.belowTarget == nil
		s.finishHandoff(outgoing, phaseCurrent)
		return
	}
	for _, held := range refused {
		if held.phase == phaseSending {
			held.setPhase(phaseCurrent)
		}
	}
	outgoing.copies = admitted
	s.prepareHandoff(outgoing)
	s.requestScheduling()
}

// handleDisperseShards starts the handoffs that have a slot, also while rotation is paused. The leader repeats its request for the other copies.
func (s *Scheduler) handleDisperseShards(request reactor.Request, dispersal *protocol.DisperseShards) {
	switch {
	case !s.table.Routes.GetGroupConfig(dispersal.Group).HasPeer(request.Caller.ID):
		request.Reply(protocol.NewError(protocol.CodeDenied, "peer %s is not a known witness of group %d", request.Caller.ID, dispersal.Group))
		return
	case len(dispersal.Copies) > protocol.MaxCopyRefCount:
		request.Reply(protocol.NewError(protocol.CodeInvalid, "the request names %d copies, expected at most %d", len(dispersal.Copies), protocol.MaxCopyRefCount))
		return
	}
	request.Reply(&protocol.Done{})
	var shards []*heldCopy
	for _, ref := range dispersal.Copies {
		held := s.inventory.findGroupCopy(dispersal.Group, ref)
		if held != nil && held.batch.retry.notBefore <= s.reactor.GetNow() && !s.isIdle(held.batch) {
			shards = append(shards, held)
		}
	}
	s.startDispersals(shards)
}

// disperseAwaitedRows starts the rows that writes await before the documents and the bulk parity of a limited uplink.
// A dispersal takes only a receiver that keeps the target, so a batch whose attempts fail continues as ordinary parity.
func (s *Scheduler) disperseAwaitedRows(parity []*batch) {
	var rows []*heldCopy
	for _, b := range parity {
		if b.hold.isAwaited && b.retry.failureCount < recurringFailureCount && b.retry.notBefore <= s.reactor.GetNow() && !b.group.contact.isBlocked && !s.isIdle(b) {
			rows = append(rows, b.copies...)
		}
	}
	if len(rows) > 0 && s.link.GetUplink() > 0 {
		s.startDispersals(rows)
	}
}

func (s *Scheduler) startDispersals(shards []*heldCopy) {
	slices.SortStableFunc(shards, compareForDispersal)
	shards = slices.Compact(shards)
	// Rotation can keep the link full, so one dispersal does not wait for it. In an evacuation every copy is due anyway.
	for !s.isEvacuating() && (s.hasFreeSlot() || s.maySend() && s.sender.dispersalCount == 0) {
		if shards = filterCopies(shards, func(held *heldCopy) bool { return held.phase == phaseCurrent }); len(shards) == 0 {
			return
		}
		s.sender.startHandoff(s.policy.planDispersal(shards), &protocol.PlacementHints{FairLoad: s.inventory.getDocumentCount()})
	}
}

// compareForDispersal groups copies by batch. A batch with refused receivers goes first, because they apply only to the head of a handoff.
func compareForDispersal(left, right *heldCopy) int {
	return cmp.Or(len(right.batch.retry.refused.belowTarget)-len(left.batch.retry.refused.belowTarget), cmp.Compare(left.batch.transfer, right.batch.transfer))
}

// planDispersal returns the handoff of those of shards that have the group and the placement class of the first, as far as they fit.
func (p *batchPolicy) planDispersal(shards []*heldCopy) *handoff {
	head := shards[0]
	outgoing := &handoff{
		group: head.batch.group, class: p.settings.GetBatchClass(head.label.Object), purpose: protocol.PurposeBacklog,
		deadline: p.reactor.GetNow() + protocol.GracePeriod, isDispersal: true, isUrgent: true,
	}
	for _, held := range shards {
		fits := len(outgoing.copies) < protocol.MaxBatchCount && outgoing.size+held.label.Size <= p.getSizeLimit(head.batch)
		if held == head || fits && held.batch.group == outgoing.group && p.settings.GetBatchClass(held.label.Object) == outgoing.class {
			outgoing.addCopy(held)
		}
	}
	return outgoing
}
