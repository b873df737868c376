package simulator

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"custody/internal/protocol"
)

func TestQuorumReadUsesTheNewestReportAlthoughItArrivesLast(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		_, followers := c.getRoles()
		former, outdated := c.getHolder(c.objects[0]), followers[2:]
		deliverReports := c.holdMessages(func(from, to *host, _ protocol.Message) bool { return to == former && !slices.Contains(outdated, from) })
		c.dropMessages(func(from, to *host, message protocol.Message) bool {
			return isRecheck(from, to, message) || isGroupRequest[*protocol.CheckCopies](from, to, message) ||
				slices.Contains(outdated, to) && hasRaftMessage(message, raftpb.MsgApp)
		})
		c.assertResult(c.deleteFirstObject(), resultOK)
		c.Schedule(500*time.Millisecond, deliverReports)
		c.assertNotServed(former)
	})
}

func TestReceiverKeepsItsCopyAfterItsCommitTimesOut(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		sender, receiver, deliverCommit := c.startHandoff()
		c.holdMessages(func(_, to *host, _ protocol.Message) bool { return to == receiver })
		deliverCommit()
		c.RunFor(2 * time.Minute)
		c.assertTrue(len(sender.disk.copies) == 0 && len(receiver.disk.copies) == 1,
			"sender has %d copies and receiver %d, expected 0 and 1", len(sender.disk.copies), len(receiver.disk.copies))
	})
}

func TestOutdatedCopyStatusStartsNoSecondHandoff(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		holder := c.getHolder(c.objects[0])
		var commits, replies []func()
		c.Intercept = func(_, to protocol.PeerID, envelope protocol.Envelope, deliver func()) bool {
			if isGroupRequest[*protocol.Commit](nil, nil, envelope.Body.Message) {
				commits = append(commits, deliver)
				return true
			}
			if response, isResponse := envelope.Body.Message.(*protocol.GroupResponse); isResponse && to == holder.record.ID {
				if _, hasStatuses := response.Body.Message.(*protocol.CopyStatuses); hasStatuses {
					replies = append(replies, deliver)
					return true
				}
			}
			return false
		}
		holder.setState(protocol.PeerDanger)
		c.waitForCondition(10*time.Second, "the leader answers before the Commit", func() bool { return len(commits) > 0 && len(replies) > 0 })
		commits[0]()
		c.RunFor(1500 * time.Millisecond)
		c.assertTrue(len(replies) > 1, "the leader has answered %d checks, expected a second one", len(replies))
		replies[0]()
		c.RunFor(time.Second)
		failedCount := holder.node.Holder.GetStatus().FailedHandoffCount
		c.assertTrue(failedCount == 0, "%d handoffs failed, expected 0", failedCount)
		holder.setState(protocol.PeerActive)
	})
}
