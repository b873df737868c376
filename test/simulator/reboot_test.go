package simulator

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"custody/internal/core/recovery"
	"custody/internal/protocol"
	"custody/test/testassert"
)

var threeVoterShape = shape{peerCount: 7, groupCount: 1, witnessCount: 3, objectCount: 1, clientCount: 1, epoch: 10 * time.Second}

func (h *host) rebootPeer() {
	h.cutPower()
	h.startPeer()
}

// storeWithoutLastFollowers commits a store on a bare majority, and then cuts the power of every host.
// The disk of the first follower is restored to a state that precedes the store.
func (c *cluster) storeWithoutLastFollowers() (leader *host, followers []*host) {
	leader, followers = c.getRoles()
	image := followers[0].disk.takeImage()
	for _, absent := range followers[c.witnessCount/2:] {
		absent.crashPeer(true)
	}
	c.assertResult(c.storeFirstObject(), resultOK)
	for _, h := range c.hosts {
		h.cutPower()
	}
	followers[0].disk.restoreImage(image)
	return leader, followers
}

func (c *cluster) startPeersExcept(excluded ...*host) {
	for _, h := range c.listHosts(func(h *host) bool { return !slices.Contains(excluded, h) }) {
		h.startPeer()
	}
}

func (c *cluster) assertWaitsFor(waiting, awaited *host) {
	status := waiting.node.Witness.GetStatus()
	c.assertTrue(status.WaitingCount == 1 && slices.Equal(status.AwaitedPeers, []protocol.PeerID{awaited.record.ID}),
		"peer %s has status %+v, expected it to wait for %s", waiting, status, awaited)
}

func TestRestoredWitnessWaitsForTheOnlyOtherCopyOfAnEntry(t *testing.T) {
	t.Parallel()
	runPausedScript(t, threeVoterShape, func(c *cluster) {
		leader, followers := c.storeWithoutLastFollowers()
		c.startPeersExcept(leader)
		c.RunFor(2 * time.Minute)
		c.assertResult(c.readFirstObject(), resultRefused)
		c.assertWaitsFor(followers[0], leader)
		leader.startPeer()
		c.RunFor(10 * time.Second)
		c.assertFirstObjectIs(2)
	})
}

func TestFourRestoredWitnessesWaitForTheFifth(t *testing.T) {
	t.Parallel()
	runScript(t, minimalShape, func(c *cluster) {
		c.setRotationPaused(true)
		c.loadObjects(smallObjectSize)
		leader, followers := c.getRoles()
		var images []diskImage
		for _, follower := range followers {
			images = append(images, follower.disk.takeImage())
		}
		c.assertResult(c.storeFirstObject(), resultOK)
		for _, h := range c.hosts {
			h.cutPower()
		}
		for index, follower := range followers {
			follower.disk.restoreImage(images[index])
		}
		c.startPeersExcept(leader)
		c.RunFor(2 * time.Minute)
		c.assertResult(c.readFirstObject(), resultRefused)
	})
}

// The rebooted followers cannot know whether they acknowledged the entry that only the leader has.
func TestFloorOutlastsTheFresherVoterAndAKill(t *testing.T) {
	t.Parallel()
	runPausedScript(t, threeVoterShape, func(c *cluster) {
		leader, followers := c.getRoles()
		c.holdMessages(isRaftTraffic)
		c.proposeEntry(leader)
		for _, follower := range followers {
			follower.rebootPeer()
		}
		c.RunFor(10 * time.Second)
		leader.crashPeer(false)
		c.passMessages()
		c.RunFor(time.Minute)
		c.assertResult(c.readFirstObject(), resultRefused)
		c.assertWaitsFor(followers[0], leader)
		followers[0].restartPeer()
		followers[1].restartPeer()
		c.RunFor(time.Minute)
		c.assertResult(c.readFirstObject(), resultRefused)
	})
}

func TestFloorFallsWhenTheFresherVoterLosesAnUnwrittenEntry(t *testing.T) {
	t.Parallel()
	runPausedScript(t, threeVoterShape, func(c *cluster) {
		leader, followers := c.getRoles()
		c.holdMessages(isRaftTraffic)
		leader.disk.isHung = true
		c.proposeEntry(leader)
		for _, follower := range followers {
			follower.rebootPeer()
		}
		c.RunFor(2 * time.Second)
		leader.disk.writes, leader.disk.isHung = nil, false
		leader.restartPeer()
		c.RunFor(10 * time.Second)
		leader.crashPeer(true)
		c.passMessages()
		c.assertResult(c.storeFirstObject(), resultOK)
	})
}

func TestRestoreWithoutRebootDisqualifiesAtOnce(t *testing.T) {
	t.Parallel()
	runPausedScript(t, threeVoterShape, func(c *cluster) {
		_, followers := c.getRoles()
		image := followers[0].disk.takeImage()
		c.assertResult(c.storeFirstObject(), resultOK)
		c.RunFor(time.Second)
		followers[0].crashPeer(true)
		followers[0].disk.restoreImage(image)
		followers[0].startPeer()
		c.assertTrue(followers[0].node.Witness.GetStatus().RetiredCount == 1, "the replica was not disqualified before its first poll")
	})
}

func TestKilledWitnessesFormABareMajorityWithinSeconds(t *testing.T) {
	t.Parallel()
	runPausedScript(t, threeVoterShape, func(c *cluster) {
		leader, followers := c.getRoles()
		leader.crashPeer(false)
		for _, follower := range followers {
			follower.restartPeer()
		}
		c.waitForCondition(8*time.Second, "a restarted witness leads", func() bool { return slices.ContainsFunc(followers, isLeader) })
	})
}

func TestLeaderAdmitsARebootedWitnessWhileAVoterIsAway(t *testing.T) {
	t.Parallel()
	runPausedScript(t, minimalShape, func(c *cluster) {
		leader, followers := c.getRoles()
		followers[0].crashPeer(false)
		followers[1].rebootPeer()
		c.waitForCondition(16*time.Second, "the rebooted witness is trusted", func() bool { return !followers[1].node.Witness.GetReplicaState(0).IsUntrusted })
		leader.crashPeer(false)
		c.assertResult(c.storeFirstObject(), resultOK)
	})
}

func TestRebootOfAllPeersNeedsNoAdministrator(t *testing.T) {
	t.Parallel()
	runPausedScript(t, minimalShape, func(c *cluster) {
		for _, h := range c.hosts {
			h.cutPower()
		}
		for _, h := range c.hosts {
			h.startPeer()
			c.RunFor(c.DrawDuration(0, 40*time.Second))
		}
		c.assertResult(c.storeFirstObject(), resultOK)
	})
}

func TestRecoveryRebuildsAWaitingMajorityOnlyWithConsent(t *testing.T) {
	t.Parallel()
	runPausedScript(t, threeVoterShape, func(c *cluster) {
		leader, followers := c.getRoles()
		leader.crashPeer(false)
		for _, follower := range followers {
			follower.rebootPeer()
		}
		c.RunFor(10 * time.Second)
		runRecovery := func(options recovery.Options) recovery.Result {
			run := c.startRecoveryOn(c.startClient(protocol.RoleAdministrator), followers[0], options)
			run.runThrough(recovery.StepReport)
			return run.getResult()
		}
		result := runRecovery(recovery.Options{AcceptsLostWrites: true, AcceptsStale: true})
		c.assertTrue(protocol.GetCode(result.Err) == protocol.CodeUnreachable, "beside an unrevoked voter the result is %+v", result)

		leader.destroyHost()
		result = runRecovery(recovery.Options{})
		c.assertTrue(errors.Is(result.Err, recovery.ErrWritesMayBeLost), "without consent the result is %+v", result)
		result = runRecovery(recovery.Options{IsDryRun: true, AcceptsLostWrites: true})
		c.assertTrue(result.Err == nil && len(result.WaitingWitnesses) == 2, "the dry run has the result %+v", result)
		c.RunFor(time.Minute)
		c.assertWaitsFor(followers[0], leader)

		c.resumeRecovery(followers[0])
		c.assertFirstObjectIs(1)
	})
}

func TestRecoveryBesideARolledBackMajorityKeepsTheOnlyCopy(t *testing.T) {
	t.Parallel()
	runPausedScript(t, threeVoterShape, func(c *cluster) {
		leader, followers := c.storeWithoutLastFollowers()
		leader.destroyHost()
		c.startPeersExcept(leader)
		c.RunFor(10 * time.Second)
		c.resumeRecovery(followers[0])
		c.assertFirstObjectIs(2)
	})
}

func TestVolatileWatermarkOfAFormerMachineDoesNotValidateItsCopy(t *testing.T) {
	t.Parallel()
	runPausedScript(t, threeVoterShape, func(c *cluster) {
		leader, followers := c.getRoles()
		moved, stopped := followers[0], followers[1]
		moved.crashPeer(true)
		image, watermarks := moved.disk.takeImage(), maps.Clone(moved.watermarks)
		moved.rebootPeer()
		c.RunFor(5 * time.Second)
		stopped.crashPeer(true)
		c.assertResult(c.storeFirstObject(), resultOK)
		for _, h := range c.listHosts(func(h *host) bool { return h != stopped }) {
			h.cutPower()
		}
		moved.disk.restoreImage(image)
		moved.watermarks = watermarks
		c.startPeersExcept(leader)
		c.RunFor(time.Minute)
		c.assertResult(c.readFirstObject(), resultRefused)
		leader.startPeer()
		c.RunFor(10 * time.Second)
		c.assertFirstObjectIs(2)
	})
}

func TestKnownIssueRebootBesideADeadWitnessStopsItsGroup(t *testing.T) {
	t.Parallel()
	var violation error
	runPausedScript(t, threeVoterShape, func(c *cluster) {
		leader, followers := c.getRoles()
		leader.crashPeer(false)
		followers[0].rebootPeer()
		c.RunFor(2 * time.Minute)
		if c.readFirstObject().result == resultRefused {
			violation = errors.New("two of three witnesses run on intact disks, and their group refuses a read")
		}
	})
	testassert.ExpectKnownIssue(t, violation)
}

// Release 0.1.0 leaves no volatile watermark, so an upgrade is a reboot. A peer that still runs it has another wire version, and is unreachable.
func TestKnownIssueWitnessThatIsLateForTheFirstUpgradeStopsItsGroup(t *testing.T) {
	t.Parallel()
	var violation error
	size := threeVoterShape
	size.peerCount, size.witnessCount, size.startsAtBaseFormat = 10, 5, true
	runPausedScript(t, size, func(c *cluster) {
		late := c.listWitnesses()[0]
		c.cutPowerOfAllHosts()
		c.startPeersExcept(late)
		c.RunFor(2 * time.Minute)
		if c.readFirstObject().result == resultRefused {
			violation = errors.New("the holder and four of five witnesses are upgraded, and their group refuses a read")
		}
		late.startPeer()
		c.RunFor(time.Minute)
		c.assertResult(c.readFirstObject(), resultOK)
	})
	testassert.ExpectKnownIssue(t, violation)
}

// The running peers have the same disks as in TestKnownIssueWitnessThatIsLateForTheFirstUpgradeStopsItsGroup, but the late witness has a further write.
func TestRestoredWitnessesWaitForOneLateWitnessOfFive(t *testing.T) {
	t.Parallel()
	size := threeVoterShape
	size.peerCount, size.witnessCount = 10, 5
	runScript(t, size, func(c *cluster) {
		c.setRotationPaused(true)
		c.loadObjects(smallObjectSize)
		c.RunFor(5 * time.Second)
		backups := c.backUpWitnesses()
		c.assertResult(c.deleteFirstObject(), resultOK)
		c.oracle.hasForked = true
		c.cutPowerOfAllHosts()
		c.startPeersExcept(append(c.restoreWitnesses(backups[1:]), backups[0].host)...)
		c.RunFor(2 * time.Minute)
		c.assertTrue(len(c.listHosts(isLeader)) == 0, "a witness leads without an acknowledged delete")
	})
}

// Each peer is away for up to 10 minutes and has then rebooted, or a new one takes its place. The rate is ten times the required 5% an hour.
func TestChurnWithRebootsNeedsNoAdministrator(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	size := shape{peerCount: 20, groupCount: 8, witnessCount: 5, objectCount: 8, clientCount: 1, epoch: time.Hour}
	runScript(t, size, func(c *cluster) {
		const departureCount, meanInterval = 10, 6 * time.Minute
		c.setRotationPaused(true)
		c.loadObjects(smallObjectSize)
		for range departureCount {
			c.RunFor(time.Duration(c.Random.ExpFloat64() * float64(meanInterval)))
			running := c.listRunningHosts()
			departed := running[c.Random.IntN(len(running))]
			if departed.cutPower(); c.DrawChance(0.5) {
				c.Schedule(c.DrawDuration(0, 10*time.Minute>>c.Random.IntN(6)), departed.startPeer)
			} else {
				c.joinPeer()
			}
		}
		c.RunFor(time.Minute)
		for _, object := range c.objects {
			var op *operation
			c.runOperations(1, func(cl *client, _ int, done func()) {
				op = cl.storeObjects([]protocol.ObjectID{object}, smallObjectSize, false, done)[0]
			})
			c.assertResult(op, resultOK)
		}
	})
}

// The second follower stops before the move, so only the monitors know of the later writes.
func TestMonitorsDisqualifyATrustedCopyOfAMovedWitness(t *testing.T) {
	t.Parallel()
	runScript(t, threeVoterShape, func(c *cluster) {
		c.setRotationPaused(true)
		c.loadObjects(smallObjectSize)
		c.waitForTrustedReplicas()
		leader, followers := c.getRoles()
		moved := followers[0]
		followers[1].crashPeer(true)
		image, watermarks := moved.disk.takeImage(), maps.Clone(moved.watermarks)
		c.assertResult(c.storeFirstObject(), resultOK)
		c.RunFor(3 * time.Second)
		leader.cutPower()
		moved.cutPower()
		moved.disk.restoreImage(image)
		moved.watermarks = watermarks
		c.startPeersExcept(leader)
		c.RunFor(time.Minute)
		c.assertResult(c.readFirstObject(), resultRefused)
	})
}

func TestRecoveryRebuildsAGroupWhoseVotersWaitForADisqualifiedOne(t *testing.T) {
	t.Parallel()
	runPausedScript(t, threeVoterShape, func(c *cluster) {
		witnesses := c.listWitnesses()
		for _, h := range witnesses {
			h.cutPower()
		}
		witnesses[0].disk.damageRecordAt(len(witnesses[0].disk.records) - 2)
		c.startPeersExcept()
		c.RunFor(time.Minute)
		c.assertWaitsFor(witnesses[1], witnesses[0])
		c.resumeRecovery(witnesses[1])
		c.assertFirstObjectIs(1)
	})
}

func TestRecoverySkipsNoVoterThatTheWaitingOnesCannotReach(t *testing.T) {
	t.Parallel()
	runPausedScript(t, threeVoterShape, func(c *cluster) {
		leader, followers := c.storeWithoutLastFollowers()
		removeCut := c.addCut(func(from, to protocol.PeerID) bool {
			return from == leader.record.ID && slices.Contains(followers, c.hostsByID[to])
		})
		c.startPeersExcept()
		c.RunFor(10 * time.Second)
		run := c.startRecoveryOn(c.startClient(protocol.RoleAdministrator), leader, recovery.Options{AcceptsLostWrites: true})
		run.runThrough(recovery.StepReport)
		c.assertTrue(protocol.GetCode(run.getResult().Err) == protocol.CodeUnreachable, "the result is %+v", run.getResult())
		removeCut()
		c.RunFor(15 * time.Second)
		c.assertFirstObjectIs(2)
	})
}
