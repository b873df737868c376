package simulator

import (
	"testing"

	clientcore "custody/internal/core/operation"
	"custody/internal/protocol"
)

func TestKeyedDeleteReplaysNoFailureOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		c.holdMessages(func(_, _ *host, message protocol.Message) bool {
			if response, isResponse := message.(*protocol.GroupResponse); isResponse {
				if outcome, isOutcome := response.Body.Message.(*protocol.Outcome); isOutcome {
					outcome.IsRepeated = false
				}
			}
			return false
		})
		runDeletion := func() (result error) {
			c.runOperations(1, func(cl *client, _ int, done func()) {
				cl.operations.StartDeletion(&clientcore.Deletion{Object: c.objects[0], Key: protocol.RequestID{1}}, operationTimeout, func(err error) {
					result = err
					done()
				})
			})
			return result
		}
		c.runOperations(1, func(cl *client, _ int, done func()) { cl.deleteObject(c.objects[0], false, done) })
		c.assertTrue(protocol.GetCode(runDeletion()) == protocol.CodeNotFound, "the delete of an absent object did not fail with not_found")
		c.assertResult(c.storeFirstObject(), resultOK)
		c.oracle.recordDiscard(c.oracle.objects[c.objects[0]].record.Label) // The history does not have this delete.
		c.assertNoError(runDeletion())
		c.assertResult(c.storeFirstObject(), resultOK)
	})
}
