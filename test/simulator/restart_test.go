package simulator

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"custody/internal/protocol"
)

func isRaftTraffic(_, _ *host, message protocol.Message) bool { return hasRaftMessage(message) }

func TestUncommittedEntryOfDeadLeaderDoesNotBlockMajority(t *testing.T) {
	t.Parallel()
	runPausedScript(t, minimalShape, func(c *cluster) {
		leader, followers := c.getRoles()
		followers[3].crashPeer(false)
		c.holdMessages(isRaftTraffic)
		c.proposeEntry(leader)
		followers[0].restartPeer()
		c.RunFor(30 * time.Second)
		leader.crashPeer(false)
		c.passMessages()
		c.assertResult(c.storeFirstObject(), resultOK)
	})
}

func TestRolledBackReplicaDoesNotElectLeaderWithoutCommittedEntry(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		leader, followers := c.getRoles()
		image := followers[1].disk.takeImage()
		removeCut := c.isolateHosts(followers[2], followers[3])
		c.RunFor(2 * time.Second)
		c.assertResult(c.storeFirstObject(), resultOK)
		c.RunFor(time.Second)
		leader.crashPeer(false)
		followers[0].crashPeer(false)
		followers[1].restartOnImage(image)
		removeCut()
		c.RunFor(40 * time.Second)
		c.assertResult(c.readFirstObject(), resultRefused)
	})
}

func TestEmptyDiskDoesNotVote(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		leader, followers := c.getRoles()
		removeCut := c.isolateHosts(followers[2], followers[3])
		c.assertResult(c.storeFirstObject(), resultOK)
		leader.crashPeer(false)
		followers[0].crashPeer(false)
		followers[1].restartOnImage(diskImage{})
		removeCut()
		c.RunFor(40 * time.Second)
		c.assertResult(c.readFirstObject(), resultRefused)
	})
}

func TestAcknowledgementInFlightAcrossRollbackIsNotForgotten(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		leader, followers := c.getRoles()
		rolledBack, laggingFollowers := followers[1], followers[2:]
		image, position := rolledBack.disk.takeImage(), c.oracle.groups[0].position
		// Only the leader and followers[0] get the entry, and the third acknowledgement is delayed.
		removeCut := c.addCut(func(from, to protocol.PeerID) bool {
			return from == leader.record.ID && slices.Contains(laggingFollowers, c.hostsByID[to])
		})
		deliverAcknowledgement := c.holdMessages(func(from, _ *host, message protocol.Message) bool {
			return from == rolledBack && hasRaftMessage(message)
		})
		c.proposeEntry(leader)
		isAcrossSplit := func(from, to *host) bool {
			return slices.Contains(followers[1:], from) != slices.Contains(followers[1:], to)
		}
		c.holdMessages(func(from, to *host, message protocol.Message) bool {
			return hasRaftMessage(message) && isAcrossSplit(from, to)
		})
		removeCut()
		rolledBack.restartOnImage(image)
		c.RunFor(300 * time.Millisecond)
		// Every voter has answered the poll. From now on only the group's monitors can reveal the rollback.
		c.holdMessages(func(from, to *host, _ protocol.Message) bool {
			witnesses := c.listWitnesses()
			return slices.Contains(witnesses, from) && slices.Contains(witnesses, to) && isAcrossSplit(from, to)
		})
		deliverAcknowledgement()
		c.RunFor(time.Minute)
		c.assertTrue(c.oracle.groups[0].position == position+1, "position is %d, expected %d", c.oracle.groups[0].position, position+1)
	})
}

func TestVoteInFlightAcrossRollbackIsNotForgotten(t *testing.T) {
	t.Parallel()
	size := spareShape
	size.witnessCount = 3
	runPausedScript(t, size, func(c *cluster) {
		oldLeader, followers := c.getRoles()
		candidate, rolledBack := followers[0], followers[1]
		image := rolledBack.disk.takeImage()
		// The old leader is paused during an election, in which the deciding vote is delayed.
		oldLeader.process.Pause()
		hasVoted := false
		deliverVote := c.holdMessages(func(from, _ *host, message protocol.Message) bool {
			hasVoted = hasVoted || from == rolledBack && hasRaftMessage(message, raftpb.MsgVoteResp)
			return hasVoted && from == rolledBack
		})
		c.dropMessages(func(from, to *host, message protocol.Message) bool {
			return to == oldLeader || from == rolledBack && hasRaftMessage(message, raftpb.MsgPreVote)
		})
		c.assertTrue(c.RunUntil(time.Minute, func() bool { return hasVoted }), "the follower never voted")
		c.holdMessages(func(from, to *host, message protocol.Message) bool {
			return hasRaftMessage(message) && (from == candidate || to == candidate)
		})
		rolledBack.restartOnImage(image)
		oldLeader.process.Resume()
		// The rolled-back replica must not help the old leader to commit in the term that it has left.
		c.proposeEntry(oldLeader)
		c.RunFor(700 * time.Millisecond)
		position := c.oracle.groups[0].position
		deliverVote()
		c.RunFor(100 * time.Millisecond)
		c.assertTrue(isLeader(candidate), "the delayed vote did not elect the candidate")
		c.assertTrue(candidate.node.Witness.GetLedger(0).GetApplied() == position, "the new leader lacks committed position %d", position)
	})
}

// commitUnknownPromotion commits the promotion of a learner that has the longest log of the followers.
func (c *cluster) commitUnknownPromotion(hangsLeaderDisk bool) (leader *host, followers []*host) {
	c.assertResult(c.deleteFirstObject(), resultOK) // The promotion of its holder would wait for a handoff.
	leader, followers = c.getRoles()
	followers[0].setState(protocol.PeerDanger)
	c.waitForStep(stepMembersChanged)
	deliverAcknowledgements := c.holdMessages(func(from, _ *host, message protocol.Message) bool {
		return slices.Contains(followers, from) && hasRaftMessage(message, raftpb.MsgAppResp)
	})
	c.RunFor(1500 * time.Millisecond)
	// Every log ends with the learner's promotion. The learner alone gets one more entry, and no one learns of the commit.
	c.holdMessages(func(_, to *host, message protocol.Message) bool {
		return slices.Contains(followers, to) && hasRaftMessage(message)
	})
	leader.disk.isHung = hangsLeaderDisk
	c.proposeEntry(leader)
	c.holdMessages(isRaftTraffic)
	deliverAcknowledgements()
	c.RunFor(2 * time.Second)
	c.assertTrue(c.oracle.groups[0].route.CountVoters() == 4, "the promotion did not commit")
	return leader, followers
}

func TestFreshLogOfUnawarePromotedLearnerDoesNotBlockElection(t *testing.T) {
	t.Parallel()
	size := spareShape
	size.witnessCount = 3
	runPausedScript(t, size, func(c *cluster) {
		leader, followers := c.commitUnknownPromotion(false)
		leader.destroyHost()
		for _, follower := range followers {
			follower.restartPeer()
		}
		c.passMessages()
		c.RunFor(25 * time.Second)
		c.assertResult(c.storeFirstObject(), resultOK)
	})
}

func TestFreshLogOfUnawarePromotedLearnerIsNoFloorAfterAReboot(t *testing.T) {
	t.Parallel()
	size := spareShape
	size.witnessCount = 3
	runPausedScript(t, size, func(c *cluster) {
		leader, followers := c.commitUnknownPromotion(true)
		leader.disk.writes, leader.disk.isHung = nil, false
		leader.restartPeer()
		for _, follower := range followers {
			follower.rebootPeer()
		}
		c.passMessages()
		c.RunFor(25 * time.Second)
		c.assertResult(c.storeFirstObject(), resultOK)
	})
}

func TestRestartOfFollowerCausesNoElection(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		leader, followers := c.getRoles()
		electionCount := leader.node.Witness.GetStatus().ElectionCount
		for _, follower := range followers {
			follower.restartPeer()
			c.RunFor(5 * time.Second)
		}
		c.assertTrue(isLeader(leader) && leader.node.Witness.GetStatus().ElectionCount == electionCount, "the leader's term ended")
	})
}

func TestPowerFailureDuringWritesRetiresNoReplica(t *testing.T) {
	t.Parallel()
	runPausedScript(t, minimalShape, func(c *cluster) {
		cl := c.clients[0]
		cl.process.Run(func() { cl.storeObjects(c.objects, smallObjectSize, false, func() {}) })
		for range 1 + c.Random.IntN(8) {
			c.waitForStep(stepLogWriteStarted)
		}
		for _, h := range c.hosts {
			h.crashPeer(false)
		}
		c.endFaults()
		c.RunFor(30 * time.Second)
		c.assertTrue(c.counts["configuration change"] == 0, "a witness was replaced")
	})
}

func TestTruncatedTailIsNotEvidenceOfRollback(t *testing.T) {
	t.Parallel()
	runPausedScript(t, minimalShape, func(c *cluster) {
		deposed, followers := c.getRoles()
		removeCut := c.isolateHosts(followers[1:]...)
		for range 3 {
			c.proposeEntry(deposed)
		}
		deposed.process.Pause()
		c.waitForCondition(time.Minute, "the majority has a leader", func() bool { return slices.ContainsFunc(followers, isLeader) })
		removeCut()
		c.RunFor(2 * time.Second)
		followers[0].restartPeer()
		deposed.process.Resume()
		c.RunFor(30 * time.Second)
	})
}

func TestReturningReplicaPollsNewestConfiguration(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		leader, followers := c.getRoles()
		absent := followers[3]
		absent.crashPeer(false)
		for _, evacuating := range followers[1:3] {
			evacuating.setState(protocol.PeerDanger)
		}
		c.waitForCondition(25*time.Second, "both evacuating witnesses are replaced", func() bool {
			return followers[1].node.Witness.IsEmpty() && followers[2].node.Witness.IsEmpty()
		})
		c.assertTrue(c.isWitness(absent, 0), "the absent witness was replaced too")
		recruits := slices.DeleteFunc(c.listWitnesses(), func(h *host) bool { return h == leader || slices.Contains(followers, h) })
		for _, h := range []*host{followers[1], followers[2], leader, recruits[0]} {
			h.crashPeer(false)
		}
		absent.startPeer()
		c.RunFor(25 * time.Second)
		c.assertResult(c.storeFirstObject(), resultOK)
	})
}

func TestRemovedWitnessVotesUntilRemovalIsWidelyApplied(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		leader, followers := c.getRoles()
		removed := followers[0]
		removed.setState(protocol.PeerDanger)
		// Only the removed witness learns from the leader that its removal has committed.
		c.holdMessages(func(from, to *host, message protocol.Message) bool {
			applied := leader.node.Witness.GetLedger(0).GetGroupConfig()
			isMember := applied.HasPeer(removed.record.ID)
			return !isMember && from == leader && to != removed && hasRaftMessage(message)
		})
		for c.isWitness(removed, 0) {
			c.waitForStep(stepMembersChanged)
		}
		c.RunFor(time.Second)
		leader.crashPeer(false)
		followers[1].crashPeer(false)
		c.assertResult(c.storeFirstObject(), resultOK)
	})
}

func TestGroupSurvivesPowerFailureAtEachStepOfReplacement(t *testing.T) {
	t.Parallel()
	for changeCount := range 3 {
		runPausedScript(t, spareShape, func(c *cluster) {
			_, followers := c.getRoles()
			followers[0].destroyHost()
			for range 1 + changeCount {
				c.waitForStep(stepMembersChanged)
			}
			for _, h := range c.hosts {
				h.crashPeer(false)
			}
			c.endFaults()
		})
	}
}

func TestEveryBootstrapWitnessIsReplacedInTurn(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		for _, bootstrapMember := range c.listWitnesses() {
			bootstrapMember.destroyHost()
			c.joinPeer()
			c.waitUntil(45*time.Second, c.checkGroups)
			c.assertFirstObjectIs(1)
		}
	})
}

func TestRolledBackReplicaRetiresAfterItsWriteCountHasCaughtUp(t *testing.T) {
	t.Parallel()
	runPausedScript(t, minimalShape, func(c *cluster) {
		oldLeader, followers := c.getRoles()
		rolledBack := followers[0]
		c.waitForCondition(time.Minute, "the follower has the last entry", func() bool {
			return rolledBack.node.Witness.GetLedger(0).GetApplied() == c.oracle.groups[0].position
		})
		image := rolledBack.disk.takeImage()
		// Only the old leader learns of the forgotten write, which never commits.
		isPair := func(h *host) bool { return h == oldLeader || h == rolledBack }
		c.holdMessages(func(from, to *host, _ protocol.Message) bool {
			return from != nil && to != nil && isPair(from) != isPair(to)
		})
		c.proposeEntry(oldLeader)
		c.holdMessages(func(from, to *host, _ protocol.Message) bool { return from == oldLeader || to == oldLeader })
		rolledBack.restartOnImage(image)
		c.RunFor(25 * time.Second)
		leader, _ := c.getRoles()
		for range 4 {
			c.proposeEntry(leader)
		}
		c.assertTrue(rolledBack.node.Witness.GetStatus().RetiredCount == 0, "the replica retired without evidence")
		c.passMessages()
		c.waitForCondition(10*time.Second, "the replica has retired", func() bool { return rolledBack.node.Witness.GetStatus().RetiredCount == 1 })
	})
}
