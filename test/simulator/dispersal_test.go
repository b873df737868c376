package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/core/repairplan"
	"custody/internal/protocol"
)

// Each of 15 holders is in five or six placement classes, so two of them could have 12 shards of a stripe.
func TestRotationKeepsTheTargetTolerance(t *testing.T) {
	t.Parallel()
	runOneSeed(t, shape{Parity: true, peerCount: 20, witnessCount: 5, groupCount: 1, objectCount: 1024, clientCount: 1, epoch: 10 * time.Second}, func(c *cluster) {
		c.loadProtectedObjects(smallObjectSize)
		c.RunFor(2 * c.epoch)
		start := c.GetNow()
		for range 12 * c.epoch / time.Second {
			c.RunFor(time.Second)
			actual := c.getCommittedParityStatus().ToleratedLossCount
			c.assertTrue(actual >= 2, "20 peers tolerate %d losses, expected 2", actual)
			c.assertNoDocumentIsLate(start, (*host).isRunning)
		}
	})
}

func TestSurplusRowStaysUntilItsMemberIsVerified(t *testing.T) {
	t.Parallel()
	runScript(t, repairShape, func(c *cluster) {
		c.freezeFullStripes()
		id := c.objects[0]
		holder, stripe := c.getHolder(id), c.getStripeTable().FindStripe(c.getStripeTable().ListLayouts(id)[0].ID)
		holder.crashPeer(true)
		for _, other := range c.listShardHolders(stripe) {
			if absent := slices.DeleteFunc(c.listShardHolders(stripe), (*host).isRunning); len(absent) < repairplan.LazyMissingCount && other.isRunning() {
				other.crashPeer(true)
			}
		}
		hasRow := func() bool { return (stripe.Rows &^ stripe.EncoderRows).HasSlot(id.GetSlot()) }
		c.waitForCondition(10*c.epoch, "a row fills the slot of the absent member", hasRow)
		holder.disk.corruptCopy(c.oracle.objects[id].getCopyKey())
		c.endFaults()
		for c.getHolder(id).disk.checkCopy(c.oracle.objects[id].record.Label.GetRef()) != protocol.CodeOK {
			c.assertTrue(hasRow(), "the row was removed beside the corrupt member")
			c.assertTrue(c.GetNow() < 60*c.epoch, "the corrupt member was not rebuilt")
			c.RunFor(10 * time.Millisecond)
		}
	})
}

// The import of many groups keeps every derivation slot in use, so a search meets only busy peers and the full one.
func TestOneFullPeerAmongBusyOnesIsNoLackOfSpace(t *testing.T) {
	t.Parallel()
	size := createHomeShape(0.2)
	size.Parity, size.groupCount, size.epoch = true, 128, 10*time.Minute
	runOneSeed(t, size, func(c *cluster) {
		c.setUplinks(1)
		c.hosts[0].disk.quota = 1
		c.importDocuments()
		queries := make([]protocol.AwaitProtection, size.groupCount)
		for _, id := range c.objects {
			query := &queries[c.getGroup(id)]
			query.Versions = append(query.Versions, protocol.CopyRef{Object: id, Version: c.oracle.objects[id].record.Label.Version})
		}
		for range 30 {
			c.runOperations(len(queries), func(cl *client, index int, done func()) {
				callGroup(cl, queries[index].Versions[0].Object, &queries[index], c.GetNow()+operationTimeout, func(reply *protocol.Protection, err error) {
					c.assertNoError(err)
					c.assertTrue(reply.Obstacle == protocol.ObstacleNone, "the obstacle is %d, although only one peer is full", reply.Obstacle)
					done()
				})
			})
			c.RunFor(time.Second)
		}
	})
}

var nightShape = shape{Parity: true, peerCount: 12, witnessCount: 5, groupCount: 1, objectCount: 128, clientCount: 1, epoch: 10 * time.Second}

// assertNoHolderIsFatal counts the shards of absent holders too.
func (c *cluster) assertNoHolderIsFatal() {
	for stripe := range c.getStripeTable().IterateStripes(0) {
		for slot := range stripe.Members.IterateSlots() {
			holder := c.getHolder(c.getStripeTable().GetMember(stripe, slot).Label.Object)
			actual, expected := len(slices.DeleteFunc(c.listShardHolders(stripe), func(h *host) bool { return h == holder })), stripe.ColumnSlots.CountSlots()
			c.assertTrue(actual >= expected, "stripe %d has %d shards off peer %s, expected at least %d", stripe.ID, actual, holder, expected)
		}
	}
}

func TestCleanStopsMakeNoHolderFatal(t *testing.T) {
	t.Parallel()
	size := nightShape
	size.objectCount = 16 // With more, the cap on the load of a stopping peer's receivers would keep the documents too.
	runOneSeed(t, size, func(c *cluster) {
		c.loadProtectedObjects(smallObjectSize)
		stopped := c.drawHolders(c.peerCount - c.witnessCount - 1)
		for _, holder := range stopped {
			c.RunFor(2 * c.epoch) // Fills move the slots of the stopped holders to the others.
			c.stopHosts([]*host{holder}, time.Minute)
			c.assertNoHolderIsFatal()
		}
		c.assertTrue(c.countDocumentsOn(stopped[len(stopped)-1]) > 0, "the last stopped peer has kept no document, so the test shows nothing")
	})
}

// leaveTwoHolders returns the running holders, between which rotation has continued for long enough to make a document overdue.
func (c *cluster) leaveTwoHolders() []*host {
	c.loadProtectedObjects(smallObjectSize)
	holders := c.drawHolders(c.peerCount - c.witnessCount)
	for _, holder := range holders[2:] {
		c.stopHosts([]*host{holder}, time.Minute)
		c.RunFor(2 * c.epoch)
	}
	for range 5 * time.Minute / time.Second {
		c.RunFor(time.Second)
		c.assertNoHolderIsFatal()
	}
	c.assertTrue(slices.ContainsFunc(holders[:2], func(h *host) bool { return h.node.Holder.GetStatus().OverdueCount > 0 }), "no document is overdue")
	return holders[:2]
}

func TestRotationWaitsOnlyWhileEveryReceiverIsFatal(t *testing.T) {
	t.Parallel()
	runOneSeed(t, nightShape, func(c *cluster) {
		holders := c.leaveTwoHolders()
		prepareCount, previousCommitCount := c.countMessages(isGroupRequest[*protocol.PrepareHandoff]), c.counts["handoff committed"]
		c.RunFor(time.Minute)
		// A handoff at the lowest level follows one refusal at the highest.
		futileCount := *prepareCount - 2*(c.counts["handoff committed"]-previousCommitCount)
		c.assertTrue(futileCount < 6*c.objectCount, "%d requests led to no handoff in six epochs, expected fewer than one for each document and epoch", futileCount)
		for _, holder := range holders {
			status := holder.node.Holder.GetStatus()
			c.assertTrue(status.SpreadOverdueCount == status.OverdueCount, "peer %s gives the cause for %d of %d overdue documents", holder, status.SpreadOverdueCount, status.OverdueCount)
			c.assertTrue(!c.isMarked(holder), "peer %s is marked as missing, although it answers", holder)
		}
		c.listHosts(func(h *host) bool { return !h.isRunning() })[0].startPeer()
		start := c.GetNow()
		for range 2 * time.Minute / time.Second {
			c.RunFor(time.Second)
			c.assertNoDocumentIsLate(start, (*host).isRunning)
			c.assertNoHolderIsFatal()
		}
	})
}

func TestDangerSendsDocumentsToAFatalReceiver(t *testing.T) {
	t.Parallel()
	runOneSeed(t, nightShape, func(c *cluster) {
		holders := c.leaveTwoHolders()
		holder := slices.MaxFunc(holders, func(left, right *host) int {
			return left.node.Holder.GetStatus().OverdueCount - right.node.Holder.GetStatus().OverdueCount
		})
		holder.process.Run(func() { holder.node.SetState(protocol.PeerDanger) })
		c.waitForCondition(10*time.Second, "the peer in danger has no document", func() bool { return c.countDocumentsOn(holder) == 0 })
	})
}

// The marks of a mass failure are paced, so they follow the directory late.
func TestNoReplyCountsTheShardsOfAbsentPeers(t *testing.T) {
	t.Parallel()
	size := repairShape
	size.peerCount, size.epoch = 14, 10*time.Minute
	runOneSeed(t, size, func(c *cluster) {
		c.freezeFullStripes()
		id := c.objects[0]
		absent := c.listHosts(func(h *host) bool { return h != c.getHolder(id) && !c.isWitness(h, 0) })
		for _, h := range absent {
			h.crashPeer(true)
		}
		c.waitForCondition(10*time.Minute, "the leader lists the peers as absent", func() bool {
			return !slices.ContainsFunc(absent, func(h *host) bool { return !c.getLeader().table.Peers.IsAbsent(h.record.ID) })
		})
		c.assertTrue(c.getStripeTable().GetProtection(c.oracle.objects[id].record.Label.GetRef()) == protocol.ProtectionComplete, "the marks already show the absences")
		record, err := requestGroup[*protocol.Record](c, c.clients[0], &protocol.GetRecord{Object: id})
		c.assertNoError(err)
		page, err := requestGroup[*protocol.RecordPage](c, c.clients[0], &protocol.ListRecords{})
		c.assertNoError(err)
		isListed := slices.ContainsFunc(page.Records, func(listed protocol.Record) bool { return listed.Label.Object == id && listed.IsProtected })
		isComplete := c.awaitProtection(id).States[0] == protocol.ProtectionComplete
		c.assertTrue(!record.IsProtected && !isListed && !isComplete, "the record, the listing and the wait report protection %t, %t and %t, expected none", record.IsProtected, isListed, isComplete)
	})
}
