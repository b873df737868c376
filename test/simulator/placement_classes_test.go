package simulator

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/simulator/simnet"
	"custody/test/testassert"
)

// classShape has 96 documents in one group, and enough peers that the classes do not all overlap.
var classShape = shape{Parity: true, peerCount: 19, groupCount: 1, witnessCount: 3, objectCount: 96, clientCount: 1, epoch: 20 * time.Second}

// runOneSeed is runScript for a script that takes long, and averages over many objects by itself.
func runOneSeed(t *testing.T, size shape, script func(*cluster)) {
	t.Helper()
	if err := runScenario(1, getTraceOutput(), func(*simnet.World) shape { return size }, script).Err; err != nil {
		t.Fatalf("seed 1: %v", err)
	}
}

// observeHandoffs calls observe once for each PrepareHandoff that a holder sends.
func (c *cluster) observeHandoffs(observe func(sender *host, handoff *protocol.PrepareHandoff)) {
	isSeen := map[[2]any]bool{}
	c.dropMessages(func(from, _ *host, message protocol.Message) bool {
		if from != nil && isGroupRequest[*protocol.PrepareHandoff](nil, nil, message) {
			handoff := message.(*protocol.GroupRequest).Body.Message.(*protocol.PrepareHandoff)
			_, isHolder := from.disk.copies[getCopyKey(handoff.Copies[0])]
			if key := [2]any{from, handoff.Attempt}; isHolder && !isSeen[key] {
				isSeen[key] = true
				observe(from, handoff)
			}
		}
		return false
	})
}

// countKind returns the number of copies of a kind on the disks of hosts.
func countKind(kind protocol.ObjectKind, hosts ...*host) (count int) {
	for _, h := range hosts {
		for key := range h.disk.copies {
			if key.object.GetKind() == kind {
				count++
			}
		}
	}
	return count
}

func (c *cluster) countProtectedObjects() (count int) {
	for _, id := range c.objects {
		if record, err := c.oracle.groups[c.getGroup(id)].ledger.GetProtectedRecord(id); err == nil && record.IsProtected && c.isEstablished(id) {
			count++
		}
	}
	return count
}

// loadObjectsByClass stores every object as a client of an archive with parity does, in one batch for each class of each group.
func (c *cluster) loadObjectsByClass(size int64) {
	for group := range c.groupCount {
		var batches [protocol.SlotCount][]protocol.ObjectID
		for _, id := range c.listGroupObjects(group, len(c.objects)) {
			batches[id.GetSlot()] = append(batches[id.GetSlot()], id)
		}
		var operations []*operation
		c.runOperations(min(len(batches), len(c.objects)/c.groupCount), func(cl *client, index int, done func()) {
			operations = append(operations, cl.importObjects(batches[index], size, done)...)
		})
		for _, op := range operations {
			c.assertResult(op, resultOK)
		}
	}
}

// loadProtectedObjects stores every object, and returns once each is in an established stripe.
func (c *cluster) loadProtectedObjects(size int64) {
	c.loadObjectsByClass(size)
	c.waitForCondition(3*c.epoch, "every document is protected", func() bool { return c.countProtectedObjects() == len(c.objects) })
}

// listClassPeers returns the peers that the class of an object prefers. Every peer must be eligible.
func (c *cluster) listClassPeers(id protocol.ObjectID) (peers []protocol.PeerID) {
	ring := slices.DeleteFunc(slices.Sorted(maps.Keys(c.hostsByID)), c.oracle.groups[c.getGroup(id)].route.HasPeer)
	start, end := int(id.GetSlot())*len(ring)/16, int(id.GetSlot()+1)*len(ring)/16
	for index := start; index < max(end, start+min(len(ring)*7/16, 5)); index++ {
		peers = append(peers, ring[index%len(ring)])
	}
	return peers
}

// spreadFigures describes how the full stripes share holders.
type spreadFigures struct {
	stripeCount, holderCount, maxSharedCount int
	outsideCount                             int   // Of the shards, those whose holder is not in their class.
	toleratedLossCounts                      []int // Of each group, in each sample.
}

func (c *cluster) sampleSpread(figures *spreadFigures) {
	for _, group := range c.oracle.groups[:c.groupCount] {
		status := group.ledger.GetStatus(&protocol.GetGroupStatus{}, 0, 0)
		group.ledger.GetStripes().CompleteStatus(status, false, nil)
		figures.toleratedLossCounts = append(figures.toleratedLossCounts, status.Parity.ToleratedLossCount)
	}
	isSeen := map[protocol.StripeID]bool{}
	for _, id := range c.objects {
		for _, layout := range c.oracle.groups[c.getGroup(id)].ledger.GetStripes().ListLayouts(id) {
			if isSeen[layout.ID] || len(layout.Shards) != protocol.SlotCount {
				continue
			}
			shardCounts := map[protocol.PeerID]int{}
			for _, shard := range layout.Shards {
				shardCounts[shard.Holder]++
				if !slices.Contains(c.listClassPeers(shard.Label.Object), shard.Holder) {
					figures.outsideCount++
				}
			}
			isSeen[layout.ID], figures.stripeCount, figures.holderCount = true, figures.stripeCount+1, figures.holderCount+len(shardCounts)
			figures.maxSharedCount = max(figures.maxSharedCount, slices.Max(slices.Collect(maps.Values(shardCounts))))
		}
	}
}

func TestSmallestArchiveThatPromisesProtectionSurvivesAnyOneHolder(t *testing.T) {
	t.Parallel()
	for _, holderCount := range []int{6, 8} {
		runOneSeed(t, shape{Parity: true, peerCount: 5 + holderCount, witnessCount: 5, groupCount: 1, objectCount: 256, clientCount: 1, epoch: 10 * time.Second}, func(c *cluster) {
			c.loadProtectedObjects(smallObjectSize)
			for range 7 {
				c.RunFor(2 * c.epoch)
				actual := c.queryParityStatus().ToleratedLossCount
				c.assertTrue(actual >= 1, "%d holders tolerate %d losses, expected 1", holderCount, actual)
			}
		})
	}
}

func TestClassesSpreadTheShardsOfAStripe(t *testing.T) {
	t.Parallel()
	const documentsPerPeer, documentsPerGroup, measuredEpochCount = 48, 192, 12
	// Without classes a stripe has 6.2, 9.9, 13.0 and 14.7 holders, and up to 8, 6, 5 and 4 shards on one.
	// With classes, the holders among 20 peers vary from 9.9 to 10.3 with the seed, so there only the holder of each shard shows the difference.
	for _, test := range []struct {
		peerCount, maxSharedCount int
		minHolderCount            float64
	}{{12, 7, 6}, {20, 6, 9.6}, {40, 3, 13.3}, {100, 2, 15.9}} {
		t.Run(fmt.Sprint(test.peerCount, " peers"), func(t *testing.T) {
			t.Parallel()
			if test.peerCount != 20 {
				testassert.SkipIfShort(t)
			}
			size := shape{Parity: true, peerCount: test.peerCount, witnessCount: 5, clientCount: 3, epoch: time.Minute}
			size.objectCount = documentsPerPeer * size.peerCount
			size.groupCount = size.objectCount / documentsPerGroup
			runOneSeed(t, size, func(c *cluster) {
				c.loadProtectedObjects(smallObjectSize)
				c.RunFor(3 * c.epoch)
				var handoffCounts, copyCounts [2]float64
				var outsideCount, fullestShare float64
				visited := map[protocol.ObjectID]map[protocol.PeerID]bool{}
				c.observeHandoffs(func(_ *host, handoff *protocol.PrepareHandoff) {
					first := handoff.Copies[0].Object
					handoffCounts[first.GetKind()]++
					if !slices.Contains(c.listClassPeers(first), handoff.Receiver) {
						outsideCount++
					}
					for _, ref := range handoff.Copies {
						c.assertTrue(ref.Object.GetKind() == first.GetKind() && ref.Object.GetSlot() == first.GetSlot(), "a handoff mixes %s and %s", first, ref.Object)
						copyCounts[first.GetKind()]++
						if visited[ref.Object] == nil {
							visited[ref.Object] = map[protocol.PeerID]bool{}
						}
						visited[ref.Object][handoff.Receiver] = true
					}
				})
				var spread spreadFigures
				for range measuredEpochCount {
					c.RunFor(c.epoch)
					c.sampleSpread(&spread)
					fullestShare = max(fullestShare, c.getFullestShare())
				}
				var visitedCount float64
				for _, id := range c.objects {
					visitedCount += float64(len(visited[id])) / float64(len(c.objects))
					c.assertTrue(len(visited[id]) >= 3, "document %s has visited %d peers in %d epochs, expected at least 3", id, len(visited[id]), measuredEpochCount)
				}
				holderCount, outsideShare := float64(spread.holderCount)/float64(spread.stripeCount), outsideCount/(handoffCounts[0]+handoffCounts[1])
				batchSize := copyCounts[protocol.KindDocument] / handoffCounts[protocol.KindDocument]
				t.Logf("%.2f holders for a stripe, at most %d shards on one; %.2f%% of the handoffs outside their class; fullest peer %.2f times the mean; "+
					"%.1f documents and %.1f parity objects in a batch; a document visits %.1f peers",
					holderCount, spread.maxSharedCount, 100*outsideShare, fullestShare, batchSize, copyCounts[protocol.KindParity]/handoffCounts[protocol.KindParity], visitedCount)
				t.Logf("a group survives the loss of any %d to %d holders", slices.Min(spread.toleratedLossCounts), slices.Max(spread.toleratedLossCounts))
				c.assertTrue(holderCount >= test.minHolderCount && spread.maxSharedCount <= test.maxSharedCount,
					"a stripe has %.2f holders and up to %d shards on one, expected at least %.1f and at most %d", holderCount, spread.maxSharedCount, test.minHolderCount, test.maxSharedCount)
				c.assertTrue(100*spread.outsideCount < spread.stripeCount*protocol.SlotCount,
					"%d shards of %d stripes are outside their class, expected below 1%%", spread.outsideCount, spread.stripeCount)
				c.assertTrue(outsideShare < 0.01, "%.3f of the handoffs leave their class, expected below 0.01", outsideShare)
				c.assertTrue(slices.Min(spread.toleratedLossCounts) >= 1, "a group has not always survived the loss of any one holder: %v", spread.toleratedLossCounts)
				c.assertTrue(fullestShare < 2.25, "the fullest peer has %.2f times the mean, expected below 2.25", fullestShare)
				c.assertTrue(batchSize >= documentsPerPeer/8/2, "a batch has %.1f documents, expected at least half of the limit of %d", batchSize, documentsPerPeer/8)
				classSize := len(c.listClassPeers(c.objects[0]))
				c.assertTrue(visitedCount >= float64(classSize)-0.5, "a document visits %.1f peers, expected nearly the %d of its class", visitedCount, classSize)
			})
		})
	}
}

func TestDocumentsLeaveAClassWithoutReceivers(t *testing.T) {
	t.Parallel()
	runScript(t, classShape, func(c *cluster) {
		c.loadProtectedObjects(smallObjectSize)
		for _, id := range c.listClassPeers(c.objects[0]) {
			c.hostsByID[id].disk.quota = 1
		}
		c.RunFor(2 * c.epoch)
		holder := c.getHolder(c.objects[0])
		c.assertTrue(holder.disk.quota == 0, "the document is still on peer %s, whose class has no space", holder)
	})
}

func TestStoresGoToTheirClass(t *testing.T) {
	t.Parallel()
	runScript(t, classShape, func(c *cluster) {
		c.setRotationPaused(true)
		c.loadObjectsByClass(smallObjectSize)
		for _, id := range c.objects {
			holder := c.getHolder(id).record.ID
			c.assertTrue(slices.Contains(c.listClassPeers(id), holder), "document %s was stored on peer %s, expected one of %v", id, holder, c.listClassPeers(id))
		}
	})
}

func TestMixedBatchesSplitOnceParityIsOn(t *testing.T) {
	t.Parallel()
	size := classShape
	size.Parity, size.unusedGroupCount, size.groupCount = false, 63, 1
	runScript(t, size, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		mixedCount := 0
		c.observeHandoffs(func(_ *host, handoff *protocol.PrepareHandoff) {
			if slices.ContainsFunc(handoff.Copies, func(ref protocol.CopyRef) bool { return ref.Object.GetSlot() != handoff.Copies[0].Object.GetSlot() }) {
				mixedCount++
			}
		})
		c.RunFor(2 * c.epoch)
		c.assertTrue(mixedCount > 0, "no handoff mixes classes, although parity is off")
		order := c.signOrder(protocol.Order{Kind: protocol.OrderSettings, KeptSettings: protocol.BaseSettings, AddedSettings: protocol.SettingParity})
		for _, h := range c.hosts {
			h.saveOrder(order)
		}
		c.RunFor(2 * time.Second)
		mixedCount = 0
		c.RunFor(c.epoch + 5*time.Second)
		c.assertTrue(mixedCount == 0, "%d handoffs mix classes, expected none", mixedCount)
		for _, id := range c.objects {
			c.assertTrue(slices.Contains(c.listClassPeers(id), c.getHolder(id).record.ID), "document %s is outside its class after one epoch", id)
		}
	})
}

func TestParityRotatesOncePerParityEpochAndOnlyLeavesItsEncoderDuringAPause(t *testing.T) {
	t.Parallel()
	runScript(t, classShape, func(c *cluster) {
		c.setRotationPaused(true)
		c.loadProtectedObjects(smallObjectSize)
		c.RunFor(5 * time.Second)
		var movedCounts [2]int
		c.observeHandoffs(func(sender *host, handoff *protocol.PrepareHandoff) {
			for _, ref := range handoff.Copies {
				if !sender.disk.copies[getCopyKey(ref)].label.IsOnEncoder() { // The leader keeps sampling and merging its stripes.
					movedCounts[ref.Object.GetKind()]++
				}
			}
		})
		c.RunFor(7 * c.epoch)
		c.assertTrue(movedCounts == [2]int{}, "%v documents and parity objects have moved during the pause, expected none", movedCounts)
		c.setRotationPaused(false)
		c.RunFor(c.epoch)
		movedCounts = [2]int{}
		c.RunFor(18 * c.epoch)
		moveCount := float64(movedCounts[protocol.KindParity]) / float64(countKind(protocol.KindParity, c.hosts...))
		c.assertTrue(moveCount >= 2.9 && moveCount <= 3.5, "a parity object has moved %.2f times in 18 epochs, expected 3", moveCount)
	})
}

func TestIdleParityCostsOneCheckForEachHeartbeat(t *testing.T) {
	t.Parallel()
	size := classShape
	size.objectCount, size.epoch = 1, 10*time.Minute
	runScript(t, size, func(c *cluster) {
		c.setRotationPaused(true)
		c.loadProtectedObjects(smallObjectSize)
		c.RunFor(time.Minute)
		holders := c.listHosts(func(h *host) bool {
			return countKind(protocol.KindParity, h) > 0 && countKind(protocol.KindDocument, h) == 0
		})
		checkTimes := map[*host][]time.Duration{}
		c.dropMessages(func(from, _ *host, message protocol.Message) bool {
			if times := checkTimes[from]; isGroupRequest[*protocol.CheckCopies](nil, nil, message) && (len(times) == 0 || c.GetNow()-times[len(times)-1] > 10*time.Second) {
				checkTimes[from] = append(times, c.GetNow())
			}
			return false
		})
		c.RunFor(time.Hour)
		c.assertTrue(len(holders) > 0, "no peer has only parity")
		for _, h := range holders {
			times := checkTimes[h]
			c.assertTrue(len(times) == 3 || len(times) == 4, "peer %s has asked its group at %v, expected 3 or 4 times in an hour", h, times)
			c.assertTrue(times[1]-times[0] <= 20*time.Minute, "peer %s has asked its group at %v, expected at most 20 minutes apart", h, times)
		}
	})
}

func TestShardsStayApartAfterAnEvacuationAndARepair(t *testing.T) {
	t.Parallel()
	const domainStride = 6
	size := classShape
	size.peerCount = 51 // The 48 holders give each at most 2 classes, and so do the 40 that remain.
	runScript(t, size, func(c *cluster) {
		c.loadProtectedObjects(smallObjectSize)
		holders := c.listHolders()
		for _, h := range holders[:4] {
			h.setState(protocol.PeerDanger)
		}
		for _, h := range holders[4:8] {
			h.destroyHost()
			c.issueOrder(protocol.Order{Kind: protocol.OrderRevoke, Peers: []protocol.PeerID{h.record.ID}})
		}
		c.RunFor(14 * c.epoch)
		var spread spreadFigures
		c.sampleSpread(&spread)
		c.assertTrue(spread.stripeCount >= len(c.objects)/protocol.MaxColumnCount && spread.maxSharedCount <= 2,
			"%d stripes are full, with up to %d shards on one peer, expected all and at most 2", spread.stripeCount, spread.maxSharedCount)
		// IDs are random, so every sixth peer stands for a failure domain.
		for index := 8; index < len(holders); index += domainStride {
			holders[index].destroyHost()
		}
		for _, id := range c.objects {
			var op *operation
			c.runOperations(1, func(cl *client, _ int, done func()) { op = cl.readObject(id, done) })
			c.assertResult(op, resultOK)
		}
	})
}

// rotateDuringFirstEncoding fails t if a document is late. It returns an error unless half of the documents get an established stripe in 8 epochs.
// loadShare is that of the documents alone.
func rotateDuringFirstEncoding(t *testing.T, loadShare float64, sharesDerivationRate bool, uplinkFactors ...float64) (violation error) {
	t.Helper()
	size := createHomeShape(loadShare)
	size.Parity, size.groupCount = true, 9
	runOneSeed(t, size, func(c *cluster) {
		c.links.sharesDerivationRate = sharesDerivationRate
		c.setUplinks(uplinkFactors...)
		c.importDocuments()
		var longest time.Duration
		for range 8 * c.epoch / time.Second {
			c.RunFor(time.Second)
			for _, id := range c.objects {
				longest = max(longest, c.GetNow()-c.oracle.objects[id].heldSince)
			}
		}
		protectedShare := float64(c.countProtectedObjects()) / float64(len(c.objects))
		t.Logf("longest hold duration %s; %.2f of the documents are protected", longest, protectedShare)
		c.assertTrue(longest <= c.epoch+protocol.GracePeriod/2, "a document was held for %s, expected at most half the grace period beyond the epoch", longest)
		// The first encoding moves twice the archive, so a tenth of the uplinks protects half of it in this time.
		if protectedShare < 0.5 {
			violation = fmt.Errorf("%.2f of the documents are protected after 8 epochs, expected at least half", protectedShare)
		}
	})
	return violation
}

func TestClassesAndParityMakeNoDocumentLateOnHomeLinks(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	for name, test := range map[string]struct {
		loadShare     float64
		uplinkFactors []float64
	}{
		"equal":          {0.6, []float64{1}},
		"few slow peers": {0.5, []float64{0.2, 10, 10, 10, 10, 10}},
		"mixed":          {0.7, mixedUplinkFactors}, // Each derivation has the whole read rate.
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if err := rotateDuringFirstEncoding(t, test.loadShare, name != "mixed", test.uplinkFactors...); err != nil {
				t.Fatal(err)
			}
		})
	}
}

// The fast peers hold their limit of placement.MaxShareFactor, so documents fill the uplinks of all others. None may be late.
func TestKnownIssueParityStaysOnItsEncodersOnMixedUplinks(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	testassert.ExpectKnownIssue(t, rotateDuringFirstEncoding(t, 0.7, true, mixedUplinkFactors...))
}

func TestEachClassHasItsOwnCollector(t *testing.T) {
	t.Parallel()
	size := classShape
	size.unusedGroupCount, size.epoch = 255, 10*time.Minute
	runScript(t, size, func(c *cluster) {
		c.setRotationPaused(true)
		const collectedIndex = 2 * protocol.SlotCount // The earlier documents raise the leader's batch limit above that of one store.
		for index := range c.objects {
			c.runOperations(1, func(cl *client, _ int, done func()) {
				cl.storeObjects(c.objects[index:index+1], smallObjectSize, false, done)
			})
		}
		for index, id := range c.objects[collectedIndex+protocol.SlotCount:] {
			actual, expected := c.getHolder(id), c.getHolder(c.objects[collectedIndex+index])
			c.assertTrue(actual == expected, "document %s is on peer %s, expected peer %s, which has the previous one of its class", id, actual, expected)
		}
	})
}

func TestWritesOvertakeTheParityOfAnImportOnHomeLinks(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	const burstCount, writeCount, writeInterval = 10, 130, 500 * time.Millisecond
	size := createHomeShape(0.6)
	size.Parity, size.groupCount = true, 9
	runOneSeed(t, size, func(c *cluster) {
		c.links.sharesDerivationRate = true
		c.importDocuments()
		var operations []*operation
		var longest time.Duration
		writeObject := func(cl *client, index int, done func()) {
			startedAt := c.GetNow()
			operations = append(operations, cl.storeObjects(c.objects[index:index+1], homeDocumentSize, false, func() {
				longest = max(longest, c.GetNow()-startedAt)
				done()
			})...)
		}
		c.runOperations(burstCount, writeObject)
		for _, op := range operations {
			c.assertResult(op, resultOK)
		}
		// Later overwrites meet the import's stripes in every state.
		for index := burstCount; index < writeCount; index++ {
			cl := c.clients[index%len(c.clients)]
			cl.process.Run(func() { writeObject(cl, index*len(c.objects)/writeCount+index%c.groupCount, func() {}) })
			c.RunFor(writeInterval)
		}
		c.RunFor(operationTimeout)
		failed := slices.DeleteFunc(operations, func(op *operation) bool { return op.result == resultOK })
		t.Logf("the longest overwrite took %s", longest)
		c.assertTrue(len(failed) == 0, "%d of %d overwrites have failed, expected none", len(failed), writeCount)
	})
}
