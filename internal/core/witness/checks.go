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

// copyChecker tells holders the status of their copies.
type copyChecker struct {
	leaderContext
	checks []waitingCheck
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

// answerCheck orders no wipe without a majority's confirmation. A stale ledger may lack the damage that makes a copy the last intact one.
func (c *copyChecker) answerCheck(check waitingCheck) {
	statuses := c.getCopyStatuses(check)
	if c.leader.IsConfirmedSince(check.arrivedAt) || !slices.Contains(statuses.CopyStatuses, protocol.CopyStatusObsolete) {
		check.reply(statuses)
		return
	}
	c.leader.ConfirmRead(func(err *protocol.Error) {
		if err != nil {
			check.reply(err)
		} else {
			check.reply(c.getCopyStatuses(check))
		}
	})
}

// getCopyStatuses answers CopyStatusUnknown for an object of another group, which the ledger would take for a deleted one,
// and for a copy that a survivor with another history may record.
func (c *copyChecker) getCopyStatuses(check waitingCheck) *protocol.CopyStatuses {
	// A handoff may have given a copy its alias since the check arrived.
	copies := c.leader.GetLedger().ResolveCopyAliases(check.holder, check.request.Copies)
	reply, groupCount := c.leader.GetLedger().CheckCopies(copies), c.table.GetArchive().GroupCount
	for index, ref := range copies {
		if ref.Object.GetGroup(groupCount) != c.group ||
			reply.CopyStatuses[index] == protocol.CopyStatusObsolete && c.leader.GetLedger().MayBeInOtherHistory(ref) {
			reply.CopyStatuses[index] = protocol.CopyStatusUnknown
		}
	}
	c.retainLastCopies(copies, reply.CopyStatuses)
	return reply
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
