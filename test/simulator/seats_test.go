package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/core/bandwidth"
	"custody/internal/protocol"
	"custody/test/simulator/simnet"
	"custody/test/testassert"
)

func TestLostGroupsDoNotDelayLaterRepairs(t *testing.T) {
	t.Parallel()
	size := shape{peerCount: 30, groupCount: 256, witnessCount: 5, objectCount: 1, clientCount: 1, epoch: time.Hour}
	result := runScenario(0, getTraceOutput(), func(*simnet.World) shape { return size }, func(c *cluster) {
		c.RunFor(10 * time.Second)
		for _, h := range c.hosts[:10] {
			h.crashPeer(true)
		}
		c.RunFor(3 * time.Minute)
		faultTarget := c.hosts[10]
		faultTarget.crashPeer(true)
		c.waitForCondition(45*time.Second, "every group with a majority has replaced the witness", func() bool {
			return !slices.ContainsFunc(c.archive.ListGroupIDs(), func(group protocol.GroupID) bool {
				running := c.listHosts(func(h *host) bool { return h.isRunning() && c.isWitness(h, group) })
				return c.isWitness(faultTarget, group) && len(running) > size.witnessCount/2
			})
		})
	})
	testassert.RequireNoError(t, result.Err)
}

// listVotersWithCopies returns the voters of group 0 that the group records as holders.
func (c *cluster) listVotersWithCopies() []*host {
	return c.listHosts(func(h *host) bool {
		member, isMember := c.oracle.groups[0].route.FindPeer(h.record.ID)
		return isMember && !member.IsLearner && slices.ContainsFunc(c.objects, func(object protocol.ObjectID) bool { return c.getHolder(object) == h })
	})
}

// runRecruitmentScript pauses rotation, gives each peer outside the group some documents, and runs script.
func runRecruitmentScript(t *testing.T, witnessCount, holderCount int, script func(*cluster)) {
	t.Helper()
	size := shape{peerCount: witnessCount + holderCount, groupCount: 1, witnessCount: witnessCount, objectCount: 20 * holderCount, clientCount: 1, epoch: time.Hour}
	runScript(t, size, func(c *cluster) {
		c.setRotationPaused(true)
		for objects := range slices.Chunk(c.objects, 1) {
			c.storeLargeDocuments(objects, 1<<20)
		}
		holders := c.listHosts(func(h *host) bool { return len(h.disk.copies) > 0 })
		c.assertTrue(len(holders) == holderCount, "%d peers have copies, expected %d", len(holders), holderCount)
		script(c)
	})
}

// waitForReplacement fails the run if a voter has a copy at any time until lost is replaced.
func (c *cluster) waitForReplacement(lost *host, timeout time.Duration) {
	c.assertTrue(c.RunUntil(timeout, func() bool {
		c.assertTrue(len(c.listVotersWithCopies()) == 0, "the voters %v have copies of their group", c.listVotersWithCopies())
		return !c.isWitness(lost, 0)
	}), "witness %s is not replaced after %s", lost, timeout)
}

func TestLearnerVotesOnlyAfterItsHandoffs(t *testing.T) {
	t.Parallel()
	runRecruitmentScript(t, 5, 3, func(c *cluster) {
		_, followers := c.getRoles()
		followers[0].destroyHost()
		c.waitForLearner()
		c.waitForReplacement(followers[0], 25*time.Second)
	})
}

func TestLearnerThatCannotHandOffYieldsToAnotherCandidate(t *testing.T) {
	t.Parallel()
	runRecruitmentScript(t, 5, 4, func(c *cluster) {
		_, followers := c.getRoles()
		followers[0].destroyHost()
		blocked := c.waitForLearner()
		blocked.dropsStreams = true
		c.waitForReplacement(followers[0], 90*time.Second)
		c.assertTrue(!c.isWitness(blocked, 0), "peer %s is a witness, although it has handed nothing off", blocked)
	})
}

func TestRepairEndsIfNoCandidateCanHandOff(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		witnessCount int
		timeout      time.Duration
	}{
		"a voter to spare": {5, 2 * time.Minute},
		"a bare majority":  {3, 8 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runRecruitmentScript(t, testCase.witnessCount, 4, func(c *cluster) {
				for _, h := range c.hosts {
					h.dropsStreams = true
				}
				_, followers := c.getRoles()
				followers[0].destroyHost()
				c.waitForLearner()
				c.waitForCondition(testCase.timeout, "the lost witness is replaced", func() bool { return !c.isWitness(followers[0], 0) })
			})
		})
	}
}

const verySlowUplinkRate = 80_000 / 8

func countReplicas(h *host) int { return h.node.Witness.GetStatus().ReplicaCount }

func TestSlowPeerLosesItsSeatsAndGetsNoOthers(t *testing.T) {
	t.Parallel()
	for name, slowDown := range map[string]func(*host){
		"limited": func(h *host) { h.maxUploadRate = verySlowUplinkRate },
		"measured": func(h *host) {
			h.uplinkEstimate = bandwidth.Estimate{IsMeasured: true, Uplink: verySlowUplinkRate}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScript(t, shape{peerCount: 12, groupCount: 32, witnessCount: 5, objectCount: 1, clientCount: 1, epoch: time.Hour}, func(c *cluster) {
				c.RunFor(10 * time.Second)
				slow := c.hosts[0]
				slow.crashPeer(true)
				slowDown(slow)
				slow.startPeer()
				c.waitForCondition(15*time.Second, "the slow peer has no replica", func() bool { return countReplicas(slow) == 0 })
				for _, h := range c.hosts[1:4] {
					h.destroyHost()
					c.assertTrue(!c.RunUntil(90*time.Second, func() bool { return countReplicas(slow) > 0 }), "the slow peer has got a replica")
				}
				c.assertNoError(c.checkGroups())

				slow.crashPeer(true)
				slow.maxUploadRate, slow.uplinkEstimate = 0, bandwidth.Estimate{}
				slow.startPeer()
				c.waitForCondition(time.Minute, "the peer has a replica once it is fast", func() bool { return countReplicas(slow) > 0 })
			})
		})
	}
}

func TestArchiveOfSlowPeersRepairsItsGroup(t *testing.T) {
	t.Parallel()
	runScript(t, spareShape, func(c *cluster) {
		for _, h := range c.hosts {
			h.maxUploadRate = verySlowUplinkRate
			h.restartPeer()
		}
		c.RunFor(2 * time.Minute)
		c.assertTrue(c.counts["configuration change"] == 0, "%d configuration changes, expected 0", c.counts["configuration change"])
		leader, followers := c.getRoles()
		followers[0].destroyHost()
		leader.setState(protocol.PeerLeaving)
		c.waitForCondition(time.Minute, "both witnesses are replaced", func() bool {
			return !c.isWitness(leader, 0) && !c.isWitness(followers[0], 0) && c.checkGroups() == nil
		})
	})
}
