package reactor

import (
	"maps"
	"time"

	"custody/internal/protocol"
)

// suspicionPeriod is how long a peer that failed a call stays suspect without further evidence.
const suspicionPeriod = 30 * time.Second

// failurePeriod spans the failures of a peer since its last message.
type failurePeriod struct{ first, last Instant }

// MarkSuspect records that a peer failed to respond.
func (r *Reactor) MarkSuspect(peer protocol.PeerID) {
	now := r.GetNow()
	r.failures[peer] = failurePeriod{first: now - r.GetFailureDuration(peer), last: now}
}

// ClearSuspicion records that this or another peer has just heard from peer.
func (r *Reactor) ClearSuspicion(peer protocol.PeerID) { delete(r.failures, peer) }

// IsSuspect reports whether a peer failed recently and has sent nothing since.
// Suspicion orders choices; it never decides custody.
func (r *Reactor) IsSuspect(peer protocol.PeerID) bool {
	period, found := r.failures[peer]
	return found && r.GetNow()-period.last < suspicionPeriod
}

// GetFailureDuration returns the time since the first failure that followed a peer's last message, or zero.
func (r *Reactor) GetFailureDuration(peer protocol.PeerID) time.Duration {
	if period, found := r.failures[peer]; found {
		return r.GetNow() - period.first
	}
	return 0
}

// CountSuspects returns the number of suspect peers that isCounted accepts.
func (r *Reactor) CountSuspects(isCounted func(protocol.PeerID) bool) (count int) {
	for peer := range r.failures {
		if r.IsSuspect(peer) && isCounted(peer) {
			count++
		}
	}
	return count
}

// ForgetSuspects frees the failures that no longer make a peer suspect, unless isRetained accepts that peer.
// A peer that has vanished sends nothing that would free them.
func (r *Reactor) ForgetSuspects(isRetained func(protocol.PeerID) bool) {
	maps.DeleteFunc(r.failures, func(peer protocol.PeerID, _ failurePeriod) bool { return !r.IsSuspect(peer) && !isRetained(peer) })
}
