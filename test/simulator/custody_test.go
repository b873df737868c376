package simulator

import (
	"fmt"
	"testing"
	"time"

	"custody/internal/protocol"
)

func TestHandoffInterruptedAtEachStepEndsWithOneHolder(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*cluster, *host){
		"kill":    func(_ *cluster, h *host) { h.crashPeer(false) },
		"pause":   func(_ *cluster, h *host) { h.process.Pause() },
		"isolate": func(c *cluster, h *host) { c.isolateHosts(h) },
	}
	size := minimalShape
	size.objectCount, size.unusedGroupCount = 3, 1000
	for _, point := range []step{stepStreamOpened, stepBytesReceived, stepKeysWriting, stepCommitSent, stepWiping} {
		for _, party := range []string{"sender", "receiver", "leader"} {
			for name, injectFault := range faults {
				t.Run(fmt.Sprintf("%s %s at %s", name, party, point), func(t *testing.T) {
					runScript(t, size, func(c *cluster) {
						c.loadObjects(smallObjectSize)
						leader, _ := c.getRoles()
						sender := c.getHolder(c.objects[0])
						receiver := c.listHosts(func(h *host) bool { return h != sender && !c.isWitness(h, 0) })[0]
						c.waitForStep(point)
						injectFault(c, map[string]*host{"sender": sender, "receiver": receiver, "leader": leader}[party])
						c.RunFor(20 * time.Second)
						c.endFaults()
						c.checkConvergence()
					})
				})
			}
		}
	}
}

// startHandoff makes the holder of the first object evacuate, and returns when its receiver has sent a Commit that is withheld.
func (c *cluster) startHandoff() (sender, receiver *host, deliverCommit func()) {
	sender = c.getHolder(c.objects[0])
	deliverCommit = c.holdMessages(isGroupRequest[*protocol.Commit])
	sender.setState(protocol.PeerDanger)
	return sender, c.waitForStep(stepCommitSent), deliverCommit
}

func TestRepeatedStreamDoesNotReplaceFinishedCopy(t *testing.T) {
	t.Parallel()
	for _, restartsReceiver := range []bool{false, true} {
		runPausedScript(t, spareShape, func(c *cluster) {
			sender, receiver, deliverCommit := c.startHandoff()
			if restartsReceiver { // Only its inventory then knows of the first stream. Its Abort would have the copy wiped.
				c.holdMessages(isGroupRequest[*protocol.Abort])
				receiver.restartPeer()
				c.RunFor(time.Second)
			}
			label := receiver.disk.copies[receiver.disk.listCopyKeys()[0]].label
			header := protocol.StreamHeader{Transfer: label.Transfer, Labels: []protocol.Label{label}}
			var refusal error
			c.openStream(sender.process, receiver.record.ID, header, func(int) bool { return true }, func(reply protocol.Message, err error) {
				_, refusal = protocol.CastReply[*protocol.Outcome](reply, err)
			})
			c.RunFor(time.Second)
			c.assertTrue(protocol.GetCode(refusal) == protocol.CodeSuperseded, "the second stream ended with %v, expected a refusal", refusal)
			c.passMessages()
			deliverCommit()
			c.assertFirstObjectIs(1)
		})
	}
}

func TestReceiverKeepsCopyWhoseCommitLandsWhileItIsCutOff(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		sender, receiver, deliverCommit := c.startHandoff()
		c.isolateHosts(receiver)
		receiver.restartPeer()
		c.passMessages()
		deliverCommit()
		c.RunFor(10 * time.Minute)
		c.assertTrue(len(sender.disk.copies) == 0 && len(receiver.disk.copies) == 1,
			"sender has %d copies and receiver %d, expected 0 and 1", len(sender.disk.copies), len(receiver.disk.copies))
	})
}

func TestHandoffDoesNotResurrectDeletedObject(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		_, _, deliverCommit := c.startHandoff()
		c.assertResult(c.deleteFirstObject(), resultOK)
		c.passMessages()
		deliverCommit()
		c.RunFor(time.Second)
		c.assertResult(c.readFirstObject(), resultNotFound)
	})
}

func TestHandoffDoesNotUndoOverwrite(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		_, _, deliverCommit := c.startHandoff()
		c.passMessages()
		stored := c.assertResult(c.storeFirstObject(), resultOK)
		deliverCommit()
		c.RunFor(time.Second)
		c.assertFirstObjectIs(stored.value)
	})
}

func TestDelayedDuplicateDeleteDoesNotRemoveLaterStore(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		deliverDelete := c.holdMessages(isGroupRequest[*protocol.Delete])
		c.Schedule(time.Second, c.passMessages)
		c.assertResult(c.deleteFirstObject(), resultOK)
		stored := c.assertResult(c.storeFirstObject(), resultOK)
		deliverDelete()
		c.RunFor(time.Second)
		c.assertFirstObjectIs(stored.value)
	})
}

func TestStoreWhoseReplyIsLostAppliesOnce(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		c.observeStep = func(reached step, receiver *host) {
			if reached == stepCommitSent {
				c.addCut(func(from, to protocol.PeerID) bool { return from == receiver.record.ID && c.hostsByID[to] == nil })
			}
		}
		c.assertResult(c.storeFirstObject(), resultOK)
		c.observeStep = func(step, *host) {}
		c.assertTrue(c.counts["store committed"] == 2, "%d stores committed, expected 2", c.counts["store committed"])
	})
}

func TestDamagedCopiesDoNotStallTheirBatch(t *testing.T) {
	t.Parallel()
	size := spareShape
	size.objectCount, size.unusedGroupCount = 20, 1000
	runPausedScript(t, size, func(c *cluster) {
		evacuating := c.getHolder(c.objects[0])
		keys := evacuating.disk.listCopyKeys()
		evacuating.disk.corruptCopy(keys[0])
		image := evacuating.disk.takeImage()
		delete(image.copies, keys[7])
		delete(image.copies, keys[19])
		evacuating.disk.restoreImage(image)
		evacuating.setState(protocol.PeerDanger)
		c.waitForCondition(10*time.Second, "17 copies have moved and 3 are listed as damaged", func() bool {
			return c.counts["handoff committed"] == 17 && len(evacuating.node.Holder.GetStatus().Damaged) == 3 && len(evacuating.disk.copies) == 1
		})
		c.assertResult(c.readFirstObject(), resultRefused)
	})
}

// An evacuation lists the damaged copies and ends once they equal CopyCount, so an uncounted copy would be omitted.
func TestLostCopyIsCountedBeforeItsDamageIsRecorded(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		holder := c.getHolder(c.objects[0])
		image := holder.disk.takeImage()
		clear(image.copies)
		c.holdMessages(isGroupRequest[*protocol.ReportDamage])
		holder.restartOnImage(image)
		c.assertResult(c.readFirstObject(), resultRefused)
		status := holder.node.Holder.GetStatus()
		c.assertTrue(status.CopyCount == 1 && len(status.Damaged) == 0, "status is %+v, expected 1 copy and no recorded damage", status)
	})
}

func TestCopyMovesAgainAfterTransientReadError(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		evacuating := c.getHolder(c.objects[0])
		key := evacuating.disk.listCopyKeys()[0]
		intact := evacuating.disk.copies[key]
		evacuating.disk.corruptCopy(key)
		evacuating.setState(protocol.PeerDanger)
		c.waitForCondition(10*time.Second, "the copy is listed as damaged", func() bool { return len(evacuating.node.Holder.GetStatus().Damaged) == 1 })
		evacuating.disk.copies[key] = intact
		c.waitForCondition(4*time.Minute, "the copy has moved", func() bool { return len(evacuating.disk.copies) == 0 })
		c.assertFirstObjectIs(1)
	})
}

func TestStaleHolderNeverServesAndWipesOnReturn(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		stale := c.getHolder(c.objects[0])
		c.assertFirstObjectIs(1)
		stale.process.Pause()
		stored := c.assertResult(c.storeFirstObject(), resultOK)
		c.Schedule(time.Second, stale.process.Resume)
		c.assertFirstObjectIs(stored.value)
		c.waitForCondition(5*time.Second, "the stale copy is wiped", func() bool { return len(stale.disk.copies) == 0 })
	})
}

func TestDeposedLeaderDoesNotConfirmReads(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		leader, _ := c.getRoles()
		stale := c.getHolder(c.objects[0])
		c.assertFirstObjectIs(1)
		leader.process.Pause()
		c.isolateHosts(leader, stale)
		c.assertResult(c.storeFirstObject(), resultOK)
		leader.process.Resume()
		var reply readReply
		stale.process.Run(func() { stale.serveRead(c.objects[0], func(actual readReply) { reply = actual }) })
		c.RunFor(10 * time.Second)
		c.assertTrue(protocol.GetCode(reply.err) == protocol.CodeNoMajority, "the stale holder replied %+v, expected no majority", reply)
	})
}

func TestHolderWipesDeletedCopyWithoutNotification(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		former := c.getHolder(c.objects[0])
		c.holdMessages(func(_, _ *host, message protocol.Message) bool {
			_, isNotice := message.(*protocol.Recheck)
			return isNotice
		})
		c.assertResult(c.deleteFirstObject(), resultOK)
		c.waitForCondition(4*time.Minute, "the deleted copy is wiped", func() bool { return len(former.disk.copies) == 0 })
	})
}

func TestLeaderAbortsTransferOfVanishedParties(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		sender, receiver, _ := c.startHandoff()
		sender.crashPeer(false)
		receiver.crashPeer(false)
		c.waitForCondition(20*time.Second, "no transfer is pending", func() bool {
			status, err := requestGroup[*protocol.GroupStatus](c, c.clients[0], &protocol.GetGroupStatus{})
			return err == nil && status.PendingTransferCount == 0
		})
	})
}

func TestLostCopyIsListedWhenLeaderClockIsBehind(t *testing.T) {
	t.Parallel()
	runScript(t, spareShape, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		emptied := c.getHolder(c.objects[0])
		for _, h := range c.listWitnesses() {
			h.stepClock(-time.Hour)
		}
		c.holdMessages(func(_, _ *host, message protocol.Message) bool {
			_, isNotification := message.(*protocol.CopyNotification)
			return isNotification && c.GetNow() < 10*time.Second
		})
		emptied.restartOnImage(diskImage{})
		c.waitUntil(time.Minute, c.checkDamageReports)
	})
}

// With a pause no object becomes overdue, so only the notification after the restart can reveal the loss.
func TestLostCopyIsListedAlthoughItsNotificationIsLost(t *testing.T) {
	t.Parallel()
	for name, crashesLeader := range map[string]bool{"same leader": false, "new leader": true} {
		t.Run(name, func(t *testing.T) {
			runPausedScript(t, spareShape, func(c *cluster) {
				leader, _ := c.getRoles()
				c.dropMessages(func(_, _ *host, message protocol.Message) bool {
					_, isNotification := message.(*protocol.CopyNotification)
					return isNotification
				})
				c.getHolder(c.objects[0]).restartOnImage(diskImage{})
				c.RunFor(10 * time.Second)
				if crashesLeader {
					leader.crashPeer(true)
				}
				c.passMessages()
				c.waitUntil(time.Minute, c.checkDamageReports)
			})
		})
	}
}
