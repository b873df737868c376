package witness

import (
	"cmp"
	"slices"
	"time"

	"custody/internal/core/ledger"
	"custody/internal/core/ledger/stripes"
	"custody/internal/core/ledger/transfers"
	"custody/internal/core/reactor"
	"custody/internal/core/timing"
	"custody/internal/protocol"
)

const (
	// maxCommitWait bounds the time for which the leader holds one request, and so the delay of a receiver that must abort.
	maxCommitWait = time.Second
	// maxRepeatedCommitCount bounds the requests that wait for one transfer. A receiver repeats one through another witness.
	maxRepeatedCommitCount = 16
	// A protected store waits at most maxOrderWait for the lower versions of its names, so that one which gets no parity blocks no other.
	maxOrderWait = 5 * time.Second
	// A store that has waited for stagedStoreTimeout, and timing.ParityDurationPerByte for each byte, is aborted. Its client may have died.
	stagedStoreTimeout = protocol.GracePeriod
)

// delayedCommit is the Commit of a store that may lack protection. It outlasts the repeated requests of its receiver.
type delayedCommit struct {
	caller  protocol.Caller
	command *protocol.Commit
	replies []replyFunc // Empty between two requests.

	receivedAt, protectedAt reactor.Instant // Of the first request, and of the first review that has found nothing unprotected.
	replyAt                 reactor.Instant
	isStaging               bool // Its Stage awaits an encoder, or is unapplied.
}

func (c *delayedCommit) sendReply(reply protocol.Message) {
	replies := c.replies
	c.replies = nil
	for _, send := range replies {
		send(reply)
	}
}

// stager delays the Commit of a store until parity protects its documents. It affects only progress, because the ledger refuses an earlier one.
type stager struct {
	leaderContext
	planner       *parityPlanner
	proposeCommit func(protocol.Caller, *protocol.Commit, replyFunc)
	timer         *reactor.Timer // Runs reviewCommits.

	delayed          []*delayedCommit // In the order of their transfers.
	reviewedRevision uint64           // Of the stripes.
	reviewedStoreEnd protocol.Position
	committing       *transfers.Transfer // See proposeOtherCommit.
}

func newStager(shared leaderContext, planner *parityPlanner, proposeCommit func(protocol.Caller, *protocol.Commit, replyFunc)) *stager {
	s := &stager{leaderContext: shared, planner: planner, proposeCommit: proposeCommit}
	s.timer = s.reactor.NewTimer(s.reviewCommits)
	return s
}

// requiresProtection returns the value of protocol.PrepareStore.RequiresProtection. Absent peers never waive it.
// Nor does a setting that the log contradicts, because a leader that has just returned may lack the order that has turned parity on again.
func (c leaderContext) requiresProtection() bool {
	isOff := c.isParityOff() && (c.getStripes().GetPolicy().IsOff || c.getStripes().GetStripeCount() == 0)
	return c.leader.GetLedger().GetFormat() >= protocol.FormatTolerance && !isOff && c.table.GetTargetTolerance() > 0
}

// handleCommit takes the Commit of any transfer.
func (s *stager) handleCommit(caller protocol.Caller, command *protocol.Commit, reply replyFunc) {
	if store, isKnown := s.findStore(caller, command.Transfer); isKnown && store == nil {
		s.proposeOtherCommit(caller, command, reply)
		return
	}
	now := s.reactor.GetNow()
	index, isRepeated := slices.BinarySearchFunc(s.delayed, caller.ID, func(other *delayedCommit, peer protocol.PeerID) int {
		return cmp.Or(cmp.Compare(other.command.Transfer, command.Transfer), cmp.Compare(other.caller.ID, peer))
	})
	if isRepeated && len(s.delayed[index].replies) >= maxRepeatedCommitCount || !isRepeated && len(s.delayed) >= transfers.MaxCount {
		reply(protocol.NewError(protocol.CodeOverloaded, "group %d delays the commits of %d transfers", s.group, len(s.delayed)))
		return
	}
	if !isRepeated {
		s.delayed = slices.Insert(s.delayed, index, &delayedCommit{caller: caller, receivedAt: now})
	}
	delayed := s.delayed[index]
	if len(delayed.replies) == 0 {
		delayed.replyAt = now + maxCommitWait
	}
	delayed.command, delayed.replies = command, append(delayed.replies, reply)
	s.timer.RunWithin(0)
}

// findStore returns nil unless caller is the receiver of a pending store that requires protection.
// isKnown is false while a new leader has not applied the entries of earlier terms, which may prepare or stage that store.
func (s *stager) findStore(caller protocol.Caller, id protocol.TransferID) (store *transfers.Transfer, isKnown bool) {
	state := s.leader.GetLedger()
	store = state.GetTransfers().FindTransfer(id)
	if store != nil && (!store.RequiresProtection || store.Receiver != caller.ID) {
		return nil, true
	}
	return store, s.leader.HasAppliedEarlierTerms() || state.GetFormat() < protocol.FormatTolerance
}

// handleApplied must not propose, because an entry is being applied.
func (s *stager) handleApplied() {
	state := s.leader.GetLedger()
	if len(s.delayed) > 0 && (s.reviewedRevision != state.GetStripes().GetRevision() || s.reviewedStoreEnd != state.GetTransfers().GetLastStoreEnd()) {
		s.timer.RunWithin(0)
	}
}

// reviewCommits proposes the commits of one name in the order of their versions, because a higher version would supersede the lower ones.
func (s *stager) reviewCommits() {
	if len(s.delayed) == 0 || !s.leader.IsCurrent() {
		return
	}
	s.reviewedRevision, s.reviewedStoreEnd = s.getStripes().GetRevision(), s.leader.GetLedger().GetTransfers().GetLastStoreEnd()
	now, awaited := s.reactor.GetNow(), map[protocol.ObjectID]bool{}
	for _, delayed := range slices.Clone(s.delayed) {
		store, isKnown := s.findStore(delayed.caller, delayed.command.Transfer)
		if isKnown && (store == nil || len(delayed.replies) > 0 && s.advanceStore(delayed, store, awaited)) {
			s.delayed = slices.DeleteFunc(s.delayed, func(other *delayedCommit) bool { return other == delayed })
			if len(delayed.replies) > 0 {
				s.proposeCommit(delayed.caller, delayed.command, delayed.sendReply)
			}
			continue
		}
		if len(delayed.replies) > 0 && now >= delayed.replyAt {
			delayed.sendReply(s.describeStore(delayed.command.Transfer))
		}
		for _, verified := range delayed.command.Objects {
			if now < delayed.replyAt+2*maxCommitWait { // Otherwise its receiver has fallen silent.
				awaited[verified.Object] = true
			}
		}
	}
}

// advanceStore reports whether the Commit is due. Otherwise it starts what the store waits for, or aborts it.
// awaited has the objects of the lower versions that are still delayed.
func (s *stager) advanceStore(delayed *delayedCommit, store *transfers.Transfer, awaited map[protocol.ObjectID]bool) (isDue bool) {
	now, state, unverified := s.reactor.GetNow(), s.leader.GetLedger(), store.ListUnverifiedIndexes(delayed.command)
	stage, isProtected := &protocol.Stage{Transfer: store.ID}, true
	var size int64
	for index := range ledger.IterateUnprotectedItems(state, store, s.isAway) {
		if slices.Contains(unverified, index) || s.isProtectedByProposal(store, index) {
			continue
		}
		isProtected, size = false, size+store.Items[index].Size
		for chunk := range ledger.IterateUnprotectedChunks(state, &store.Items[index], nil) {
			s.planner.expediteDocument(chunk)
		}
		if !store.IsStaged(index) {
			stage.Indexes = append(stage.Indexes, index)
		}
	}
	isOverdue := now-delayed.receivedAt >= stagedStoreTimeout+time.Duration(size)*timing.ParityDurationPerByte
	switch {
	case isProtected:
		delayed.protectedAt = cmp.Or(delayed.protectedAt, now)
		return now-delayed.protectedAt >= maxOrderWait || !slices.ContainsFunc(store.Objects, func(id protocol.ObjectID) bool { return awaited[id] })
	case (isOverdue || !s.requiresProtection()) && !s.mayHaveLostCommit(): // The client's next attempt follows the current rule.
		s.proposeOwnCommand(&protocol.Abort{Transfer: store.ID})
	case len(stage.Indexes) > 0 && !delayed.isStaging:
		proposeStage := func() {
			s.leader.ProposeCommand(s.getOwnCaller(), stage, maxProposalCount, func(protocol.Message) { delayed.isStaging = false })
		}
		if delayed.isStaging = true; !s.planner.encodeBeforeStage(store, stage.Indexes, proposeStage) {
			proposeStage()
		}
	default:
		s.planner.expediteStagedVersions()
	}
	return false
}

// mayHaveLostCommit reports whether the witnesses may have been restored. The abort of a store that they had acknowledged would have its only copy wiped.
func (c leaderContext) mayHaveLostCommit() bool {
	return c.leader.MayBeRestoredWithin(rebootedReceiverTimeout)
}

func (s *stager) describeStore(id protocol.TransferID) *protocol.StagedStore {
	var unstriped []protocol.CopyRef
	for version := range stripes.GetStaging(s.getStripes()).IterateUnstriped() {
		if label := version.GetLabel(); label.Transfer == id {
			unstriped = append(unstriped, label.GetRef())
		}
	}
	return &protocol.StagedStore{Obstacle: s.planner.getObstacle(slices.Values(unstriped)), MayHaveCommitted: s.mayHaveLostCommit()}
}

func (s *stager) getStagedStore(caller protocol.Caller, query *protocol.GetStagedStore) protocol.Message {
	store := s.leader.GetLedger().GetTransfers().FindTransfer(query.Transfer)
	if store == nil || store.Sender != caller.ID || len(store.StagedIndexes) == 0 {
		return protocol.NewError(protocol.CodeNotFound, "transfer %d is not a staged store of %s", query.Transfer, caller.ID)
	}
	return s.describeStore(store.ID)
}

func (s *stager) failCommits(err *protocol.Error) {
	s.timer.Stop()
	for _, delayed := range s.delayed {
		delayed.sendReply(err)
	}
	s.delayed = nil
}
