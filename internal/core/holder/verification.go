package holder

import (
	"slices"
	"time"

	"custody/internal/core/routing"
	"custody/internal/protocol"
)

// verificationLifetime is how long a read from the device shows that a copy is intact.
const verificationLifetime = 30 * time.Second

// selectVerifiedCopies returns those copies of group id that the device has just returned intact. It starts to read the others, unless they are damaged.
func (h *Holder) selectVerifiedCopies(id protocol.GroupID, copies []*heldCopy) (verified []*heldCopy) {
	if slices.ContainsFunc(copies, func(held *heldCopy) bool { return held != nil && held.isVerifying }) {
		return nil
	}
	var unread []*heldCopy
	for _, held := range copies {
		switch {
		case held == nil || held.state == stateDamaged || held.isObsolete():
		case h.reactor.GetNow() < held.verifiedUntil:
			verified = append(verified, held)
		default:
			held.isVerifying, unread = true, append(unread, held)
		}
	}
	if len(unread) == 0 {
		return verified
	}
	h.store.FindReadable(getRefs(unread), func(readable []protocol.CopyRef) {
		for _, held := range verified { // Otherwise two slow reads could each outlast the other's result.
			held.verifiedUntil = h.reactor.GetNow() + verificationLifetime
		}
		var unreadable []protocol.CopyRef
		for _, held := range unread {
			held.isVerifying = false
			if slices.Contains(readable, held.label.GetRef()) {
				held.verifiedUntil = h.reactor.GetNow() + verificationLifetime
			} else {
				unreadable = append(unreadable, held.label.GetRef())
			}
		}
		h.ReportDamage(id, protocol.CodeCorrupt, unreadable)
	})
	return verified
}

// withdrawDamageMarks has the group clear the marks of those copies that are intact. The next check repeats it, because a marked copy stays undecided.
func (h *Holder) withdrawDamageMarks(g *group, marked []*heldCopy, markRevision uint64) {
	if markRevision == 0 {
		return
	}
	if verified := h.selectVerifiedCopies(g.id, marked); len(verified) > 0 {
		withdrawal := &protocol.ReportDamage{Copies: getRefs(verified), Digests: h.getDigests(g, verified), MarkRevision: markRevision}
		routing.Call(h.router, g.id, withdrawal, h.router.ScaleTimeout(g.id, queryTimeout), func(*protocol.CopyStatuses, error) {})
	}
}

// handleServedCopy ends the pause of the rereads if a reader has got bytes of a copy that counts as damaged.
// A partial read does so only once, because the damage may be in another part.
func (h *Holder) handleServedCopy(ref protocol.CopyRef, isComplete bool) {
	if h.reactor.GetNow() >= h.damage.rereadAt {
		return
	}
	if held := h.findCopy(ref); held != nil && held.state == stateDamaged && (isComplete || !held.wasServedDamaged) {
		held.wasServedDamaged = true
		h.resumeRereads()
	}
}

func (h *Holder) resumeRereads() {
	if h.reactor.GetNow() < h.damage.rereadAt {
		h.damage.rereadAt = 0
		h.damage.timer.RunWithin(0)
	}
}
