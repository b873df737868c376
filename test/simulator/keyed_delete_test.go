package simulator

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	clientcore "custody/internal/core/operation"
	"custody/internal/protocol"
)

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

// One process deletes with the second request ID of a key. Another sends the first, whose failure the group has discarded when it applies it.
func TestConcurrentDeletesWithOneKeyApplyOnce(t *testing.T) {
	t.Parallel()
	const retainedOutcomeCount = 4096
	for name, testCase := range map[string]struct {
		writeCount                     int
		isFirstApplied, replacesLeader bool
	}{
		"uncommitted success":  {writeCount: retainedOutcomeCount},
		"inherited success":    {writeCount: retainedOutcomeCount, replacesLeader: true},
		"uncommitted eviction": {writeCount: retainedOutcomeCount - 256, isFirstApplied: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runPausedScript(t, spareShape, func(c *cluster) {
				leader, _ := c.getRoles()
				cl, key, activeCount, otherID := c.clients[0], protocol.RequestID{1}, 0, protocol.RequestID{2}
				var since protocol.Position
				sendDelete := func(command protocol.Delete, id protocol.RequestID, expected protocol.Code) {
					if leader.isRunning() {
						since = leader.node.Witness.GetLedger(0).GetApplied()
					}
					command.Token = protocol.WriteToken{Request: id, Since: since}
					activeCount++
					cl.process.Run(func() {
						callGroup(cl, command.Object, &command, c.GetNow()+time.Minute, func(outcome *protocol.Outcome, err error) {
							c.assertTrue(err == nil && outcome.Codes[0] == expected, "the delete returned %v and %v, expected %s", outcome, err, expected)
							activeCount--
						})
					})
				}
				sendOtherDeletes := func() {
					for range 256 {
						otherID = otherID.DeriveNext()
						sendDelete(protocol.Delete{Object: protocol.ObjectID{15: 0xff}}, otherID, protocol.CodeNotFound)
					}
				}
				waitForReplies := func() {
					c.waitForCondition(time.Minute, "every write has ended", func() bool { return activeCount == 0 })
				}
				command := protocol.Delete{Object: c.objects[0], FirstRequest: key}
				failing := command
				failing.Precondition = protocol.Precondition{Condition: protocol.ConditionVersion, Version: 1 << 30}
				sendDelete(failing, key, protocol.CodePreconditionFailed)
				waitForReplies()
				for range testCase.writeCount / 256 {
					sendOtherDeletes()
					waitForReplies()
				}

				var stored *operation
				isCommitHeld := false
				deliverCommit := c.holdMessages(func(from, to *host, message protocol.Message) bool {
					isCommit := isGroupRequest[*protocol.Commit](from, to, message)
					isCommitHeld = isCommitHeld || isCommit
					return isCommit
				})
				activeCount++
				cl.process.Run(func() { stored = cl.storeObjects(c.objects[:1], smallObjectSize, false, func() { activeCount-- })[0] })
				c.assertTrue(c.RunUntil(time.Second, func() bool { return isCommitHeld }), "the receiver has sent no Commit")
				holdsAcknowledgements := !testCase.isFirstApplied
				deliverAcknowledgements := c.holdMessages(func(_, _ *host, message protocol.Message) bool {
					return holdsAcknowledgements && hasRaftMessage(message, raftpb.MsgAppResp)
				})
				c.oracle.recordDiscard(c.oracle.objects[c.objects[0]].record.Label) // The history does not have this delete.
				sendDelete(command, key.DeriveNext(), protocol.CodeOK)
				c.RunFor(50 * time.Millisecond)
				deliverCommit()
				c.RunFor(100 * time.Millisecond)
				holdsAcknowledgements = true
				sendOtherDeletes()
				c.RunFor(50 * time.Millisecond)
				if testCase.replacesLeader {
					leader.crashPeer(false)
					c.waitForCondition(time.Minute, "the group has a leader", func() bool { return slices.ContainsFunc(c.hosts, isLeader) })
				}
				sendDelete(command, key, protocol.CodeOK)
				c.RunFor(700 * time.Millisecond)
				c.passMessages()
				deliverAcknowledgements()
				waitForReplies()
				c.assertFirstObjectIs(c.assertResult(stored, resultOK).value)
			})
		})
	}
}
