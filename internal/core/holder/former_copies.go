package holder

import (
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// handleFormerCopies confirms that the peer has wiped its copies of the documents that a group has rebuilt elsewhere.
func (r *Reconciler) handleFormerCopies(request reactor.Request, query *protocol.CheckFormerCopies) {
	if !r.table.Routes.GetGroupConfig(query.Group).HasPeer(request.Caller.ID) {
		request.Reply(protocol.NewError(protocol.CodeDenied, "peer %s is not a known witness of group %d", request.Caller.ID, query.Group))
		return
	}
	isRecorded, formerCount := map[protocol.CopyRef]bool{}, 0
	for _, ref := range query.Recorded {
		isRecorded[ref] = true
	}
	for _, b := range r.inventory.getGroupBatches(query.Group) {
		for _, held := range b.copies {
			// A quarantined copy may stay for good, and the group lists it by itself, unless it has not decided about that copy.
			isListed := held.phase == phaseQuarantined && held.status != protocol.CopyStatusUnknown
			if protocol.Position(b.transfer) < query.Before && !held.label.Object.IsParity() && !isListed && !isRecorded[held.label.GetRef()] {
				formerCount++
				r.requestCheck(b, 0)
			}
		}
	}
	if formerCount > 0 || r.disk.getDamagedLabelCount() > 0 || r.store.MayLackGroupLabels(query.Group) {
		request.Reply(protocol.NewError(protocol.CodeOverloaded, "%d unrecorded copies are not yet wiped, or a damaged label may hide one", formerCount))
	} else {
		request.Reply(&protocol.Done{})
	}
}
