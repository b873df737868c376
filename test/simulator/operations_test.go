package simulator

import (
	"cmp"
	"testing"
	"time"

	"custody/internal/protocol"
)

// startOperation starts one operation of a client, and returns the function that waits for its end.
func (c *cluster) startOperation(cl *client, start func(done func()) *operation) (waitForEnd func() *operation) {
	var op *operation
	hasEnded := false
	cl.process.Run(func() { op = start(func() { hasEnded = true }) })
	return func() *operation {
		c.waitForCondition(2*operationTimeout, "the operation has ended", func() bool { return hasEnded })
		return op
	}
}

func (c *cluster) startFirstStore(cl *client) (waitForEnd func() *operation) {
	return c.startOperation(cl, func(done func()) *operation { return cl.storeObjects(c.objects[:1], smallObjectSize, false, done)[0] })
}

func (c *cluster) revokeClient(cl *client) {
	c.issueOrder(protocol.Order{Kind: protocol.OrderRevoke, Peers: []protocol.PeerID{cl.process.Caller.ID}})
}

// The reply to the first attempt is lost, and the witness that gets the repetition knows that the client is revoked.
func TestDenialOfARepeatedDeleteIsAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		revoked := c.startClient(protocol.RoleWriter)
		c.holdMessages(func(_, to *host, message protocol.Message) bool {
			response, isResponse := message.(*protocol.GroupResponse)
			return to == nil && isResponse && protocol.GetMessageName(response.Body.Message) == "Outcome"
		})
		waitForEnd := c.startOperation(revoked, func(done func()) *operation { return revoked.deleteObject(c.objects[0], false, done) })
		c.waitForCondition(operationTimeout, "the delete has committed", func() bool { return !c.oracle.objects[c.objects[0]].exists })
		c.revokeClient(revoked)
		c.assertResult(waitForEnd(), resultUnknown)
	})
}

// The object is absent when the depositor's transfer is prepared, and exists when it commits.
func TestDepositorDoesNotReplaceAConcurrentStore(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		c.assertResult(c.deleteFirstObject(), resultOK)
		var firstTransfer, lastTransfer protocol.TransferID
		c.holdMessages(func(from, to *host, message protocol.Message) bool {
			if !isGroupRequest[*protocol.Commit](from, to, message) {
				return false
			}
			transfer := message.(*protocol.GroupRequest).Body.Message.(*protocol.Commit).Transfer
			firstTransfer, lastTransfer = cmp.Or(firstTransfer, transfer), max(lastTransfer, transfer)
			return transfer == lastTransfer
		})
		waitForWriter := c.startFirstStore(c.clients[0])
		c.waitForCondition(operationTimeout, "the writer's transfer is pending", func() bool { return firstTransfer != 0 })
		waitForDepositor := c.startFirstStore(c.startClient(protocol.RoleDepositor))
		written := c.assertResult(waitForWriter(), resultOK)
		c.passMessages()
		c.assertResult(waitForDepositor(), resultRefused)
		c.assertFirstObjectIs(written.value)
	})
}

// The receiver takes the bytes and answers pings, but its Commit never arrives.
func TestStalledStoreIsResolvedWithinItsDeadline(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		deliverHeld, startedAt := c.holdMessages(isGroupRequest[*protocol.Commit]), c.GetNow()
		c.assertResult(c.storeFirstObject(), resultRefused)
		c.assertTrue(c.GetNow()-startedAt <= operationTimeout, "the store took %s, expected at most %s", c.GetNow()-startedAt, operationTimeout)
		c.passMessages()
		deliverHeld()
		c.RunFor(time.Second)
		c.assertFirstObjectIs(1)
	})
}

func (h *host) serveRead(object protocol.ObjectID, reply func(readReply)) {
	h.serveRequest(&protocol.ReadRequest{Object: object, Length: -1}, h.cluster.GetNow(), reply)
}

// The reader first asks the former leader, which has not seen the store.
func TestDeposedLeaderDoesNotProveAbsence(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		c.assertResult(c.deleteFirstObject(), resultOK)
		leader, _ := c.getRoles()
		leader.process.Pause()
		c.addCut(func(from, to protocol.PeerID) bool {
			return c.hostsByID[from] != nil && c.hostsByID[to] != nil && (from == leader.record.ID || to == leader.record.ID)
		})
		c.assertResult(c.startFirstStore(c.startClient(protocol.RoleWriter))(), resultOK)
		leader.process.Resume()
		c.assertResult(c.readFirstObject(), resultOK)
	})
}

func TestReadOfADamagedCopyMarksItsRecord(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		damaged := c.getHolder(c.objects[0]).disk
		damaged.corruptCopy(damaged.listCopyKeys()[0])
		c.assertResult(c.readFirstObject(), resultRefused)
		c.waitForCondition(10*time.Second, "the record is marked", func() bool { return c.oracle.objects[c.objects[0]].record.Damage == protocol.CodeCorrupt })
		c.assertResult(c.storeFirstObject(), resultOK)
	})
}
