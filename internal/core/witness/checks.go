package witness

import (
	"slices"

	"custody/internal/core/multiraft"
	"custody/internal/core/reactor"
	"custody/internal/core/retention"
	"custody/internal/core/timing"
	"custody/internal/protocol"
)

// maxWaitingCheckCount bounds the checks that wait for a transfer. Further ones are answered at once.
const maxWaitingCheckCount = 256

// waitingCheck is a sender's CheckCopies that waits for the end of its transfer,
// so that the sender learns the outcome as early as the receiver.
type waitingCheck struct {
	holder    protocol.PeerID
	request   *protocol.CheckCopies
	reply     replyFunc
	arrivedAt multiraft.ReadMark
	expiresAt reactor.Instant // Noticed at the next tick.
}

// checkResult is the leader's decision about the copies of one check.
type checkResult struct {
	reply *protocol.CopyStatuses
	// needsConfirmation means that the reply, or the evidence of a rollback, is valid only if a majority confirms the ledger.
	needsConfirmation bool
	hasFormerCopy     bool
	rollback          rollbackEvidence
	// unverified and revoked have the listed copies whose holders must read them, and those whose holders are revoked.
	unverified, revoked copiesByHolder
}

// copyChecker tells holders the status of their copies.
type copyChecker struct {
	leaderContext
	checks            []waitingCheck
	damageReportCount uint32
	verifier          *copyVerifier
	proofStarts       map[protocol.PeerID]proofStart
}

func newCopyChecker(shared leaderContext) *copyChecker {
	return &copyChecker{
		leaderContext: shared, proofStarts: map[protocol.PeerID]proofStart{},
		verifier: &copyVerifier{leaderContext: shared, verifications: map[protocol.CopyRef]*verification{}},
	}
}

func (c *copyChecker) checkCopies(holder protocol.PeerID, request *protocol.CheckCopies, reply replyFunc) {
	check := waitingCheck{holder, request, reply, c.leader.GetReadMark(), c.reactor.GetNow() + timing.TickInterval}
	switch {
	case len(request.Copies) > protocol.MaxCopyRefCount:
		reply(protocol.NewError(protocol.CodeInvalid, "check names %d copies, expected at most %d", len(request.Copies), protocol.MaxCopyRefCount))
	case c.leader.GetLedger().IsPending(request.AwaitedTransfer) && len(c.checks) < maxWaitingCheckCount:
		c.checks = append(c.checks, check)
	default:
		c.answerCheck(check)
	}
}

// answerCheck asks a majority to confirm the ledger only if the answer depends on that.
func (c *copyChecker) answerCheck(check waitingCheck) {
	isConfirmed := c.leader.IsConfirmedSince(check.arrivedAt)
	if result := c.decideCheck(check, isConfirmed); isConfirmed || !result.needsConfirmation {
		c.sendResult(check, result)
		return
	}
	c.leader.ConfirmRead(func(err *protocol.Error) {
		if err != nil {
			check.reply(err)
		} else {
			c.sendResult(check, c.decideCheck(check, true))
		}
	})
}

// sendResult answers a check, and starts the work that changes the answer to the next one.
func (c *copyChecker) sendResult(check waitingCheck, result checkResult) {
	check.reply(result.reply)
	if result.hasFormerCopy {
		c.startProofs(check.holder)
	}
	c.verifier.requestVerifications(result.unverified)
	if len(result.revoked) == 0 && result.rollback.isEmpty() {
		return
	}
	// The caller may be applying an entry, and a leader proposes nothing meanwhile.
	c.reactor.Defer(func() {
		result.revoked.forEachChunk(c.reportRevokedCopies)
		c.recordRollback(check.holder, result.rollback)
	})
}

// reportRevokedCopies records the copies of a revoked holder as missing. The ledger then admits the rescue of their spares.
func (c *copyChecker) reportRevokedCopies(holder protocol.PeerID, copies []protocol.CopyRef) {
	if c.leader.IsCurrent() {
		report := &protocol.ReportDamage{Damage: protocol.CodeMissing, Copies: copies}
		c.leader.ProposeCommand(protocol.Caller{ID: holder, Role: protocol.RolePeer}, report, maxPrepareProposalCount, func(protocol.Message) {})
	}
}

// reportDamage answers like a check once the report has applied.
func (c *copyChecker) reportDamage(caller protocol.Caller, report *protocol.ReportDamage, reply replyFunc) {
	if report.Damage != protocol.CodeOK {
		c.damageReportCount++
	} else if report.MarkRevision != c.getMarkRevision(caller.ID) {
		reply(protocol.NewError(protocol.CodeSuperseded, "mark revision %d is outdated", report.MarkRevision))
		return
	}
	command := &protocol.ReportDamage{Damage: report.Damage, Copies: c.leader.GetLedger().GetRecovery().ResolveCopyAliases(report.Copies, report.Digests)}
	c.leader.ProposeCommand(caller, command, maxProposalCount, func(result protocol.Message) {
		if _, isApplied := result.(*protocol.CopyStatuses); isApplied {
			query := &protocol.CheckCopies{Copies: report.Copies, Digests: report.Digests, Origins: report.Origins}
			check := waitingCheck{holder: caller.ID, request: query, reply: reply}
			c.sendResult(check, c.decideCheck(check, true))
		} else {
			reply(result)
		}
	})
}

// getMarkRevision returns 0 for a revoked holder, whose marks let other peers rescue their spares.
func (c *copyChecker) getMarkRevision(holder protocol.PeerID) uint64 {
	if c.table.Orders.IsRevoked(holder) {
		return 0
	}
	return c.leader.GetTerm()<<32 | uint64(c.damageReportCount)
}

// decideCheck collects the facts about each copy, and lets retention.DecideCopyAction give its status. It changes no state.
func (c *copyChecker) decideCheck(check waitingCheck, isConfirmed bool) checkResult {
	state, groupCount := c.leader.GetLedger(), c.table.GetArchive().GroupCount
	copies := state.GetRecovery().ResolveCopyAliases(check.request.Copies, check.request.Digests)
	reply, origins := state.CheckCopies(copies), indexOrigins(check.request)
	result := checkResult{reply: reply, unverified: copiesByHolder{}, revoked: copiesByHolder{}}
	result.rollback = c.findDivergentCopies(check, copies, reply.CopyStatuses, origins)
	reply.ForeignIndexes, reply.LastCommand = result.rollback.divergentIndexes, state.GetTimeline().GetLastCommand()
	if len(reply.MarkedIndexes) > 0 {
		reply.MarkRevision = c.getMarkRevision(check.holder)
	}
	reply.DecodableIndexes = slices.DeleteFunc(slices.Clone(reply.MarkedIndexes), func(index int) bool {
		id := copies[index].Object
		return id.IsParity() || !state.GetStripes().IsDecodable(state.GetRecords().FindObject(id))
	})
	for index, ref := range copies {
		facts := retention.CopyFacts{Status: reply.CopyStatuses[index], IsUnconfirmed: !isConfirmed, IsInOtherGroup: ref.Object.GetGroup(groupCount) != c.group}
		if facts.Status == protocol.CopyStatusUnknown && state.GetRecovery().IsUnlistedRow(check.holder, ref) && c.table.Peers.IsEvacuating(check.holder) {
			facts.Status = protocol.CopyStatusObsolete
		}
		var listed protocol.CopyRef
		var listedHolder protocol.PeerID
		// The other facts cost lookups, and are objections to a wipe.
		if facts.Status == protocol.CopyStatusObsolete {
			listed, listedHolder = state.FindListedCopy(ref.Object, ref.Version)
			facts.AwaitsLedger = state.GetRecovery().MayBeInOtherTimeline(ref)
			facts.IsUncompared = state.GetRecovery().RequiresForkAssumption(check.holder, ref, origins[ref.Transfer].GetVersionOrigin(ref))
			_, facts.HasFailedWrite = slices.BinarySearch(check.request.FailedIndexes, index)
			_, facts.IsDivergent = slices.BinarySearch(reply.ForeignIndexes, index)
		}
		if listedHolder != 0 {
			facts.HasSuccessor, facts.FollowsListedCopy = listed.Transfer > ref.Transfer, listed.Transfer < ref.Transfer
			facts.IsListedHolderRevoked, facts.IsListedDiskFaulty = c.table.Orders.IsRevoked(listedHolder), c.table.Peers.GetFault(listedHolder).IsDiskFault()
			facts.IsListedCopyVerified, facts.IsVerificationOverdue = c.verifier.isVerified(listed), c.verifier.isOverdue(listed)
			// The sender of the listed copy has seen its receiver work.
			if facts.HasSuccessor && listed.Transfer != check.request.AwaitedTransfer && state.GetStripes().MayBeFormerCopy(check.holder, ref) {
				facts.IsFormerCopy, facts.IsListedCopyVerified = true, c.isProvenReadable(check.holder, listed, result.unverified)
				facts.IsEvacuating = state.GetFormat() >= protocol.FormatTolerance && c.table.Peers.IsEvacuating(check.holder)
				result.hasFormerCopy = true
			}
		}
		action, reason := retention.DecideCopyAction(facts)
		reply.CopyStatuses[index] = action.GetStatus()
		switch {
		case reason == retention.ReasonUnverified:
			result.unverified[listedHolder] = append(result.unverified[listedHolder], listed)
		case reason == retention.ReasonRevokedHolder:
			result.revoked[listedHolder] = append(result.revoked[listedHolder], listed)
		case reason == retention.ReasonUncompared:
			result.rollback.assumesFork = true
		case reason == retention.ReasonUnconfirmed, action == retention.ActionHold && check.request.ConfirmsCurrent:
			result.needsConfirmation = true
		}
	}
	result.needsConfirmation = result.needsConfirmation || !result.rollback.isEmpty()
	return result
}

// finishChecks answers the checks whose transfer has ended or whose wait has expired.
func (c *copyChecker) finishChecks() {
	c.checks = slices.DeleteFunc(c.checks, func(check waitingCheck) bool {
		if c.leader.GetLedger().IsPending(check.request.AwaitedTransfer) && c.reactor.GetNow() < check.expiresAt {
			return false
		}
		c.answerCheck(check)
		return true
	})
}

func (c *copyChecker) failChecks(err *protocol.Error) {
	for _, check := range c.checks {
		check.reply(err)
	}
}
