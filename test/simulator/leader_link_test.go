package simulator

import (
	"errors"
	"slices"
	"testing"
	"time"

	"custody/internal/core/bandwidth"
	"custody/internal/protocol"
	"custody/test/testassert"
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

// slowUplinkRate is the lowest at which a witness keeps its seat. The snapshot of slowLeaderShape needs over a minute at that rate.
const slowUplinkRate = protocol.MinWitnessUplink

var slowLeaderShape = shape{peerCount: 9, groupCount: 1, witnessCount: 5, objectCount: 3456, clientCount: 1, epoch: 2 * time.Minute, namePadding: 1000}

// restartWithUplink restarts a peer that has measured rate, and waits until it has caught up.
func (c *cluster) restartWithUplink(h *host, rate int64) {
	h.crashPeer(true)
	h.uplink.rate, h.uplinkEstimate = float64(rate), bandwidth.Estimate{IsMeasured: true, Uplink: rate}
	h.startPeer()
	c.RunFor(5 * time.Second)
}

// loadBesideSlowLeader stores the objects, which keep rotating. It then makes each message of a witness wait for its uplink.
func (c *cluster) loadBesideSlowLeader(followerRate int64) (leader *host, followers []*host) {
	for objects := range slices.Chunk(c.objects, 128) {
		c.runOperations(1, func(cl *client, _ int, done func()) { cl.storeObjects(objects, 1, false, done) })
	}
	for _, h := range c.listWitnesses() {
		c.restartWithUplink(h, slowUplinkRate)
	}
	leader, followers = c.getRoles()
	for _, h := range followers {
		c.restartWithUplink(h, followerRate)
	}
	c.assertTrue(isLeader(leader), "the leader has changed")
	idleTimes := map[protocol.PeerID]time.Duration{}
	c.Intercept = func(from, _ protocol.PeerID, envelope protocol.Envelope, deliver func()) bool {
		sender := c.hostsByID[from]
		if sender != nil {
			sendDuration := time.Duration(float64(len(protocol.Encode(&envelope))) / sender.uplink.rate * float64(time.Second))
			idleTimes[from] = max(idleTimes[from], c.GetNow()) + sendDuration
			c.Schedule(idleTimes[from]-c.GetNow(), deliver)
		}
		return sender != nil
	}
	return leader, followers
}

// isReplacedInTime puts three followers in danger, so that the last needs a successor, and reports whether all are empty after a minute.
func (c *cluster) isReplacedInTime(followers []*host) bool {
	for _, h := range followers[:3] {
		h.setState(protocol.PeerDanger)
	}
	return c.RunUntil(time.Minute, func() bool {
		return !slices.ContainsFunc(followers[:3], func(h *host) bool { return !h.node.IsEmpty() })
	})
}

func TestLeaderOnASlowUplinkHandsOverToAFasterVoter(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	runScript(t, slowLeaderShape, func(c *cluster) {
		leader, followers := c.loadBesideSlowLeader(defaultLinkRate)
		initialCount := c.countElections()
		c.assertTrue(c.isReplacedInTime(followers), "the witnesses in danger keep their logs for a minute")
		c.waitForRotation()
		count := c.countElections() - initialCount
		c.assertTrue(!isLeader(leader) && count == 1, "%d elections, expected one transfer", count)
	})
}

func TestKnownIssueLargeGroupOnSlowUplinksReleasesWitnessesLate(t *testing.T) {
	t.Parallel()
	var violation error
	runScript(t, slowLeaderShape, func(c *cluster) {
		_, followers := c.loadBesideSlowLeader(slowUplinkRate)
		initialCount := c.countElections()
		if !c.isReplacedInTime(followers) {
			violation = errors.New("the witnesses in danger keep their logs for a minute")
		}
		c.assertTrue(c.countElections() == initialCount, "the leadership moved between equal uplinks")
	})
	testassert.ExpectKnownIssue(t, violation)
}
