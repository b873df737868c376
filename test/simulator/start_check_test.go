package simulator

import (
	"flag"
	"maps"
	"slices"
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

var (
	restartPeerCount  = flag.Int("restart-peer-count", 48, "peers of TestStartChecksEndAfterACommonPowerFailure")
	restartGroupCount = flag.Int("restart-group-count", 128, "groups of TestStartChecksEndAfterACommonPowerFailure")
)

// queryMeter counts the queries of start checks that peers send to each other, including forwarded and repeated ones.
type queryMeter struct {
	totalCount     int
	receivedCounts map[[2]uint64]int // By receiver and second.
}

func (c *cluster) measureStartQueries() *queryMeter {
	meter := &queryMeter{receivedCounts: map[[2]uint64]int{}}
	c.ObserveSend = func(from *simnet.Process, to protocol.PeerID, envelope protocol.Envelope, size int) {
		c.oracle.checkSend(from, to, envelope, size)
		if isGroupRequest[*protocol.CheckUnlabelledBytes](nil, nil, envelope.Body.Message) {
			meter.totalCount++
			meter.receivedCounts[[2]uint64{uint64(to), uint64(c.GetNow() / time.Second)}]++
		}
	}
	return meter
}

func TestStartChecksEndAfterACommonPowerFailure(t *testing.T) {
	t.Parallel()
	peerCount, groupCount := *restartPeerCount, *restartGroupCount
	size := shape{peerCount: peerCount, groupCount: groupCount, witnessCount: 5, objectCount: 4 * groupCount, clientCount: 8, epoch: time.Minute, modelsChecksum: true}
	for name, isUrgent := range map[string]bool{"paced": false, "urgent": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := runScenario(*firstSeed, getTraceOutput(), func(*simnet.World) shape { return size }, func(c *cluster) {
				c.Conditions.MaxLatency = 80 * time.Millisecond
				c.RunFor(15 * time.Second)
				c.loadObjects(smallObjectSize)
				timeout := 2*time.Minute + time.Duration(groupCount)*time.Second
				for _, h := range c.hosts {
					h.cutPower()
					h.disk.hasGaps, h.disk.lacksChecksum = true, true
					if isUrgent {
						h.disk.quota, h.disk.unlabelledByteCount, timeout = 1<<30, 1<<29, 2*time.Minute
					}
					c.Schedule(c.DrawDuration(0, 10*time.Second), h.startPeer)
				}
				meter, start := c.measureStartQueries(), c.GetNow()
				c.RunFor(10 * time.Second)
				c.waitForCondition(timeout, "every retention has ended", func() bool {
					return !slices.ContainsFunc(c.hosts, func(h *host) bool { return h.disk.retainsUnlabelledSpace })
				})
				queriesPerPair := float64(meter.totalCount) / float64(peerCount*groupCount)
				t.Logf("%s until the last retention ended, %.2f queries for each peer and group, at most %d to one peer in a second",
					c.GetNow()-start, queriesPerPair, slices.Max(slices.Collect(maps.Values(meter.receivedCounts))))
				finalCount := meter.totalCount
				c.assertTrue(finalCount >= peerCount*groupCount/2, "the start checks have sent only %d queries", finalCount)
				c.waitForRotation()
				c.assertTrue(meter.totalCount == finalCount, "%d queries have followed the last start check", meter.totalCount-finalCount)
			})
			if result.Err != nil {
				t.Fatal(result.Err)
			}
		})
	}
}
