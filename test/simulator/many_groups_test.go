package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/core/timing"
	"custody/internal/protocol"
	"custody/test/testassert"
)

// manyGroupsShape gives each peer 320 seats, as the default number of groups does in a small archive.
var manyGroupsShape = shape{peerCount: 16, groupCount: 1024, witnessCount: 5, objectCount: 16, clientCount: 1, epoch: time.Hour}

// limitMessageUplinks makes the messages of each peer share one queue of rate bytes per second.
func (c *cluster) limitMessageUplinks(rate int) {
	const headerSize = 80 // Of TLS, TCP and IP.
	idleAt := map[protocol.PeerID]time.Duration{}
	c.Intercept = func(from, _ protocol.PeerID, envelope protocol.Envelope, deliver func()) bool {
		if c.hostsByID[from] == nil {
			return false
		}
		size := headerSize + len(protocol.Encode(&envelope.Body))
		idleAt[from] = max(idleAt[from], c.GetNow()) + time.Duration(size)*time.Second/time.Duration(rate)
		c.Schedule(idleAt[from]-c.GetNow(), deliver)
		return true
	}
}

func (c *cluster) hasLeader(group protocol.GroupID) bool {
	return slices.ContainsFunc(c.hosts, func(h *host) bool {
		return h.isRunning() && h.node.Witness.GetReplica(group) != nil && h.node.Witness.GetReplica(group).GetLeaderPeer() == h.record.ID
	})
}

func (c *cluster) waitForEveryLeader() {
	c.waitForCondition(time.Minute, "every group has a leader", func() bool {
		return !slices.ContainsFunc(c.archive.ListGroupIDs(), func(group protocol.GroupID) bool { return !c.hasLeader(group) })
	})
}

func (c *cluster) sumReplacementCounts() (count uint64) {
	for _, h := range c.hosts {
		count += h.node.Witness.GetStatus().ReplacementCount
	}
	return count
}

func TestSeatsOfAThirdOfThePeersMoveOnSlowUplinks(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	const maxLeaderlessDuration = 4 * timing.ElectionTimeout // A failed transfer of the leadership, and an election.
	for name, beginHandover := range map[string]func(*host){
		"stop":   func(h *host) { h.stopPeerWithin(defaultStopTimeout, func() {}) },
		"danger": func(h *host) { h.setState(protocol.PeerDanger) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runOneSeed(t, manyGroupsShape, func(c *cluster) {
				c.waitForEveryLeader()
				c.limitMessageUplinks(1e6 / 8)
				leaving, startedAt := c.hosts[:5], c.GetNow()
				for _, h := range leaving {
					beginHandover(h)
				}
				ledAt := slices.Repeat([]time.Duration{startedAt}, c.groupCount)
				for slices.ContainsFunc(leaving, func(h *host) bool { return c.countSeats(h) > 0 }) {
					c.assertTrue(c.GetNow()-startedAt < 2*time.Minute, "the peers still have seats after 2m")
					c.RunFor(time.Second)
					for index, group := range c.archive.ListGroupIDs() {
						if c.hasLeader(group) {
							ledAt[index] = c.GetNow()
						}
						c.assertTrue(c.GetNow()-ledAt[index] <= maxLeaderlessDuration, "group %d has had no leader for over %s", group, maxLeaderlessDuration)
					}
				}
			})
		})
	}
}

func TestManyGroupsResumeAfterARebootOnSlowUplinks(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	runOneSeed(t, manyGroupsShape, func(c *cluster) {
		c.waitForEveryLeader()
		c.RunFor(10 * time.Second)
		c.cutPowerOfAllHosts()
		c.limitMessageUplinks(1e6 / 8)
		c.startPeersExcept()
		c.waitForEveryLeader()
	})
}

func TestBalancingOfManyGroupsEnds(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	runOneSeed(t, manyGroupsShape, func(c *cluster) {
		c.waitForEveryLeader()
		c.stopHosts(c.hosts[:1], time.Minute)
		c.hosts[0].startPeer()
		c.RunFor(100 * time.Second)
		earlierCount := c.sumReplacementCounts()
		c.RunFor(30 * time.Second)
		count, seatCount := c.sumReplacementCounts(), c.countSeats(c.hosts[0])
		c.assertTrue(count-earlierCount <= 100 && seatCount >= 240,
			"%d witnesses were replaced in 30s, and the returned peer has %d seats, expected at most 100 and at least 240 of its share of 320", count-earlierCount, seatCount)
	})
}
