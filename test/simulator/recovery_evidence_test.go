package simulator

import (
	"testing"
	"time"

	"custody/internal/protocol"
)

// mergeShape has enough peers for the witnesses of two generations.
var mergeShape = shape{peerCount: 13, groupCount: 1, witnessCount: 5, objectCount: 1, clientCount: 1, epoch: 5 * time.Second}

// startGenerationWithout returns once a generation that awaits the unreachable witness has all its voters.
func (c *cluster) startGenerationWithout(awaited *host) {
	(&recoveryScenario{injector: &injector{cluster: c}}).runUntilAdopted([]*host{awaited})
	c.waitForCondition(time.Minute, "the group has all its voters", func() bool { return c.oracle.groups[0].route.CountVoters() == c.witnessCount })
}

func TestMergeOfAnOutdatedWitnessDoesNotUndoADelete(t *testing.T) {
	t.Parallel()
	runPausedScript(t, mergeShape, func(c *cluster) {
		leader, followers := c.getRoles()
		outdated := followers[0]
		removeCut := c.isolateHosts(outdated)
		c.assertResult(c.deleteFirstObject(), resultOK)
		c.RunFor(time.Second)
		leader.destroyHost()
		for _, h := range followers[2:] {
			h.destroyHost()
		}
		c.startGenerationWithout(outdated)
		removeCut()
		c.waitForCondition(time.Minute, "the witness has merged its ledger", outdated.node.Witness.IsEmpty)
		c.resumeRecovery(outdated)
		c.assertResult(c.readFirstObject(), resultNotFound)
	})
}

// The merge restores a version whose copy was offered before it, when a newer one was recorded.
func TestMergeNeedsNoSecondAnswerOfAnAskedPeer(t *testing.T) {
	t.Parallel()
	size := mergeShape
	size.lacksMonitors = true
	runPausedScript(t, size, func(c *cluster) {
		receiver, awaited := c.abortDeliveredStore(), c.listWitnesses()[0]
		removeCut := c.isolateHosts(awaited)
		c.destroyWitnesses(awaited)
		receiver.startPeer()
		c.startGenerationWithout(awaited)
		c.assertResult(c.readFirstObject(), resultRefused)
		c.holdMessages(func(_, to *host, message protocol.Message) bool {
			_, isListing := message.(*protocol.ListCopies)
			return isListing && to != awaited
		})
		removeCut()
		c.waitUntilOpen()
		c.assertFirstObjectIs(1)
		c.passMessages()
		c.resumeRecovery(awaited)
	})
}

func TestRecoveryKeepsADeleteThatFollowsAPendingTransfer(t *testing.T) {
	t.Parallel()
	size := mergeShape
	size.objectCount = 2
	runPausedScript(t, size, func(c *cluster) {
		_, followers := c.getRoles()
		writer := c.startClient(protocol.RoleWriter)
		hasPendingTransfer := func() bool {
			return c.oracle.groups[0].ledger.GetStatus(&protocol.GetGroupStatus{}, 0, 0).PendingTransferCount > 0
		}
		writer.process.Run(func() { writer.storeObjects(c.objects[1:], smallObjectSize, false, func() {}) })
		c.assertTrue(c.RunUntil(operationTimeout, hasPendingTransfer), "the store was not prepared")
		writer.process.Crash(true)
		c.assertResult(c.storeFirstObject(), resultOK)
		c.getHolder(c.objects[0]).crashPeer(false)
		c.assertResult(c.deleteFirstObject(), resultOK)
		c.RunFor(time.Second)
		c.assertTrue(hasPendingTransfer(), "the first transfer has ended before the loss of the majority")
		c.destroyWitnesses(followers[0])
		c.endFaults()
		c.requirePlan().requireFinish()
		c.assertResult(c.readFirstObject(), resultNotFound)
	})
}
