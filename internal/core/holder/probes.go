package holder

import "custody/internal/protocol"

// ReportFailedProbe is ReportDamage for a copy that a client's check could not read. The client may
// name any copy, so this ignores those that are not known to be current, such as one that is still arriving.
func (h *Holder) ReportFailedProbe(ref protocol.CopyRef, damage protocol.Code) {
	if held := h.findCopy(ref); held != nil && held.state == stateCurrent {
		h.ReportDamage(held.batch.group.id, damage, []protocol.CopyRef{ref})
	}
}

// HasUndamagedCopy reports whether the holder has a copy that it knows neither as damaged nor as obsolete.
func (h *Holder) HasUndamagedCopy(ref protocol.CopyRef) bool {
	held := h.findCopy(ref)
	return held != nil && held.state != stateDamaged && !held.isObsolete()
}
