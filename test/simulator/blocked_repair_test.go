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

func TestEvacuatingWitnessIsReleasedBesideOneThatCannotBeReplaced(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		witnessCount, crashedCount int
		state                      protocol.PeerState
	}{
		"in danger, one of five is down":  {5, 1, protocol.PeerDanger},
		"leaving, one of five is down":    {5, 1, protocol.PeerLeaving},
		"in danger, two of five are down": {5, 2, protocol.PeerDanger},
		"in danger, one of three is down": {3, 1, protocol.PeerDanger},
	} {
		for role, index := range map[string]int{"leader": 0, "follower": 1} {
			t.Run(name+", "+role, func(t *testing.T) {
				t.Parallel()
				size := minimalShape
				size.peerCount, size.witnessCount = testCase.witnessCount+2, testCase.witnessCount
				runScript(t, size, func(c *cluster) {
					c.loadObjects(smallObjectSize)
					leader, followers := c.getRoles()
					for _, h := range followers[len(followers)-testCase.crashedCount:] {
						h.crashPeer(true)
					}
					c.RunFor(40 * time.Second)
					evacuating := []*host{leader, followers[0]}[index]
					evacuating.setState(testCase.state)
					c.waitForCondition(time.Minute, "the evacuating witness is empty", evacuating.node.IsEmpty)
					evacuating.crashPeer(true)
					c.assertResult(c.readFirstObject(), resultOK)
					c.endFaults()
					evacuating.setState(protocol.PeerActive)
					c.checkConvergence()
				})
			})
		}
	}
}

func TestPeersWithFullDisksDoNotBlockRecruitment(t *testing.T) {
	t.Parallel()
	const fullCount = 20
	size := shape{peerCount: 12, groupCount: 8, witnessCount: 5, objectCount: 1, clientCount: 1, epoch: time.Hour}
	runScript(t, size, func(c *cluster) {
		// These peers have no replica, so leaders prefer them.
		for range fullCount {
			joiner := c.joinPeer()
			joiner.disk.isFull = true
		}
		c.RunFor(10 * time.Second)
		lost := c.listWitnesses()[0]
		lost.destroyHost()
		c.waitForCondition(time.Minute+fullCount*15*time.Second, "every group has replaced the lost witness", func() bool {
			return !slices.ContainsFunc(c.archive.ListGroupIDs(), func(group protocol.GroupID) bool { return c.isWitness(lost, group) })
		})
	})
}

func TestAbsentPeerThatRestartsWithALowerRevisionLearnsOfItsLostCopies(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		leader, _ := c.getRoles()
		holder := c.getHolder(c.objects[0])
		c.RunFor(5 * time.Minute) // The leader no longer repeats its notifications about the first start.
		holder.crashPeer(true)
		c.waitForCondition(2*time.Minute, "every peer lists the holder as absent", func() bool {
			return !slices.ContainsFunc(c.listRunningHosts(), func(h *host) bool { return !h.table.Peers.IsAbsent(holder.record.ID) })
		})
		// On an empty disk the revision comes from the clock, which is behind.
		holder.record.Revision, holder.tableFile = holder.record.Revision-revisionsPerBoot-100, nil
		holder.restartOnImage(diskImage{})
		c.waitUntil(time.Minute, c.checkDamageReports)
		c.assertTrue(isLeader(leader), "the leader has changed")
	})
}

// massLoss is an archive that has lost 40% of its peers at once.
type massLoss struct {
	*cluster
	lost []*host
}

// runMassLoss runs check 75 s after the loss. That is the time to detect an unreachable witness, and 45 s to replace it.
func runMassLoss(check func(massLoss)) error {
	size := shape{peerCount: 60, groupCount: 400, witnessCount: 5, objectCount: 1, clientCount: 1, epoch: 10 * time.Minute}
	return runScenario(0, getTraceOutput(), func(*simnet.World) shape { return size }, func(c *cluster) {
		c.RunFor(10 * time.Second)
		lost := c.hosts[size.peerCount*6/10:]
		for _, h := range lost {
			h.crashPeer(true)
		}
		c.RunFor(75 * time.Second)
		check(massLoss{c, lost})
	}).Err
}

// checkRepairs returns an error if a group still has exactly lostCount lost witnesses.
func (m massLoss) checkRepairs(lostCount int) error {
	groups := slices.DeleteFunc(m.archive.ListGroupIDs(), func(group protocol.GroupID) bool {
		return len(m.listHosts(func(h *host) bool { return slices.Contains(m.lost, h) && m.isWitness(h, group) })) != lostCount
	})
	if len(groups) > 0 {
		return fmt.Errorf("%d groups still have %d lost witnesses", len(groups), lostCount)
	}
	return nil
}

func TestGroupsWithABareMajorityAreRepairedFirstAfterAMassLoss(t *testing.T) {
	t.Parallel()
	testassert.RequireNoError(t, runMassLoss(func(m massLoss) { m.assertNoError(m.checkRepairs(2)) }))
}

func TestKnownIssueLastRepairsAfterAMassLossAreLate(t *testing.T) {
	t.Parallel()
	var violation error
	testassert.RequireNoError(t, runMassLoss(func(m massLoss) { violation = m.checkRepairs(1) }))
	testassert.ExpectKnownIssue(t, violation)
}

// cutLinksOf drops the messages between h and each of others.
func (c *cluster) cutLinksOf(h *host, others ...*host) {
	c.addCut(func(from, to protocol.PeerID) bool {
		return from == h.record.ID && slices.Contains(others, c.hostsByID[to]) || to == h.record.ID && slices.Contains(others, c.hostsByID[from])
	})
}

func TestWitnessInDangerIsReplacedIfTheLeaderLacksALinkToACandidate(t *testing.T) {
	t.Parallel()
	size := minimalShape
	size.peerCount, size.witnessCount = 5, 3
	runPausedScript(t, size, func(c *cluster) {
		leader, followers := c.getRoles()
		c.cutLinksOf(leader, c.getHolder(c.objects[0]))
		followers[0].setState(protocol.PeerDanger)
		c.waitForCondition(30*time.Second, "the witness in danger is empty", followers[0].node.IsEmpty)
		followers[0].setState(protocol.PeerActive)
	})
}

func TestLostWitnessIsReplacedIfOnlyOneVoterReachesTheCandidates(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		leader, followers := c.getRoles()
		for _, h := range []*host{leader, followers[1], followers[2]} {
			c.cutLinksOf(h, c.listHosts(func(h *host) bool { return !c.isWitness(h, 0) })...)
		}
		followers[0].crashPeer(true)
		c.waitForCondition(6*time.Minute, "the lost witness is replaced", func() bool { return !c.isWitness(followers[0], 0) })
	})
}

func TestLeaderWhoseCandidatesAreAbsentKeepsItsTerm(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		_, followers := c.getRoles()
		for _, h := range c.listHosts(func(h *host) bool { return !c.isWitness(h, 0) || h == followers[0] }) {
			h.crashPeer(true)
		}
		c.RunFor(3 * time.Minute)
		leader, _ := c.getRoles()
		c.assertTrue(!c.RunUntil(3*time.Minute, func() bool { return !isLeader(leader) }), "the leader has changed")
	})
}

func TestLeaderThatReachesOnlyItsFollowersBlocksNothing(t *testing.T) {
	t.Parallel()
	for _, peerCount := range []int{11, 40} {
		size := spareShape
		size.peerCount = peerCount
		runScript(t, size, func(c *cluster) {
			c.loadObjects(smallObjectSize)
			leader, followers := c.getRoles()
			c.cutLinksOf(leader, c.listHosts(func(h *host) bool { return !c.isWitness(h, 0) })...)
			for range 10 {
				c.waitForRotation()
			}
			c.assertResult(c.readFirstObject(), resultOK)
			c.assertResult(c.storeFirstObject(), resultOK)
			c.evacuateHolder(20 * time.Second)
			followers[0].setState(protocol.PeerDanger)
			c.waitForCondition(20*time.Second, "the witness in danger is empty", followers[0].node.IsEmpty)
			c.waitForCondition(90*time.Second, "it has a successor", func() bool { return c.oracle.groups[0].route.CountVoters() == size.witnessCount })
		})
	}
}

// evacuateBesideWitnesses makes the only other peer outside the group ineligible, and returns an error if the holder then cannot evacuate.
func (c *cluster) evacuateBesideWitnesses(excludeReceiver func(*host)) error {
	holder, receiver := c.getHolder(c.objects[0]), c.listReceivers()[0]
	excludeReceiver(receiver)
	err := catchViolation("expected that the holder in danger has no copy", func() { c.evacuateHolder(90 * time.Second) })
	c.RunFor(time.Minute)
	voterCount := c.oracle.groups[0].route.CountVoters()
	c.assertTrue(voterCount >= c.witnessCount-1, "the group has %d voters, expected at least %d", voterCount, c.witnessCount-1)
	c.endFaults()
	holder.setState(protocol.PeerActive)
	receiver.setState(protocol.PeerActive)
	return err
}

func TestGroupReleasesAWitnessAsTheOnlyReceiverOfAnEvacuation(t *testing.T) {
	t.Parallel()
	for name, excludeReceiver := range map[string]func(*host){
		"off": func(h *host) { h.crashPeer(true) }, "in danger": func(h *host) { h.setState(protocol.PeerDanger) },
	} {
		t.Run(name, func(t *testing.T) {
			runPausedScript(t, minimalShape, func(c *cluster) { c.assertNoError(c.evacuateBesideWitnesses(excludeReceiver)) })
		})
	}
}

// waitForEmptyHolder returns an error if holder still has a copy after 90 s.
func (c *cluster) waitForEmptyHolder(holder *host) error {
	return catchViolation("expected that the holder has no copy", func() {
		c.waitForCondition(90*time.Second, "the holder has no copy", func() bool { return len(holder.disk.copies) == 0 })
	})
}

func TestGroupReleasesAWitnessForALeavingHolder(t *testing.T) {
	t.Parallel()
	runPausedScript(t, minimalShape, func(c *cluster) {
		holder := c.getHolder(c.objects[0])
		c.listReceivers()[0].crashPeer(true)
		holder.setState(protocol.PeerLeaving)
		c.assertNoError(c.waitForEmptyHolder(holder))
		c.endFaults()
		holder.setState(protocol.PeerActive)
	})
}

// evacuateBesideCutLinks returns an error if the holder cannot evacuate, with only witnesses eligible and without its links to unreachable.
func (c *cluster) evacuateBesideCutLinks(unreachable ...*host) error {
	holder := c.getHolder(c.objects[0])
	c.listReceivers()[0].setState(protocol.PeerDanger)
	c.cutLinksOf(holder, unreachable...)
	holder.setState(protocol.PeerDanger)
	err := c.waitForEmptyHolder(holder)
	expectedCount := c.witnessCount
	if err == nil {
		expectedCount--
	}
	voterCount := c.oracle.groups[0].route.CountVoters()
	c.assertTrue(voterCount == expectedCount, "the group has %d voters, expected %d", voterCount, expectedCount)
	for _, h := range c.hosts {
		h.setState(protocol.PeerActive)
	}
	return err
}

func TestGroupReleasesAWitnessThatTheHolderReaches(t *testing.T) {
	t.Parallel()
	for reachableIndex := range minimalShape.witnessCount - 1 {
		runPausedScript(t, minimalShape, func(c *cluster) {
			_, followers := c.getRoles()
			c.assertNoError(c.evacuateBesideCutLinks(slices.Delete(followers, reachableIndex, reachableIndex+1)...))
		})
	}
}

func TestKnownIssueEvacuationWaitsIfTheHolderReachesOnlyTheLeader(t *testing.T) {
	t.Parallel()
	var violation error
	runPausedScript(t, minimalShape, func(c *cluster) {
		_, followers := c.getRoles()
		violation = c.evacuateBesideCutLinks(followers...)
	})
	testassert.ExpectKnownIssue(t, violation)
}

func TestGroupReleasesAWitnessIfTheOnlyReceiverIsUnreachableFromTheHolder(t *testing.T) {
	t.Parallel()
	runPausedScript(t, minimalShape, func(c *cluster) {
		c.assertNoError(c.evacuateBesideWitnesses(func(receiver *host) { c.cutLinksOf(c.getHolder(c.objects[0]), receiver) }))
	})
}

func TestGroupReleasesASecondWitnessIfTheFirstBecomesUnreachable(t *testing.T) {
	t.Parallel()
	runPausedScript(t, minimalShape, func(c *cluster) {
		holder := c.getHolder(c.objects[0])
		c.listReceivers()[0].crashPeer(true)
		_, followers := c.getRoles()
		var released *host
		c.dropMessages(func(from, to *host, _ protocol.Message) bool {
			if released == nil && slices.Contains(followers, to) && !c.isWitness(to, 0) {
				released = to
			}
			return released != nil && (from == holder && to == released || from == released && to == holder)
		})
		holder.setState(protocol.PeerDanger)
		c.assertNoError(c.waitForEmptyHolder(holder))
		c.assertTrue(released != nil, "no witness was released")
		c.endFaults()
		holder.setState(protocol.PeerActive)
	})
}

func TestKnownIssueEvacuationWaitsBesideThreeWitnesses(t *testing.T) {
	t.Parallel()
	size := minimalShape
	size.peerCount, size.witnessCount = 5, 3
	var violation error
	runPausedScript(t, size, func(c *cluster) { violation = c.evacuateBesideWitnesses(func(h *host) { h.crashPeer(true) }) })
	testassert.ExpectKnownIssue(t, violation)
}

// findRetainedLog returns an error if a witness in danger keeps its log without its links to the leader and followerCount followers.
func findRetainedLog(t *testing.T, followerCount int) (violation error) {
	runPausedScript(t, minimalShape, func(c *cluster) {
		leader, followers := c.getRoles()
		c.cutLinksOf(followers[0], append([]*host{leader}, followers[1:1+followerCount]...)...)
		followers[0].setState(protocol.PeerDanger)
		if !c.RunUntil(90*time.Second, followers[0].node.IsEmpty) {
			violation = errors.New("the witness in danger is not empty after 90 s")
		}
		c.assertTrue(!c.isWitness(followers[0], 0), "the group has not removed the witness in danger")
		followers[0].setState(protocol.PeerActive)
	})
	return violation
}

func TestRemovedWitnessDeletesItsLogBesideTwoCutLinks(t *testing.T) {
	t.Parallel()
	testassert.RequireNoError(t, findRetainedLog(t, 1))
}

func TestRemovedWitnessDeletesItsLogBesideThreeCutLinks(t *testing.T) {
	t.Parallel()
	testassert.RequireNoError(t, findRetainedLog(t, 2))
}

func TestRemovedWitnessKeepsItsLogWhileItsInformantReachesNoVoter(t *testing.T) {
	t.Parallel()
	runPausedScript(t, minimalShape, func(c *cluster) {
		leader, followers := c.getRoles()
		removed, informant := followers[0], followers[1]
		c.cutLinksOf(removed, leader, followers[2], followers[3])
		c.dropMessages(func(from, _ *host, message protocol.Message) bool {
			_, isPoll := message.(*protocol.PollReplica)
			return isPoll && from == informant
		})
		removed.setState(protocol.PeerDanger)
		c.assertTrue(!c.RunUntil(time.Minute, removed.node.IsEmpty), "the witness has deleted its log on the evidence of one voter")
		c.assertTrue(!c.isWitness(removed, 0), "the group has not removed the witness in danger")
		c.passMessages()
		c.waitForCondition(20*time.Second, "the removed witness is empty", removed.node.IsEmpty)
		removed.setState(protocol.PeerActive)
	})
}

func TestGroupOutlivesItsLeaderIfOnlyHalfHaveAppliedARemoval(t *testing.T) {
	t.Parallel()
	runPausedScript(t, minimalShape, func(c *cluster) {
		leader, followers := c.getRoles()
		removed, uninformed := followers[0], followers[2:]
		hasApplied := func(h *host) bool { return !h.node.Witness.GetLedger(0).GetGroupConfig().HasPeer(removed.record.ID) }
		removed.setState(protocol.PeerDanger)
		c.dropMessages(func(from, to *host, _ protocol.Message) bool {
			return from == leader && slices.Contains(uninformed, to) && hasApplied(leader)
		})
		c.waitForCondition(time.Minute, "the removed witness has deleted its replica", func() bool { return removed.node.Witness.GetLedger(0) == nil })
		c.assertTrue(!slices.ContainsFunc(uninformed, hasApplied), "more than half of the voters have applied the removal")
		leader.crashPeer(false)
		c.passMessages()
		c.waitForCondition(20*time.Second, "a follower leads", func() bool { return slices.ContainsFunc(followers[1:], isLeader) })
		removed.setState(protocol.PeerActive)
	})
}

func TestReleaseBesideASilentWitnessLeavesASpareVoter(t *testing.T) {
	t.Parallel()
	runPausedScript(t, minimalShape, func(c *cluster) {
		_, followers := c.getRoles()
		leaving, first, second := followers[0], followers[1], followers[2]
		first.crashPeer(false)
		leaving.setState(protocol.PeerLeaving)
		c.waitForCondition(time.Minute, "the leaving witness is released", func() bool { return !c.isWitness(leaving, 0) })
		second.crashPeer(false)
		c.assertResult(c.readFirstObject(), resultOK)
		leaving.setState(protocol.PeerActive)
		first.startPeer()
		second.startPeer()
	})
}
