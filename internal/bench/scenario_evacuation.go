package bench

import (
	"context"
	"fmt"
	"time"

	"custody/internal/bench/testbed"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
)

// runStorm measures the time from an alert on a sixth of the peers until the last of their disks is empty.
func (s *scenario) runStorm(ctx context.Context) error {
	peers := s.drawPeers(max(len(s.local.GetPeers())/6, 1))
	copies, err := testbed.ScanDisks(peers...)
	if err != nil {
		return err
	}
	s.addFigure("storm_peer_count", float64(len(peers)))
	s.addFigure("storm_objects_per_peer", computeRatio(len(copies), len(peers)))
	return s.measureStage("storm", func() error { return s.evacuatePeers(ctx, peers, recoveryTimeout) })
}

// runEvacuation measures the evacuation of one peer whose uplink is limited outside its process.
func (s *scenario) runEvacuation(ctx context.Context) error {
	peer := s.drawPeers(1)[0]
	s.local.LimitUplink(peer, s.UplinkRate)
	defer s.local.LimitUplink(peer, 0)
	status, err := s.admin.GetPeerStatus(ctx, peer.ID, protocol.GetPeerStatus{})
	if err != nil {
		return err
	}
	idealSeconds := computeRatio(status.Holder.ByteCount, s.UplinkRate)
	s.addFigure("evacuation_megabytes", computeRatio(status.Holder.ByteCount, 1e6))
	s.addFigure("evacuation_bytes_over_uplink_seconds", idealSeconds)
	timeout := recoveryTimeout + time.Duration(2*idealSeconds)*time.Second
	return s.measureStage("evacuation", func() error { return s.evacuatePeers(ctx, []*testbed.Peer{peer}, timeout) })
}

// evacuatePeers returns when each peer has reported a disk without copies and replicas, and its files confirm the former.
func (s *scenario) evacuatePeers(ctx context.Context, peers []*testbed.Peer, timeout time.Duration) error {
	var scope admin.AlertScope
	for _, peer := range peers {
		scope.Peers = append(scope.Peers, peer.ID)
	}
	if _, err := s.admin.RaiseAlert(ctx, scope); err != nil {
		return err
	}
	_, err := waitForEach(ctx, time.Now(), timeout, peers, func(ctx context.Context, peer *testbed.Peer) error {
		status, err := s.admin.GetPeerStatus(ctx, peer.ID, protocol.GetPeerStatus{})
		if err == nil && !status.IsEvacuated() {
			return fmt.Errorf("peer %d still has %d copies and %d replicas", peer.Index, status.Holder.CopyCount, status.Witness.ReplicaCount)
		}
		return err
	})
	if err != nil {
		return err
	}
	copies, err := testbed.ScanDisks(peers...)
	if len(copies) > 0 {
		return fmt.Errorf("%d copies remain on peers that reported an empty disk", len(copies))
	}
	return err
}
