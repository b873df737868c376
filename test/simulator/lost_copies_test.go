package simulator

import (
	"testing"
	"time"

	"custody/internal/core/holder"
	"custody/internal/protocol"
)

func (h *host) isDiskRefused() bool {
	return h.node.Holder.GetRefusalReason() == protocol.RefusalDamagedDisk
}

// restartWithoutCopies keeps the witness log, as the removal of the directory "copies" does.
func (h *host) restartWithoutCopies() {
	h.crashPeer(true)
	h.disk.restoreImage(diskImage{records: h.disk.records})
	h.startPeer()
}

func (c *cluster) assertReceivesNothing(faulty *host) {
	c.waitForCondition(15*time.Second, "the peer refuses transfers, and has no copy", func() bool { return faulty.isDiskRefused() && len(faulty.disk.copies) == 0 })
	c.assertTrue(!c.RunUntil(20*c.epoch, func() bool { return len(faulty.disk.copies) > 0 }), "peer %s has accepted a copy after its loss", faulty)
}

func TestPeerThatLostCopiesReceivesNothingUntilItIsCleared(t *testing.T) {
	t.Parallel()
	runScript(t, manyObjectsShape, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		faulty := c.findNonWitness()
		loseCopies := func() {
			c.waitForCondition(2*time.Minute, "the peer has only current copies", func() bool {
				status := faulty.node.Holder.GetStatus()
				return len(faulty.disk.copies) > 0 && status.UnconfirmedCount+status.ActiveHandoffCount == 0
			})
			faulty.restartWithoutCopies()
		}
		loseCopies()
		c.assertReceivesNothing(faulty)

		faulty.disk.damageRecord = holder.DamageRecord{}
		faulty.restartPeer()
		c.assertReceivesNothing(faulty)

		faulty.process.Run(faulty.node.Holder.ClearDamage)
		faulty.restartPeer()
		c.assertTrue(!c.RunUntil(time.Minute, faulty.isDiskRefused), "peer %s has counted its cleared loss again", faulty)
		loseCopies()
		c.assertReceivesNothing(faulty)
	})
}

// The group names a copy that its holder has since handed off.
func TestRestoredWitnessesCauseNoDiskFaultOfARunningHolder(t *testing.T) {
	t.Parallel()
	size := spareShape
	size.lacksMonitors = true
	runScript(t, size, func(c *cluster) {
		c.setRotationPaused(true)
		c.loadObjects(smallObjectSize)
		c.RunFor(5 * time.Second)
		former := c.getHolder(c.objects[0])
		backups := c.backUpWitnesses()
		former.setState(protocol.PeerDanger)
		c.waitUntilEmpty(former)
		former.setState(protocol.PeerActive)
		for _, h := range c.listHosts(func(h *host) bool { return len(h.disk.copies) > 0 }) {
			h.crashPeer(false) // Its foreign copy would stop the group.
		}
		c.restoreWitnesses(backups)
		c.RunFor(time.Minute)
		c.readFirstObject()
		c.waitForCondition(time.Minute, "the group has recorded the loss", func() bool { return len(former.node.Holder.GetStatus().Damaged) > 0 })
		c.assertTrue(!former.isDiskRefused(), "peer %s reports a fault of its disk", former)
	})
}
