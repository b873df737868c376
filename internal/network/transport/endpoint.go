// Package transport connects the peers and clients of an archive over mutual TLS.
//
// One port serves every identity.Channel. A control connection carries
// protocol.Envelopes in both directions and implements reactor.Network. A data
// connection carries one Stream at a time, so bulk data never delays a control message.
package transport

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"custody/internal/access/identity"
	"custody/internal/protocol"
)

// Options holds the limits of an Endpoint. A zero field selects the default.
type Options struct {
	// MaxOutboundCount is the number of dialled connections above which the least
	// recently used one is closed. A running Stream is never closed for it. Default 200.
	MaxOutboundCount  int
	MaxInboundCount   int           // Accepted connections. Default 4,096.
	MaxHandshakeCount int           // Concurrent inbound handshakes. Default 512.
	MaxPendingCount   int           // Accepted connections that have not yet sent a valid ClientHello. Default 1,024.
	IdleTimeout       time.Duration // Default 60 s.
	MinIdlePeriod     time.Duration // The time without traffic from which SetConnectionLimit may close a connection. Default 1 s.
	DialTimeout       time.Duration // Includes the handshake. Default 10 s.
	StallTimeout      time.Duration // The initial value of Stream.SetStallTimeout. Default 30 s.
	// NextPathDelay is the head start of each path to an outbound-only peer, which needs up to five round trips. Default 1.5 s.
	NextPathDelay time.Duration
	// ReusePeriod, if not zero, is the idle time after which a transfer or read dials again, as it must in a large archive.
	// It is off by default, because it only adds handshakes. Set it to measure their cost with few peers. See journal/sparse-transfers.md.
	ReusePeriod time.Duration
	// IgnoresExpiry treats the expired certificates of others as valid. It is only for the process that renews them.
	IgnoresExpiry bool
	// DescriptorLimit, if not zero, is the process's limit of open files and sockets. It lowers the limits of accepted connections.
	DescriptorLimit int
	// Shaper, if not nil, limits the rate of everything that the Endpoint sends, as the network interface counts it.
	Shaper *Shaper
}

func (o Options) applyDefaults() Options {
	o.MaxOutboundCount = cmp.Or(o.MaxOutboundCount, 200)
	o.MaxInboundCount = cmp.Or(o.MaxInboundCount, 4096)
	o.MaxHandshakeCount = cmp.Or(o.MaxHandshakeCount, 512)
	o.MaxPendingCount = cmp.Or(o.MaxPendingCount, 1024)
	if o.DescriptorLimit > 0 {
		// The reserve is for files and dials, whose failure the peer would take for a fault of its disk or network.
		const maxReservedCount = 512
		acceptedCount := o.DescriptorLimit - min(o.DescriptorLimit*3/8, maxReservedCount)
		o.MaxPendingCount = min(o.MaxPendingCount, max(acceptedCount/8, acceptedCount-o.MaxInboundCount))
		o.MaxInboundCount = min(o.MaxInboundCount, acceptedCount-o.MaxPendingCount)
		o.MaxOutboundCount = min(o.MaxOutboundCount, o.DescriptorLimit/5)
	}
	o.IdleTimeout = cmp.Or(o.IdleTimeout, DefaultIdleTimeout)
	o.MinIdlePeriod = cmp.Or(o.MinIdlePeriod, time.Second)
	o.DialTimeout = cmp.Or(o.DialTimeout, DefaultDialTimeout)
	o.StallTimeout = cmp.Or(o.StallTimeout, 30*time.Second)
	o.NextPathDelay = cmp.Or(o.NextPathDelay, 1500*time.Millisecond)
	return o
}

// Remote is the other side of a connection.
type Remote struct {
	protocol.Caller
	Address netip.AddrPort // As the local socket sees it.
}

// Config holds the dependencies of an Endpoint. The callbacks run concurrently, while no
// lock of the Endpoint is held, and never inside Send, Flush, CloseRevoked or Close.
type Config struct {
	Options
	Identity *identity.Identity
	Logger   *slog.Logger
	// GetRecord returns the Address and Reachability of a peer, which may be this one. They are zero if it is unknown.
	GetRecord func(protocol.PeerID) protocol.PeerRecord
	IsRevoked func(protocol.Caller) bool
	// Deliver processes envelopes that arrived together, and must not retain the slice.
	// sendReply behaves like Endpoint.Send, but uses the connection of the envelopes.
	Deliver func(remote Remote, envelopes []protocol.Envelope, sendReply func(protocol.Envelope))
	// ReportDisconnect runs after a dial failed or a control connection to a peer broke.
	ReportDisconnect func(peer protocol.PeerID, cause error)
}

// Endpoint owns the connections of one process. It is safe for concurrent use.
type Endpoint struct {
	config     Config
	lifetime   context.Context // Ends at Close.
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	traffic    trafficMeter
	// Separate semaphores let this peer dial during a burst of inbound handshakes.
	inboundSlots, outboundSlots slotSemaphore
	versionWarnings             rate.Sometimes
	publicHost                  publicHostCache
	segmentLimit                segmentLimit
	hairpinSpliceCount          atomic.Int32

	mutex                 sync.Mutex // Guards the fields below, and the mutable state of every connection and link.
	listener              net.Listener
	handler               StreamHandler // Nil before Serve.
	announcementObserver  func(protocol.ReadAnnouncement)
	pending               pendingSockets // They have not yet sent a valid ClientHello.
	handshakes            pendingSockets // They have, and are not yet authenticated.
	lastCaller            netip.AddrPort // The source of the last handshake on the listener's port.
	lastCallerAt          time.Time
	connections           map[*connection]struct{}
	links                 map[protocol.PeerID]*link
	idlePools             map[protocol.PeerID][]*connection // Dialled data connections, most recently used last.
	attachments           map[protocol.PeerID]*attachedPeer // The peers for which this one relays.
	isSlowRelay           bool
	spliceCount           int
	reversalWaiters       map[protocol.PeerID][]chan *connection
	flushQueue            []*controlConnection
	sweepTimer            *time.Timer // Nil while there is nothing to expire.
	connectionLimit       int         // Zero for none.
	limitTimer            *time.Timer // Not nil while connections in use exceed connectionLimit.
	retiringCount         int         // Control connections that are closing gracefully.
	retiringOutboundCount int         // Those of them that are outbound.
	statistics            Statistics
}

// New returns an Endpoint that can dial. It accepts connections only after Serve.
func New(config Config) *Endpoint {
	config.Options = config.applyDefaults()
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	lifetime, cancel := context.WithCancel(context.Background())
	return &Endpoint{
		config:          config,
		traffic:         trafficMeter{shaper: config.Shaper},
		lifetime:        lifetime,
		cancel:          cancel,
		inboundSlots:    newSlotSemaphore(),
		outboundSlots:   newSlotSemaphore(),
		versionWarnings: rate.Sometimes{Interval: time.Minute},
		pending:         newPendingSockets(),
		handshakes:      newPendingSockets(),
		connections:     map[*connection]struct{}{},
		links:           map[protocol.PeerID]*link{},
		attachments:     map[protocol.PeerID]*attachedPeer{},
		reversalWaiters: map[protocol.PeerID][]chan *connection{},
		idlePools:       map[protocol.PeerID][]*connection{},
	}
}

// CloseRevoked closes every connection whose remote side satisfies isRevoked, which must not call the Endpoint.
// A connection that began with protocol.CredentialRevoked is instead closed once that revocation is void.
func (e *Endpoint) CloseRevoked(isRevoked func(protocol.Caller) bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for c := range e.connections {
		switch wasRevoked := c.remote.Standing == protocol.CredentialRevoked; {
		case wasRevoked == isRevoked(c.remote.Caller):
		case wasRevoked:
			c.closeLocked(errClosed)
		default:
			c.closeLocked(newRevokedError(c.remote.ID))
		}
	}
}

// Close closes the listener and every connection, and waits for the running callbacks and stream handlers.
func (e *Endpoint) Close() {
	e.mutex.Lock()
	e.cancel()
	if e.listener != nil {
		e.listener.Close()
	}
	for _, timer := range []*time.Timer{e.sweepTimer, e.limitTimer} {
		if timer != nil {
			timer.Stop()
		}
	}
	for c := range e.connections {
		c.closeLocked(errClosed)
	}
	e.mutex.Unlock()
	e.goroutines.Wait()
}

// startLocked runs task on a goroutine that Close waits for. After Close it does nothing.
func (e *Endpoint) startLocked(task func()) {
	if e.lifetime.Err() == nil {
		e.goroutines.Go(task)
	}
}
