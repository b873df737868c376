package simulator

import (
	"encoding/binary"
	"testing"
	"time"

	"custody/internal/core/recovery"
	"custody/internal/protocol"
)

// handOffWithoutWipe moves the first object, and stops its sender before the wipe.
func (c *cluster) handOffWithoutWipe() (sender, receiver *host) {
	sender = c.getHolder(c.objects[0])
	sender.setState(protocol.PeerDanger)
	receiver = c.waitForStep(stepCommitSent)
	sender.crashPeer(false)
	sender.record.State = protocol.PeerActive
	c.waitForCondition(time.Minute, "the handoff has committed", func() bool { return c.getHolder(c.objects[0]) == receiver })
	return sender, receiver
}

// corruptFirstObject returns once the record shows the damage.
func (c *cluster) corruptFirstObject() {
	c.getHolder(c.objects[0]).disk.corruptCopy(c.oracle.objects[c.objects[0]].getCopyKey())
	c.assertResult(c.readFirstObject(), resultRefused)
	c.waitUntil(time.Minute, c.checkDamageReports)
}

func (c *cluster) waitUntilEmpty(hosts ...*host) {
	for _, h := range hosts {
		c.waitForCondition(time.Minute, "peer "+h.String()+" has no copy", func() bool { return len(h.disk.copies) == 0 })
	}
}

func TestSpareCopyRescuesCorruptRecord(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		sender, receiver := c.handOffWithoutWipe()
		c.corruptFirstObject()
		sender.startPeer()
		c.waitUntilEmpty(sender)
		c.assertFirstObjectIs(1)
		c.waitForCondition(10*time.Second, "the corrupt copy is wiped", func() bool { return len(receiver.node.Holder.GetStatus().Damaged) == 0 })
	})
}

func TestRescueCommitsAfterTheHolderHasWithdrawnItsDamageMark(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		sender, failing := c.handOffWithoutWipe()
		failing.disk.readErrorProbability = 1
		c.dropMessages(isOfferFrom(failing))
		c.assertResult(c.readFirstObject(), resultRefused)
		c.waitForFirstDamage(protocol.CodeCorrupt)
		isWithdrawing := false
		deliverWithdrawal := c.holdMessages(func(from, to *host, message protocol.Message) bool {
			isWithdrawal := from == failing && isGroupRequest[*protocol.ReportDamage](from, to, message)
			isWithdrawing = isWithdrawing || isWithdrawal
			return isWithdrawal || isOfferFrom(failing)(from, to, message)
		})
		failing.disk.readErrorProbability = 0
		c.waitForCondition(time.Minute, "the holder withdraws its mark", func() bool { return isWithdrawing })
		sender.startPeer()
		receiver := c.waitForStep(stepBytesReceived)
		receiver.process.Pause()
		deliverWithdrawal()
		c.waitForFirstDamage(protocol.CodeOK)
		c.assertTrue(c.getHolder(c.objects[0]) == failing, "the rescue has committed before the withdrawal")
		receiver.process.Resume()
		c.waitForCondition(time.Minute, "the rescue has committed", func() bool { return c.getHolder(c.objects[0]) == receiver })
		c.assertFirstObjectIs(1)
	})
}

func TestDeposedLeaderOrdersNoWipeOfTheLastIntactCopy(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		sender, _ := c.handOffWithoutWipe()
		leader, _ := c.getRoles()
		leader.process.Pause()
		removeCut := c.isolateHosts(leader, sender)
		c.RunFor(10 * time.Second)
		c.corruptFirstObject()
		sender.startPeer()
		c.RunFor(time.Second)
		leader.process.Resume()
		c.RunFor(10 * time.Second)
		c.assertTrue(len(sender.disk.copies) > 0, "the sender has wiped the last intact copy")
		removeCut()
		c.waitUntilEmpty(sender)
		c.assertFirstObjectIs(1)
	})
}

func TestSpareCopyIsRescuedInAnArchiveOfTheMinimumSize(t *testing.T) {
	t.Parallel()
	runScript(t, minimalShape, func(c *cluster) {
		c.setRotationPaused(true)
		c.loadObjects(smallObjectSize)
		sender, _ := c.handOffWithoutWipe()
		c.corruptFirstObject()
		sender.startPeer()
		// A witness receives the spare, and hands it back at once.
		c.waitForCondition(time.Minute, "the sender is the holder again", func() bool { return c.getHolder(c.objects[0]) == sender })
		c.assertFirstObjectIs(1)
		c.waitUntilEmpty(c.listWitnesses()...)
		c.waitForCondition(time.Minute, "the sender has wiped the spare", func() bool { return len(sender.disk.copies) == 1 })
	})
}

func TestOverwrittenCopyDoesNotRescueCorruptRecord(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		stale := c.getHolder(c.objects[0])
		stale.crashPeer(false)
		c.assertResult(c.storeFirstObject(), resultOK)
		c.corruptFirstObject()
		stale.startPeer()
		c.waitUntilEmpty(stale)
		c.assertResult(c.readFirstObject(), resultRefused)
	})
}

func TestSpareCopyReplacesAdoptedCopyThatIsCorrupt(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		sender, receiver := c.handOffWithoutWipe()
		receiver.disk.corruptCopy(receiver.disk.listCopyKeys()[0])
		c.destroyWitnesses()
		c.requirePlan().finishRun()
		sender.startPeer()
		c.resumeRecovery(sender)
		c.waitUntilEmpty(sender)
		c.assertFirstObjectIs(1)
	})
}

func TestUndecidedCopiesDoNotStarveOtherChecks(t *testing.T) {
	t.Parallel()
	runScript(t, spareShape, func(c *cluster) {
		c.setRotationPaused(true)
		c.loadObjects(smallObjectSize)
		stale := c.getHolder(c.objects[0])
		stale.crashPeer(false)
		// The group has reached none of these transfers but the last, whose copy has the highest object ID.
		var last copyKey
		for index := range 2*protocol.MaxCopyRefCount + 1 {
			last.transfer = protocol.TransferID(protocol.NewPosition(1, uint64(index/protocol.MaxBatchCount)))
			if index == 2*protocol.MaxCopyRefCount {
				last.transfer = 1
			}
			binary.BigEndian.PutUint32(last.object[8:], uint32(index+1))
			stale.disk.copies[last] = storedCopy{label: protocol.Label{Object: last.object, Transfer: last.transfer}}
		}
		delete(stale.disk.copies, c.oracle.objects[c.objects[0]].getCopyKey())
		c.assertResult(c.deleteFirstObject(), resultOK)
		stale.startPeer()
		c.waitForCondition(time.Minute, "the obsolete copy is wiped", func() bool { return len(stale.disk.copies) == 2*protocol.MaxCopyRefCount })
	})
}

// TestRescueSeeds corrupts newly committed copies while their senders are down, under load and other faults.
func TestRescueSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(seed uint64) Result { return runScenario(seed, getTraceOutput(), drawShape, runRescueScenario) })
}

func runRescueScenario(c *cluster) {
	c.loadObjects(smallObjectSize)
	load, faults := c.startWorkload(4*time.Second), c.startFaults(16*time.Second)
	observeStep := c.observeStep
	c.observeStep = func(reached step, h *host) {
		observeStep(reached, h)
		if reached == stepCommitSent && c.DrawChance(0.3) {
			c.Schedule(0, func() { faults.corruptHandoffs(h) })
		}
	}
	c.RunFor(30 * time.Second)
	faults.stopFaults()
	load.stopWorkload()
	c.checkConvergence()
}

func (i *injector) corruptHandoffs(receiver *host) {
	for _, key := range receiver.disk.listCopyKeys() {
		state := i.oracle.getGroupState(key.object)
		if sender := i.hostsByID[state.prepared[key.transfer].Sender]; sender != nil && state.ledger.IsPending(key.transfer) && !i.isStopped {
			i.recordEvent("corrupt handoff", "sender", sender, "receiver", receiver)
			i.crashPeer(sender)
			receiver.disk.corruptCopy(key)
		}
	}
}

func TestOrphanedCopyDoesNotStopTheRotationOfItsBatch(t *testing.T) {
	t.Parallel()
	size := getRecoveryShape()
	size.objectCount = 2
	runPausedScript(t, size, func(c *cluster) {
		holder := c.getHolder(c.objects[0])
		c.assertTrue(len(holder.disk.copies) == 2, "the objects were not stored in one batch")
		key := holder.disk.listCopyKeys()[0]
		hidden := holder.disk.copies[key]
		delete(holder.disk.copies, key)
		c.oracle.lostCopies[key] = true
		c.destroyWitnesses()
		c.requirePlan().requireFinish()
		holder.disk.copies[key] = hidden
		holder.restartPeer()
		c.setRotationPaused(false)
		c.waitForCondition(time.Minute, "the current and the orphaned copy have left", func() bool {
			return holder.disk.checkCopy(hidden.label.GetRef()) != protocol.CodeOK && len(c.listIntactCopies(hidden.label)) == 1 && c.getHolder(c.objects[1]) != holder
		})
		c.assertResult(c.storeFirstObject(), resultOK)
		holder.setState(protocol.PeerDanger)
		c.waitUntilEmpty(holder)
	})
}

// Adopted copies rotate while the group is closed, and revoking the peers that it waits for is how it opens.
func TestClosedGroupKeepsLastCopyOfRevokedHolder(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		c.destroyWitnesses()
		unasked := c.findRunningHost(c.getHolder(c.objects[0]))
		unasked.crashPeer(false)
		c.assertTrue(!c.requirePlan().requireThrough(recovery.StepOpen).getResult().IsOpen, "the group opened before every peer was asked")
		c.RunFor(time.Minute)
		sender, receiver := c.handOffWithoutWipe()
		receiver.destroyHost()
		c.issueOrder(protocol.Order{Kind: protocol.OrderRevoke, Peers: []protocol.PeerID{receiver.record.ID}})
		c.RunFor(30 * time.Second)
		sender.startPeer()
		c.waitUntilEmpty(sender)
		c.assertTrue(c.getHolder(c.objects[0]) != receiver, "the sender wiped the last copy without a rescue")
		unasked.startPeer()
		c.resumeRecovery(sender)
		c.assertFirstObjectIs(1)
	})
}
