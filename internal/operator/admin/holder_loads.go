package admin

import (
	"cmp"
	"slices"

	"custody/internal/protocol"
)

// holderLoad sums one holder's records over the groups that answered.
type holderLoad struct {
	objectCount, byteCount, overdueCount, damagedCount int64
	// lostCount is damagedCount without the recovering groups, which may still find their copies, and without decodableDamagedCount.
	lostCount int64
	// These are the parts of objectCount and of damagedCount that parity decodes without this holder.
	decodableCount, decodableDamagedCount int64
	awaitingShardsCount                   int64 // As in protocol.HolderLoad.
	// unlistedChunkCount is the part of objectCount that is not decodable, and belongs to no document. lostCount excludes it.
	unlistedChunkCount int64
	// objectCount and byteCount exclude parity.
	parityCount, parityByteCount int64
	recoveringParityCount        int64 // The part of parityCount in the recovering groups.
	restingByteCount             int64 // As in protocol.HolderLoad.
	// unchangedOverdueCount is the part of overdueCount that the holder's clock can refute. An overwrite restarts its measurement.
	unchangedOverdueCount int64

	keptCount     int64  // Copies that a recovery has kept. objectCount excludes them.
	disputedCount int64  // Copies of stores that a restored group has lost. objectCount excludes them.
	rebuiltCount  int64  // Former copies of documents that were rebuilt elsewhere. No record names them.
	domain        string // As in protocol.HolderLoad.
}

// getCopyCount returns the copies that some group relies on.
func (h holderLoad) getCopyCount() int64 {
	return h.objectCount + h.parityCount + h.keptCount + h.disputedCount
}

// getDiskCopyCount returns the copies that make the holder's disk unsafe, as far as the groups know.
func (h holderLoad) getDiskCopyCount() int64 { return h.getCopyCount() + h.rebuiltCount }

func (h holderLoad) addGroupLoad(load protocol.HolderLoad, isRecovering bool) holderLoad {
	h.domain = cmp.Or(h.domain, load.Domain)
	h.objectCount += load.ObjectCount
	h.byteCount += load.ByteCount
	h.restingByteCount += load.RestingByteCount
	h.overdueCount += load.OverdueCount
	h.unchangedOverdueCount += load.UnchangedOverdueCount
	h.damagedCount += load.DamagedCount
	h.decodableCount += load.ObjectCount - load.UndecodableCount
	h.decodableDamagedCount += load.DecodableDamagedCount
	h.awaitingShardsCount += load.AwaitingShardsCount
	h.parityCount += load.ParityCount
	h.parityByteCount += load.ParityByteCount
	h.rebuiltCount += load.RebuiltCount
	if isRecovering {
		h.recoveringParityCount += load.ParityCount
	} else {
		h.lostCount += load.DamagedCount - load.DecodableDamagedCount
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

// addHolderLoads classifies each document as lost, stranded, decodable or none of those.
func (s *Survey) addHolderLoads(loads map[protocol.PeerID]holderLoad) {
	for id, load := range loads {
		peer := s.getPeer(id)
		peer.ObjectCount, peer.ByteCount, peer.restingByteCount = load.objectCount, load.byteCount, load.restingByteCount
		peer.OverdueCount, peer.DamagedCount, peer.LostCount = load.overdueCount, load.damagedCount, load.lostCount
		peer.ParityCount, peer.ParityByteCount, peer.RebuiltCopyCount = load.parityCount, load.parityByteCount, load.rebuiltCount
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
		peer.DecodableCount = min(load.decodableCount, load.objectCount-load.lostCount)
		dependentCount := max(load.objectCount-load.lostCount-peer.DecodableCount-load.unlistedChunkCount, 0)
		switch {
		case peer.IsReachable || peer.isUnpolled:
			peer.StrandedCount, peer.DecodableCount = min(peer.unreadableCount, dependentCount), load.decodableDamagedCount
		case peer.State.IsRetired():
			peer.LostCount += dependentCount
		default:
			peer.StrandedCount = dependentCount
		}
		awaitingCount := min(load.awaitingShardsCount, peer.LostCount)
		peer.LostCount, peer.StrandedCount = peer.LostCount-awaitingCount, peer.StrandedCount+awaitingCount
		s.Status.DecodableCount += peer.DecodableCount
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
