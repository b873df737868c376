package simulator

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"custody/internal/core/placement"
	"custody/internal/protocol"
	"custody/test/simulator/simnet"
	"custody/test/testassert"
)

// getFullestShare returns the bytes of the fullest peer over the mean.
func (c *cluster) getFullestShare() float64 {
	var fullest, total int64
	for _, h := range c.hosts {
		byteCount := h.node.Holder.GetStatus().ByteCount
		fullest, total = max(fullest, byteCount), total+byteCount
	}
	return float64(fullest) * float64(len(c.hosts)) / float64(total)
}

// setUplinks gives the hosts the uplinks in turn, as multiples of defaultLinkRate.
func (c *cluster) setUplinks(uplinkFactors ...float64) {
	for index, h := range c.hosts {
		h.uplink.rate = uplinkFactors[index%len(uplinkFactors)] * defaultLinkRate
	}
}

var mixedUplinkFactors = []float64{1, 0.25, 1, 5, 1}

func TestSharesFollowUplinks(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t) // It needs every seed of its script.
	for name, testCase := range map[string]struct {
		loadShare     float64
		uplinkFactors []float64
		maxLateness   time.Duration // Of one seed. That of the median seed is toleratedLateness.
	}{
		"few slow peers":   {0.6, []float64{0.2, 10, 10, 10, 10, 10}, toleratedLateness},
		"mixed, high load": {0.85, mixedUplinkFactors, 15 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			timelyCount := 0
			runScript(t, createHomeShape(testCase.loadShare), func(c *cluster) {
				c.setUplinks(testCase.uplinkFactors...)
				c.importDocuments()
				if c.assertRotationLateness(t, 5*c.epoch, testCase.maxLateness).longestHoldDuration <= c.epoch+toleratedLateness {
					timelyCount++
				}
				share := c.getFullestShare()
				t.Logf("the fullest peer has %.2f times the mean", share)
				c.assertTrue(share <= placement.MaxShareFactor, "the fullest peer has %.2f times the mean, expected at most %d", share, placement.MaxShareFactor)
			})
			if 2*timelyCount <= scriptSeedCount {
				t.Errorf("%d of %d seeds are at most %s late, expected most", timelyCount, scriptSeedCount, toleratedLateness)
			}
		})
	}
}

func TestStormOnMixedLinksLeavesNothingLate(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	runScript(t, createHomeShape(0.47), func(c *cluster) {
		c.setUplinks(mixedUplinkFactors...)
		c.loadHomes()
		c.RunFor(c.epoch)
		evacuating := c.hosts[:len(c.hosts)/6]
		for _, h := range evacuating {
			h.setState(protocol.PeerDanger)
		}
		longest := c.measureRotation(2 * c.epoch).longestHoldDuration
		t.Logf("longest hold duration %s", longest)
		c.assertTrue(longest <= c.epoch+toleratedLateness, "the longest hold duration is %s, expected at most %s", longest, c.epoch+toleratedLateness)
		for _, h := range evacuating {
			c.assertTrue(len(h.disk.copies) == 0, "peer %s has %d copies, expected 0", h, len(h.disk.copies))
		}
	})
}

func TestUploadLimitsNeverStopRotationOrEvacuation(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	const loadShare = 0.1
	runScript(t, createHomeShape(loadShare), func(c *cluster) {
		c.loadHomes()
		for _, h := range c.hosts {
			h.maxUploadRate = int64(loadShare * defaultLinkRate / 2)
			h.crashPeer(false)
			h.startPeer()
		}
		c.RunFor(c.epoch)
		uplinkShare := c.measureRotation(2 * c.epoch).uplinkShare
		c.assertTrue(uplinkShare > 0.8*loadShare/2, "rotation uses %.3f of the uplinks, expected nearly the limit of %.3f", uplinkShare, loadShare/2)
		evacuating := c.hosts[:len(c.hosts)/2]
		for _, h := range evacuating {
			h.setState(protocol.PeerDanger)
		}
		c.RunFor(c.epoch)
		for _, h := range evacuating {
			c.assertTrue(len(h.disk.copies) == 0, "peer %s has %d copies, expected 0", h, len(h.disk.copies))
		}
	})
}

func TestNearlyFullArchiveRotatesInSmallerBatches(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	runScript(t, createHomeShape(0.2), func(c *cluster) {
		c.loadHomes()
		c.setRotationPaused(true)
		c.RunFor(10 * time.Second)
		for _, h := range c.hosts {
			h.disk.quota = h.node.Holder.GetStatus().ByteCount + 5*homeDocumentSize/2
		}
		c.setRotationPaused(false)
		longest := c.measureRotation(3 * c.epoch).longestHoldDuration
		t.Logf("longest hold duration %s", longest)
		c.assertTrue(longest <= c.epoch+time.Minute, "the longest hold duration is %s, expected at most %s", longest, c.epoch+time.Minute)
	})
}

func (c *cluster) storeLargeDocuments(objects []protocol.ObjectID, size int64) {
	for _, object := range objects {
		var op *operation
		c.runOperations(1, func(cl *client, _ int, done func()) {
			op = cl.storeObjects([]protocol.ObjectID{object}, size, false, done)[0]
		})
		c.assertResult(op, resultOK)
	}
}

func TestSlowPeerSendsLargerDocumentsWithoutRestarts(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	runScript(t, createHomeShape(0.2), func(c *cluster) {
		c.setUplinks(0.2, 1, 1, 1)
		c.importDocuments()
		c.storeLargeDocuments(c.objects[:40], 8_000_000)
		figures := c.assertTimelyRotation(t, 4*c.epoch)
		c.assertTrue(figures.failedCount == 0, "%d handoffs failed, expected 0", figures.failedCount)
	})
}

func TestLargeDocumentFindsTheFewFastPeers(t *testing.T) {
	t.Parallel()
	runScript(t, shape{peerCount: 40, groupCount: 3, witnessCount: 3, objectCount: 3, clientCount: 1, epoch: 20 * time.Second}, func(c *cluster) {
		c.setUplinks(5)
		for index, h := range c.hosts {
			if index%8 != 0 {
				h.maxUploadRate = 2e6 / 8
				h.restartPeer()
			}
		}
		c.RunFor(c.epoch)
		c.storeLargeDocuments(c.objects, 64<<20)
		longest := c.measureRotation(10 * c.epoch).longestHoldDuration
		c.assertTrue(longest <= c.epoch+protocol.GracePeriod, "the longest hold duration is %s, expected at most %s", longest, c.epoch+protocol.GracePeriod)
	})
}

func TestStoresLeaveSpaceForRotationAndAStorm(t *testing.T) {
	t.Parallel()
	runScript(t, createHomeShape(0.1), func(c *cluster) {
		const quota = 24 * homeDocumentSize
		for _, h := range c.hosts {
			h.disk.quota = quota
		}
		c.importDocuments()
		storedShare := float64(len(c.oracle.objects)*homeDocumentSize) / float64(quota*len(c.hosts))
		c.assertTrue(storedShare > 0.6 && storedShare <= 0.8, "stores filled %.2f of the storage, expected 0.6 to 0.8", storedShare)
		evacuating := c.hosts[:len(c.hosts)/6]
		for _, h := range evacuating {
			h.setState(protocol.PeerDanger)
		}
		longest := c.measureRotation(2 * c.epoch).longestHoldDuration
		c.assertTrue(longest <= c.epoch+protocol.GracePeriod, "the longest hold duration is %s, expected at most %s", longest, c.epoch+protocol.GracePeriod)
		for _, h := range evacuating {
			c.assertTrue(len(h.disk.copies) == 0, "peer %s has %d copies, expected 0", h, len(h.disk.copies))
		}
	})
}

func TestStoreSplitsABatchForWhichNoPeerHasSpace(t *testing.T) {
	t.Parallel()
	size := spareShape
	size.objectCount = 200
	runScript(t, size, func(c *cluster) {
		for _, h := range c.hosts {
			h.disk.quota = 60 * 20_000
		}
		c.loadObjects(20_000)
		c.checkConvergence()
	})
}

func TestConcurrentStoresDoNotOverloadOneSlowPeer(t *testing.T) {
	t.Parallel()
	const documentSize, uplink = 2 << 20, 125_000
	size := shape{peerCount: 11, groupCount: 1, witnessCount: 3, objectCount: 40, clientCount: 1, epoch: 30 * time.Second}
	runScript(t, size, func(c *cluster) {
		c.setRotationPaused(true)
		for _, h := range c.listHosts(func(h *host) bool { return !c.isWitness(h, 0) }) {
			h.maxUploadRate = uplink
			h.restartPeer()
		}
		c.RunFor(5 * time.Second)
		c.storeLargeDocuments(c.objects[:16], documentSize)
		c.runOperations(24, func(cl *client, index int, done func()) {
			cl.storeObjects(c.objects[16+index:][:1], documentSize, false, done)
		})
		count := c.findFullestHolder().node.Holder.GetStatus().CopyCount
		c.assertTrue(count <= 8, "one of 8 peers has %d of 40 documents, expected at most 8", count)
	})
}

// fillUnequalQuotas gives largeCount peers largeQuota, and stores until it is refused.
// It returns an error if too much was stored. Otherwise a sixth of the peers must be able to evacuate.
func (c *cluster) fillUnequalQuotas(largeCount int, largeQuota, smallQuota int64) error {
	const documentSize = 200_000
	var totalQuota int64
	c.links.isUnlimited = true
	for index, h := range c.hosts {
		h.disk.quota = smallQuota
		if index < largeCount {
			h.disk.quota = largeQuota
		}
		totalQuota += h.disk.quota
	}
	for objects := range slices.Chunk(c.objects, 4) {
		c.runOperations(len(objects), func(cl *client, index int, done func()) {
			cl.storeObjects(objects[index:][:1], documentSize, false, done)
		})
	}
	storedShare := float64(len(c.oracle.objects)*documentSize) / float64(totalQuota)
	c.assertTrue(storedShare > 0.6, "stores filled %.2f of the storage, expected over 0.6", storedShare)
	if storedShare > 0.73 {
		return fmt.Errorf("stores filled %.2f of the storage, expected at most 0.73", storedShare)
	}
	var evacuating []*host
	for hosts := range slices.Chunk(c.hosts, 6) {
		evacuating = append(evacuating, hosts[0])
		hosts[0].setState(protocol.PeerDanger)
	}
	c.waitForCondition(time.Minute, "the peers in danger have no copy", func() bool {
		return !slices.ContainsFunc(evacuating, func(h *host) bool { return len(h.disk.copies) > 0 })
	})
	return nil
}

func TestStoresLeaveSpaceForAnEvacuationWithUnequalQuotas(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	size := shape{peerCount: 12, groupCount: 4, witnessCount: 3, objectCount: 340, clientCount: 1, epoch: 20 * time.Second}
	runScript(t, size, func(c *cluster) { c.assertNoError(c.fillUnequalQuotas(2, 12e6, 5e6)) })
}

func TestStoresLeaveSpaceForAnEvacuationWithManyUnequalQuotas(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	size := shape{peerCount: 60, groupCount: 4, witnessCount: 3, objectCount: 850, clientCount: 1, epoch: 20 * time.Second}
	var violation error
	result := runScenario(0, getTraceOutput(), func(*simnet.World) shape { return size }, func(c *cluster) { violation = c.fillUnequalQuotas(10, 8e6, 2e6) })
	testassert.RequireNoError(t, result.Err)
	testassert.RequireNoError(t, violation)
}

func TestStoresLeaveSpaceForAnEvacuationBesideFewLargeQuotas(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	size := shape{peerCount: 24, groupCount: 4, witnessCount: 3, objectCount: 850, clientCount: 1, epoch: 20 * time.Second}
	var violation error
	result := runScenario(0, getTraceOutput(), func(*simnet.World) shape { return size }, func(c *cluster) { violation = c.fillUnequalQuotas(2, 30e6, 4e6) })
	testassert.RequireNoError(t, result.Err)
	testassert.RequireNoError(t, violation)
}

func TestStorageOfADepartedPeerAdmitsNoStores(t *testing.T) {
	t.Parallel()
	size := shape{peerCount: 15, groupCount: 4, witnessCount: 3, objectCount: 300, clientCount: 1, epoch: 20 * time.Second}
	result := runScenario(0, getTraceOutput(), func(*simnet.World) shape { return size }, func(c *cluster) {
		departed := c.hosts[len(c.hosts)-1]
		for _, h := range c.hosts {
			h.disk.quota = 2e6
		}
		departed.disk.quota = 1e9
		c.storeLargeDocuments(c.objects[:60], 200_000)
		c.RunFor(10 * c.epoch)
		departed.setState(protocol.PeerLeaving)
		c.waitForCondition(time.Minute, "the leaving peer is empty", departed.node.IsEmpty)
		departed.crashPeer(true)
		c.assertNoError(c.fillUnequalQuotas(4, 8e6, 2e6))
	})
	testassert.RequireNoError(t, result.Err)
}

// A group with few objects reports a low mean load, although nothing was deleted.
func TestSmallGroupsAdmitNoStoresBeyondTheStorageLimit(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	size := shape{peerCount: 24, groupCount: 32, witnessCount: 3, objectCount: 10_000, clientCount: 1, epoch: 20 * time.Second}
	result := runScenario(0, getTraceOutput(), func(*simnet.World) shape { return size }, func(c *cluster) {
		c.Random.Shuffle(len(c.objects), func(left, right int) { c.objects[left], c.objects[right] = c.objects[right], c.objects[left] })
		c.objects = c.objects[:420]
		c.assertNoError(c.fillUnequalQuotas(2, 15e6, 2e6))
	})
	testassert.RequireNoError(t, result.Err)
}

func TestDeleteAdmitsStoresToAFullArchiveWithoutRotation(t *testing.T) {
	t.Parallel()
	const documentSize, deletedCount = 200_000, 32
	runScript(t, shape{peerCount: 12, groupCount: 4, witnessCount: 3, objectCount: 130, clientCount: 1, epoch: 20 * time.Second}, func(c *cluster) {
		c.storeLargeDocuments(c.objects, documentSize)
		for _, h := range c.hosts {
			h.disk.quota = 15 * documentSize
		}
		c.RunFor(5 * c.epoch)
		c.setRotationPaused(true)
		c.RunFor(10 * time.Second)
		c.runOperations(deletedCount, func(cl *client, index int, done func()) { cl.deleteObject(c.objects[index], false, done) })
		c.storeLargeDocuments(c.objects[:deletedCount/4], documentSize)
	})
}

func TestStoppingPeerHandsOffBesideManySmallQuotas(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	for _, hasRestarted := range []bool{false, true} {
		runScript(t, shape{peerCount: 30, groupCount: 2, witnessCount: 3, objectCount: 600, clientCount: 1, epoch: 20 * time.Second}, func(c *cluster) {
			for _, h := range c.hosts[6:] {
				h.disk.quota = 3 * smallObjectSize
			}
			c.loadObjects(smallObjectSize)
			c.RunFor(3 * c.epoch)
			c.setRotationPaused(true)
			c.RunFor(5 * time.Second)
			holder := c.findFullestHolder()
			if hasRestarted {
				holder.restartPeer()
				c.RunFor(5 * time.Second)
			}
			holder.process.Run(holder.node.Holder.BeginStop)
			c.waitForCondition(time.Minute, "the stopping peer has no copy", func() bool { return len(holder.disk.copies) == 0 })
		})
	}
}

func TestRestartedPeerAdmitsNoStoresBeyondTheStorageLimit(t *testing.T) {
	t.Parallel()
	const documentSize, attemptCount = 200_000, 12
	runScript(t, shape{peerCount: 16, groupCount: 4, witnessCount: 3, objectCount: 160 + attemptCount, clientCount: 1, epoch: 20 * time.Second}, func(c *cluster) {
		c.setRotationPaused(true)
		c.storeLargeDocuments(c.objects[attemptCount:], documentSize)
		for _, h := range c.hosts {
			h.disk.quota = h.node.Holder.GetStatus().ByteCount + 1
		}
		large := c.findFullestHolder()
		large.disk.quota *= 3
		large.restartPeer()
		c.RunFor(10 * time.Second)
		for _, object := range c.objects[:attemptCount] {
			var op *operation
			c.runOperations(1, func(cl *client, _ int, done func()) {
				op = cl.storeObjects([]protocol.ObjectID{object}, documentSize, false, done)[0]
			})
			c.assertResult(op, resultRefused)
		}
	})
}

func TestGroupReleasesTheOnlyPeerWithSpaceForAnEvacuation(t *testing.T) {
	t.Parallel()
	const documentSize, largeQuota = 200_000, 30e6
	for _, test := range []struct{ witnessCount, roleIndex int }{{5, 0}, {5, 1}, {3, 0}, {3, 1}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			size := spareShape
			size.objectCount, size.witnessCount = 60, test.witnessCount
			runScript(t, size, func(c *cluster) {
				c.setRotationPaused(true)
				if test.witnessCount == protocol.MinVoterCount { // The smallest group needs a successor without copies.
					for _, h := range c.listHosts(func(h *host) bool { return !c.isWitness(h, 0) })[:1] {
						h.disk.quota = 1
					}
				}
				c.storeLargeDocuments(c.objects, documentSize)
				holder := c.findFullestHolder()
				leader, followers := c.getRoles()
				large := []*host{leader, followers[0]}[test.roleIndex]
				for _, h := range c.hosts {
					h.disk.quota = cmp.Or(h.disk.quota, h.node.Holder.GetStatus().ByteCount+3*documentSize/2)
				}
				holder.disk.quota, large.disk.quota = largeQuota, largeQuota
				holder.setState(protocol.PeerDanger)
				c.waitForCondition(30*time.Second, "the holder has no copy", func() bool {
					route := c.oracle.groups[0].route
					c.assertTrue(route.CountVoters() >= max(test.witnessCount-1, protocol.MinVoterCount), "the group has %d voters", route.CountVoters())
					c.assertTrue(!c.isWitness(large, 0) || len(large.disk.copies) == 0, "a witness has a copy of its group")
					return len(holder.disk.copies) == 0
				})
				c.assertTrue(len(large.disk.copies) > 0, "the evacuation has not needed the witness with space")
			})
		})
	}
}

func TestGroupReleasesNoWitnessWhileAnotherPeerHasSpace(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		holder := c.getHolder(c.objects[0])
		leader, followers := c.getRoles()
		holder.dropsStreams = true
		holder.setState(protocol.PeerDanger)
		for range 10 {
			holder.process.Run(func() {
				holder.process.Reactor.Notify(leader.record.ID, &protocol.GroupRequest{Body: protocol.Operation{Message: &protocol.ReleaseWitness{Peer: followers[0].record.ID}}})
			})
			c.assertTrue(!c.RunUntil(2*time.Second, func() bool { return !c.isWitness(followers[0], 0) }), "the group has released a witness")
		}
		holder.dropsStreams = false
		holder.setState(protocol.PeerActive)
	})
}
