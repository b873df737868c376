package witness

import (
	"slices"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// maxWaitingCheckCount bounds the checks that wait for a transfer. Further ones are answered at once.
const maxWaitingCheckCount = 256

// waitingCheck is a sender's CheckCopies that waits for the end of its transfer,
// so that the sender learns the outcome as early as the receiver.
type waitingCheck struct {
	request   *protocol.CheckCopies
	reply     replyFunc
	expiresAt reactor.Instant // Noticed at the next tick.
}

func (l *leadership) checkCopies(request *protocol.CheckCopies, reply replyFunc) {
	switch {
	case len(request.Copies) > protocol.MaxCopyRefCount:
		reply(protocol.NewError(protocol.CodeInvalid, "check names %d copies, expected at most %d", len(request.Copies), protocol.MaxCopyRefCount))
	case l.ledger.IsPending(request.AwaitedTransfer) && len(l.checks) < maxWaitingCheckCount:
		l.checks = append(l.checks, waitingCheck{request, reply, l.reactor.GetNow() + tickInterval})
	default:
		reply(l.ledger.CheckCopies(request.Copies))
	}
}

// finishChecks answers the checks whose transfer has ended or whose wait has expired.
func (l *leadership) finishChecks() {
	l.checks = slices.DeleteFunc(l.checks, func(check waitingCheck) bool {
		if l.ledger.IsPending(check.request.AwaitedTransfer) && l.reactor.GetNow() < check.expiresAt {
			return false
		}
		check.reply(l.ledger.CheckCopies(check.request.Copies))
		return true
	})
}
