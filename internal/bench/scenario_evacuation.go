package bench

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"custody/internal/bench/testbed"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
)

// runStorm measures the time from an alert on a sixth of the peers until the last of their disks is empty.
func (s *scenario) runStorm(ctx context.Context) error {
	peers := s.drawPeers(max(len(s.local.GetPeers())/6, 1))
	if s.hot != nil {
		record, err := s.client.Stat(ctx, s.Dataset.GetName(s.hot.index))
		if err != nil {
			return err
		}
		if holder := s.local.FindPeer(record.Holder); !slices.Contains(peers, holder) {
			peers[0] = holder
		}
	}
	isEvacuated, byteCounts := map[protocol.ObjectID]bool{}, make([]int64, len(peers))
	for rank, peer := range peers {
		copies, err := peer.ListCopies()
		if err != nil {
			return err
		}
		for _, held := range copies {
			if !held.Label.Object.IsParity() {
				isEvacuated[held.Label.Object] = true
				byteCounts[rank] += held.Label.Size
			}
		}
	}
	s.evacuatedObjects.Store(&isEvacuated)
	defer s.evacuatedObjects.Store(nil)
	s.addFigure("storm_peer_count", float64(len(peers)))
	s.addFigure("storm_objects_per_peer", computeRatio(len(isEvacuated), len(peers)))
	var durations []time.Duration
	err := s.measureStage("storm", func() (err error) {
		durations, err = s.evacuatePeers(ctx, peers, recoveryTimeout+s.admin.GetSettings().GetEpoch())
		return err
	})
	if err == nil && s.links != nil && s.links.getGoodput(peers...) > 0 {
		s.compareWithGoodput(peers, byteCounts, durations)
	}
	return err
}

// compareWithGoodput adds figures that compare each peer's evacuation with the time that its bytes need on an idle link.
func (s *scenario) compareWithGoodput(peers []*testbed.Peer, byteCounts []int64, durations []time.Duration) {
	const allowedFactor = 1.1
	excessSeconds := math.Inf(-1)
	for rank, peer := range peers {
		idealSeconds := computeRatio(byteCounts[rank], s.links.getGoodput(peer))
		s.addFigure(fmt.Sprintf("storm_peer_%d_seconds", peer.Index), durations[rank].Seconds())
		s.addFigure(fmt.Sprintf("storm_peer_%d_bytes_over_goodput_seconds", peer.Index), idealSeconds)
		excessSeconds = max(excessSeconds, durations[rank].Seconds()-allowedFactor*idealSeconds)
	}
	s.addFigure("storm_max_excess_seconds", excessSeconds)
}

// runEvacuation measures the evacuation of one peer whose uplink is limited outside its process.
func (s *scenario) runEvacuation(ctx context.Context) error {
	peer := s.drawPeers(1)[0]
	var previousRate int64
	if peer.Host.Home != nil {
		previousRate = peer.Host.Home.GetSpec().UplinkRate
	}
	s.local.LimitUplink(peer, s.UplinkRate)
	defer s.local.LimitUplink(peer, previousRate)
	status, err := s.admin.GetPeerStatus(ctx, peer.ID, protocol.GetPeerStatus{})
	if err != nil {
		return err
	}
	idealSeconds := computeRatio(status.Holder.ByteCount, s.UplinkRate)
	s.addFigure("evacuation_megabytes", computeRatio(status.Holder.ByteCount, 1e6))
	s.addFigure("evacuation_bytes_over_uplink_seconds", idealSeconds)
	timeout := recoveryTimeout + time.Duration(2*idealSeconds)*time.Second
	return s.measureStage("evacuation", func() error {
		_, err := s.evacuatePeers(ctx, []*testbed.Peer{peer}, timeout)
		return err
	})
}

// evacuatePeers returns when each peer has reported a disk without copies and replicas, and its files confirm the former.
// It returns the time from the alert until each report.
func (s *scenario) evacuatePeers(ctx context.Context, peers []*testbed.Peer, timeout time.Duration) ([]time.Duration, error) {
	var scope admin.AlertScope
	for _, peer := range peers {
		scope.Peers = append(scope.Peers, peer.ID)
	}
	start := time.Now()
	if _, err := s.admin.RaiseAlert(ctx, scope); err != nil {
		return nil, err
	}
	durations, err := waitForEach(ctx, start, timeout, peers, func(ctx context.Context, peer *testbed.Peer) error {
		status, err := s.admin.GetPeerStatus(ctx, peer.ID, protocol.GetPeerStatus{})
		if err == nil && !status.IsEvacuated() {
			return fmt.Errorf("peer %d still has %d copies and %d replicas", peer.Index, status.Holder.CopyCount, status.Witness.ReplicaCount)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	copies, err := testbed.ScanDisks(peers...)
	if len(copies) > 0 {
		return nil, fmt.Errorf("%d copies remain on peers that reported an empty disk", len(copies))
	}
	return durations, err
}
