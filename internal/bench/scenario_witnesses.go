package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"custody/internal/base/concurrency"
	"custody/internal/bench/testbed"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
)

// leaderFaultCount is the number of leaders that ScenarioLeaderKill kills, and the number that it freezes.
const leaderFaultCount = 3

// runLeaderKill measures the time until the groups of a failed leader answer again. A killed
// process has its connections reset at once; a frozen one is unresponsive, like a machine that lost power.
func (s *scenario) runLeaderKill(ctx context.Context) error {
	faults := []struct {
		name   string
		inject func(*testbed.Peer) error
	}{
		{"killed_leader", func(peer *testbed.Peer) error { peer.Kill(); return nil }},
		{"silent_leader", func(peer *testbed.Peer) error { return peer.SendSignal(testbed.PauseSignal) }},
	}
	for _, fault := range faults {
		var outages []time.Duration
		for range leaderFaultCount {
			durations, err := s.failLeader(ctx, fault.inject)
			if err != nil {
				return err
			}
			outages = append(outages, durations...)
		}
		s.addDistribution(fault.name+"_outage", outages)
	}
	return nil
}

// failLeader returns the outage of each group that the chosen peer led, and restarts the peer.
func (s *scenario) failLeader(ctx context.Context, inject func(*testbed.Peer) error) ([]time.Duration, error) {
	groups := make([]admin.Group, s.admin.GetArchive().GroupCount)
	err := s.waitForEveryGroup(ctx, func(group admin.Group) error {
		groups[group.ID] = group
		return s.checkVotersReachable(group)
	})
	if err != nil {
		return nil, err
	}
	leader := s.local.FindPeer(*groups[s.random.IntN(len(groups))].Leader)
	groups = slices.DeleteFunc(groups, func(group admin.Group) bool { return *group.Leader != leader.ID })
	start := time.Now()
	if err := inject(leader); err != nil {
		return nil, err
	}
	outages, err := waitForEach(ctx, start, recoveryTimeout, groups, func(ctx context.Context, previous admin.Group) error {
		group, _, err := s.admin.GetGroupStatus(ctx, previous.ID, protocol.GetGroupStatus{})
		if err == nil && *group.Leader == leader.ID {
			return fmt.Errorf("peer %d still leads group %d", leader.Index, group.ID)
		}
		return err
	})
	return outages, errors.Join(err, leader.Restart(ctx))
}

// runChurn lets the peers that vanished return at the end, so that the audit can account for their objects.
func (s *scenario) runChurn(ctx context.Context) error {
	if err := s.measureChurn(ctx, func() *testbed.Peer { return s.drawPeers(1)[0] }); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	return s.local.Start(ctx)
}

// measureChurn replaces peers by new ones at ChurnRate, and measures the time until all voters of their groups are reachable.
func (s *scenario) measureChurn(ctx context.Context, drawPeer func() *testbed.Peer) error {
	period := time.Duration(float64(time.Hour) * 100 / s.ChurnRate / float64(len(s.local.GetPeers())))
	var mutex sync.Mutex
	var repairs []time.Duration
	err := s.measureStage("churn", func() error {
		var replacements errgroup.Group
		start := time.Now()
		for offset := time.Duration(0); offset < s.Duration && concurrency.SleepUntil(ctx, start.Add(offset)) == nil; offset += period {
			peer := drawPeer()
			replacements.Go(func() error {
				durations, err := s.replacePeer(ctx, peer)
				mutex.Lock()
				defer mutex.Unlock()
				repairs = append(repairs, durations...)
				return err
			})
		}
		return errors.Join(concurrency.SleepUntil(ctx, start.Add(s.Duration)), replacements.Wait())
	})
	if err != nil {
		return err
	}
	s.addDistribution("churn_repair", repairs)
	transfers, _, err := s.admin.ListTransfers(ctx)
	if err != nil {
		return err
	}
	s.addFigure("churn_final_pending_transfer_count", float64(len(transfers)))
	if len(transfers) > 0 {
		s.addFigure("churn_oldest_pending_transfer_seconds", time.Since(transfers[0].PreparedAt).Seconds())
	}
	return nil
}

// replacePeer returns the repair time of each group of which peer was a witness.
func (s *scenario) replacePeer(ctx context.Context, peer *testbed.Peer) ([]time.Duration, error) {
	groups, err := s.admin.ListGroups(ctx)
	if err != nil {
		return nil, err
	}
	groups = slices.DeleteFunc(groups, func(group admin.Group) bool { return !slices.Contains(group.Witnesses, peer.ID) })
	start := time.Now()
	peer.Kill()
	replacement, err := s.local.InvitePeer()
	if err == nil {
		err = replacement.Start(ctx)
	}
	if err != nil {
		return nil, err
	}
	return waitForEach(ctx, start, recoveryTimeout, groups, func(ctx context.Context, previous admin.Group) error {
		group, _, err := s.admin.GetGroupStatus(ctx, previous.ID, protocol.GetGroupStatus{})
		switch {
		case err != nil:
			return err
		case slices.Contains(group.Witnesses, peer.ID):
			return fmt.Errorf("peer %d is still a witness of group %d", peer.Index, group.ID)
		default:
			return s.checkVotersReachable(group)
		}
	})
}

func (s *scenario) checkVotersReachable(group admin.Group) error {
	if expected := s.admin.GetArchive().WitnessCount; group.ReachableVoterCount < expected {
		return fmt.Errorf("group %d has %d reachable voters, expected %d", group.ID, group.ReachableVoterCount, expected)
	}
	return nil
}

// addDistribution adds the count and the quantiles of durations, which has one element per group.
func (s *scenario) addDistribution(name string, durations []time.Duration) {
	s.addFigure(name+"_group_count", float64(len(durations)))
	if len(durations) == 0 {
		return
	}
	slices.Sort(durations)
	getQuantile := func(quantile float64) float64 {
		return durations[int(math.Ceil(quantile*float64(len(durations))))-1].Seconds()
	}
	s.addFigure(name+"_p50_seconds", getQuantile(0.5))
	s.addFigure(name+"_p99_seconds", getQuantile(0.99))
	s.addFigure(name+"_max_seconds", getQuantile(1))
}
