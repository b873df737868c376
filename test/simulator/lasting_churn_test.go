package simulator

import (
	"flag"
	"runtime"
	"testing"
	"time"

	"custody/internal/core/directory"
	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

var departedPeerCount = flag.Int("departed-peer-count", 40_000, "IDs of TestOnlyTheTableRetainsAbsentIDs; a year of churn among 12,000 peers leaves 5,256,000")

func measureLiveHeap() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // Empties the pools.
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// addDepartedPeers shows every peer count others that join, and have then been absent for a month. It waits for their expiry.
func (c *cluster) addDepartedPeers(count int) {
	const absenceDuration = protocol.Timestamp(30 * 24 * time.Hour / time.Millisecond)
	for range count {
		record := protocol.PeerRecord{ID: protocol.PeerID(c.Random.Uint64()), Revision: 1, Address: "departed:7100"}
		report := record
		report.AbsentSince = simnet.WallClockOrigin - absenceDuration
		for _, h := range c.hosts {
			h.process.Run(func() {
				h.table.Peers.MergePeer(record)
				h.table.Peers.MergePeer(report)
			})
		}
	}
	c.RunFor(15 * time.Minute)
}

// measureSizes returns the heap size of a whole peer, and that of a table alone.
func (c *cluster) measureSizes() (peerSize, tableSize float64) {
	before, table := measureLiveHeap(), directory.NewTable(c.archive)
	c.assertNoError(table.MergeEncoded(c.hosts[0].table.Encode()))
	defer runtime.KeepAlive(table)
	return before / float64(c.peerCount), measureLiveHeap() - before
}

// TestYearOfChurn limits the size of the table. This test measures the heap, so it is not parallel.
func TestOnlyTheTableRetainsAbsentIDs(t *testing.T) {
	const waveSize, maxSizePerID = 20_000, 1
	size := shape{peerCount: 5, groupCount: 1, witnessCount: 3, objectCount: 1, clientCount: 1, epoch: 10 * time.Minute}
	result := runScenario(*firstSeed, getTraceOutput(), func(*simnet.World) shape { return size }, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		c.addDepartedPeers(waveSize)
		peerBaseline, tableBaseline := c.measureSizes()
		baselineIDCount := c.hosts[0].table.Peers.GetIDCount()
		for range *departedPeerCount / waveSize {
			c.addDepartedPeers(waveSize)
		}
		addedCount := float64(c.hosts[0].table.Peers.GetIDCount() - baselineIDCount)
		peerSize, tableSize := c.measureSizes()
		peerGrowth, tableGrowth := (peerSize-peerBaseline)/addedCount, (tableSize-tableBaseline)/addedCount
		t.Logf("each of %.0f IDs takes %.2f bytes in a peer, and %.2f in a table", addedCount, peerGrowth, tableGrowth)
		c.assertTrue(peerGrowth-tableGrowth <= maxSizePerID, "expected at most %d byte for each ID outside the table", maxSizePerID)
		c.checkConvergence()
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
}
