package routing

import (
	"cmp"
	"time"

	"custody/internal/protocol"
)

// AcceptTransfer passes an error to done unless a client can rely on a receiver's outcome of transfer, whose upload took uploadDuration.
// An isolated outcome needs a new comparison. So does that of a long upload, because a receiver of an earlier release does not set isIsolated.
func (r *Router) AcceptTransfer(group protocol.GroupID, transfer protocol.TransferID, isIsolated bool, uploadDuration time.Duration, done func(error)) {
	requiredStart := r.viewer.getRequiredStart(group, isIsolated || uploadDuration > comparisonInterval, r.reactor.GetNow())
	r.viewer.awaitFreshView(requiredStart, func(err error) {
		done(cmp.Or(err, r.checkGeneration(group, protocol.Position(transfer).GetGeneration())))
	})
}
