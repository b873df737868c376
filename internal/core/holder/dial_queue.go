package holder

import (
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// A group that answered within connectedPeriod can be reached over an open connection.
	connectedPeriod  = 30 * time.Second
	maxDialSlotCount = 4
	// dialSlotTimeout frees the slot of a request that is unanswered, so that unresponsive groups do not block the rest.
	dialSlotTimeout = 500 * time.Millisecond
)

// enqueueGroupCall runs send, which must call done when its request ends. A request that probably needs a TLS handshake
// waits for a slot: after a mass evacuation or a power failure every holder asks all of its groups at once, and each
// handshake costs a leader about a millisecond. A group has at most two waiting requests: a check, and one for placement hints.
func (h *Holder) enqueueGroupCall(g *group, send func(done func())) {
	switch {
	case g.isBlocked:
		h.dialQueue.EnqueueCall(reactor.PriorityLow, send)
	case (g.answeredAt == 0 || h.reactor.GetNow()-g.answeredAt >= connectedPeriod) && (!h.isEvacuating() || !h.isMajorityConnected(g.id)):
		h.dialQueue.EnqueueCall(reactor.PriorityHigh, send)
	default:
		send(func() {})
	}
}

// isMajorityConnected reports whether most witnesses of a group have a connection and are not suspect.
func (h *Holder) isMajorityConnected(id protocol.GroupID) bool {
	members, connectedCount := h.table.GetRoute(id).Members, 0
	for _, member := range members {
		if h.reactor.IsConnected(member.Peer) && !h.reactor.IsSuspect(member.Peer) {
			connectedCount++
		}
	}
	return connectedCount > len(members)/2
}
