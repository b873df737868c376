package simulator

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	clientcore "custody/internal/core/operation"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
	"custody/test/testassert"
)

// listReceivers returns the peers that are neither a witness nor the holder of the first object.
func (c *cluster) listReceivers() []*host {
	return c.listHosts(func(h *host) bool { return !c.isWitness(h, 0) && h != c.getHolder(c.objects[0]) })
}

// evacuateHolder puts the holder of the first object in danger until its copies have left.
func (c *cluster) evacuateHolder(timeout time.Duration) {
	holder := c.getHolder(c.objects[0])
	holder.setState(protocol.PeerDanger)
	c.waitForCondition(timeout, "the holder in danger has no copy", func() bool { return len(holder.disk.copies) == 0 })
	holder.setState(protocol.PeerActive)
}

func TestOnlyPeerWithSpaceIsOfferedTheDocument(t *testing.T) {
	t.Parallel()
	for _, peerCount := range []int{20, 250} {
		t.Run(fmt.Sprint(peerCount), func(t *testing.T) {
			t.Parallel()
			size := spareShape
			size.peerCount = peerCount
			runScript(t, size, func(c *cluster) {
				c.loadObjects(smallObjectSize)
				for _, h := range c.listReceivers()[1:] {
					h.disk.quota = smallObjectSize / 2
				}
				for range 3 {
					c.waitForRotation()
				}
				c.evacuateHolder(10 * time.Second)
			})
		})
	}
}

func TestSearchesAmongFullPeersStayWithinTheirBudget(t *testing.T) {
	t.Parallel()
	size := spareShape
	size.peerCount = 150
	runScript(t, size, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		for _, h := range c.hosts {
			h.disk.quota = smallObjectSize / 2
		}
		c.RunFor(time.Minute)
		offerCount := 0
		c.holdMessages(func(_, _ *host, message protocol.Message) bool {
			if _, isOffer := message.(*protocol.Offer); isOffer {
				offerCount++
			}
			return false
		})
		c.RunFor(time.Minute)
		c.assertTrue(offerCount > 150 && offerCount <= 30*60, "the holder sent %d offers in a minute, expected 150 to 1800", offerCount)
	})
}

func TestSlowUploadsBlockNeitherRotationNorEvacuation(t *testing.T) {
	t.Parallel()
	runScript(t, minimalShape, func(c *cluster) {
		c.setRotationPaused(true)
		c.loadObjects(smallObjectSize)
		cl, item := c.clients[0], protocol.StoreItem{Object: protocol.ObjectID{15: 0xff}, Name: []byte("name"), Size: 1 << 20}
		uploadCounts, requestCount := map[protocol.PeerID]int{}, 0
		for _, receiver := range c.listHosts(func(h *host) bool { return !c.isWitness(h, 0) }) {
			for ; uploadCounts[receiver.record.ID] < 100; requestCount++ {
				token := protocol.WriteToken{Request: protocol.RequestID{1, byte(requestCount), byte(requestCount >> 8)}}
				prepared, err := requestGroup[*protocol.Prepared](c, cl, &protocol.PrepareStore{Token: token, Items: []protocol.StoreItem{item}})
				c.assertNoError(err)
				uploadCounts[prepared.Receiver]++
				label := protocol.Label{Object: item.Object, Transfer: prepared.Transfer, Version: protocol.Version(prepared.Transfer), Size: item.Size}
				header := protocol.StreamHeader{Transfer: prepared.Transfer, Purpose: protocol.PurposeStore, Labels: []protocol.Label{label}}
				c.openStream(cl.process, prepared.Receiver, header, func(int) bool { return true }, func(protocol.Message, error) {}).SetRate(2000)
			}
		}
		c.waitForCondition(10*time.Second, "every upload runs", func() bool { return len(c.links.flows) >= requestCount })
		c.setRotationPaused(false)
		c.waitForRotation()
		c.evacuateHolder(5 * time.Second)
		c.assertTrue(len(c.links.flows) >= 100, "%d uploads run, expected at least 100", len(c.links.flows))
	})
}

func TestHolderOnBothSidesOfASplitHandsOffAndLeavesNoCopy(t *testing.T) {
	t.Parallel()
	size := shape{peerCount: 30, groupCount: 1, witnessCount: 3, objectCount: 1, clientCount: 1, epoch: 10 * time.Second}
	for name, assertHandoff := range map[string]func(*cluster){
		"rotation": (*cluster).waitForRotation,
		"danger":   func(c *cluster) { c.evacuateHolder(30 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScript(t, size, func(c *cluster) {
				c.setRotationPaused(true)
				c.loadObjects(smallObjectSize)
				holder := c.getHolder(c.objects[0])
				// The preference for another failure domain selects the peers that cannot reach the group.
				minority := slices.DeleteFunc(c.listReceivers(), func(h *host) bool { return h.record.Domain == holder.record.Domain })
				c.setRotationPaused(false)
				c.addCut(func(from, to protocol.PeerID) bool {
					sender, receiver := c.hostsByID[from], c.hostsByID[to]
					return sender != holder && receiver != holder && slices.Contains(minority, sender) != slices.Contains(minority, receiver)
				})
				assertHandoff(c)
				for _, h := range minority {
					c.assertTrue(len(h.disk.copies) == 0, "peer %s cannot reach the group, and has %d copies", h, len(h.disk.copies))
				}
			})
		})
	}
}

func TestStoreLeavesNoCopyOnAReceiverThatCannotReachTheGroup(t *testing.T) {
	t.Parallel()
	runScript(t, minimalShape, func(c *cluster) {
		c.getRoles()
		c.addCut(func(from, to protocol.PeerID) bool {
			sender, receiver := c.hostsByID[from], c.hostsByID[to]
			return sender != nil && receiver != nil && c.isWitness(sender, 0) != c.isWitness(receiver, 0)
		})
		c.assertTrue(c.storeFirstObject().result != resultOK, "the store succeeded without a receiver")
		for _, h := range c.hosts {
			c.assertTrue(len(h.disk.copies) == 0, "peer %s has %d copies, expected 0", h, len(h.disk.copies))
		}
	})
}

func TestDeletedCopyWithoutAReceiverIsWipedWithoutANotice(t *testing.T) {
	t.Parallel()
	runScript(t, minimalShape, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		c.listReceivers()[0].disk.quota = 1
		c.RunFor(2 * c.epoch)
		holder := c.getHolder(c.objects[0])
		leader, _ := c.getRoles()
		c.holdMessages(func(from, to *host, _ protocol.Message) bool {
			return from == leader && to == holder || from == holder && to == leader
		})
		c.assertResult(c.deleteFirstObject(), resultOK)
		c.waitForCondition(protocol.GracePeriod, "the deleted copy is wiped", func() bool { return len(holder.disk.copies) == 0 })
	})
}

func TestReceiverThatAcceptsAndThenFailsGoesLast(t *testing.T) {
	t.Parallel()
	size := shape{peerCount: 8, groupCount: 1, witnessCount: 5, objectCount: 1, clientCount: 1, epoch: 10 * time.Second}
	runScript(t, size, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		failing := c.listReceivers()[0]
		failing.failsStreams = true
		// Any message ends the suspicion of its sender, as the heartbeats of other groups do.
		var pingPeers func()
		pingPeers = func() {
			for _, h := range c.hosts {
				failing.process.Reactor.Notify(h.record.ID, &protocol.Ping{})
			}
			failing.process.Post(50*time.Millisecond, pingPeers)
		}
		failing.process.Run(pingPeers)
		for range 4 {
			c.waitForRotation()
		}
	})
}

func TestBatchesWithoutAReceiverDoNotDelayTheOthers(t *testing.T) {
	t.Parallel()
	size := shape{peerCount: 5, groupCount: 60, witnessCount: 3, objectCount: 3000, clientCount: 2, epoch: 10 * time.Second}
	runScript(t, size, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		silent := c.hosts[0]
		c.isolateHosts(silent)
		isMovable := func(id protocol.ObjectID) bool { return c.isWitness(silent, c.getGroup(id)) }
		c.RunFor(40 * time.Second)
		start := c.GetNow()
		c.waitForCondition(2*size.epoch, "every object that has a receiver has moved", func() bool {
			return !slices.ContainsFunc(c.objects, func(id protocol.ObjectID) bool { return isMovable(id) && c.oracle.objects[id].heldSince <= start })
		})
		holder := c.hosts[1]
		holder.setState(protocol.PeerDanger)
		c.waitForCondition(10*time.Second, "every copy that has a receiver has left the peer in danger", func() bool {
			return !slices.ContainsFunc(holder.disk.listCopyKeys(), func(key copyKey) bool { return isMovable(key.object) })
		})
		c.assertTrue(len(holder.disk.copies) > 0, "the peer in danger has no copy without a receiver")
	})
}

func TestFailingReceiverThatAnswersFirstGetsNoSecondStream(t *testing.T) {
	t.Parallel()
	size := shape{peerCount: 8, groupCount: 1, witnessCount: 5, objectCount: 1, clientCount: 1, epoch: 10 * time.Second}
	runScript(t, size, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		failing := c.listReceivers()[0]
		failing.failsStreams = true
		c.delayLoadReports(1500*time.Millisecond, func(h *host) bool { return h != failing })
		for range 4 {
			c.waitForRotation()
		}
	})
}

func (c *cluster) delayLoadReports(delay time.Duration, isDelayed func(*host) bool) {
	c.Intercept = func(from, _ protocol.PeerID, envelope protocol.Envelope, deliver func()) bool {
		if _, isReport := envelope.Body.Message.(*protocol.LoadReport); !isReport || !isDelayed(c.hostsByID[from]) {
			return false
		}
		c.Schedule(delay, deliver)
		return true
	}
}

func TestAcceptanceThatComesTooLateKeepsNoReservation(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		receivers := c.listReceivers()
		c.delayLoadReports(time.Second, func(*host) bool { return true })
		c.evacuateHolder(5 * time.Second)
		c.RunFor(2 * time.Second)
		for _, h := range receivers {
			var report *protocol.LoadReport
			caller := c.listWitnesses()[0].process
			caller.Run(func() {
				offer := &protocol.Offer{Purpose: protocol.PurposeStore, ObjectCount: 1}
				reactor.Call(caller.Reactor, h.record.ID, offer, 5*time.Second, func(reply *protocol.LoadReport, _ error) { report = reply })
			})
			c.passMessages()
			c.waitForCondition(time.Second, "the receiver has answered", func() bool { return report != nil })
			c.assertTrue(report.ObjectCount == len(h.disk.copies), "peer %s expects %d objects, and has %d", h, report.ObjectCount, len(h.disk.copies))
		}
	})
}

var twoHolderShape = shape{peerCount: 5, groupCount: 1, witnessCount: 3, objectCount: 2, clientCount: 1, epoch: time.Hour}

func TestCopyThatFitsNowhereDoesNotKeepItsBatch(t *testing.T) {
	t.Parallel()
	size := twoHolderShape
	size.objectCount = 30
	runScript(t, size, func(c *cluster) {
		c.setRotationPaused(true)
		c.runOperations(1, func(cl *client, _ int, done func()) {
			batch := &clientcore.Batch{}
			for index, object := range c.objects {
				_, write := cl.createWrite(object, map[bool]int64{true: 3_000_000, false: 2000}[index == 0], func() {})
				c.assertTrue(batch.TryAdd(write), "object %d does not fit in the batch", index)
			}
			cl.operations.StoreBatch(batch, done)
		})
		sender := c.getHolder(c.objects[0])
		c.listReceivers()[0].disk.quota = 2_000_000
		sender.setState(protocol.PeerDanger)
		c.waitForCondition(10*time.Second, "only the large copy is left", func() bool { return len(sender.disk.copies) == 1 })
	})
}

func TestRunningUploadCountsOnceAgainstTheQuota(t *testing.T) {
	t.Parallel()
	runScript(t, twoHolderShape, func(c *cluster) {
		c.setRotationPaused(true)
		c.storeLargeDocuments(c.objects[:1], smallObjectSize)
		receiver := c.listReceivers()[0]
		c.getHolder(c.objects[0]).disk.quota, receiver.disk.quota, receiver.downlink.rate = 1, 100_000_000, 500_000
		c.clients[0].process.Run(func() { c.clients[0].storeObjects(c.objects[1:], 55_000_000, false, func() {}) })
		c.waitForCondition(10*time.Second, "the upload runs", func() bool { return len(receiver.disk.incomingStreams) == 1 })
		c.evacuateHolder(10 * time.Second)
	})
}

// limitFirstReceiver stores a document that would make one receiver late, and returns that receiver and the others.
func (c *cluster) limitFirstReceiver(documentSize, uploadRate int64) (slow *host, fast []*host) {
	c.storeLargeDocuments(c.objects, documentSize)
	receivers := c.listReceivers()
	receivers[0].maxUploadRate = uploadRate
	receivers[0].restartPeer()
	return receivers[0], receivers[1:]
}

// findHiddenSlowReceiver returns a violation of P5 that occurs under some seed while setFault is active on every fast receiver, or nil.
func findHiddenSlowReceiver(t *testing.T, setFault func(h *host, isActive bool)) (violation error) {
	runPausedScript(t, spareShape, func(c *cluster) {
		_, fast := c.limitFirstReceiver(1_000_000, 40_000)
		holder := c.getHolder(c.objects[0])
		for _, h := range fast {
			setFault(h, true)
		}
		c.setRotationPaused(false)
		if c.RunFor(c.epoch + protocol.GracePeriod); c.getHolder(c.objects[0]) == holder {
			violation = errors.New("the holder has not tried the only receiver that works")
		}
		for _, h := range fast {
			setFault(h, false)
		}
		c.RunFor(time.Minute)
	})
	return violation
}

func TestSlowReceiverIsChosenIfEveryFastOneRefusesItsStreams(t *testing.T) {
	t.Parallel()
	testassert.RequireNoError(t, findHiddenSlowReceiver(t, func(h *host, isActive bool) {
		h.failsStreams, h.rejectedSenders = isActive, nil
		if isActive {
			h.rejectedSenders = map[*host]bool{}
		}
	}))
}

func TestSlowReceiverIsChosenIfEveryFastOneStalls(t *testing.T) {
	t.Parallel()
	testassert.RequireNoError(t, findHiddenSlowReceiver(t, func(h *host, isActive bool) { h.dropsIncomingStreams = isActive }))
}

func TestEvacuationPassesStallingFastReceivers(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		_, fast := c.limitFirstReceiver(1_000_000, 40_000)
		for _, h := range fast {
			h.dropsIncomingStreams = true
		}
		holder := c.getHolder(c.objects[0])
		holder.setState(protocol.PeerDanger)
		c.waitForCondition(time.Minute, "the holder in danger has no copy", func() bool { return len(holder.disk.copies) == 0 })
		for _, h := range c.hosts {
			h.dropsIncomingStreams = false
			h.setState(protocol.PeerActive)
		}
		c.RunFor(2 * time.Minute)
	})
}

func TestHolderReturnsToARecoveredReceiverBesideAStallingOne(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		c.storeLargeDocuments(c.objects, 1_000_000)
		holder, receivers := c.getHolder(c.objects[0]), c.listReceivers()
		recovering, stalling := receivers[0], receivers[1]
		for _, h := range receivers[2:] {
			h.disk.quota = 1
		}
		recovering.failsStreams, stalling.dropsIncomingStreams = true, true
		c.setRotationPaused(false)
		c.RunFor(time.Minute)
		recovering.failsStreams = false
		c.waitForCondition(c.epoch+protocol.GracePeriod, "the object has changed holder", func() bool { return c.getHolder(c.objects[0]) != holder })
		for _, h := range receivers {
			h.disk.quota, h.dropsIncomingStreams = 0, false
		}
	})
}

func TestOutagesOfAHolderSendNoDocumentToASlowReceiver(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		refusingCount int
		state         protocol.PeerState
	}{{0, protocol.PeerActive}, {1, protocol.PeerActive}, {0, protocol.PeerDanger}} {
		runPausedScript(t, spareShape, func(c *cluster) {
			slow, fast := c.limitFirstReceiver(4_000_000, 25_000)
			holder := c.getHolder(c.objects[0])
			for _, h := range fast[:test.refusingCount] {
				h.failsStreams = true
			}
			holder.setState(test.state)
			c.setRotationPaused(false)
			for range 2*len(fast) + 1 {
				c.waitForCondition(time.Minute, "a stream to a working receiver runs", func() bool {
					return slices.ContainsFunc(c.hosts, func(h *host) bool { return !h.failsStreams && len(h.disk.incomingStreams) > 0 })
				})
				c.assertTrue(len(slow.disk.incomingStreams) == 0, "the holder streams to the slow receiver")
				removeCut := c.isolateHosts(holder)
				c.RunFor(25 * time.Second)
				c.waitForCondition(time.Minute, "no stream runs", func() bool {
					return !slices.ContainsFunc(c.hosts, func(h *host) bool { return len(h.disk.incomingStreams) > 0 })
				})
				removeCut()
			}
			c.waitForCondition(time.Minute, "the object has changed holder", func() bool { return c.getHolder(c.objects[0]) != holder })
			c.assertTrue(c.getHolder(c.objects[0]) != slow, "the slow receiver holds the document")
			holder.setState(protocol.PeerActive)
			for _, h := range fast {
				h.failsStreams = false
			}
		})
	}
}
