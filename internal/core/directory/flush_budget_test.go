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
