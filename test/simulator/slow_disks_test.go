package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/protocol"
)

const (
	slowDiskRate         = 1_000_000
	slowDiskDocumentSize = 400_000
)

// slowDiskShape needs 1.6 times slowDiskRate for the rotation of its documents, and 2 times with their parity.
var slowDiskShape = shape{Parity: true, peerCount: 12, groupCount: 4, witnessCount: 5, objectCount: 480, clientCount: 1, epoch: 10 * time.Second}

func (c *cluster) setDiskRates(rate float64) {
	for _, h := range c.hosts {
		h.disk.writeRate = rate
	}
}

// saturateDisks protects every document, and returns once the disks have been slow for longer than the grace period.
func (c *cluster) saturateDisks(isRotationPaused bool) {
	c.links.isUnlimited = true
	c.loadProtectedObjects(slowDiskDocumentSize)
	c.setRotationPaused(isRotationPaused)
	c.RunFor(c.epoch)
	c.setDiskRates(slowDiskRate)
	c.RunFor(protocol.GracePeriod)
}

func TestEvacuationPrecedesRotationOnSaturatedDisks(t *testing.T) {
	t.Parallel()
	measureTimePerByte := func(isRotationPaused bool) (secondsPerMegabyte float64) {
		runOneSeed(t, slowDiskShape, func(c *cluster) {
			c.saturateDisks(isRotationPaused)
			holder, startedAt := c.findFullestHolder(), c.GetNow()
			byteCount := holder.node.Holder.GetStatus().ByteCount
			holder.setState(protocol.PeerDanger)
			c.waitForCondition(10*time.Minute, "the peer in danger is empty", holder.node.IsEmpty)
			t.Logf("%d bytes left in %s, with rotation paused: %t", byteCount, c.GetNow()-startedAt, isRotationPaused)
			secondsPerMegabyte = (c.GetNow() - startedAt).Seconds() / float64(byteCount) * 1e6
		})
		return secondsPerMegabyte
	}
	if paused, saturated := measureTimePerByte(true), measureTimePerByte(false); saturated > 2*paused {
		t.Errorf("an evacuation takes %.2f s/MB beside a saturated rotation, expected at most twice the %.2f s/MB beside a paused one", saturated, paused)
	}
}

func TestSaturatedDisksOnlyDelayRotation(t *testing.T) {
	t.Parallel()
	runOneSeed(t, slowDiskShape, func(c *cluster) {
		const duration, samplingInterval = time.Minute, 250 * time.Millisecond
		c.saturateDisks(false)
		sumCounters := func() (sentByteCount, electionCount uint64) {
			for _, h := range c.hosts {
				sentByteCount, electionCount = sentByteCount+h.node.Holder.GetStatus().SentByteCount, electionCount+h.node.Witness.GetStatus().ElectionCount
			}
			return sentByteCount, electionCount
		}
		previousByteCount, previousElectionCount := sumCounters()
		var longestQueue time.Duration
		for range duration / samplingInterval {
			c.RunFor(samplingInterval)
			for _, h := range c.hosts {
				longestQueue = max(longestQueue, h.disk.idleAt-c.GetNow())
			}
		}
		byteCount, electionCount := sumCounters()
		diskShare := float64(byteCount-previousByteCount) / (slowDiskRate * duration.Seconds() * float64(c.peerCount))
		t.Logf("documents that were handed off use %.2f of the disks, and the longest queue is %s", diskShare, longestQueue)
		c.assertTrue(longestQueue <= 5*time.Second, "the longest queue of a disk is %s, expected at most 5s", longestQueue)
		c.assertTrue(diskShare >= 0.4, "documents that were handed off use %.2f of the disks, expected at least 0.4", diskShare)
		c.assertTrue(electionCount == previousElectionCount, "%d elections took place, expected 0", electionCount-previousElectionCount)
		c.assertResult(c.storeFirstObject(), resultOK)

		c.setDiskRates(0)
		c.RunFor(2 * c.epoch)
		for id, object := range c.oracle.objects {
			holdDuration := c.GetNow() - object.heldSince
			c.assertTrue(id.IsParity() || holdDuration <= c.epoch+toleratedLateness, "object %s has been held for %s after the overload", id, holdDuration)
		}
	})
}

// Streams to a disk that has just become slow are cancelled as stalled.
func TestBriefOverloadOfDisksKeepsThePlacementClasses(t *testing.T) {
	t.Parallel()
	runOneSeed(t, slowDiskShape, func(c *cluster) {
		c.links.isUnlimited = true
		c.loadProtectedObjects(slowDiskDocumentSize)
		c.RunFor(2 * c.epoch)
		var handoffCount, outsideCount int
		c.observeHandoffs(func(sender *host, handoff *protocol.PrepareHandoff) {
			// A disk with a long queue reports itself as hung, and the classes then divide the other peers.
			if sender.table.Peers.GetEligibleCount() < c.peerCount {
				return
			}
			handoffCount++
			if !slices.Contains(c.listClassPeers(handoff.Copies[0].Object), handoff.Receiver) {
				outsideCount++
			}
		})
		c.setDiskRates(slowDiskRate)
		c.RunFor(16 * time.Second)
		c.setDiskRates(0)
		c.RunFor(4 * c.epoch)
		c.assertTrue(slices.ContainsFunc(c.hosts, func(h *host) bool { return h.node.Holder.GetStatus().FailedHandoffCount > 0 }), "no stream has stalled")
		c.assertTrue(handoffCount > 100 && outsideCount == 0, "%d of %d handoffs left their placement class, expected 0 of over 100", outsideCount, handoffCount)
	})
}
