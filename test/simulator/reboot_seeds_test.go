package simulator

import (
	"testing"
	"time"
)

// TestPowerFailureSeeds cuts the power of every host under load. One witness loses its disk, so the others wait for a recovery,
// or race it if they can resume beside a silent voter.
func TestPowerFailureSeeds(t *testing.T) {
	t.Parallel()
	const seedDivisor = 4
	runSeeds(t, func(seed uint64) Result {
		if (seed-*firstSeed)%seedDivisor != 0 {
			return Result{}
		}
		return runScenario(seed, getTraceOutput(), drawRecoveryShape, runPowerFailure)
	})
}

func runPowerFailure(c *cluster) {
	c.loadObjects(smallObjectSize)
	c.waitForTrustedReplicas()
	load := c.startWorkload(8 * time.Second >> c.Random.IntN(4))
	s := &recoveryScenario{injector: &injector{cluster: c, keepsDisks: true, isStopped: true}, group: c.oracle.groups[0]}
	c.RunFor(c.DrawDuration(0, 20*time.Second))
	witnesses := c.listWitnesses()
	c.Random.Shuffle(len(witnesses), func(left, right int) { witnesses[left], witnesses[right] = witnesses[right], witnesses[left] })
	if c.DrawChance(0.5) {
		witnesses[1].crashPeer(false)
		c.RunFor(c.DrawDuration(0, 15*time.Second))
	}
	s.runUntilStep(allSteps[c.Random.IntN(len(allSteps))])
	c.assertNoError(c.history.checkLinearizable(c.objects))
	s.lostGeneration = s.group.position.GetGeneration()
	for _, h := range c.hosts {
		h.cutPower()
	}
	if witnesses[0].hasFixedAddress {
		witnesses[0].disk.restoreImage(diskImage{})
	} else {
		s.destroyWitness(witnesses[0])
	}
	c.startPeersExcept()
	hasResumed := func() bool { return s.isMajorityLost() && !c.isWitness(witnesses[0], 0) && c.checkGroups() == nil }
	for deadline := c.GetNow() + recoveryTimeout; !s.isRecovered() && !hasResumed(); c.RunFor(time.Second) {
		c.assertTrue(c.GetNow() < deadline, "the recovery has not finished after %s; route %+v", recoveryTimeout, s.group.route)
		s.runAdministrator()
	}
	restartHistory := func() {} // A group that has resumed by itself must have lost nothing.
	if !hasResumed() {
		restartHistory = s.markHistory()
	}
	c.RunFor(c.DrawDuration(0, 10*time.Second))
	load.stopWorkload()
	restartHistory()
	c.checkConvergence()
	c.discardKeptVersions()
}
