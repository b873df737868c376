package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/core/recovery"
	"custody/internal/protocol"
)

// interruptEvacuation loses the sender of an unlisted version after the receiver has written its copy, and before the Commit.
func (c *cluster) interruptEvacuation() (receiver *host) {
	holder := c.getHolder(c.objects[0])
	c.destroyWitnesses()
	c.recoverFullGroup(holder)
	c.holdMessages(func(from, to *host, message protocol.Message) bool {
		isCommit := isGroupRequest[*protocol.Commit](from, to, message)
		if isCommit && receiver == nil {
			receiver = from
		}
		return isCommit
	})
	holder.setState(protocol.PeerDanger)
	c.assertTrue(c.RunUntil(5*time.Minute, func() bool { return receiver != nil }), "no receiver sent a Commit")
	holder.destroyHost()
	receiver.restartPeer()
	c.passMessages()
	c.RunFor(time.Minute)
	return receiver
}

func TestRecoveryFindsTheCopyOfAnInterruptedEvacuation(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRepeatedRecoveryShape(), func(c *cluster) {
		c.listCandidates(c.interruptEvacuation()).requireThrough(recovery.StepReport)
		c.assertFirstObjectIs(1)
	})
}

func TestCopyOfAnInterruptedEvacuationEvacuates(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRepeatedRecoveryShape(), func(c *cluster) {
		receiver := c.interruptEvacuation()
		c.startRecovery(receiver, recovery.Options{}).requireThrough(recovery.StepReport)
		receiver.setState(protocol.PeerDanger)
		c.waitForCondition(20*time.Minute, "the receiver is empty", receiver.node.Holder.IsEmpty)
		c.resumeRecovery(receiver)
	})
}

func TestTruncatedDeleteOfADeposedLeaderWipesNothing(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		acknowledged := c.oracle.objects[c.objects[0]].record.Label
		deposed, followers := c.getRoles()
		writer, isCutOff := c.startClient(protocol.RoleWriter), false
		c.holdMessages(func(from, to *host, message protocol.Message) bool {
			isCutOff = isCutOff || to == deposed && isGroupRequest[*protocol.Delete](from, to, message)
			return isCutOff && (from == deposed || to == deposed) && hasRaftMessage(message)
		})
		writer.process.Run(func() { writer.deleteObject(c.objects[0], false, func() {}) })
		c.assertTrue(c.RunUntil(time.Minute, func() bool { return isCutOff }), "no Delete reached the leader")
		c.RunFor(100 * time.Millisecond)
		writer.process.Crash(true)
		deposed.crashPeer(false)
		c.holdMessages(isGroupRequest[*protocol.Delete])
		c.waitForCondition(20*time.Second, "the majority has a leader", func() bool { return slices.ContainsFunc(followers, isLeader) })
		c.RunFor(time.Second)
		c.assertFirstObjectIs(1)
		c.destroyWitnesses(deposed, followers[0])
		followers[0].restartPeer()
		c.endFaults()
		c.requirePlan().requireFinish()
		c.RunFor(5 * time.Minute)
		c.assertTrue(len(c.listIntactCopies(acknowledged)) == 1, "the only copy is wiped, although the fresher survivor has another entry at the index of the delete")
	})
}

// handOffKeptCopyWithoutWipe moves the only kept copy, and cuts its sender off before that learns of the commit.
func (c *cluster) handOffKeptCopyWithoutWipe() (receiver *host, removeCut func()) {
	sender := c.waitForKeptHolder()
	sender.setState(protocol.PeerDanger)
	receiver = c.waitForStep(stepCommitSent)
	sender.setState(protocol.PeerActive)
	removeCut = c.isolateHosts(sender)
	c.RunFor(5 * time.Second)
	return receiver, removeCut
}

func TestDamagedKeptCopyIsReplacedByAnIntactOne(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		sender, acknowledged := c.getHolder(c.objects[0]), c.oracle.objects[c.objects[0]].record.Label
		sender.crashPeer(false)
		c.assertResult(c.storeFirstObject(), resultOK)
		c.destroyWitnesses()
		c.endFaults()
		c.requirePlan().requireFinish()
		receiver, removeCut := c.handOffKeptCopyWithoutWipe()
		moved := c.oracle.groups[0].ledger.GetRecovery().ListQuarantinedRecords()[0].Label.GetRef()
		receiver.disk.corruptCopy(getCopyKey(moved))
		receiver.process.Run(func() { receiver.node.Holder.Scrubber.ReportDamage(protocol.CodeCorrupt, moved) })
		c.RunFor(5 * time.Second)
		removeCut()
		c.waitForCondition(2*time.Minute, "the listed copy is the only intact one", func() bool {
			return slices.Equal(c.listIntactCopies(acknowledged), []protocol.CopyRef{c.oracle.groups[0].ledger.GetRecovery().ListQuarantinedRecords()[0].Label.GetRef()})
		})
	})
}

func TestKeptCopyOfARevokedHolderIsReplacedByItsPredecessor(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		sender := c.getHolder(c.objects[0])
		sender.crashPeer(false)
		c.assertResult(c.storeFirstObject(), resultOK)
		c.destroyWitnesses()
		c.endFaults()
		c.requirePlan().requireFinish()
		receiver, removeCut := c.handOffKeptCopyWithoutWipe()
		receiver.destroyHost()
		c.issueOrder(protocol.Order{Kind: protocol.OrderRevoke, Peers: []protocol.PeerID{receiver.record.ID}})
		c.RunFor(5 * time.Second)
		removeCut()
		c.waitForCondition(2*time.Minute, "another peer holds the kept version", func() bool {
			return c.oracle.groups[0].ledger.GetRecovery().ListQuarantinedRecords()[0].GetHolder() != receiver.record.ID
		})
	})
}
