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
