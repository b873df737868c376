package transport

import (
	"context"

	"custody/internal/protocol"
)

// announcementKey names the peer, so that the handshake with its relay announces nothing.
type announcementKey struct{ peer protocol.PeerID }

// WithAnnouncement makes each handshake with peer that the returned context governs carry announcement in its ClientHello.
func WithAnnouncement(ctx context.Context, peer protocol.PeerID, announcement protocol.ReadAnnouncement) context.Context {
	return context.WithValue(ctx, announcementKey{peer}, announcement)
}

func getAnnouncement(ctx context.Context, peer protocol.PeerID) protocol.ReadAnnouncement {
	announcement, _ := ctx.Value(announcementKey{peer}).(protocol.ReadAnnouncement)
	return announcement
}

// ObserveAnnouncements sets the callback for each announcement in a valid ClientHello, whose sender is not yet authenticated.
// Call it before Serve.
func (e *Endpoint) ObserveAnnouncements(observer func(protocol.ReadAnnouncement)) {
	e.announcementObserver = observer
}

func (e *Endpoint) reportAnnouncement(announcement protocol.ReadAnnouncement) {
	if e.announcementObserver != nil && announcement != (protocol.ReadAnnouncement{}) {
		e.announcementObserver(announcement)
	}
}
