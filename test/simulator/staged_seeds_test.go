package simulator

import (
	"testing"
	"time"

	"custody/test/simulator/simnet"
)

// These campaigns have staged stores beside faults that the others inject only without parity.

func TestParitySeedsWithConnections(t *testing.T) {
	runParitySeeds(t, 20, func(world *simnet.World) shape {
		world.ModelsConnections = true
		return drawShape(world)
	}, runRandomFaults)
}

func TestParityPowerFailureSeeds(t *testing.T) {
	runParitySeeds(t, 20, drawRecoveryShape, runPowerFailure)
}

// Stores are pending while their group begins to stage them.
func TestParityRaiseSeeds(t *testing.T) {
	runParitySeeds(t, 20, drawBaseShape, func(c *cluster) {
		c.expectsRepairs = false // The order may be lost, and the base format has no parity.
		runRaiseScenario(c)
	})
}

// Parity is turned off beside staged stores, and on again beside stores that are not staged.
func TestParitySwitchSeeds(t *testing.T) {
	runParitySeeds(t, 20, drawShape, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		load, faults := c.startWorkload(time.Second), c.startFaults(8*time.Second)
		for _, isOn := range []bool{false, true, false, true} {
			c.RunFor(c.DrawDuration(0, 15*time.Second))
			c.orderParity(isOn)
		}
		c.RunFor(c.DrawDuration(0, 15*time.Second))
		faults.stopFaults()
		load.stopWorkload()
		c.orderParity(true) // The last order may have been lost with its peer.
		c.checkConvergence()
	})
}

func TestParityCombinedRecoveryFaultSeeds(t *testing.T) {
	runParitySeeds(t, 20, drawSleepingWitnessShape, runCombinedScenario)
}

func TestParityInterruptedRecoverySeeds(t *testing.T) {
	runParitySeeds(t, 20, drawSleepingWitnessShape, runInterruptedScenario)
}
