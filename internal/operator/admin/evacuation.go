package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"custody/internal/core/directory"
	"custody/internal/protocol"
)

// evacuationSweepInterval is the minimum time between two sweeps of the groups while WaitUntilEmpty waits for a peer.
const evacuationSweepInterval = 5 * time.Second

// ErrUnchecked is matched by the error of an operation that lacks evidence for a part of its scope.
var ErrUnchecked = errors.New("not everything could be checked")

// Evacuation is the progress of the peers in the scope of an alert.
type Evacuation struct {
	// Peers includes each holder that is not known to be in another domain, and RevokedPeers.
	Peers          []protocol.PeerID `json:"-"`
	RemainingPeers []protocol.PeerID `json:"remaining_peers"` // Those that have not reported an empty disk.
	// RevokedPeers are those of RemainingPeers that never will. Each was listed, or has recorded objects.
	RevokedPeers         []protocol.PeerID `json:"revoked_peers,omitempty"`
	UnreachablePeerCount int               `json:"unreachable_peer_count"`
	// CopyCount and ReplicaCount come from the remaining peers' replies, and from the records for unreachable ones.
	CopyCount    int `json:"copy_count"`
	ReplicaCount int `json:"seat_count"`
	// ExpiredPeerCount counts the expired peers without a recorded object. Their domain is unknown.
	ExpiredPeerCount int `json:"expired_peer_count"`
	// UncheckedGroupCount counts the groups that may have objects on peers of the domain that Peers lacks.
	UncheckedGroupCount int `json:"unchecked_group_count"`
	// UnlocatedPeers have recorded objects, and may be behind the public address that is the alerted domain.
	UnlocatedPeers []protocol.PeerID `json:"unlocated_peers,omitempty"`
}

func (e *Evacuation) checkCompleteness() error {
	var causes []string
	if len(e.RevokedPeers) > 0 {
		causes = append(causes, fmt.Sprintf("the revoked peers %v report nothing, and have %d recorded documents or other copies, which 'custody salvage ID' moves, or wipes if they were rebuilt elsewhere", e.RevokedPeers, e.CopyCount))
	}
	if e.ExpiredPeerCount > 0 {
		causes = append(causes, fmt.Sprintf("the failure domain of %d long-absent peers has expired, and their disks may have obsolete copies or a custody log: "+
			"'custody revoke --absent-for' gives them up", e.ExpiredPeerCount))
	}
	if len(e.UnlocatedPeers) > 0 {
		causes = append(causes, fmt.Sprintf("the peers %v have documents, and their public address is unknown or adjacent to this one, so they may be behind the same router: "+
			"'custody alert --peers' evacuates them", e.UnlocatedPeers))
	}
	if len(causes) == 0 {
		return nil
	}
	return fmt.Errorf("%w: %s. Every other alerted peer is empty, and the alert stays in force", ErrUnchecked, strings.Join(causes, "; "))
}

// evacuationPoller holds the state of one WaitUntilEmpty.
type evacuationPoller struct {
	admin    *Admin
	scope    AlertScope
	progress Evacuation
	// clearCounts has the result of Table.CountAlertClears from when each peer entered the scope, which it never leaves.
	clearCounts map[protocol.PeerID]uint64
	isEmpty     map[protocol.PeerID]bool // Such a peer may have been switched off since.
	sweep       *groupSweep
	sweptAt     time.Time
}

// WaitUntilEmpty polls the peers in scope until each has reported a disk without copies and custody logs. It fails
// if the alert on one of them ends. It calls observe after each round, and returns the last complete round's progress even if ctx ends.
func (a *Admin) WaitUntilEmpty(ctx context.Context, scope AlertScope, observe func(Evacuation)) (Evacuation, error) {
	if len(a.listPeersInScope(scope).revoked) > 0 {
		a.repairBucketMarkers(ctx)
	}
	peers := a.listPeersInScope(scope).active
	poller := &evacuationPoller{
		admin: a, scope: scope, progress: Evacuation{Peers: peers, RemainingPeers: peers},
		clearCounts: map[protocol.PeerID]uint64{}, isEmpty: map[protocol.PeerID]bool{}, sweep: &groupSweep{},
	}
	err := poller.trackAlerts()
	if err == nil {
		err = pollUntil(ctx, func() (bool, error) {
			isFinal, err := poller.pollPeers(ctx)
			if err == nil {
				observe(poller.progress)
			}
			return isFinal, err
		})
	}
	if err == nil {
		err = poller.progress.checkCompleteness()
	}
	return poller.progress, err
}

// trackAlerts adds the peers that have joined the domain, and fails if a peer may have accepted objects since it entered the scope.
func (p *evacuationPoller) trackAlerts() error {
	named := slices.Concat(p.scope.Peers, slices.Collect(maps.Keys(p.clearCounts)), p.sweep.listDomainHolders(p.scope.Domain))
	ids := p.admin.listPeersInScope(AlertScope{Peers: named, Domain: p.scope.Domain}).active
	return readTable(p.admin, func(table *directory.Table) error {
		for _, id := range ids {
			if _, isTracked := p.clearCounts[id]; !isTracked {
				p.clearCounts[id] = table.CountAlertClears(id)
			}
			if !table.Peers.IsAlerted(id) {
				return fmt.Errorf("the alert on peer %s was cleared or never raised, so its disk is not safe: repeat the command", id)
			}
			if count := table.CountAlertClears(id); count != p.clearCounts[id] {
				p.clearCounts[id], p.isEmpty[id] = count, false
			}
		}
		return nil
	})
}

// pollPeers updates progress. A final one cannot change by waiting, and rests on a directory and on records that are newer than the peers' reports.
func (p *evacuationPoller) pollPeers(ctx context.Context) (isFinal bool, err error) {
	awaited := subtractIDs(p.progress.RemainingPeers, p.progress.RevokedPeers)
	statuses, err := p.admin.collectEvacuationStatuses(ctx, awaited)
	if err != nil {
		return false, err
	}
	for id, status := range statuses {
		p.isEmpty[id] = status.IsEvacuated()
	}
	areAllEmpty := !slices.ContainsFunc(awaited, func(id protocol.PeerID) bool { return !p.isEmpty[id] })
	needsRecords := p.scope.Domain != "" || len(p.admin.listPeersInScope(p.scope).revoked) > 0
	if areAllEmpty && needsRecords || len(statuses) < len(awaited) && time.Since(p.sweptAt) >= evacuationSweepInterval {
		if p.sweep, err = p.admin.sweepGroups(ctx, protocol.GetGroupStatus{IncludeHolders: true}); err != nil {
			return false, err
		}
		p.sweptAt = time.Now()
	}
	refreshErr := p.admin.RefreshDirectory(ctx)
	if protocol.GetCode(refreshErr) == protocol.CodeDenied {
		return false, refreshErr
	}
	if err := p.trackAlerts(); err != nil {
		return false, err
	}
	p.progress = p.describeProgress(statuses)
	return areAllEmpty && refreshErr == nil && len(p.progress.RemainingPeers) == len(p.progress.RevokedPeers) && p.progress.UncheckedGroupCount == 0, nil
}

func (p *evacuationPoller) describeProgress(statuses map[protocol.PeerID]*protocol.PeerStatus) Evacuation {
	tracked := slices.Collect(maps.Keys(p.clearCounts))
	peers := p.admin.listPeersInScope(AlertScope{Peers: slices.Concat(p.scope.Peers, tracked), Domain: p.scope.Domain})
	progress := Evacuation{RemainingPeers: []protocol.PeerID{}}
	var holders []protocol.PeerID
	if p.scope.Domain != "" {
		// The directory may lack a peer that has joined on the other side of a split.
		unlocated := slices.DeleteFunc(slices.Collect(maps.Keys(p.sweep.loads)), func(id protocol.PeerID) bool { return p.admin.getPeerRecord(id).Domain != "" })
		holders = p.sweep.selectExpiredHolders(unlocated, p.scope.Domain)
		progress.ExpiredPeerCount = countMatches(peers.expired, func(id *protocol.PeerID) bool { return p.sweep.loads[*id].getDiskCopyCount() == 0 })
		progress.UncheckedGroupCount = p.sweep.totals.GroupsWithoutMajority + p.sweep.totals.RecoveringGroupCount*countIf(progress.ExpiredPeerCount > 0)
	}
	revoked := slices.DeleteFunc(peers.revoked, func(id protocol.PeerID) bool {
		return p.sweep.loads[id].getDiskCopyCount() == 0 && !slices.Contains(p.scope.Peers, id) && !slices.Contains(tracked, id)
	})
	progress.Peers = sortIDs(slices.Concat(peers.active, revoked, holders))
	for _, id := range subtractIDs(slices.Sorted(maps.Keys(p.sweep.loads)), progress.Peers) {
		if p.sweep.loads[id].getDiskCopyCount() > 0 && mayShareAddress(p.admin.getPeerRecord(id), p.scope.Domain) {
			progress.UnlocatedPeers = append(progress.UnlocatedPeers, id)
		}
	}
	for _, id := range progress.Peers {
		if !p.isEmpty[id] {
			p.addRemainingPeer(&progress, id, statuses[id])
		}
	}
	return progress
}

// addRemainingPeer adds one peer to progress. status is nil if the peer did not reply.
func (p *evacuationPoller) addRemainingPeer(progress *Evacuation, id protocol.PeerID, status *protocol.PeerStatus) {
	progress.RemainingPeers = append(progress.RemainingPeers, id)
	if status != nil {
		progress.CopyCount += status.Holder.CopyCount
		progress.ReplicaCount += status.Witness.ReplicaCount
		return
	}
	progress.UnreachablePeerCount++
	progress.CopyCount += int(p.sweep.loads[id].getDiskCopyCount())
	p.admin.session.AccessTable(func(table *directory.Table) {
		progress.ReplicaCount += table.Routes.GetReplicaCount(id)
		if table.Orders.IsRevoked(id) {
			progress.RevokedPeers = append(progress.RevokedPeers, id)
		}
	})
}
