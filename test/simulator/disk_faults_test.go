package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/protocol"
)

var manyObjectsShape = shape{peerCount: 9, groupCount: 1, witnessCount: 3, objectCount: 40, clientCount: 2, epoch: 5 * time.Second}

func (c *cluster) findNonWitness() *host {
	return c.listHosts(func(h *host) bool { return !c.isWitness(h, 0) })[0]
}

func TestCorruptingDiskReceivesNothingUntilItIsCleared(t *testing.T) {
	t.Parallel()
	runScript(t, manyObjectsShape, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		faulty := c.findNonWitness()
		faulty.disk.corruptionProbability = 0.1
		hasIntactCopy := func() bool {
			return slices.ContainsFunc(faulty.disk.listCopyKeys(), func(key copyKey) bool { return !faulty.disk.copies[key].isCorrupt })
		}
		c.waitForCondition(5*time.Minute, "the disk causes damage", func() bool { return faulty.disk.hasCausedDamage })
		c.RunFor(2 * c.epoch)
		c.assertTrue(!hasIntactCopy(), "peer %s still has an intact copy", faulty)
		faulty.restartPeer()
		c.assertTrue(!c.RunUntil(20*c.epoch, hasIntactCopy), "peer %s accepted a copy after its restart", faulty)

		faulty.disk.corruptionProbability = 0
		faulty.process.Run(faulty.node.Holder.ClearDamage)
		faulty.restartPeer()
		c.RunFor(4 * c.epoch) // It finds its corrupt copies again.
		c.waitForCondition(2*time.Minute, "the cleared peer accepts a copy", hasIntactCopy)
		c.checkConvergence()
	})
}

// The oracle fails the run if a sender reports a fault of its disk, or if a record shows damage.
func TestReceiverWithBadMemoryDisablesNoSender(t *testing.T) {
	t.Parallel()
	runScript(t, manyObjectsShape, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		c.findNonWitness().disk.rejectionProbability = 0.5
		c.waitForCondition(10*time.Minute, "50 copies are rejected", func() bool { return c.counts["rejected copy"] >= 50 })
		c.checkConvergence()
	})
}

func TestCopiesEvacuateOnceTheDiskReadsAgain(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		runPausedScript(t, manyObjectsShape, func(c *cluster) {
			faulty := c.getHolder(c.objects[0])
			faulty.disk.readErrorProbability = 1
			if isRestarted {
				faulty.restartPeer()
			}
			faulty.setState(protocol.PeerDanger)
			c.RunFor(time.Minute)
			c.assertTrue(len(faulty.disk.copies) > 0 && !faulty.node.IsEmpty(), "peer %s has or reports an empty disk", faulty)
			faulty.disk.readErrorProbability = 0
			c.waitForCondition(15*time.Second, "the disk is empty", func() bool { return len(faulty.disk.copies) == 0 && faulty.node.IsEmpty() })
		})
	}
}

func TestTransientReadErrorLeavesNoLastingDamage(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		faulty, object := c.getHolder(c.objects[0]), c.oracle.objects[c.objects[0]]
		faulty.disk.readErrorProbability = 1
		c.assertResult(c.readFirstObject(), resultRefused)
		c.waitForCondition(time.Minute, "the record shows the damage", func() bool { return object.record.Damage == protocol.CodeCorrupt })
		faulty.disk.readErrorProbability = 0
		c.waitForCondition(time.Minute, "neither the record nor the peer shows damage", func() bool {
			return object.record.Damage == protocol.CodeOK && faulty.node.Holder.GetRefusalReason() == protocol.RefusalNone
		})
	})
}

func TestWitnessWithAFullDiskGivesUpItsLog(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		_, followers := c.getRoles()
		full := followers[0]
		full.disk.isFull = true
		c.assertResult(c.storeFirstObject(), resultOK)
		full.setState(protocol.PeerDanger)
		c.waitForCondition(time.Minute, "the log is gone", func() bool { return len(full.disk.records) == 0 && full.node.IsEmpty() })
	})
}

func TestDamagedLogsDoNotVoteAndKeepTheirLedgers(t *testing.T) {
	t.Parallel()
	size := spareShape
	size.lacksMonitors = true
	runScript(t, size, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		c.RunFor(3 * c.epoch)
		witnesses := c.listWitnesses()
		for _, h := range witnesses {
			h.cutPower() // A volatile watermark would reveal the lost records too.
			h.disk.damageRecordAt(len(h.disk.records) - 2)
		}
		for range 2 { // The second start finds a rewritten log.
			for _, h := range witnesses {
				h.restartPeer()
			}
			c.assertTrue(!c.RunUntil(time.Minute, func() bool { return len(c.listHosts(isLeader)) > 0 }), "damaged replicas elected a leader")
		}
		for _, h := range witnesses {
			survivor := h.node.Witness.GetLedger(0)
			c.assertTrue(survivor != nil && len(slices.Collect(survivor.IterateRecords())) == 1, "peer %s has lost the record", h)
		}
	})
}

func TestWitnessWhoseDiskDamagedACopyIsReplaced(t *testing.T) {
	t.Parallel()
	size := manyObjectsShape
	size.groupCount = 2
	runScript(t, size, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		faulty := c.listHosts(func(h *host) bool { return c.isWitness(h, 0) && !c.isWitness(h, 1) })[0]
		faulty.disk.corruptionProbability = 0.5
		c.waitForCondition(5*time.Minute, "the disk causes damage", func() bool { return faulty.disk.hasCausedDamage })
		c.waitForCondition(15*time.Second, "the peer has no custody log", faulty.node.Witness.IsEmpty)
	})
}
