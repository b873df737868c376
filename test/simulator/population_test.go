package simulator

import (
	"flag"
	"slices"
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

var populationSize = flag.Int("peer-count", 300, "number of peers of TestPopulation; 12,000 need about 30 GB of memory with GOGC=100")

// TestPopulation runs churn, a flight storm and a 60/40 split together, with 12 peers per group and 2 objects per peer.
func TestPopulation(t *testing.T) {
	t.Parallel()
	size := shape{
		peerCount: *populationSize, groupCount: *populationSize * 1024 / 12000, witnessCount: 5,
		objectCount: 2 * *populationSize, clientCount: 8, epoch: time.Minute,
	}
	result := runScenario(*firstSeed, getTraceOutput(), func(*simnet.World) shape { return size }, func(c *cluster) {
		c.Conditions.MaxLatency = 150 * time.Millisecond
		c.RunFor(5 * time.Second)
		c.loadObjects(smallObjectSize)
		load := c.startWorkload(time.Second)
		c.RunFor(10 * time.Second)

		// 5% an hour, for a quarter of an hour, at one instant. The first hosts are the contacts of joiners.
		for _, index := range c.Random.Perm(len(c.hosts) - 8)[:size.peerCount/80] {
			c.hosts[8+index].destroyHost()
			c.joinPeer()
		}
		alertedAt := c.GetNow()
		c.issueOrder(protocol.Order{Kind: protocol.OrderAlert, Domain: "domain1"})
		c.RunFor(3 * time.Second)
		evacuating := c.listHosts(func(h *host) bool { return h.isRunning() && h.node.IsEvacuating() })
		t.Logf("%d peers are evacuating %s after the alert", len(evacuating), c.GetNow()-alertedAt)

		removeCut := c.isolateHosts(c.listHosts(func(*host) bool { return c.DrawChance(0.4) })...)
		c.RunFor(45 * time.Second)
		removeCut()
		healedAt := c.GetNow()
		c.waitForCondition(repairTimeout, "every evacuating peer is empty", func() bool {
			return !slices.ContainsFunc(evacuating, func(h *host) bool { return !h.node.IsEmpty() })
		})
		t.Logf("every evacuating peer is empty %s after the heal", c.GetNow()-healedAt)
		load.stopWorkload()
		c.checkConvergence()
	})
	t.Logf("%d events in %s of simulated time: %v", result.EventCount, result.SimulatedTime, result.Counts)
	if result.Err != nil {
		t.Fatal(result.Err)
	}
}
