package client

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"custody/internal/protocol"
)

const (
	// probeInterval is the time without progress after which a peerMonitor pings the peer.
	probeInterval = 500 * time.Millisecond
	// minProbeTimeout is the timeout of a ping. It doubles after each failed attempt, for slow links.
	minProbeTimeout = 1500 * time.Millisecond
	maxProbeTimeout = 12 * time.Second
)

// peerMonitor ends an exchange on a data connection early if the peer is paused or cut off.
// A ping tells such a peer from one that is waiting for its disk or for an election.
type peerMonitor struct {
	cancel    context.CancelCauseFunc
	ctx       context.Context
	timer     *time.Timer
	startedAt time.Time
	progress  atomic.Int64 // The time of the latest progress, as a time.Duration since startedAt.
	isStopped atomic.Bool

	stallTimeout    time.Duration
	hasAnsweredPing atomic.Bool // The result of the latest ping that has ended.
}

// monitorPeer returns a context that ends if there is no progress and the peer does not answer a
// ping, or if there is no progress within stallTimeout. The caller must call releaseContext.
func (c *Client) monitorPeer(ctx context.Context, peer PeerID, failureCount int, stallTimeout time.Duration) (context.Context, *peerMonitor) {
	m := &peerMonitor{startedAt: time.Now(), stallTimeout: stallTimeout}
	m.ctx, m.cancel = context.WithCancelCause(ctx)
	probeTimeout := min(minProbeTimeout<<min(failureCount, 8), maxProbeTimeout)
	m.timer = time.AfterFunc(probeInterval, func() {
		for !m.isStopped.Load() && m.ctx.Err() == nil {
			if err := m.checkPeer(c, peer, probeTimeout); err != nil && !m.isStopped.Load() {
				m.cancel(err)
			}
			select {
			case <-time.After(probeInterval):
			case <-m.ctx.Done():
			}
		}
	})
	return m.ctx, m
}

func (m *peerMonitor) checkPeer(c *Client, peer PeerID, probeTimeout time.Duration) error {
	progress := m.getProgressDuration()
	idleTime := time.Since(m.startedAt) - progress
	switch {
	case idleTime < probeInterval:
		return nil
	case idleTime >= m.stallTimeout:
		return protocol.NewError(CodeUnreachable, "peer %s made no progress for %s", peer, m.stallTimeout.Round(time.Millisecond))
	}
	// The monitors of one peer share a ping, so that a backlog does not multiply them.
	results := c.pings.DoChan(peer.String()+probeTimeout.String(), func() (any, error) {
		return nil, c.pingPeer(c.lifetime, peer, probeTimeout)
	})
	select {
	case result := <-results:
		m.hasAnsweredPing.Store(result.Err == nil)
		if m.getProgressDuration() == progress {
			return result.Err
		}
	case <-time.After(m.stallTimeout - idleTime):
	case <-m.ctx.Done():
	}
	return nil
}

func (m *peerMonitor) recordProgress() { m.progress.Store(int64(time.Since(m.startedAt))) }

// getProgressDuration returns the time from the start of the exchange to its latest progress.
func (m *peerMonitor) getProgressDuration() time.Duration { return time.Duration(m.progress.Load()) }

// isPeerBlocked reports whether the peer answers pings although the exchange has stalled.
func (m *peerMonitor) isPeerBlocked() bool {
	return m.hasAnsweredPing.Load() && time.Since(m.startedAt)-m.getProgressDuration() >= m.stallTimeout
}

// explainError returns the reason for which the monitor ended the exchange, and otherwise err.
func (m *peerMonitor) explainError(err error) error {
	if cause, found := errors.AsType[*protocol.Error](context.Cause(m.ctx)); found {
		return cause
	}
	return err
}

// stopProbes ends the monitoring, and leaves the context valid.
func (m *peerMonitor) stopProbes() {
	m.isStopped.Store(true)
	m.timer.Stop()
}

// releaseContext ends the monitoring and the context.
func (m *peerMonitor) releaseContext() {
	m.stopProbes()
	m.cancel(nil)
}
