package holder

import (
	"time"

	"custody/internal/core/routing"
	"custody/internal/protocol"
)

// ConfirmRead asks the object's group, through a new ReadIndex round, which copy is current.
// If err is nil and location names this peer, the caller may send the copy with the given
// label for this request. If location names another peer, the caller redirects the reader.
func (h *Holder) ConfirmRead(object protocol.ObjectID, done func(location protocol.Location, label protocol.Label, err error)) {
	h.runConfirmationRound(object, 0, done)
}

// runConfirmationRound repeats the question if the confirmed copy is absent, because it may have moved during the reply.
// absent is the transfer whose copy the previous round did not find.
func (h *Holder) runConfirmationRound(object protocol.ObjectID, absent protocol.TransferID, done func(protocol.Location, protocol.Label, error)) {
	id := object.GetGroup(h.table.GetArchive().GroupCount)
	routing.Call(h.router, id, &protocol.ConfirmRead{Object: object}, h.router.ScaleTimeout(id, queryTimeout), func(location *protocol.Location, err error) {
		if err != nil {
			done(protocol.Location{}, protocol.Label{}, err)
			return
		}
		held := h.inventory.findCopy(id, location.Copy)
		switch {
		case location.Holder != h.reactor.Self:
			done(h.router.CompleteLocation(id, *location), protocol.Label{}, nil)
		case held != nil && !held.isAbsent && !held.isObsolete():
			done(h.router.CompleteLocation(id, *location), held.label, nil)
		case location.Copy.Transfer != absent:
			h.runConfirmationRound(object, location.Copy.Transfer, done)
		default:
			if held == nil {
				h.addAbsentCopy(id, location.Copy)
			}
			done(*location, protocol.Label{}, protocol.NewError(protocol.CodeMissing, "holder %s has lost its copy of object %s", h.reactor.Self, object))
		}
	})
}

// GetRemainingHoldDuration returns the time until the handoff of a copy is due, or 0 if it is due or absent.
func (h *Holder) GetRemainingHoldDuration(ref protocol.CopyRef) time.Duration {
	b := h.inventory.findBatch(ref.Object.GetGroup(h.table.GetArchive().GroupCount), ref.Transfer)
	switch {
	case b == nil || h.isEvacuating():
		return 0
	case h.table.GetSettings().RotationPaused:
		return h.scheduler.epoch
	default:
		return max(b.deadline-h.reactor.GetNow(), 0)
	}
}
