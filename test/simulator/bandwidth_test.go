package simulator

import (
	"math"
	"slices"
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/testassert"
)

const (
	homeDocumentSize = 500_000
	// toleratedLateness is the time past the epoch within which rotation on home links must end.
	toleratedLateness = 10 * time.Second
)

// createHomeShape returns an archive whose rotation needs loadShare of each uplink.
func createHomeShape(loadShare float64) shape {
	size := shape{peerCount: 18, groupCount: 3, witnessCount: 3, clientCount: 3, epoch: time.Minute}
	size.objectCount = int(loadShare * float64(size.peerCount) * defaultLinkRate * size.epoch.Seconds() / homeDocumentSize)
	return size
}

// loadHomes stores every object, and returns once a whole rotation has followed.
func (c *cluster) loadHomes() {
	c.importDocuments()
	c.RunFor(2 * c.epoch)
}

func (c *cluster) importDocuments() {
	c.Conditions.MaxLatency = 80 * time.Millisecond
	c.storeInWaves(homeDocumentSize, 8, 2*c.peerCount)
}

// startHouseholdFlow starts another program's endless transfer.
func (c *cluster) startHouseholdFlow(uplink, downlink *direction) {
	isNever := func() bool { return false }
	c.addFlow(&flow{
		uplink: uplink, downlink: downlink, roundTrip: 100 * time.Millisecond, remainingBytes: math.Inf(1),
		isForeign: true, isSuspended: isNever, isClosed: isNever,
	})
}

// rotationFigures describes a period of rotation.
type rotationFigures struct {
	longestHoldDuration time.Duration
	uplinkShare         float64
	queueDelayP90       time.Duration
	failedCount         uint64
	streamCount         int
}

func (c *cluster) measureRotation(duration time.Duration) (figures rotationFigures) {
	const samplingInterval = 250 * time.Millisecond
	addCounters := func(sign int) {
		for _, h := range c.hosts {
			status := h.node.Holder.GetStatus()
			figures.uplinkShare += float64(sign) * float64(status.SentByteCount) / (h.uplink.rate * duration.Seconds() * float64(len(c.hosts)))
			figures.failedCount += uint64(sign) * status.FailedHandoffCount
		}
	}
	addCounters(-1)
	c.observeStep = func(reached step, _ *host) {
		if reached == stepStreamOpened {
			figures.streamCount++
		}
	}
	var queueDelays []time.Duration
	for range duration / samplingInterval {
		c.RunFor(samplingInterval)
		for _, object := range c.oracle.objects {
			figures.longestHoldDuration = max(figures.longestHoldDuration, c.GetNow()-object.heldSince)
		}
		for _, h := range c.hosts {
			queueDelays = append(queueDelays, h.uplink.queueDelay)
		}
	}
	addCounters(1)
	slices.Sort(queueDelays)
	figures.queueDelayP90 = queueDelays[len(queueDelays)*9/10]
	return figures
}

func (c *cluster) assertTimelyRotation(t *testing.T, duration time.Duration) rotationFigures {
	return c.assertRotationLateness(t, duration, toleratedLateness)
}

func (c *cluster) assertRotationLateness(t *testing.T, duration, maxLateness time.Duration) rotationFigures {
	figures := c.measureRotation(duration)
	t.Logf("longest hold duration %s, %.1f%% of the uplinks, queue p90 %s, %d failed handoffs",
		figures.longestHoldDuration, 100*figures.uplinkShare, figures.queueDelayP90, figures.failedCount)
	c.assertTrue(figures.longestHoldDuration <= c.epoch+maxLateness,
		"the longest hold duration is %s, expected at most %s", figures.longestHoldDuration, c.epoch+maxLateness)
	c.assertTrue(figures.failedCount == 0, "%d of %d handoffs failed, expected 0", figures.failedCount, figures.streamCount)
	return figures
}

func TestRotationKeepsRouterQueuesShort(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	runScript(t, createHomeShape(0.47), func(c *cluster) {
		c.loadHomes()
		figures := c.assertTimelyRotation(t, c.epoch)
		c.assertTrue(figures.queueDelayP90 <= 50*time.Millisecond, "the p90 of the queue delay is %s, expected at most 50ms", figures.queueDelayP90)
		c.assertTrue(figures.uplinkShare <= 0.56, "handoffs use %.2f of the uplinks, expected at most 0.56", figures.uplinkShare)
		for _, h := range c.hosts {
			ratio := float64(h.node.Holder.GetStatus().UploadRate) / h.uplink.rate
			c.assertTrue(ratio > 0.9 && ratio < 1.1, "peer %s measured %.2f times its uplink, expected 0.9 to 1.1", h, ratio)
		}
	})
}

func TestRotationSustainsMostOfTheUplink(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	runScript(t, createHomeShape(0.85), func(c *cluster) {
		c.loadHomes()
		c.assertTimelyRotation(t, c.epoch)
	})
}

func TestRotationIsTimelyBesideHouseholdTraffic(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	runScript(t, createHomeShape(0.47), func(c *cluster) {
		for _, h := range c.hosts[:3] {
			c.startHouseholdFlow(&h.uplink, &direction{})
		}
		c.loadHomes()
		for _, h := range c.hosts[3:6] {
			c.startHouseholdFlow(&h.uplink, &direction{})
		}
		for _, h := range c.hosts[5:8] {
			c.startHouseholdFlow(&direction{}, &h.downlink)
		}
		c.assertTimelyRotation(t, 2*c.epoch)
	})
}

func TestJitterDoesNotSlowRotation(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	runScript(t, createHomeShape(0.6), func(c *cluster) {
		c.Conditions.DelayProbability, c.Conditions.MaxDelay = 1, 200*time.Millisecond
		c.loadHomes()
		c.assertTimelyRotation(t, c.epoch)
	})
}

func TestRotationFollowsAnUplinkThatSlowsDown(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	runScript(t, createHomeShape(0.3), func(c *cluster) {
		for _, h := range c.hosts {
			h.uplink.rate *= 10
		}
		c.loadHomes()
		for _, h := range c.hosts {
			h.uplink.rate, h.downlink.rate = defaultLinkRate, defaultLinkRate
		}
		c.assertTimelyRotation(t, 2*c.epoch)
	})
}

func TestStormEvacuatesAtTheRateOfTheLink(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	runScript(t, createHomeShape(0.47), func(c *cluster) {
		c.loadHomes()
		for _, h := range c.hosts[:len(c.hosts)/6] {
			linkSeconds := float64(h.node.Holder.GetStatus().ByteCount) / h.uplink.rate
			h.setState(protocol.PeerDanger)
			c.Schedule(time.Duration((1.1*linkSeconds+5)*float64(time.Second)), func() {
				c.assertTrue(len(h.disk.copies) == 0, "peer %s still has %d copies, and its link needed %.1f s for all", h, len(h.disk.copies), linkSeconds)
			})
		}
		figures := c.measureRotation(2 * c.epoch)
		c.assertTrue(figures.longestHoldDuration <= c.epoch+toleratedLateness, "the longest hold duration is %s", figures.longestHoldDuration)
	})
}

// loadLargeObjects stores each object in one request, which the simulated client sends at any rate.
func (c *cluster) loadLargeObjects(size int64) {
	c.links.isUnlimited = true
	c.loadObjects(size)
	c.links.isUnlimited = false
}

func TestLargestDocumentLeavesASlowLinkWithinItsEpoch(t *testing.T) {
	t.Parallel()
	size := spareShape
	size.epoch = 10 * time.Minute
	runScript(t, size, func(c *cluster) {
		for _, h := range c.hosts {
			h.uplink.rate = 5e6 / 8
		}
		c.loadLargeObjects(protocol.MaxDocumentSize)
		c.assertTimelyRotation(t, 3*c.epoch)
	})
}

// startLongHandoff returns in the middle of a stream of many objects that needs 30 s more.
func (c *cluster) startLongHandoff() (sender, receiver *host) {
	c.setRotationPaused(true)
	c.loadObjects(64 << 10)
	sender = c.getHolder(c.objects[0])
	sender.uplink.rate = 50_000
	sender.setState(protocol.PeerDanger)
	c.waitForStep(stepStreamOpened)
	// Between two checks of the receiver, so that the sender learns of a break first.
	c.RunFor(7*time.Second + streamStepInterval/4)
	c.assertTrue(len(c.links.flows) == 1, "%d streams run, expected 1", len(c.links.flows))
	return sender, c.listHosts(func(h *host) bool { return &h.downlink == c.links.flows[0].downlink })[0]
}

var longHandoffShape = shape{peerCount: 11, groupCount: 1, unusedGroupCount: 200, witnessCount: 5, objectCount: 30, clientCount: 1, epoch: time.Hour}

func TestInterruptedStreamCommitsTheObjectsThatArrived(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(*cluster, *host){
		"sender vanishes": func(_ *cluster, sender *host) { sender.crashPeer(false) },
		"stream breaks":   func(c *cluster, _ *host) { c.links.flows[0].onReset() },
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, longHandoffShape, func(c *cluster) {
				sender, receiver := c.startLongHandoff()
				interrupt(c, sender)
				c.waitForCondition(streamStallTimeout+2*time.Second, "the receiver holds the first object", func() bool { return c.getHolder(c.objects[0]) == receiver })
				c.assertTrue(c.getHolder(c.objects[len(c.objects)-1]) == sender, "the last object has left although it was never sent")
				sender.startPeer()
				c.waitForCondition(2*time.Minute, "the sender is empty", func() bool { return len(sender.disk.copies) == 0 })
			})
		})
	}
}

func TestReceiverInDangerEndsItsStreamAtOnce(t *testing.T) {
	t.Parallel()
	runScript(t, longHandoffShape, func(c *cluster) {
		sender, receiver := c.startLongHandoff()
		receiver.setState(protocol.PeerDanger)
		c.waitForCondition(time.Second, "the receiver is empty, and the sender knows", func() bool {
			return receiver.node.IsEmpty() && sender.node.Holder.GetStatus().FailureCounts[slices.Index(protocol.HandoffFailures[:], protocol.FailureRefused)] == 1
		})
	})
}

func TestRestartAfterAnImportFormsNoWaveOfDeadlines(t *testing.T) {
	t.Parallel()
	const loadShare, partCount = 0.1, 4
	size := createHomeShape(loadShare)
	size.epoch, size.objectCount = partCount*size.epoch, partCount*size.objectCount
	runScript(t, size, func(c *cluster) {
		c.links.isUnlimited = true
		c.importDocuments()
		c.links.isUnlimited = false
		for _, h := range c.hosts {
			h.downlink.rate = h.uplink.rate
			h.restartPeer()
		}
		for part := range partCount {
			share := c.assertTimelyRotation(t, c.epoch/partCount).uplinkShare
			c.assertTrue(share > loadShare/2 && share < 1.5*loadShare,
				"handoffs use %.2f of the uplinks in part %d of the epoch, expected about %.2f", share, part, loadShare)
		}
	})
}
