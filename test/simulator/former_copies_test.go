package simulator

import (
	"testing"
	"time"

	"custody/internal/core/recovery"
	"custody/internal/protocol"
)

// rebuildBesideFormerHolder crashes the holder of the first object, and returns it once that document is rebuilt and its stripe is complete.
func (c *cluster) rebuildBesideFormerHolder() *host {
	c.freezeFullStripes()
	former := c.getHolder(c.objects[0])
	former.crashPeer(true)
	c.orderRebuildDelay(c.epoch)
	c.waitForFullProtection(12)
	c.orderRebuildDelay(time.Hour)
	return former
}

func TestFormerHolderKeepsTheLastCopyUntilTheSeizedHoldersAreRevoked(t *testing.T) {
	t.Parallel()
	runScript(t, repairShape, func(c *cluster) {
		former := c.rebuildBesideFormerHolder()
		stripe := c.getStripeTable().FindStripe(c.getStripeTable().ListLayouts(c.objects[0])[0].ID)
		order := protocol.Order{Kind: protocol.OrderRevoke}
		for _, holder := range c.listShardHolders(stripe) {
			if holder.isRunning() {
				holder.destroyHost()
				order.Peers = append(order.Peers, holder.record.ID)
			}
		}
		former.startPeer()
		c.RunFor(time.Minute)
		c.issueOrder(order)
		c.waitForCondition(2*time.Minute, "the document is rescued", func() bool { return c.getHolder(c.objects[0]).isRunning() })
	})
}

func TestFormerHolderWipesADecodableDocumentWhoseHolderIsAway(t *testing.T) {
	t.Parallel()
	runScript(t, repairShape, func(c *cluster) {
		former := c.rebuildBesideFormerHolder()
		c.getHolder(c.objects[0]).crashPeer(true)
		former.startPeer()
		c.waitForCondition(time.Minute, "the group counts no former copy", func() bool { return len(c.getStripeTable().ListFormerHolders()) == 0 })
	})
}

// crashShardHolders crashes every running holder of a shard in the stripe of the first object, and returns them.
func (c *cluster) crashShardHolders() (crashed []*host) {
	stripe := c.getStripeTable().FindStripe(c.getStripeTable().ListLayouts(c.objects[0])[0].ID)
	for _, holder := range c.listShardHolders(stripe) {
		if holder.isRunning() {
			holder.crashPeer(true)
			crashed = append(crashed, holder)
		}
	}
	return crashed
}

func TestFormerHolderInDangerRescuesADocumentWhoseHoldersAreAway(t *testing.T) {
	t.Parallel()
	runScript(t, repairShape, func(c *cluster) {
		former := c.rebuildBesideFormerHolder()
		c.RunFor(10 * time.Second) // The encoder hands the rebuilt document off.
		recorded, replaced := c.getHolder(c.objects[0]), c.oracle.objects[c.objects[0]].getCopyKey()
		absent := c.crashShardHolders()
		former.startPeer()
		c.RunFor(time.Minute)
		c.assertTrue(c.getHolder(c.objects[0]) == recorded, "the document has left peer %s, although no peer evacuates", recorded)

		former.setState(protocol.PeerDanger)
		c.waitForCondition(time.Minute, "the former holder is empty", former.node.IsEmpty)
		c.assertTrue(c.getHolder(c.objects[0]).isRunning(), "the holder of the document is away, expected a rescue")
		c.assertTrue(c.getRebuiltCount(recorded) > 0, "no former copy counts for the absent peer %s", recorded)

		for _, h := range absent {
			h.startPeer()
		}
		c.waitForCondition(2*time.Minute, "the group counts no former copy", func() bool { return len(c.getStripeTable().ListFormerHolders()) == 0 })
		_, isStored := recorded.disk.copies[replaced]
		c.assertTrue(!isStored, "peer %s has confirmed the wipe, but has copy %+v", recorded, replaced)
		c.assertAllDocumentsAreRead()
	})
}

// An evacuating holder quarantines an undecided copy of an earlier generation by itself, so the group does not list that copy.
func TestFormerHolderConfirmsNoWipeOfAnUndecidedCopy(t *testing.T) {
	t.Parallel()
	runScript(t, repairShape, func(c *cluster) {
		c.freezeFullStripes()
		c.destroyWitnesses(c.getLeader())
		c.runRecovery(recovery.Options{})
		c.RunFor(10 * time.Second)
		former, key := c.getHolder(c.objects[0]), c.oracle.objects[c.objects[0]].getCopyKey()
		hasReportedDamage := false
		c.holdMessages(func(from, to *host, message protocol.Message) bool {
			isReport := from == former && isGroupRequest[*protocol.ReportDamage](from, to, message)
			hasReportedDamage = hasReportedDamage || isReport
			notification, isNotification := message.(*protocol.CopyNotification)
			return isReport || isNotification && notification.RequestsVerification
		})
		former.disk.readErrorProbability = 1
		former.process.Run(former.node.BeginStop)
		c.waitForCondition(time.Minute, "the holder reports damage", func() bool { return hasReportedDamage })
		c.orderRebuildDelay(c.epoch)
		c.RunFor(10 * time.Second)
		removeCut := c.isolateHosts(former)
		c.waitForCondition(3*time.Minute, "the document is rebuilt", func() bool { return c.getHolder(c.objects[0]) != former })
		c.RunFor(10 * time.Second) // The encoder hands the rebuilt document off.
		removeCut()
		c.RunFor(time.Minute)
		_, isStored := former.disk.copies[key]
		c.assertTrue(isStored, "peer %s has wiped its copy, so the test shows nothing", former)
		c.assertTrue(c.getRebuiltCount(former) > 0, "no former copy counts for peer %s", former)
	})
}
