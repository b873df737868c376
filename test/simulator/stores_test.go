package simulator

import (
	"maps"
	"slices"
	"testing"
	"time"

	"custody/internal/core/reactor"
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

func TestLeaderAnswersAStoreWithinTheCallersTimeout(t *testing.T) {
	t.Parallel()
	const timeout = 2 * time.Second
	runPausedScript(t, spareShape, func(c *cluster) {
		c.holdMessages(func(_, _ *host, message protocol.Message) bool {
			_, isOffer := message.(*protocol.Offer)
			return isOffer
		})
		leader, followers := c.getRoles()
		for index, witness := range []*host{leader, followers[0]} {
			store := &protocol.PrepareStore{
				Token: protocol.WriteToken{Request: protocol.RequestID{1, byte(index)}, Since: leader.node.Witness.GetLedger(0).GetApplied()},
				Items: []protocol.StoreItem{{Object: c.objects[0], Name: []byte("name"), Size: smallObjectSize}},
			}
			request, caller := &protocol.GroupRequest{Body: protocol.Operation{Message: store}, Timeout: timeout}, c.clients[0].process
			var reply protocol.Message
			caller.Run(func() {
				reactor.Call(caller.Reactor, witness.record.ID, request, timeout, func(response *protocol.GroupResponse, err error) {
					c.assertNoError(err)
					reply = response.Body.Message
				})
			})
			c.RunFor(2 * timeout)
			_, isPrepared := reply.(*protocol.Prepared)
			c.assertTrue(isPrepared, "the reply is %v, expected Prepared", reply)
		}
	})
}

func TestReceiverOfAStoreSendsItsCommitToTheLeader(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		leader, _ := c.getRoles()
		c.holdMessages(func(from, to *host, message protocol.Message) bool {
			c.assertTrue(to == leader || !isGroupRequest[*protocol.Commit](from, to, message), "peer %s sent a Commit to follower %s", from, to)
			return false
		})
		for range 10 {
			c.assertResult(c.storeFirstObject(), resultOK)
		}
	})
}
