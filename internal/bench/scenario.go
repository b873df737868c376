package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"custody/internal/base/concurrency"
	"custody/internal/bench/testbed"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
)

// ScenarioName selects the faults that the run phase injects into a local archive.
type ScenarioName string

// The scenarios.
const (
	ScenarioStorm       ScenarioName = "storm"
	ScenarioEvacuation  ScenarioName = "evacuation"
	ScenarioChurn       ScenarioName = "churn"
	ScenarioLeaderKill  ScenarioName = "leader-kill"
	ScenarioSplit       ScenarioName = "split"
	ScenarioStaleHolder ScenarioName = "stale-holder"

	ScenarioPermanentChurn ScenarioName = "permanent-churn"
	ScenarioRaid           ScenarioName = "raid"
	ScenarioDailyCycle     ScenarioName = "daily-cycle"
	ScenarioNight          ScenarioName = "night"
	ScenarioParityCost     ScenarioName = "parity-cost"
	ScenarioLonePuts       ScenarioName = "lone-puts"

	ScenarioSparse ScenarioName = "sparse"
)

// recoveryTimeout bounds a wait for something that should take seconds.
const recoveryTimeout = 5 * time.Minute

type scenarioDefinition struct {
	run           func(*scenario, context.Context) error
	cutsLinks     bool
	limitsLinks   bool
	expectsFaults bool
	destroysPeers bool
	// readsUniformly is for a share of answered reads, which the holders of a few popular documents would otherwise decide.
	readsUniformly bool
}

var scenarios = map[ScenarioName]scenarioDefinition{
	ScenarioStorm:       {run: (*scenario).runStorm},
	ScenarioEvacuation:  {run: (*scenario).runEvacuation, limitsLinks: true, expectsFaults: true},
	ScenarioChurn:       {run: (*scenario).runChurn, expectsFaults: true},
	ScenarioLeaderKill:  {run: (*scenario).runLeaderKill, expectsFaults: true},
	ScenarioSplit:       {run: (*scenario).runSplit, cutsLinks: true, expectsFaults: true},
	ScenarioStaleHolder: {run: (*scenario).runStaleHolder, cutsLinks: true, expectsFaults: true},

	ScenarioPermanentChurn: {run: (*scenario).runPermanentChurn, expectsFaults: true, destroysPeers: true, readsUniformly: true},
	ScenarioRaid:           {run: (*scenario).runRaid, expectsFaults: true, destroysPeers: true, readsUniformly: true},
	ScenarioDailyCycle:     {run: (*scenario).runDailyCycle, expectsFaults: true, readsUniformly: true},
	ScenarioNight:          {run: (*scenario).runNight, expectsFaults: true, readsUniformly: true},
	ScenarioParityCost:     {run: (*scenario).runParityCost},
	ScenarioLonePuts:       {run: (*scenario).runLonePuts},

	ScenarioSparse: {run: (*scenario).runSparse, readsUniformly: true},
}

// ListScenarios returns the names in sorted order.
func ListScenarios() []ScenarioName { return slices.Sorted(maps.Keys(scenarios)) }

// GetDefaultDuration returns the Config.Duration that suits a scenario, or a run without one.
func (n ScenarioName) GetDefaultDuration(epoch time.Duration) time.Duration {
	switch n {
	case ScenarioSplit:
		return epoch + protocol.GracePeriod + 10*time.Second // Long enough for an object to become overdue.
	case ScenarioChurn, ScenarioPermanentChurn:
		return 4 * time.Minute
	case ScenarioDailyCycle:
		return 10 * time.Minute // Witness repair takes 30 s at any epoch, so a much shorter day would cost groups their majority.
	case ScenarioNight:
		return max(6*epoch, 4*time.Minute)
	case ScenarioParityCost:
		return 6 * epoch // Every parity object moves once.
	case ScenarioSparse:
		return epoch
	default:
		return 30 * time.Second
	}
}

// scenario is the state of one run of a scenario.
type scenario struct {
	*traffic
	random     *rand.Rand
	sleptPeers sync.Map // Its keys are PeerIDs.
}

// runScenario records the figures of the scenario, or its failure, in the result.
func runScenario(ctx context.Context, workload *traffic) {
	s := &scenario{traffic: workload, random: rand.New(rand.NewPCG(workload.Dataset.Seed, 0))}
	definition, startedAt := scenarios[s.Scenario], time.Now()
	err := definition.run(s, ctx)
	if err == nil {
		err = s.waitUntilNoneOverdue(ctx)
	}
	if !definition.destroysPeers {
		err = errors.Join(err, s.checkNoneRebuilt(ctx, startedAt))
	}
	if err != nil {
		s.updateResult(func(result *Result) {
			result.ScenarioFailures = append(result.ScenarioFailures, fmt.Sprintf("scenario %s: %v", s.Scenario, err))
		})
	}
}

func (s *scenario) addFigure(name string, value float64) {
	s.updateResult(func(result *Result) { result.Figures = append(result.Figures, Figure{Name: name, Value: value}) })
}

// measureStage runs stage as a named Range, and adds figures for its duration and for the reads that returned in it.
func (s *scenario) measureStage(name string, stage func() error) error {
	s.ReportProgress("%s begins", name)
	s.windowReads.takeOperations()
	start := time.Now()
	err := stage()
	end := time.Now()
	s.updateResult(func(result *Result) { result.Ranges = append(result.Ranges, Range{Name: name, Start: start, End: end}) })
	if err != nil {
		return err
	}
	s.addFigure(name+"_seconds", end.Sub(start).Seconds())
	if reads := summarizeOperations(s.windowReads.takeOperations(), end.Sub(start).Seconds()); len(reads.Counts) > 0 {
		s.addFigure(name+"_read_p99_milliseconds", reads.P99)
		s.addFigure(name+"_reads_answered_percent", reads.AnsweredPercent)
	}
	return nil
}

// drawPeers returns count distinct running peers.
func (s *scenario) drawPeers(count int) []*testbed.Peer {
	peers := slices.DeleteFunc(s.local.GetPeers(), func(peer *testbed.Peer) bool { return !peer.IsRunning() })
	s.random.Shuffle(len(peers), func(left, right int) { peers[left], peers[right] = peers[right], peers[left] })
	return peers[:min(count, len(peers))]
}

// waitForEach waits concurrently until check returns nil for every item, and returns the time since start that each took.
func waitForEach[Item any](
	ctx context.Context, start time.Time, timeout time.Duration, items []Item, check func(context.Context, Item) error,
) ([]time.Duration, error) {
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	durations, failures := make([]time.Duration, len(items)), make([]error, len(items))
	concurrency.VisitIndexes(ctx, len(items), len(items), func(index int) {
		failures[index] = testbed.WaitUntil(waitContext, func() error { return check(waitContext, items[index]) })
		durations[index] = time.Since(start)
	})
	return durations, errors.Join(ctx.Err(), cmp.Or(failures...))
}

// waitForRecovery waits until check returns nil.
func waitForRecovery(ctx context.Context, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	return testbed.WaitUntil(ctx, func() error { return check(ctx) })
}

// waitUntilNoneOverdue checks that rotation catches up once the faults have ended.
func (s *scenario) waitUntilNoneOverdue(ctx context.Context) error {
	return s.waitForEveryGroup(ctx, func(group admin.Group) error {
		if group.OverdueCount > 0 {
			return fmt.Errorf("group %d still has %d overdue objects", group.ID, group.OverdueCount)
		}
		return nil
	})
}

// waitForEveryGroup waits until one sweep finds that every group answers and satisfies check.
func (s *scenario) waitForEveryGroup(ctx context.Context, check func(admin.Group) error) error {
	return waitForRecovery(ctx, func(ctx context.Context) error {
		groups, err := s.admin.ListGroups(ctx)
		for index := 0; err == nil && index < len(groups); index++ {
			if !groups[index].HasMajority {
				return fmt.Errorf("group %d has no majority", groups[index].ID)
			}
			err = check(groups[index])
		}
		return err
	})
}
