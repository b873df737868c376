package holder

import "time"

const (
	// A group that answered within connectedPeriod can be reached over an open connection.
	connectedPeriod     = 30 * time.Second
	maxContactSlotCount = 4
	// contactSlotTimeout frees the slot of a request that is unanswered, so that unresponsive groups do not block the rest.
	contactSlotTimeout = 500 * time.Millisecond
)

// contactQueue paces the requests that probably need a TLS handshake. After a mass evacuation or a
// power failure every holder contacts all of its groups at once, and each handshake
// costs a leader about a millisecond.
type contactQueue struct {
	// A group has at most two waiting requests: one check and one for placement hints. Those of blocked groups start last.
	waiting, blocked []func(done func())
	activeCount      int
}

// contactGroup runs send when a slot is free. send must call done when its request ends.
func (h *Holder) contactGroup(g *group, send func(done func())) {
	switch {
	case g.isBlocked:
		h.contacts.blocked = append(h.contacts.blocked, send)
	case g.answeredAt == 0 || h.reactor.GetNow()-g.answeredAt >= connectedPeriod:
		h.contacts.waiting = append(h.contacts.waiting, send)
	default:
		send(func() {})
	}
	h.startContacts()
}

func (h *Holder) startContacts() {
	queue := &h.contacts
	for len(queue.waiting)+len(queue.blocked) > 0 && queue.activeCount < h.reactor.ScaleConcurrency(maxContactSlotCount) {
		source := &queue.waiting
		if len(*source) == 0 {
			source = &queue.blocked
		}
		send := (*source)[0]
		*source, queue.activeCount = (*source)[1:], queue.activeCount+1
		slot := h.reactor.RunAfter(h.reactor.ScaleTimeout(contactSlotTimeout), func() {
			queue.activeCount--
			h.startContacts()
		})
		send(func() {
			if slot.IsRunning() {
				slot.Reset(0)
			}
		})
	}
}
