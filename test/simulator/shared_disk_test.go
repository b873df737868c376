package simulator

import (
	"fmt"
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/testassert"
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

// Busy disks refuse offers, so the peer whose disk is least busy gets them whatever its load, and its own find no receiver.
func TestKnownIssueOverloadConcentratesDocumentsOnOnePeer(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	const documentSize, maxLoadRatio = 400_000, 1.6
	overloaded := shape{Parity: true, peerCount: 16, groupCount: 1, witnessCount: 3, objectCount: 320, clientCount: 1, epoch: 2 * time.Second}
	var violation error
	runOneSeed(t, overloaded, func(c *cluster) {
		c.links.isUnlimited, c.Conditions.MaxLatency = true, time.Millisecond
		c.loadProtectedObjects(documentSize)
		holders := c.listHolders()
		for _, h := range holders[1:] {
			h.disk.writeRate = slowDiskRate
		}
		for startedAt := c.GetNow(); violation == nil && c.GetNow()-startedAt < 2*time.Minute; c.RunFor(5 * time.Second) {
			ratio := float64(countKind(protocol.KindDocument, holders[0])*len(holders)) / float64(countKind(protocol.KindDocument, holders...))
			if ratio > maxLoadRatio {
				violation = fmt.Errorf("peer %s has %.2f times the mean number of documents, expected at most %.1f", holders[0], ratio, maxLoadRatio)
			}
		}
	})
	testassert.ExpectKnownIssue(t, violation)
}
