package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/protocol"
)

// forbidColumnsOfOutdatedHosts fails the run if a peer that could not decode a ColumnRequest handles one. It replaces any message filter.
func (c *cluster) forbidColumnsOfOutdatedHosts() {
	c.dropMessages(func(from, to *host, message protocol.Message) bool {
		isAsked := from != nil && from.isOutdated() && isGroupRequest[*protocol.ConfirmColumns](from, to, message)
		c.assertTrue(!isAsked, "the outdated peer %s is asked for columns", from)
		return false
	})
}

func TestParityStartsBesideAnOutdatedHolder(t *testing.T) {
	t.Parallel()
	size := repairShape
	size.startsAtBaseFormat = true
	runScript(t, size, func(c *cluster) {
		c.setRotationPaused(true)
		c.storeInBatches(smallObjectSize)
		outdated := c.getHolder(c.objects[0])
		c.downgradeHosts(outdated)
		c.forbidColumnsOfOutdatedHosts()
		c.orderFormatEverywhere()
		c.waitForRaise()
		c.waitForCondition(2*c.epoch, "the documents of the upgraded peers are protected", func() bool {
			status := c.getCommittedParityStatus()
			return status.UnprotectedCount-status.WeakCount == int64(countKind(protocol.KindDocument, outdated))
		})
		c.setRotationPaused(false)
		c.waitForFullProtection(12)
	})
}

func TestNoRepairOrReaderAsksADowngradedHolder(t *testing.T) {
	t.Parallel()
	runScript(t, repairShape, func(c *cluster) {
		c.loadFullStripes(smallObjectSize)
		c.RunFor(2 * c.epoch) // Rotation separates the documents of one store.
		c.setRotationPaused(true)
		c.RunFor(5 * time.Second)
		lost := c.getHolder(c.objects[0])
		stripe := c.getStripeTable().FindStripe(c.getStripeTable().ListLayouts(c.objects[0])[0].ID)
		holders := slices.DeleteFunc(c.listShardHolders(stripe), func(h *host) bool { return h == lost })
		c.downgradeHosts(holders[len(holders)-1])
		c.forbidColumnsOfOutdatedHosts()
		c.orderRebuildDelay(time.Minute)
		lost.crashPeer(false)
		c.assertAllDocumentsAreRead()
		c.waitForCondition(5*time.Minute, "the document is rebuilt", func() bool { return c.getHolder(c.objects[0]) != lost })
	})
}
