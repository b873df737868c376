package simulator

import (
	"testing"
	"time"

	"custody/test/simulator/simnet"
)

// runParitySeeds runs a scenario of random faults with parity on, and with enough peers and documents for several stripes.
// A run has about five times the objects and transfers of one without parity, so only every seedDivisor-th seed runs.
func runParitySeeds(t *testing.T, seedDivisor uint64, getShape func(*simnet.World) shape, scenario func(*cluster)) {
	t.Parallel()
	runSeeds(t, func(seed uint64) Result {
		if (seed-*firstSeed)%seedDivisor != 0 {
			return Result{}
		}
		return runScenario(seed, getTraceOutput(), func(world *simnet.World) shape {
			size := getShape(world)
			size.Parity, size.expectsRepairs, size.namePadding = true, true, 0
			size.peerCount, size.objectCount = size.peerCount+4+world.Random.IntN(6), 2+world.Random.IntN(18)
			return size
		}, func(c *cluster) {
			// Many faults outlast this delay, so that holders return beside and after the rebuilds of their documents.
			c.orderRebuildDelay(c.DrawDuration(c.epoch, 40*time.Second))
			scenario(c)
		})
	})
}

func TestParitySeeds(t *testing.T) { runParitySeeds(t, 3, drawShape, runRandomFaults) }

func TestParityRecoverySeeds(t *testing.T) {
	runParitySeeds(t, 7, drawRecoveryShape, runRecoveryScenario)
}

func TestParityRevocationSeeds(t *testing.T) {
	runParitySeeds(t, 15, drawRevocationShape, func(c *cluster) { runRevocationScenario(c, c.DrawChance(0.5)) })
}

// Rebuilds race the rescues of the same documents.
func TestParityRescueSeeds(t *testing.T) { runParitySeeds(t, 15, drawShape, runRescueScenario) }

// Derivations and the handoffs of parity must delay no document beyond P5's limit.
func TestParityLastingFaultSeeds(t *testing.T) { runParitySeeds(t, 50, drawShape, runLastingFaults) }

// Deletes beside holders that are away find the stripes that have few spare shards.
func TestParityDeleteSeeds(t *testing.T) {
	runParitySeeds(t, 7, drawRecoveryShape, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		c.waitUntil(time.Minute, c.checkRepairs)
		absent := c.drawHolders(1 + c.Random.IntN((c.peerCount-c.witnessCount)/2))
		for _, h := range absent {
			h.crashPeer(c.DrawChance(0.5))
		}
		c.RunFor(c.DrawDuration(0, 30*time.Second))
		deleted := c.objects[:c.Random.IntN(len(c.objects))]
		c.runOperations(len(deleted), func(cl *client, index int, done func()) { cl.deleteObject(deleted[index], false, done) })
		c.RunFor(c.DrawDuration(0, 30*time.Second))
		for _, h := range absent {
			h.startPeer()
		}
		c.checkConvergence()
	})
}
