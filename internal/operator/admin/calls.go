package admin

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"time"

	"custody/internal/base/concurrency"
	"custody/internal/core/reactor"
	"custody/internal/network/fanout"
	"custody/internal/network/session"
	"custody/internal/protocol"
)

// newPeerCall and newGroupCall describe a call to the pacer of the session, which fills in Send.
func (a *Admin) newPeerCall(peer protocol.PeerID) fanout.Call {
	return fanout.Call{Target: fmt.Sprint("peer ", peer), Queue: fanout.QueuePeers, ReplyTimeout: a.replyTimeout, StallTimeout: a.stallTimeout}
}

// newAbsentPeerCall is for a peer that the directory lists as absent. timeout is a result of measureRefresh.
func (a *Admin) newAbsentPeerCall(peer protocol.PeerID, timeout time.Duration) fanout.Call {
	call := a.newPeerCall(peer)
	call.ReplyTimeout, call.IsKnownAbsent = min(timeout, call.ReplyTimeout), true
	return call
}

func (a *Admin) newGroupCall(group protocol.GroupID) fanout.Call {
	return fanout.Call{Target: fmt.Sprint("group ", group), Queue: fanout.QueueGroups, ReplyTimeout: a.replyTimeout, StallTimeout: a.stallTimeout}
}

// callPeer sends an idempotent request. An error that matches fanout.ErrNotReached tells nothing about the peer.
func callPeer[Reply protocol.Message](ctx context.Context, a *Admin, peer protocol.PeerID, request protocol.Message) (reply Reply, err error) {
	err = a.peerRetrier.runRequest(ctx, peer, func() (err error) {
		reply, err = session.RunPacedCall(ctx, a.session, a.newPeerCall(peer), func(ctx context.Context) (Reply, error) {
			return attemptPeerCall[Reply](ctx, a, peer, request)
		})
		return err
	})
	return reply, err
}

// attemptPeerCall ends with ctx. It repeats the request while the peer
// is overloaded, and once after a failed connection, because a pooled one may be stale.
func attemptPeerCall[Reply protocol.Message](ctx context.Context, a *Admin, peer protocol.PeerID, request protocol.Message) (Reply, error) {
	for hasReconnected := false; ; {
		reply, err := session.Call[Reply](ctx, a.session, peer, request)
		switch code := protocol.GetCode(err); {
		case code == protocol.CodeUnreachable && !hasReconnected && ctx.Err() == nil:
			hasReconnected = true
		case code != protocol.CodeOverloaded || concurrency.SleepFor(ctx, minPollInterval) != nil:
			return reply, err
		}
	}
}

// callGroup sends an idempotent request. CodeNoMajority rests on evidence: without it, the error matches fanout.ErrNotReached.
func callGroup[Reply protocol.Message](ctx context.Context, a *Admin, group protocol.GroupID, body protocol.Message) (reply Reply, err error) {
	err = a.groupRetrier.runRequest(ctx, group, func() (err error) {
		reply, err = session.RunPacedCall(ctx, a.session, a.newGroupCall(group), func(ctx context.Context) (Reply, error) {
			return session.CallGroup[Reply](ctx, a.session, group, body)
		})
		return err
	})
	return reply, err
}

// listCopies yields the copies on a peer's disk, one page at a time. An error is the last element.
func (a *Admin) listCopies(ctx context.Context, peer protocol.PeerID, query protocol.ListCopies) iter.Seq2[[]protocol.ListedCopy, error] {
	return func(yield func([]protocol.ListedCopy, error) bool) {
		for {
			page, err := callPeer[*protocol.CopyPage](ctx, a, peer, new(query))
			if err != nil {
				yield(nil, err)
				return
			}
			if !yield(page.Copies, nil) || !page.HasMore {
				return
			}
			query.After = page.Next
		}
	}
}

// listRecords yields a group's records, one page at a time. An error is the last element.
func (a *Admin) listRecords(ctx context.Context, group protocol.GroupID, query protocol.ListRecords) iter.Seq2[*protocol.RecordPage, error] {
	return func(yield func(*protocol.RecordPage, error) bool) {
		for {
			page, err := callGroup[*protocol.RecordPage](ctx, a, group, new(query))
			if !yield(page, err) || err != nil || !page.HasMore {
				return
			}
			query.Start = page.Next
		}
	}
}

// pollUntil calls check, with growing pauses, until it reports true or fails, or ctx ends. It outlasts an outage of this machine's link.
func pollUntil(ctx context.Context, check func() (isDone bool, err error)) error {
	backoff := reactor.Backoff{Min: minPollInterval, Max: maxPollInterval}
	for pollCount := 0; ; pollCount++ {
		if isDone, err := check(); isDone || err != nil && !errors.Is(err, fanout.ErrNotReached) {
			return err
		}
		if err := concurrency.SleepFor(ctx, backoff.GetDelay(pollCount)); err != nil {
			return err
		}
	}
}

// collectPeerStatuses returns the replies of those peers that have an address and answer.
func (a *Admin) collectPeerStatuses(ctx context.Context, ids []protocol.PeerID) (map[protocol.PeerID]*protocol.PeerStatus, error) {
	var mutex sync.Mutex
	statuses := map[protocol.PeerID]*protocol.PeerStatus{}
	err := concurrency.VisitItems(ctx, ids, peerConcurrency, func(ctx context.Context, _ int, id protocol.PeerID) error {
		if a.getPeerRecord(id).Address == "" {
			return nil
		}
		status, err := a.GetPeerStatus(ctx, id, protocol.GetPeerStatus{})
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			statuses[id] = status
		}
		return selectLocalFailure(err)
	})
	return statuses, err
}

// selectLocalFailure returns err if it is no finding about the target of a call, and otherwise nil.
func selectLocalFailure(err error) error {
	if errors.Is(err, fanout.ErrNotReached) {
		return err
	}
	return nil
}
