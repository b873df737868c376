package bench

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"custody/client"
	"custody/internal/base/concurrency"
	"custody/internal/protocol"
)

const (
	// zipfExponent gives the most popular of 100,000 objects 9% of the operations.
	zipfExponent = 1.01
	// maxInFlightCount bounds the reads, and the writes, that have not returned.
	maxInFlightCount = 32768
	// maxDrawCount bounds the draws that look for an object that is not deleted, or has no pending write.
	maxDrawCount = 20
)

// traffic is the open-loop workload of the run phase.
type traffic struct {
	*benchmark
	reads  intervalCounters
	writes operationCounter
	// windowReads counts the same reads as reads, and is taken by a Scenario instead of the sampler.
	windowReads operationCounter
	series      map[SeriesName]*operationCounter
	// evacuatedObjects is the set of objects that alerted peers held, while they evacuate.
	evacuatedObjects atomic.Pointer[map[protocol.ObjectID]bool]
	isHealed         atomic.Bool
	links            *linkMeter   // Nil without the home network.
	hot              *hotDocument // Nil without HotReadRate.

	// Each write holds writeGate for reading, and is omitted while a scenario holds it for writing.
	writeGate        sync.RWMutex
	protectionProbes chan struct{} // A semaphore.

	zipfMutex sync.Mutex
	zipf      *rand.Zipf
}

func newTraffic(b *benchmark) *traffic {
	random := rand.New(rand.NewPCG(b.Dataset.Seed, uint64(b.Shard.Index)))
	t := &traffic{benchmark: b, zipf: rand.NewZipf(random, zipfExponent, 1, uint64(b.objectCount-1)), series: map[SeriesName]*operationCounter{}}
	t.protectionProbes = make(chan struct{}, maxProtectionProbeCount)
	t.reads.counters = map[int64]*operationCounter{}
	for _, name := range allSeries {
		t.series[name] = new(operationCounter)
	}
	return t
}

// generateOperations starts operations until schedule ends, and returns when all have returned. ctx governs them.
func (t *traffic) generateOperations(ctx, schedule context.Context) {
	var generators sync.WaitGroup
	startGenerator := func(totalRate float64, operation func(scheduledAt time.Time), counters ...*operationCounter) {
		generators.Go(func() {
			t.runOpenLoop(schedule, totalRate, operation, func(time.Time) []*operationCounter { return counters })
		})
	}
	generators.Go(func() {
		t.runOpenLoop(schedule, t.ReadRate, func(scheduledAt time.Time) { t.measureRead(ctx, scheduledAt) }, t.listReadCounters)
	})
	startGenerator(t.WriteRate, func(scheduledAt time.Time) { t.measureWrite(ctx, schedule, scheduledAt) }, &t.writes)
	startGenerator(t.HotReadRate*float64(t.Shard.Count), func(scheduledAt time.Time) { t.readHotDocument(ctx, scheduledAt) }, t.series[SeriesHotRead])
	if t.links != nil && t.ReadRate > 0 {
		startGenerator(probeRate, func(time.Time) { t.probeNewHolder(ctx) })
		startGenerator(probeRate, func(time.Time) { t.probeOneOffGet(ctx) })
	}
	generators.Wait()
}

// runOpenLoop starts operation at a fixed rate, however long earlier ones take. totalRate is shared by all shards.
// The result of listCounters counts the operations that it omits because too many are in flight.
func (t *traffic) runOpenLoop(schedule context.Context, totalRate float64, operation func(scheduledAt time.Time), listCounters func(scheduledAt time.Time) []*operationCounter) {
	if totalRate == 0 {
		return
	}
	var operations sync.WaitGroup
	defer operations.Wait()
	inFlight := make(chan struct{}, maxInFlightCount)
	period := float64(time.Second) * float64(t.Shard.Count) / totalRate
	start := time.Now().Add(time.Duration(period * rand.Float64()))
	for number := 0.0; ; number++ {
		scheduledAt := start.Add(time.Duration(number * period))
		if concurrency.SleepUntil(schedule, scheduledAt) != nil {
			return
		}
		select {
		case inFlight <- struct{}{}:
			operations.Go(func() {
				operation(scheduledAt)
				<-inFlight
			})
		default:
			t.recordResult(operationResult{verdict: VerdictNotSent}, listCounters(scheduledAt)...)
		}
	}
}

func (t *traffic) listReadCounters(scheduledAt time.Time) []*operationCounter {
	return []*operationCounter{t.reads.getCounter(scheduledAt.Truncate(t.SamplingPeriod)), &t.windowReads}
}

// measureRead runs one read of the workload, and on the home network its reference too.
func (t *traffic) measureRead(ctx context.Context, scheduledAt time.Time) {
	index, counters := t.drawIndex(), t.listReadCounters(scheduledAt)
	if scenarios[t.Scenario].readsUniformly {
		index = t.drawUniformIndex()
	}
	if t.links != nil {
		var reference sync.WaitGroup
		defer reference.Wait()
		reference.Go(func() { t.measurePlainGet(ctx, index) })
	}
	if isEvacuated := t.evacuatedObjects.Load(); isEvacuated != nil && !(*isEvacuated)[t.client.GetObjectID(t.Dataset.GetName(index))] {
		counters = append(counters, t.series[SeriesNotEvacuatedRead])
	}
	if t.isHealed.Load() {
		counters = append(counters, t.series[SeriesReadAfterHeal])
	}
	var reader *client.Reader
	open := func(name string) (_ io.ReadCloser, err error) {
		reader, err = t.client.Get(ctx, name, client.GetOptions{})
		if err == nil {
			t.series[SeriesFirstByte].recordOperation(VerdictAnswered, time.Since(scheduledAt))
		}
		return reader, err
	}
	result := runOperation(scheduledAt, func() (Verdict, error) { return t.readObjectWith(index, open) })
	switch {
	case result.verdict != VerdictAnswered || reader == nil:
	case reader.HasDecoded():
		counters = append(counters, t.series[SeriesDecodedRead])
	default:
		counters = append(counters, t.series[SeriesDirectRead])
	}
	t.recordResult(result, counters...)
}

func (t *traffic) drawIndex() int {
	t.zipfMutex.Lock()
	defer t.zipfMutex.Unlock()
	return t.drawLiveIndex(func() int { return int(t.zipf.Uint64()) })
}

func (t *traffic) drawUniformIndex() int {
	return t.drawLiveIndex(func() int { return rand.IntN(t.objectCount) })
}

// drawLiveIndex avoids deleted objects, because "not found" is cheaper than a document.
func (t *traffic) drawLiveIndex(drawRank func() int) (index int) {
	for range maxDrawCount {
		index = t.Shard.getIndex(drawRank())
		if _, isDeleted := t.oracle.getFloor(index); !isDeleted && (t.hot == nil || index != t.hot.index) {
			break
		}
	}
	return index
}

// pauseWrites returns once no write is in progress.
func (t *traffic) pauseWrites() { t.writeGate.Lock() }

func (t *traffic) resumeWrites() { t.writeGate.Unlock() }

// measureWrite runs one overwrite of the workload. It draws from the distribution of the reads, so that a stale answer is likely to be seen.
func (t *traffic) measureWrite(ctx, schedule context.Context, scheduledAt time.Time) {
	if !t.writeGate.TryRLock() {
		return
	}
	var index int
	result := runOperation(scheduledAt, func() (verdict Verdict, err error) {
		for range maxDrawCount {
			index = t.drawIndex()
			if verdict, err = t.writeObject(ctx, index, false); !errors.Is(err, errWritePending) {
				break
			}
		}
		return verdict, err
	})
	t.writeGate.RUnlock()
	t.recordResult(result, &t.writes)
	if result.verdict == VerdictAnswered && t.ReportsHolders {
		t.reportHolder(ctx, index)
	}
	if result.verdict == VerdictAnswered && t.client.UsesParity() {
		t.probeProtection(schedule, index)
	}
}
