package witness

import (
	"slices"
	"time"

	"custody/internal/core/ledger"
	"custody/internal/core/ledger/stripes"
	"custody/internal/core/ledger/transfers"
	"custody/internal/core/repairplan"
	"custody/internal/protocol"
)

// A staged store has four entries between its copy and its commit, and each round of Raft costs every witness an fsync.
// The leader therefore appends them in two pairs: Stage with PrepareDerivation, and the encoder's Commit with the store's.
// That affects only progress, because the ledger checks each entry on the state that the one before has left.

// maxStageDelay bounds the wait of a Stage for its encoder. A client takes the receiver of a store that is not staged for a hung one.
const maxStageDelay = 200 * time.Millisecond

// encodeBeforeStage starts a derivation of the items of store at indexes, unless it would have to wait for others, whose transfer it could share.
// proposeStage then runs once: at the end of the search for an encoder, or after maxStageDelay.
func (p *parityPlanner) encodeBeforeStage(store *transfers.Transfer, indexes []int, proposeStage func()) (hasStarted bool) {
	if len(indexes) > protocol.MaxStagedMemberCount || !p.runsParity() || !p.hasEnoughHolders() {
		return false
	}
	group := repairplan.Group{MayCreateStripes: true}
	for _, index := range indexes {
		group.Documents = append(group.Documents, repairplan.NewDocument{Document: p.describeCopy(store.GetStoreLabel(index), store.Receiver), IsStaged: true})
	}
	timer := p.reactor.NewTimer(proposeStage)
	hasStarted = p.deriver.startAtOnce(repairplan.PlanWork(group).Jobs, func() {
		if timer.IsRunning() {
			timer.Stop()
			proposeStage()
		}
	})
	if hasStarted { // A search ends in a later event.
		timer.Reset(maxStageDelay)
	}
	return hasStarted
}

// startAtOnce takes unbudgeted jobs, and starts either all of them or none.
func (d *deriver) startAtOnce(jobs []repairplan.Job, beforePrepare func()) (hasStarted bool) {
	started := &derivation{admission: jobs[0].GetAdmission(), beforePrepare: beforePrepare}
	if slices.ContainsFunc(d.jobs, func(waiting repairplan.Job) bool { return waiting.GetAdmission() == started.admission }) {
		return false
	}
	if started.Derivation, jobs = repairplan.TakeDerivation(jobs, d.getSizeLimit); len(jobs) > 0 {
		return false
	}
	d.findEncoder(started)
	return true
}

// proposeOtherCommit takes the Commit of a transfer that is no staged store. If it encodes stripes, the stores that await them follow it.
func (s *stager) proposeOtherCommit(caller protocol.Caller, command *protocol.Commit, reply replyFunc) {
	pending := s.leader.GetLedger().GetTransfers().FindTransfer(command.Transfer)
	if len(s.delayed) == 0 || pending == nil || !pending.IsDerivation() || pending.Receiver != caller.ID || len(pending.ListUnverifiedIndexes(command)) > 0 {
		s.proposeCommit(caller, command, reply)
		return
	}
	isProposed := true
	s.proposeCommit(caller, command, func(result protocol.Message) {
		isProposed = false
		reply(result)
	})
	// An earlier entry that drops those stripes would make the ledger refuse the stores, which their clients would have to repeat.
	// After a rollback, the client of an acknowledged store no longer could.
	if isProposed && !s.isAway(caller.ID) && !s.leader.HasUnappliedAbort() && !s.mayHaveLostCommit() {
		s.committing = pending
		s.reviewCommits()
		s.committing = nil
	}
}

// isProtectedByProposal reports whether the item of store at index is protected once the Commit that proposeOtherCommit has just proposed applies.
func (s *stager) isProtectedByProposal(store *transfers.Transfer, index int) bool {
	stripe := stripes.GetStaging(s.getStripes()).FindStripe(store, index)
	if s.committing == nil || stripe == nil || stripe.Created != s.committing.ID || s.committing.Receiver == store.Receiver {
		return false
	}
	for range ledger.IterateUnprotectedChunks(s.leader.GetLedger(), &store.Items[index], s.isAway) {
		return false
	}
	return true
}
