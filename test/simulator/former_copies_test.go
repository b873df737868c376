package simulator

import (
	"testing"
	"time"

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
