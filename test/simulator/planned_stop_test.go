package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/core/membership"
	"custody/internal/protocol"
)

// defaultStopTimeout is that of 'custody peer'.
const defaultStopTimeout = 10 * time.Minute

var growthOrder = protocol.Order{Kind: protocol.OrderFormat, Format: protocol.NewestFormat, AllowsGroupGrowth: true}

// stopHosts stops the peers together, and returns once all have exited.
func (c *cluster) stopHosts(hosts []*host, timeout time.Duration) {
	for _, h := range hosts {
		h.stopPeerWithin(defaultStopTimeout, func() {})
	}
	c.waitForCondition(timeout, "the stopping peers have exited", func() bool { return !slices.ContainsFunc(hosts, (*host).isRunning) })
}

// countGroups returns the number of groups whose committed configuration isCounted accepts.
func (c *cluster) countGroups(isCounted func(protocol.GroupConfig) bool) (count int) {
	for _, state := range c.oracle.groups {
		if isCounted(state.route) {
			count++
		}
	}
	return count
}

func (c *cluster) lacksMajority(route protocol.GroupConfig) bool {
	runningCount := 0
	for _, member := range route.Members {
		if !member.IsLearner && c.hostsByID[member.Peer].isRunning() {
			runningCount++
		}
	}
	return runningCount <= route.CountVoters()/2
}

func (c *cluster) waitForVoterCount(timeout time.Duration, expected int) {
	c.witnessCount = expected
	c.waitUntil(timeout, c.checkGroups)
}

func TestThirdOfThePeersStopsWithoutLosingAMajority(t *testing.T) {
	t.Parallel()
	for name, voterCount := range map[string]int{"five voters": 5, "seven voters": 7} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScript(t, shape{peerCount: 60, groupCount: 64, witnessCount: 5, objectCount: 256, clientCount: 2, epoch: time.Hour}, func(c *cluster) {
				if voterCount == 7 {
					c.issueOrder(growthOrder)
				}
				c.waitForVoterCount(time.Minute, voterCount)
				c.loadObjects(smallObjectSize)
				stopped := c.hosts[:20]
				c.stopHosts(stopped, time.Minute)
				lostCount := c.countGroups(c.lacksMajority)
				c.assertTrue(lostCount == 0, "%d of %d groups have no majority, expected 0", lostCount, c.groupCount)
				for _, h := range stopped {
					c.assertTrue(c.countSeats(h) == 0 && len(h.disk.copies) == 0, "peer %s has exited with %d seats and %d copies, expected none", h, c.countSeats(h), len(h.disk.copies))
				}
				c.waitForVoterCount(30*time.Second, voterCount)
			})
		})
	}
}

func TestGeneralShutdownConcentratesNoSeatsOnTheLastPeers(t *testing.T) {
	t.Parallel()
	const peerCount, groupCount, voterCount = 24, 96, 5
	const maxSeatCount = 2 * groupCount * voterCount / peerCount
	for name, batchSize := range map[string]int{"together": peerCount, "in quarters": peerCount / 4, "one by one": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScript(t, shape{peerCount: peerCount, groupCount: groupCount, witnessCount: voterCount, objectCount: 1, clientCount: 1, epoch: time.Hour}, func(c *cluster) {
				c.RunFor(10 * time.Second)
				// Once a peer has exited with a seat, the ordinary repair of an unreachable voter may exceed the limit.
				var firstStrandedAt time.Duration
				for hosts := range slices.Chunk(c.hosts, batchSize) {
					c.stopHosts(hosts, 25*time.Second)
					if firstStrandedAt == 0 && slices.ContainsFunc(hosts, func(h *host) bool { return c.countSeats(h) > 0 }) {
						firstStrandedAt = c.GetNow()
					}
					shrunkCount := c.countGroups(func(route protocol.GroupConfig) bool { return route.CountVoters() < voterCount })
					c.assertTrue(shrunkCount == 0, "%d groups have fewer than %d voters", shrunkCount, voterCount)
				}
				c.assertTrue(c.GetNow()-firstStrandedAt < 30*time.Second, "the shutdown took %s after the successors had run out", c.GetNow()-firstStrandedAt)
				for _, h := range c.hosts {
					c.assertTrue(c.countSeats(h) <= maxSeatCount, "peer %s has %d seats, expected at most %d", h, c.countSeats(h), maxSeatCount)
				}
				for _, h := range c.hosts {
					h.startPeer()
				}
				c.waitUntil(time.Minute, c.checkGroups)
			})
		})
	}
}

func TestStoppingPeerExitsWithItsSeatIfNoCandidateAnswers(t *testing.T) {
	t.Parallel()
	runScript(t, shape{peerCount: 9, groupCount: 1, witnessCount: 5, objectCount: 1, clientCount: 1, epoch: time.Hour}, func(c *cluster) {
		c.RunFor(10 * time.Second)
		for _, h := range c.listHosts(func(h *host) bool { return !c.isWitness(h, 0) }) {
			h.cutPower()
		}
		_, followers := c.getRoles()
		c.stopHosts(followers[:1], protocol.GracePeriod/2+time.Second) // The longest timeout that slow replies can cause.
		c.assertTrue(c.isWitness(followers[0], 0), "the group has removed peer %s without a successor", followers[0])
	})
}

func TestGroupsGrowAndShrinkWithHysteresis(t *testing.T) {
	t.Parallel()
	runScript(t, shape{peerCount: 39, groupCount: 4, witnessCount: 5, objectCount: 8, clientCount: 1, epoch: time.Hour}, func(c *cluster) {
		expectSteadyCount := func(duration time.Duration, expected int) {
			c.RunFor(duration)
			c.waitForVoterCount(15*time.Second, expected)
		}
		c.loadObjects(smallObjectSize)
		c.issueOrder(growthOrder)
		expectSteadyCount(time.Minute, 5)
		c.joinPeer()
		c.waitForVoterCount(time.Minute, 7)

		c.stopHosts(c.hosts[:10], time.Minute)
		expectSteadyCount(65*time.Minute, 7)
		c.stopHosts(c.hosts[10:11], time.Minute)
		expectSteadyCount(5*time.Minute, 7)
		expectSteadyCount(time.Hour, 5)
		for _, h := range c.hosts[1:11] {
			h.startPeer()
		}
		expectSteadyCount(time.Minute, 5)
	})
}

func TestLongUptimeIsPreferredWithinTwiceTheShare(t *testing.T) {
	t.Parallel()
	const peerCount, serverCount, groupCount, voterCount = 30, 4, 120, 5
	const share = groupCount * voterCount / peerCount
	runScript(t, shape{peerCount: peerCount, groupCount: groupCount, witnessCount: voterCount, objectCount: 1, clientCount: 1, epoch: time.Hour}, func(c *cluster) {
		c.RunFor(10 * time.Second)
		servers := c.hosts[:serverCount]
		for _, h := range servers {
			h.crashPeer(true)
			h.uptime = membership.Uptime{Credit: 72 * time.Hour, RecordedAt: h.uptime.RecordedAt}
			h.startPeer()
			c.RunFor(5 * time.Second)
		}
		for _, h := range c.hosts[serverCount : serverCount+8] {
			c.stopHosts([]*host{h}, time.Minute)
			h.startPeer()
		}
		c.RunFor(3 * time.Minute)
		for _, h := range servers {
			count := c.countSeats(h)
			c.assertTrue(count >= 3*share/2 && count <= 2*share, "peer %s has %d seats, expected 1.5 to 2 times the share of %d", h, count, share)
		}
	})
}
