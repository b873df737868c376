package routing

import (
	"cmp"

	"custody/internal/protocol"
)

// AcceptTransfer passes an error to done unless a client can rely on a receiver's outcome of transfer.
// An isolated outcome needs a new comparison.
func (r *Router) AcceptTransfer(group protocol.GroupID, transfer protocol.TransferID, isIsolated bool, done func(error)) {
	requiredStart := r.viewer.getRequiredStart(group, isIsolated, r.reactor.GetNow())
	r.viewer.awaitFreshView(requiredStart, func(err error) {
		done(cmp.Or(err, r.checkGeneration(group, protocol.Position(transfer).GetGeneration())))
	})
}
