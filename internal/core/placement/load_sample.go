package placement

import (
	"slices"
	"time"

	"custody/internal/base/tokenbucket"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// loadSampleCount answers give the mean utilization to within loadTolerance, and follow a change after a few handoffs.
	loadSampleCount = 16
	// sampledPeerCount is large enough that a few large quotas do not outweigh the others in a sample.
	sampledPeerCount = 64
	// RefreshPeers asks sampledPeerCount peers at once, and then one in each sampleRefreshInterval, which bounds the handshakes of an import.
	sampleRefreshInterval = time.Second
	// A leader waits for the answer that RefreshPeers delays, so maxRefreshDelay is well within the timeout of its offer.
	maxRefreshDelay = minOfferTimeout / 2
)

// LoadSample holds the latest answers to a peer's offers. Candidates are drawn uniformly, so they describe the archive.
type LoadSample struct {
	reports     [loadSampleCount]protocol.LoadReport
	reportCount int
	// peers has only the latest answer of each peer, newest first. In a full archive, reports repeats the few that have space.
	peers         []sampledPeer
	refreshBudget tokenbucket.Bucket
}

type sampledPeer struct {
	id    protocol.PeerID
	load  protocol.LoadReport
	group protocol.GroupID // Of the offer that it answered.
}

func (l *LoadSample) addReport(answer sampledPeer) {
	if !answer.load.IsFull {
		l.reports[l.reportCount%loadSampleCount] = answer.load
		l.reportCount++
	}
	l.addPeer(answer)
}

func (l *LoadSample) addPeer(answer sampledPeer) {
	l.removePeer(answer.id)
	l.peers = slices.Insert(l.peers[:min(len(l.peers), sampledPeerCount-1)], 0, answer)
}

func (l *LoadSample) removePeer(id protocol.PeerID) {
	l.peers = slices.DeleteFunc(l.peers, func(known sampledPeer) bool { return known.id == id })
}

// GetPeerCount returns the number of sampled peers.
func (l *LoadSample) GetPeerCount() int { return len(l.peers) }

// RefreshPeers asks added, which are non-witnesses of group, and then the sampled peers for their loads,
// oldest first and within a budget. It removes those that report none.
// It calls done once all have answered, or after maxRefreshDelay.
func (l *LoadSample) RefreshPeers(r *reactor.Reactor, group protocol.GroupID, added []protocol.PeerID, done func()) {
	asked := slices.Clone(l.peers)
	for _, id := range added {
		asked = append(asked, sampledPeer{id: id, group: group})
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
		reactor.Call(r, peer.id, offer, r.ScaleTimeout(searchTimeout), func(report *protocol.LoadReport, err error) {
			if err != nil {
				l.removePeer(peer.id)
			} else {
				peer.load = *report
				l.addReport(peer)
			}
			pendingCount--
			if pendingCount == 0 {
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

// GetUsedShare returns the share of their storage that the sampled peers use, or 0 if there is none. Only new objects of the kind parity compete with parity.
func (l *LoadSample) GetUsedShare(kind protocol.ObjectKind) float64 {
	var byteCount, storage float64
	for _, report := range l.reports[:min(l.reportCount, loadSampleCount)] {
		byteCount, storage = byteCount+float64(report.GetStorageReport(kind).ByteCount), storage+float64(report.Storage)
	}
	return byteCount / max(storage, 1)
}

// GetArchiveShare returns the share of their storage that own and the sampled peers that are still eligible use together.
// The sample may be older than a delete or an import; see RefreshPeers.
func (l *LoadSample) GetArchiveShare(kind protocol.ObjectKind, own protocol.LoadReport, isEligible func(protocol.PeerID) bool) float64 {
	byteCount, storage := float64(own.ByteCount), float64(own.Storage)
	for _, peer := range l.peers {
		if isEligible(peer.id) {
			byteCount, storage = byteCount+float64(peer.load.GetStorageReport(kind).ByteCount), storage+float64(peer.load.Storage)
		}
	}
	return byteCount / max(storage, 1)
}

// GetMeanByteCount returns the mean load of the sampled peers, or 0. Unlike the estimate of one group, it includes the large documents of all others.
func (l *LoadSample) GetMeanByteCount() (byteCount int64) {
	for _, peer := range l.peers {
		byteCount += peer.load.ByteCount
	}
	return byteCount / int64(max(len(l.peers), 1))
}

// ScaleFairLoad returns the mean load if only this peer and the sampled ones with at least fairByteCount of storage hold objects.
func (l *LoadSample) ScaleFairLoad(fairLoad int, fairByteCount int64) int {
	largeCount := 1
	for _, peer := range l.peers {
		if peer.load.Storage >= fairByteCount {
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
