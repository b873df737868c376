package directory

import (
	"testing"
	"time"

	"custody/internal/protocol"
)

func TestSustainedChangesTravelInFewMessages(t *testing.T) {
	const duration, changeInterval = time.Minute, 400 * time.Millisecond
	c := startCluster(t, 100)
	c.messageCount = 0
	for index := range int(duration / changeInterval) {
		peer := c.peers[index%len(c.peers)]
		peer.process.Run(func() { peer.gossip.UpdateSelf((*protocol.PeerRecord).MarkStopping) })
		c.RunFor(changeInterval)
	}
	rate := float64(c.messageCount) / float64(len(c.peers)) / duration.Seconds()
	if t.Logf("a peer has sent %.1f messages a second", rate); rate > 7 {
		t.Error("expected at most 7")
	}
	c.waitForConvergence("the last change", 15*time.Second)
}

// The routes exceed their budget, so exchanges are expedited throughout.
func TestBacklogLimitsPushesExceptOrders(t *testing.T) {
	const duration, changeInterval = 30 * time.Second, 100 * time.Millisecond
	c := startCluster(t, 300)
	c.messageCount = 0
	for index, peer := range c.peers[:duration/changeInterval] {
		peer.process.Run(func() { peer.gossip.UpdateSelf((*protocol.PeerRecord).MarkStopping) })
		peer.mergeRoute(createRoute(protocol.GroupID(index), 1, 1, 2, 3))
		c.RunFor(changeInterval)
	}
	rate := float64(c.messageCount) / float64(len(c.peers)) / duration.Seconds()
	if t.Logf("a peer has sent %.1f messages a second", rate); rate > 9 {
		t.Error("expected at most 9")
	}
	c.peers[0].process.Run(func() {
		mergeSignedOrder(t, c.peers[0].table, protocol.Order{Serial: 1, Kind: protocol.OrderAlert, Domain: "10.200.0.5"})
	})
	c.RunFor(time.Second)
	for _, peer := range c.peers {
		if peer.table.Orders.GetOrderCount() != 1 {
			t.Fatalf("peer %s lacks the order after 1s", peer.process.Caller.ID)
		}
	}
	c.waitForConvergence("the last change", time.Minute)
}
