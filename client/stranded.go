package client

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"custody/internal/protocol"
)

const (
	// strandedPingTimeout is the time within which a holder must answer to count as reachable.
	strandedPingTimeout = 5 * time.Second
	maxPingCount        = 256
)

// readStranded lists only the holders of a group that are unreachable or have damaged copies.
func (s *scan) readStranded(ctx context.Context, group GroupID) error {
	request := &protocol.GetGroupStatus{IncludeHolders: true}
	status, err := callGroup[*protocol.GroupStatus](ctx, s.client, group, request, s.client.options.Timeout)
	if err != nil {
		return err
	}
	probes := map[PeerID]*probe{}
	for _, load := range status.Holders {
		if s.options.Holder == 0 || load.Holder == s.options.Holder {
			probes[load.Holder] = s.reachability.startProbe(ctx, load.Holder)
		}
	}
	for _, load := range status.Holders {
		if probe := probes[load.Holder]; probe != nil {
			if err := s.readStrandedHolder(ctx, group, load, probe.waitForResult()); err != nil {
				return err
			}
		}
	}
	if status.Recovering {
		return newRecoveringError(group)
	}
	return nil
}

func (s *scan) readStrandedHolder(ctx context.Context, group GroupID, load protocol.HolderLoad, isReachable bool) error {
	if isReachable && load.DamagedCount == 0 {
		return nil
	}
	query := s.query
	query.Holder = load.Holder
	return s.readPages(ctx, group, query, func(record *protocol.Record) bool { return !isReachable || record.Damage != CodeOK })
}

// reachability pings each peer once for all groups of a scan.
type reachability struct {
	client   *Client
	capacity *semaphore.Weighted
	probes   *sync.Map // PeerID to *probe.
}

func newReachability(c *Client) reachability {
	return reachability{client: c, capacity: semaphore.NewWeighted(maxPingCount), probes: &sync.Map{}}
}

type probe struct {
	done        chan struct{}
	isReachable bool
}

func (p *probe) waitForResult() (isReachable bool) {
	<-p.done
	return p.isReachable
}

func (r reachability) startProbe(ctx context.Context, peer PeerID) *probe {
	entry, isStarted := r.probes.LoadOrStore(peer, &probe{done: make(chan struct{})})
	started := entry.(*probe)
	if !isStarted {
		go func() {
			defer close(started.done)
			started.isReachable = r.pingHolder(ctx, peer)
		}()
	}
	return started
}

func (r reachability) pingHolder(ctx context.Context, peer PeerID) (isReachable bool) {
	if r.capacity.Acquire(ctx, 1) != nil {
		return false
	}
	defer r.capacity.Release(1)
	deadline := time.Now().Add(min(strandedPingTimeout, r.client.options.Timeout))
	// The first ping may fail at once on a connection that predates a restart of the peer.
	return r.client.pingPeer(ctx, peer, time.Until(deadline)) == nil ||
		time.Until(deadline) > 0 && r.client.pingPeer(ctx, peer, time.Until(deadline)) == nil
}
