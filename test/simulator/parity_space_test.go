package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
	"custody/test/testassert"
)

// spaceShape has 10 holders. With documents of spaceDocumentSize each has about 2 MB of documents, and as much parity.
var spaceShape = shape{Parity: true, peerCount: 13, groupCount: 1, witnessCount: 3, objectCount: 320, clientCount: 1, epoch: time.Minute}

const spaceDocumentSize = 64 << 10

func (h *host) getUsedBytes() (byteCount int64) {
	for _, stored := range h.disk.copies {
		byteCount += stored.label.Size
	}
	return byteCount
}

func (c *cluster) listHolders() []*host {
	return c.listHosts(func(h *host) bool { return !c.isWitness(h, 0) })
}

// loadPausedArchive protects every document without rotation, and returns the holder with the most copies of the kind of which it has fewer.
func (c *cluster) loadPausedArchive() *host {
	c.setRotationPaused(true)
	c.loadProtectedObjects(spaceDocumentSize)
	c.RunFor(c.epoch)
	countRarerKind := func(h *host) int { return min(countKind(protocol.KindDocument, h), countKind(protocol.KindParity, h)) }
	return slices.MaxFunc(c.listHolders(), func(left, right *host) int { return countRarerKind(left) - countRarerKind(right) })
}

// limitStorage gives each peer the quota of which it uses usedShare.
func (c *cluster) limitStorage(usedShare float64) {
	for _, h := range c.hosts {
		h.disk.quota = max(int64(float64(h.getUsedBytes())/usedShare), 1)
	}
}

func TestDocumentsLeaveBeforeParity(t *testing.T) {
	t.Parallel()
	for name, evacuate := range map[string]func(*host){
		"danger": func(h *host) { h.setState(protocol.PeerDanger) },
		"stop":   func(h *host) { h.stopPeer(func() {}) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScript(t, spaceShape, func(c *cluster) {
				evacuating := c.loadPausedArchive()
				var kinds []protocol.ObjectKind
				c.observeHandoffs(func(sender *host, handoff *protocol.PrepareHandoff) {
					if sender == evacuating {
						kinds = append(kinds, handoff.Copies[0].Object.GetKind())
					}
				})
				evacuate(evacuating)
				c.waitForCondition(30*time.Second, "the disk is empty", func() bool { return len(evacuating.disk.copies) == 0 })
				c.assertTrue(slices.IsSorted(kinds) && kinds[0] != kinds[len(kinds)-1], "the handoffs have the kinds %v, expected documents and then parity", kinds)
			})
		})
	}
}

func TestPeerInDangerBecomesEmptyAlthoughNoPeerHasSpaceForParity(t *testing.T) {
	t.Parallel()
	runScript(t, spaceShape, func(c *cluster) {
		evacuating := c.loadPausedArchive()
		c.limitStorage(0.86)
		evacuating.setState(protocol.PeerDanger)
		c.waitForCondition(time.Minute, "the disk is empty", func() bool { return len(evacuating.disk.copies) == 0 })
		c.assertTrue(countKind(protocol.KindDocument, c.hosts...) == len(c.objects), "the disks have %d documents, expected %d", countKind(protocol.KindDocument, c.hosts...), len(c.objects))
	})
}

func TestStoppingPeerKeepsParityThatNoPeerHasSpaceFor(t *testing.T) {
	t.Parallel()
	runScript(t, spaceShape, func(c *cluster) {
		stopping := c.loadPausedArchive()
		c.limitStorage(0.86)
		parityCount := countKind(protocol.KindParity, stopping)
		stopping.process.Run(stopping.node.BeginStop)
		c.RunFor(time.Minute) // A real peer keeps searching for so long.
		c.assertTrue(countKind(protocol.KindDocument, stopping) == 0 && countKind(protocol.KindParity, stopping) == parityCount,
			"the peer has %d documents and %d parity objects, expected 0 and %d", countKind(protocol.KindDocument, stopping), countKind(protocol.KindParity, stopping), parityCount)
	})
}

func TestParityYieldsToRotationOnFullDisks(t *testing.T) {
	t.Parallel()
	runScript(t, spaceShape, func(c *cluster) {
		c.loadPausedArchive()
		c.limitStorage(1)
		c.setRotationPaused(false)
		resumedAt := c.GetNow()
		c.waitForCondition(protocol.GracePeriod, "every document has moved", func() bool {
			return !slices.ContainsFunc(c.objects, func(id protocol.ObjectID) bool { return c.oracle.objects[id].heldSince < resumedAt })
		})
		c.RunFor(3 * c.epoch)
		parityCount := countKind(protocol.KindParity, c.hosts...)
		c.assertTrue(parityCount >= len(c.objects)/2, "%d parity objects remain, expected at least %d: only a part has to yield", parityCount, len(c.objects)/2)
	})
}

// With so few holders no protection is promised, so parity does not count against a store.
func TestParityYieldsToALargeDocument(t *testing.T) {
	t.Parallel()
	small := spaceShape
	small.peerCount, small.objectCount = 8, 160
	runScript(t, small, func(c *cluster) {
		c.loadPausedArchive()
		const size, freeSize = 800 << 10, 700 << 10
		for _, h := range c.hosts {
			h.disk.quota = h.getUsedBytes() + freeSize
		}
		c.waitForCondition(time.Minute, "the store succeeds", func() bool {
			var operations []*operation
			c.runOperations(1, func(cl *client, _ int, done func()) { operations = cl.storeObjects(c.objects[:1], size, false, done) })
			return operations[0].result == resultOK
		})
	})
}

func TestLargeDocumentRotatesAmongPeersThatLackItsSpace(t *testing.T) {
	t.Parallel()
	runScript(t, spaceShape, func(c *cluster) {
		c.loadPausedArchive()
		const size, freeSize = 800 << 10, 700 << 10
		c.runOperations(1, func(cl *client, _ int, done func()) { cl.storeObjects(c.objects[:1], size, false, done) })
		c.waitForCondition(2*c.epoch, "every document is protected", func() bool { return c.countProtectedObjects() == len(c.objects) })
		for _, h := range c.hosts {
			h.disk.quota = h.getUsedBytes() + freeSize
		}
		holder := c.getHolder(c.objects[0])
		c.setRotationPaused(false)
		c.waitForCondition(c.epoch+protocol.GracePeriod, "the large document has moved", func() bool { return c.getHolder(c.objects[0]) != holder })
	})
}

func TestNewParityStaysWithinTwoThirdsOfTheStorage(t *testing.T) {
	t.Parallel()
	runScript(t, spaceShape, func(c *cluster) {
		const documentShare = 0.45
		storage := float64(len(c.objects)) * spaceDocumentSize / documentShare
		for _, h := range c.hosts {
			h.disk.quota = int64(storage) / int64(len(c.listHolders()))
		}
		c.orderParity(false)
		c.RunFor(5 * time.Second)
		for batch := range slices.Chunk(c.objects, protocol.SlotCount) {
			var operations []*operation
			c.runOperations(1, func(cl *client, _ int, done func()) {
				operations = cl.storeObjects(batch, spaceDocumentSize, false, done)
			})
			c.assertTrue(!slices.ContainsFunc(operations, func(op *operation) bool { return op.result != resultOK }),
				"a store has failed, although documents fill below %.2f of the storage", documentShare)
			c.RunFor(5 * time.Second)
		}
		c.orderParity(true)
		c.RunFor(10 * c.epoch)
		c.assertTrue(countKind(protocol.KindParity, c.hosts...) > 0, "the archive has no parity")
		c.assertTrue(c.measureUsedShare(storage) <= 0.85 && c.countProtectedObjects() < len(c.objects),
			"%.2f of the storage is used and %d documents are protected, expected at most 0.85 and not all", c.measureUsedShare(storage), c.countProtectedObjects())
	})
}

// collectProtectedObjects adds the protected documents to protected, and fails if one that it has is no longer protected.
func (c *cluster) collectProtectedObjects(protected map[protocol.ObjectID]bool) {
	for _, id := range c.objects {
		record, err := c.oracle.groups[0].ledger.GetProtectedRecord(id)
		c.assertTrue(err != nil || record.IsProtected || !protected[id], "document %s has lost its protection", id)
		protected[id] = err == nil && record.IsProtected
	}
}

func (c *cluster) measureUsedShare(storage float64) (share float64) {
	for _, h := range c.listHolders() {
		share += float64(h.getUsedBytes()) / storage
	}
	return share
}

// The documents alone would fill 60% of the storage, and with their parity exceed it.
func TestFullArchiveRefusesStoresAndKeepsItsParity(t *testing.T) {
	t.Parallel()
	runScript(t, spaceShape, func(c *cluster) {
		storage := float64(len(c.objects)) * spaceDocumentSize / 0.6
		for _, h := range c.hosts {
			h.disk.quota = int64(storage) / int64(len(c.listHolders()))
		}
		var stored []protocol.ObjectID
		protected := map[protocol.ObjectID]bool{}
		for batch := range slices.Chunk(c.objects, protocol.SlotCount) {
			var operations []*operation
			c.runOperations(1, func(cl *client, _ int, done func()) {
				operations = cl.storeObjects(batch, spaceDocumentSize, false, done)
			})
			if slices.ContainsFunc(operations, func(op *operation) bool { return op.result != resultOK }) {
				break
			}
			stored = append(stored, batch...)
			c.RunFor(10 * time.Second)
			c.collectProtectedObjects(protected)
		}
		c.assertTrue(len(stored) < len(c.objects) && c.measureUsedShare(storage) > 0.55,
			"%d documents are stored in %.2f of the storage, expected a refusal near two thirds", len(stored), c.measureUsedShare(storage))
		for index, id := range stored {
			if index%2 == 0 {
				c.deleteObjects(id)
			}
			c.collectProtectedObjects(protected)
		}
		for range 10 {
			c.RunFor(c.epoch)
			c.collectProtectedObjects(protected)
			c.assertTrue(c.measureUsedShare(storage) <= 0.85, "%.2f of the storage is used, expected at most 0.85", c.measureUsedShare(storage))
		}
	})
}

// Alone in its stripe, each document would need 12 times its size, and all of them twice the storage.
func TestLoneWritesShareStripesOnceSpaceIsShort(t *testing.T) {
	t.Parallel()
	size := spaceShape
	size.objectCount, size.epoch = 160, 10*time.Minute
	runOneSeed(t, size, func(c *cluster) {
		for _, h := range c.hosts {
			h.disk.quota = 6 * int64(len(c.objects)) * spaceDocumentSize / int64(len(c.listHolders()))
		}
		c.confirmEachWrite()
	})
}

func TestLoneWritesTakeAtMostFourTimesTheirSize(t *testing.T) {
	t.Parallel()
	size := spaceShape
	size.objectCount, size.epoch = 32, 10*time.Minute
	runOneSeed(t, size, func(c *cluster) {
		c.confirmEachWrite()
		c.RunFor(time.Minute)
		ratio := c.measureUsedShare(float64(len(c.objects)) * spaceDocumentSize)
		c.assertTrue(ratio <= 4, "the disks have %.1f times the documents' bytes, expected at most 4", ratio)
	})
}

// confirmEachWrite stores the documents one at a time, and waits for the parity of each.
func (c *cluster) confirmEachWrite() {
	for index, id := range c.objects {
		c.runOperations(1, func(cl *client, _ int, done func()) {
			cl.storeObjects(c.objects[index:index+1], spaceDocumentSize, false, done)
		})
		c.assertTrue(c.oracle.objects[id] != nil, "the store of document %d was refused", index)
		for deadline := c.GetNow() + 30*time.Second; ; c.RunFor(100 * time.Millisecond) {
			reply := c.awaitProtection(id)
			c.assertTrue(reply.Obstacle == protocol.ObstacleNone && c.GetNow() < deadline, "the reply for document %d is %+v", index, reply)
			if reply.States[0] == protocol.ProtectionComplete {
				break
			}
		}
	}
}

func TestParityOnWhichADocumentDependsIsNotReleased(t *testing.T) {
	t.Parallel()
	size := spaceShape
	size.objectCount = 1
	runScript(t, size, func(c *cluster) {
		c.loadPausedArchive()
		c.limitStorage(0.86)
		spare := c.joinPeer()
		const rowSize = spaceDocumentSize / protocol.MinColumnCount
		spare.disk.quota = 9 * rowSize / 2 // The four rows that must stay exceed placement.MaxParityShare of it, above which only documents enter.
		c.getHolder(c.objects[0]).destroyHost()
		c.waitForCondition(5*c.epoch, "the holder is marked", func() bool { return len(c.oracle.groups[0].ledger.GetStripes().ListMissingHolders()) > 0 })
		evacuating := slices.DeleteFunc(c.listHolders(), func(h *host) bool { return h == spare || !h.isRunning() })
		for _, h := range evacuating {
			h.setState(protocol.PeerDanger)
		}
		c.waitForCondition(time.Minute, "the disks are empty", func() bool { return countKind(protocol.KindParity, evacuating...) == 0 })
		c.assertResult(c.readFirstObject(), resultOK)
	})
}

func TestDamagedParityDoesNotKeepAPeerInDanger(t *testing.T) {
	t.Parallel()
	runScript(t, spaceShape, func(c *cluster) {
		evacuating := c.loadPausedArchive()
		c.dropMessages(func(_, _ *host, message protocol.Message) bool { // Otherwise a fill replaces the damaged copy.
			offer, isOffer := message.(*protocol.Offer)
			return isOffer && offer.Purpose == protocol.PurposeDerivation
		})
		keys := evacuating.disk.listCopyKeys()
		evacuating.disk.corruptCopy(keys[slices.IndexFunc(keys, func(key copyKey) bool { return key.object.IsParity() })])
		evacuating.setState(protocol.PeerDanger)
		c.waitForCondition(time.Minute, "the disk is empty", func() bool { return len(evacuating.disk.copies) == 0 })
	})
}

func TestLoadedUplinkAdmitsOnlyUrgentDerivations(t *testing.T) {
	t.Parallel()
	runScript(t, spaceShape, func(c *cluster) {
		encoder := c.loadPausedArchive()
		status := encoder.node.Holder.GetStatus()
		movedRate := (float64(status.ByteCount) - float64(status.ParityByteCount)*5/6) / c.epoch.Seconds()
		for _, test := range []struct {
			uplinkFactor float64
			isUrgent     bool
			expected     protocol.Code
		}{{1.2, false, protocol.CodeOverloaded}, {1.2, true, protocol.CodeOK}, {1.6, false, protocol.CodeOK}} {
			encoder.maxUploadRate = int64(test.uplinkFactor * movedRate)
			encoder.restartPeer()
			c.RunFor(5 * time.Second)
			leader, actual := c.getLeader(), protocol.CodeInternal
			offer := &protocol.Offer{Purpose: protocol.PurposeDerivation, Kind: protocol.KindParity, ObjectCount: 1, ByteCount: 1, IsRepair: true, IsUrgent: test.isUrgent}
			leader.process.Run(func() {
				reactor.Call(leader.process.Reactor, encoder.record.ID, offer, 5*time.Second, func(_ *protocol.LoadReport, err error) { actual = protocol.GetCode(err) })
			})
			c.RunFor(5 * time.Second)
			c.assertTrue(actual == test.expected, "%+v: the answer has the code %s", test, actual)
		}
	})
}

func TestLargeParityMakesNoDocumentLate(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	const largeSize = 32 << 20
	size := createHomeShape(0.3)
	size.Parity, size.peerCount, size.objectCount = true, 9, size.objectCount/2
	runOneSeed(t, size, func(c *cluster) {
		large := c.objects[0]
		c.objects = c.objects[1:]
		c.Conditions.MaxLatency = 80 * time.Millisecond
		for batch := range slices.Chunk(c.objects, 1) {
			c.runOperations(1, func(cl *client, _ int, done func()) { cl.importObjects(batch, homeDocumentSize, done) })
		}
		c.RunFor(4 * c.epoch)
		c.runOperations(1, func(cl *client, _ int, done func()) {
			cl.importObjects([]protocol.ObjectID{large}, largeSize, done) // A staged store would return only after the encoding.
		})
		storedAt := c.GetNow()
		c.waitForCondition(10*time.Minute, "the large document is protected", func() bool {
			for _, id := range c.objects {
				holdDuration := c.GetNow() - c.oracle.objects[id].heldSince
				c.assertTrue(holdDuration <= c.epoch+15*time.Second, "document %s has been held for %s", id, holdDuration)
			}
			record, _ := c.oracle.groups[c.getGroup(large)].ledger.GetProtectedRecord(large)
			return record.IsProtected && c.isEstablished(large)
		})
		t.Logf("the large document is protected after %s", c.GetNow()-storedAt)
	})
}

func TestLargeParityLeavesItsEncoderWithoutPacing(t *testing.T) {
	t.Parallel()
	size := spaceShape
	size.objectCount, size.epoch = 1, 10*time.Minute
	runScript(t, size, func(c *cluster) {
		c.setUplinks(400)
		for _, h := range c.hosts {
			h.downlink.rate = h.uplink.rate
		}
		c.loadObjects(64 << 20)
		c.waitForCondition(c.epoch, "the parity is computed", func() bool { return countKind(protocol.KindParity, c.hosts...) > 0 })
		startedAt := c.GetNow()
		c.waitForCondition(time.Minute, "the document is protected", func() bool { return c.countProtectedObjects() == 1 })
		t.Logf("the rows have left after %s", c.GetNow()-startedAt)
	})
}
