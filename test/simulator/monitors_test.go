package simulator

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/simulator/simnet"
	"custody/test/testassert"
)

func isMonitorSave(_, _ *host, message protocol.Message) bool {
	_, isSave := message.(*protocol.SaveMonitorRecord)
	return isSave
}

// waitForMonitors returns the monitors once the ledger names as many as the archive allows, and they have saved that.
func (c *cluster) waitForMonitors() (monitors []*host) {
	getNamed := func() []protocol.PeerID { return c.oracle.groups[0].ledger.GetMonitors().Peers }
	c.waitForCondition(time.Minute, "the group has its monitors", func() bool { return len(getNamed()) == min(protocol.MonitorCount, c.peerCount-c.witnessCount) })
	c.RunFor(2 * time.Second)
	return c.listHosts(func(h *host) bool { return slices.Contains(getNamed(), h.record.ID) })
}

// restoreAllButOneWitness cuts the power of every host, and starts all but the first of backups and the hosts in absent.
func (c *cluster) restoreAllButOneWitness(backups []hostBackup, absent ...*host) {
	c.oracle.hasForked = true
	c.cutPowerOfAllHosts()
	c.startPeersExcept(slices.Concat(c.restoreWitnesses(backups[1:]), absent, []*host{backups[0].host})...)
}

func (c *cluster) assertNoLeaderWithin(duration time.Duration) {
	c.assertTrue(!c.RunUntil(duration, func() bool { return slices.ContainsFunc(c.hosts, isLeader) }), "a witness leads, expected the group to wait")
}

// runMonitoredScript is runScript on a loaded cluster that has its monitors, and whose rotation is paused.
func runMonitoredScript(t *testing.T, size shape, script func(c *cluster, monitors []*host)) {
	t.Helper()
	runScript(t, size, func(c *cluster) {
		c.setRotationPaused(true)
		c.loadObjects(smallObjectSize)
		c.waitForTrustedReplicas()
		script(c, c.waitForMonitors())
	})
}

func TestRebootedMajorityResumesBesideSilentVoters(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ peerCount, witnessCount, deadCount, rebootedCount int }{
		{7, 5, 1, 2}, {11, 5, 1, 2}, {11, 5, 1, 4}, {13, 7, 2, 2}, {13, 7, 2, 5},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			size := spareShape
			size.peerCount, size.witnessCount = test.peerCount, test.witnessCount
			runPausedScript(t, size, func(c *cluster) {
				c.waitForMonitors()
				witnesses := c.listWitnesses()
				c.Random.Shuffle(len(witnesses), func(left, right int) { witnesses[left], witnesses[right] = witnesses[right], witnesses[left] })
				dead, rebooted := witnesses[:test.deadCount], witnesses[test.deadCount:][:test.rebootedCount]
				for _, h := range slices.Concat(dead, rebooted) {
					h.cutPower()
				}
				c.startPeersExcept(dead...)
				holder := c.getHolder(c.objects[0])
				holder.setState(protocol.PeerDanger)
				c.waitForCondition(40*time.Second, "the holder has evacuated", holder.node.IsEmpty)
				c.assertFirstObjectIs(1)
				c.assertResult(c.storeFirstObject(), resultOK)
				holder.setState(protocol.PeerActive)
			})
		})
	}
}

func TestRebootOfAllPeersResumesBesideADeadWitnessAndADeadMonitor(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		monitors := slices.DeleteFunc(c.waitForMonitors(), func(h *host) bool { return h == c.getHolder(c.objects[0]) })
		leader, _ := c.getRoles()
		c.cutPowerOfAllHosts()
		c.startPeersExcept(leader, monitors[0])
		c.RunFor(30 * time.Second)
		c.assertFirstObjectIs(1)
		c.assertResult(c.storeFirstObject(), resultOK)
	})
}

func TestGeneralShutdownKeepsTheMonitorsForTheNextStart(t *testing.T) {
	t.Parallel()
	runMonitoredScript(t, spareShape, func(c *cluster, _ []*host) {
		for _, h := range c.listHosts(func(h *host) bool { return !c.isWitness(h, 0) }) {
			h.cutPower()
		}
		c.proposeEntry(c.getLeader())
		c.RunFor(time.Minute)
		c.cutPowerOfAllHosts()
		c.startPeersExcept(c.listWitnesses()[0])
		c.RunFor(30 * time.Second)
		c.assertFirstObjectIs(1)
	})
}

// An entry can commit on the two silent voters and one that was restored.
func TestRebootedMajorityWaitsBesideTwoSilentVotersOfFive(t *testing.T) {
	t.Parallel()
	runMonitoredScript(t, spareShape, func(c *cluster, _ []*host) {
		c.cutPowerOfAllHosts()
		c.startPeersExcept(c.listWitnesses()[:2]...)
		c.assertNoLeaderWithin(2 * time.Minute)
	})
}

// The third monitor has missed the delete. The two that have saved it are silent, or have lost their disks.
func TestRestoredWitnessesNeedTwoMonitorsThatHaveARecord(t *testing.T) {
	t.Parallel()
	for _, isEmptied := range []bool{false, true} {
		runMonitoredScript(t, shape{peerCount: 8, groupCount: 1, witnessCount: 5, objectCount: 1, clientCount: 1, epoch: time.Hour}, func(c *cluster, monitors []*host) {
			backups := c.backUpWitnesses()
			monitors[2].cutPower()
			c.assertResult(c.deleteFirstObject(), resultOK)
			c.restoreAllButOneWitness(backups, monitors[:2]...)
			if isEmptied {
				for _, h := range monitors[:2] {
					h.restartOnImage(diskImage{})
				}
			}
			c.assertNoLeaderWithin(2 * time.Minute)
		})
	}
}

func TestMonitorWithADamagedLogConfirmsNoEarlierPosition(t *testing.T) {
	t.Parallel()
	runMonitoredScript(t, minimalShape, func(c *cluster, monitors []*host) {
		backups := c.backUpWitnesses()
		c.assertResult(c.deleteFirstObject(), resultOK)
		c.cutPowerOfAllHosts()
		for _, h := range monitors {
			h.disk.damageRecordAt(len(h.disk.records) - 1)
		}
		c.restoreAllButOneWitness(backups)
		c.assertNoLeaderWithin(2 * time.Minute)
	})
}

// Clients repeat their requests at the new leader, which has inherited the write.
func TestWriteIsReportedOnlyOnceTwoMonitorsHaveSavedIt(t *testing.T) {
	t.Parallel()
	for name, startWrite := range map[string]func(c *cluster, done func()) *operation{
		"store": func(c *cluster, done func()) *operation {
			return c.clients[0].storeObjects(c.objects, smallObjectSize, false, done)[0]
		},
		"delete": func(c *cluster, done func()) *operation { return c.clients[0].deleteObject(c.objects[0], false, done) },
	} {
		for _, replacesLeader := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s,replacesLeader=%t", name, replacesLeader), func(t *testing.T) {
				runMonitoredScript(t, spareShape, func(c *cluster, monitors []*host) {
					leader, cl, stored, replyCount := c.getLeader(), c.clients[0], c.oracle.objects[c.objects[0]], 0
					deliverSaves := c.holdMessages(func(from, to *host, message protocol.Message) bool {
						return isMonitorSave(from, to, message) && to != monitors[0]
					})
					var write *operation
					cl.process.Run(func() { write = startWrite(c, func() { replyCount++ }) })
					c.assertTrue(c.RunUntil(5*time.Second, func() bool { return !stored.exists || stored.record.Label.Digest != value(1).getDigest() }), "the write has not committed")
					if replacesLeader {
						leader.crashPeer(true)
					}
					cl.process.Run(func() {
						callGroup(cl, c.objects[0], &protocol.GetRecord{Object: c.objects[0]}, c.GetNow()+operationTimeout, func(*protocol.Record, error) { replyCount++ })
					})
					c.RunFor(2500 * time.Millisecond)
					c.assertTrue(replyCount == 0, "the client has %d replies while one monitor has saved the write, expected none", replyCount)
					c.passMessages()
					deliverSaves()
					c.waitForCondition(operationTimeout, "the client has both replies", func() bool { return replyCount == 2 })
					c.assertResult(write, resultOK)
				})
			})
		}
	}
}

// The restored ledgers name three monitors that have heard of neither their replacement nor the delete.
func TestRestoredWitnessesFindTheMonitorsThatASplitHasReplaced(t *testing.T) {
	t.Parallel()
	runMonitoredScript(t, spareShape, func(c *cluster, monitors []*host) {
		backups := c.backUpWitnesses()
		removeCut := c.isolateHosts(monitors...)
		c.assertResult(c.deleteFirstObject(), resultOK)
		c.cutPowerOfAllHosts()
		removeCut()
		c.restoreAllButOneWitness(backups)
		c.assertNoLeaderWithin(2 * time.Minute)
	})
}

func TestReplacedMonitorsLearnOfTheWritesThatTheyHaveMissed(t *testing.T) {
	t.Parallel()
	runMonitoredScript(t, spareShape, func(c *cluster, monitors []*host) {
		backups := c.backUpWitnesses()
		removeCut := c.isolateHosts(monitors...)
		c.assertResult(c.deleteFirstObject(), resultOK)
		removeCut()
		c.RunFor(time.Minute)
		c.restoreAllButOneWitness(backups, c.listHosts(func(h *host) bool { return !slices.Contains(monitors, h) })...)
		c.assertNoLeaderWithin(2 * time.Minute)
	})
}

func TestWritesContinueWithoutMonitors(t *testing.T) {
	t.Parallel()
	runMonitoredScript(t, minimalShape, func(c *cluster, monitors []*host) {
		monitors[0].cutPower()
		c.assertResult(c.storeFirstObject(), resultOK)
		monitors[1].cutPower()
		c.assertResult(c.deleteFirstObject(), resultOK)
	})
}

// The silent leader has the acknowledgement of a voter that has since been restored. It needs one more, from a voter that has answered the poll.
func TestSilentLeaderCommitsNoEntryThatTheResumedVotersLack(t *testing.T) {
	t.Parallel()
	runMonitoredScript(t, spareShape, func(c *cluster, _ []*host) {
		leader, followers := c.getRoles()
		restored, late := followers[0], followers[1]
		image, position := restored.disk.takeImage(), c.oracle.groups[0].position
		deliverAppends := c.holdMessages(func(from, to *host, _ protocol.Message) bool { return from == leader && to == late })
		c.dropMessages(func(from, to *host, _ protocol.Message) bool {
			return from == leader && slices.Contains(followers[2:], to)
		})
		c.proposeEntry(leader)
		leader.process.Pause()
		isAmongFollowers := func(from, to *host, message protocol.Message) bool {
			return slices.Contains(followers, from) && slices.Contains(followers, to) && hasRaftMessage(message)
		}
		c.holdMessages(func(from, to *host, message protocol.Message) bool {
			return isAmongFollowers(from, to, message) || to == leader
		})
		restored.restartOnImage(image)
		c.waitForCondition(time.Minute, "the restored voter has resumed", func() bool { return !restored.node.Witness.GetReplicaState(0).IsUntrusted })
		c.holdMessages(func(from, to *host, message protocol.Message) bool {
			return isAmongFollowers(from, to, message) || from == leader || to == leader && from != late
		})
		leader.process.Resume()
		deliverAppends()
		c.RunFor(time.Second)
		c.assertTrue(c.oracle.groups[0].position == position, "the silent leader has committed position %d", c.oracle.groups[0].position)
	})
}

func TestMonitorsStopAGroupWhoseWitnessesAreAllRestored(t *testing.T) {
	t.Parallel()
	for name, monitorDelay := range map[string]time.Duration{"present monitors": 0, "late monitors": 30 * time.Second} {
		t.Run(name, func(t *testing.T) {
			runScript(t, threeVoterShape, func(c *cluster) {
				c.waitForMonitors()
				backups, _ := c.storeAfterBackupOfItsTransfer()
				stored, receiver := c.listOracleRecords(), c.getHolder(c.objects[0])
				c.oracle.hasForked = true
				c.cutPowerOfAllHosts()
				absent := append(c.listWitnesses(), receiver)
				if monitorDelay == 0 {
					c.startPeersExcept(absent...)
					c.restoreWitnesses(backups)
					c.assertNoLeaderWithin(time.Minute)
				} else {
					c.restoreWitnesses(backups)
					c.RunFor(monitorDelay)
					c.startPeersExcept(absent...)
				}
				c.RunFor(2 * time.Minute)
				c.assertTrue(!slices.ContainsFunc(c.hosts, isLeader), "a witness leads without an acknowledged store")
				receiver.startPeer()
				c.RunFor(time.Minute)
				c.requirePlan().requireFinish()
				c.assertContentsAreRecorded(stored)
			})
		})
	}
}

func TestEvacuatingMonitorEmptiesItsLogAndStillConfirmsPositions(t *testing.T) {
	t.Parallel()
	runMonitoredScript(t, minimalShape, func(c *cluster, monitors []*host) {
		witnesses := c.listWitnesses()
		for _, h := range witnesses {
			h.cutPower()
		}
		monitors[0].setState(protocol.PeerDanger)
		c.waitForCondition(5*time.Second, "the monitor has no witness log", func() bool { return len(monitors[0].disk.records) == 0 })
		c.startPeersExcept(witnesses[0])
		c.RunFor(30 * time.Second)
		c.assertFirstObjectIs(1)
	})
}

// The monitors are restored too, so the group resumes without entries that the silent voter has applied.
func TestVoterWhoseCommittedEntriesTheGroupHasLostAnswersNoRead(t *testing.T) {
	t.Parallel()
	for _, isPaused := range []bool{false, true} {
		runMonitoredScript(t, minimalShape, func(c *cluster, _ []*host) {
			leader, followers := c.getRoles()
			silent := followers[0]
			var backups []hostBackup
			for _, h := range c.listHosts(func(h *host) bool { return h != silent }) {
				backups = append(backups, hostBackup{h, h.disk.takeImage(), h.table.Encode()})
			}
			for range 20 {
				c.proposeEntry(leader)
			}
			c.oracle.hasForked, silent.disk.wasRestored = true, true // The oracle would reject its disqualification.
			if isPaused {
				c.holdMessages(func(from, to *host, _ protocol.Message) bool { return from == silent || to == silent })
			} else {
				silent.cutPower()
			}
			c.restoreWitnesses(backups)
			c.waitForCondition(time.Minute, "the restored voters have a leader", func() bool { return slices.ContainsFunc(c.hosts, isLeader) })
			c.RunFor(time.Second)
			c.passMessages()
			silent.startPeer()
			c.waitForCondition(10*time.Second, "the silent voter is disqualified", func() bool { return silent.node.Witness.GetStatus().DisqualifiedCount == 1 })
			c.waitForCondition(20*time.Second, "the group has stopped", func() bool { return !slices.ContainsFunc(c.hosts, isLeader) })
		})
	}
}

// Every running peer has the same disk as after a power failure at the time of the backups.
func TestKnownIssueRestoreOfTheMonitorsAndMostWitnessesUndoesWrites(t *testing.T) {
	t.Parallel()
	var violation error
	runMonitoredScript(t, minimalShape, func(c *cluster, monitors []*host) {
		backups := c.backUpWitnesses()
		for _, h := range monitors {
			backups = append(backups, hostBackup{h, h.disk.takeImage(), h.table.Encode()})
		}
		c.assertResult(c.deleteFirstObject(), resultOK)
		c.restoreAllButOneWitness(backups)
		c.RunFor(time.Minute)
		c.clients[0] = c.startClient(protocol.RoleReader)
		if c.readFirstObject().result == resultOK {
			violation = errors.New("an acknowledged delete is undone")
		}
	})
	testassert.ExpectKnownIssue(t, violation)
}

// TestSilentVoterSeeds cuts the power of every host under load, in half of the seeds during a split. Some voters stay away,
// and any of the others are restored. The group may refuse only after a restore or for lack of monitors, and must undo no acknowledged write.
func TestSilentVoterSeeds(t *testing.T) {
	t.Parallel()
	runEveryFifthSeed(t, func(world *simnet.World) shape {
		witnessCount := 5 + 2*world.Random.IntN(2)
		return shape{peerCount: witnessCount + 4 + world.Random.IntN(5), groupCount: 1, witnessCount: witnessCount, objectCount: 6, clientCount: 2, epoch: 20 * time.Second}
	}, runSilentVoterScenario)
}

// watchReportedStores fails the run if a leader lacks a store that an earlier one has reported.
// The clients' history would rarely show that, because the foreign copy soon stops the group.
func (c *cluster) watchReportedStores() {
	var reported protocol.HistoryPoint
	checkSend := c.ObserveSend
	c.ObserveSend = func(sender *simnet.Process, to protocol.PeerID, envelope protocol.Envelope, size int) {
		checkSend(sender, to, envelope, size)
		switch message := envelope.Body.Message.(type) {
		case *protocol.GroupResponse:
			outcome, isOutcome := message.Body.Message.(*protocol.Outcome)
			if isOutcome && !c.oracle.hasForked && len(c.oracle.groups[0].prepared[outcome.Transfer].Items) > 0 && outcome.Commit.Position > reported.Position {
				reported = outcome.Commit
			}
		case *protocol.SaveMonitorRecord: // Its sender has applied every entry that it has inherited.
			timeline := c.hostsByID[sender.Caller.ID].node.Witness.GetLedger(0).GetTimeline()
			c.assertTrue(!timeline.LacksCommand(reported), "leader %s lacks the reported store at %+v", sender.Caller.ID, reported)
		}
	}
}

func runSilentVoterScenario(c *cluster) {
	c.watchReportedStores()
	c.loadObjects(smallObjectSize)
	monitors, load := c.waitForMonitors(), c.startWorkload(4*time.Second>>c.Random.IntN(4))
	c.RunFor(c.DrawDuration(0, 5*time.Second))
	backups := c.backUpWitnesses()
	if c.DrawChance(0.5) {
		c.isolateHosts(monitors[c.Random.IntN(len(monitors)):]...)
	}
	c.RunFor(c.DrawDuration(0, 20*time.Second>>c.Random.IntN(8)))
	c.cutPowerOfAllHosts()
	c.cuts = nil
	// A read may have shown a write that was never acknowledged, which a restore may undo.
	c.history.operations = slices.DeleteFunc(slices.Clone(c.history.operations), func(op *operation) bool { return op.kind == kindRead })
	c.Random.Shuffle(len(backups), func(left, right int) { backups[left], backups[right] = backups[right], backups[left] })
	var absent []*host
	for _, backup := range backups[:(c.witnessCount-3)/2] {
		absent = append(absent, backup.host)
	}
	restored := backups[len(absent):][:c.Random.IntN(c.witnessCount-len(absent)+1)]
	if len(restored) > 1 {
		c.oracle.hasForked = true
		for _, h := range c.hosts {
			h.disk.mayReportForgottenHandoffs, h.disk.wasRestored = true, true // A foreign copy disqualifies intact replicas too.
		}
	}
	for _, backup := range restored {
		backup.host.disk.restoreImage(backup.image)
	}
	hasMonitors := len(c.oracle.groups[0].ledger.GetMonitors().Peers) >= protocol.MonitorQuorum
	c.startPeersExcept(absent...)
	c.RunFor(time.Minute)
	load.stopWorkload()
	if len(restored) == 0 && hasMonitors {
		c.assertTrue(slices.ContainsFunc(c.hosts, isLeader), "a majority on intact disks has no leader")
	}
	if slices.ContainsFunc(c.hosts, isLeader) {
		c.recordEvent(fmt.Sprintf("resumption with %d restored voters", min(len(restored), 2)))
	}
	c.runOperations(len(c.objects), func(cl *client, index int, done func()) { cl.readObject(c.objects[index], done) })
	c.assertNoError(c.history.checkLinearizable(c.objects))
}
