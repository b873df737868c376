package holder

import (
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

func (h *Holder) handleRemind(request reactor.Request, reminder *protocol.Remind) {
	if !h.table.GetRoute(reminder.Group).HasPeer(request.Caller.ID) {
		request.Reply(protocol.NewError(protocol.CodeDenied, "peer %s is not a known witness of group %d", request.Caller.ID, reminder.Group))
		return
	}
	if count := len(reminder.Copies); count > protocol.MaxCopyRefCount {
		request.Reply(protocol.NewError(protocol.CodeInvalid, "reminder names %d copies, expected at most %d", count, protocol.MaxCopyRefCount))
		return
	}
	for _, ref := range reminder.Copies {
		if held := h.inventory.findCopy(reminder.Group, ref); held == nil {
			h.addAbsentCopy(reminder.Group, ref)
		} else if reminder.IsOverdue {
			h.expediteBatch(held.batch)
		}
	}
	request.Reply(&protocol.Done{})
}
