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
			reader.maxRate = float64(server.node.Reads.GetRate()) / float64(readerCount)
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
