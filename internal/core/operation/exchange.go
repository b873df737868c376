package operation

import (
	"cmp"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// probeInterval is the time without progress after which a monitor pings the peer.
const probeInterval = 500 * time.Millisecond

// probeTimeouts doubles the timeout of a ping after each failed attempt, for slow links.
var probeTimeouts = reactor.Backoff{Min: 1500 * time.Millisecond, Max: 12 * time.Second}

// Exchange is a running request on a data connection. The callback with which it was started runs exactly once,
// as a later event, also after Cancel.
type Exchange interface {
	// GetByteCount returns the number of object bytes that have moved so far.
	GetByteCount() int64
	// Cancel closes the connection. It must not block.
	Cancel()
}

// monitor cancels an Exchange if it makes no progress and the peer answers no ping, or if it makes none for stallTimeout.
// The ping tells a paused or cut-off peer from one that is waiting for its disk or for an election.
type monitor struct {
	client       *Client
	ping         pingKey
	exchange     Exchange
	stallTimeout time.Duration
	timer        *reactor.Timer
	// onBlocked is optional. It runs whenever the peer answers a ping although the exchange makes no progress.
	onBlocked func()
	// stallErr, unless nil, is the known cause of the lack of progress.
	stallErr error

	byteCount                        int64
	startedAt, checkedAt, progressAt reactor.Instant
	isPinging                        bool
	cancellationCause                error // Nil unless the monitor cancelled the exchange.
}

type pingKey struct {
	peer    protocol.PeerID
	timeout time.Duration
}

// startMonitor takes the number of earlier attempts that failed. The callback of exchange must call stopChecks.
func (c *Client) startMonitor(peer protocol.PeerID, exchange Exchange, failureCount int, stallTimeout time.Duration) *monitor {
	if c.table.Peers.IsOutboundOnly(peer) {
		failureCount++ // A relayed ping crosses two paths, and may need a handshake on each.
	}
	now := c.reactor.GetNow()
	m := &monitor{
		client: c, ping: pingKey{peer, probeTimeouts.GetDelay(failureCount)},
		exchange: exchange, stallTimeout: stallTimeout, startedAt: now, checkedAt: now, progressAt: now,
	}
	m.timer = c.reactor.RunAfter(min(c.reactor.ScaleTimeout(probeInterval), stallTimeout), m.checkProgress)
	return m
}

func (m *monitor) checkProgress() {
	now, byteCount := m.client.reactor.GetNow(), m.exchange.GetByteCount()
	delay := probeInterval
	if byteCount != m.byteCount {
		m.byteCount, m.progressAt = byteCount, m.checkedAt
	} else if remaining := m.progressAt + m.stallTimeout - now; remaining > 0 {
		delay = min(delay, remaining)
		m.probePeer()
	} else {
		m.cancelStalledExchange(protocol.NewError(protocol.CodeUnreachable, "peer %s made no progress for %s", m.ping.peer, m.stallTimeout.Round(time.Millisecond)))
		return
	}
	m.checkedAt = now
	m.timer.Reset(delay)
}

func (m *monitor) probePeer() {
	if m.isPinging {
		return
	}
	m.isPinging = true
	byteCount := m.byteCount
	m.client.sharePing(m.ping, func(err error) {
		m.isPinging = false
		switch {
		case !m.timer.IsRunning() || m.exchange.GetByteCount() != byteCount:
		case err != nil:
			m.cancelExchange(err)
		case m.onBlocked != nil:
			m.onBlocked()
		}
	})
}

func (m *monitor) cancelStalledExchange(defaultCause error) {
	m.cancelExchange(cmp.Or(m.stallErr, defaultCause))
}

func (m *monitor) cancelExchange(cause error) {
	m.cancellationCause = cause
	m.timer.Stop()
	m.exchange.Cancel()
}

// stopChecks returns the reason for which the exchange was cancelled, or nil.
func (m *monitor) stopChecks() (cancellationCause error) {
	m.timer.Stop()
	return m.cancellationCause
}

// getProgressDuration returns the time from the start of the exchange to its latest progress.
func (m *monitor) getProgressDuration() time.Duration { return m.progressAt - m.startedAt }

// sharePing lets the monitors of one peer share a ping, so that a backlog does not multiply them.
func (c *Client) sharePing(key pingKey, done func(error)) {
	c.pings[key] = append(c.pings[key], done)
	if len(c.pings[key]) > 1 {
		return
	}
	reactor.Call(c.reactor, key.peer, &protocol.Ping{}, c.reactor.ScaleTimeout(key.timeout), func(_ *protocol.Done, err error) {
		callbacks := c.pings[key]
		delete(c.pings, key)
		for _, callback := range callbacks {
			callback(err)
		}
	})
}

// AttemptExchange monitors an exchange that has no retry, such as a batched read. It returns nil if peer is suspect or absent.
// Otherwise the caller runs the exchange, and passes its result to finish in a later event.
func (c *Client) AttemptExchange(peer protocol.PeerID, exchange Exchange, stallTimeout time.Duration) (finish func(error)) {
	if c.isAbsentOrSuspect(peer) {
		return nil
	}
	m := c.startMonitor(peer, exchange, 0, stallTimeout)
	return func(err error) { c.recordExchangeError(peer, cmp.Or(m.stopChecks(), err)) }
}
