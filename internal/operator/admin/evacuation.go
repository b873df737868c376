package admin

import (
	"context"
	"slices"
	"time"

	"custody/internal/base/concurrency"
	"custody/internal/core/directory"
	"custody/internal/protocol"
)

// evacuationSweepInterval is the minimum time between two sweeps of the groups by WaitUntilEmpty.
const evacuationSweepInterval = 5 * time.Second

// Evacuation is the progress of the peers in the scope of an alert.
type Evacuation struct {
	// Peers includes each expired peer with recorded objects that is not known to be in another domain.
	Peers                []protocol.PeerID `json:"-"`
	RemainingPeers       []protocol.PeerID `json:"remaining_peers"` // Those that have not reported an empty disk.
	UnreachablePeerCount int               `json:"unreachable_peer_count"`
	// CopyCount and ReplicaCount come from the remaining peers' replies, and from the records for unreachable ones.
	CopyCount    int `json:"copy_count"`
	ReplicaCount int `json:"seat_count"`
	// ExpiredPeerCount counts the expired peers without a recorded object. Their domain is unknown.
	ExpiredPeerCount int `json:"expired_peer_count"`
	// UncheckedGroupCount counts the groups that are recovering or have no majority, and so may have objects on those peers.
	UncheckedGroupCount int `json:"unchecked_group_count"`
}

// evacuationPoller holds the state of one WaitUntilEmpty.
type evacuationPoller struct {
	admin    *Admin
	scope    AlertScope
	progress Evacuation
	isEmpty  map[protocol.PeerID]bool
	sweep    *groupSweep
	sweptAt  time.Time
}

// WaitUntilEmpty polls the peers in scope until each has reported a disk without copies and custody logs.
// It calls observe after each round, and returns the last complete round's progress even if ctx ends.
func (a *Admin) WaitUntilEmpty(ctx context.Context, scope AlertScope, observe func(Evacuation)) (Evacuation, error) {
	peers, _ := a.listPeersInScope(scope)
	poller := &evacuationPoller{
		admin: a, scope: scope, progress: Evacuation{Peers: peers, RemainingPeers: peers}, isEmpty: map[protocol.PeerID]bool{}, sweep: &groupSweep{},
	}
	err := pollUntil(ctx, func() (bool, error) {
		if err := poller.pollPeers(ctx); err != nil {
			return false, err
		}
		observe(poller.progress)
		return len(poller.progress.RemainingPeers)+poller.progress.UncheckedGroupCount == 0, nil
	})
	return poller.progress, err
}

func (p *evacuationPoller) refreshSweep(ctx context.Context, isRequired bool) (err error) {
	if isRequired && time.Since(p.sweptAt) >= evacuationSweepInterval {
		p.sweep, err = p.admin.sweepGroups(ctx, protocol.GetGroupStatus{IncludeHolders: true})
		p.sweptAt = time.Now()
	}
	return err
}

// pollPeers updates progress. A peer that joins the domain enters the scope, and no peer leaves it.
func (p *evacuationPoller) pollPeers(ctx context.Context) error {
	known, expired := p.admin.listPeersInScope(p.scope)
	if err := p.refreshSweep(ctx, len(expired) > 0); err != nil {
		return err
	}
	peers := slices.Concat(p.progress.Peers, known, p.sweep.selectExpiredHolders(expired, p.scope.Domain))
	slices.Sort(peers)
	progress := Evacuation{Peers: slices.Compact(peers), RemainingPeers: []protocol.PeerID{}}
	polled := slices.DeleteFunc(slices.Clone(progress.Peers), func(id protocol.PeerID) bool { return p.isEmpty[id] })
	statuses := make([]*protocol.PeerStatus, len(polled))
	err := concurrency.VisitItems(ctx, polled, peerConcurrency, func(ctx context.Context, index int, peer protocol.PeerID) error {
		statuses[index], _ = p.admin.GetPeerStatus(ctx, peer, protocol.GetPeerStatus{})
		return nil
	})
	if err == nil {
		err = p.refreshSweep(ctx, slices.Contains(statuses, nil))
	}
	if err != nil {
		return err
	}
	for index, status := range statuses {
		p.addPeer(&progress, polled[index], status)
	}
	for _, id := range expired {
		progress.ExpiredPeerCount += countIf(p.sweep.loads[id].getCopyCount() == 0)
	}
	if progress.ExpiredPeerCount > 0 {
		progress.UncheckedGroupCount = p.sweep.totals.GroupsWithoutMajority + p.sweep.totals.RecoveringGroupCount
	}
	p.progress = progress
	return nil
}

// addPeer adds one peer to progress. status is nil if the peer did not reply.
func (p *evacuationPoller) addPeer(progress *Evacuation, id protocol.PeerID, status *protocol.PeerStatus) {
	switch {
	case status == nil:
		progress.UnreachablePeerCount++
		progress.CopyCount += int(p.sweep.loads[id].getCopyCount())
		progress.ReplicaCount += readTable(p.admin, func(table *directory.Table) int { return table.GetReplicaCount(id) })
	case status.IsEvacuated():
		p.isEmpty[id] = true
		return
	default:
		progress.CopyCount += status.Holder.CopyCount
		progress.ReplicaCount += status.Witness.ReplicaCount
	}
	progress.RemainingPeers = append(progress.RemainingPeers, id)
}
