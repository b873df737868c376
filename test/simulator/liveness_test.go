package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// listMovableObjects returns the objects whose holder, witness majority and an eligible receiver are all in side.
func (c *cluster) listMovableObjects(side []*host) (movable []*objectState) {
	for group, state := range c.oracle.groups {
		witnessCount := len(slices.DeleteFunc(slices.Clone(side), func(h *host) bool { return !c.isWitness(h, protocol.GroupID(group)) }))
		for _, object := range state.objects {
			if slices.Contains(side, c.hostsByID[object.record.GetHolder()]) && witnessCount > c.witnessCount/2 && len(side)-witnessCount >= 2 {
				movable = append(movable, object)
			}
		}
	}
	return movable
}

func TestSplitDoesNotStarveObjectsThatCanMove(t *testing.T) {
	t.Parallel()
	size := shape{peerCount: 20, groupCount: 24, witnessCount: 5, objectCount: 120, clientCount: 2, epoch: 10 * time.Second}
	runScript(t, size, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		c.RunFor(2 * size.epoch)
		c.waitForStep(stepCommitSent)
		removeCut := c.isolateHosts(c.hosts[:8]...)
		c.RunFor(time.Second)
		start, movable := c.GetNow(), slices.Concat(c.listMovableObjects(c.hosts[:8]), c.listMovableObjects(c.hosts[8:]))
		c.assertTrue(len(movable) > 20 && len(movable) < 100, "%d of 120 objects can move, expected about half", len(movable))
		c.waitForCondition(size.epoch+protocol.GracePeriod, "every movable object has moved", func() bool {
			return !slices.ContainsFunc(movable, func(object *objectState) bool { return object.heldSince <= start })
		})
		removeCut()
		c.checkConvergence()
	})
}

func TestEvacuatingPeerGivesUpReplicasBeforeItsCopiesHaveLeft(t *testing.T) {
	t.Parallel()
	size := spareShape
	size.groupCount, size.objectCount, size.epoch = 8, 1, time.Hour
	runScript(t, size, func(c *cluster) {
		c.setRotationPaused(true)
		c.loadObjects(16 << 20)
		for _, h := range c.hosts {
			h.downlink.rate = 500_000
		}
		evacuating := c.getHolder(c.objects[0])
		c.assertTrue(len(evacuating.disk.records) > 0, "the holder has no replica")
		evacuating.setState(protocol.PeerDanger)
		c.waitForCondition(15*time.Second, "the custody log is gone", func() bool { return len(evacuating.disk.records) == 0 })
		c.assertTrue(len(evacuating.disk.copies) == 1, "the copy left before the replicas")
		c.waitForCondition(2*time.Minute, "the disk is empty", evacuating.node.IsEmpty)
	})
}

func TestRepeatedPrepareDoesNotCancelItsTransfer(t *testing.T) {
	t.Parallel()
	runScript(t, spareShape, func(c *cluster) {
		c.loadObjects(largeObjectSize)
		c.Intercept = func(_, _ protocol.PeerID, envelope protocol.Envelope, deliver func()) bool {
			if isGroupRequest[*protocol.PrepareHandoff](nil, nil, envelope.Body.Message) {
				c.Schedule(500*time.Millisecond, deliver)
			}
			return false
		}
		c.RunFor(time.Minute)
		c.assertTrue(c.counts["handoff committed"] >= 4, "%d handoffs in 6 epochs, expected at least 4", c.counts["handoff committed"])
		for _, h := range c.hosts {
			c.assertTrue(h.node.Holder.GetStatus().FailedHandoffCount == 0, "a handoff of peer %s failed", h)
		}
	})
}

func TestSlowReceiverDoesNotDelayRotationPastGracePeriod(t *testing.T) {
	t.Parallel()
	size := spareShape
	size.peerCount = 9
	for _, size.Parity = range []bool{false, true} { // The only fast receiver may be the encoder of the document's parity.
		runScript(t, size, func(c *cluster) {
			c.loadObjects(16 << 20)
			others := c.listHosts(func(h *host) bool { return !c.isWitness(h, 0) && h != c.getHolder(c.objects[0]) })
			others[0].downlink.rate, others[1].downlink.rate = 125_000, 10_000
			for range 4 {
				c.waitForRotation()
			}
		})
	}
}

func TestSlowdownThatHasEndedDelaysNoHandoff(t *testing.T) {
	t.Parallel()
	runScript(t, minimalShape, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		sender := c.getHolder(c.objects[0])
		sender.process.Run(func() {
			for range 20 {
				for _, peer := range c.hosts {
					reactor.Call(sender.process.Reactor, peer.record.ID, &protocol.PollReplica{}, time.Minute, func(protocol.Message, error) {})
				}
			}
		})
		// The replies wait for the end of the pause, so they look slow. The offer to the only candidate is then lost.
		sender.process.Pause()
		c.RunFor(2 * c.epoch)
		c.holdMessages(func(_, _ *host, message protocol.Message) bool {
			_, isOffer := message.(*protocol.Offer)
			return isOffer
		})
		sender.process.Resume()
		c.RunFor(2 * time.Second)
		c.passMessages()
		c.waitForRotation()
	})
}

func TestStoppingEveryPeerFinishesAndLosesNothing(t *testing.T) {
	t.Parallel()
	size := spareShape
	size.groupCount, size.objectCount = 4, 12
	runPausedScript(t, size, func(c *cluster) {
		for _, h := range c.hosts {
			h.stopPeer(func() {})
		}
		c.waitForCondition(stopTimeout-time.Second, "every peer has stopped before its timeout", func() bool { return len(c.listRunningHosts()) == 0 })
	})
}

func TestPeersAllInDangerKeepServing(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		for _, h := range c.hosts {
			h.setState(protocol.PeerDanger)
		}
		c.RunFor(time.Minute)
		c.assertFirstObjectIs(1)
		c.assertTrue(c.getHolder(c.objects[0]).node.Holder.GetStatus().LacksReceiver, "the holder does not report that no receiver is eligible")
		for _, h := range c.hosts {
			h.setState(protocol.PeerActive)
		}
	})
}

func TestMinimalArchiveRotatesWithFailedWitness(t *testing.T) {
	t.Parallel()
	runScript(t, minimalShape, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		c.listWitnesses()[0].crashPeer(false)
		c.RunFor(2 * time.Minute)
		c.waitForRotation()
		c.assertResult(c.storeFirstObject(), resultOK)
	})
}

func TestNewWitnessHandsOffObjectsOfItsGroup(t *testing.T) {
	t.Parallel()
	size := minimalShape
	size.peerCount, size.objectCount, size.epoch = 8, 9, time.Hour
	runScript(t, size, func(c *cluster) {
		c.runOperations(len(c.objects), func(cl *client, index int, done func()) {
			cl.storeObjects(c.objects[index:index+1], smallObjectSize, false, done)
		})
		c.listWitnesses()[0].destroyHost()
		c.waitUntil(45*time.Second, c.checkGroups)
		c.waitForCondition(5*time.Second, "no witness has a copy", func() bool {
			return !slices.ContainsFunc(c.listWitnesses(), func(h *host) bool { return len(h.disk.copies) > 0 })
		})
	})
}

func TestReplicasStayWhenFairShareIsBelowOne(t *testing.T) {
	t.Parallel()
	size := spareShape
	size.peerCount, size.groupCount = 24, 2
	runScript(t, size, func(c *cluster) {
		c.RunFor(5 * time.Minute)
		c.assertTrue(c.counts["configuration change"] == 0, "%d configuration changes, expected 0", c.counts["configuration change"])
	})
}

func TestReadsOfHotKeyDoNotStarve(t *testing.T) {
	t.Parallel()
	size := spareShape
	size.peerCount, size.clientCount = 80, 17
	size.lacksMonitors = true // Their round trip slows the overwrites so much that a read would succeed unaided.
	runScript(t, size, func(c *cluster) {
		c.Conditions.MaxLatency = 150 * time.Millisecond
		c.loadObjects(smallObjectSize)
		for _, writer := range c.clients[1:] {
			var overwrite func()
			overwrite = func() { writer.storeObjects(c.objects, smallObjectSize, false, overwrite) }
			writer.process.Run(overwrite)
		}
		start := c.GetNow()
		for range 10 {
			c.assertResult(c.readFirstObject(), resultOK)
		}
		storeRate := float64(c.counts["store committed"]) / (c.GetNow() - start).Seconds()
		c.assertTrue(storeRate > 2, "%.1f overwrites a second, expected more than 2", storeRate)
	})
}

func TestConcurrentOverwritesDoNotResetHoldDuration(t *testing.T) {
	t.Parallel()
	size := minimalShape
	size.clientCount = 3
	runScript(t, size, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		for range 10 {
			start := c.GetNow()
			c.runOperations(3, func(cl *client, _ int, done func()) { cl.storeObjects(c.objects, smallObjectSize, false, done) })
			object := c.oracle.objects[c.objects[0]]
			c.assertTrue(object.heldSince > start, "three overwrites left the object on one peer")
			recorded := object.record.HeldSince.Sub(c.hosts[0].process.GetWallTime()) + c.GetNow()
			c.assertTrue(recorded <= object.heldSince, "the record's hold duration began at %s, expected %s", recorded, object.heldSince)
		}
	})
}

func TestRotationContinuesAfterClockSteps(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			runScript(t, spareShape, func(c *cluster) {
				c.loadObjects(smallObjectSize)
				for _, h := range c.hosts {
					h.stepClock(offset)
				}
				c.getHolder(c.objects[0]).restartPeer()
				c.checkConvergence()
			})
		})
	}
}
