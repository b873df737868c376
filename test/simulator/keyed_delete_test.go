package simulator

import (
	"testing"
	"time"

	clientcore "custody/internal/core/operation"
	"custody/internal/protocol"
)

// The client gets the same replies as from a leader of an earlier release that replays a failure: a record, and then an unmarked CodeNotFound.
func TestKeyedDeletePassesAFailureThatContradictsItsRecord(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		cl, key, isFinished := c.startClient(protocol.RoleWriter), protocol.RequestID{1}, false
		holdDeletes := func(id protocol.RequestID) func() {
			return c.holdMessages(func(_, _ *host, message protocol.Message) bool {
				if request, isRequest := message.(*protocol.GroupRequest); isRequest {
					command, isDelete := request.Body.Message.(*protocol.Delete)
					return isDelete && command.Token.Request == id && command.FirstRequest == key
				}
				return false
			})
		}
		deliverFirst := holdDeletes(key)
		op, _ := cl.beginWrite(kindDelete, c.objects[0], false)
		cl.runDeletion(op, &clientcore.Deletion{Object: c.objects[0], Key: key}, false, func() { isFinished = true })
		c.RunFor(200 * time.Millisecond)
		c.assertResult(c.deleteFirstObject(), resultOK)
		deliverSecond := holdDeletes(key.DeriveNext())
		deliverFirst()
		c.RunFor(200 * time.Millisecond)
		c.assertResult(c.storeFirstObject(), resultOK)
		c.passMessages()
		deliverSecond()
		c.waitForCondition(operationTimeout, "the delete has ended", func() bool { return isFinished })
		c.assertResult(op, resultOK)
	})
}

func TestKeyedDeleteUsesNoRequestIDBeyondTheSequenceLimit(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		runDeletion := func(deletion *clientcore.Deletion, expected protocol.Code) {
			c.runOperations(1, func(cl *client, _ int, done func()) {
				cl.operations.StartDeletion(deletion, 10*time.Minute, func(err error) {
					c.assertTrue(protocol.GetCode(err) == expected, "the delete returned %v, expected %s", err, expected)
					done()
				})
			})
		}
		first := clientcore.Deletion{Object: c.objects[0], Key: protocol.RequestID{1}}
		second := first
		first.Precondition = protocol.Precondition{Condition: protocol.ConditionVersion, Version: 1 << 30}
		for range protocol.MaxDeleteSequenceLength {
			runDeletion(&first, protocol.CodePreconditionFailed)
		}
		first.Precondition = protocol.Precondition{}
		runDeletion(&first, protocol.CodeInvalid)
		runDeletion(&second, protocol.CodeInvalid)
	})
}

func TestKeyedDeleteReplaysNoFailureOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		unmarkedCount := 0
		c.RewriteMessage = func(message protocol.Message) protocol.Message {
			if response, isResponse := message.(*protocol.GroupResponse); isResponse {
				if outcome, isOutcome := response.Body.Message.(*protocol.Outcome); isOutcome && outcome.IsRepeated {
					rewritten, unmarked := *response, *outcome
					rewritten.Body.Message, unmarked.IsRepeated = &unmarked, false
					unmarkedCount++
					return &rewritten
				}
			}
			return message
		}
		runDeletion := func() (op *operation) {
			c.runOperations(1, func(cl *client, _ int, done func()) {
				op, _ = cl.beginWrite(kindDelete, c.objects[0], false)
				cl.runDeletion(op, &clientcore.Deletion{Object: c.objects[0], Key: protocol.RequestID{1}}, false, done)
			})
			return op
		}
		c.assertResult(c.deleteFirstObject(), resultOK)
		c.assertResult(runDeletion(), resultNotFound)
		c.assertResult(c.storeFirstObject(), resultOK)
		c.assertResult(runDeletion(), resultOK)
		c.assertTrue(unmarkedCount > 0, "the leader has replayed no outcome")
		c.assertResult(c.readFirstObject(), resultNotFound)
		c.assertResult(c.storeFirstObject(), resultOK)
	})
}
