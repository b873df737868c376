package reachability

import (
	"context"
	"slices"
	"sync"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/network/transport"
	"custody/internal/protocol"
)

const (
	// relayCandidateCount random peers compete for each attachment, and the first to answer is the nearest.
	relayCandidateCount = 3
	relayDrawCount      = 3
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
	lifetime context.Context
}

func (a *attachment) hasEnded() bool { return a.relay != 0 && a.lifetime.Err() != nil }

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
	if m.restoreAttachments(ctx, &attachments); !m.getSelf().Reachability.CanBeReached() {
		m.awaitFirstCheck(ctx)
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

// awaitFirstCheck has no timeout if that check may change the peer's domain, because
// a relay would let the peer receive documents although an alert covers that domain.
func (m *Monitor) awaitFirstCheck(ctx context.Context) {
	if !m.HasDefaultDomain || m.HasFixedAddress {
		waitForSignal(ctx, m.relayRequests, attachmentDelay)
		return
	}
	select {
	case <-m.firstCheckDone:
	case <-ctx.Done():
	}
}

// restoreAttachments attaches to the relays of the peer's record.
func (m *Monitor) restoreAttachments(ctx context.Context, attachments *[protocol.RelayCount]attachment) {
	var dials sync.WaitGroup
	for slot, relay := range m.getSelf().Reachability.Relays {
		dials.Go(func() { attachments[slot] = m.attachTo(ctx, relay, protocol.AttachRelay{HasAlternative: true}) })
	}
	dials.Wait()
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
			record, _ := m.Table.Peers.GetPeer(relays[slot])
			isSuitable = m.canRelay(record)
		})
		if !isSuitable {
			if next := m.findRelay(ctx, relays[:]); next.relay != 0 {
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

// findRelay attaches to a peer that is not in excluded, or returns the zero value. It prefers IPv4, because many callers have nothing else.
func (m *Monitor) findRelay(ctx context.Context, excluded []protocol.PeerID) attachment {
	if found := m.findRelayOfFamily(ctx, excluded, transport.FamilyIPv4); found.relay != 0 {
		return found
	}
	return m.findRelayOfFamily(ctx, excluded, transport.FamilyIPv6)
}

// findRelayOfFamily accepts a slow uplink only in its last draw.
func (m *Monitor) findRelayOfFamily(ctx context.Context, excluded []protocol.PeerID, family transport.Family) (found attachment) {
	for draw := 1; draw <= relayDrawCount && found.relay == 0; draw++ {
		candidates := m.choosePeers(relayCandidateCount, func(record protocol.PeerRecord) bool {
			hasAddress := hasFamily(record.Address, family) || hasFamily(record.Reachability.SecondAddress, family)
			return hasAddress && m.canRelay(record) && !slices.Contains(excluded, record.ID)
		})
		found = m.attachToNearest(ctx, candidates, protocol.AttachRelay{HasAlternative: draw < relayDrawCount})
	}
	return found
}

func (m *Monitor) canRelay(record protocol.PeerRecord) bool {
	return !record.Reachability.IsOutboundOnly && m.Table.Peers.IsEligible(record.ID)
}

func (m *Monitor) publishRelays(relays [protocol.RelayCount]protocol.PeerID) {
	m.Host.Run(func() {
		if current := m.Gossip.GetSelf().Reachability; current.IsOutboundOnly && current.Relays != relays {
			m.Gossip.UpdateSelf(func(record *protocol.PeerRecord) { record.Reachability.Relays = relays })
		}
	})
}

// attachToNearest tries the candidates in the order in which they answer a Ping. It returns the zero value if none accepts.
func (m *Monitor) attachToNearest(ctx context.Context, candidates []protocol.PeerRecord, request protocol.AttachRelay) attachment {
	answers := make(chan protocol.PeerID, len(candidates)) // Zero for no answer.
	m.Host.Run(func() {
		for _, candidate := range candidates {
			reactor.Call(m.Host.Reactor, candidate.ID, &protocol.Ping{}, candidateTimeout, func(_ protocol.Message, err error) {
				if err != nil && m.Identity.CheckExpiry() == nil { // An expired peer can attach, also to an expired relay, but its Ping fails.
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
		if attached := m.attachTo(ctx, relay, request); attached.relay != 0 {
			return attached
		}
	}
	return attachment{}
}

// attachTo returns the zero value if relay is zero or does not accept.
func (m *Monitor) attachTo(ctx context.Context, relay protocol.PeerID, request protocol.AttachRelay) attachment {
	if relay == 0 {
		return attachment{}
	}
	ctx, detach := context.WithCancel(ctx)
	lifetime, err := m.Host.Endpoint.AttachRelay(ctx, relay, request)
	if err != nil {
		detach()
		m.Logger.Debug("attaching to a relay failed", "relay", relay, "error", err)
		return attachment{}
	}
	context.AfterFunc(lifetime, func() { sendSignal(m.relayRequests) })
	return attachment{relay, detach, lifetime}
}
