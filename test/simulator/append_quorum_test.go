package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/protocol"
)

const distantFollowerDelay = 100 * time.Millisecond

// delayTwoFollowers makes two followers the last to acknowledge each entry, and returns them and the other two.
func (c *cluster) delayTwoFollowers() (distant, near []*host) {
	leader, followers := c.getRoles()
	distant, near = followers[:2], followers[2:]
	c.Conditions.MaxLatency = time.Millisecond
	c.Intercept = func(from, _ protocol.PeerID, envelope protocol.Envelope, deliver func()) bool {
		if !slices.Contains(distant, c.hostsByID[from]) || !hasRaftMessage(envelope.Body.Message) {
			return false
		}
		leader.process.Post(distantFollowerDelay, deliver)
		return true
	}
	c.dropMessages(isGroupRequest[*protocol.CheckCopies]) // The wipe of an overwritten version would add an entry.
	c.assertResult(c.storeFirstObject(), resultOK)
	c.RunFor(time.Second)
	return distant, near
}

// countLogWrites omits the writes that have only a commit index.
func (c *cluster) countLogWrites() map[*host]int {
	writeCounts, lastIndexes := map[*host]int{}, map[*host]uint64{}
	for _, h := range c.hosts {
		lastIndexes[h] = h.node.Witness.GetReplicaState(0).LastIndex
	}
	c.observeStep = func(observed step, h *host) {
		if lastIndex := h.node.Witness.GetReplicaState(0).LastIndex; observed == stepLogWriteStarted && lastIndex != lastIndexes[h] {
			writeCounts[h]++
			lastIndexes[h] = lastIndex
		}
	}
	return writeCounts
}

func TestSpareFollowersWriteBothEntriesOfAStoreAtOnce(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		const storeCount = 20
		distant, _ := c.delayTwoFollowers()
		spareWriteCount := 0
		for range storeCount {
			promptCounts := c.countLogWrites()
			c.assertResult(c.storeFirstObject(), resultOK)
			c.RunFor(distantFollowerDelay / 2)
			lateCounts := c.countLogWrites()
			c.RunFor(3 * time.Second)
			for _, follower := range distant {
				spareWriteCount += promptCounts[follower]
				c.assertTrue(lateCounts[follower] == 0, "follower %s wrote an acknowledged store late", follower)
			}
		}
		// A slow fsync in the majority causes a fallback.
		c.assertTrue(spareWriteCount < 3*storeCount, "%d stores caused %d writes on 2 spare followers, expected about %d", storeCount, spareWriteCount, 2*storeCount)
	})
}

func TestStoreFallsBackToTheSpareFollowers(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		_, near := c.delayTwoFollowers()
		for _, follower := range near {
			follower.process.Pause()
		}
		startedAt := c.GetNow()
		c.assertResult(c.storeFirstObject(), resultOK)
		c.assertTrue(c.GetNow()-startedAt < 5*distantFollowerDelay, "the store took %s, expected less than %s", c.GetNow()-startedAt, 5*distantFollowerDelay)
	})
}

func TestSpareFollowersGetAPrepareThatNoCommitFollows(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		distant, _ := c.delayTwoFollowers()
		writeCounts := c.countLogWrites()
		c.dropMessages(isGroupRequest[*protocol.Commit])
		cl := c.clients[0]
		cl.process.Run(func() { cl.storeObjects(c.objects[:1], smallObjectSize, false, func() {}) })
		c.waitForCondition(1200*time.Millisecond, "both spare followers write the entry", func() bool {
			return writeCounts[distant[0]] == 1 && writeCounts[distant[1]] == 1
		})
		c.passMessages()
		c.RunFor(operationTimeout)
	})
}
