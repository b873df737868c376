package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"custody/client"
	"custody/internal/bench/testbed"
)

const (
	// maxUnrepairedLossCount is the largest minority of a group. More lost disks could destroy a majority, which only recover-group repairs.
	maxUnrepairedLossCount = witnessCount / 2
	// meanFaultGap is the mean time between the starts of two faults among referencePeerCount peers.
	meanFaultGap       = 2 * time.Second
	referencePeerCount = 24
	// healthFaultGapFactor makes healthFaultKinds that many times rarer.
	healthFaultGapFactor = 2
	groupPollPause       = time.Second
)

// groupReport is a row of "custody groups --json".
type groupReport struct {
	ID                  client.GroupID
	Leader              client.PeerID
	Witnesses           []client.PeerID
	HasMajority         bool `json:"has_majority"`
	ReachableVoterCount int  `json:"reachable_voter_count"`
}

// scheduler starts overlapping faults. A peer is the target of at most one at a time, except for network faults.
type scheduler struct {
	*experiment
	hotGroups []client.GroupID

	mutex            sync.Mutex
	isBusy           map[*testbed.Peer]bool // The target of a fault, or retired.
	hasLostDisk      map[*testbed.Peer]bool
	groups           []groupReport
	unrepairedLosses map[*testbed.Peer]time.Duration // When the peer restarted on the damaged disk, or zero until then.
	isNetworkFaulty  bool
}

// injectFaults starts faults until period ends, and returns when each has been reverted.
func (e *experiment) injectFaults(ctx, period context.Context, hotGroups []client.GroupID) error {
	s := &scheduler{
		experiment: e, hotGroups: hotGroups, isBusy: map[*testbed.Peer]bool{},
		hasLostDisk: map[*testbed.Peer]bool{}, unrepairedLosses: map[*testbed.Peer]time.Duration{},
	}
	if err := s.injectRandomFaults(ctx, period); err != nil {
		return err
	}
	return s.replaceBulkWitnesses(ctx, period)
}

// replaceBulkWitnesses puts all witnesses of the bulk names in danger. Every replica then comes from a snapshot that was encoded under load.
func (s *scheduler) replaceBulkWitnesses(ctx, period context.Context) error {
	witnesses, err := s.findWitnesses(ctx, s.hotGroups[0])
	if err != nil {
		return err
	}
	// Encoding takes a few milliseconds, in which the ordinary load seldom touches a record.
	var steps []func(context.Context)
	for _, assigned := range s.sweepWorkers {
		assigned.usesBulkNames, steps = true, append(steps, assigned.performRandomOperation)
	}
	stopLoad := repeatSteps(ctx, steps...)
	defer stopLoad()
	var tasks errgroup.Group
	for _, peer := range witnesses {
		active := &fault{scheduler: s, faultKind: dangerKind, period: period, random: s.newRandom(), peers: []*testbed.Peer{peer}}
		tasks.Go(func() error { return s.runFault(ctx, active) })
	}
	return tasks.Wait()
}

// findWitnesses waits until the group has a majority, and no witness that has left.
func (e *experiment) findWitnesses(ctx context.Context, group client.GroupID) (witnesses []*testbed.Peer, err error) {
	err = testbed.WaitUntil(ctx, func() error {
		groups, err := queryRows[groupReport](ctx, e, "groups", "--reply-timeout", "2s")
		if err != nil {
			return err
		}
		witnesses = nil
		for _, id := range groups[group].Witnesses {
			witnesses = append(witnesses, e.archive.FindPeer(id))
		}
		if !groups[group].HasMajority || slices.ContainsFunc(witnesses, e.isRetired) {
			return fmt.Errorf("group %d is %+v, expected a majority and no retired witness", group, groups[group])
		}
		return nil
	})
	return witnesses, err
}

func (s *scheduler) injectRandomFaults(ctx, period context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { s.pollGroups(period); return nil })
	random, healthRandom := s.newRandom(), rand.New(rand.NewPCG(s.seed, 0))
	tasks.Go(func() error {
		s.scheduleFaults(ctx, period, tasks, healthRandom, s.selectSupportedKinds(healthFaultKinds), healthFaultGapFactor)
		return nil
	})
	kinds := slices.Clone(faultKinds)
	if s.faultDuration >= time.Minute {
		kinds = append(kinds, oneWayFaultKinds...)
	}
	s.scheduleFaults(ctx, period, tasks, random, kinds, 1)
	return tasks.Wait()
}

// selectSupportedKinds prints each kind that it omits.
func (s *scheduler) selectSupportedKinds(kinds []faultKind) []faultKind {
	return slices.DeleteFunc(slices.Clone(kinds), func(kind faultKind) bool {
		if kind.checkSupport == nil {
			return false
		}
		err := kind.checkSupport(s.experiment)
		if err != nil {
			s.printProgress("the fault %q is omitted: %v", kind.name, err)
		}
		return err != nil
	})
}

// scheduleFaults starts faults of kinds in tasks until period ends. It modifies kinds.
func (s *scheduler) scheduleFaults(ctx, period context.Context, tasks *errgroup.Group, random *rand.Rand, kinds []faultKind, gapFactor int) {
	gap := max(meanFaultGap*referencePeerCount/time.Duration(s.peerCount), meanFaultGap/2)
	gap = min(time.Duration(gapFactor)*gap, s.faultDuration/time.Duration(len(kinds)))
	var queue []faultKind
	for period.Err() == nil && ctx.Err() == nil {
		// Shuffling instead of drawing makes every kind occur early.
		if len(queue) == 0 {
			queue = slices.Clone(kinds)
			kinds = slices.DeleteFunc(kinds, func(kind faultKind) bool { return kind.occursOnce })
			random.Shuffle(len(queue), func(i, j int) { queue[i], queue[j] = queue[j], queue[i] })
		}
		active := &fault{scheduler: s, faultKind: queue[0], period: period, random: rand.New(rand.NewPCG(random.Uint64(), 0))}
		if queue = queue[1:]; s.claimTargets(active) {
			tasks.Go(func() error { return s.runFault(ctx, active) })
		}
		sleepFor(period, time.Duration(random.Int64N(int64(2*gap))))
	}
}

func (s *scheduler) runFault(ctx context.Context, active *fault) error {
	entry := injectedFault{Kind: active.name, IsWidespread: active.isWidespread, interval: interval{Start: s.history.getNow()}}
	var indexes []int
	for _, peer := range active.peers {
		entry.Peers, indexes = append(entry.Peers, peer.ID), append(indexes, peer.Index)
	}
	err := active.inject(active, ctx)
	entry.End = s.history.getNow()
	appendTo(s.history, &s.history.Faults, entry)
	s.releaseTargets(active)
	if err != nil {
		return fmt.Errorf("fault %q on peers %v at %s: %w", active.name, indexes, entry.formatBounds(), err)
	}
	return nil
}

// claimTargets chooses the peers of a fault, and reports false if the fault cannot start now.
func (s *scheduler) claimTargets(active *fault) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if active.isNetwork && s.isNetworkFaulty || active.losesDisk && len(s.unrepairedLosses) >= maxUnrepairedLossCount {
		return false
	}
	candidates := slices.DeleteFunc(s.orderCandidates(active), func(peer *testbed.Peer) bool {
		return s.isBusy[peer] && !active.isNetwork || active.needsIntactDisk && s.hasLostDisk[peer]
	})
	count := min(active.countTargets(active.random, s.peerCount), len(candidates))
	// Half of the peers stay free, so that the clients make progress.
	if count == 0 || !active.isNetwork && !active.isWidespread && len(candidates)-count < s.peerCount/2 {
		return false
	}
	active.peers = candidates[:count]
	s.isNetworkFaulty = s.isNetworkFaulty || active.isNetwork
	for _, peer := range active.peers {
		s.isBusy[peer] = s.isBusy[peer] || !active.isNetwork
		if active.losesDisk {
			s.hasLostDisk[peer], s.unrepairedLosses[peer] = true, 0
		}
	}
	return true
}

// orderCandidates shuffles the peers, and usually moves the holder or the witnesses of a hot name to the front.
func (s *scheduler) orderCandidates(active *fault) []*testbed.Peer {
	peers, random := s.archive.GetPeers(), active.random
	random.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	ranks := map[client.PeerID]int{}
	hotGroup, draw := pickElement(random, s.hotGroups), random.IntN(5)
	prefersHolder, prefersWitnesses, prefersLeader := draw == 0, draw == 1 || draw == 2, draw == 2 || active.targetsLeader
	if holder := s.hotHolder.Load(); prefersHolder && holder != nil {
		ranks[holder.ID] = 1
	}
	for _, group := range s.groups {
		for _, witness := range group.Witnesses {
			if group.ID == hotGroup && witness == group.Leader && prefersLeader {
				ranks[witness] = 2
			} else if group.ID == hotGroup && prefersWitnesses {
				ranks[witness] = 1
			}
		}
	}
	slices.SortStableFunc(peers, func(first, second *testbed.Peer) int { return ranks[second.ID] - ranks[first.ID] })
	return peers
}

func (s *scheduler) releaseTargets(active *fault) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if active.isNetwork {
		s.isNetworkFaulty = false
		return
	}
	for _, peer := range active.peers {
		s.isBusy[peer] = active.hasRetiredPeers
		if active.losesDisk {
			s.unrepairedLosses[peer] = s.history.getNow()
		}
	}
}

// pollGroups keeps the list of witnesses current, and notices when no group depends on a damaged replica any more.
func (s *scheduler) pollGroups(ctx context.Context) {
	for ; ctx.Err() == nil; sleepFor(ctx, groupPollPause) {
		startedAt := s.history.getNow()
		groups, err := queryRows[groupReport](ctx, s.experiment, "groups", "--reply-timeout", "2s")
		if err != nil {
			continue
		}
		s.mutex.Lock()
		s.groups = groups
		for peer, restartedAt := range s.unrepairedLosses {
			isAffected := func(group groupReport) bool {
				return !group.HasMajority || slices.Contains(group.Witnesses, peer.ID) && group.ReachableVoterCount < len(group.Witnesses)
			}
			// A leader counts a voter as reachable for some time after its last message.
			if restartedAt != 0 && startedAt > restartedAt+6*time.Second && !slices.ContainsFunc(groups, isAffected) {
				delete(s.unrepairedLosses, peer)
			}
		}
		s.mutex.Unlock()
	}
}
