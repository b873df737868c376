package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"custody/internal/base/concurrency"
)

// runWorkload is the run phase. It begins and ends at the bounds of Intervals.
func (b *benchmark) runWorkload(ctx context.Context) error {
	workload := newTraffic(b)
	var err error
	if b.HotReadRate > 0 {
		workload.hot, err = b.openHotDocument(ctx)
		defer workload.hot.close()
	}
	if err != nil {
		return err
	}
	if !b.hasHomes() {
		return b.sampleWorkload(ctx, workload)
	}
	peers := b.local.GetPeers()
	workload.links, err = b.startLinkMeter(ctx)
	defer workload.links.close()
	if err != nil {
		return err
	}
	err = b.sampleWorkload(ctx, workload)
	b.result.Links = workload.links.describeLinks(peers)
	return err
}

func (b *benchmark) hasHomes() bool { return b.local != nil && b.local.Homes != nil }

func (b *benchmark) sampleWorkload(ctx context.Context, workload *traffic) error {
	plannedStart := roundUp(cmp.Or(b.Start, time.Now()), b.SamplingPeriod)
	measuredFrom := roundUp(plannedStart.Add(b.Warmup), b.SamplingPeriod)
	// A shard that is late misses some Intervals, but ends with the others.
	start := plannedStart
	if now := time.Now(); now.After(start) {
		start = roundUp(now, b.SamplingPeriod)
	}
	if err := concurrency.SleepUntil(ctx, start); err != nil {
		return err
	}
	schedule, endSchedule := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	tasks.Go(func() { workload.generateOperations(ctx, schedule) })
	var hasScenarioEnded atomic.Bool
	tasks.Go(func() {
		if b.Scenario != "" && concurrency.SleepUntil(schedule, measuredFrom) == nil {
			runScenario(schedule, workload)
			hasScenarioEnded.Store(true)
		}
	})
	counters := newSampler(b.admin, b.Shard)
	counters.fillInterval(ctx, &Interval{Length: b.SamplingPeriod})
	var err error
	for ; err == nil && schedule.Err() == nil; start = start.Add(b.SamplingPeriod) {
		interval := Interval{Start: start.UTC(), Length: b.SamplingPeriod, IsWarmup: start.Before(measuredFrom), ShardCount: 1}
		if concurrency.SleepUntil(ctx, interval.getEnd()) != nil {
			break
		}
		if hasScenarioEnded.Load() || b.Scenario == "" && interval.getEnd().Sub(measuredFrom) >= b.Duration {
			endSchedule()
		}
		workload.moveOperations(&interval.Flows)
		if workload.links != nil {
			workload.links.moveFlows(&interval.Flows)
		}
		counters.fillInterval(ctx, &interval)
		err = workload.recordInterval(interval, measuredFrom)
	}
	endSchedule()
	tasks.Wait()
	// The operations that were still in flight are the slowest, so they must count.
	workload.reads.moveOperations(b.result.Intervals, true)
	if count := len(b.result.Intervals); count > 0 {
		workload.moveOperations(&b.result.Intervals[count-1].Flows)
	}
	return errors.Join(err, ctx.Err())
}

func (t *traffic) recordInterval(interval Interval, measuredFrom time.Time) error {
	t.updateResult(func(result *Result) {
		result.Intervals = append(result.Intervals, interval)
		t.reads.moveOperations(result.Intervals, false)
		interval = result.Intervals[len(result.Intervals)-1]
	})
	summary := summarizeIntervals("", []Interval{interval}, &t.result)
	t.ReportProgress("%+5.0f s: %.0f handoffs/s, longest hold duration %.1f s, %.0f reads/s with p99 %.1f ms, %d groups without a majority",
		interval.getEnd().Sub(measuredFrom).Seconds(), summary.RawHandoffRate, summary.LongestHoldDuration,
		summary.Reads.AnsweredRate, summary.Reads.P99, summary.MaxGroupsWithoutMajority)
	if t.local != nil && t.local.CheckNetwork() != nil {
		return fmt.Errorf("the simulated network failed: raise 'ulimit -n', or use fewer peers or the packet filter: %w", t.local.CheckNetwork())
	}
	return t.saveResult()
}

// moveOperations adds the writes and the series that have returned since the previous call.
func (t *traffic) moveOperations(flows *Flows) {
	flows.Writes.addTotals(t.writes.takeOperations())
	for name, counter := range t.series {
		flows.addSeries(name, counter.takeOperations())
	}
}

// roundUp returns the first multiple of period that is not before instant.
func roundUp(instant time.Time, period time.Duration) time.Time {
	return instant.Add(period - 1).Truncate(period)
}
