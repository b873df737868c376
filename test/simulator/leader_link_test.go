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

func TestSlowLinksCauseNoElectionAndNoLateHandoff(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isDegraded func(*host) bool
		drawDelay  func(*cluster) time.Duration
	}{
		"the leader loses packets": {isLeader, (*cluster).drawRetransmissionDelay},
		"leading saturates a link": {isLeader, (*cluster).drawQueueDelay},
		"every link is slow":       {func(*host) bool { return true }, (*cluster).drawQueueDelay},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, minimalShape, func(c *cluster) {
				c.loadObjects(smallObjectSize)
				initialCount := c.countElections()
				c.degradeLinks(test.isDegraded, func() time.Duration { return test.drawDelay(c) })
				for end := c.GetNow() + 4*time.Minute; c.GetNow() < end; {
					c.waitForRotation()
					c.assertResult(c.readFirstObject(), resultOK)
				}
				count := c.countElections() - initialCount
				c.assertTrue(count == 0, "%d elections in 4 minutes, expected none", count)
			})
		})
	}
}
