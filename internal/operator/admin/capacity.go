package admin

import (
	"math"
	"time"

	"custody/internal/base/health"
	"custody/internal/base/units"
	"custody/internal/core/placement"
	"custody/internal/protocol"
)

const (
	// sustainableUplinkShare is the share of the uplinks at which rotation stays on time.
	sustainableUplinkShare = 0.85
	// maxStorageShare warns before stores are refused.
	maxStorageShare = 0.9 * placement.MaxStoredShare
)

// getShortestEpoch returns the shortest epoch that the uplinks of the peers that answered can carry, or 0 if too few are measured.
// A link that has never limited its peer counts as at least the mean of the others.
// addedParityShare is the parity to assume beside the recorded one, relative to the documents.
func (s *Survey) getShortestEpoch(addedParityShare float64) time.Duration {
	var measuredRate, measuredCount int64
	var byteCount float64
	// An explicit parity_epoch, or the epoch of a collection, would not follow a new epoch, so the result is then an approximation.
	parityWeight := float64(s.Status.Epoch) / float64(max(s.Status.ParityEpoch, s.Status.Epoch, 1))
	var lowerBounds []int64
	for index := range s.Peers {
		peer := &s.Peers[index]
		if peer.IsReachable {
			byteCount += float64(peer.ByteCount-peer.restingByteCount) + parityWeight*(float64(peer.ParityByteCount)+addedParityShare*float64(peer.ByteCount))
		}
		switch {
		case !peer.isUsable():
		case peer.isUplinkMeasured:
			measuredRate, measuredCount = measuredRate+peer.UplinkBitsPerSecond, measuredCount+1
		default:
			lowerBounds = append(lowerBounds, peer.UplinkBitsPerSecond)
		}
	}
	if measuredCount <= int64(len(lowerBounds)) {
		return 0
	}
	totalRate := measuredRate
	for _, lowerBound := range lowerBounds {
		totalRate += max(lowerBound, measuredRate/measuredCount)
	}
	return time.Duration(math.Ceil(8*byteCount/(sustainableUplinkShare*float64(totalRate)))) * time.Second
}

// FindShortEpoch returns the zero Finding unless the epoch is shorter than the uplinks can carry.
func (s *Status) FindShortEpoch() health.Finding {
	shortest := time.Duration(s.ShortestEpochSeconds) * time.Second
	if shortest <= s.GetEpoch() {
		return health.Finding{}
	}
	return health.NewFinding(health.LevelWarning, "epoch_too_short",
		"the peers' uplinks cannot move the archive in an epoch of %s; the shortest that they can carry is %s", s.GetEpoch(), shortest).
		WithNextStep("lengthen the epoch with 'custody settings set', add peers, or have volunteers raise --max-upload")
}

func findShortEpoch(s *Survey) health.Finding { return s.Status.FindShortEpoch() }

// measureStorage returns the bytes on the usable peers that count against a store, and their storage. Parity counts unless it is off.
func (s *Survey) measureStorage() (usedBytes, storage float64) {
	for index := range s.Peers {
		if peer := &s.Peers[index]; peer.isUsable() {
			usedBytes += float64(peer.ByteCount)
			if s.Status.UsesParity() {
				usedBytes += float64(peer.ParityByteCount)
			}
			storage += peer.getStorage()
		}
	}
	return usedBytes, storage
}

func (p *Peer) getStorage() float64 {
	return float64(p.ByteCount) + float64(p.ParityByteCount) + float64(p.availableByteCount)
}

func findFullStorage(s *Survey) health.Finding {
	usedBytes, storage := s.measureStorage()
	if usedBytes <= maxStorageShare*storage {
		return health.Finding{}
	}
	return health.NewFinding(health.LevelWarning, "storage_nearly_full",
		"the peers' storage is %.0f%% full, with %s free; stores are refused from %.0f%%, because rotation and evacuation need the rest",
		100*usedBytes/storage, units.Size(storage-usedBytes), 100*placement.MaxStoredShare).
		WithNextStep("add peers, have volunteers raise --max-storage, or delete documents")
}

// findFewDialablePeers warns if a group's witnesses leave outbound-only holders fewer than two receivers that they can certainly reach.
func findFewDialablePeers(s *Survey) health.Finding {
	var dialableCount, outboundOnlyCount int
	for index := range s.Peers {
		if peer := &s.Peers[index]; peer.isUsable() && peer.IsDialable {
			dialableCount++
		} else if peer.isUsable() {
			outboundOnlyCount++
		}
	}
	requiredCount := s.witnessCount + 2
	if outboundOnlyCount == 0 || dialableCount >= requiredCount {
		return health.Finding{}
	}
	return health.NewFinding(health.LevelWarning, "few_dialable_peers",
		"only %d peers in service can be dialled, and witnesses and receivers need %d; outbound-only holders may be unable to hand off", dialableCount, requiredCount).
		WithNextStep("add dialable peers, or have volunteers forward their peer's port")
}

// isUsable reports whether the peer accepts copies whenever it has space.
func (p *Peer) isUsable() bool { return p.IsAccepting || p.Reason == protocol.RefusalNoSpace }
