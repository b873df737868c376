package placement

import (
	"cmp"
	"slices"
	"time"

	"custody/internal/base/tokenbucket"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// journal/capacity-placement.md has the measurements behind these values.
const (
	// MaxUploadShare is the share of an uplink that rotation can use.
	MaxUploadShare = 0.92
	// MaxStoredShare is the share of a peer's storage that stores may fill. The rest is for rotation, and for the evacuation of a fifth of the peers.
	MaxStoredShare = 2.0 / 3
	// MaxShareFactor caps what one peer holds, relative to the mean, so that no peer becomes a valuable target.
	MaxShareFactor = 3
	// minByteCap covers small archives, whose groups estimate the mean poorly.
	minByteCap = 4 << 20
	// A first choice may exceed the mean utilization by loadTolerance of it, and by at most headroomTolerance of the unused capacity.
	loadTolerance     = 0.15
	headroomTolerance = 0.25
	loadSampleCount   = 16
	// sampledPeerCount is large enough that a few large quotas do not outweigh the others in a sample.
	sampledPeerCount = 64
	// RefreshPeers asks sampledPeerCount peers at once, and then one in each sampleRefreshInterval.
	sampleRefreshInterval = time.Second
	maxRefreshDelay       = minOfferTimeout / 2
	// MaxBalancedLatency is the reply time above which an evacuation takes the first peer with capacity.
	MaxBalancedLatency = 300 * time.Millisecond
)

// Scale compares peers with different uplinks as receivers of one transfer.
// A peer's capacity is what it can upload in an epoch, up to the cap. Its utilization is its bytes over its capacity.
type Scale struct {
	Epoch         time.Duration
	FairByteCount int64 // The mean over the peers.
	TransferSize  int64
}

// GetUploadBudget returns the upload time that rotation can use in one epoch.
func (s Scale) GetUploadBudget() time.Duration {
	return time.Duration(MaxUploadShare * float64(s.Epoch))
}

// GetCapacityLimit returns the limit that admits every peer that the transfer does not overfill.
func (s Scale) GetCapacityLimit() protocol.ShareLimit {
	return protocol.ShareLimit{ByteCount: int64(s.getByteCap()), UploadDuration: s.GetUploadBudget()}
}

func (s Scale) getByteCap() float64 {
	return float64(max(MaxShareFactor*s.FairByteCount, s.FairByteCount+2*s.TransferSize, minByteCap))
}

func (s Scale) getCapacity(report protocol.LoadReport) float64 {
	if report.Uplink <= 0 {
		return s.getByteCap()
	}
	return min(s.getByteCap(), float64(report.Uplink)*s.GetUploadBudget().Seconds())
}

// getUtilization counts a peer that is behind as full.
func (s Scale) getUtilization(report protocol.LoadReport) float64 {
	utilization := float64(report.ByteCount+s.TransferSize) / s.getCapacity(report)
	if report.IsBehind {
		return max(utilization, 1)
	}
	return utilization
}

// getLateness returns the seconds by which the peer would exceed its upload budget.
func (s Scale) getLateness(report protocol.LoadReport) float64 {
	if report.Uplink <= 0 {
		return 0
	}
	return max(float64(report.ByteCount+s.TransferSize)/float64(report.Uplink)-s.GetUploadBudget().Seconds(), 0)
}

// getAddedLateness returns the part of getLateness that the transfer causes.
func (s Scale) getAddedLateness(report protocol.LoadReport) float64 {
	return min(s.getLateness(report), float64(s.TransferSize)/float64(max(report.Uplink, 1)))
}

// GetReserveUsage returns the share of the peer's storage by which a transfer of transferSize bytes would leave it above MaxStoredShare.
func GetReserveUsage(report protocol.LoadReport, transferSize int64) float64 {
	if report.Storage <= 0 {
		return 0
	}
	return max(min(float64(report.ByteCount+transferSize)/float64(report.Storage), 1)-MaxStoredShare, 0)
}

// getOverloadPenalty returns 1 for a full peer, and otherwise its GetReserveUsage, which is lower.
func (s Scale) getOverloadPenalty(report protocol.LoadReport) float64 {
	if s.getUtilization(report) >= 1 {
		return 1
	}
	return GetReserveUsage(report, s.TransferSize)
}

// compareLoads orders the better receiver first. Using the storage reserve is better than exceeding the cap, which is better than being late.
func (s Scale) compareLoads(left, right protocol.LoadReport) int {
	return cmp.Or(
		cmp.Compare(s.getOverloadPenalty(left), s.getOverloadPenalty(right)),
		cmp.Compare(min(s.getUtilization(left), 1), min(s.getUtilization(right), 1)),
		cmp.Compare(s.getLateness(left), s.getLateness(right)),
		cmp.Compare(left.ByteCount, right.ByteCount))
}

// LoadSample holds the latest answers to a peer's offers. Candidates are drawn uniformly, so they describe the archive.
type LoadSample struct {
	reports     [loadSampleCount]protocol.LoadReport
	reportCount int
	// peers has only the latest answer of each peer, newest first. In a full archive, reports repeats the few that have room.
	peers         []sampledPeer
	refreshBudget tokenbucket.Bucket
}

type sampledPeer struct {
	Receiver
	group protocol.GroupID // Of the offer that it answered.
}

func (l *LoadSample) addReport(answer sampledPeer) {
	if !answer.Load.IsFull {
		l.reports[l.reportCount%loadSampleCount] = answer.Load
		l.reportCount++
	}
	l.addPeer(answer)
}

func (l *LoadSample) addPeer(answer sampledPeer) {
	l.removePeer(answer.ID)
	l.peers = slices.Insert(l.peers[:min(len(l.peers), sampledPeerCount-1)], 0, answer)
}

func (l *LoadSample) removePeer(id protocol.PeerID) {
	l.peers = slices.DeleteFunc(l.peers, func(known sampledPeer) bool { return known.ID == id })
}

// GetPeerCount returns the number of sampled peers.
func (l *LoadSample) GetPeerCount() int { return len(l.peers) }

// RefreshPeers asks added, which are non-witnesses of group, and then the sampled peers for their loads,
// oldest first and within a budget. It removes those that report none.
// It calls done once all have answered, or after maxRefreshDelay.
func (l *LoadSample) RefreshPeers(r *reactor.Reactor, group protocol.GroupID, added []protocol.PeerID, done func()) {
	asked := slices.Clone(l.peers)
	for _, id := range added {
		asked = append(asked, sampledPeer{Receiver{ID: id}, group})
	}
	pendingCount, isFinished := 0, false
	finishRefresh := func() {
		if !isFinished {
			isFinished = true
			done()
		}
	}
	l.refreshBudget.Capacity, l.refreshBudget.RefillInterval = sampledPeerCount, sampleRefreshInterval
	for _, peer := range slices.Backward(asked) {
		if !l.refreshBudget.TakeToken(r.GetNow()) {
			break
		}
		pendingCount++
		l.addPeer(peer) // The next call asks other peers first.
		// ByteCount exceeds the ShareLimit, so the peer declines and reserves nothing.
		offer := &protocol.Offer{
			Group: peer.group, Purpose: protocol.PurposeRotation, ObjectCount: 1, ByteCount: 2, ShareLimit: protocol.ShareLimit{ByteCount: 1, UploadDuration: time.Second},
		}
		reactor.Call(r, peer.ID, offer, r.ScaleTimeout(searchTimeout), func(report *protocol.LoadReport, err error) {
			if err != nil {
				l.removePeer(peer.ID)
			} else {
				peer.Load = *report
				l.addReport(peer)
			}
			if pendingCount--; pendingCount == 0 {
				finishRefresh()
			}
		})
	}
	if pendingCount == 0 {
		finishRefresh()
	} else {
		r.RunAfter(maxRefreshDelay, finishRefresh)
	}
}

// GetUsedShare returns the share of their storage that the sampled peers use, or 0 if there is none.
// A peer that reports no storage counts with ownStorage.
func (l *LoadSample) GetUsedShare(ownStorage int64) float64 {
	var byteCount, storage float64
	for _, report := range l.reports[:min(l.reportCount, loadSampleCount)] {
		byteCount, storage = byteCount+float64(report.ByteCount), storage+float64(cmp.Or(report.Storage, ownStorage))
	}
	return byteCount / max(storage, 1)
}

// GetArchiveShare returns the share of their storage that own and the sampled peers that are still eligible use together.
// The sample may be older than a delete or an import; see RefreshPeers.
func (l *LoadSample) GetArchiveShare(own protocol.LoadReport, isEligible func(protocol.PeerID) bool) float64 {
	byteCount, storage := float64(own.ByteCount), float64(own.Storage)
	for _, peer := range l.peers {
		if report := peer.Load; report.Storage > 0 && isEligible(peer.ID) {
			byteCount, storage = byteCount+float64(report.ByteCount), storage+float64(report.Storage)
		}
	}
	return byteCount / max(storage, 1)
}

// ScaleFairLoad returns the mean load if only this peer and the sampled ones with at least fairByteCount of storage hold objects.
func (l *LoadSample) ScaleFairLoad(fairLoad int, fairByteCount int64) int {
	largeCount := 1
	for _, peer := range l.peers {
		if isStorageUnknown := peer.Load.Storage == 0 && !peer.Load.IsFull; isStorageUnknown || peer.Load.Storage >= fairByteCount {
			largeCount++
		}
	}
	return fairLoad * (1 + len(l.peers)) / largeCount
}

// GetShareLimit returns the limit that admits the peers whose utilization is at most slightly above the mean.
// A peer with ownUplink and the mean load completes the sample, which may be empty.
func (l *LoadSample) GetShareLimit(scale Scale, ownUplink int64) protocol.ShareLimit {
	byteCount, capacity := scale.FairByteCount+scale.TransferSize, scale.getCapacity(protocol.LoadReport{Uplink: ownUplink})
	for _, report := range l.reports[:min(l.reportCount, loadSampleCount)] {
		byteCount, capacity = byteCount+report.ByteCount+scale.TransferSize, capacity+scale.getCapacity(report)
	}
	utilization := float64(byteCount) / capacity
	utilization += max(min(loadTolerance*utilization, headroomTolerance*(1-utilization)), 0)
	if l.reportCount < loadSampleCount {
		utilization = min(utilization, 1) // A few slow peers do not show that the whole archive is overloaded.
	}
	return protocol.ShareLimit{
		ByteCount:      int64(min(utilization, 1) * scale.getByteCap()),
		UploadDuration: time.Duration(utilization * float64(scale.GetUploadBudget())),
	}
}
