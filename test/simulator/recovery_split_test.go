package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/core/recovery"
)

// The former witnesses all confirm each other's route, as those of a healthy group do beside a forged one.
func TestRunningMajorityYieldsToAGenerationThatBeganDuringASplit(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		former := c.listWitnesses()
		removeCut := c.isolateHosts(former...)
		c.startRecovery(c.findRunningHost(former...), recovery.Options{AcceptsStale: true, AcceptsLoss: true}).requireThrough(recovery.StepFinish)
		removeCut()
		c.waitForCondition(5*time.Minute, "no peer has a replica of the former generation", func() bool {
			return !slices.ContainsFunc(former, func(h *host) bool {
				replica := h.node.Witness.GetReplica(0)
				return replica != nil && replica.GetStateMachine().GetApplied().GetGeneration() == 0
			})
		})
		c.resumeRecovery(c.findRunningHost())
		c.assertFirstObjectIs(1)
	})
}
