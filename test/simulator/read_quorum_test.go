package simulator

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"custody/internal/protocol"
)

// confirmReads runs count ReadIndex rounds in turn on a fast network, and returns the number of heartbeats to each follower.
func (c *cluster) confirmReads(count int) map[*host]int {
	c.Conditions.MaxLatency = time.Millisecond
	heartbeatCounts := map[*host]int{}
	c.holdMessages(func(_, to *host, message protocol.Message) bool {
		if hasRaftMessage(message, raftpb.MsgHeartbeat) {
			heartbeatCounts[to]++
		}
		return false
	})
	for range count {
		_, err := requestGroup[*protocol.Location](c, c.clients[0], &protocol.ConfirmRead{Object: c.objects[0]})
		c.assertNoError(err)
	}
	return heartbeatCounts
}

func TestBusyGroupSendsReadRoundsToAMajorityOnly(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		const roundCount = 200
		total := 0
		for _, count := range c.confirmReads(roundCount) {
			total += count
		}
		c.assertTrue(total < roundCount*5/2, "%d rounds sent %d heartbeats, expected about 2 each", roundCount, total)
	})
}

func TestReadRoundFallsBackToTheOtherFollowers(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		const roundCount = 50
		heartbeatCounts := c.confirmReads(roundCount)
		_, followers := c.getRoles()
		for _, follower := range followers {
			if heartbeatCounts[follower] > roundCount/2 {
				follower.process.Pause()
				break
			}
		}
		// The first round waits for the fallback, and then another follower takes the paused one's rank.
		startedAt := c.GetNow()
		c.confirmReads(5)
		c.assertTrue(c.GetNow()-startedAt < 50*time.Millisecond, "5 rounds took %s, expected that none waits for a periodic heartbeat", c.GetNow()-startedAt)
	})
}
