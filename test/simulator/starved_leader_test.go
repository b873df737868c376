package simulator

import (
	"fmt"
	"testing"
	"time"

	"custody/internal/core/bandwidth"
	"custody/test/testassert"
)

func (c *cluster) restartOnUnlimitedLinks() {
	c.links.isUnlimited = true
	for _, h := range c.hosts {
		h.crashPeer(true)
		h.uplinkEstimate = bandwidth.Estimate{IsMeasured: true}
		h.startPeer()
	}
}

func TestStarvedLeaderKeepsItsTermWhileABulkLoadAwaitsParity(t *testing.T) {
	t.Parallel()
	runOneSeed(t, shape{Parity: true, peerCount: 16, groupCount: 1, witnessCount: 5, objectCount: 800, clientCount: 1, epoch: 10 * time.Minute}, func(c *cluster) {
		c.restartOnUnlimitedLinks()
		c.RunFor(time.Minute)
		c.loadObjectsByClass(smallObjectSize)
		starved, _ := c.getRoles()
		initialCount, end := c.countElections(), c.GetNow()+40*time.Second
		starved.starveHost(time.Second, end)
		for c.GetNow() < end {
			status := c.queryParityStatus()
			c.assertTrue(status.UnprotectedCount == int64(len(c.objects)) && c.countElections() == initialCount,
				"%d elections beside %d unprotected documents, expected none beside all", c.countElections()-initialCount, status.UnprotectedCount)
		}
	})
}

func TestStarvedLeaderHandsOverToAnIdleVoter(t *testing.T) {
	t.Parallel()
	// The delays are below the election timeout, so no follower campaigns.
	const maxSchedulingDelay = time.Second
	runScript(t, shape{peerCount: 16, groupCount: 1, witnessCount: 5, objectCount: 40, clientCount: 1, epoch: 10 * time.Second}, func(c *cluster) {
		c.restartOnUnlimitedLinks()
		c.loadObjects(smallObjectSize)
		c.RunFor(time.Minute)
		starved, followers := c.getRoles()
		countElections := func() (count uint64) {
			for _, h := range append(followers, starved) {
				count += h.node.Witness.GetStatus().ElectionCount
			}
			return count
		}
		initialCount, startedAt := countElections(), c.GetNow()
		starved.starveHost(maxSchedulingDelay, startedAt+3*time.Minute)
		c.waitForCondition(time.Minute, "another voter leads", func() bool { return countElections() > initialCount })
		t.Logf("the leadership moved after %s", c.GetNow()-startedAt)
		c.RunFor(startedAt + 3*time.Minute + maxSchedulingDelay - c.GetNow())
		c.assertTrue(!isLeader(starved) && countElections() == initialCount+1, "the group had %d elections, expected 1", countElections()-initialCount)
		c.checkConvergence()
	})
}

// An ordinary read needs only a majority, but a decoding read needs the leader.
func TestKnownIssueStarvedLeaderDelaysDecodingReads(t *testing.T) {
	t.Parallel()
	const maxSchedulingDelay, readTimeout, readCount = 4 * time.Second, 6 * time.Second, 20
	var violation error
	runOneSeed(t, classShape, func(c *cluster) {
		c.setRotationPaused(true)
		c.loadProtectedObjects(smallObjectSize)
		c.RunFor(5 * time.Second)
		c.getHolder(c.objects[0]).destroyHost()
		measureSlowestRead := func() (slowest time.Duration) {
			for range readCount {
				startedAt := c.GetNow()
				c.runOperations(1, func(cl *client, _ int, done func()) { cl.readObject(c.objects[0], done) })
				slowest = max(slowest, c.GetNow()-startedAt)
			}
			return slowest
		}
		c.assertTrue(measureSlowestRead() < readTimeout, "a read beside an idle leader took over %s", readTimeout)
		leader, _ := c.getRoles()
		leader.starveHost(maxSchedulingDelay, c.GetNow()+readCount*operationTimeout)
		if slowest := measureSlowestRead(); slowest > readTimeout {
			violation = fmt.Errorf("a decoding read took %s beside idle followers, expected at most %s", slowest, readTimeout)
		}
	})
	testassert.ExpectKnownIssue(t, violation)
}
