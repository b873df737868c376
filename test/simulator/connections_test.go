package simulator

import (
	"testing"
	"time"

	"custody/internal/network/transport"
	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

func TestSeedsWithConnections(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(seed uint64) Result { return RunWithConnections(seed, getTraceOutput()) })
}

// runScriptWithConnections is runScript on a network with simnet.World.ModelsConnections.
func runScriptWithConnections(t *testing.T, size shape, script func(*cluster)) {
	t.Helper()
	getShape := func(world *simnet.World) shape {
		world.ModelsConnections = true
		return size
	}
	for seed := range uint64(scriptSeedCount) {
		if result := runScenario(seed, getTraceOutput(), getShape, script); result.Err != nil {
			t.Fatalf("seed %d: %v", seed, result.Err)
		}
	}
}

// sparseShape has so many peers that a holder has a control connection to few of its candidates.
var sparseShape = shape{peerCount: 80, groupCount: 1, witnessCount: 3, objectCount: 1, clientCount: 1, epoch: time.Hour}

// After a failed stream, a receiver accepts only once it has asked the group, so its reply follows in a later event.
func TestCheckedOfferWithoutAControlConnectionIsAnswered(t *testing.T) {
	t.Parallel()
	runScriptWithConnections(t, sparseShape, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		c.RunFor(2 * transport.DefaultIdleTimeout)
		holder, dialledCount := c.getHolder(c.objects[0]), 0
		c.ObserveSend = observeOffers(c.ObserveSend, func(to protocol.PeerID, offer *protocol.Offer) {
			if offer.ChecksGroup && !holder.process.IsConnected(to) {
				dialledCount++
			}
		})
		holder.dropsStreams = true
		holder.setState(protocol.PeerDanger)
		c.waitForCondition(2*time.Minute, "a checked offer has needed a data connection", func() bool { return dialledCount > 0 })
		holder.dropsStreams = false
		c.waitForCondition(30*time.Second, "the holder in danger has no copy", func() bool { return len(holder.disk.copies) == 0 })
		c.assertTrue(holder.node.Holder.GetStatus().FailureCounts[0] == 0, "a search has found no receiver")
	})
}

// Paused peers accept a TCP connection and answer no handshake, like those of a saturated machine.
func TestSearchesWaitForTheirDialSlots(t *testing.T) {
	t.Parallel()
	const dialSlotCount, slotTimeout, duration = 4, 1400 * time.Millisecond, 6 * time.Second
	size := sparseShape
	size.peerCount, size.groupCount, size.objectCount = 150, 8, 2400
	runScriptWithConnections(t, size, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		c.RunFor(2 * transport.DefaultIdleTimeout)
		holder := c.findFullestHolder()
		for _, h := range c.hosts {
			if h != holder && h.node.Witness.IsEmpty() {
				h.process.Pause()
			}
		}
		var dialTimes []time.Duration
		observeSend := c.ObserveSend
		c.ObserveSend = func(from *simnet.Process, to protocol.PeerID, envelope protocol.Envelope, size int) {
			observeSend(from, to, envelope, size)
			if _, isOffer := envelope.Body.Message.(*protocol.Offer); isOffer && from == holder.process && !from.IsConnected(to) && c.hostsByID[to].process.IsPaused() {
				dialTimes = append(dialTimes, c.GetNow())
			}
		}
		c.epoch = time.Second
		holder.process.Run(func() {
			_, err := holder.table.MergeOrder(c.signOrder(protocol.Order{Kind: protocol.OrderSettings, Epoch: c.epoch}))
			c.assertNoError(err)
		})
		c.RunFor(duration)
		c.assertTrue(len(dialTimes) > 2*dialSlotCount, "the holder dialled %d paused peers, expected over %d", len(dialTimes), 2*dialSlotCount)
		for index, startedAt := range dialTimes[dialSlotCount:] {
			c.assertTrue(startedAt-dialTimes[index] >= slotTimeout, "%d dials started within %s, expected at most %d", dialSlotCount+1, startedAt-dialTimes[index], dialSlotCount)
		}
	})
}

// A sender that is starved of processor time sees what this holder sees: its connections are open, and no offer is answered.
func TestHedgedOffersOnOpenConnectionsWaitForSlots(t *testing.T) {
	t.Parallel()
	const slotCount = 4
	size := shape{peerCount: 30, groupCount: 1, witnessCount: 3, objectCount: 1, clientCount: 1, epoch: 10 * time.Second}
	runScript(t, size, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		var offerCount int
		c.holdMessages(func(_, _ *host, message protocol.Message) bool {
			offer, isOffer := message.(*protocol.Offer)
			if isOffer && !offer.IsWithdrawn {
				offerCount++
			}
			return isOffer
		})
		c.waitForCondition(2*size.epoch, "a handoff has started", func() bool { return offerCount > 0 })
		// The hedges double every 700 ms, and a slot times out after twice that.
		c.RunFor(2900 * time.Millisecond)
		c.assertTrue(offerCount > slotCount && offerCount <= 2*slotCount, "the holder sent %d offers, expected %d to %d", offerCount, slotCount+1, 2*slotCount)
	})
}

// On saturated processors every step of an exchange is slow, so an offer that dials takes three times as long as a request to a group.
func TestSlowDialsDoNotMultiplyOffers(t *testing.T) {
	t.Parallel()
	size := sparseShape
	size.groupCount, size.objectCount, size.epoch = 4, 400, time.Minute
	runScriptWithConnections(t, size, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		c.Conditions.MaxLatency = 500 * time.Millisecond
		c.RunFor(2 * size.epoch)
		var offerCount, transferCount int
		observeSend := observeOffers(c.ObserveSend, func(protocol.PeerID, *protocol.Offer) { offerCount++ })
		c.ObserveSend = func(from *simnet.Process, to protocol.PeerID, envelope protocol.Envelope, size int) {
			observeSend(from, to, envelope, size)
			if isGroupRequest[*protocol.PrepareHandoff](nil, nil, envelope.Body.Message) && envelope.Body.Message.(*protocol.GroupRequest).Origin.ID == 0 {
				transferCount++
			}
		}
		c.RunFor(4 * size.epoch)
		c.assertTrue(transferCount >= 20 && 10*offerCount <= 13*transferCount,
			"%d transfers took %d offers, expected at least 20 transfers and at most 1.3 offers for each", transferCount, offerCount)
	})
}
