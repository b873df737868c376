package simulator

import (
	"testing"
	"time"

	"custody/internal/core/recovery"
	"custody/internal/protocol"
)

// holdWitnessPolls delays the requests whose replies congest a slow downlink, and those that would queue behind them.
func (c *cluster) holdWitnessPolls() (deliverHeld func()) {
	return c.holdMessages(func(from, to *host, _ protocol.Message) bool { return from == nil && to != nil && c.isWitness(to, 0) })
}

func TestGroupWhoseVotersAnswerOnlyThePingIsNotRebuilt(t *testing.T) {
	t.Parallel()
	size := threeVoterShape
	size.peerCount = 9
	runScript(t, size, func(c *cluster) {
		c.RunFor(5 * time.Second)
		run := c.startRecovery(c.findRunningHost(), recovery.Options{AcceptsStale: true}).requireThrough(recovery.StepDiscover)
		c.holdWitnessPolls()
		run.runThrough(recovery.StepPlan)
		result := run.getResult()
		c.assertTrue(result.Err != nil && len(result.UnreachableWitnesses) == 0, "the result is %+v, expected a refusal without unreachable witnesses", result)
	})
}

func TestPollOfManyGroupsWaitsForSlowReplies(t *testing.T) {
	t.Parallel()
	size := threeVoterShape
	size.peerCount, size.unusedGroupCount = 9, 255
	runScript(t, size, func(c *cluster) {
		c.RunFor(5 * time.Second)
		c.destroyWitnesses(c.getLeader())
		run := c.startRecovery(c.findRunningHost(), recovery.Options{})
		config := recovery.Config{Reactor: run.process.Reactor, Table: run.table, Router: run.router, ReplyTimeout: administratorTimeout}
		run.Run = recovery.NewRun(config, c.archive.ListGroupIDs(), recovery.Options{IsDryRun: true})
		run.requireThrough(recovery.StepDiscover)
		deliverPolls := c.holdWitnessPolls()
		run.startStep()
		c.RunFor(2 * administratorTimeout)
		c.passMessages()
		deliverPolls()
		run.waitForStepEnd()
		result := run.requireThrough(recovery.StepPlan).getResult()
		c.assertTrue(len(result.Survivors) == 1 && len(result.UnreachableWitnesses) == 0, "the result is %+v, expected one survivor", result)
	})
}

func TestFailedPollIsRepeated(t *testing.T) {
	t.Parallel()
	size := threeVoterShape
	size.peerCount = 9
	runScript(t, size, func(c *cluster) {
		c.RunFor(5 * time.Second)
		c.destroyWitnesses(c.getLeader())
		run := c.startRecovery(c.findRunningHost(), recovery.Options{}).requireThrough(recovery.StepDiscover)
		c.holdWitnessPolls()
		c.Schedule(time.Second, c.passMessages)
		result := run.requireThrough(recovery.StepPlan).getResult()
		c.assertTrue(len(result.Survivors) == 1 && len(result.UnreachableWitnesses) == 0, "the result is %+v, expected one survivor", result)
	})
}
