package simulator

import (
	"testing"
	"time"

	"custody/internal/protocol"
)

func TestLateNotificationOfAWipedCopyReportsNoLoss(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		holder, isNotified := c.getHolder(c.objects[0]), false
		deliverHeld := c.holdMessages(func(_, to *host, message protocol.Message) bool {
			_, isNotification := message.(*protocol.CopyNotification)
			isNotified = isNotified || isNotification && to == holder
			return isNotification
		})
		holder.restartPeer()
		c.waitForCondition(time.Minute, "the leader notifies the restarted holder", func() bool { return isNotified })
		holder.setState(protocol.PeerDanger)
		c.waitForCondition(10*time.Second, "the holder is empty", holder.node.Holder.IsEmpty)
		c.dropMessages(isGroupRequest[*protocol.CheckCopies])
		deliverHeld()
		c.RunFor(5 * time.Second)
		c.assertTrue(holder.node.Holder.IsEmpty(), "the holder reports %+v, although it has handed its copy off", holder.node.Holder.GetStatus().Damaged)
		holder.setState(protocol.PeerActive)
	})
}
