package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"custody/internal/base/concurrency"
	"custody/internal/bench/testbed"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
)

// runRaid destroys a sixth of the peers at once, and keeps reading for Duration without an operator.
func (s *scenario) runRaid(ctx context.Context) error {
	if err := s.waitUntilProtected(ctx); err != nil {
		return err
	}
	peers, err := s.drawRaidedPeers(ctx)
	if err != nil {
		return err
	}
	s.addFigure("raid_peer_count", float64(len(peers)))
	err = s.measureStage("raid", func() error {
		concurrency.VisitIndexes(ctx, len(peers), len(peers), func(rank int) { peers[rank].Kill() })
		s.resumeWrites()
		return concurrency.SleepFor(ctx, s.Duration)
	})
	if err != nil {
		return err
	}
	return s.measureRebuild(ctx)
}

// drawHoldersFirst returns the running peers in a random order, those with documents first.
// A small archive has fewer batches than peers, and the loss of empty peers would say nothing about parity.
func (s *scenario) drawHoldersFirst(ctx context.Context) []*testbed.Peer {
	peers := s.drawPeers(len(s.local.GetPeers()))
	statuses, _ := s.collectGroupStatuses(ctx) // A group that an earlier loss has left without a leader adds no holder.
	documentCounts := map[protocol.PeerID]int64{}
	for _, status := range slices.DeleteFunc(statuses, func(status *protocol.GroupStatus) bool { return status == nil }) {
		for _, load := range status.Holders {
			documentCounts[load.Holder] += load.ObjectCount
		}
	}
	slices.SortStableFunc(peers, func(left, right *testbed.Peer) int {
		return cmp.Compare(min(documentCounts[right.ID], 1), min(documentCounts[left.ID], 1))
	})
	return peers
}

// drawRaidedPeers returns up to a sixth of the peers. It leaves each group a majority, because a lost group needs 'custody recover' and says nothing about parity.
func (s *scenario) drawRaidedPeers(ctx context.Context) (raided []*testbed.Peer, err error) {
	groups, err := s.admin.ListGroups(ctx)
	peers, isRaided := s.drawHoldersFirst(ctx), map[protocol.PeerID]bool{}
	losesMajority := func(group admin.Group) bool {
		return 2*len(slices.DeleteFunc(slices.Clone(group.Witnesses), func(id protocol.PeerID) bool { return isRaided[id] })) <= len(group.Witnesses)
	}
	for _, peer := range peers {
		isRaided[peer.ID] = true
		if len(raided) < max(len(peers)/6, 1) && !slices.ContainsFunc(groups, losesMajority) {
			raided = append(raided, peer)
		} else {
			delete(isRaided, peer.ID)
		}
	}
	return raided, err
}

// runPermanentChurn is runChurn with peers that never return. No write runs meanwhile, because a new version dies with its holder until it is protected.
func (s *scenario) runPermanentChurn(ctx context.Context) error {
	if err := s.waitUntilProtected(ctx); err != nil {
		return err
	}
	if err := s.measureChurn(ctx, func() *testbed.Peer { return s.drawHoldersFirst(ctx)[0] }); err != nil {
		return err
	}
	s.resumeWrites()
	return s.measureRebuild(ctx)
}

// measureRebuild revokes the peers that do not run, so that the audit can account for every document.
// It waits until the decodable documents of those peers are rebuilt, and fails if any other remains.
func (s *scenario) measureRebuild(ctx context.Context) error {
	var destroyed []protocol.PeerID
	for _, peer := range s.local.GetPeers() {
		if !peer.IsRunning() {
			destroyed = append(destroyed, peer.ID)
		}
	}
	var lostCount int64
	err := s.measureStage("rebuild", func() error {
		if _, err := s.admin.RevokeIDs(ctx, admin.RevokeOptions{Mode: admin.RevokeForced}, destroyed...); err != nil {
			return err
		}
		return s.waitForParity(ctx, func(statuses []*protocol.GroupStatus) error {
			lostCount = 0
			decodableCount := sumHolderLoads(func(load protocol.HolderLoad) int64 {
				if !slices.Contains(destroyed, load.Holder) {
					return 0
				}
				lostCount += load.UndecodableCount
				return load.ObjectCount - load.UndecodableCount
			}, statuses...)
			if decodableCount > 0 {
				return fmt.Errorf("%d decodable documents of revoked peers are not rebuilt", decodableCount)
			}
			return nil
		})
	})
	s.addFigure("lost_document_percent", 100*computeRatio(lostCount, s.objectCount))
	if lostCount > 0 {
		err = errors.Join(err, fmt.Errorf("%d documents are lost with their holders", lostCount))
	}
	return err
}
