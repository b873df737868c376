package simulator

import (
	"math"
	"testing"
	"time"

	"custody/internal/core/bandwidth"
	"custody/internal/protocol"
)

func (h *host) hasAccurateEstimate() bool {
	return math.Abs(float64(h.node.Holder.GetStatus().UploadRate)/h.uplink.rate-1) < 0.1
}

func TestOutageLeavesNoLowEstimate(t *testing.T) {
	t.Parallel()
	runScript(t, createHomeShape(0.2), func(c *cluster) {
		c.importDocuments()
		c.RunFor(c.epoch)
		isolated := c.hosts[0]
		removeCut := c.isolateHosts(isolated)
		c.RunFor(80 * time.Second)
		removeCut()
		c.assertTrue(isolated.hasAccurateEstimate(), "the outage changed the estimate to %d", isolated.node.Holder.GetStatus().UploadRate)
		linkSeconds := float64(isolated.node.Holder.GetStatus().ByteCount) / isolated.uplink.rate
		c.waitForCondition(15*time.Second+time.Duration(linkSeconds*float64(time.Second)), "the backlog has left", func() bool {
			return isolated.node.Holder.GetStatus().OldestHoldDuration < c.epoch
		})
	})
}

func TestEstimateFollowsABriefSlowdownAndItsEnd(t *testing.T) {
	t.Parallel()
	runScript(t, createHomeShape(0.2), func(c *cluster) {
		c.importDocuments()
		c.RunFor(c.epoch)
		slowed := c.hosts[0]
		slowed.uplink.rate /= 10
		c.waitForCondition(c.epoch, "the estimate has fallen", slowed.hasAccurateEstimate)
		slowed.uplink.rate *= 10
		c.waitForCondition(15*time.Second, "the estimate has recovered", slowed.hasAccurateEstimate)
	})
}

func TestOnlyALoadThatNeedsItCausesAMeasurement(t *testing.T) {
	t.Parallel()
	runScript(t, createHomeShape(0.2), func(c *cluster) {
		c.loadObjects(1 << 20 / int64(len(c.objects)))
		c.RunFor(c.epoch)
		c.assertTrue(c.links.paddingStreamCount == 0, "a small load caused %d streams of padding, expected 0", c.links.paddingStreamCount)
		c.importDocuments()
		c.RunFor(c.epoch)
		for _, h := range c.hosts {
			h.restartPeer()
			c.assertTrue(h.hasAccurateEstimate(), "peer %s restarted with an estimate of %d", h, h.node.Holder.GetStatus().UploadRate)
		}
	})
}

func TestHolderCountsOverdueCopiesThatCouldMove(t *testing.T) {
	t.Parallel()
	runScript(t, spareShape, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		c.holdMessages(func(_, _ *host, message protocol.Message) bool {
			_, isOffer := message.(*protocol.Offer)
			return isOffer
		})
		c.RunFor(protocol.GracePeriod)
		holder := c.getHolder(c.objects[0])
		c.assertTrue(holder.node.Holder.GetStatus().OverdueCount == 0, "the copy is overdue within its grace period")
		c.waitForCondition(2*c.epoch, "the copy is overdue", func() bool { return holder.node.Holder.GetStatus().OverdueCount == 1 })
		holder.restartPeer()
		c.waitForCondition(10*time.Second, "the copy is overdue after a restart", func() bool { return holder.node.Holder.GetStatus().OverdueCount == 1 })
		c.isolateHosts(holder)
		c.waitForCondition(time.Minute, "a copy without a majority does not count", func() bool { return holder.node.Holder.GetStatus().OverdueCount == 0 })
	})
}

func TestHandoffsCorrectAFalseEstimateOfNoLimit(t *testing.T) {
	t.Parallel()
	runScript(t, createHomeShape(0.2), func(c *cluster) {
		c.importDocuments()
		mistaken := c.hosts[0]
		mistaken.crashPeer(true)
		mistaken.uplinkEstimate = bandwidth.Estimate{IsMeasured: true}
		mistaken.startPeer()
		c.waitForCondition(c.epoch, "the peer has measured its uplink", mistaken.hasAccurateEstimate)
	})
}
