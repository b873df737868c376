package simulator

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"custody/internal/core/bandwidth"
	"custody/internal/protocol"
	"custody/test/testassert"
)

// findStreamReceiver returns the receiver of the only running stream, or nil if there are several or it is nearly complete.
func (c *cluster) findStreamReceiver() *host {
	if len(c.links.flows) != 1 || c.links.flows[0].remainingBytes <= protocol.MaxPaddingSize {
		return nil
	}
	return c.listHosts(func(h *host) bool { return &h.downlink == c.links.flows[0].downlink })[0]
}

// startPacedHandoff stores one large document, and returns 20 s after its second handoff has begun.
func (c *cluster) startPacedHandoff(size int64) (sender, receiver *host) {
	c.loadLargeObjects(size)
	c.waitForRotation()
	c.waitForCondition(c.epoch, "a stream runs", func() bool { return c.findStreamReceiver() != nil })
	c.RunFor(20 * time.Second)
	c.waitForCondition(time.Minute, "only that stream runs", func() bool { return c.findStreamReceiver() != nil })
	return c.getHolder(c.objects[0]), c.findStreamReceiver()
}

// waitForHandoff checks that the first object leaves its holder within P5's limit, counted from start.
func (c *cluster) waitForHandoff(start time.Duration) {
	holder := c.getHolder(c.objects[0])
	c.waitForCondition(start+c.epoch+protocol.GracePeriod-c.GetNow(), "the object has changed holder", func() bool { return c.getHolder(c.objects[0]) != holder })
}

func createEpochShape(epoch time.Duration) shape {
	size := spareShape
	size.epoch = epoch
	return size
}

func TestDangerLeavesASlowReceiverOfAPacedHandoff(t *testing.T) {
	t.Parallel()
	const documentSize = 128 << 20
	runScript(t, createEpochShape(5*time.Minute), func(c *cluster) {
		_, receiver := c.startPacedHandoff(documentSize)
		receiver.downlink.rate = 5e6 / 8
		c.evacuateHolder(documentSize/defaultLinkRate*time.Second + 25*time.Second)
	})
}

func TestEvacuationMeasuresAnUnknownUplinkToEvaluateItsReceiver(t *testing.T) {
	t.Parallel()
	const documentSize = 128 << 20
	runScript(t, createEpochShape(time.Hour), func(c *cluster) {
		c.setRotationPaused(true)
		c.loadLargeObjects(documentSize)
		sender := c.getHolder(c.objects[0])
		sender.restartUnmeasuredInDanger()
		c.waitForCondition(10*time.Second, "a stream runs", func() bool { return c.findStreamReceiver() != nil })
		c.findStreamReceiver().downlink.rate = 2e6 / 8
		c.evacuateHolder(documentSize/defaultLinkRate*time.Second + 25*time.Second)
	})
}

func (h *host) restartUnmeasuredInDanger() {
	h.crashPeer(true)
	h.uplinkEstimate, h.record.State = bandwidth.Estimate{}, protocol.PeerDanger
	h.startPeer()
}

func TestSlowUplinkRunsFewStreams(t *testing.T) {
	t.Parallel()
	size := createEpochShape(time.Hour)
	size.objectCount = 15
	runScript(t, size, func(c *cluster) {
		c.setRotationPaused(true)
		c.setUplinks(256e3 / 8 / defaultLinkRate)
		c.loadObjects(200_000)
		c.RunFor(2 * time.Minute)
		sender := c.findFullestHolder()
		sender.setState(protocol.PeerDanger)
		c.waitForCondition(2*time.Minute, "the holder has no copy", func() bool {
			flows := slices.DeleteFunc(slices.Clone(c.links.flows), func(f *flow) bool { return f.pacer != sender || f.remainingBytes <= 0 })
			c.assertTrue(len(flows) <= 2, "%d streams share 256 kbit/s, expected at most 2", len(flows))
			return len(sender.disk.copies) == 0
		})
	})
}

func TestDangerKeepsAFastReceiverOfAPacedHandoff(t *testing.T) {
	t.Parallel()
	runScript(t, createEpochShape(5*time.Minute), func(c *cluster) {
		sender, receiver := c.startPacedHandoff(128 << 20)
		c.evacuateHolder(time.Minute)
		c.assertTrue(c.getHolder(c.objects[0]) == receiver && sender.node.Holder.GetStatus().FailedHandoffCount == 0, "the sender cancelled its stream")
	})
}

func TestPaceLeavesTimeForASecondAttempt(t *testing.T) {
	t.Parallel()
	runScript(t, createEpochShape(10*time.Minute), func(c *cluster) {
		_, receiver := c.startPacedHandoff(protocol.MaxDocumentSize)
		paced := c.links.flows[0]
		c.waitForCondition(c.epoch, "99% have arrived", func() bool { return paced.remainingBytes < protocol.MaxDocumentSize/100 })
		receiver.crashPeer(false)
		c.waitForHandoff(c.oracle.objects[c.objects[0]].heldSince)
	})
}

func TestLargeDocumentLeavesThreeSlowReceiversInARow(t *testing.T) {
	t.Parallel()
	const documentSize, slowCount = 32 << 20, 3
	runScript(t, createEpochShape(time.Minute), func(c *cluster) {
		c.loadLargeObjects(documentSize)
		c.waitForRotation()
		c.waitForRotation()
		sender, heldSince := c.getHolder(c.objects[0]), c.oracle.objects[c.objects[0]].heldSince
		slowLinks := map[*direction]bool{}
		hasMoved := c.RunUntil(heldSince+c.epoch+protocol.GracePeriod-c.GetNow(), func() bool {
			for _, f := range c.links.flows {
				if f.pacer == sender && f.remainingBytes == documentSize && len(slowLinks) < slowCount {
					f.downlink.rate, slowLinks[f.downlink] = 200_000, true
				}
			}
			return c.getHolder(c.objects[0]) != sender
		})
		c.assertTrue(hasMoved && len(slowLinks) == slowCount, "the document has moved: %t, after %d slow receivers", hasMoved, len(slowLinks))
	})
}

func TestShorterEpochSpeedsUpARunningHandoff(t *testing.T) {
	t.Parallel()
	runScript(t, createEpochShape(10*time.Minute), func(c *cluster) {
		c.startPacedHandoff(protocol.MaxDocumentSize * 3 / 4)
		c.epoch = time.Minute
		c.setRotationPaused(false)
		c.waitForHandoff(c.GetNow())
	})
}

func TestLeaderThatCannotReachTheReceiverAbortsNoLiveHandoff(t *testing.T) {
	t.Parallel()
	size := minimalShape
	size.epoch = time.Minute
	runScript(t, size, func(c *cluster) {
		c.loadLargeObjects(64 << 20)
		leader, _ := c.getRoles()
		leaderID, receiverID := leader.record.ID, c.listReceivers()[0].record.ID
		c.addCut(func(from, to protocol.PeerID) bool {
			return from == leaderID && to == receiverID || from == receiverID && to == leaderID
		})
		c.waitForRotation()
	})
}

func TestReceiverEndsTheStreamOfAnAbortedHandoff(t *testing.T) {
	t.Parallel()
	runScript(t, createEpochShape(10*time.Minute), func(c *cluster) {
		_, receiver := c.startPacedHandoff(protocol.MaxDocumentSize)
		c.assertResult(c.deleteFirstObject(), resultOK)
		c.waitForCondition(10*time.Second, "the receiver has ended the stream", receiver.node.Holder.IsEmpty)
	})
}

func TestOverwritesDoNotKeepADocumentOnTheOnlyFastPeer(t *testing.T) {
	t.Parallel()
	size := shape{peerCount: 7, groupCount: 1, witnessCount: 3, objectCount: 1, clientCount: 1, epoch: time.Minute}
	runScript(t, size, func(c *cluster) {
		for _, h := range c.listHosts(func(h *host) bool { return !c.isWitness(h, 0) })[1:] {
			h.maxUploadRate = 600_000
			h.restartPeer()
		}
		for range 30 {
			c.storeLargeDocuments(c.objects, 20_000_000)
			longest := c.measureRotation(2 * time.Second).longestHoldDuration
			c.assertTrue(longest <= c.epoch+protocol.GracePeriod, "the document has been on one peer for %s", longest)
			c.RunFor(3 * time.Second)
		}
	})
}

func TestSlowUplinkIsMeasuredBeforeItHoldsTooMuch(t *testing.T) {
	t.Parallel()
	size := shape{peerCount: 8, groupCount: 1, witnessCount: 3, objectCount: 250, clientCount: 1, epoch: 2 * time.Minute}
	for name, uplink := range map[string]float64{"256 kbit/s": 256e3 / 8, "1.2 Mbit/s": 1.2e6 / 8} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScript(t, size, func(c *cluster) {
				slow := c.listHosts(func(h *host) bool { return !c.isWitness(h, 0) })[0]
				slow.uplink.rate = uplink
				slow.crashPeer(true)
				c.storeLargeDocuments(c.objects, 200_000)
				slow.startPeer()
				longest := c.measureRotation(3 * c.epoch).longestHoldDuration
				c.assertTrue(longest <= c.epoch+protocol.GracePeriod, "the longest hold duration is %s", longest)
				c.assertTrue(slow.node.Holder.GetStatus().SentCount > 0, "the slow peer has sent nothing")
			})
		})
	}
}

func TestLongStreamsDoNotBlockSmallBatches(t *testing.T) {
	t.Parallel()
	const largeCount = 18
	size := shape{peerCount: 5, groupCount: 1, witnessCount: 3, objectCount: largeCount + 1, clientCount: 1, epoch: 10 * time.Second}
	runScript(t, size, func(c *cluster) {
		holders := c.listHosts(func(h *host) bool { return !c.isWitness(h, 0) })
		c.setRotationPaused(true)
		holders[1].crashPeer(true)
		c.links.isUnlimited = true
		c.storeLargeDocuments(c.objects[1:], 100<<20)
		c.links.isUnlimited = false
		holders[1].startPeer()
		c.setRotationPaused(false)
		c.RunFor(30 * time.Second)
		holders[1].disk.quota = 1
		c.storeLargeDocuments(c.objects[:1], smallObjectSize)
		holders[1].disk.quota = 0
		c.assertTrue(c.getHolder(c.objects[0]) == holders[0], "the small document is not beside the large ones")
		c.waitForHandoff(c.GetNow())
	})
}

// loadFullPeers stores objectCount small objects while rotation is paused, and returns the fullest peer, whose replies then take replyDelay.
func (c *cluster) loadFullPeers(replyDelay time.Duration) *host {
	c.setRotationPaused(true)
	for objects := range slices.Chunk(c.objects, protocol.MaxBatchCount) {
		c.runOperations(1, func(cl *client, _ int, done func()) { cl.storeObjects(objects, 1, false, done) })
	}
	c.Conditions.MaxLatency = time.Millisecond
	holder := c.findFullestHolder()
	c.Intercept = func(_, to protocol.PeerID, envelope protocol.Envelope, deliver func()) bool {
		isDelayed := envelope.IsReply && to == holder.record.ID
		if isDelayed {
			c.Schedule(replyDelay, deliver)
		}
		return isDelayed
	}
	return holder
}

func TestSlowPathDelaysNeitherABacklogNorAnEvacuation(t *testing.T) {
	t.Parallel()
	size := shape{peerCount: 6, groupCount: 1, witnessCount: 3, objectCount: 10_200, clientCount: 1, epoch: time.Minute}
	for name, testCase := range map[string]struct {
		startHandoffs func(*cluster, *host)
		timeout       time.Duration
	}{
		"rotation": {func(c *cluster, _ *host) { c.setRotationPaused(false) }, protocol.GracePeriod},
		"danger":   {func(_ *cluster, h *host) { h.setState(protocol.PeerDanger) }, 11 * time.Second},
		"alert": {func(c *cluster, h *host) {
			c.issueOrder(protocol.Order{Kind: protocol.OrderAlert, Domain: h.record.Domain})
		}, 15 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScript(t, size, func(c *cluster) {
				holder := c.loadFullPeers(700 * time.Millisecond)
				c.RunFor(time.Minute)
				keys := holder.disk.listCopyKeys()
				testCase.startHandoffs(c, holder)
				c.waitForCondition(testCase.timeout, "the copies have left", func() bool {
					return !slices.ContainsFunc(keys, func(key copyKey) bool { return c.oracle.objects[key.object].getCopyKey() == key })
				})
			})
		})
	}
}

func TestGroupsWithoutAMajorityDoNotDelayAnEvacuation(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	size := shape{peerCount: 15, groupCount: 400, witnessCount: 5, objectCount: 400, clientCount: 2, epoch: time.Hour}
	runScript(t, size, func(c *cluster) {
		holder, side := c.hosts[0], c.hosts[:6]
		c.setRotationPaused(true)
		for _, h := range c.hosts[1:] {
			h.disk.quota = 1
		}
		for _, object := range c.objects {
			if !c.isWitness(holder, c.getGroup(object)) {
				c.clients[0].process.Run(func() { c.clients[0].storeObjects([]protocol.ObjectID{object}, smallObjectSize, false, func() {}) })
			}
		}
		c.RunFor(5 * time.Second)
		for _, h := range c.hosts {
			h.disk.quota = 0
		}
		c.isolateHosts(side...)
		c.RunFor(30 * time.Second)
		movable := c.listMovableObjects(side)
		c.assertTrue(len(movable) > 20 && len(holder.disk.copies) > 200, "%d of %d copies can move", len(movable), len(holder.disk.copies))
		holder.setState(protocol.PeerDanger)
		c.waitForCondition(4*time.Second, "the copies with a majority have left", func() bool {
			return !slices.ContainsFunc(movable, func(object *objectState) bool { return object.record.GetHolder() == holder.record.ID })
		})
	})
}

func TestPeerWhoseStreamsAlwaysFailAnnouncesAFault(t *testing.T) {
	t.Parallel()
	runScript(t, spareShape, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		sender := c.getHolder(c.objects[0])
		sender.dropsStreams = true
		hasFault := func() bool { return sender.node.Holder.GetRefusalReason() == protocol.RefusalFailingHandoffs }
		c.waitForCondition(5*time.Minute, "the sender has announced a fault", hasFault)
		sender.dropsStreams = false
		c.waitForRotation()
		c.waitForCondition(time.Second, "the fault has ended", func() bool { return !hasFault() })
	})
}

func TestNewWitnessHandsOffItsGroupInAPause(t *testing.T) {
	t.Parallel()
	size := minimalShape
	size.peerCount, size.objectCount = 8, 30
	runScript(t, size, func(c *cluster) {
		c.setRotationPaused(true)
		c.storeLargeDocuments(c.objects, smallObjectSize)
		c.listWitnesses()[0].destroyHost()
		c.waitUntil(repairTimeout, c.checkGroups)
		c.waitForCondition(time.Second, "no witness has a copy", func() bool {
			return !slices.ContainsFunc(c.listWitnesses(), func(h *host) bool { return len(h.disk.copies) > 0 })
		})
	})
}

// findLateRotation returns a violation of P5 that follows injectFault under some seed, or nil.
func findLateRotation(t *testing.T, size shape, injectFault func(*cluster)) (violation error) {
	t.Helper()
	runScript(t, size, func(c *cluster) {
		injectFault(c)
		violation = cmp.Or(violation, catchViolation(": P5: ", c.waitForRotation))
	})
	return violation
}

func (c *cluster) failAllReceiversButOne(documentSize int64) {
	c.loadObjects(documentSize)
	for _, h := range c.listReceivers()[1:] {
		h.failsStreams = true
	}
}

func TestDocumentPassesManyFailingReceivers(t *testing.T) {
	t.Parallel()
	for peerCount, timeout := range map[int]time.Duration{50: spareShape.epoch + protocol.GracePeriod, 200: 10 * time.Minute} {
		t.Run(fmt.Sprint(peerCount), func(t *testing.T) {
			t.Parallel()
			size := spareShape
			size.peerCount = peerCount
			runScript(t, size, func(c *cluster) {
				c.failAllReceiversButOne(smallObjectSize)
				holder := c.getHolder(c.objects[0])
				c.waitForCondition(timeout, "the object has changed holder", func() bool { return c.getHolder(c.objects[0]) != holder })
			})
		})
	}
}

func TestKnownIssueManyFailingReceiversUseUpTheGracePeriod(t *testing.T) {
	t.Parallel()
	size := spareShape
	size.peerCount = 50
	// The smaller document is late only if the working receiver happens to be among the last that are tried.
	testassert.ExpectKnownIssue(t, cmp.Or(
		findLateRotation(t, size, func(c *cluster) { c.failAllReceiversButOne(largeObjectSize) }),
		findLateRotation(t, size, func(c *cluster) { c.failAllReceiversButOne(5 * largeObjectSize) })))
}

func TestKnownIssueUplinkThatSlowsDownMakesItsCopiesLate(t *testing.T) {
	t.Parallel()
	testassert.ExpectKnownIssue(t, findLateRotation(t, createEpochShape(time.Minute), func(c *cluster) {
		c.loadLargeObjects(32 << 20)
		c.waitForRotation()
		c.getHolder(c.objects[0]).uplink.rate /= 20
	}))
}

func TestEvacuationAfterAnUplinkHasSlowedDownKeepsItsStreams(t *testing.T) {
	t.Parallel()
	const documentSize, uplink = 4 << 20, 1e6 / 8
	size := createEpochShape(time.Hour)
	size.objectCount = 4
	runScript(t, size, func(c *cluster) {
		c.setRotationPaused(true)
		c.loadObjects(documentSize)
		c.RunFor(2 * time.Minute)
		sender := c.getHolder(c.objects[0])
		sendDuration := time.Duration(sender.node.Holder.GetStatus().ByteCount/uplink) * time.Second
		sender.uplink.rate = uplink
		c.evacuateHolder(sendDuration + 15*time.Second)
	})
}

func TestKnownIssuePeersWithoutADirectPathDoNotHandOff(t *testing.T) {
	t.Parallel()
	testassert.ExpectKnownIssue(t, findLateRotation(t, minimalShape, func(c *cluster) {
		relays := c.listWitnesses()
		c.setRotationPaused(true)
		c.loadObjects(smallObjectSize)
		for _, h := range c.listHosts(func(h *host) bool { return !c.isWitness(h, 0) }) {
			h.attachToRelays(relays[0], relays[1])
			h.process.Run(func() {
				h.node.Gossip.UpdateSelf(func(self *protocol.PeerRecord) { self.Reachability.KeepsPorts = false })
			})
		}
		c.RunFor(time.Second)
		c.setRotationPaused(false)
	}))
}

func TestNewWitnessHandsOffAKeptCopyInAPause(t *testing.T) {
	t.Parallel()
	recruitedCount := 0
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		holder := c.getHolder(c.objects[0])
		holder.crashPeer(false)
		c.assertResult(c.storeFirstObject(), resultOK)
		c.destroyWitnesses()
		c.endFaults()
		c.requirePlan().requireFinish()
		if c.isWitness(holder, 0) && len(c.oracle.groups[0].ledger.GetRecovery().ListQuarantinedRecords()) > 0 {
			recruitedCount++
			c.waitForCondition(15*time.Second, "the witness has no copy", func() bool { return len(holder.disk.copies) == 0 })
		}
	})
	if recruitedCount == 0 {
		t.Error("no seed recruited the holder of the kept copy")
	}
}

// findLateHoldOfASlowJoiner returns a violation of P5 under some seed after a peer with an unmeasured uplink has started, or nil.
func findLateHoldOfASlowJoiner(t *testing.T, uplink float64) (violation error) {
	t.Helper()
	runScript(t, shape{peerCount: 9, groupCount: 8, witnessCount: 3, objectCount: 200, clientCount: 1, epoch: 30 * time.Second}, func(c *cluster) {
		for objects := range slices.Chunk(c.objects, 1) {
			c.storeLargeDocuments(objects, 100_000)
		}
		c.RunFor(c.epoch)
		c.joinPeer().uplink.rate = uplink
		longest := c.measureRotation(5 * time.Minute).longestHoldDuration
		if t.Logf("the longest hold duration is %s", longest); longest > c.epoch+protocol.GracePeriod {
			violation = fmt.Errorf("the longest hold duration is %s", longest)
		}
	})
	return violation
}

func TestJoinerWithASlowUplinkHandsOffInTime(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	testassert.RequireNoError(t, findLateHoldOfASlowJoiner(t, 80e3/8))
}

func TestKnownIssueFirstLoadOfAVerySlowUplinkIsLate(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	testassert.ExpectKnownIssue(t, findLateHoldOfASlowJoiner(t, 32e3/8))
}

func TestFirstStoreAvoidsAnUplinkThatProvesTooSlow(t *testing.T) {
	t.Parallel()
	runScript(t, createEpochShape(time.Minute), func(c *cluster) {
		for _, h := range c.listHosts(func(h *host) bool { return !c.isWitness(h, 0) })[:2] {
			h.uplink.rate = 256e3 / 8
		}
		for range 6 {
			c.storeLargeDocuments(c.objects, 6<<20)
			c.waitForHandoff(c.GetNow())
		}
	})
}

func TestDeclinedStreamUsesNoneOfTheStoreTimeout(t *testing.T) {
	t.Parallel()
	runScript(t, createEpochShape(time.Minute), func(c *cluster) {
		c.setUplinks(256e3 / 8 / defaultLinkRate)
		c.RunFor(10 * time.Second) // The first election must not count against the timeout.
		var outageEnd time.Duration
		c.dropMessages(func(_, _ *host, message protocol.Message) bool {
			request, isRequest := message.(*protocol.GroupRequest)
			if !isRequest {
				return false
			}
			prepare, isPrepare := request.Body.Message.(*protocol.PrepareStore)
			if isPrepare && len(prepare.Avoid) == 2 && outageEnd == 0 {
				outageEnd = c.GetNow() + 9*time.Second // A store without declines survives this.
			}
			return isPrepare && c.GetNow() < outageEnd
		})
		c.storeLargeDocuments(c.objects, 6<<20)
		c.assertTrue(outageEnd != 0, "fewer than 2 receivers declined the store")
	})
}

func TestFirstStoreSucceedsIfEveryUplinkProvesTooSlow(t *testing.T) {
	t.Parallel()
	runScript(t, createEpochShape(time.Minute), func(c *cluster) {
		c.setUplinks(256e3 / 8 / defaultLinkRate)
		c.storeLargeDocuments(c.objects, 6<<20)
	})
}
