package witness

import (
	"slices"

	"custody/internal/core/multiraft"
	"custody/internal/core/reactor"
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

// isCommitted reports whether the holder has seen the group record the copy at index.
func (w waitingCheck) isCommitted(index int) bool {
	_, isListed := slices.BinarySearch(w.request.CommittedIndexes, index)
	return isListed
}

func (w waitingCheck) needsConfirmation(status protocol.CopyStatus) bool {
	return status == protocol.CopyStatusObsolete || status == protocol.CopyStatusCurrent && w.request.ConfirmsCurrent
}

// copyChecker tells holders the status of their copies.
type copyChecker struct {
	leaderContext
	checks            []waitingCheck
	damageReportCount uint32
	verifications     map[protocol.CopyRef]bool // False while the holder is being asked. See retainUnverifiedSpares.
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

// answerCheck orders no wipe without a majority's confirmation. A stale ledger may lack the damage that makes a copy the last intact one,
// or the transfer of a copy that seems foreign.
func (c *copyChecker) answerCheck(check waitingCheck) {
	if c.leader.IsConfirmedSince(check.arrivedAt) {
		c.answerConfirmedCheck(check)
		return
	}
	if statuses, foreign := c.getCopyStatuses(check); !foreign.hasEvidence() && !slices.ContainsFunc(statuses.CopyStatuses, check.needsConfirmation) {
		check.reply(statuses)
		return
	}
	c.leader.ConfirmRead(func(err *protocol.Error) {
		if err != nil {
			check.reply(err)
		} else {
			c.answerConfirmedCheck(check)
		}
	})
}

func (c *copyChecker) answerConfirmedCheck(check waitingCheck) {
	statuses, foreign := c.getCopyStatuses(check)
	c.retainUnverifiedSpares(check, statuses.CopyStatuses)
	if check.reply(statuses); foreign.hasEvidence() {
		c.reactor.Defer(func() { c.handleForeignCopies(check.holder, foreign) })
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
	command := &protocol.ReportDamage{Damage: report.Damage, Copies: c.leader.GetLedger().GetRecovery().ResolveCopyAliases(caller.ID, report.Copies, report.Digests)}
	c.leader.ProposeCommand(caller, command, maxProposalCount, func(result protocol.Message) {
		if _, isApplied := result.(*protocol.CopyStatuses); isApplied {
			query := &protocol.CheckCopies{Copies: report.Copies, Digests: report.Digests, Origins: report.Origins}
			c.answerConfirmedCheck(waitingCheck{holder: caller.ID, request: query, reply: reply})
		} else {
			reply(result)
		}
	})
}

// getMarkRevision returns 0 for a revoked holder, whose marks let other peers rescue their spares.
func (c *copyChecker) getMarkRevision(holder protocol.PeerID) uint64 {
	if c.table.IsRevoked(holder) {
		return 0
	}
	return c.leader.GetTerm()<<32 | uint64(c.damageReportCount)
}

// getCopyStatuses answers CopyStatusUnknown for an object of another group, which the ledger would take for a deleted one,
// and for a copy that may be from another history.
func (c *copyChecker) getCopyStatuses(check waitingCheck) (*protocol.CopyStatuses, foreignCopies) {
	copies := c.leader.GetLedger().GetRecovery().ResolveCopyAliases(check.holder, check.request.Copies, check.request.Digests)
	reply, groupCount := c.leader.GetLedger().CheckCopies(copies), c.table.GetArchive().GroupCount
	for index, ref := range copies {
		if ref.Object.GetGroup(groupCount) != c.group ||
			reply.CopyStatuses[index] == protocol.CopyStatusObsolete && (c.leader.GetLedger().GetRecovery().MayBeInOtherTimeline(ref) || c.isContentUnknown(check, index)) {
			reply.CopyStatuses[index] = protocol.CopyStatusUnknown
		}
	}
	c.retainLastCopies(copies, reply.CopyStatuses)
	foreign := c.findForeignCopies(check, copies, reply.CopyStatuses)
	reply.ForeignIndexes, reply.LastCommand = foreign.indexes, c.leader.GetLedger().GetTimeline().GetLastCommand()
	for _, index := range reply.ForeignIndexes {
		// A later transfer of the same version follows the rollback, so its copy exists. A rescue of the foreign copy leads to one.
		ref := copies[index]
		if recorded, _ := c.leader.GetLedger().GetRecords().FindRecordedCopy(ref.Object); reply.CopyStatuses[index] == protocol.CopyStatusObsolete &&
			(recorded.Version != ref.Version || recorded.Transfer <= ref.Transfer) {
			reply.CopyStatuses[index] = protocol.CopyStatusUnknown
		}
	}
	if len(reply.MarkedIndexes) > 0 {
		reply.MarkRevision = c.getMarkRevision(check.holder)
	}
	foreign.assumesFork = c.retainUncomparedCopies(check.holder, check.request.Origins, copies, reply.CopyStatuses)
	return reply, foreign
}

// isContentUnknown reports whether the group needs the digest of the copy at index, and has it neither from the check nor from a listing.
// A holder of an earlier release sends none.
func (c *copyChecker) isContentUnknown(check waitingCheck, index int) bool {
	_, hasDigest := check.request.Digests.FindDigest(index)
	state := c.leader.GetLedger()
	return !hasDigest && state.GetRecovery().NeedsDigest(check.request.Copies[index]) && (state.GetRecovery().IsUnasked(check.holder) || c.table.IsRevoked(check.holder))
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
