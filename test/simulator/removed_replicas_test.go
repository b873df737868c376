package simulator

import (
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

// A peer that has slept returns with a replica of each group that has replaced it. No answer arrives, as on a full uplink.
func TestPollsOfRemovedReplicasDoNotGrowWithTheirNumber(t *testing.T) {
	t.Parallel()
	const (
		measuredDuration = time.Minute
		maxPollRate      = 40 // Calls per second.
	)
	runScript(t, shape{peerCount: 12, groupCount: 256, witnessCount: 5, objectCount: 1, clientCount: 1, epoch: time.Hour}, func(c *cluster) {
		c.RunFor(10 * time.Second)
		sleepingPeer := c.hosts[0]
		sleepingPeer.crashPeer(true)
		c.waitForCondition(time.Minute, "every group has replaced the peer", func() bool { return c.countSeats(sleepingPeer) == 0 })
		c.dropMessages(func(from, _ *host, message protocol.Message) bool {
			_, isPoll := message.(*protocol.PollReplica)
			return isPoll && from == sleepingPeer
		})
		sleepingPeer.startPeer()
		c.RunFor(20 * time.Second)
		pollCount, observeSend := 0, c.ObserveSend
		c.ObserveSend = func(from *simnet.Process, to protocol.PeerID, envelope protocol.Envelope, size int) {
			observeSend(from, to, envelope, size)
			if _, isPoll := envelope.Body.Message.(*protocol.PollReplica); isPoll && from == sleepingPeer.process {
				pollCount++
			}
		}
		c.RunFor(measuredDuration)
		rate := pollCount / int(measuredDuration.Seconds())
		c.assertTrue(rate > 0 && rate <= maxPollRate, "%d removed replicas send %d polls a second, expected 1 to %d", countReplicas(sleepingPeer), rate, maxPollRate)
		c.passMessages()
		c.waitForCondition(10*time.Second, "the peer has deleted its removed replicas", func() bool { return countReplicas(sleepingPeer) <= c.countSeats(sleepingPeer) })
	})
}

// countSeats returns the number of groups whose committed configuration has the host.
func (c *cluster) countSeats(h *host) (count int) {
	for group := range c.groupCount {
		if c.isWitness(h, protocol.GroupID(group)) {
			count++
		}
	}
	return count
}
