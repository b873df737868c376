package simulator

import (
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

// Each case keeps every receiver from accepting for a while, although none lacks space.
func TestSearchesThatFailForAnotherCauseThanSpaceKeepTheBatchWhole(t *testing.T) {
	t.Parallel()
	size := shape{peerCount: 8, groupCount: 1, witnessCount: 3, objectCount: 960, clientCount: 1, epoch: 10 * time.Second}
	for name, refusal := range map[string]protocol.Message{
		"timeout":  nil,
		"busy":     protocol.NewError(protocol.CodeOverloaded, "the peer is receiving 24 transfers"),
		"stopping": protocol.NewError(protocol.CodeIneligible, "the peer accepts no transfer"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScript(t, size, func(c *cluster) {
				c.loadObjects(smallObjectSize)
				c.RunFor(3 * c.epoch)
				offerCount, objectCount := 0, 0
				c.ObserveSend = observeOffers(c.ObserveSend, func(_ protocol.PeerID, offer *protocol.Offer) {
					offerCount, objectCount = offerCount+1, objectCount+offer.ObjectCount
				})
				measureOfferSize := func(duration time.Duration) float64 {
					offerCount, objectCount = 0, 0
					c.RunFor(duration)
					return float64(objectCount) / float64(offerCount)
				}
				usualSize := measureOfferSize(c.epoch)
				c.replaceLoadReports(refusal)
				c.RunFor(40 * time.Second)
				actualSize := measureOfferSize(10 * time.Second)
				c.assertTrue(actualSize > 0.75*usualSize, "an offer has %.1f objects, expected about %.1f as before the failures", actualSize, usualSize)
			})
		})
	}
}

// A peer of the base format refuses an evacuation for which it has no space with CodeIneligible, and not with a report.
func TestRefusalByAFullPeerOfTheBaseFormatHalvesTheBatch(t *testing.T) {
	t.Parallel()
	size := twoHolderShape
	size.objectCount, size.startsAtBaseFormat = 480, true // A handoff then has eight objects.
	runScript(t, size, func(c *cluster) {
		c.setRotationPaused(true)
		c.runOperations(1, func(cl *client, _ int, done func()) { cl.storeObjects(c.objects, smallObjectSize, false, done) })
		sender, receiver := c.getHolder(c.objects[0]), c.listReceivers()[0]
		initialCount := len(receiver.disk.copies)
		receiver.disk.quota = int64(initialCount+2) * smallObjectSize
		c.downgradeHosts(receiver)
		c.RewriteMessage = func(message protocol.Message) protocol.Message {
			if report, isReport := message.(*protocol.LoadReport); isReport && report.IsFull {
				return protocol.NewError(protocol.CodeIneligible, "the peer has no storage")
			}
			return message
		}
		sender.setState(protocol.PeerDanger)
		c.waitForCondition(20*time.Second, "the receiver has another copy", func() bool { return len(receiver.disk.copies) > initialCount })
	})
}

// replaceLoadReports sends replacement instead of each LoadReport, or nothing if it is nil.
func (c *cluster) replaceLoadReports(replacement protocol.Message) {
	isReport := func(_, _ *host, message protocol.Message) bool {
		_, isReport := message.(*protocol.LoadReport)
		return isReport
	}
	if replacement == nil {
		c.dropMessages(isReport)
		return
	}
	c.RewriteMessage = func(message protocol.Message) protocol.Message {
		if isReport(nil, nil, message) {
			return replacement
		}
		return message
	}
}

// observeOffers returns a simnet.World.ObserveSend that runs next, and then observe for the offer of a handoff.
func observeOffers(next sendObserver, observe func(protocol.PeerID, *protocol.Offer)) sendObserver {
	return func(from *simnet.Process, to protocol.PeerID, envelope protocol.Envelope, size int) {
		next(from, to, envelope, size)
		if offer, isOffer := envelope.Body.Message.(*protocol.Offer); isOffer && !offer.IsWithdrawn && offer.Purpose != protocol.PurposeStore {
			observe(to, offer)
		}
	}
}

type sendObserver = func(from *simnet.Process, to protocol.PeerID, envelope protocol.Envelope, size int)
