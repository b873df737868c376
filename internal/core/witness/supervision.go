package witness

import (
	"maps"
	"slices"
	"time"

	"custody/internal/core/ledger"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// The leader prompts holders and cleans up after them. Every action here only
// makes something happen sooner; holders reconcile and rotate without it.

const (
	wipeNoticeInterval = 2 * time.Second
	// A holder whose wipes are no longer listed is asked every droppedWipeInterval, at most maxDroppedWipeNoticeCount at a time.
	// After droppedWipeLifetime its own sweep has found them.
	droppedWipeInterval       = 5 * time.Second
	droppedWipeLifetime       = 15 * time.Minute
	maxDroppedWipeNoticeCount = 16
	// The delete of a large document drops wipes before their first notice. Each tick sends maxFirstWipeNoticeCount of those, divided by the slowdown.
	maxFirstWipeNoticeCount = 256
	// Every forwardedNoticeInterval, one follower notifies at most maxForwardedNoticeCount holders that did not answer the leader.
	forwardedNoticeInterval = 10 * time.Second
	maxForwardedNoticeCount = 16
	// transferProbeInterval is how long a transfer is pending before, and between, probes of its receiver.
	transferProbeInterval = 8 * time.Second
	transferProbeTimeout  = 5 * time.Second
	// rebootedReceiverTimeout is how long a store waits for its receiver after a common reboot. It covers a machine that
	// boots more slowly than the witnesses, and still ends an abandoned store about as soon as any other transfer.
	rebootedReceiverTimeout = protocol.GracePeriod
)

// supervisor asks former holders to wipe their copies, and aborts abandoned transfers.
type supervisor struct {
	leaderContext
	nextNoticeTimes map[protocol.CopyRef]reactor.Instant
	newestWipe      protocol.CopyRef
	confirmedWipes  []protocol.CopyRef
	lastProbeTimes  map[protocol.TransferID]reactor.Instant

	nextDroppedWipeTime reactor.Instant
	notifiedDropCounts  map[protocol.PeerID]int64 // DroppedWipe.CopyCount at the last notice, until the holder answers.

	nextFormerHolderTime   reactor.Instant
	formerHolderCheckCount int

	unresponsiveHolders []protocol.PeerID // A notice to them has failed since the last forwarding.
	nextForwardingTime  reactor.Instant
	forwardingCount     int
}

func (s *supervisor) superviseHolders() {
	if confirmed := s.confirmedWipes; len(confirmed) > 0 {
		s.confirmedWipes = nil
		s.proposeOwnCommand(&protocol.ConfirmWipes{Copies: confirmed})
	}
	s.sendWipeNotices()
	s.sendDroppedWipeNotices()
	s.sendFirstWipeNotices()
	s.forwardWipeNotices()
	s.checkFormerHolders()
	s.probeTransfers()
	for _, holder := range s.leader.GetLedger().GetDisputes().ListHolders() {
		if s.table.Orders.IsRevoked(holder) {
			s.proposeOwnCommand(&protocol.EndDisputes{Holder: holder})
		}
	}
}

// recordNoticeResult takes the error of a Recheck, in which CodeOverloaded is the holder's answer.
func (s *supervisor) recordNoticeResult(holder protocol.PeerID, err error) {
	if err != nil && protocol.GetCode(err) != protocol.CodeOverloaded && !s.table.Peers.IsAbsent(holder) && !slices.Contains(s.unresponsiveHolders, holder) {
		s.unresponsiveHolders = append(s.unresponsiveHolders, holder)
	}
}

func (c leaderContext) listResponsiveFollowers() []protocol.Member {
	return slices.DeleteFunc(slices.Clone(c.leader.GetGroupConfig().Members), func(member protocol.Member) bool {
		return member.IsLearner || member.Peer == c.reactor.Self || !c.leader.IsResponsive(member)
	})
}

// forwardWipeNotices covers the holders that reach a majority, but not the leader. Their wipes stay unconfirmed.
func (s *supervisor) forwardWipeNotices() {
	holders, now := s.unresponsiveHolders, s.reactor.GetNow()
	if len(holders) == 0 || now < s.nextForwardingTime {
		return
	}
	followers := s.listResponsiveFollowers()
	if len(followers) == 0 {
		return
	}
	s.unresponsiveHolders, s.nextForwardingTime, s.forwardingCount = nil, now+forwardedNoticeInterval, s.forwardingCount+1
	s.reactor.Random.Shuffle(len(holders), func(left, right int) { holders[left], holders[right] = holders[right], holders[left] })
	for _, holder := range holders[:min(len(holders), maxForwardedNoticeCount)] {
		s.reactor.Notify(followers[s.forwardingCount%len(followers)].Peer, &protocol.Recheck{Group: s.group, ForwardTo: holder})
	}
}

// sendDroppedWipeNotices covers the holders that missed a notice before a bulk delete displaced it.
func (s *supervisor) sendDroppedWipeNotices() {
	dropped, now := s.leader.GetLedger().GetDroppedWipes(), s.reactor.GetNow()
	if len(dropped) == 0 || now < s.nextDroppedWipeTime {
		return
	}
	s.nextDroppedWipeTime = now + droppedWipeInterval
	maps.DeleteFunc(dropped, func(holder protocol.PeerID, wipe ledger.DroppedWipe) bool {
		return s.table.Peers.IsRetired(holder) || s.reactor.Clock.GetWallTime().Sub(wipe.Time) > droppedWipeLifetime
	})
	holders := slices.Sorted(maps.Keys(dropped))
	s.reactor.Random.Shuffle(len(holders), func(left, right int) { holders[left], holders[right] = holders[right], holders[left] })
	for _, holder := range holders[:min(len(holders), maxDroppedWipeNoticeCount)] {
		s.sendDroppedWipeNotice(holder)
	}
}

// sendFirstWipeNotices covers the holders whose dropped copies have had no notice from this leader.
func (s *supervisor) sendFirstWipeNotices() {
	dropped := s.leader.GetLedger().GetDroppedWipes()
	maps.DeleteFunc(s.notifiedDropCounts, func(holder protocol.PeerID, _ int64) bool { return dropped[holder].CopyCount == 0 })
	var holders []protocol.PeerID
	for holder, wipe := range dropped {
		if wipe.CopyCount > s.notifiedDropCounts[holder] && !s.table.Peers.IsAbsent(holder) {
			holders = append(holders, holder)
		}
	}
	slices.Sort(holders)
	for _, holder := range holders[:min(len(holders), s.reactor.ScaleConcurrency(maxFirstWipeNoticeCount))] {
		s.sendDroppedWipeNotice(holder)
	}
}

func (s *supervisor) sendDroppedWipeNotice(holder protocol.PeerID) {
	dropped := s.leader.GetLedger().GetDroppedWipes()
	notified := dropped[holder]
	if s.notifiedDropCounts == nil {
		s.notifiedDropCounts = map[protocol.PeerID]int64{}
	}
	s.notifiedDropCounts[holder] = notified.CopyCount
	reactor.Call(s.reactor, holder, &protocol.Recheck{Group: s.group, ChecksAll: true}, droppedWipeInterval, func(_ *protocol.Done, err error) {
		s.recordNoticeResult(holder, err)
		if err == nil && dropped[holder] == notified {
			delete(dropped, holder)
			delete(s.notifiedDropCounts, holder)
		}
	})
}

func (c leaderContext) getOwnCaller() protocol.Caller {
	return protocol.Caller{ID: c.reactor.Self, Role: protocol.RolePeer}
}

// proposeOwnCommand proposes a command on the leader's own behalf. The leader repeats it later if it is lost.
func (c leaderContext) proposeOwnCommand(command protocol.Command) {
	c.leader.ProposeCommand(c.getOwnCaller(), command, maxProposalCount, func(protocol.Message) {})
}

// scheduleWipeNotices notifies the former holder at once if the applied entry released a copy.
func (s *supervisor) scheduleWipeNotices() {
	if wipes := s.leader.GetLedger().GetUnconfirmedWipes(); len(wipes) > 0 && wipes[len(wipes)-1].Copy != s.newestWipe {
		s.newestWipe = wipes[len(wipes)-1].Copy
		s.reactor.Defer(s.sendWipeNotices)
	}
}

func (s *supervisor) sendWipeNotices() {
	now := s.reactor.GetNow()
	wipes := s.leader.GetLedger().GetUnconfirmedWipes()
	if len(wipes) == 0 || !s.leader.IsCurrent() {
		s.nextNoticeTimes = nil
		return
	}
	if s.nextNoticeTimes == nil || len(s.nextNoticeTimes) > 2*len(wipes)+protocol.MaxBatchCount {
		s.nextNoticeTimes = map[protocol.CopyRef]reactor.Instant{}
	}
	due := copiesByHolder{}
	for _, wipe := range wipes {
		if next, found := s.nextNoticeTimes[wipe.Copy]; !found || now >= next {
			s.nextNoticeTimes[wipe.Copy] = now + wipeNoticeInterval
			due[wipe.Holder] = append(due[wipe.Holder], wipe.Copy)
		}
	}
	due.forEachChunk(func(holder protocol.PeerID, copies []protocol.CopyRef) {
		if s.table.Peers.IsRetired(holder) {
			s.confirmedWipes = append(s.confirmedWipes, copies...)
			return
		}
		reactor.Call(s.reactor, holder, &protocol.Recheck{Group: s.group, Copies: copies}, wipeNoticeInterval, func(_ *protocol.Done, err error) {
			s.recordNoticeResult(holder, err)
			for _, ref := range copies {
				if err == nil && !s.leader.GetLedger().GetRecovery().NeedsUnconfirmedWipe(holder, ref) {
					s.confirmedWipes = append(s.confirmedWipes, ref)
				}
			}
		})
	})
}

// recordTransferReport postpones the probe of a transfer that is being received, or returns an error if it has ended. id may be zero.
func (s *supervisor) recordTransferReport(id protocol.TransferID) *protocol.Error {
	if applied := s.leader.GetLedger(); id != 0 && applied.GetApplied() >= protocol.Position(id) && !applied.IsPending(id) {
		return protocol.NewError(protocol.CodeSuperseded, "transfer %d of group %d has ended", id, s.group)
	}
	if _, isKnown := s.lastProbeTimes[id]; isKnown {
		s.lastProbeTimes[id] = s.reactor.GetNow()
	}
	return nil
}

// mayAbortUnanswered reports whether a transfer may be aborted although its receiver has not answered a probe.
// Restored witnesses may have lost the Commit of a store, and an abort would have its only copy wiped. Its receiver commits it again.
func (s *supervisor) mayAbortUnanswered(isStore bool, receiver protocol.PeerID) bool {
	return !isStore || !s.leader.MayBeRestoredWithin(rebootedReceiverTimeout) || s.table.Peers.IsRetired(receiver)
}

// probeTransfers aborts each old transfer that its receiver is not working on.
func (s *supervisor) probeTransfers() {
	now, previous := s.reactor.GetNow(), s.lastProbeTimes
	s.lastProbeTimes = map[protocol.TransferID]reactor.Instant{}
	for pending := range s.leader.GetLedger().IterateTransfers() {
		id, isStore, receiver := pending.ID, len(pending.Items) > 0, pending.Receiver
		// The interval is rescaled at each tick, so that a slowdown that has ended delays no probe.
		last, found := previous[id]
		isDue := found && now-last >= s.reactor.ScaleTimeout(transferProbeInterval)
		if isDue {
			probe := &protocol.ProbeTransfer{Group: s.group, Transfer: id}
			reactor.Call(s.reactor, receiver, probe, s.reactor.ScalePeerTimeout(receiver, transferProbeTimeout), func(_ *protocol.Done, err error) {
				// A receiver that this peer cannot reach may have reported through another witness meanwhile.
				if err != nil && (protocol.GetCode(err) == protocol.CodeMissing || s.lastProbeTimes[id] <= now && s.mayAbortUnanswered(isStore, receiver)) {
					s.proposeOwnCommand(&protocol.Abort{Transfer: id})
				}
			})
		}
		if !found || isDue {
			last = now
		}
		s.lastProbeTimes[id] = last
	}
}

type copiesByHolder map[protocol.PeerID][]protocol.CopyRef

// forEachChunk visits the holders in ID order, with as many copies at a time as one message may name.
func (c copiesByHolder) forEachChunk(visit func(protocol.PeerID, []protocol.CopyRef)) {
	for _, holder := range slices.Sorted(maps.Keys(c)) {
		for chunk := range slices.Chunk(c[holder], protocol.MaxCopyRefCount) {
			visit(holder, chunk)
		}
	}
}
