package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"custody/internal/protocol"
)

func TestMajorityWithSlowDisksElectsALeader(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct{ witnessCount, crashedCount, slowCount int }{
		"one of three": {3, 0, 1}, "two of three": {3, 0, 2}, "one of a bare majority of five": {5, 1, 1}, "four of five": {5, 0, 4},
	} {
		t.Run(name, func(t *testing.T) {
			size := minimalShape
			size.peerCount, size.witnessCount = testCase.witnessCount+2, testCase.witnessCount
			runPausedScript(t, size, func(c *cluster) {
				leader, followers := c.getRoles()
				for _, h := range followers[:testCase.slowCount] {
					h.disk.extraWriteTime = 6 * time.Second
				}
				for _, h := range append(followers[len(followers)-testCase.crashedCount:], leader) {
					h.crashPeer(true)
				}
				position := c.oracle.groups[0].position
				c.waitForCondition(time.Minute, "a new leader has committed an entry", func() bool { return c.oracle.groups[0].position > position })
				for _, h := range followers {
					h.disk.extraWriteTime = 0
				}
			})
		})
	}
}

func TestPauseOfAFollowerDoesNotDelayAnElection(t *testing.T) {
	t.Parallel()
	runPausedScript(t, threeVoterShape, func(c *cluster) {
		leader, followers := c.getRoles()
		for _, follower := range followers {
			follower.process.Pause()
			c.RunFor(6 * time.Second)
			follower.process.Resume()
			c.RunFor(2 * time.Second)
		}
		c.assertTrue(isLeader(leader), "the leader has changed")
		leader.process.Pause()
		c.waitForCondition(8*time.Second, "a follower leads", func() bool { return slices.ContainsFunc(followers, isLeader) })
	})
}

// appendOnFailingLeader stops the followers, and gives their leader an entry that its disk fails to write.
func (c *cluster) appendOnFailingLeader() (leader *host, followers []*host) {
	leader, followers = c.getRoles()
	for _, follower := range followers {
		follower.crashPeer(false)
	}
	leader.disk.isReadOnly = true
	c.proposeEntry(leader)
	c.RunFor(10 * time.Second)
	return leader, followers
}

func TestUnwritableWitnessBlocksNoElectionOfKilledVoters(t *testing.T) {
	t.Parallel()
	runPausedScript(t, minimalShape, func(c *cluster) {
		leader, followers := c.appendOnFailingLeader()
		c.startPeersExcept()
		c.waitForCondition(10*time.Second, "a follower leads", func() bool { return slices.ContainsFunc(followers, isLeader) })
		leader.disk.isReadOnly = false
	})
}

func TestRebootedVotersNameTheUnwritableWitnessThatTheyWaitFor(t *testing.T) {
	t.Parallel()
	runPausedScript(t, minimalShape, func(c *cluster) {
		leader, followers := c.appendOnFailingLeader()
		for _, follower := range followers {
			follower.rebootPeer()
		}
		c.RunFor(15 * time.Second)
		c.assertWaitsFor(followers[0], leader)
		leader.disk.isReadOnly = false
	})
}

func TestWitnessesThatStartedReadOnlyVoteOnceTheirDisksAreWritable(t *testing.T) {
	t.Parallel()
	runPausedScript(t, threeVoterShape, func(c *cluster) {
		witnesses := c.listWitnesses()
		for _, h := range witnesses {
			h.disk.isReadOnly = true
			h.rebootPeer()
		}
		c.RunFor(time.Minute)
		c.assertResult(c.readFirstObject(), resultRefused)
		for _, h := range witnesses {
			h.disk.isReadOnly = false
		}
		c.assertResult(c.storeFirstObject(), resultOK)
	})
}

// The follower that has applied the removal has the shorter log, and the other one still counts four voters.
func TestFollowersElectALeaderAlthoughOnlyOneHasAppliedARemoval(t *testing.T) {
	t.Parallel()
	runPausedScript(t, threeVoterShape, func(c *cluster) {
		leader, followers := c.getRoles()
		removed, uninformed, group := followers[0], followers[1], c.oracle.groups[0]
		removed.destroyHost()
		c.assertTrue(c.RunUntil(2*time.Minute, func() bool { return group.route.CountVoters() == 4 }), "the group has not promoted a successor")
		informed := c.listHosts(func(h *host) bool { return c.isWitness(h, 0) && h != leader && !slices.Contains(followers, h) })[0]
		deliverAcknowledgements := c.holdMessages(func(_, _ *host, message protocol.Message) bool { return hasRaftMessage(message, raftpb.MsgAppResp) })
		c.RunFor(time.Second)
		c.dropMessages(func(_, to *host, message protocol.Message) bool {
			return to == informed && hasRaftMessage(message, raftpb.MsgApp)
		})
		c.proposeEntry(leader)
		c.dropMessages(func(from, to *host, _ protocol.Message) bool { return from == leader && to == uninformed })
		deliverAcknowledgements()
		countVoters := func(h *host) int { return h.node.Witness.GetLedger(0).GetGroupConfig().CountVoters() }
		c.waitForCondition(2*time.Second, "one follower has applied the removal", func() bool { return countVoters(informed) == 3 })
		c.assertTrue(countVoters(uninformed) == 4, "both followers have applied the removal")
		leader.crashPeer(false)
		c.passMessages()
		c.waitForCondition(20*time.Second, "a follower leads", func() bool { return isLeader(informed) || isLeader(uninformed) })
	})
}

// pauseRepeatedly lets the process of h run for only runDuration after each pause, until end.
func (h *host) pauseRepeatedly(pauseDuration, runDuration, end time.Duration) {
	h.process.Pause()
	h.cluster.Schedule(pauseDuration, func() {
		if h.process.Resume(); h.cluster.GetNow() < end {
			h.cluster.Schedule(runDuration, func() { h.pauseRepeatedly(pauseDuration, runDuration, end) })
		}
	})
}

func TestLeaderThatKeepsPausingDoesNotStopRotation(t *testing.T) {
	t.Parallel()
	for _, pauseDuration := range []time.Duration{2 * time.Second, 3 * time.Second, 4 * time.Second, 8 * time.Second, 14 * time.Second} {
		for _, witnessCount := range []int{3, 5} {
			t.Run(fmt.Sprintf("%s, %d witnesses", pauseDuration, witnessCount), func(t *testing.T) {
				size := spareShape
				size.witnessCount = witnessCount
				runScript(t, size, func(c *cluster) {
					c.loadObjects(smallObjectSize)
					leader, _ := c.getRoles()
					// These pauses extend the election timeout to its maximum.
					for _, duration := range []time.Duration{1900 * time.Millisecond, 4 * time.Second} {
						leader.pauseFor(duration)
						c.RunFor(time.Second)
					}
					leader.pauseRepeatedly(pauseDuration, 20*time.Millisecond, c.GetNow()+3*time.Minute)
					for range 3 {
						c.waitForHandoff(c.oracle.objects[c.objects[0]].heldSince)
					}
				})
			})
		}
	}
}
