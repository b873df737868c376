package transport

import (
	"time"

	"custody/internal/core/reactor"
	"custody/internal/core/timing"
	"custody/internal/protocol"
)

// These limits decide whether and when an envelope arrives. The simulator's network applies the same values.
const (
	// MaxReplyDelay is the time within which a handler must reply. The transport may drop a later reply: a closing
	// control connection waits no longer for it. It equals the longest timeout that a slowdown gives a call.
	MaxReplyDelay = timing.MaxReplyDelay
	// MaxOfferReplyDelay is the same for an offer on a data connection, whose goroutine waits for the reply.
	MaxOfferReplyDelay = MaxReplyDelay
	// MaxQueueSize is the number of queued bytes from which further envelopes to one destination are dropped.
	MaxQueueSize = 2 * protocol.MaxMessageSize
	// MaxQueuedOfferCount covers an offer and a withdrawal of each handoff that may run. Further offers to one peer are dropped.
	MaxQueuedOfferCount = 32
	// RetransmissionTimeout fails a connection whose bytes stay unacknowledged. TCP retransmits after
	// about 0.2, 0.6, 1.4, 3 and 6.2 s, so no more than 3 s pass between attempts to reach a peer.
	RetransmissionTimeout = 6 * time.Second
	// DefaultDialTimeout is the default of Options.DialTimeout.
	DefaultDialTimeout = 10 * time.Second
	// DefaultIdleTimeout is the default of Options.IdleTimeout.
	DefaultIdleTimeout = time.Minute
)

// RedialBackoff is the time after a failed dial for which envelopes to that peer fail at once.
var RedialBackoff = reactor.Backoff{Min: 50 * time.Millisecond, Max: time.Second}

// IsHandoffOffer reports whether a stream to the same peer follows if the request is accepted.
// Without a control connection such a request travels on a data connection, so that a handoff needs one handshake.
func IsHandoffOffer(request protocol.Message) bool {
	offer, isOffer := request.(*protocol.Offer)
	return isOffer && offer.Purpose != protocol.PurposeStore
}
