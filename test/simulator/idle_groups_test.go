package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/core/timing"
	"custody/internal/protocol"
)

func (c *cluster) sumElections() (electionCount uint64, leaderCount int) {
	for _, h := range c.listRunningHosts() {
		status := h.node.Witness.GetStatus()
		electionCount, leaderCount = electionCount+status.ElectionCount, leaderCount+status.LeaderCount
	}
	return electionCount, leaderCount
}

// assertIdleTraffic expects at most 16 bytes for each heartbeat and its response, with all other traffic, and no election.
func (c *cluster) assertIdleTraffic() {
	const tickCount = 20
	byteCount := 0
	c.Intercept = func(_, _ protocol.PeerID, envelope protocol.Envelope, _ func()) bool {
		byteCount += len(protocol.Encode(&envelope))
		return false
	}
	before, _ := c.sumElections()
	c.RunFor(tickCount * timing.TickInterval)
	c.passMessages()
	after, _ := c.sumElections()
	size := byteCount / (tickCount * c.groupCount * (c.witnessCount - 1))
	c.assertTrue(size <= 16 && after == before, "idle groups sent %d bytes a heartbeat, and had %d elections", size, after-before)
}

func TestIdleGroupsSendFewBytesAndStillFailOver(t *testing.T) {
	t.Parallel()
	runScript(t, shape{peerCount: 7, groupCount: 128, witnessCount: 5, objectCount: 1, clientCount: 1, epoch: time.Hour}, func(c *cluster) {
		c.RunFor(10 * time.Second)
		c.assertIdleTraffic()

		leader := c.listHosts(func(h *host) bool { return h.node.Witness.GetStatus().LeaderCount > 0 })[0]
		leader.crashPeer(false)
		c.waitForCondition(3*timing.ElectionTimeout, "every group has a running leader", func() bool {
			_, leaderCount := c.sumElections()
			return leaderCount == c.groupCount
		})
		leader.startPeer()
		c.RunFor(10 * time.Second)
		c.assertResult(c.storeFirstObject(), resultOK)
		c.RunFor(5 * time.Second)
		c.assertIdleTraffic()
	})
}

func TestIdleGroupReplacesAWitnessThatRestartsWithoutItsLog(t *testing.T) {
	t.Parallel()
	runScript(t, shape{peerCount: 9, groupCount: 1, witnessCount: 5, objectCount: 1, clientCount: 1, epoch: time.Hour}, func(c *cluster) {
		c.RunFor(10 * time.Second)
		_, followers := c.getRoles()
		lost, _ := c.oracle.groups[0].route.FindPeer(followers[0].record.ID)
		followers[0].restartOnImage(diskImage{})
		c.waitForCondition(10*time.Second, "the lost replica is replaced", func() bool { return !slices.Contains(c.oracle.groups[0].route.Members, lost) })
	})
}
