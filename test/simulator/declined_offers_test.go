package simulator

import (
	"testing"
	"time"

	"custody/internal/protocol"
)

// Between strangers each offer costs a handshake.
func TestParityAndEvacuationsSpendNoOffersOnEvenLoads(t *testing.T) {
	t.Parallel()
	size := shape{Parity: true, peerCount: 48, groupCount: 8, witnessCount: 5, objectCount: 3072, clientCount: 3, epoch: time.Minute}
	runOneSeed(t, size, func(c *cluster) {
		c.loadProtectedObjects(smallObjectSize)
		c.RunFor(2 * c.epoch)
		var isCounted func(sender *host, kind protocol.ObjectKind) bool
		var offerCount, handoffCount int
		c.dropMessages(func(from, _ *host, message protocol.Message) bool {
			if offer, isOffer := message.(*protocol.Offer); isOffer && !offer.IsWithdrawn && offer.Purpose != protocol.PurposeDerivation && isCounted(from, offer.Kind) {
				offerCount++
			} else if from != nil && isGroupRequest[*protocol.PrepareHandoff](nil, nil, message) {
				first := message.(*protocol.GroupRequest).Body.Message.(*protocol.PrepareHandoff).Copies[0]
				if _, isHolder := from.disk.copies[getCopyKey(first)]; isHolder && isCounted(from, first.Object.GetKind()) {
					handoffCount++
				}
			}
			return false
		})
		measureOffers := func(subject string, duration time.Duration, maxOffersPerHandoff float64) {
			offerCount, handoffCount = 0, 0
			c.RunFor(duration)
			t.Logf("%d handoffs of %s took %d offers", handoffCount, subject, offerCount)
			c.assertTrue(handoffCount >= 20 && float64(offerCount) <= maxOffersPerHandoff*float64(handoffCount),
				"%d handoffs of %s took %d offers, expected at least 20 handoffs and at most %.1f offers each", handoffCount, subject, offerCount, maxOffersPerHandoff)
		}

		isCounted = func(_ *host, kind protocol.ObjectKind) bool { return kind == protocol.KindParity }
		measureOffers("parity", 6*c.epoch, 1.1)

		isEvacuating := map[*host]bool{}
		isCounted = func(sender *host, kind protocol.ObjectKind) bool {
			return isEvacuating[sender] && kind == protocol.KindDocument
		}
		for _, h := range c.hosts[:size.peerCount/6] {
			isEvacuating[h] = true
			h.setState(protocol.PeerDanger)
		}
		// The first offers also go to peers whose danger the sender has yet to learn.
		measureOffers("evacuated documents", c.epoch, 1.6)
	})
}
