package holder

import (
	"time"

	"custody/internal/core/routing"
	"custody/internal/protocol"
)

// confirmRead asks a majority of the object's group which copy is current, unless announced has already done so for this request.
// If err is nil and location names this peer, the caller may send the copy with the given
// label for this request. If location names another peer, the caller redirects the reader.
func (h *Holder) confirmRead(object protocol.ObjectID, announced *announcedRead, done func(location protocol.Location, label protocol.Label, err error)) {
	var absent protocol.TransferID // The transfer whose copy the previous round did not find.
	var handleLocation locationCallback
	handleLocation = func(location protocol.Location, err error) {
		id := object.GetGroup(h.table.GetArchive().GroupCount)
		switch held := h.inventory.findCopy(id, location.Copy); {
		case err != nil:
			done(protocol.Location{}, protocol.Label{}, convertGroupError(err))
		case h.table.IsRevoked(h.reactor.Self): // Witnesses that were revoked with it may have given the answer.
			done(protocol.Location{}, protocol.Label{}, protocol.NewError(protocol.CodeUnreachable, "peer %s is revoked", h.reactor.Self))
		case location.Holder != h.reactor.Self:
			location.Contacts = h.table.AppendContacts(nil, location.Holder)
			done(location, protocol.Label{}, nil)
		case held != nil && !held.isAbsent && !held.isObsolete():
			done(location, held.label, nil)
		case location.Copy.Transfer != absent: // The copy may have moved during the reply.
			absent = location.Copy.Transfer
			h.confirmLocation(object, handleLocation)
		default:
			if held == nil {
				h.addAbsentCopy(id, location.Copy)
			}
			done(location, protocol.Label{}, protocol.NewError(protocol.CodeMissing, "holder %s has lost its copy of object %s", h.reactor.Self, object))
		}
	}
	if announced != nil {
		announced.awaitLocation(handleLocation)
	} else {
		h.confirmLocation(object, handleLocation)
	}
}

// confirmKeptRead asks a majority of the object's group whether it still keeps the requested version on this peer.
func (h *Holder) confirmKeptRead(request *protocol.ReadRequest, done func(confirmation)) {
	id := request.Object.GetGroup(h.table.GetArchive().GroupCount)
	query := &protocol.ConfirmRead{Object: request.Object, KeptVersion: request.KeptVersion}
	routing.Call(h.router, id, query, h.router.ScaleTimeout(id, queryTimeout), func(location *protocol.Location, err error) {
		if err != nil {
			done(confirmation{err: convertGroupError(err)})
		} else if held := h.inventory.findCopy(id, location.Copy); held == nil || held.isAbsent || held.label.Version != request.KeptVersion && held.label.GetAlias() != request.KeptVersion {
			done(confirmation{err: protocol.NewError(protocol.CodeMissing, "peer %s has no copy of version %d of object %s", h.reactor.Self, request.KeptVersion, request.Object)})
		} else {
			done(confirmation{location: *location, size: held.label.Size})
		}
	})
}

// convertGroupError returns the error for the reader. A denial concerns this peer, which may not yet know that it is revoked.
func convertGroupError(err error) error {
	if protocol.GetCode(err) == protocol.CodeDenied {
		return protocol.NewError(protocol.CodeUnreachable, "the group refuses the holder: %v", err)
	}
	return err
}

func (h *Holder) confirmLocation(object protocol.ObjectID, done locationCallback) {
	h.router.ConfirmLocation(object, h.router.ScaleTimeout(object.GetGroup(h.table.GetArchive().GroupCount), queryTimeout), done)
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
