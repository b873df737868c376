package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/protocol"
)

// replacePeer destroys a host, and starts a new one.
func (c *cluster) replacePeer(faultTarget *host) {
	faultTarget.destroyHost()
	joiner := c.addHost()
	for _, contact := range c.listHosts(func(h *host) bool { return h != joiner && h.isRunning() })[:4] {
		joiner.contacts = append(joiner.contacts, contact.record)
	}
	joiner.startPeer()
}

func TestPermanentChurnLosesNoDocument(t *testing.T) {
	t.Parallel()
	size := repairShape
	size.peerCount, size.objectCount, size.epoch = 50, 64, 30*time.Second
	runScript(t, size, func(c *cluster) {
		c.orderRebuildDelay(10 * c.epoch)
		c.loadFullStripes(smallObjectSize)
		for range size.peerCount {
			running := c.listRunningHosts()
			c.replacePeer(running[c.Random.IntN(len(running))])
			c.RunFor(c.epoch)
		}
		c.assertAllDocumentsAreRead()
		c.waitForFullProtection(15)
		c.checkConvergence()
	})
}

func TestDestroyedSixthLosesNoDocument(t *testing.T) {
	t.Parallel()
	runScript(t, budgetShape, func(c *cluster) {
		c.orderRebuildDelay(6 * c.epoch)
		c.loadFullStripes(budgetObjectSize)
		c.RunFor(2 * c.epoch)
		meter := c.startBudgetMeter()
		for _, faultTarget := range c.drawHolders(c.peerCount / 6) {
			faultTarget.destroyHost()
		}
		for range 18 {
			meter.runEpoch(func() { c.assertNoDocumentIsLate(0, (*host).isRunning) })
		}
		c.waitForFullProtection(2)
		c.assertAllDocumentsAreRead()
	})
}

// assertAbsenceLeftNoTrace checks, after every holder has returned, that no document was rebuilt and that no disk keeps a surplus.
func (c *cluster) assertAbsenceLeftNoTrace(meter *budgetMeter) {
	returnedAt := c.GetNow()
	for epochCount := 0; epochCount < 3 || c.checkFullProtection() != nil && epochCount < 15; epochCount++ {
		meter.runEpoch(func() { c.assertNoDocumentIsLate(returnedAt, (*host).isRunning) })
	}
	c.assertNoError(c.checkFullProtection())
	status := c.queryParityStatus()
	c.assertTrue(status.RebuiltCount == 0 && len(c.getStripeTable().ListMissingHolders()) == 0, "status %+v, expected no rebuilt document and no marked holder", status)
	c.checkConvergence()
}

// assertDecodableStripesAreFilled also reads each document that is on a running peer, or in such a stripe.
// Within its budget, repair cannot save every stripe of every night: journal/repair-planning.md has the share.
func (c *cluster) assertDecodableStripesAreFilled() {
	readable := slices.DeleteFunc(slices.Clone(c.objects), func(id protocol.ObjectID) bool { return !c.getHolder(id).isRunning() })
	for _, stripe := range c.listStripes() {
		awakeCount := len(slices.DeleteFunc(c.listShardHolders(stripe), func(h *host) bool { return !h.isRunning() }))
		if awakeCount < stripe.ColumnSlots.CountSlots() {
			continue
		}
		c.assertTrue(awakeCount >= stripe.UsedSlots.CountSlots()-2, "stripe %s has %d shards on running peers, expected at most 2 missing slots", stripe.ID, awakeCount)
		for slot := range stripe.Members.IterateSlots() {
			if id := c.getStripeTable().GetMember(stripe, slot).Label.Object; !slices.Contains(readable, id) {
				readable = append(readable, id)
			}
		}
	}
	c.assertTrue(len(readable) >= len(c.objects)*85/100, "%d of %d documents are readable, expected at least 85%%", len(readable), len(c.objects))
	reads := make([]*operation, len(readable))
	c.runOperations(len(reads), func(cl *client, index int, done func()) { reads[index] = cl.readObject(readable[index], done) })
	for _, read := range reads {
		c.assertResult(read, resultOK)
	}
}

func TestNightCreatesNoSecondCopyAndLeavesNoSurplus(t *testing.T) {
	t.Parallel()
	const duskEpochCount, nightEpochCount = 6, 10
	runScript(t, budgetShape, func(c *cluster) {
		c.loadFullStripes(budgetObjectSize)
		c.RunFor(2 * c.epoch)
		meter := c.startBudgetMeter()
		for _, sleepingPeer := range c.drawHolders(c.peerCount / 3) {
			c.Schedule(c.DrawDuration(0, duskEpochCount*c.epoch), sleepingPeer.process.Pause)
		}
		for range duskEpochCount + nightEpochCount {
			meter.runEpoch(func() { c.assertNoDocumentIsLate(0, (*host).isRunning) })
		}
		c.assertDecodableStripesAreFilled()
		t.Logf("repair has read %.2f times the documents' bytes", meter.getReadShare())
		c.endFaults()
		c.assertAbsenceLeftNoTrace(meter)
	})
}

func TestSplitCreatesNoSecondCopyAndLeavesNoSurplus(t *testing.T) {
	t.Parallel()
	runScript(t, budgetShape, func(c *cluster) {
		c.loadFullStripes(budgetObjectSize)
		c.RunFor(2 * c.epoch)
		meter := c.startBudgetMeter()
		minority := append(c.drawHolders(c.peerCount*2/5-2), c.listWitnesses()[:2]...)
		removeCut := c.isolateHosts(minority...)
		for range 8 {
			meter.runEpoch(func() { c.assertNoDocumentIsLate(0, func(h *host) bool { return !slices.Contains(minority, h) }) })
		}
		c.assertTrue(meter.getReadShare() > 0.5, "repair has read only %.2f times the documents' bytes", meter.getReadShare())
		t.Logf("repair has read %.2f times the documents' bytes", meter.getReadShare())
		removeCut()
		c.assertAbsenceLeftNoTrace(meter)
	})
}

func TestShortAbsencesCauseLittleRepair(t *testing.T) {
	t.Parallel()
	size := budgetShape
	size.objectCount = 128
	runScript(t, size, func(c *cluster) {
		c.loadFullStripes(budgetObjectSize)
		c.RunFor(2 * c.epoch)
		meter := c.startBudgetMeter()
		// As at a 10-minute epoch, 5% of the peers leave in each hour, and stay away for one.
		for range 12 {
			absent := c.drawHolders(1)[0]
			absent.process.Pause()
			c.Schedule(6*c.epoch, absent.process.Resume)
			for range 2 {
				meter.runEpoch(func() {})
			}
		}
		t.Logf("repair has read %.2f times the documents' bytes in 24 epochs", meter.getReadShare())
		c.assertTrue(meter.getReadShare() < 24*0.05, "repair has read %.2f times the documents' bytes, expected less than 5%% in each epoch", meter.getReadShare())
		c.endFaults()
		c.assertAbsenceLeftNoTrace(meter)
	})
}
