package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"custody/internal/base/concurrency"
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
	reads, writes operationCounter
	// windowReads counts the same reads as reads, and is taken by a Scenario instead of the sampler.
	windowReads operationCounter

	zipfMutex sync.Mutex
	zipf      *rand.Zipf
}

func newTraffic(b *benchmark) *traffic {
	random := rand.New(rand.NewPCG(b.Dataset.Seed, uint64(b.Shard.Index)))
	return &traffic{benchmark: b, zipf: rand.NewZipf(random, zipfExponent, 1, uint64(b.objectCount-1))}
}

// generateOperations starts operations until schedule ends, and returns when all have returned. ctx governs them.
func (t *traffic) generateOperations(ctx, schedule context.Context) {
	var generators sync.WaitGroup
	generators.Go(func() {
		t.runOpenLoop(schedule, t.ReadRate, func() (Verdict, error) { return t.readObject(ctx, t.drawIndex()) }, &t.reads, &t.windowReads)
	})
	t.runOpenLoop(schedule, t.WriteRate, func() (Verdict, error) { return t.overwriteObject(ctx) }, &t.writes)
	generators.Wait()
}

// runOpenLoop starts operation at a fixed rate, however long earlier ones take. totalRate is shared by all shards.
func (t *traffic) runOpenLoop(schedule context.Context, totalRate float64, operation func() (Verdict, error), counters ...*operationCounter) {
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
				t.measureOperation(scheduledAt, operation, counters...)
				<-inFlight
			})
		default:
			t.measureOperation(scheduledAt, func() (Verdict, error) { return VerdictNotSent, nil }, counters...)
		}
	}
}

// drawIndex avoids deleted objects, because "not found" is cheaper than a document.
func (t *traffic) drawIndex() (index int) {
	t.zipfMutex.Lock()
	defer t.zipfMutex.Unlock()
	for range maxDrawCount {
		index = t.Shard.getIndex(int(t.zipf.Uint64()))
		if _, isDeleted := t.oracle.getFloor(index); !isDeleted {
			break
		}
	}
	return index
}

// overwriteObject draws from the distribution of the reads, so that a stale answer is likely to be seen.
func (t *traffic) overwriteObject(ctx context.Context) (verdict Verdict, err error) {
	for range maxDrawCount {
		if verdict, err = t.writeObject(ctx, t.drawIndex(), false); !errors.Is(err, errWritePending) {
			break
		}
	}
	return verdict, err
}
