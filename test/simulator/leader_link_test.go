package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/protocol"
)

// degradeLinks adds a delay to each message from or to a degraded host. As over TCP, no message overtakes another.
func (c *cluster) degradeLinks(isDegraded func(*host) bool, drawDelay func() time.Duration) {
	arrivals := map[[2]protocol.PeerID]time.Duration{}
	c.Intercept = func(from, to protocol.PeerID, _ protocol.Envelope, deliver func()) bool {
		path := [2]protocol.PeerID{from, to}
		if !slices.ContainsFunc(path[:], func(id protocol.PeerID) bool { return c.hostsByID[id] != nil && isDegraded(c.hostsByID[id]) }) {
			return false
		}
		arrivals[path] = max(arrivals[path], c.GetNow()+drawDelay())
		c.Schedule(arrivals[path]-c.GetNow(), deliver)
		return true
	}
}

// drawRetransmissionDelay models 30% packet loss. The third retransmission arrives, so Raft's own timeout never expires.
func (c *cluster) drawRetransmissionDelay() (delay time.Duration) {
	for timeout := 200 * time.Millisecond; timeout < time.Second && c.DrawChance(0.3); timeout *= 2 {
		delay += timeout
	}
	return delay
}

// drawQueueDelay models the full queues of a saturated link.
func (c *cluster) drawQueueDelay() time.Duration {
	return c.DrawDuration(150*time.Millisecond, 250*time.Millisecond)
}

func (c *cluster) countElections() (count uint64) {
	for _, h := range c.hosts {
		count += h.node.Witness.GetStatus().ElectionCount
	}
	return count
}

func TestLeaderOnABadLinkGivesUpLeadershipAndLosesTheNextElection(t *testing.T) {
	t.Parallel()
	for name, drawDelay := range map[string]func(*cluster) time.Duration{"loss": (*cluster).drawRetransmissionDelay, "queue": (*cluster).drawQueueDelay} {
		t.Run(name, func(t *testing.T) {
			runPausedScript(t, minimalShape, func(c *cluster) {
				degraded, others := c.getRoles()
				c.degradeLinks(func(h *host) bool { return h == degraded }, func() time.Duration { return drawDelay(c) })
				c.waitForCondition(time.Minute, "another witness leads", func() bool { return slices.ContainsFunc(others, isLeader) })
				electionCount := degraded.node.Witness.GetStatus().ElectionCount
				for range 8 {
					c.RunFor(15 * time.Second)
					c.assertTrue(degraded.node.Witness.GetStatus().ElectionCount == electionCount, "the witness on the bad link has won an election")
					others[slices.IndexFunc(others, isLeader)].pauseFor(10 * time.Second)
				}
			})
		})
	}
}

func TestDemotedWitnessLeadsIfOnlyItsLogIsComplete(t *testing.T) {
	t.Parallel()
	size := minimalShape
	size.peerCount, size.witnessCount = 5, 3
	runPausedScript(t, size, func(c *cluster) {
		demoted, others := c.getRoles()
		c.degradeLinks(func(h *host) bool { return h == demoted }, c.drawQueueDelay)
		c.waitForCondition(time.Minute, "another witness leads", func() bool { return slices.ContainsFunc(others, isLeader) })
		c.RunFor(time.Second)
		index := slices.IndexFunc(others, isLeader)
		leader, lagging := others[index], others[1-index]
		c.holdMessages(func(from, to *host, _ protocol.Message) bool { return from == leader && to == lagging })
		c.assertResult(c.storeFirstObject(), resultOK)
		leader.process.Pause()
		c.waitForCondition(30*time.Second, "the demoted witness leads", func() bool { return isLeader(demoted) })
	})
}

func TestLeadershipDoesNotCirculateAmongSlowWitnesses(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isDegraded       func(*host) bool
		maxElectionCount uint64
	}{
		"every link is slow":       {func(*host) bool { return true }, 0},
		"leading saturates a link": {isLeader, 4},
	} {
		t.Run(name, func(t *testing.T) {
			runPausedScript(t, minimalShape, func(c *cluster) {
				initialCount := c.countElections()
				c.degradeLinks(test.isDegraded, c.drawQueueDelay)
				c.RunFor(4 * time.Minute)
				count := c.countElections() - initialCount
				c.assertTrue(count <= test.maxElectionCount, "%d elections in 4 minutes, expected at most %d", count, test.maxElectionCount)
			})
		})
	}
}
