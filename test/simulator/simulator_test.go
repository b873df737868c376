package simulator

import (
	"flag"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"custody/test/testpriority"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestSeeds and TestRecoverySeeds")
	seedCount = flag.Uint64("seed-count", 1000, "number of seeds of each of them; -short runs a twentieth")
	isTraced  = flag.Bool("trace-events", false, "print every fault, commit and message")
)

func TestMain(m *testing.M) {
	// A run has a small heap and much short-lived garbage.
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(400)
	}
	// acquireCore limits the load. With the default of one test per core, a long test could start last.
	if err := flag.Set("test.parallel", "1000"); err != nil {
		panic(err)
	}
	testpriority.LowerPriority()
	m.Run()
}

func getTraceOutput() io.Writer {
	if *isTraced {
		return os.Stdout
	}
	return nil
}

func runSeed(seed uint64) Result { return Run(seed, getTraceOutput()) }

func TestSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runSeed)
}

// seedSlots bounds the random seeds that run or wait for a core. The scripts, which cannot be divided, therefore end first.
var seedSlots = make(chan struct{}, runtime.GOMAXPROCS(0))

// runSeeds runs the seeds on all cores, and starts no further seed after a failure.
func runSeeds(t *testing.T, run func(seed uint64) Result) {
	count, workerCount := *seedCount, runtime.GOMAXPROCS(0)
	if testing.Short() {
		count = max(1, count/20)
	}
	if *isTraced {
		workerCount = 1
	}
	results := make([]Result, count)
	var startedCount atomic.Uint64
	var hasFailed atomic.Bool
	runNextSeed := func() (hasRun bool) {
		seedSlots <- struct{}{}
		defer func() { <-seedSlots }()
		index := startedCount.Add(1) - 1
		if index >= count || hasFailed.Load() {
			return false
		}
		if results[index] = run(*firstSeed + index); results[index].Err != nil {
			hasFailed.Store(true)
		}
		return true
	}
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for runNextSeed() {
			}
		})
	}
	workers.Wait()
	reportResults(t, results)
}

func reportResults(t *testing.T, results []Result) {
	totals, simulatedTime := map[string]int{}, time.Duration(0)
	for index, result := range results {
		if seed := *firstSeed + uint64(index); result.Err != nil {
			t.Fatalf("seed %d: %v\nreproduce with: go test ./test/simulator -run %s -first-seed %d -seed-count 1 -trace-events", seed, result.Err, t.Name(), seed)
		}
		for name, occurrenceCount := range result.Counts {
			totals[name] += occurrenceCount
		}
		totals["seed"]++
		totals["event"] += int(result.EventCount)
		simulatedTime += result.SimulatedTime
	}
	totals["simulated second"] = int(simulatedTime.Seconds())
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("total %s: %d", name, totals[name])
	}
}

func TestSeedReproducesItsRun(t *testing.T) {
	t.Parallel()
	hashes := map[uint64]bool{}
	for seed := range uint64(40) {
		first, second := runSeed(seed), runSeed(seed)
		if first.TraceHash != second.TraceHash || hashes[first.TraceHash] {
			t.Errorf("seed %d gave trace hashes %x and %x, expected one that no other seed gave", seed, first.TraceHash, second.TraceHash)
		}
		hashes[first.TraceHash] = true
	}
}
