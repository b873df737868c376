package simulator

import (
	"errors"
	"slices"
	"testing"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/core/recovery"
	"custody/internal/protocol"
)

// deliverStore returns once the receiver of a new store has its copy. The Commit arrives only at deliverCommit.
func (c *cluster) deliverStore(isConditional bool) (receiver *host, deliverCommit func()) {
	writer := c.startClient(protocol.RoleWriter)
	deliverCommit = c.holdMessages(func(from, to *host, message protocol.Message) bool {
		if receiver == nil && isGroupRequest[*protocol.Commit](from, to, message) {
			receiver = from
			return true
		}
		return false
	})
	writer.process.Run(func() { writer.storeObjects(c.objects, smallObjectSize, isConditional, func() {}) })
	c.assertTrue(c.RunUntil(time.Minute, func() bool { return receiver != nil }), "no receiver sent a Commit")
	receiver.process.Pause()
	writer.process.Crash(true)
	return receiver, deliverCommit
}

func TestRecoveryKeepsRefusalThatARestartedSurvivorHasApplied(t *testing.T) {
	t.Parallel()
	runScript(t, getRecoveryShape(), func(c *cluster) {
		c.setRotationPaused(true)
		_, followers := c.getRoles()
		receiver, deliverCommit := c.deliverStore(true)
		acknowledged := c.assertResult(c.storeFirstObject(), resultOK)
		deliverCommit()
		c.RunFor(2 * time.Second)
		receiver.crashPeer(false)
		c.destroyWitnesses(followers[0])
		followers[0].restartPeer()
		c.endFaults()
		c.requirePlan().requireFinish()
		c.assertFirstObjectIs(acknowledged.value)
	})
}

// Both survivors have the Abort in their logs, and only one knows that it has committed.
func TestRecoveryKeepsRefusalThatEitherSurvivorHasApplied(t *testing.T) {
	t.Parallel()
	for uninformedIndex := range 2 {
		runPausedScript(t, getRecoveryShape(), func(c *cluster) {
			_, followers := c.getRoles()
			uninformed := followers[uninformedIndex]
			firstRecordIndex := len(uninformed.disk.records)
			c.abortDeliveredStore()
			c.destroyWitnesses(followers[:2]...)
			uninformed.eraseCommitIndexes(firstRecordIndex)
			c.endFaults()
			c.requirePlan().requireFinish()
			c.assertFirstObjectIs(1)
		})
	}
}

func TestRecoveryThatSkipsANumberKeepsTheOutcomesOfAWitness(t *testing.T) {
	t.Parallel()
	for _, returnsBeforeSecondRun := range []bool{false, true} {
		runPausedScript(t, getRecoveryShape(), func(c *cluster) {
			holder, witness := c.getHolder(c.objects[0]), c.listWitnesses()[0]
			holder.crashPeer(false)
			c.assertResult(c.deleteFirstObject(), resultOK)
			c.RunFor(2 * time.Second)
			witness.crashPeer(false)
			c.destroyWitnesses(witness)
			holder.startPeer()
			c.requirePlan().requireThrough(recovery.StepClaim).process.Crash(true)
			if returnsBeforeSecondRun {
				witness.startPeer()
			}
			result := c.requirePlan().requireThrough(recovery.StepRecord).getResult()
			c.assertTrue(result.Generation == 2, "the result is %+v, expected generation 2", result)
			c.assertTrue(returnsBeforeSecondRun || slices.Contains(result.UnreachableWitnesses, witness.record.ID),
				"the report is %+v, expected it to name the stopped witness", result)
			witness.startPeer()
			c.resumeRecovery(witness)
			c.assertResult(c.readFirstObject(), resultNotFound)
			c.assertTrue(len(holder.disk.copies) == 0, "the deleted copy is not wiped")
		})
	}
}

func TestVersionBeforeAnUncommittedStoreIsKeptAndEvacuates(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		holder, acknowledged := c.getHolder(c.objects[0]), c.oracle.objects[c.objects[0]].record.Label
		_, followers := c.getRoles()
		receiver, _ := c.deliverStore(false)
		receiver.crashPeer(false)
		c.RunFor(2 * time.Second)
		c.destroyWitnesses(followers[0])
		receiver.disk.corruptCopy(receiver.disk.listCopyKeys()[0])
		c.endFaults()
		c.requirePlan().requireFinish()
		c.assertResult(c.readFirstObject(), resultRefused)
		holder.setState(protocol.PeerDanger)
		c.waitForCondition(5*time.Second, "the kept copy has left", holder.node.Holder.IsEmpty)
		c.assertTrue(len(c.listIntactCopies(acknowledged)) == 1, "the disks have %v, expected one copy of %+v", c.listIntactCopies(acknowledged), acknowledged)
		c.discardKeptVersions()
		c.assertTrue(len(c.listIntactCopies(acknowledged)) == 0, "the discarded version remains")
	})
}

func TestGroupThatReplacesWitnessesDuringThePollIsNotRebuilt(t *testing.T) {
	t.Parallel()
	runScript(t, getRecoveryShape(), func(c *cluster) {
		c.Conditions.MaxLatency = 10 * time.Millisecond
		c.RunFor(5 * time.Second)
		leader, followers := c.getRoles()
		replaced := followers[:3]
		run := c.startRecovery(c.findRunningHost(), recovery.Options{}).requireThrough(recovery.StepDiscover)
		deliverPolls := c.holdMessages(func(_, to *host, message protocol.Message) bool {
			_, isPoll := message.(*protocol.PollGroups)
			return isPoll && (to == leader || to == followers[3])
		})
		run.startStep()
		c.RunFor(100 * time.Millisecond)
		for _, h := range replaced {
			h.setState(protocol.PeerDanger)
		}
		c.waitForCondition(4*time.Second, "the witnesses are replaced", func() bool {
			return !slices.ContainsFunc(replaced, func(h *host) bool { return c.isWitness(h, 0) })
		})
		c.RunFor(200 * time.Millisecond)
		deliverPolls()
		c.holdMessages(isGroupRequest[*protocol.GetGroupStatus])
		run.waitForStepEnd()
		run.runThrough(recovery.StepBootstrap)
		c.assertTrue(errors.Is(run.getResult().Err, recovery.ErrGroupIsAlive), "the result is %+v, expected a group that is alive", run.getResult())
	})
}

func TestUnfinishedRecoveryWithoutGroupStatusIsReportedAsNoMajority(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		c.destroyWitnesses()
		c.requirePlan().requireThrough(recovery.StepAdopt)
		c.holdMessages(isGroupRequest[*protocol.GetGroupStatus])
		run := c.startRecovery(c.findRunningHost(), recovery.Options{})
		run.runThrough(recovery.StepReport)
		result := run.getResult()
		c.assertTrue(protocol.GetCode(result.Err) == protocol.CodeNoMajority && !errors.Is(result.Err, recovery.ErrGroupIsAlive) && result.Generation == 0,
			"the result is %+v, expected CodeNoMajority and no new generation", result)
		c.passMessages()
		c.resumeRecovery(c.findRunningHost())
		c.assertFirstObjectIs(1)
	})
}

func (c *cluster) waitUntilOpen() {
	c.waitForCondition(time.Minute, "the leader has opened the group", func() bool { return c.oracle.groups[0].ledger.GetRecovery().GetProgress().IsOpen })
}

// runWithEachSurvivorRole runs script with the leader as survivor, and again with a follower that has caught up.
func runWithEachSurvivorRole(t *testing.T, script func(c *cluster, survivor *host)) {
	t.Helper()
	runPausedScript(t, getRepeatedRecoveryShape(), func(c *cluster) {
		leader, _ := c.getRoles()
		script(c, leader)
	})
	runPausedScript(t, getRepeatedRecoveryShape(), func(c *cluster) {
		c.RunFor(2 * time.Second)
		_, followers := c.getRoles()
		script(c, followers[0])
	})
}

func TestLeaderAsksReturningPeersAndFinishesTheRecovery(t *testing.T) {
	t.Parallel()
	runWithEachSurvivorRole(t, func(c *cluster, survivor *host) {
		holder := c.getHolder(c.objects[0])
		other := c.findRunningHost(append(c.listWitnesses(), holder)...)
		holder.crashPeer(false)
		other.crashPeer(false)
		c.destroyWitnesses(survivor)
		c.requirePlan().requireThrough(recovery.StepFinish).process.Crash(true)
		holder.startPeer()
		c.RunFor(3 * time.Minute)
		c.assertFirstObjectIsRefused()
		leader, _ := c.getRoles()
		leader.restartPeer()
		other.startPeer()
		c.waitUntilOpen()
		c.assertFirstObjectIs(1)
		c.waitForCondition(time.Second, "the recovery has finished", func() bool { return !c.oracle.groups[0].ledger.GetRecovery().IsRunning() })
	})
}

func TestLeaderAcceptsNoLossOfAPeerThatWasRevokedAfterTheRun(t *testing.T) {
	t.Parallel()
	runWithEachSurvivorRole(t, func(c *cluster, survivor *host) {
		holder := c.getHolder(c.objects[0])
		holder.crashPeer(false)
		c.destroyWitnesses(survivor)
		c.requirePlan().requireThrough(recovery.StepFinish).process.Crash(true)
		holder.destroyHost()
		c.issueOrder(protocol.Order{Kind: protocol.OrderRevoke, Peers: []protocol.PeerID{holder.record.ID}})
		c.waitUntilOpen()
		c.RunFor(time.Minute)
		c.assertTrue(!c.oracle.groups[0].ledger.GetRecovery().GetProgress().ConfirmsAbsence, "the leader has given up the documents of peer %s", holder)
		c.resumeRecovery(c.findRunningHost())
	})
}

func TestCreateKeepsTheCopyOfAnUnaskedPeer(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRepeatedRecoveryShape(), func(c *cluster) {
		holder, unasked := c.getHolder(c.objects[0]), c.oracle.objects[c.objects[0]].record.Label
		holder.crashPeer(false)
		c.destroyWitnesses()
		c.oracle.acceptsStale, c.history.operations = true, nil
		c.startRecovery(c.findRunningHost(), recovery.Options{AcceptsStale: true, AcceptsLoss: true}).requireThrough(recovery.StepFinish)
		c.assertResult(c.readFirstObject(), resultNotFound)
		var created *operation
		c.runOperations(1, func(cl *client, _ int, done func()) {
			delete(cl.lastSeen, c.objects[0])
			created = cl.storeObjects(c.objects, smallObjectSize, true, done)[0]
		})
		c.assertResult(created, resultOK)
		holder.startPeer()
		c.waitForCondition(time.Minute, "the recovery has finished", func() bool { return !c.oracle.groups[0].ledger.GetRecovery().IsRunning() })
		c.RunFor(4 * time.Minute)
		c.assertFirstObjectIs(created.value)
		isKept := isKeptVersion(c.oracle.groups[0].ledger, unasked.GetRef()) && holder.disk.checkCopy(unasked.GetRef()) == protocol.CodeOK
		c.assertTrue(isKept, "copy %+v is wiped or not listed", unasked.GetRef())
	})
}

func TestReportShowsAGroupThatOpenedByItselfDuringTheRun(t *testing.T) {
	t.Parallel()
	runWithEachSurvivorRole(t, func(c *cluster, survivor *host) {
		holder := c.getHolder(c.objects[0])
		holder.crashPeer(false)
		c.destroyWitnesses(survivor)
		run := c.requirePlan().requireThrough(recovery.StepOpen)
		holder.startPeer()
		c.waitUntilOpen()
		report := run.requireThrough(recovery.StepReport).getResult()
		c.assertTrue(report.IsOpen && len(report.UnreachablePeers) == 0, "the report is %+v, expected an open group", report)
	})
}

func TestCommandWithoutConsentStartsNoGeneration(t *testing.T) {
	t.Parallel()
	runScript(t, getRecoveryShape(), func(c *cluster) {
		c.RunFor(5 * time.Second)
		survivor := c.listWitnesses()[0]
		c.destroyWitnesses(survivor)
		run, code := c.requirePlan().requireThrough(recovery.StepClaim), protocol.CodeInternal
		run.process.Run(func() {
			reactor.Call(run.process.Reactor, survivor.record.ID, &protocol.RecoverGroup{Generation: 1}, time.Second, func(_ *protocol.GroupConfig, err error) {
				code = protocol.GetCode(err)
			})
		})
		c.RunFor(2 * time.Second)
		c.assertTrue(code == protocol.CodeIneligible, "the request has code %s, expected ineligible", code)
		run.requireFinish()
	})
}
