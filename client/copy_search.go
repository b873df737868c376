package client

import (
	"cmp"
	"context"
	"io"
	"slices"
	"time"

	"custody/internal/protocol"
)

const (
	// maxMissCount is the number of redirects after which a read asks the leader to delay stores of the object.
	maxMissCount = 3
	// A read is refused once the confirmed holder has failed minHolderFailureCount times, over at least holderGracePeriod.
	minHolderFailureCount = 2
	holderGracePeriod     = 500 * time.Millisecond
)

// copySearch finds the peer that answers one ReadRequest.
type copySearch struct {
	client  *Client
	group   GroupID
	request *protocol.ReadRequest
	retrier *retrier

	missCount      int
	failureCount   int // Consecutive attempts in which the confirmed holder was unreachable.
	firstFailureAt time.Time
	blockedHolder  PeerID // The peer whose latest result for this read was CodeNoMajority, or zero.
}

// openCopy returns the reply of the recognized holder. If viaPeer is not zero, it asks only that peer.
func (s *copySearch) openCopy(ctx context.Context, viaPeer PeerID) (*protocol.ReadHeader, io.ReadCloser, error) {
	if viaPeer != 0 {
		return s.openCopyAt(ctx, viaPeer)
	}
	peer := s.client.holders.getHolder(s.request.Object)
	if slices.Contains(s.client.suspects.getPeers(), peer) {
		peer = 0
	}
	for {
		var err error
		if peer == 0 {
			if peer, err = s.locateHolder(ctx); err != nil {
				return nil, nil, err
			}
		}
		header, body, err := s.askPeer(ctx, peer, s.failureCount)
		if s.blockedHolder = 0; GetCode(err) == CodeNoMajority {
			s.blockedHolder = peer
		}
		switch {
		case body != nil:
			s.client.holders.setHolder(s.request.Object, peer, header.RemainingHoldDuration)
			return header, body, nil
		case err == nil:
			peer, err = s.followRedirect(ctx, header.Location.Holder)
		default:
			peer, err = s.handleFailure(ctx, peer, err)
		}
		if err != nil {
			s.client.holders.setHolder(s.request.Object, 0, 0)
			return nil, nil, addContextError(ctx, err)
		}
	}
}

func (s *copySearch) openCopyAt(ctx context.Context, peer PeerID) (*protocol.ReadHeader, io.ReadCloser, error) {
	// There is no second attempt, so allow the longer ping timeout of one.
	header, body, err := s.askPeer(ctx, peer, 1)
	if err == nil && body == nil {
		err = protocol.NewError(CodeNotHolder, "peer %s is not the holder; peer %s is", peer, header.Location.Holder)
	}
	return header, body, err
}

// acquireSlot does not report overload if the reads ahead are waiting for a holder that has no majority.
func (s *copySearch) acquireSlot(ctx context.Context, peer PeerID) (release func(stallErr error), err error) {
	release, err = s.client.reads.acquireSlot(ctx, readDestination{peer: peer, group: s.group}, s.retrier.getCallTimeout())
	if GetCode(err) == CodeOverloaded && peer == s.blockedHolder {
		err = classifyError(CodeNoMajority, err, "holder %s could not confirm the previous attempt with group %d", peer, s.group)
	}
	return release, err
}

// askPeer returns a nil body with a redirect.
func (s *copySearch) askPeer(ctx context.Context, peer PeerID, failureCount int) (*protocol.ReadHeader, io.ReadCloser, error) {
	release, err := s.acquireSlot(ctx, peer)
	if err != nil {
		return nil, nil, err
	}
	ctx, monitor := s.client.monitorPeer(ctx, peer, failureCount, s.retrier.getCallTimeout())
	startedAt := time.Now()
	header, body, err := s.client.requestRead(ctx, peer, s.request)
	stallErr := monitor.explainError(nil)
	// Before its reply a holder waits for its group, and may do so for longer than this attempt has left.
	if GetCode(cmp.Or(stallErr, err)) == CodeUnreachable && monitor.isPeerBlocked() {
		stallErr = protocol.NewError(CodeNoMajority, "holder %s is reachable, but has not confirmed the read with group %d", peer, s.group)
	}
	// The reads that wait for a slot need the same majority, and each would occupy its slot for as long.
	if GetCode(err) == CodeNoMajority {
		stallErr = cmp.Or(stallErr, err)
	}
	release(stallErr)
	if err != nil {
		defer monitor.releaseContext()
		return nil, nil, cmp.Or(stallErr, err)
	}
	s.client.reads.recordReply(time.Since(startedAt))
	monitor.stopProbes()
	monitored := &monitoredBody{ReadCloser: body, monitor: monitor}
	if header.Location.Holder != peer {
		_ = monitored.Close()
		return header, nil, nil
	}
	return header, monitored, nil
}

// locateHolder asks the leader without a majority round, unless the object seems to be absent.
func (s *copySearch) locateHolder(ctx context.Context) (PeerID, error) {
	query := &protocol.Locate{Object: s.request.Object, DelayStores: s.missCount >= maxMissCount}
	location, err := callGroup[*protocol.Location](ctx, s.client, s.group, query, s.retrier.getCallTimeout())
	switch {
	case err != nil:
		return 0, err
	case location.Holder == 0:
		return s.confirmHolder(ctx)
	default:
		return location.Holder, nil
	}
}

func (s *copySearch) confirmHolder(ctx context.Context) (PeerID, error) {
	query := &protocol.ConfirmRead{Object: s.request.Object}
	location, err := callGroup[*protocol.Location](ctx, s.client, s.group, query, s.retrier.getCallTimeout())
	if err != nil {
		return 0, err
	}
	return location.Holder, nil
}

// followRedirect returns the next peer to ask, or zero to ask the leader.
func (s *copySearch) followRedirect(ctx context.Context, holder PeerID) (PeerID, error) {
	s.failureCount = 0
	if s.missCount++; s.missCount < maxMissCount {
		return holder, nil
	}
	if ctx.Err() != nil || s.retrier.getRemaining() <= 0 {
		return 0, protocol.NewError(CodeSuperseded, "the holder changed during each of %d attempts", s.missCount)
	}
	return 0, nil
}

// handleFailure returns the next peer to ask, or the error with which the read ends.
func (s *copySearch) handleFailure(ctx context.Context, peer PeerID, cause error) (PeerID, error) {
	code := GetCode(cause)
	switch code {
	case CodeNotFound, CodeUnrecovered, CodeMissing, CodeCorrupt, CodeInvalid:
		return 0, cause
	}
	holder, err := s.confirmHolder(ctx)
	if err != nil {
		return 0, err
	}
	s.client.suspects.recordError(peer, cause)
	if holder != peer {
		return s.followRedirect(ctx, holder)
	}
	if code == CodeUnreachable || code == CodeDenied {
		cause = classifyError(CodeHolderUnreachable, cause, "holder %s is unreachable", peer)
		if s.failureCount++; s.failureCount == 1 {
			s.firstFailureAt = time.Now()
		}
		if s.failureCount >= minHolderFailureCount && time.Since(s.firstFailureAt) >= holderGracePeriod {
			return 0, cause
		}
	}
	if !s.retrier.waitForBackoff(ctx) {
		return 0, cause
	}
	return peer, nil
}

// monitoredBody releases the context of its request when it is closed.
type monitoredBody struct {
	io.ReadCloser
	monitor *peerMonitor
}

func (b *monitoredBody) Close() error {
	defer b.monitor.releaseContext()
	return b.ReadCloser.Close()
}
