package simulator

import (
	"flag"
	"io"
	"maps"
	"os"
	"slices"
	"testing"
	"testing/cryptotest"
	"time"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestSeeds and TestRecoverySeeds")
	seedCount = flag.Uint64("seed-count", 1000, "number of seeds of each of them; -short runs a twentieth")
	isTraced  = flag.Bool("trace-events", false, "print every fault, commit and message")
)

func getTraceOutput() io.Writer {
	if *isTraced {
		return os.Stdout
	}
	return nil
}

func runSeed(t *testing.T, seed uint64) Result {
	cryptotest.SetGlobalRandom(t, seed)
	return Run(seed, getTraceOutput())
}

func TestSeeds(t *testing.T) { runSeeds(t, runSeed) }

func runSeeds(t *testing.T, run func(*testing.T, uint64) Result) {
	count := *seedCount
	if testing.Short() {
		count = max(1, count/20)
	}
	totals, simulatedTime := map[string]int{}, time.Duration(0)
	for seed := *firstSeed; seed < *firstSeed+count && !t.Failed(); seed++ {
		result := run(t, seed)
		if result.Err != nil {
			t.Errorf("seed %d: %v\nreproduce with: go test ./test/simulator -run %s -first-seed %d -seed-count 1 -trace-events", seed, result.Err, t.Name(), seed)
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
	hashes := map[uint64]bool{}
	for seed := range uint64(40) {
		first, second := runSeed(t, seed), runSeed(t, seed)
		if first.TraceHash != second.TraceHash || hashes[first.TraceHash] {
			t.Errorf("seed %d gave trace hashes %x and %x, expected one that no other seed gave", seed, first.TraceHash, second.TraceHash)
		}
		hashes[first.TraceHash] = true
	}
}
