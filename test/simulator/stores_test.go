package simulator

import (
	"maps"
	"slices"
	"testing"
	"time"

	"custody/internal/protocol"
)

// The clients reach both sides, so a receiver on the other side would accept the bytes and then fail to commit them.
func TestStoresInASplitGoToTheSideOfTheMajority(t *testing.T) {
	t.Parallel()
	size := shape{peerCount: 25, groupCount: 1, witnessCount: 5, objectCount: 1, clientCount: 1, epoch: time.Minute}
	runPausedScript(t, size, func(c *cluster) {
		isCutOff := map[protocol.PeerID]bool{}
		for _, h := range c.listHosts(func(h *host) bool { return !c.isWitness(h, 0) })[:10] {
			isCutOff[h.record.ID] = true
		}
		c.addCut(func(from, to protocol.PeerID) bool {
			return c.hostsByID[from] != nil && c.hostsByID[to] != nil && isCutOff[from] != isCutOff[to]
		})
		c.observeStep = func(observed step, h *host) {
			c.assertTrue(observed != stepBytesReceived || !isCutOff[h.record.ID], "peer %s received a store although it cannot reach the group", h.record.ID)
		}
		for range 20 {
			c.assertResult(c.storeFirstObject(), resultOK)
		}
		c.observeStep = func(step, *host) {}
	})
}

// Each group is loaded by one batch, so no leader can estimate the fair load from its own records.
func TestBulkStoresBalanceTheLoad(t *testing.T) {
	t.Parallel()
	const peerCount, batchesPerPeer, batchSize = 20, 4, 100
	size := shape{
		peerCount: peerCount, groupCount: peerCount * batchesPerPeer, witnessCount: 3,
		objectCount: peerCount * batchesPerPeer * batchSize, clientCount: 1, epoch: time.Hour,
	}
	runScript(t, size, func(c *cluster) {
		c.setRotationPaused(true)
		c.loadObjects(smallObjectSize)
		loads := map[*host]int{}
		for _, object := range c.objects {
			loads[c.getHolder(object)]++
		}
		highest, limit := slices.Max(slices.Collect(maps.Values(loads))), size.objectCount/peerCount*3/2
		c.assertTrue(highest <= limit, "the fullest peer holds %d objects, expected at most %d", highest, limit)
	})
}

func TestStoreProceedsIfNoCandidateAnswersTheLeader(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		c.holdMessages(func(_, _ *host, message protocol.Message) bool {
			_, isOffer := message.(*protocol.Offer)
			return isOffer
		})
		c.assertFirstObjectIs(c.assertResult(c.storeFirstObject(), resultOK).value)
	})
}

// An earlier release reserves capacity for each valid Offer, and only a stream from the offering peer releases it.
func TestStoreReservesNothingOnAPeerOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		offeredPeers := map[protocol.PeerID]bool{}
		c.Intercept = func(from, to protocol.PeerID, envelope protocol.Envelope, _ func()) (isReplaced bool) {
			offer, isOffer := envelope.Body.Message.(*protocol.Offer)
			if !isOffer {
				return false
			}
			c.assertTrue(offer.ObjectCount == 0, "peer %s would reserve capacity for %+v", to, offer)
			offeredPeers[to] = true
			known := protocol.Offer{Group: offer.Group, Purpose: offer.Purpose, ByteCount: offer.ByteCount, LoadLimit: offer.LoadLimit}
			if isReplaced = known != *offer; isReplaced {
				envelope.Body.Message = &known
				c.hostsByID[from].process.Send(to, envelope)
			}
			return isReplaced
		}
		c.assertFirstObjectIs(c.assertResult(c.storeFirstObject(), resultOK).value)
		c.assertTrue(len(offeredPeers) == 1, "%d peers got an offer, expected that the first answer ends the search", len(offeredPeers))
	})
}
