package simulator

import (
	"testing"
	"time"
)

// Each peer measures only its own share of a common device, so its admission alone lets all of them fill one long queue.
func TestOverloadKeepsTheQueueOfASharedDiskShort(t *testing.T) {
	t.Parallel()
	const deviceRate, documentSize, duration, samplingInterval = 200e6, 400_000, 10 * time.Second, 50 * time.Millisecond
	// Its documents alone need twice deviceRate.
	overloaded := shape{Parity: true, peerCount: 12, groupCount: 4, witnessCount: 5, objectCount: 2000, clientCount: 1, epoch: 2 * time.Second}
	runOneSeed(t, overloaded, func(c *cluster) {
		c.links.isUnlimited, c.Conditions.MaxLatency = true, time.Millisecond
		c.loadProtectedObjects(documentSize)
		c.setDiskRates(deviceRate)
		for _, h := range c.hosts[1:] {
			h.disk.deviceOwner = c.hosts[0].disk
		}
		c.RunFor(duration)
		sumSentBytes := func() (byteCount uint64) {
			for _, h := range c.hosts {
				byteCount += h.node.Holder.GetStatus().SentByteCount
			}
			return byteCount
		}
		previousByteCount, longestQueue := sumSentBytes(), time.Duration(0)
		for range duration / samplingInterval {
			c.RunFor(samplingInterval)
			longestQueue = max(longestQueue, c.hosts[0].disk.idleAt-c.GetNow())
		}
		deviceShare := float64(sumSentBytes()-previousByteCount) / (deviceRate * duration.Seconds())
		t.Logf("documents that were handed off use %.2f of the device, and its longest queue is %s", deviceShare, longestQueue)
		c.assertTrue(longestQueue <= 750*time.Millisecond, "the longest queue is %s, expected at most 750ms", longestQueue)
		c.assertTrue(deviceShare >= 0.7, "documents that were handed off use %.2f of the device, expected at least 0.7", deviceShare)
		c.assertResult(c.storeFirstObject(), resultOK)
	})
}
