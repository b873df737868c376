package simulator

import (
	"testing"
	"time"

	"custody/internal/core/placement"
	"custody/internal/protocol"
)

// getFullestShare returns the bytes of the fullest peer over the mean.
func (c *cluster) getFullestShare() float64 {
	var fullest, total int64
	for _, h := range c.hosts {
		byteCount := h.node.Holder.GetStatus().ByteCount
		fullest, total = max(fullest, byteCount), total+byteCount
	}
	return float64(fullest) * float64(len(c.hosts)) / float64(total)
}

// loadUnequalHomes gives the hosts the uplinks in turn, as multiples of defaultLinkRate, and waits until the initial load has moved.
func (c *cluster) loadUnequalHomes(uplinkFactors []float64) {
	for index, h := range c.hosts {
		h.uplink.rate = uplinkFactors[index%len(uplinkFactors)] * defaultLinkRate
	}
	c.loadHomes()
	c.RunFor(c.epoch)
}

var mixedUplinkFactors = []float64{1, 0.25, 1, 5, 1}

func TestSharesFollowUplinks(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		loadShare     float64
		uplinkFactors []float64
	}{
		"few slow peers":   {0.6, []float64{0.2, 10, 10, 10, 10, 10}},
		"mixed, high load": {0.85, mixedUplinkFactors},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScript(t, createHomeShape(testCase.loadShare), func(c *cluster) {
				c.loadUnequalHomes(testCase.uplinkFactors)
				c.assertTimelyRotation(t, 2*c.epoch)
				share := c.getFullestShare()
				t.Logf("the fullest peer has %.2f times the mean", share)
				c.assertTrue(share <= placement.MaxShareFactor, "the fullest peer has %.2f times the mean, expected at most %d", share, placement.MaxShareFactor)
			})
		})
	}
}

func TestStormOnMixedLinksLeavesNothingLate(t *testing.T) {
	t.Parallel()
	runScript(t, createHomeShape(0.47), func(c *cluster) {
		c.loadUnequalHomes(mixedUplinkFactors)
		evacuating := c.hosts[:len(c.hosts)/6]
		for _, h := range evacuating {
			h.setState(protocol.PeerDanger)
		}
		longest := c.measureRotation(2 * c.epoch).longestHoldDuration
		t.Logf("longest hold duration %s", longest)
		c.assertTrue(longest <= c.epoch+toleratedLateness, "the longest hold duration is %s, expected at most %s", longest, c.epoch+toleratedLateness)
		for _, h := range evacuating {
			c.assertTrue(len(h.disk.copies) == 0, "peer %s has %d copies, expected 0", h, len(h.disk.copies))
		}
	})
}

func TestUploadLimitsNeverStopRotationOrEvacuation(t *testing.T) {
	t.Parallel()
	const loadShare = 0.1
	runScript(t, createHomeShape(loadShare), func(c *cluster) {
		c.loadHomes()
		for _, h := range c.hosts {
			h.maxUploadRate = int64(loadShare * defaultLinkRate / 2)
			h.crashPeer(false)
			h.startPeer()
		}
		c.RunFor(c.epoch)
		uplinkShare := c.measureRotation(2 * c.epoch).uplinkShare
		c.assertTrue(uplinkShare > 0.8*loadShare/2, "rotation uses %.3f of the uplinks, expected nearly the limit of %.3f", uplinkShare, loadShare/2)
		evacuating := c.hosts[:len(c.hosts)/2]
		for _, h := range evacuating {
			h.setState(protocol.PeerDanger)
		}
		c.RunFor(c.epoch)
		for _, h := range evacuating {
			c.assertTrue(len(h.disk.copies) == 0, "peer %s has %d copies, expected 0", h, len(h.disk.copies))
		}
	})
}

func TestNearlyFullArchiveRotatesInSmallerBatches(t *testing.T) {
	t.Parallel()
	runScript(t, createHomeShape(0.2), func(c *cluster) {
		c.loadHomes()
		c.setRotationPaused(true)
		c.RunFor(10 * time.Second)
		for _, h := range c.hosts {
			h.disk.quota = h.node.Holder.GetStatus().ByteCount + 5*homeDocumentSize/2
		}
		c.setRotationPaused(false)
		longest := c.measureRotation(3 * c.epoch).longestHoldDuration
		t.Logf("longest hold duration %s", longest)
		c.assertTrue(longest <= c.epoch+time.Minute, "the longest hold duration is %s, expected at most %s", longest, c.epoch+time.Minute)
	})
}
