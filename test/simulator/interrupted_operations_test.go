package simulator

import (
	"errors"
	"testing"
	"time"

	clientcore "custody/internal/core/operation"
	"custody/internal/protocol"
)

// startFirstWrite submits a store of the first object, without waiting for its end.
func (c *cluster) startFirstWrite() (op *operation, write *clientcore.Write) {
	cl := c.clients[0]
	cl.process.Run(func() {
		op, write = cl.createWrite(c.objects[0], smallObjectSize, func() {})
		cl.operations.SubmitWrite(write)
	})
	return op, write
}

func TestWriteAbandonedAfterItsBytesLeftHasAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		op, write := c.startFirstWrite()
		c.waitForStep(stepCommitSent)
		c.clients[0].process.Run(write.Abandon)
		c.RunFor(time.Second)
		c.assertFirstObjectIs(c.assertResult(op, resultUnknown).value)
	})
}

// The other write of the batch keeps the stream open.
func TestWriteAbandonedBeforeItsStreamIsNotSent(t *testing.T) {
	t.Parallel()
	size := spareShape
	size.objectCount = 2
	runPausedScript(t, size, func(c *cluster) {
		cl, previous := c.clients[0], c.assertResult(c.readFirstObject(), resultOK)
		abandoned, abandonedWrite := cl.createWrite(c.objects[0], smallObjectSize, func() {})
		other, otherWrite := cl.createWrite(c.objects[1], smallObjectSize, func() {})
		batch := &clientcore.Batch{}
		c.assertTrue(batch.TryAdd(abandonedWrite) && batch.TryAdd(otherWrite), "the batch refused one of two writes")
		c.holdMessages(isGroupRequest[*protocol.PrepareStore])
		cl.process.Run(func() { cl.operations.StoreBatch(batch, func() {}) })
		c.RunFor(100 * time.Millisecond)
		cl.process.Run(abandonedWrite.Abandon)
		c.passMessages()
		c.RunFor(operationTimeout)
		c.assertResult(abandoned, resultRefused)
		c.assertResult(other, resultOK)
		c.assertFirstObjectIs(previous.value)
	})
}

func TestRestartedDeletionDoesNotRemoveALaterStore(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		cl, deletion := c.startClient(protocol.RoleWriter), &clientcore.Deletion{Object: c.objects[0]}
		op, _ := cl.beginWrite(kindDelete, deletion.Object, false)
		var cancel func()
		var firstErr error
		cl.process.Run(func() {
			cancel = cl.operations.StartDeletion(deletion, operationTimeout, func(err error) { firstErr = err })
		})
		c.assertTrue(c.RunUntil(operationTimeout, func() bool { return !c.oracle.objects[deletion.Object].exists }), "the delete did not commit")
		cl.process.Run(cancel)
		c.assertTrue(protocol.GetCode(firstErr) == protocol.CodeOutcomeUnknown, "the first run ended with %v, expected an unknown outcome", firstErr)
		stored := c.assertResult(c.storeFirstObject(), resultOK)
		waitForEnd := c.startOperation(cl, func(done func()) *operation {
			cl.runDeletion(op, deletion, false, done)
			return op
		})
		c.assertResult(waitForEnd(), resultOK)
		c.assertFirstObjectIs(stored.value)
	})
}

// openFirstObject opens one range of the first object, without recording it in the history.
func (c *cluster) openFirstObject(selection clientcore.Range) (header *protocol.ReadHeader, err error) {
	c.runOperations(1, func(cl *client, _ int, done func()) {
		read := cl.operations.NewRead(clientcore.ReadOptions{Object: c.objects[0], Timeout: operationTimeout, Downloader: &readCall{client: cl}})
		read.Open(selection, nil, func(result *protocol.ReadHeader, resultErr error) {
			header, err = result, resultErr
			done()
		})
	})
	return header, err
}

func TestRangeOfAReplacedVersionIsRefused(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		first, err := c.openFirstObject(clientcore.Range{Length: 1})
		c.assertNoError(err)
		c.assertResult(c.storeFirstObject(), resultOK)
		_, err = c.openFirstObject(clientcore.Range{Offset: 1, Length: 1, Version: first.Location.Copy.Version})
		c.assertTrue(errors.Is(err, clientcore.ErrVersionReplaced), "the second range ended with %v, expected ErrVersionReplaced", err)
	})
}

func TestReadFollowsTheRedirectOfItsCachedHolder(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		c.assertFirstObjectIs(1)
		cl, other := c.clients[0], c.findRunningHost(c.getHolder(c.objects[0]))
		cl.process.Run(func() { cl.operations.SuggestHolder(c.objects[0], other.record.ID) })
		c.assertFirstObjectIs(1)
	})
}

// Half of the timeout has passed when the read opens a range, and the group does not answer.
func TestLateRangeKeepsTheDeadlineOfItsRead(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		cl := c.startClient(protocol.RoleWriter)
		read := cl.operations.NewRead(clientcore.ReadOptions{Object: c.objects[0], Timeout: operationTimeout, Downloader: &readCall{client: cl}})
		c.RunFor(operationTimeout / 2)
		c.holdMessages(func(from, _ *host, _ protocol.Message) bool { return from == nil })
		var err error
		cl.process.Run(func() {
			read.Open(clientcore.Range{Length: 1}, nil, func(_ *protocol.ReadHeader, openErr error) { err = openErr })
		})
		c.RunFor(operationTimeout/2 + time.Second)
		c.assertTrue(protocol.GetCode(err) == protocol.CodeNoMajority, "after its deadline the read has the error %v, expected CodeNoMajority", err)
	})
}
