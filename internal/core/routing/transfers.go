package routing

import (
	"cmp"
	"time"

	"custody/internal/protocol"
)

// AcceptTransfer passes an error to done unless a client can rely on a receiver's outcome of transfer, whose upload took uploadDuration.
// A long upload may have outlasted a recovery, and the outcome does not show whether its witnesses were isolated, so it needs a new comparison.
func (r *Router) AcceptTransfer(group protocol.GroupID, transfer protocol.TransferID, uploadDuration time.Duration, done func(error)) {
	requiredStart := r.viewer.getRequiredStart(uploadDuration > comparisonInterval, r.reactor.GetNow())
	r.viewer.awaitFreshView(requiredStart, func(err error) {
		done(cmp.Or(err, r.checkGeneration(group, protocol.Position(transfer).GetGeneration())))
	})
}
