package simulator

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"custody/internal/core/routing"
	"custody/internal/protocol"
	"custody/test/testassert"
)

// storeAfterBackupOfItsTransfer stores the first object. The backups have its transfer as pending.
func (c *cluster) storeAfterBackupOfItsTransfer() (backups []hostBackup, stored *operation) {
	c.setRotationPaused(true)
	c.assertResult(c.readFirstObject(), resultNotFound)
	c.holdMessages(func(from, to *host, message protocol.Message) bool {
		if backups == nil && isGroupRequest[*protocol.Commit](from, to, message) {
			backups = c.backUpWitnesses()
		}
		return false
	})
	stored = c.assertResult(c.storeFirstObject(), resultOK)
	return backups, stored
}

func TestRestartedReceiverCommitsAStoreThatRestoredWitnessesHaveAsPending(t *testing.T) {
	t.Parallel()
	// With 8 s, the receiver starts at about the time of the leader's first probe.
	for _, absence := range []time.Duration{0, 8 * time.Second, 12 * time.Second, 45 * time.Second} {
		t.Run(fmt.Sprint(absence), func(t *testing.T) {
			runScript(t, restoreShape, func(c *cluster) {
				backups, stored := c.storeAfterBackupOfItsTransfer()
				receiver := c.getHolder(c.objects[0])
				c.restoreBesideAbsentPeer(backups, receiver, absence)
				receiver.disk.rereadDuration = 10 * time.Second // The leader probes the receiver during its read-back.
				receiver.startPeer()
				c.RunFor(time.Minute)
				c.assertFirstObjectIs(stored.value)
			})
		})
	}
}

func TestRestartedReceiverCommitsNoCorruptStore(t *testing.T) {
	t.Parallel()
	runScript(t, restoreShape, func(c *cluster) {
		backups, _ := c.storeAfterBackupOfItsTransfer()
		c.cutPowerOfAllHosts()
		c.getHolder(c.objects[0]).disk.corruptCopy(c.oracle.objects[c.objects[0]].getCopyKey())
		c.restoreAfterPowerFailure(backups, 0)
		c.assertResult(c.readFirstObject(), resultNotFound)
	})
}

// The receiver answers with an error, and has forgotten that after its restart.
func TestStoreThatCommitsAfterAFailedWriteOfItsKeysWasNotRefused(t *testing.T) {
	t.Parallel()
	size := restoreShape
	size.objectCount = 16 // The failed write makes each key durable with a probability of one half.
	runScript(t, size, func(c *cluster) {
		var receiver *host
		c.passMessages()
		c.observeStep = func(reached step, h *host) {
			if reached == stepKeysWriting && receiver == nil {
				receiver, h.disk.isFailing = h, true
				c.holdMessages(func(from, to *host, message protocol.Message) bool {
					return isGroupRequest[*protocol.Abort](from, to, message) || isGroupRequest[*protocol.PrepareStore](from, to, message)
				})
			}
		}
		var stores []*operation
		c.clients[0].process.Run(func() { stores = c.clients[0].storeObjects(c.objects, smallObjectSize, false, func() {}) })
		c.assertTrue(c.RunUntil(time.Minute, func() bool { return receiver != nil }), "no receiver has written its keys")
		c.RunFor(time.Second)
		receiver.disk.isFailing = false
		receiver.restartPeer()
		c.RunFor(time.Minute)
		c.assertTrue(len(c.oracle.objects) > 0, "the receiver has committed no object")
		for _, stored := range stores {
			if c.oracle.objects[stored.object] != nil {
				c.assertResult(stored, resultUnknown)
			}
		}
	})
}

// restoreDuringHandoff commits a handoff of the first object, and restores the witnesses to a state in which it is pending.
// endSender runs after the sender has wiped its copy.
func (c *cluster) restoreDuringHandoff(endSender func(*host)) {
	c.loadObjects(smallObjectSize)
	c.waitForStep(stepBytesReceived)
	sender := c.getHolder(c.objects[0])
	backups := c.backUpWitnesses()
	c.setRotationPaused(true)
	c.RunFor(5 * time.Second)
	c.assertTrue(len(sender.disk.copies) == 0, "the sender has not wiped its copy")
	endSender(sender)
	records := c.listOracleRecords()
	c.restoreAfterPowerFailure(backups, 0)
	c.assertCopiesExist(records)
}

func TestRestoreDuringAHandoffLosesNoDocument(t *testing.T) {
	t.Parallel()
	for name, endSender := range map[string]func(*host){"absent sender": (*host).destroyHost, "present sender": func(*host) {}} {
		t.Run(name, func(t *testing.T) {
			runScript(t, unmonitoredShape, func(c *cluster) {
				c.restoreDuringHandoff(endSender)
				c.assertFirstObjectIs(1)
				c.assertOneCopyAfterRotation(c.listOracleRecords())
			})
		})
	}
}

func TestRestoreDuringAHandoffWipesNothingAtTheBaseFormat(t *testing.T) {
	t.Parallel()
	size := unmonitoredShape
	size.startsAtBaseFormat = true
	runScript(t, size, func(c *cluster) {
		c.restoreDuringHandoff((*host).destroyHost)
		c.assertResult(c.readFirstObject(), resultRefused) // A witness of that format would refuse the rescue.
	})
}

// interruptHandoffBeforeCommit cuts the power of all hosts while the sender and the receiver both have a copy of the first object.
// Every disk but the sender's is then the same as after restoreDuringHandoff.
func (c *cluster) interruptHandoffBeforeCommit() (sender, receiver *host) {
	c.loadObjects(smallObjectSize)
	receiver = c.waitForStep(stepKeysWriting)
	sender = c.getHolder(c.objects[0])
	c.setRotationPaused(true)
	removeCut := c.isolateHosts(c.listWitnesses()...)
	c.assertTrue(c.RunUntil(time.Minute, func() bool { return len(receiver.disk.copies) == 1 }), "the receiver has no copy")
	c.RunFor(time.Second)
	c.cutPowerOfAllHosts()
	c.RunFor(time.Minute)
	removeCut()
	return sender, receiver
}

func (c *cluster) assertOnlyHolderHasACopy(expected *host) {
	copies := c.listIntactCopies(c.listOracleRecords()[0].Label)
	c.assertTrue(c.getHolder(c.objects[0]) == expected && len(copies) == 1, "the copies are %+v, expected only one on peer %s", copies, expected)
}

func TestReceiverOfAnAbortedHandoffWipesOnceTheSenderHasVerifiedItsCopy(t *testing.T) {
	t.Parallel()
	runScript(t, threeVoterShape, func(c *cluster) {
		sender, _ := c.interruptHandoffBeforeCommit()
		c.startPeersExcept()
		c.RunFor(30 * time.Second)
		c.assertOnlyHolderHasACopy(sender)
	})
}

func TestRunningPeersHaveOneCopyOfAnAbortedHandoffBesideAnAbsentSender(t *testing.T) {
	t.Parallel()
	runScript(t, threeVoterShape, func(c *cluster) {
		sender, _ := c.interruptHandoffBeforeCommit()
		c.startPeersExcept(sender)
		c.RunFor(70 * time.Second)
		holder := c.getHolder(c.objects[0])
		owners := c.listHosts(func(h *host) bool { return h != sender && len(h.disk.copies) > 0 })
		c.assertTrue(len(owners) == 1 && owners[0] == holder && len(holder.disk.copies) == 1, "the running peers %v have copies, expected one on peer %s", owners, holder)
		c.assertFirstObjectIs(1)
		sender.startPeer()
		c.RunFor(10 * time.Second)
		c.assertOnlyHolderHasACopy(holder)
	})
}

func TestReceiverOfAnAbortedHandoffBecomesSafeBesideAnAbsentSender(t *testing.T) {
	t.Parallel()
	runScript(t, threeVoterShape, func(c *cluster) {
		sender, receiver := c.interruptHandoffBeforeCommit()
		c.startPeersExcept(sender)
		receiver.setState(protocol.PeerDanger)
		c.waitForCondition(70*time.Second, "the receiver is empty", receiver.node.IsEmpty)
		c.assertFirstObjectIs(1)
		holder := c.getHolder(c.objects[0])
		sender.startPeer()
		c.RunFor(10 * time.Second)
		c.assertOnlyHolderHasACopy(holder)
	})
}

func TestReceiverThatFailedToWriteItsKeysBecomesSafeBesideAnAbsentSender(t *testing.T) {
	t.Parallel()
	runScript(t, threeVoterShape, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		receiver := c.waitForStep(stepKeysWriting)
		c.getHolder(c.objects[0]).cutPower()
		receiver.disk.isReadOnly = true
		c.RunFor(time.Second)
		receiver.disk.isReadOnly = false
		receiver.setState(protocol.PeerDanger)
		c.waitForCondition(time.Minute, "the receiver is empty", receiver.node.IsEmpty)
	})
}

func TestPeerCannotAdmitItsOwnRescue(t *testing.T) {
	t.Parallel()
	runPausedScript(t, threeVoterShape, func(c *cluster) {
		others := c.listHosts(func(h *host) bool { return h != c.getHolder(c.objects[0]) && !c.isWitness(h, 0) })
		claimed := c.listOracleRecords()[0].Label.GetRef()
		claimed.Transfer++
		var codes []protocol.Code
		others[0].process.Run(func() {
			command := &protocol.PrepareHandoff{Receiver: others[1].record.ID, Copies: []protocol.CopyRef{claimed}, IsRescue: true, AbortedIndexes: []int{0}}
			routing.Call(others[0].node.Router, 0, command, operationTimeout, func(prepared *protocol.Prepared, err error) {
				c.assertNoError(err)
				codes = prepared.Codes
			})
		})
		c.waitForCondition(time.Minute, "the handoff is answered", func() bool { return codes != nil })
		c.assertTrue(codes[0] == protocol.CodeNotHolder, "the handoff gets %s, expected a refusal", codes[0])
	})
}

func TestKnownIssueLateReceiverWipesAStoreThatRestoredWitnessesHaveAborted(t *testing.T) {
	t.Parallel()
	var violation error
	runScript(t, restoreShape, func(c *cluster) {
		backups, _ := c.storeAfterBackupOfItsTransfer()
		stored, receiver := c.listOracleRecords(), c.getHolder(c.objects[0])
		c.restoreBesideAbsentPeer(backups, receiver, 2*time.Minute)
		receiver.startPeer()
		c.RunFor(time.Minute)
		violation = cmp.Or(violation, catchViolation("has no copy", func() { c.assertCopiesExist(stored) }))
	})
	testassert.ExpectKnownIssue(t, violation)
}

// restoreBesideAbsentPeer restores the witnesses after a common power failure, and runs every other peer but absent for duration.
func (c *cluster) restoreBesideAbsentPeer(backups []hostBackup, absent *host, duration time.Duration) {
	c.oracle.hasForked = true
	c.cutPowerOfAllHosts()
	c.startPeersExcept(append(c.restoreWitnesses(backups), absent)...)
	c.RunFor(duration)
}
