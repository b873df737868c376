package simulator

import (
	"io"
	"runtime"
	"time"

	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

// Result describes one finished run.
type Result struct {
	// Err is the first violation or panic, or nil.
	Err           error
	TraceHash     uint64
	EventCount    uint64
	SimulatedTime time.Duration
	// Counts tells how often each fault, commit and client result occurred.
	Counts map[string]int
}

// Run simulates a small archive whose shape, workload and faults are drawn from seed.
// It loads objects, injects faults under load, ends them, and checks convergence. trace may be nil.
func Run(seed uint64, trace io.Writer) Result {
	return runScenario(seed, trace, drawShape, runRandomFaults)
}

// RunWithConnections is Run on a network with simnet.World.ModelsConnections.
func RunWithConnections(seed uint64, trace io.Writer) Result {
	return runScenario(seed, trace, func(world *simnet.World) shape {
		world.ModelsConnections = true
		return drawShape(world)
	}, runRandomFaults)
}

func runRandomFaults(c *cluster) {
	c.loadObjects(smallObjectSize)
	load := c.startWorkload(8 * time.Second >> c.Random.IntN(3))
	faults := c.startFaults(8 * time.Second >> c.Random.IntN(3))
	c.RunFor(c.DrawDuration(15*time.Second, 75*time.Second))
	faults.stopFaults()
	load.stopWorkload()
	c.checkConvergence()
}

func drawShape(world *simnet.World) shape {
	world.Conditions.MaxLatency = 160 * time.Millisecond >> world.Random.IntN(6)
	witnessCount := []int{3, 3, 5, 5, 5}[world.Random.IntN(5)]
	size := shape{
		// The minimum is witnessCount + 2, and one peer may stay in danger.
		peerCount: witnessCount + 3 + world.Random.IntN(4), witnessCount: witnessCount, groupCount: 1 + world.Random.IntN(2),
		objectCount: 2 + world.Random.IntN(7), clientCount: 2 + world.Random.IntN(2), epoch: world.DrawDuration(4*time.Second, 16*time.Second),
		unusedGroupCount: []int{0, 100, 300}[world.Random.IntN(3)],
	}
	if world.DrawChance(0.05) {
		size.groupCount, size.objectCount, size.namePadding = 1, 24, protocol.MaxSealedNameSize-32
	}
	return size
}

// coreSlots admits one run for each core, in the order of arrival. A long run therefore has a whole core, however many tests are waiting.
var coreSlots = make(chan struct{}, runtime.GOMAXPROCS(0))

func acquireCore() (release func()) {
	coreSlots <- struct{}{}
	return func() { <-coreSlots }
}

func runScenario(seed uint64, trace io.Writer, getShape func(*simnet.World) shape, script func(*cluster)) (result Result) {
	defer acquireCore()()
	world := simnet.NewWorld(seed)
	if trace != nil {
		enableTrace(world, trace)
	}
	result.Err = catchFailure(func() {
		c := newCluster(world, getShape(world))
		result.Counts = c.counts
		script(c)
	})
	result.TraceHash, result.EventCount, result.SimulatedTime = world.GetTraceHash(), world.GetEventCount(), world.GetNow()
	return result
}
