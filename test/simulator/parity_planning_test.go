package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/core/ledger/stripes"
	"custody/internal/protocol"
)

func (c *cluster) awaitProtection(objects ...protocol.ObjectID) *protocol.Protection {
	query := &protocol.AwaitProtection{}
	for _, id := range objects {
		query.Versions = append(query.Versions, protocol.CopyRef{Object: id, Version: c.oracle.objects[id].record.Label.Version})
	}
	reply, err := requestGroup[*protocol.Protection](c, c.clients[0], query)
	c.assertNoError(err)
	return reply
}

// storeObjectAt stores as a bulk writer does, so a new name has no parity yet.
func (c *cluster) storeObjectAt(index int) {
	var op *operation
	c.runOperations(1, func(cl *client, _ int, done func()) {
		op = cl.importObjects(c.objects[index:index+1], smallObjectSize, done)[0]
	})
	c.assertResult(op, resultOK)
}

// reimportFirstObject replaces a version by one that has no parity, which an overwrite cannot do.
func (c *cluster) reimportFirstObject() {
	c.deleteObjects(c.objects[0])
	c.storeObjectAt(0)
}

func (c *cluster) deleteObjects(objects ...protocol.ObjectID) {
	deletes := make([]*operation, len(objects))
	c.runOperations(len(objects), func(cl *client, index int, done func()) {
		deletes[index] = cl.deleteObject(objects[index], false, done)
	})
	for _, op := range deletes {
		c.assertResult(op, resultOK)
	}
}

func TestStoredDocumentsGetFullStripesAndTheGroupThenRests(t *testing.T) {
	t.Parallel()
	runScript(t, repairShape, func(c *cluster) {
		c.freezeFullStripes()
		status := c.queryParityStatus()
		c.assertTrue(status.StripeCount == 4 && status.ObjectCount == 32 && status.UnprotectedCount+status.DegradedStripeCount == 0, "status %+v, expected 4 full stripes", status)
		c.RunFor(c.epoch)
		c.waitForMonitors()
		position, startCount := c.oracle.groups[0].position, c.countDerivations()
		c.RunFor(8 * c.epoch)
		isSampled := *startCount == 1 && c.getCommittedParityStatus().DerivedByteCount <= 2*status.DerivedByteCount
		c.assertTrue(c.oracle.groups[0].position == position || isSampled, "the idle group has advanced from position %d to %d", position, c.oracle.groups[0].position)
		c.setRotationPaused(false)
		c.checkConvergence()
	})
}

// The group's allowance for early stripes is 471 KB, and a stripe of these documents has at least 1 MiB of parity.
func TestPartialStripeWaitsForFurtherStoresForAtMostHalfAnEpoch(t *testing.T) {
	t.Parallel()
	size := repairShape
	size.epoch, size.unusedGroupCount = 10*time.Minute, 1000
	runScript(t, size, func(c *cluster) {
		c.RunFor(time.Minute)
		start := c.GetNow()
		for index := 0; len(c.listStripes()) == 0; index++ {
			c.assertTrue(c.GetNow()-start <= c.epoch/2+time.Minute, "no stripe exists %s after the first store", c.GetNow()-start)
			c.runOperations(1, func(cl *client, _ int, done func()) {
				cl.importObjects(c.objects[index:index+1], 4*budgetObjectSize, done)
			})
			c.RunFor(50 * time.Second)
		}
		members := c.listStripes()[0].Members
		c.assertTrue(members.CountSlots() >= 6, "the first stripe has members in slots %016b, expected those of half an epoch", members)
	})
}

func TestAwaitedDocumentIsProtectedAtOnce(t *testing.T) {
	t.Parallel()
	size := repairShape
	size.epoch = 10 * time.Minute
	runScript(t, size, func(c *cluster) {
		c.RunFor(time.Minute)
		c.storeObjectAt(0)
		deadline := c.GetNow() + 15*time.Second
		c.waitForCondition(deadline-c.GetNow(), "the document is protected", func() bool {
			reply := c.awaitProtection(c.objects[0])
			return reply.Obstacle == protocol.ObstacleNone && reply.States[0] == protocol.ProtectionComplete
		})
		c.waitUntil(min(deadline-c.GetNow(), 5*time.Second), c.checkFullProtection)
	})
}

// Only two of the many eligible holders have space, so the parity cannot leave its encoder without one of them getting too much of it.
func TestParityStaysOnItsEncoderIfOneHolderWouldGetTooMuch(t *testing.T) {
	t.Parallel()
	runScript(t, repairShape, func(c *cluster) {
		holders := c.drawHolders(c.peerCount - c.witnessCount)
		for _, h := range holders[2:] {
			h.disk.quota = 1
		}
		c.setRotationPaused(true)
		c.storeObjectAt(0)
		c.RunFor(6 * c.epoch)
		reply := c.awaitProtection(c.objects[0])
		listed, counts := c.listStripes(), map[*host]int{}
		c.assertTrue(len(listed) == 1 && listed[0].EncoderRows != 0, "the stripes are %+v, expected one with rows on its encoder", listed)
		for _, h := range c.listShardHolders(listed[0]) {
			counts[h]++
		}
		fullestCount := max(counts[holders[0]], counts[holders[1]])
		c.assertTrue(fullestCount <= protocol.SpareShardCount, "the fullest holder has %d shards, expected at most %d", fullestCount, protocol.SpareShardCount)
		c.assertTrue(reply.States[0] == protocol.ProtectionComplete, "the reply is %+v, expected that the document is protected", reply)
		c.assertSurvivesAnyDisk(c.objects[0])
		status := c.queryParityStatus()
		c.assertTrue(status.UndispersedCount == 1, "the status is %+v, expected one undispersed document", status)
	})
}

// survivesAnyHolder counts the shards of an established stripe itself.
func (c *cluster) survivesAnyHolder(stripe *stripes.Stripe) bool {
	holders, counts, fullestCount := c.listShardHolders(stripe), map[*host]int{}, 0
	for _, h := range holders {
		counts[h]++
		fullestCount = max(fullestCount, counts[h])
	}
	return stripe.IsEstablished && len(holders)-fullestCount >= stripe.ColumnSlots.CountSlots()
}

func TestGroupNamesWhatKeepsItFromProtecting(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		peerCount         int
		isOff, isOld      bool
		quota             int64
		expected          protocol.ParityObstacle
		expectsProtection bool
		expectsStripes    bool
	}{
		"off":           {peerCount: 12, isOff: true, expected: protocol.ObstacleOff},
		"three holders": {peerCount: 8, expected: protocol.ObstacleTooFewPeers},
		"five holders":  {peerCount: 10, expected: protocol.ObstacleTooFewPeers, expectsStripes: true},
		"six holders":   {peerCount: 11, expectsProtection: true, expectsStripes: true},
		"no space":      {peerCount: 12, quota: 4 * smallObjectSize, expected: protocol.ObstacleNoSpace},
	} {
		t.Run(name, func(t *testing.T) {
			size := repairShape
			size.peerCount, size.Parity = test.peerCount, !test.isOff
			runScript(t, size, func(c *cluster) {
				for _, h := range c.hosts {
					h.disk.quota = test.quota
				}
				c.storeObjectAt(0)
				c.RunFor(2 * c.epoch)
				reply, status := c.awaitProtection(c.objects[0]), c.queryParityStatus()
				isProtected := slices.ContainsFunc(c.listStripes(), c.survivesAnyHolder)
				c.assertTrue(reply.Obstacle == test.expected && status.Obstacle == test.expected && (isProtected || !test.expectsProtection) &&
					(reply.States[0] == protocol.ProtectionComplete) == isProtected && (status.UnprotectedCount == 0) == isProtected &&
					(status.StripeCount > 0) == test.expectsStripes, "reply %+v and status %+v, expected %+v", reply, status, test)
				for _, h := range c.hosts {
					h.disk.quota = 0
				}
				for range max(11-test.peerCount, 1) {
					c.joinPeer()
				}
				c.orderParity(true)
				c.RunFor(c.epoch) // A stripe that exists already does not show that the leader knows the joiner.
				c.waitForFullProtection(3)
				c.assertTrue(c.queryParityStatus().Obstacle == protocol.ObstacleNone, "the obstacle has outlasted its cause")
			})
		})
	}
}

func TestDocumentWhoseParityFitsNowhereBlocksNoOther(t *testing.T) {
	t.Parallel()
	size := repairShape
	size.epoch = 10 * time.Minute
	runScript(t, size, func(c *cluster) {
		for _, h := range c.hosts {
			h.disk.quota = 6 * largeObjectSize
		}
		c.runOperations(1, func(cl *client, _ int, done func()) { cl.importObjects(c.objects[:1], 3*largeObjectSize, done) })
		c.RunFor(2 * c.epoch)
		obstacle := c.awaitProtection(c.objects[0]).Obstacle
		c.assertTrue(obstacle == protocol.ObstacleNoSpace && c.queryParityStatus().Obstacle == obstacle, "the large document has obstacle %d, expected a lack of space", obstacle)
		c.storeObjectAt(1)
		c.waitForCondition(15*time.Second, "the small document is protected", func() bool {
			reply := c.awaitProtection(c.objects[1])
			c.assertTrue(reply.Obstacle == protocol.ObstacleNone, "the small document has obstacle %d", reply.Obstacle)
			return reply.States[0] == protocol.ProtectionComplete
		})
	})
}

func TestAwaitedDocumentIsProtectedSoonAfterALongRefusalOfEveryEncoder(t *testing.T) {
	t.Parallel()
	size := repairShape
	size.epoch = 10 * time.Minute
	runScript(t, size, func(c *cluster) {
		c.storeObjectAt(0)
		c.holdMessages(isDerivationOffer)
		c.RunFor(3 * c.epoch)
		c.passMessages()
		c.waitUntil(2*time.Minute, c.checkFullProtection)
	})
}

func TestTurningParityOffRemovesItFromEveryDisk(t *testing.T) {
	t.Parallel()
	runScript(t, repairShape, func(c *cluster) {
		c.loadFullStripes(smallObjectSize)
		c.orderParity(false)
		c.waitForCondition(3*c.epoch, "no stripe remains", func() bool { return len(c.listStripes()) == 0 })
		c.checkConvergence()
		c.assertTrue(len(c.oracle.groups[0].objects) == len(c.objects), "%d records remain, expected only the documents", len(c.oracle.groups[0].objects))
	})
}

// budgetShape has enough bytes, with budgetObjectSize, that a fifth of them exceeds the floor of the budget.
var budgetShape = shape{Parity: true, peerCount: 60, groupCount: 1, unusedGroupCount: 15, witnessCount: 5, objectCount: 256, clientCount: 1, epoch: 30 * time.Second}

const budgetObjectSize = 128 << 10

func TestFinalizedUpgradeProtectsAnArchiveWithinTheBudget(t *testing.T) {
	t.Parallel()
	size := budgetShape
	size.startsAtBaseFormat = true
	runScript(t, size, func(c *cluster) {
		c.storeInBatches(budgetObjectSize)
		c.RunFor(c.epoch)
		c.assertTrue(c.queryParityStatus().Obstacle == protocol.ObstacleFormat, "the group does not name its format as the obstacle")
		meter := c.startBudgetMeter()
		c.issueOrder(formatOrder)
		for range 10 {
			meter.runEpoch(func() { c.assertNoDocumentIsLate(0, (*host).isRunning) })
		}
		c.assertNoError(c.checkFullProtection())
	})
}

func TestStripeWithADeletedMemberIsReplaced(t *testing.T) {
	t.Parallel()
	for _, objectCount := range []int{3, 32} {
		size := repairShape
		size.objectCount = objectCount
		runScript(t, size, func(c *cluster) {
			c.loadFullStripes(smallObjectSize)
			c.RunFor(2 * c.epoch)
			c.deleteObjects(c.objects[0])
			c.waitForFullProtection(8)
			for _, stripe := range c.listStripes() {
				c.assertTrue(stripe.FirstDeleteAt == 0, "stripe %s, which had a deleted member, remains", stripe.ID)
			}
			c.checkConvergence()
		})
	}
}

func TestSmallStripesAreMerged(t *testing.T) {
	t.Parallel()
	size := repairShape
	size.objectCount = 8
	runScript(t, size, func(c *cluster) {
		for index := range c.objects {
			c.storeObjectAt(index)
			c.waitForFullProtection(3)
		}
		c.waitForCondition(8*c.epoch, "one stripe remains", func() bool { return len(c.listStripes()) == 1 && c.checkFullProtection() == nil })
	})
}

// The budget lets each plan start one stripe, and the leftover of a packing is both the shortest stripe and a wasteful one.
func TestRestripingEndsAlthoughEachPlanStartsOneStripe(t *testing.T) {
	t.Parallel()
	size := repairShape
	size.objectCount, size.unusedGroupCount = 35, 1000
	runScript(t, size, func(c *cluster) {
		c.setRotationPaused(true)
		c.runOperations(len(c.objects), func(cl *client, index int, done func()) {
			cl.importObjects(c.objects[index:index+1], int64(smallObjectSize*(4-index/32*3)), done)
		})
		c.waitForFullProtection(3)
		c.RunFor(2 * c.epoch)
		c.deleteObjects(c.objects[0], c.objects[8], c.objects[16], c.objects[24], c.objects[25], c.objects[26], c.objects[27], c.objects[28])
		c.RunFor(30 * c.epoch)
		c.assertNoError(c.checkFullProtection())
		startCount := c.countDerivations()
		c.RunFor(12 * c.epoch)
		c.assertTrue(*startCount <= 1, "%d derivations have started in a group at rest, expected at most one sample", *startCount)
	})
}

func TestBulkDeleteIsNotDelayedByTheBudget(t *testing.T) {
	t.Parallel()
	size := budgetShape
	size.epoch = 10 * time.Minute
	runScript(t, size, func(c *cluster) {
		c.loadFullStripes(budgetObjectSize)
		start := c.GetNow()
		for objects := range slices.Chunk(c.objects, 64) {
			c.deleteObjects(objects...)
		}
		c.assertTrue(c.GetNow()-start < time.Minute, "the deletes took %s", c.GetNow()-start)
		c.waitForCondition(10*time.Second, "no record remains", func() bool { return len(c.oracle.groups[0].objects) == 0 })
	})
}

func TestFailingEncodersAndOneBadSourceBlockNoOtherDocument(t *testing.T) {
	t.Parallel()
	runScript(t, repairShape, func(c *cluster) {
		c.setRotationPaused(true)
		c.orderParity(false)
		c.RunFor(5 * time.Second)
		for index := range c.objects {
			c.storeObjectAt(index)
		}
		// The source answers pings and sends no column. The encoders accept offers and store nothing.
		source := c.getHolder(c.objects[0])
		source.dropsStreams = true
		for _, h := range c.drawHolders(8) {
			h.failsStreams = true
		}
		c.orderParity(true)
		c.waitForCondition(60*c.epoch, "every other document is protected", func() bool {
			return !slices.ContainsFunc(c.objects, func(id protocol.ObjectID) bool {
				return c.getHolder(id) != source && c.getStripeTable().GetProtection(c.oracle.objects[id].record.Label.GetRef()) != protocol.ProtectionComplete
			})
		})
	})
}

func TestNewLeaderFinishesTheWorkAtEachStepOfADerivation(t *testing.T) {
	t.Parallel()
	for _, interrupted := range []step{stepDerivationStarted, stepRangesComputed, stepCommitSent} {
		runScript(t, repairShape, func(c *cluster) {
			c.setRotationPaused(true)
			c.loadObjects(smallObjectSize)
			c.waitForStep(interrupted)
			c.listHosts(isLeader)[0].restartPeer()
			c.waitForFullProtection(6)
		})
	}
}

func TestBackgroundSampleReplacesAStripeWithWrongParity(t *testing.T) {
	t.Parallel()
	size := repairShape
	size.peerCount, size.objectCount, size.epoch = 10, 512, time.Second
	runScript(t, size, func(c *cluster) {
		c.setRotationPaused(true)
		for _, h := range c.hosts {
			h.disk.miscomputedSlots = 1<<3 | 1<<12
		}
		c.loadObjects(smallObjectSize)
		c.waitUntil(time.Minute, c.checkFullProtection)
		for _, h := range c.hosts {
			h.disk.miscomputedSlots = 0
		}
		countWrongRows := func() (count int) {
			for _, object := range c.oracle.groups[0].objects {
				if label := object.record.Label; label.Object.IsParity() && label.Digest != getParityDigest(label.Object) {
					count++
				}
			}
			return count
		}
		initialCount := countWrongRows()
		c.waitForCondition(8*144*c.epoch, "a wrong parity object is gone", func() bool { return countWrongRows() < initialCount })
		c.waitUntil(time.Minute, c.checkFullProtection)
	})
}
