package admin

import (
	"context"
	"iter"
	"sync"

	"custody/internal/base/concurrency"
	"custody/internal/core/reactor"
	"custody/internal/network/session"
	"custody/internal/protocol"
)

// callPeer sends an idempotent request.
func callPeer[Reply protocol.Message](ctx context.Context, a *Admin, peer protocol.PeerID, request protocol.Message) (reply Reply, err error) {
	err = a.peerRetrier.runRequest(ctx, peer, func() (err error) {
		reply, err = attemptPeerCall[Reply](ctx, a, peer, request)
		return err
	})
	return reply, err
}

// attemptPeerCall ends within the reply timeout. It repeats the request while the peer
// is overloaded, and once after a failed connection, because a pooled one may be stale.
func attemptPeerCall[Reply protocol.Message](ctx context.Context, a *Admin, peer protocol.PeerID, request protocol.Message) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, a.replyTimeout)
	defer cancel()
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

func callGroup[Reply protocol.Message](ctx context.Context, a *Admin, group protocol.GroupID, body protocol.Message) (reply Reply, err error) {
	err = a.groupRetrier.runRequest(ctx, group, func() (err error) {
		ctx, cancel := context.WithTimeout(ctx, a.replyTimeout)
		defer cancel()
		reply, err = session.CallGroup[Reply](ctx, a.session, group, body)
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

// pollUntil calls check, with growing pauses, until it reports true or fails, or ctx ends.
func pollUntil(ctx context.Context, check func() (isDone bool, err error)) error {
	backoff := reactor.Backoff{Min: minPollInterval, Max: maxPollInterval}
	for pollCount := 0; ; pollCount++ {
		if isDone, err := check(); isDone || err != nil {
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
	err := concurrency.VisitItems(ctx, ids, limitToCores(peerConcurrency), func(ctx context.Context, _ int, id protocol.PeerID) error {
		if a.getPeerRecord(id).Address == "" {
			return nil
		}
		if status, err := a.GetPeerStatus(ctx, id, protocol.GetPeerStatus{}); err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			statuses[id] = status
		}
		return ctx.Err()
	})
	return statuses, err
}
