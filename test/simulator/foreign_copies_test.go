package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"custody/internal/core/routing"
	"custody/internal/protocol"
)

func (c *cluster) getLeader() *host {
	c.waitForCondition(time.Minute, "a witness leads", func() bool { return len(c.listHosts(isLeader)) > 0 })
	return c.listHosts(isLeader)[0]
}

func (c *cluster) listOracleRecords() (records []protocol.Record) {
	for _, object := range c.objects {
		records = append(records, c.oracle.objects[object].record)
	}
	return records
}

func (c *cluster) cutPowerOfAllHosts() {
	for _, h := range c.hosts {
		h.cutPower()
	}
}

// restoreAfterPowerFailure starts the witnesses from backups, and the other peers once the group has committed entryCount further entries.
func (c *cluster) restoreAfterPowerFailure(backups []hostBackup, entryCount int) {
	c.oracle.hasForked = true
	c.cutPowerOfAllHosts()
	for _, h := range c.hosts {
		h.disk.mayReportForgottenHandoffs = true
	}
	c.RunFor(time.Minute)
	restored := c.restoreWitnesses(backups)
	c.RunFor(10 * time.Second)
	for range entryCount {
		c.proposeEntry(c.getLeader())
	}
	c.startPeersExcept(c.listHosts(func(h *host) bool { return h.isDestroyed || slices.Contains(restored, h) })...)
	c.RunFor(time.Minute)
}

// runWithLostWrites runs script after stores or handoffs that follow the backups of all witnesses.
func runWithLostWrites(t *testing.T, script func(c *cluster, backups []hostBackup, entryCount int, losesStores bool)) {
	size := unmonitoredShape
	size.peerCount, size.objectCount = 9, 10
	for _, losesStores := range []bool{false, true} {
		for _, entryCount := range []int{0, 200} {
			t.Run(fmt.Sprintf("losesStores=%t,entryCount=%d", losesStores, entryCount), func(t *testing.T) {
				runScript(t, size, func(c *cluster) {
					c.setRotationPaused(true)
					c.loadObjects(smallObjectSize)
					c.RunFor(5 * time.Second)
					backups := c.backUpWitnesses()
					if losesStores {
						c.loadObjects(smallObjectSize)
					} else {
						c.setRotationPaused(false)
						c.RunFor(25 * time.Second)
						c.setRotationPaused(true)
					}
					c.RunFor(time.Minute)
					script(c, backups, entryCount, losesStores)
				})
			})
		}
	}
}

func (c *cluster) assertContentsAreRecorded(stored []protocol.Record) {
	for _, expected := range stored {
		actual, err := c.getLeader().node.Witness.GetLedger(0).GetRecord(expected.Label.Object)
		c.assertTrue(err == nil && actual.Label.Digest == expected.Label.Digest && actual.Damage == protocol.CodeOK,
			"the record is %+v with error %v, expected %+v", actual, err, expected.Label)
	}
}

func TestCopyThatRestoredWitnessesHaveNotPreparedStopsTheirGroup(t *testing.T) {
	t.Parallel()
	runWithLostWrites(t, func(c *cluster, backups []hostBackup, entryCount int, _ bool) {
		stored := c.listOracleRecords()
		c.oracle.hasForked = true
		for _, backup := range backups {
			backup.host.cutPower()
		}
		c.RunFor(time.Second)
		c.cutOffFromPeers(c.restoreWitnesses(backups))
		c.RunFor(10 * time.Second)
		for range entryCount {
			c.proposeEntry(c.getLeader())
		}
		c.cuts = nil
		c.RunFor(5 * time.Minute)
		c.assertCopiesExist(stored)
		c.assertResult(c.readFirstObject(), resultRefused)
		c.requirePlan().requireFinish()
		c.assertContentsAreRecorded(stored)
	})
}

func TestCopyThatRestoredWitnessesHaveNotPreparedStaysOnARestartedHolder(t *testing.T) {
	t.Parallel()
	runWithLostWrites(t, func(c *cluster, backups []hostBackup, entryCount int, _ bool) {
		stored := c.listOracleRecords()
		c.restoreAfterPowerFailure(backups, entryCount)
		c.assertCopiesExist(stored)
		c.assertResult(c.readFirstObject(), resultRefused)
		c.requirePlan().requireFinish()
		c.assertOneCopyAfterRotation(stored)
	})
}

func TestForeignCopyWithoutAHistoryStaysOnARestartedHolder(t *testing.T) {
	t.Parallel()
	runWithLostWrites(t, func(c *cluster, backups []hostBackup, entryCount int, losesStores bool) {
		stored := c.listOracleRecords()
		c.clearLabelHistories()
		c.restoreAfterPowerFailure(backups, entryCount)
		// The group rescues the copy of a lost handoff by itself, once its log has passed that position.
		if c.assertCopiesExist(stored); losesStores || entryCount == 0 {
			c.destroyWitnesses()
			c.requirePlan().requireFinish()
		}
		c.assertOneCopyAfterRotation(stored)
	})
}

// clearLabelHistories leaves every label as an earlier release writes it.
func (c *cluster) clearLabelHistories() {
	for _, h := range c.hosts {
		for key, stored := range h.disk.copies {
			stored.history = 0
			h.disk.copies[key] = stored
		}
	}
}

func (c *cluster) assertOneCopyAfterRotation(stored []protocol.Record) {
	c.setRotationPaused(false)
	c.RunFor(5 * time.Minute)
	c.setRotationPaused(true)
	c.RunFor(time.Minute)
	c.assertContentsAreRecorded(stored)
	for _, record := range stored {
		c.assertTrue(len(c.listIntactCopies(record.Label)) == 1, "the copies are %+v, expected one", c.listIntactCopies(record.Label))
	}
}

// replaceRestoredWitnesses reuses the lost positions and compacts them, because a new witness starts from a snapshot.
func (c *cluster) replaceRestoredWitnesses(backups []hostBackup) {
	for range 20 {
		c.proposeEntry(c.getLeader())
	}
	for _, backup := range backups {
		backup.host.setState(protocol.PeerDanger)
		c.waitForCondition(time.Minute, "the restored witness is replaced", backup.host.node.Witness.IsEmpty)
	}
	c.RunFor(time.Minute)
}

func TestForeignCopyOutlastsTheReplacementOfRestoredWitnesses(t *testing.T) {
	t.Parallel()
	runScript(t, restoreShape, func(c *cluster) {
		backups, stored := c.storeAfterBackup()
		c.clearLabelHistories()
		c.restoreAfterPowerFailure(backups, 0)
		c.replaceRestoredWitnesses(backups)
		c.assertCopiesExist(stored)
		c.hostsByID[stored[0].GetHolder()].restartPeer()
		c.RunFor(time.Minute)
		c.assertCopiesExist(stored)
	})
}

func TestHolderThatStartsAfterACompactionKeepsOnlyItsForeignCopy(t *testing.T) {
	t.Parallel()
	for _, isRestored := range []bool{true, false} {
		runScript(t, restoreShape, func(c *cluster) {
			backups, stored := c.storeAfterBackup()
			holder := c.hostsByID[stored[0].GetHolder()]
			if holder.cutPower(); !isRestored {
				c.assertResult(c.deleteFirstObject(), resultOK)
				c.RunFor(5 * time.Second)
				backups = c.backUpWitnesses()
			}
			c.oracle.hasForked = true
			c.cutPowerOfAllHosts()
			c.startPeersExcept(append(c.restoreWitnesses(backups), holder)...)
			c.RunFor(time.Minute)
			c.replaceRestoredWitnesses(backups)
			holder.startPeer()
			c.RunFor(time.Minute)
			copyCount := len(c.listIntactCopies(stored[0].Label))
			c.assertTrue(copyCount == 1 == isRestored, "the version has %d copies, and isRestored is %t", copyCount, isRestored)
		})
	}
}

func TestClaimOfAForeignCopyStopsNoGroupThatHasKeptRunning(t *testing.T) {
	t.Parallel()
	runPausedScript(t, threeVoterShape, func(c *cluster) {
		claimant := c.getHolder(c.objects[0])
		query := &protocol.CheckCopies{Copies: []protocol.CopyRef{{Object: c.objects[0], Transfer: 1 << 30, Version: 1 << 30}}, CommittedIndexes: []int{0}}
		for range 2 {
			claimant.process.Run(func() {
				routing.Call(claimant.node.Router, 0, query, operationTimeout, func(_ *protocol.CopyStatuses, err error) { c.assertNoError(err) })
			})
			c.RunFor(10 * time.Second)
			c.assertResult(c.readFirstObject(), resultOK)
			c.cutPowerOfAllHosts()
			c.startPeersExcept()
			c.RunFor(16 * time.Minute)
		}
	})
}

// A modified client can leave such a copy on a peer of an earlier release.
func TestCopyThatWasNeverRecordedStopsNoGroupAfterAPowerFailure(t *testing.T) {
	t.Parallel()
	runScript(t, restoreShape, func(c *cluster) {
		c.setRotationPaused(true)
		c.loadObjects(smallObjectSize)
		c.RunFor(5 * time.Second)
		c.cutPowerOfAllHosts()
		label := protocol.Label{Object: c.objects[0], Transfer: 1 << 30, Version: 1 << 30}
		c.getHolder(label.Object).disk.copies[getCopyKey(label.GetRef())] = storedCopy{label: label}
		c.startPeersExcept()
		c.RunFor(5 * time.Minute)
		c.assertResult(c.readFirstObject(), resultOK)
	})
}

func TestRunningHolderKeepsACopyWhoseCommitTheRestoredWitnessesLack(t *testing.T) {
	t.Parallel()
	runScript(t, unmonitoredShape, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		c.waitForStep(stepBytesReceived)
		sender := c.getHolder(c.objects[0])
		backups := c.backUpWitnesses()
		c.setRotationPaused(true)
		c.RunFor(5 * time.Second)
		sender.crashPeer(false) // It would report its copy as missing, which makes the other one a spare.
		stored := c.listOracleRecords()
		c.restoreBesideRunningPeers(backups, func() {})
		c.assertCopiesExist(stored)
		c.assertResult(c.readFirstObject(), resultRefused)
		sender.startPeer()
		c.RunFor(10 * time.Second)
		c.requirePlan().requireFinish()
		c.assertContentsAreRecorded(stored)
	})
}

// restoreBesideRunningPeers calls runIsolated before the restored witnesses reach another peer, and returns after each holder's next check.
func (c *cluster) restoreBesideRunningPeers(backups []hostBackup, runIsolated func()) {
	c.oracle.hasForked = true
	for _, backup := range backups {
		backup.host.cutPower()
	}
	c.RunFor(time.Second)
	c.cutOffFromPeers(c.restoreWitnesses(backups))
	c.RunFor(10 * time.Second)
	runIsolated()
	c.cuts = nil
	c.RunFor(5 * time.Minute)
}

// storeAfterBackup backs up the witnesses, commits 5 entries, and stores the first object.
func (c *cluster) storeAfterBackup() (backups []hostBackup, stored []protocol.Record) {
	c.setRotationPaused(true)
	c.assertResult(c.readFirstObject(), resultNotFound)
	backups = c.backUpWitnesses()
	for range 5 {
		c.proposeEntry(c.getLeader())
	}
	c.assertResult(c.storeFirstObject(), resultOK)
	return backups, c.listOracleRecords()
}

func TestRefusedHandoffAtThePositionOfALostStoreLeavesItsCopyForeign(t *testing.T) {
	t.Parallel()
	runScript(t, restoreShape, func(c *cluster) {
		backups, stored := c.storeAfterBackup()
		holder := c.hostsByID[stored[0].GetHolder()]
		receiver := c.listHosts(func(h *host) bool { return h != holder && !c.isWitness(h, 0) })[0]
		c.restoreBesideRunningPeers(backups, func() {
			c.cuts = nil
			holder.process.Run(func() {
				for number := range uint64(20) {
					command := &protocol.PrepareHandoff{Attempt: protocol.Attempt{Number: number + 1}, Receiver: receiver.record.ID, Copies: []protocol.CopyRef{stored[0].Label.GetRef()}}
					routing.Call(holder.node.Router, 0, command, operationTimeout, func(*protocol.Prepared, error) {})
				}
			})
		})
		c.assertCopiesExist(stored)
		c.assertResult(c.readFirstObject(), resultRefused)
	})
}

func TestRunningHolderStopsARestoredGroupThatHasRestarted(t *testing.T) {
	t.Parallel()
	runScript(t, restoreShape, func(c *cluster) {
		backups, stored := c.storeAfterBackup()
		c.restoreBesideRunningPeers(backups, func() {
			for _, backup := range backups {
				backup.host.restartPeer()
				backup.host.node.Witness.ObserveApplied(nil)
				c.RunFor(5 * time.Second)
			}
		})
		c.assertResult(c.readFirstObject(), resultRefused)
		c.requirePlan().requireFinish()
		c.assertContentsAreRecorded(stored)
	})
}

func TestRunningHolderKeepsAStoreWhoseCommitTheRestoredWitnessesLack(t *testing.T) {
	t.Parallel()
	runScript(t, restoreShape, func(c *cluster) {
		c.setRotationPaused(true)
		c.assertResult(c.readFirstObject(), resultNotFound)
		var backups []hostBackup
		c.holdMessages(func(_, _ *host, message protocol.Message) bool {
			if request, isRequest := message.(*protocol.GroupRequest); isRequest && backups == nil {
				if _, isCommit := request.Body.Message.(*protocol.Commit); isCommit {
					backups = c.backUpWitnesses()
				}
			}
			return false
		})
		c.assertResult(c.storeFirstObject(), resultOK)
		stored := c.listOracleRecords()
		c.restoreBesideRunningPeers(backups, func() {})
		c.assertResult(c.readFirstObject(), resultRefused)
		c.requirePlan().requireFinish()
		c.RunFor(time.Minute)
		c.assertCopiesExist(stored)
	})
}
