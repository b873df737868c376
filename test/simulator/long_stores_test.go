package simulator

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	clientcore "custody/internal/core/operation"
	"custody/internal/protocol"
)

// startStoreOfSize starts a store of the first object.
func (c *cluster) startStoreOfSize(size int64) (awaitResult func() *operation) {
	var op *operation
	cl, isDone := c.clients[0], false
	cl.process.Run(func() { op = cl.storeObjects(c.objects[:1], size, false, func() { isDone = true })[0] })
	return func() *operation {
		c.waitForCondition(time.Minute, "the store has ended", func() bool { return isDone })
		return op
	}
}

func TestLeaderThatCannotReachTheReceiverAbortsNoLiveStore(t *testing.T) {
	t.Parallel()
	runPausedScript(t, minimalShape, func(c *cluster) {
		leader, _ := c.getRoles()
		c.addCut(func(from, to protocol.PeerID) bool {
			isReceiver := func(h *host) bool { return h != nil && !c.isWitness(h, 0) }
			return from == leader.record.ID && isReceiver(c.hostsByID[to]) || to == leader.record.ID && isReceiver(c.hostsByID[from])
		})
		for _, h := range c.hosts {
			h.downlink.rate = 1 << 20
		}
		c.assertResult(c.startStoreOfSize(30<<20)(), resultOK)
	})
}

func TestStoreThatIsSuspendedBeyondItsDeadlineLearnsItsOutcome(t *testing.T) {
	t.Parallel()
	runPausedScript(t, minimalShape, func(c *cluster) {
		awaitResult, process := c.startStoreOfSize(smallObjectSize), c.clients[0].process
		c.waitForStep(stepBytesReceived)
		process.Pause()
		removeCut := c.addCut(func(_, to protocol.PeerID) bool { return to == process.Caller.ID }) // It loses the receiver's reply.
		c.RunFor(3 * operationTimeout)
		removeCut()
		process.Resume()
		c.assertResult(awaitResult(), resultOK)
	})
}

func TestStoreThatStartsAtItsDeadlineReportsNoReceiverFailure(t *testing.T) {
	t.Parallel()
	runPausedScript(t, minimalShape, func(c *cluster) {
		cl, isDone := c.clients[0], false
		item := protocol.StoreItem{Object: c.objects[0], Name: protocol.SealedName{}.AppendSegment(c.objects[0][:]), Size: smallObjectSize}
		write := clientcore.NewWrite(item, &bytes.Reader{}, func() { isDone = true })
		c.addCut(func(from, to protocol.PeerID) bool {
			return from == cl.process.Caller.ID && !c.isWitness(c.hostsByID[to], 0)
		})
		deliverHeld := c.holdMessages(func(from, _ *host, _ protocol.Message) bool { return from == nil })
		cl.process.Run(func() { cl.operations.SubmitWrite(write) })
		c.RunFor(operationTimeout - 3*time.Second)
		c.passMessages()
		deliverHeld()
		c.waitForCondition(time.Minute, "the store has ended", func() bool { return isDone })
		_, err := write.GetResult()
		c.assertTrue(err != nil && strings.Contains(err.Error(), "no progress for its timeout"), "the store ended with %v, expected its timeout", err)
	})
}

func TestRefusedStoreReportsTheFailureOfTheOnlyReceiverWithSpace(t *testing.T) {
	t.Parallel()
	runPausedScript(t, minimalShape, func(c *cluster) {
		const size = 3_000_000
		receiver := c.hosts[slices.IndexFunc(c.hosts, func(h *host) bool { return !c.isWitness(h, 0) })]
		for _, h := range c.hosts {
			h.downlink.rate = size / 2
			if h != receiver {
				h.disk.quota = size
			}
		}
		cl, isDone := c.clients[0], false
		item := protocol.StoreItem{Object: c.objects[0], Name: protocol.SealedName{}.AppendSegment(c.objects[0][:]), Size: size}
		write := clientcore.NewWrite(item, &bytes.Reader{}, func() { isDone = true })
		cl.process.Run(func() { cl.operations.SubmitWrite(write) })
		c.RunFor(time.Second)
		receiver.crashPeer(true)
		receiver.disk.quota = size // Whichever peer is asked last then refuses.
		receiver.restartPeer()
		c.waitForCondition(time.Minute, "the store has ended", func() bool { return isDone })
		_, err := write.GetResult()
		// The timeout may end the last stream before its refusal.
		c.assertTrue(err != nil && strings.Contains(err.Error(), "has no storage") == strings.Contains(err.Error(), "a receiver failed"),
			"the store ended with %v, expected the failure beside any refusal", err)
	})
}

func TestObjectsThatFitOnNoPeerFailNoOtherOfTheirBatch(t *testing.T) {
	t.Parallel()
	const largeSize = 3_000_000
	size := minimalShape
	size.objectCount = 200
	runScript(t, size, func(c *cluster) {
		c.setRotationPaused(true)
		for _, h := range c.hosts {
			h.disk.quota = 4_000_000
		}
		expected := map[*operation]result{}
		c.runOperations(1, func(cl *client, _ int, done func()) {
			batch := &clientcore.Batch{}
			for index, object := range c.objects {
				objectSize, expectedResult := int64(2000), resultOK
				if index%90 == 7 {
					objectSize, expectedResult = largeSize, resultRefused
				}
				op, write := cl.createWrite(object, objectSize, func() {})
				expected[op] = expectedResult
				c.assertTrue(batch.TryAdd(write), "write %d does not fit in the batch", index)
			}
			cl.operations.StoreBatch(batch, done)
		})
		for op, expectedResult := range expected {
			c.assertResult(op, expectedResult)
		}
	})
}

// startSlowUpload stores item at 2 kB/s, unless the group or the receiver refuses it.
func (cl *client) startSlowUpload(token protocol.WriteToken, item protocol.StoreItem) {
	c, store := cl.cluster, &protocol.PrepareStore{Token: token, Items: []protocol.StoreItem{item}}
	callGroup(cl, item.Object, store, c.GetNow()+2*time.Second, func(prepared *protocol.Prepared, err error) {
		if err != nil {
			return
		}
		labels := []protocol.Label{{Object: item.Object, Transfer: prepared.Transfer, Version: protocol.Version(prepared.Transfer), Size: item.Size}}
		header := protocol.StreamHeader{Transfer: prepared.Transfer, Purpose: protocol.PurposeStore, Labels: labels}
		c.openStream(cl.process, prepared.Receiver, header, func(int) bool { return true }, func(protocol.Message, error) {
			callGroup(cl, item.Object, &protocol.Abort{Transfer: prepared.Transfer}, c.GetNow()+2*time.Second, func(*protocol.Done, error) {})
		}).SetRate(2000)
	})
}

func TestSlowUploadsLeavePendingTransfersForRotationAndEvacuation(t *testing.T) {
	t.Parallel()
	size := spareShape
	size.peerCount = 15
	runScript(t, size, func(c *cluster) {
		c.setRotationPaused(true)
		c.loadObjects(smallObjectSize)
		leader, _ := c.getRoles()
		c.getHolder(c.objects[0]).disk.quota = 2 * smallObjectSize // Danger would end the uploads that it receives.
		cl, item := c.clients[0], protocol.StoreItem{Object: protocol.ObjectID{15: 0xff}, Name: []byte("name"), Size: 1 << 20}
		for index := range 1500 {
			token := protocol.WriteToken{Request: protocol.RequestID{1, byte(index), byte(index >> 8)}, Since: leader.node.Witness.GetLedger(0).GetApplied()}
			cl.process.Run(func() { cl.startSlowUpload(token, item) })
			c.RunFor(5 * time.Millisecond)
		}
		c.RunFor(3 * time.Second)
		c.evacuateHolder(5 * time.Second)
		c.setRotationPaused(false)
		c.waitForRotation()
		c.assertTrue(len(c.links.flows) >= 700, "%d uploads run, expected at least 700", len(c.links.flows))
	})
}

func TestSupersededStoreIsRepeatedAfterAStreamThatOutlastsItsTimeout(t *testing.T) {
	t.Parallel()
	runPausedScript(t, minimalShape, func(c *cluster) {
		for _, h := range c.hosts {
			h.downlink.rate = 1 << 20
		}
		awaitResult := c.startStoreOfSize(int64(operationTimeout/time.Second+2) << 20)
		c.RunFor(2 * time.Second)
		c.assertResult(c.storeFirstObject(), resultOK)
		c.assertResult(awaitResult(), resultOK)
	})
}
