package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/core/holder"
	"custody/internal/protocol"
)

// startReaders adds readerCount endless downloads to the uplink of a holder, which obey the rate of its read server.
func (c *cluster) startReaders(server *host, readerCount int) {
	first := len(c.links.flows)
	for range readerCount {
		c.startHouseholdFlow(&server.uplink, &direction{})
	}
	readers := append([]*flow{}, c.links.flows[first:]...)
	var applyRate func()
	applyRate = func() {
		for _, reader := range readers {
			reader.maxRate, reader.isRead = float64(server.node.Reads.GetRate())/float64(readerCount), true
		}
		server.process.Post(500*time.Millisecond, applyRate)
	}
	server.process.Run(applyRate)
}

func TestReadersDoNotStarveTheEvacuationOfAnUnmeasuredUplink(t *testing.T) {
	t.Parallel()
	const documentSize = 30_000_000
	size := spareShape
	size.epoch = 10 * time.Minute
	runScript(t, size, func(c *cluster) {
		c.setRotationPaused(true)
		c.loadLargeObjects(documentSize)
		server := c.getHolder(c.objects[0])
		c.assertTrue(server.node.Holder.GetUplink() == 0, "the holder has measured its uplink")
		c.startReaders(server, 20)
		c.RunFor(15 * time.Second)
		c.evacuateHolder(2 * documentSize / defaultLinkRate * time.Second)
	})
}

// measureReadRate returns the rate of one reader of a holder with a fast uplink, over 25 s from delay after the first stream.
// Every other peer has a slow downlink.
func (c *cluster) measureReadRate(delay time.Duration, startHandoff func(server *host)) float64 {
	const duration = 25 * time.Second
	c.setRotationPaused(true)
	c.loadLargeObjects(60_000_000)
	server := c.getHolder(c.objects[0])
	for _, h := range c.hosts {
		h.downlink.rate = 5e6 / 8
	}
	server.uplink.rate = 1e9 / 8
	startHandoff(server)
	c.waitForStep(stepStreamOpened)
	c.RunFor(delay)
	c.startReaders(server, 4)
	c.RunFor(duration)
	c.assertTrue(len(server.disk.copies) == 1, "the handoff has ended")
	return float64(server.uplink.servedByteCount) / duration.Seconds()
}

func TestEvacuationToSlowReceiversDoesNotThrottleReads(t *testing.T) {
	t.Parallel()
	// After the longer delay a measurement has taken the receivers' downlinks for the uplink.
	for _, delay := range []time.Duration{5 * time.Second, 20 * time.Second} {
		runScript(t, createEpochShape(10*time.Minute), func(c *cluster) {
			rate := c.measureReadRate(delay, func(server *host) { server.setState(protocol.PeerLeaving) })
			c.assertTrue(rate > defaultLinkRate, "reads got %.0f bytes per second, expected over %d", rate, defaultLinkRate)
		})
	}
}

func TestLateRotationToSlowReceiversDoesNotThrottleReads(t *testing.T) {
	t.Parallel()
	runScript(t, createEpochShape(10*time.Second), func(c *cluster) {
		rate := c.measureReadRate(20*time.Second, func(*host) { c.setRotationPaused(false) })
		c.assertTrue(rate > defaultLinkRate, "reads got %.0f bytes per second, expected over %d", rate, defaultLinkRate)
	})
}

func TestReadersDoNotStarveTheEvacuationOfAnUplinkThatHasSlowedDown(t *testing.T) {
	t.Parallel()
	const documentSize = 100_000_000
	runScript(t, createEpochShape(time.Hour), func(c *cluster) {
		c.setRotationPaused(true)
		c.setUplinks(40)
		c.loadLargeObjects(documentSize)
		c.RunFor(time.Minute)
		server := c.getHolder(c.objects[0])
		server.uplink.rate = defaultLinkRate
		c.startReaders(server, 20)
		c.evacuateHolder(3 * documentSize / 2 / defaultLinkRate * time.Second)
	})
}

func TestEvacuationWithoutAReceiverDoesNotLimitReads(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		server := c.getHolder(c.objects[0])
		c.isolateHosts(c.listReceivers()...)
		server.setState(protocol.PeerDanger)
		c.RunFor(15 * time.Second)
		c.assertTrue(server.node.Reads.GetRate() == 0, "reads get %d bytes per second, expected no limit", server.node.Reads.GetRate())
		server.setState(protocol.PeerActive)
	})
}

func TestStalledReadersLeaveTheirRateToOthers(t *testing.T) {
	t.Parallel()
	size := spareShape
	size.objectCount = 3
	runScript(t, size, func(c *cluster) {
		c.setRotationPaused(true)
		c.loadObjects(100_000)
		server := c.getHolder(c.objects[0])
		server.maxUploadRate = 1e6 / 8
		server.restartPeer()
		c.RunFor(5 * time.Second)
		stalledCount := 0
		for _, object := range slices.Repeat(c.objects[1:], 2) {
			server.process.Run(func() {
				server.node.Reads.ServeRead(&protocol.ReadRequest{Object: object, Length: -1}, func(answer holder.ReadAnswer, _ func(holder.ReadDelivery)) {
					c.assertTrue(answer.HasCopy, "the answer is %+v, expected the copy", answer)
					stalledCount++
				})
			})
		}
		c.waitForCondition(5*time.Second, "four bodies have begun", func() bool { return stalledCount == 4 })
		c.assertFirstObjectIs(1)
	})
}
