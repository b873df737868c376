package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"custody/internal/core/directory"
	"custody/internal/protocol"
)

// RevokeAbsentPeers revokes the peers that have been absent for at least duration. Unless isForced,
// it revokes none if one of them may hold objects or be needed for a majority.
func (a *Admin) RevokeAbsentPeers(ctx context.Context, duration time.Duration, isForced bool) ([]Revocation, error) {
	if err := a.checkAdministrator(); err != nil {
		return nil, err
	}
	ids, err := a.ListAbsentPeers(ctx, duration)
	if err != nil || len(ids) == 0 {
		return nil, err
	}
	selection := revokedPeers{ids: ids}
	sweep, err := a.sweepPeerUse(ctx)
	if err != nil {
		return nil, err
	}
	if !isForced {
		if use := cmp.Or(sweep.describePeerUse(selection), sweep.describeFormerCopyUse(ids, a.isRetiredPeer)); use != "" {
			return nil, fmt.Errorf("%w, because %s: pass --force if the %d absent peers are gone for good", ErrPeerInUse, use, len(ids))
		}
		if err := a.drainPeers(ctx, selection); err != nil {
			return nil, err
		}
	}
	revocations, err := a.describeRevocations(ids)
	if err != nil {
		return nil, err
	}
	// A peer whose disk may have copies keeps its record. The groups count its former copies only while it has one.
	mayHaveCopies := func(id protocol.PeerID) bool { return sweep.totals.IsPartial || sweep.loads[id].getDiskCopyCount() > 0 }
	for _, removesRecords := range []bool{true, false} {
		selected := slices.DeleteFunc(slices.Clone(ids), func(id protocol.PeerID) bool { return removesRecords == mayHaveCopies(id) })
		if err := a.publishInBatches(ctx, protocol.Order{Kind: protocol.OrderRevoke, Peers: selected, RemovesRecords: removesRecords}); err != nil {
			return nil, err
		}
	}
	if isForced {
		return revocations, nil
	}
	return revocations, a.checkRevokedLoads(ctx, ids)
}

// describeFormerCopyUse returns why one of the absent ids may have the last copy of a document, or the empty string.
func (s *groupSweep) describeFormerCopyUse(ids []protocol.PeerID, isRetired func(protocol.PeerID) bool) string {
	index := slices.IndexFunc(ids, func(id protocol.PeerID) bool { return s.loads[id].rebuiltCount > 0 })
	for holder, load := range s.loads {
		if index >= 0 && (load.lostCount > 0 || isRetired(holder) && load.objectCount > load.decodableCount) {
			return fmt.Sprintf("peer %s has former copies of rebuilt documents, which may be the last copies of unreadable ones", ids[index])
		}
	}
	return ""
}

// getEarliestTime returns the earlier of localTime and the median of the leaders' clocks.
// The start of an absence is on the peers' clocks, so the local one alone could make it look long.
func (s *groupSweep) getEarliestTime(localTime time.Time) (time.Time, error) {
	if len(s.leaderTimes) == 0 {
		return time.Time{}, protocol.NewError(protocol.CodeNoMajority, "no group reports its time, so no absence can be measured: name the peers by ID instead")
	}
	median := slices.Sorted(slices.Values(s.leaderTimes))[(len(s.leaderTimes)-1)/2]
	return min(median, protocol.NewTimestamp(localTime)).GetTime(), nil
}

// ListAbsentPeers returns sorted IDs. It omits a peer that answers, which may be on the other side of a split.
func (a *Admin) ListAbsentPeers(ctx context.Context, duration time.Duration) ([]protocol.PeerID, error) {
	if err := a.synchronizeWithSample(ctx); err != nil {
		return nil, err
	}
	sweep, err := a.sweepGroups(ctx, protocol.GetGroupStatus{})
	if err != nil {
		return nil, err
	}
	now, err := sweep.getEarliestTime(time.Now())
	if err != nil {
		return nil, err
	}
	latestStart := protocol.NewTimestamp(now.Add(-duration))
	ids := sortIDs(readTable(a, func(table *directory.Table) []protocol.PeerID { return table.Peers.ListAbsentPeers(latestStart) }))
	// Any peer can gossip a record with the ID of a client.
	descriptions, err := a.describeRevocations(ids)
	if err != nil {
		return nil, err
	}
	ids = ids[:0]
	for _, described := range descriptions {
		if described.Role == protocol.RolePeer.String() {
			ids = append(ids, described.ID)
		}
	}
	// A younger report may not have reached the other peers, and a true one would qualify just as soon as a backdated one.
	if duration > absenceSpreadPeriod {
		if ids, err = a.selectConfirmedAbsences(ctx, ids, latestStart); err != nil {
			return nil, err
		}
	}
	statuses, err := a.collectPeerStatuses(ctx, ids)
	return slices.DeleteFunc(ids, func(id protocol.PeerID) bool { return statuses[id] != nil }), err
}
