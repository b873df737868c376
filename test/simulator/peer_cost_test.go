package simulator

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/simulator/simnet"
	"custody/test/testassert"
)

var costPeerCount = flag.Int("cost-peer-count", 300, "smaller population of TestPeerCostDoesNotGrowWithThePopulation")

// freeDeliveryCount copies of each changed route and each order do not count. Every peer must get one, and their number grows with the archive.
const freeDeliveryCount = 3

// peerCost maps a quantity to its mean for one peer. It excludes streams and snapshots.
type peerCost map[string]float64

// costMeter attributes the messages of a cluster to the phases of a run.
type costMeter struct {
	*cluster
	t *testing.T
	// isConnected has the pairs of peers, the lower ID first, that have exchanged a message in the current phase.
	// Each phase begins without connections, because a small archive would find more of them open by chance.
	isConnected map[[2]protocol.PeerID]bool
	kindSizes   map[string]int // Of the current phase.
	current     peerCost
	phaseCosts  map[string]peerCost
}

func (m *costMeter) countSend(from *simnet.Process, to protocol.PeerID, envelope protocol.Envelope, size int) {
	m.oracle.checkSend(from, to, envelope, size)
	share, pair := 1/float64(m.peerCount), [2]protocol.PeerID{min(from.Caller.ID, to), max(from.Caller.ID, to)}
	if kind := protocol.GetOperationName(envelope.Body.Message); kind != "SnapshotChunk" {
		m.current["messages"] += share
		m.current["bytes"] += share * float64(size)
		m.kindSizes[kind] += size
	}
	if !m.isConnected[pair] && from.Dial(to) != nil && !m.IsCut(from.Caller.ID, to) {
		m.isConnected[pair] = true
		m.current["handshakes"] += share
	}
}

// measurePhase runs a disturbance, which must end with equal directories within duration.
func (m *costMeter) measurePhase(name string, duration time.Duration, runDisturbance func()) {
	start, table := m.GetNow(), m.hosts[m.peerCount-1].table // No storm switches this peer off.
	orderCount, positions := table.Orders.GetOrderCount(), map[protocol.GroupID]protocol.Position{}
	for _, group := range m.archive.ListGroupIDs() {
		positions[group] = table.Routes.GetGroupConfig(group).Position
	}
	m.current, m.kindSizes, m.isConnected, m.ObserveSend = peerCost{}, map[string]int{}, map[[2]protocol.PeerID]bool{}, m.countSend
	runDisturbance()
	end := m.GetNow()
	m.waitUntil(start+duration-end, func() error {
		running := m.listRunningHosts()
		if slices.ContainsFunc(running, func(h *host) bool { return h.table.GetDigest() != running[0].table.GetDigest() }) {
			return fmt.Errorf("the directories differ after the %s", name)
		}
		return nil
	})
	summary := fmt.Sprintf("%d peers, %s: ended after %s, directories agreed %s later;", m.peerCount, name, (end - start).Round(time.Second), m.GetNow()-end)
	m.RunFor(start + duration - m.GetNow())
	for _, kind := range slices.Sorted(maps.Keys(m.kindSizes)) {
		if size := m.kindSizes[kind] / m.peerCount; float64(size) > m.current["bytes"]/100 {
			summary += fmt.Sprintf(" %s %d", kind, size)
		}
	}
	for _, quantity := range slices.Sorted(maps.Keys(m.current)) {
		summary += fmt.Sprintf("; %.1f %s", m.current[quantity], quantity)
	}
	m.t.Log(summary)
	changedSize := len(table.EncodeOrders(orderCount))
	for group, position := range positions {
		if route := table.Routes.GetGroupConfig(group); route.Position != position {
			changedSize += len(protocol.Encode(&route))
		}
	}
	m.current["bytes"] -= float64(freeDeliveryCount * changedSize)
	m.t.Logf("the changed routes and orders have %d bytes", changedSize)
	m.phaseCosts[name] = m.current
}

// runStorm alerts a sixth of the peers, and switches them off once all are empty.
func (c *cluster) runStorm() {
	alerted, order := c.listHosts(func(h *host) bool { return slices.Index(c.hosts, h) < c.peerCount/6 }), protocol.Order{Kind: protocol.OrderAlert}
	for _, h := range alerted {
		order.Peers = append(order.Peers, h.record.ID)
	}
	c.issueOrder(order)
	c.RunFor(2 * time.Second)
	c.assertTrue(!slices.ContainsFunc(alerted, func(h *host) bool { return !h.node.IsEvacuating() }), "a peer lacks its alert after 2s")
	c.waitUntil(repairTimeout, c.checkEvacuations)
	for _, h := range alerted {
		h.crashPeer(true)
	}
}

func (c *cluster) runSplit() {
	defer c.isolateHosts(c.listHosts(func(*host) bool { return c.DrawChance(0.4) })...)()
	c.RunFor(70 * time.Second)
}

// measurePeerCosts simulates an archive with as many groups for each peer as one of 12,000 peers has.
func measurePeerCosts(t *testing.T, seed uint64, peerCount, objectsPerPeer int) map[string]peerCost {
	size := shape{peerCount: peerCount, groupCount: peerCount * 1024 / 12000, witnessCount: 5, objectCount: objectsPerPeer * peerCount, clientCount: peerCount / 12, epoch: 10 * time.Second}
	m := &costMeter{t: t, phaseCosts: map[string]peerCost{}}
	result := runScenario(seed, getTraceOutput(), func(*simnet.World) shape { return size }, func(c *cluster) {
		m.cluster = c
		c.RunFor(5 * time.Second)
		c.loadObjects(smallObjectSize)
		for _, loader := range c.clients {
			loader.process.Crash(true)
		}
		c.RunFor(2 * c.epoch) // Spreads the batches over all peers.
		c.epoch = 10 * time.Minute
		c.setRotationPaused(false)
		c.RunFor(time.Minute)
		m.measurePhase("storm", 90*time.Second, c.runStorm)
		m.measurePhase("split", 2*time.Minute, c.runSplit)
	})
	if result.Err != nil {
		t.Errorf("%d peers: %v", peerCount, result.Err)
	}
	return m.phaseCosts
}

// checkCostGrowth compares each cost of a peer in two archives, as the mean of its growth over seedCount seeds.
func checkCostGrowth(t *testing.T, objectsPerPeer, seedCount int, maxFactor float64) error {
	const populationFactor = 4
	smaller, larger := make([]map[string]peerCost, seedCount), make([]map[string]peerCost, seedCount)
	var runs sync.WaitGroup
	for index := range seedCount {
		seed := *firstSeed + uint64(index)
		runs.Go(func() { smaller[index] = measurePeerCosts(t, seed, *costPeerCount, objectsPerPeer) })
		runs.Go(func() { larger[index] = measurePeerCosts(t, seed, *costPeerCount*populationFactor, objectsPerPeer) })
	}
	runs.Wait()
	var violations []error
	for phase, costs := range smaller[0] {
		for quantity := range costs {
			factor := 0.0
			for index := range seedCount {
				factor += larger[index][phase][quantity] / smaller[index][phase][quantity] / float64(seedCount)
			}
			t.Logf("%s: %.3f times the %s", phase, factor, quantity)
			if factor > maxFactor {
				violations = append(violations,
					fmt.Errorf("%s: %d times the peers cause %.2f times the %s for each, expected at most %.2f", phase, populationFactor, factor, quantity, maxFactor))
			}
		}
	}
	return errors.Join(violations...)
}

// One seed's growth of the messages varies from 1.17 to 1.31 with the schedule alone, so only a mean can have a close limit.
func TestPeerCostDoesNotGrowWithThePopulation(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	testassert.RequireNoError(t, checkCostGrowth(t, 2, 4, 1.26))
}

// In the smaller archive the batches of one group often meet on one holder and merge, which they do less in the larger one.
func TestKnownIssuePeerCostGrowsWithThePopulation(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	testassert.ExpectKnownIssue(t, checkCostGrowth(t, 6, 1, 1.3))
}
