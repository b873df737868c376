package simulator

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"custody/internal/protocol"
)

// planRecovery returns a run of recover-group that has polled the peers, and whether it may start a generation.
func (c *cluster) planRecovery() (run *recoveryRun, isPlanned bool) {
	run, isStarted := c.startRecoveryRun(c.findRunningHost())
	c.assertTrue(isStarted, "the administrator cannot reach a running peer")
	return run, run.planGeneration(run.pollReplicas())
}

func (c *cluster) requirePlan() *recoveryRun {
	run, isPlanned := c.planRecovery()
	c.assertTrue(isPlanned, "the administrator may not start a generation; plan %+v", run.plan)
	return run
}

// executePlan reports whether the planned recovery finished.
func (r *recoveryRun) executePlan() bool {
	if !r.claimGeneration() || !r.foundGeneration() {
		return false
	}
	r.gatherCandidates()
	return r.completeUninterrupted()
}

func (c *cluster) assertFirstObjectIsRefused() {
	c.assertResult(c.readFirstObject(), resultRefused)
	c.assertResult(c.storeFirstObject(), resultRefused)
	c.assertResult(c.deleteFirstObject(), resultRefused)
}

func TestRecoveryRefusesUntilEachPeerHasAnsweredOneRun(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		stale := c.getHolder(c.objects[0])
		stale.crashPeer(false)
		stored := c.assertResult(c.storeFirstObject(), resultOK)
		current := c.getHolder(c.objects[0])
		current.crashPeer(false)
		c.destroyWitnesses()
		stale.startPeer()
		c.assertTrue(!c.requirePlan().executePlan(), "the recovery finished without peer %s", current)
		c.assertFirstObjectIsRefused()

		stale.setState(protocol.PeerDanger)
		c.waitForCondition(time.Minute, "the adopted copy has left the peer in danger", stale.node.IsEmpty)
		stale.crashPeer(false)
		current.startPeer()
		c.resumeRecovery(current)
		c.assertFirstObjectIs(stored.value)
	})
}

func TestRecoveryDoesNotStartWhileWitnessesAreCutOff(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		witnesses := c.listWitnesses()
		c.isolateHosts(witnesses...)
		run, _ := c.startRecoveryRun(c.findRunningHost(witnesses...))
		c.assertTrue(!run.planGeneration(run.pollReplicas()), "the administrator may replace a living majority; plan %+v", run.plan)
	})
}

func TestConcurrentRecoveriesFoundOneGeneration(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		c.destroyWitnesses()
		first, second := c.requirePlan(), c.requirePlan()
		c.assertTrue(first.claimGeneration(), "claim %+v was refused", first.plan.Claim)
		for _, h := range c.listRunningHosts() {
			h.restartPeer()
		}
		c.RunFor(time.Second)
		c.assertTrue(!second.claimGeneration(), "claims %+v and %+v were both granted", first.plan.Claim, second.plan.Claim)
		c.assertTrue(first.executePlan(), "the first recovery did not finish")
		c.assertFirstObjectIs(1)
	})
}

func TestDelayedRecoveryDoesNotReplaceGenerationThatItMissed(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		c.destroyWitnesses()
		first := c.requirePlan()
		c.assertTrue(first.claimGeneration(), "claim %+v was refused", first.plan.Claim)
		delayed := c.requirePlan()
		c.assertTrue(first.executePlan(), "the first recovery did not finish")
		c.assertTrue(!delayed.claimGeneration(), "claim %+v was granted after generation 1 had opened", delayed.plan.Claim)
		c.assertFirstObjectIs(1)
	})
}

func TestInterruptedRecoveryFromSurvivorSkipsNoGeneration(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		_, followers := c.getRoles()
		c.destroyWitnesses(followers[:2]...)
		c.assertTrue(c.requirePlan().claimGeneration(), "the first claim was refused")
		repeated := c.requirePlan()
		c.assertTrue(repeated.executePlan() && repeated.getGeneration() == 1, "the repeated run has the plan %+v, expected generation 1", repeated.plan)
	})
}

func TestRecoveryKeepsDeleteThatSurvivorHasNotApplied(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		holder := c.getHolder(c.objects[0])
		holder.crashPeer(false)
		_, followers := c.getRoles()
		survivor := followers[0]
		isAppended := false
		c.holdMessages(func(_, to *host, message protocol.Message) bool {
			isHeld := isAppended && to == survivor
			isAppended = isAppended || to == survivor && hasRaftMessage(message, raftpb.MsgApp)
			return isHeld
		})
		c.assertResult(c.deleteFirstObject(), resultOK)
		c.RunFor(time.Second)
		c.assertTrue(survivor.node.Witness.GetLedger(0).GetObjectCount() == 1, "the survivor has applied the delete")
		c.destroyWitnesses(survivor)
		c.endFaults()
		c.assertTrue(c.requirePlan().executePlan(), "the recovery did not finish")
		c.assertResult(c.readFirstObject(), resultNotFound)
	})
}

func TestRecoveringGroupRecruitsNoPeerOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		c.destroyWitnesses()
		c.Intercept = func(from, to protocol.PeerID, envelope protocol.Envelope, _ func()) (isReplaced bool) {
			memberships, isReplicaCount := envelope.Body.Message.(*protocol.ReplicaCount)
			if isReplaced = isReplicaCount && memberships.SupportsClosedGroups; isReplaced {
				memberships.SupportsClosedGroups = false
				c.hostsByID[from].process.Send(to, envelope)
			}
			return isReplaced
		}
		run := c.requirePlan()
		c.assertTrue(run.claimGeneration() && run.foundGeneration(), "the generation did not start")
		c.RunFor(30 * time.Second)
		c.assertTrue(len(c.listWitnesses()) == 1, "the route is %+v, expected only the bootstrap member", c.oracle.groups[0].route)
		c.passMessages()
		run.gatherCandidates()
		c.assertTrue(run.completeUninterrupted(), "the recovery did not finish")
	})
}
