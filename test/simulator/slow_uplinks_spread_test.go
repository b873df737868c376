package simulator

import (
	"fmt"
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/testassert"
)

// A stripe needs more holders than the fast peers are. Its documents then go to slow peers, however late those already are.
func TestKnownIssueSpreadOfStripesOverloadsSlowUplinks(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	const slowPeerCount, slowUplink, documentSize = 12, 400e3 / 8, 1 << 20
	size := shape{Parity: true, peerCount: 20, groupCount: 1, witnessCount: 5, objectCount: 128, clientCount: 1, epoch: 25 * time.Second}
	var violation error
	runOneSeed(t, size, func(c *cluster) {
		for _, h := range c.hosts {
			h.uplink.rate, h.downlink.rate = 100*defaultLinkRate, 0
		}
		for _, h := range c.listHosts(func(h *host) bool { return !c.isWitness(h, 0) })[:slowPeerCount] {
			h.uplink.rate = slowUplink
		}
		c.loadObjectsByClass(documentSize)
		// The first holds, which precede the measurements of the uplinks, do not count.
		c.RunFor(5 * time.Minute)
		for startedAt := c.GetNow(); violation == nil && c.GetNow()-startedAt < 10*time.Minute; c.RunFor(time.Second) {
			for _, id := range c.objects {
				if since := c.oracle.objects[id].heldSince; since > startedAt && c.GetNow()-since > c.epoch+protocol.GracePeriod {
					violation = fmt.Errorf("peer %s has held a document for %s, beside fast peers", c.getHolder(id), c.GetNow()-since)
				}
			}
		}
	})
	testassert.ExpectKnownIssue(t, violation)
}
