package simulator

import (
	"maps"
	"slices"
	"testing"
	"time"

	"custody/internal/protocol"
)

// Each of these tests stages a way in which the repair of erasure codes has failed in another system.

var derivationSteps = []step{stepDerivationStarted, stepColumnsRequested, stepRangesComputed}

// loseFirstCopy corrupts the copy of the first object, and lets a read find that.
func (c *cluster) loseFirstCopy() {
	c.getHolder(c.objects[0]).disk.corruptCopy(c.oracle.objects[c.objects[0]].getCopyKey())
	cl := c.clients[0]
	cl.process.Run(func() { cl.readObject(c.objects[0], func() {}) })
}

// finishRepair ends every fault, and expects full protection, the right values, and exactly the recorded copies on the disks.
func (c *cluster) finishRepair() {
	c.endFaults()
	c.setRotationPaused(false)
	c.waitForFullProtection(20)
	c.checkConvergence()
	c.assertAllDocumentsAreRead()
}

func TestInterruptedEncodingIsNotMixedWithThatOfAnOverwrite(t *testing.T) {
	t.Parallel()
	for _, interrupted := range derivationSteps {
		runScript(t, repairShape, func(c *cluster) {
			c.setRotationPaused(true)
			c.loadObjects(smallObjectSize)
			encoder, oldHolder := c.waitForStep(interrupted), c.getHolder(c.objects[0])
			encoder.process.Pause()
			oldHolder.process.Pause()
			latest := c.assertResult(c.storeFirstObject(), resultOK)
			c.RunFor(2 * c.epoch)
			c.endFaults()
			c.waitForFullProtection(20)
			c.getHolder(c.objects[0]).process.Pause()
			c.assertFirstObjectIs(latest.value)
			c.finishRepair()
		})
	}
}

func TestEncoderThatResumesAfterItsTimeoutChangesNothing(t *testing.T) {
	t.Parallel()
	for _, interrupted := range derivationSteps {
		for _, overwrites := range []bool{false, true} {
			runScript(t, repairShape, func(c *cluster) {
				c.freezeFullStripes()
				c.loseFirstCopy()
				encoder := c.waitForStep(interrupted)
				encoder.process.Pause()
				if overwrites {
					c.assertResult(c.storeFirstObject(), resultOK)
				}
				object := c.oracle.objects[c.objects[0]]
				c.waitForCondition(time.Minute, "the document has an intact copy", func() bool { return !c.isLost(object) })
				c.RunFor(c.epoch)
				expected := object.record.Label
				encoder.process.Resume()
				c.RunFor(3 * c.epoch)
				c.assertTrue(object.record.Label == expected && c.getHolder(c.objects[0]).disk.checkCopy(expected.GetRef()) == protocol.CodeOK,
					"the record has label %+v, expected an intact copy of %+v", object.record.Label, expected)
				c.finishRepair()
			})
		}
	}
}

func TestDocumentThatIsDeletedDuringItsRebuildStaysDeleted(t *testing.T) {
	t.Parallel()
	for _, interrupted := range append(slices.Clone(derivationSteps), stepKeysWriting) {
		runScript(t, repairShape, func(c *cluster) {
			c.freezeFullStripes()
			holder := c.getHolder(c.objects[0])
			c.loseFirstCopy()
			encoder := c.waitForStep(interrupted)
			encoder.process.Pause()
			holder.process.Pause()
			c.assertResult(c.deleteFirstObject(), resultOK)
			c.finishRepair()
			c.assertTrue(!c.oracle.objects[c.objects[0]].exists, "the deleted document has a record")
			for _, stripe := range c.listStripes() {
				c.assertTrue(stripe.FirstDeleteAt == 0, "stripe %s, which had the deleted document, remains", stripe.ID)
			}
		})
	}
}

// Among few holders one has several shards of a stripe, so a margin of two shards would not cover it.
func TestDeletesBesideUnnoticedLossesOfHoldersLoseNoOtherDocument(t *testing.T) {
	t.Parallel()
	for _, peerCount := range []int{12, 24} {
		size := repairShape
		size.peerCount, size.objectCount, size.epoch = peerCount, 64, time.Minute
		runScript(t, size, func(c *cluster) {
			c.loadFullStripes(smallObjectSize)
			c.RunFor(2 * c.epoch)
			for _, faultTarget := range c.drawHolders(min(c.getCommittedParityStatus().ToleratedLossCount, 2)) {
				faultTarget.destroyHost()
			}
			c.deleteObjects(slices.DeleteFunc(slices.Clone(c.objects), func(id protocol.ObjectID) bool { return c.getHolder(id).isDestroyed })...)
			c.assertAllDocumentsAreRead()
		})
	}
}

func TestReleasedParityBesideAnUnnoticedLossOfAHolderLosesNoDocument(t *testing.T) {
	t.Parallel()
	size := spaceShape
	size.peerCount = 20
	runScript(t, size, func(c *cluster) {
		c.loadPausedArchive()
		c.assertTrue(c.getCommittedParityStatus().ToleratedLossCount > 1, "the archive does not tolerate two losses, so the test shows nothing")
		c.getHolder(c.objects[0]).destroyHost()
		c.drawHolders(1)[0].destroyHost() // A release leaves a tolerance of 1 by itself.
		c.limitStorage(2)                 // Every peer releases all that it may.
		c.setRotationPaused(false)
		c.RunFor(2 * c.epoch)
		c.assertTrue(c.countLostDocuments() == 0, "%d documents are lost", c.countLostDocuments())
	})
}

func TestDeletesSucceedInAnArchiveWithoutSpaceForParity(t *testing.T) {
	t.Parallel()
	size := repairShape
	size.peerCount, size.objectCount = 12, 512
	runScript(t, size, func(c *cluster) {
		c.loadFullStripes(smallObjectSize)
		c.RunFor(2 * c.epoch)
		c.setRotationPaused(true)
		c.waitUntil(quiescenceTimeout, c.checkQuiescence)
		for _, h := range c.hosts {
			h.disk.quota = int64(len(h.disk.copies))*smallObjectSize*100/88 + 1
		}
		for _, id := range c.objects[:8] {
			c.deleteObjects(id)
		}
	})
}

func TestRepairLeavesNoShardsOfAStripeTogether(t *testing.T) {
	t.Parallel()
	size := repairShape
	size.peerCount = 100
	runScript(t, size, func(c *cluster) {
		c.loadFullStripes(smallObjectSize)
		c.RunFor(2 * c.epoch)
		// One encoder rebuilds several members of a stripe, and computes several of its parity objects.
		holders := c.listShardHolders(c.listStripes()[0])
		revoked := protocol.Order{Kind: protocol.OrderRevoke}
		for _, faultTarget := range slices.Concat(holders[:3], holders[len(holders)-3:]) {
			faultTarget.destroyHost()
			revoked.Peers = append(revoked.Peers, faultTarget.record.ID)
		}
		c.issueOrder(revoked)
		c.waitForFullProtection(6)
		c.RunFor(5 * time.Second)
		for _, stripe := range c.listStripes() {
			counts := map[*host]int{}
			for _, holder := range c.listShardHolders(stripe) {
				counts[holder]++
			}
			c.assertTrue(slices.Max(slices.Collect(maps.Values(counts))) <= 2, "stripe %s has shards on holders %v, expected at most 2 on each", stripe.ID, counts)
		}
		for _, h := range c.listHosts(func(h *host) bool { return h.record.Domain == c.hosts[0].record.Domain && !c.isWitness(h, 0) }) {
			h.destroyHost()
		}
		c.assertAllDocumentsAreRead()
	})
}

func TestStatusAgreesWithTheShardsOnTheDisks(t *testing.T) {
	t.Parallel()
	size := repairShape
	size.objectCount = 8
	runScript(t, size, func(c *cluster) {
		c.loadFullStripes(smallObjectSize)
		c.RunFor(2 * c.epoch)
		c.setRotationPaused(true)
		c.waitUntil(quiescenceTimeout, c.checkQuiescence)
		c.holdMessages(isDerivationOffer)
		// One holder gets an empty disk, one a duplicate of another's copies, and one a truncated copy.
		stripe := c.listStripes()[0]
		holders := c.listShardHolders(stripe)
		emptied, truncated := holders[0], holders[len(holders)-1]
		emptied.restartOnImage(diskImage{copies: holders[1].disk.takeImage().copies})
		if holders[1] == emptied {
			emptied.restartOnImage(diskImage{})
		}
		truncated.crashPeer(true)
		for _, key := range truncated.disk.listCopyKeys() {
			truncated.disk.corruptCopy(key)
			stored := truncated.disk.copies[key]
			stored.isTruncated = true
			truncated.disk.copies[key] = stored
		}
		truncated.startPeer()
		c.setRotationPaused(false)
		c.RunFor(8 * c.epoch) // Each parity object moves, and so is read.
		var intact protocol.SlotSet
		for shard := range c.getStripeTable().IterateShards(c.listStripes()[0]) {
			if c.getHolder(shard.Label.Object).disk.checkCopy(shard.Label.GetRef()) == protocol.CodeOK {
				intact.AddSlot(shard.Label.Object.GetSlot())
			}
		}
		status, missing := c.queryParityStatus(), c.listStripes()[0].GetMissingSlots()
		c.assertTrue(missing == ^intact && missing != 0 && status.DegradedStripeCount == 1 && status.ToleratedLossCount <= protocol.SpareShardCount-missing.CountSlots(),
			"the ledger lacks slots %016b and has status %+v, but the disks lack %016b", missing, status, ^intact)
		c.passMessages()
		c.waitForFullProtection(6)
		c.assertTrue(c.queryParityStatus().DegradedStripeCount == 0, "the repaired stripe is reported as degraded")
	})
}

// A disk that misreads its labels makes the store overwrite or release a copy, which the peer sees only as a copy that is gone.
func TestParityRestoresTheCopiesThatADiskHasDropped(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		runScript(t, repairShape, func(c *cluster) {
			c.loadFullStripes(smallObjectSize)
			c.RunFor(2 * c.epoch)
			holder := c.getHolder(c.objects[0])
			if restarts {
				holder.restartOnImage(diskImage{})
			} else {
				holder.disk.restoreImage(diskImage{})
			}
			c.assertAllDocumentsAreRead()
			c.finishRepair()
			c.assertTrue(c.queryParityStatus().RebuiltCount > 0, "no document was rebuilt")
		})
	}
}

func TestParityRestoresADocumentWhoseSpareAStaleLabelPageLoses(t *testing.T) {
	t.Parallel()
	runScript(t, repairShape, func(c *cluster) {
		c.loadFullStripes(smallObjectSize)
		c.RunFor(2 * c.epoch)
		c.setRotationPaused(true)
		c.waitUntil(quiescenceTimeout, c.checkQuiescence)
		sender := c.getHolder(c.objects[0])
		c.passMessages()
		c.dropMessages(func(_, to *host, _ protocol.Message) bool { return to == sender && c.getHolder(c.objects[0]) != sender })
		sender.setState(protocol.PeerDanger)
		c.waitForCondition(time.Minute, "the handoff has committed", func() bool { return c.getHolder(c.objects[0]) != sender })
		sender.crashPeer(false)
		sender.record.State = protocol.PeerActive
		c.passMessages()
		receiver := c.getHolder(c.objects[0])
		receiver.destroyHost()
		c.issueOrder(protocol.Order{Kind: protocol.OrderRevoke, Peers: []protocol.PeerID{receiver.record.ID}})
		sender.disk.zeroedLabels, sender.disk.readsStalePage, sender.disk.permitsRelease = sender.disk.listCopyKeys(), true, true
		sender.startPeer()
		c.waitForFullProtection(12)
		c.assertAllDocumentsAreRead()
	})
}
