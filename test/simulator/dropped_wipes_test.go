package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

// The list of unconfirmed wipes has 4,096 entries. The first holder misses its notice, and later overwrites displace it.
func TestHolderWipesWhatABulkWriteDisplacedFromTheList(t *testing.T) {
	t.Parallel()
	size := spareShape
	size.objectCount, size.epoch = protocol.MaxBatchCount+1, time.Hour
	for seed := range uint64(2) {
		result := runScenario(seed, getTraceOutput(), func(*simnet.World) shape { return size }, func(c *cluster) {
			storeObjects := func(objects []protocol.ObjectID) {
				c.runOperations(1, func(cl *client, _ int, done func()) { cl.storeObjects(objects, 100, false, done) })
			}
			c.setRotationPaused(true)
			storeObjects(c.objects[:1])
			holder, overwritten := c.getHolder(c.objects[0]), c.oracle.objects[c.objects[0]].record.Label
			removeCut := c.isolateHosts(holder)
			c.holdMessages(func(_, _ *host, message protocol.Message) bool {
				notice, isNotice := message.(*protocol.Recheck)
				return isNotice && len(notice.Copies) > 0
			})
			storeObjects(c.objects[:1])
			for range 5 {
				storeObjects(c.objects[1:])
			}
			if leader, _ := c.getRoles(); seed == 1 {
				leader.crashPeer(true)
			}
			c.passMessages()
			removeCut()
			c.waitForCondition(20*time.Second, "the overwritten copy is wiped", func() bool { return len(c.listIntactCopies(overwritten)) == 0 })
		})
		if result.Err != nil {
			t.Fatalf("seed %d: %v", seed, result.Err)
		}
	}
}

func TestHolderWithoutALinkToTheLeaderWipesAnOverwrittenCopy(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		leader, followers := c.getRoles()
		holder, overwritten := c.getHolder(c.objects[0]), c.oracle.objects[c.objects[0]].record.Label
		c.cutLinksOf(holder, leader, followers[0])
		c.assertResult(c.storeFirstObject(), resultOK)
		c.waitForCondition(30*time.Second, "the overwritten copy is wiped", func() bool { return len(c.listIntactCopies(overwritten)) == 0 })
	})
}

// One entry can release more copies than the list of unconfirmed wipes has, so that some holders get no ordinary notice.
func TestHoldersOfDroppedWipesAreCountedAndNotifiedAtOnce(t *testing.T) {
	t.Parallel()
	const holderCount, displacingBatchCount = 120, 5
	size := shape{peerCount: holderCount, groupCount: 1, witnessCount: 3, objectCount: holderCount + protocol.MaxBatchCount, clientCount: 1, epoch: time.Hour}
	runOneSeed(t, size, func(c *cluster) {
		storeObjects := func(objects []protocol.ObjectID) {
			c.runOperations(1, func(cl *client, _ int, done func()) { cl.storeObjects(objects, 100, false, done) })
		}
		c.setRotationPaused(true)
		var overwritten []protocol.Label
		for index, id := range c.objects[:holderCount] {
			storeObjects(c.objects[index : index+1])
			overwritten = append(overwritten, c.oracle.objects[id].record.Label)
		}
		// The holders answer no notice of the listed copies.
		c.holdMessages(func(_, _ *host, message protocol.Message) bool {
			notice, isNotice := message.(*protocol.Recheck)
			return isNotice && len(notice.Copies) > 0
		})
		storeObjects(c.objects[:holderCount])
		for range displacingBatchCount {
			storeObjects(c.objects[holderCount:])
		}
		leader, _ := c.getRoles()
		count := leader.node.Witness.GetLedger(0).GetStatus(&protocol.GetGroupStatus{}, 0, 0).UnconfirmedWipeCount
		c.assertTrue(count > 4096, "%d wipes count as unconfirmed, expected more than the 4096 of the list", count)
		c.waitForCondition(6*time.Second, "the overwritten copies are wiped", func() bool {
			return !slices.ContainsFunc(overwritten, func(label protocol.Label) bool { return len(c.listIntactCopies(label)) > 0 })
		})
	})
}
