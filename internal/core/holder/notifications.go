package holder

import (
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

func (h *Holder) handleCopyNotification(request reactor.Request, notification *protocol.CopyNotification) {
	if !h.table.GetRoute(notification.Group).HasPeer(request.Caller.ID) {
		request.Reply(protocol.NewError(protocol.CodeDenied, "peer %s is not a known witness of group %d", request.Caller.ID, notification.Group))
		return
	}
	if count := len(notification.Copies); count > protocol.MaxCopyRefCount {
		request.Reply(protocol.NewError(protocol.CodeInvalid, "notification names %d copies, expected at most %d", count, protocol.MaxCopyRefCount))
		return
	}
	if h.damage.checkCount > 0 && !notification.IsOverdue && !notification.RequestsVerification {
		h.damage.notifiedGroups[notification.Group] = true
	}
	generation := h.table.GetRoute(notification.Group).Position.GetGeneration()
	for _, ref := range notification.Copies {
		switch held := h.inventory.findCopy(notification.Group, ref); {
		case held == nil && !h.wipeHistory.hasCopy(obsoleteCopy{ref, generation}, h.reactor.GetNow()):
			h.addAbsentCopy(notification.Group, ref)
		case held != nil && notification.IsOverdue:
			h.expediteBatch(held.batch)
		}
	}
	if notification.RequestsVerification {
		var copies []*heldCopy
		for _, ref := range notification.Copies {
			copies = append(copies, h.inventory.findCopy(notification.Group, ref))
		}
		if count := len(h.selectVerifiedCopies(notification.Group, copies)); count < len(copies) {
			request.Reply(protocol.NewError(protocol.CodeOverloaded, "%d of %d copies are verified", count, len(copies)))
			return
		}
	}
	request.Reply(&protocol.Done{})
}
