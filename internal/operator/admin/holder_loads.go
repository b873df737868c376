package admin

import (
	"cmp"
	"slices"

	"custody/internal/protocol"
)

// holderLoad sums one holder's records over the groups that answered.
type holderLoad struct {
	objectCount, byteCount, overdueCount, damagedCount int64
	// lostCount is damagedCount without the recovering groups, which may still find their copies.
	lostCount int64
	// unchangedOverdueCount is the part of overdueCount that the holder's clock can refute. An overwrite restarts its measurement.
	unchangedOverdueCount int64

	keptCount     int64  // Copies that a recovery has kept. objectCount excludes them.
	disputedCount int64  // Copies of stores that a restored group has lost. objectCount excludes them.
	domain        string // As in protocol.HolderLoad.
}

func (h holderLoad) getCopyCount() int64 { return h.objectCount + h.keptCount + h.disputedCount }

func (h holderLoad) addGroupLoad(load protocol.HolderLoad, isRecovering bool) holderLoad {
	h.domain = cmp.Or(h.domain, load.Domain)
	h.objectCount += load.ObjectCount
	h.byteCount += load.ByteCount
	h.overdueCount += load.OverdueCount
	h.unchangedOverdueCount += load.UnchangedOverdueCount
	h.damagedCount += load.DamagedCount
	if !isRecovering {
		h.lostCount += load.DamagedCount
	}
	return h
}

// getPeer returns a detached unreachable Peer for an ID without a record in the directory.
func (s *Survey) getPeer(id protocol.PeerID) *Peer {
	if index, found := slices.BinarySearchFunc(s.Peers, id, func(peer Peer, id protocol.PeerID) int { return cmp.Compare(peer.ID, id) }); found {
		return &s.Peers[index]
	}
	if s.isRevoked != nil && s.isRevoked(id) {
		return &Peer{ID: id, State: StateRevoked}
	}
	return &Peer{ID: id, State: StateUnreachable}
}

// addHolderLoads classifies each object as lost, stranded or neither.
func (s *Survey) addHolderLoads(loads map[protocol.PeerID]holderLoad) {
	for id, load := range loads {
		peer := s.getPeer(id)
		peer.ObjectCount, peer.ByteCount = load.objectCount, load.byteCount
		peer.OverdueCount, peer.DamagedCount, peer.LostCount = load.overdueCount, load.damagedCount, load.lostCount
		if peer.deniesOverdue {
			peer.OverdueCount -= min(load.unchangedOverdueCount, load.overdueCount)
		}
		admittedCount := peer.minOverdueCount
		// In a partial survey the blocked copies may be those of a group whose records are not in load.
		if !s.Status.IsPartial {
			unrecordedCount := max(peer.reportedCopyCount-(load.objectCount-load.damagedCount), 0)
			admittedCount += max(peer.blockedOverdueCount-unrecordedCount, 0)
		}
		peer.OverdueCount = max(peer.OverdueCount, min(admittedCount, load.objectCount))
		s.Status.OverdueCount += peer.OverdueCount - load.overdueCount
		switch {
		case peer.IsReachable || peer.isUnpolled:
			peer.StrandedCount = min(peer.unreadableCount, load.objectCount-load.lostCount)
		case peer.State.IsRetired():
			peer.LostCount = load.objectCount
		default:
			peer.StrandedCount = load.objectCount - load.lostCount
		}
		s.Status.LostCount += peer.LostCount
		s.Status.StrandedCount += peer.StrandedCount
	}
}

// addOutages sets the Outage of each group without a majority.
func (s *Survey) addOutages() {
	for index := range s.Groups {
		group := &s.Groups[index]
		if group.HasMajority {
			continue
		}
		outage := &Outage{RequiredCount: len(group.Witnesses)/2 + 1, UnreachableWitnesses: []protocol.PeerID{}}
		for _, id := range group.Witnesses {
			if peer := s.getPeer(id); peer.IsReachable {
				outage.RequiredCount = max(outage.RequiredCount-1, 0)
			} else if !peer.State.IsRetired() {
				outage.UnreachableWitnesses = append(outage.UnreachableWitnesses, id)
			}
		}
		outage.IsPermanent = len(group.Witnesses) > 0 && outage.RequiredCount > len(outage.UnreachableWitnesses)
		group.Outage = outage
	}
}
