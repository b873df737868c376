package reachability

import (
	"context"
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// relayCandidateCount random peers compete for each attachment, and the first to answer is the nearest.
	relayCandidateCount = 3
	candidateTimeout    = 3 * time.Second
	// relayReviewInterval bounds how long a peer overlooks that its relay is evacuating.
	relayReviewInterval = 5 * time.Second
	// attachmentDelay separates two attempts to fill a slot. Before the first, it lets a new peer find out that it is dialable.
	attachmentDelay = time.Second
)

// attachment is one relay. The zero value is a free slot.
type attachment struct {
	relay    protocol.PeerID
	detach   context.CancelFunc
	detached <-chan struct{}
}

func (a *attachment) hasEnded() bool {
	select {
	case <-a.detached:
		return true
	default:
		return false
	}
}

func (a *attachment) replaceWith(next attachment) {
	if a.detach != nil {
		a.detach()
	}
	*a = next
}

// maintainRelays keeps an outbound-only peer attached, and the Relays of its record true.
func (m *Monitor) maintainRelays(ctx context.Context) {
	var attachments [protocol.RelayCount]attachment
	// After a restart others know the previous relays, so they come first.
	previous := m.getSelf().Reachability.Relays
	if previous == [protocol.RelayCount]protocol.PeerID{} {
		waitForSignal(ctx, m.relayRequests, attachmentDelay)
	}
	for slot, relay := range previous {
		if relay != 0 {
			attachments[slot] = m.attachToNearest(ctx, []protocol.PeerRecord{{ID: relay}})
		}
	}
	for ctx.Err() == nil {
		delay := fullCheckInterval
		if m.getSelf().Reachability.IsOutboundOnly {
			delay = m.repairAttachments(ctx, &attachments)
		} else {
			for slot := range attachments {
				attachments[slot].replaceWith(attachment{})
			}
		}
		waitForSignal(ctx, m.relayRequests, delay)
	}
}

// repairAttachments returns the delay until its next call. It keeps an unsuitable relay until there is a better one.
func (m *Monitor) repairAttachments(ctx context.Context, attachments *[protocol.RelayCount]attachment) time.Duration {
	var relays [protocol.RelayCount]protocol.PeerID
	for slot := range attachments {
		if attachments[slot].hasEnded() {
			attachments[slot].replaceWith(attachment{})
			// A change of the public address ends every attachment.
			sendSignal(m.checkRequests)
		}
		relays[slot] = attachments[slot].relay
	}
	for slot := range attachments {
		var isSuitable bool
		m.Host.Run(func() {
			record, _ := m.Table.GetPeer(relays[slot])
			isSuitable = m.canRelay(record)
		})
		if !isSuitable {
			candidates := m.choosePeers(relayCandidateCount, func(record protocol.PeerRecord) bool {
				return m.canRelay(record) && !slices.Contains(relays[:], record.ID)
			})
			if next := m.attachToNearest(ctx, candidates); next.relay != 0 {
				attachments[slot].replaceWith(next)
				relays[slot] = next.relay
			}
		}
		m.publishRelays(relays)
	}
	if slices.Contains(relays[:], 0) {
		return attachmentDelay
	}
	return relayReviewInterval
}

func (m *Monitor) canRelay(record protocol.PeerRecord) bool {
	return !record.Reachability.IsOutboundOnly && m.Table.IsEligible(record.ID)
}

func (m *Monitor) publishRelays(relays [protocol.RelayCount]protocol.PeerID) {
	m.Host.Run(func() {
		if current := m.Gossip.GetSelf().Reachability; current.IsOutboundOnly && current.Relays != relays {
			m.Gossip.UpdateSelf(func(record *protocol.PeerRecord) { record.Reachability.Relays = relays })
		}
	})
}

// attachToNearest tries the candidates in the order in which they answer a Ping. It returns the zero value if none accepts.
func (m *Monitor) attachToNearest(ctx context.Context, candidates []protocol.PeerRecord) attachment {
	answers := make(chan protocol.PeerID, len(candidates)) // Zero for no answer.
	m.Host.Run(func() {
		for _, candidate := range candidates {
			reactor.Call(m.Host.Reactor, candidate.ID, &protocol.Ping{}, candidateTimeout, func(_ protocol.Message, err error) {
				// An expired peer is denied a Ping, but may attach.
				if err != nil && protocol.GetCode(err) != protocol.CodeDenied {
					candidate.ID = 0
				}
				answers <- candidate.ID
			})
		}
	})
	for range candidates {
		var relay protocol.PeerID
		select {
		case relay = <-answers:
		case <-ctx.Done():
		}
		if relay == 0 {
			continue
		}
		lifetime, detach := context.WithCancel(ctx)
		detached, err := m.Host.Endpoint.AttachRelay(lifetime, relay)
		if err == nil {
			return attachment{relay, detach, detached}
		}
		detach()
		m.Logger.Debug("attaching to a relay failed", "relay", relay, "error", err)
	}
	return attachment{}
}
