package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"custody/internal/base/concurrency"
	"custody/internal/bench/testbed"
	"custody/internal/protocol"
)

// signalEvent is the moment, counted from the start of a stage, at which a peer falls asleep or wakes up.
// A sleeping peer is frozen, so it gives no notice and refuses no connection, like a suspended laptop.
type signalEvent struct {
	offset time.Duration
	peer   *testbed.Peer
	signal os.Signal
}

// runDailyCycle lets every peer sleep for a fifth of Duration, one after the other, so that a fifth of them is away at any time.
// The first fifth falls asleep before the measured stage.
func (s *scenario) runDailyCycle(ctx context.Context) error {
	peers := s.drawPeers(len(s.local.GetPeers()))
	period, sleepingCount := s.Duration/time.Duration(len(peers)), max(len(peers)/5, 1)
	events := planSleep(peers, period)
	for rank, peer := range peers[:len(peers)-sleepingCount] {
		events = append(events, signalEvent{period * time.Duration(rank+sleepingCount), peer, testbed.ResumeSignal})
	}
	return s.runAbsence(ctx, "day", events, period*time.Duration(sleepingCount-1), s.Duration)
}

// runNight lets a third of the peers fall asleep one after the other during Duration. They wake up after one further epoch and the grace period.
func (s *scenario) runNight(ctx context.Context) error {
	peers := s.drawPeers(max(len(s.local.GetPeers())/3, 1))
	end := s.Duration + s.admin.GetSettings().GetEpoch() + protocol.GracePeriod
	return s.runAbsence(ctx, "night", planSleep(peers, s.Duration/time.Duration(len(peers))), 0, end)
}

func planSleep(peers []*testbed.Peer, period time.Duration) (events []signalEvent) {
	for rank, peer := range peers {
		events = append(events, signalEvent{period * time.Duration(rank), peer, testbed.PauseSignal})
	}
	return events
}

// runAbsence sends the signals of events, measures the stage between the offsets start and end, and then wakes every peer.
// It fails if a document is overdue on a peer that has not slept.
func (s *scenario) runAbsence(ctx context.Context, stageName string, events []signalEvent, start, end time.Duration) error {
	if err := s.waitUntilProtected(ctx); err != nil {
		return err
	}
	s.resumeWrites()
	defer func() {
		for _, peer := range s.local.GetPeers() {
			_ = peer.SendSignal(testbed.ResumeSignal) // The audit reports a peer that has crashed.
		}
	}()
	slices.SortStableFunc(events, func(left, right signalEvent) int { return cmp.Compare(left.offset, right.offset) })
	startedAt := time.Now()
	sendSignalsUntil := func(offset time.Duration) error {
		for ; len(events) > 0 && events[0].offset <= offset; events = events[1:] {
			if err := concurrency.SleepUntil(ctx, startedAt.Add(events[0].offset)); err != nil {
				return err
			}
			s.sleptPeers.Store(events[0].peer.ID, true)
			if err := events[0].peer.SendSignal(events[0].signal); err != nil {
				return err
			}
		}
		return concurrency.SleepUntil(ctx, startedAt.Add(offset))
	}
	if err := sendSignalsUntil(start); err != nil {
		return err
	}
	watchContext, stopWatching := context.WithCancel(ctx)
	overdueCounts := make(chan int64)
	go func() { overdueCounts <- s.findMaxOverdueCount(watchContext) }()
	err := s.measureStage(stageName, func() error { return sendSignalsUntil(end) })
	stopWatching()
	overdueCount := <-overdueCounts
	s.addFigure(stageName+"_overdue_on_awake_peers_count", float64(overdueCount))
	if overdueCount > 0 {
		err = errors.Join(err, fmt.Errorf("%d documents were overdue on peers that had not slept", overdueCount))
	}
	return err
}

// findMaxOverdueCount samples the overdue documents of the peers that have not slept, until ctx ends.
// A group without a majority owes no handoff, so its documents count again only one grace period after it has answered.
func (s *scenario) findMaxOverdueCount(ctx context.Context) (maxCount int64) {
	countOverdue := func(load protocol.HolderLoad) int64 {
		if _, hasSlept := s.sleptPeers.Load(load.Holder); hasSlept {
			return 0
		}
		return load.OverdueCount
	}
	failedAt := make([]time.Time, s.admin.GetArchive().GroupCount)
	for concurrency.SleepFor(ctx, s.SamplingPeriod) == nil {
		statuses, _ := s.collectGroupStatuses(ctx) // The nil statuses show the failures.
		var count int64
		for id, status := range statuses {
			if status == nil {
				failedAt[id] = time.Now()
			} else if time.Since(failedAt[id]) > protocol.GracePeriod {
				count += sumHolderLoads(countOverdue, status)
			}
		}
		maxCount = max(maxCount, count)
	}
	return maxCount
}
