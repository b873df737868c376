package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/testassert"
)

// measureBatchCount returns the mean number of objects in the handoffs that start during run.
func (c *cluster) measureBatchCount(run func()) float64 {
	var handoffCount, copyCount float64
	c.observeHandoffs(func(_ *host, handoff *protocol.PrepareHandoff) {
		handoffCount, copyCount = handoffCount+1, copyCount+float64(len(handoff.Copies))
	})
	run()
	return copyCount / handoffCount
}

// storeInWaves stores the objects of each group in batches of batchCount, with waveSize stores at a time.
func (c *cluster) storeInWaves(size int64, batchCount, waveSize int) {
	var batches [][]protocol.ObjectID
	for group := range c.groupCount {
		batches = slices.AppendSeq(batches, slices.Chunk(c.listGroupObjects(group, len(c.objects)), batchCount))
	}
	for wave := range slices.Chunk(batches, waveSize) {
		c.runOperations(len(wave), func(cl *client, index int, done func()) { cl.storeObjects(wave[index], size, false, done) })
	}
}

func TestLargeBatchesOfTheDefaultEpochAreTimelyBesideHouseholdTraffic(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	const documentSize, loadShare, batchCount = 2_000_000, 0.47, 4
	size := shape{peerCount: 9, groupCount: 2, witnessCount: 3, clientCount: 3, epoch: 10 * time.Minute}
	size.objectCount = int(loadShare * float64(size.peerCount) * defaultLinkRate * size.epoch.Seconds() / documentSize)
	runOneSeed(t, size, func(c *cluster) {
		c.Conditions.MaxLatency = 80 * time.Millisecond
		c.storeInWaves(documentSize, batchCount, size.peerCount)
		c.startHouseholdFlow(&c.hosts[0].uplink, &direction{})
		c.startHouseholdFlow(&direction{}, &c.hosts[1].downlink)
		c.RunFor(c.epoch)
		count := c.measureBatchCount(func() { c.assertTimelyRotation(t, c.epoch) })
		c.assertTrue(count >= 0.9*batchCount, "a handoff has %.1f documents, expected nearly the %d of 8 MiB", count, batchCount)
	})
}

func TestRemainderOfAnImportJoinsALargerBatch(t *testing.T) {
	t.Parallel()
	// The fair load is 80 documents, so a batch has up to 10.
	size := shape{peerCount: 16, groupCount: 1, unusedGroupCount: 127, witnessCount: 3, objectCount: 10, clientCount: 1, epoch: 20 * time.Second}
	runScript(t, size, func(c *cluster) {
		c.storeInWaves(smallObjectSize, 7, 2)
		c.RunFor(4 * c.epoch)
		count := c.measureBatchCount(func() { c.RunFor(2 * c.epoch) })
		c.assertTrue(count == 10, "a handoff has %.1f documents, expected all 10", count)
	})
}

func TestHolderOfManyGroupsStaysConnectedToTheirLeaders(t *testing.T) {
	t.Parallel()
	size := shape{peerCount: 5, groupCount: 128, witnessCount: 3, objectCount: 512, clientCount: 1, epoch: time.Hour}
	runOneSeed(t, size, func(c *cluster) {
		c.storeInWaves(smallObjectSize, 1, 128)
		holder := c.getHolder(c.objects[0])
		groups, retentionCount := map[protocol.GroupID]bool{}, 0
		c.setRotationPaused(true)
		c.RunFor(5 * time.Second)
		for key := range holder.disk.copies {
			groups[c.getGroup(key.object)] = true
		}
		holder.process.ObserveRetention = func(protocol.PeerID) { retentionCount++ }
		c.waitForCondition(time.Minute, "the holder retains connections", func() bool { return retentionCount > 0 })
		c.assertTrue(len(groups) > 32 && retentionCount == len(groups), "%d retentions for %d groups, expected one for each of over 32", retentionCount, len(groups))
	})
}

func TestStripingWaitsForTheImportOfOtherGroups(t *testing.T) {
	t.Parallel()
	size := shape{Parity: true, peerCount: 12, groupCount: 2, witnessCount: 3, objectCount: 32, clientCount: 1, epoch: 10 * time.Minute}
	runOneSeed(t, size, func(c *cluster) {
		// Each store comes well within the minute without stores after which a group is striped.
		importFor := func(duration time.Duration) {
			for startedAt := c.GetNow(); c.GetNow()-startedAt < duration; c.RunFor(200 * time.Millisecond) {
				objects := c.listGroupObjects(1, len(c.objects))
				first := c.Random.IntN(len(objects))
				c.runOperations(1, func(cl *client, _ int, done func()) {
					cl.storeObjects(slices.Concat(objects[first:], objects[:first]), smallObjectSize, false, done)
				})
			}
		}
		c.RunFor(10 * time.Second)
		// A leader learns of the import from the batches that it receives, and a witness of the importing group receives none.
		isUninformedLeader := func(h *host) bool {
			return c.isWitness(h, 0) && c.isWitness(h, 1) && h.node.Witness.GetReplica(0).GetLeaderPeer() == h.record.ID
		}
		c.waitForCondition(c.epoch, "the leader of group 0 is no witness of group 1", func() bool {
			for _, leader := range c.listHosts(isUninformedLeader) {
				leader.crashPeer(true)
				c.RunFor(5 * time.Second)
				leader.startPeer()
				c.RunFor(5 * time.Second)
			}
			return c.hasLeader(0) && len(c.listHosts(isUninformedLeader)) == 0
		})
		importFor(c.epoch / 10)
		c.loadObjectsByClass(smallObjectSize)
		importFor(c.epoch / 5)
		c.assertTrue(len(c.listStripes()) == 0, "group 0 has %d stripes during the import into group 1, expected 0", len(c.listStripes()))
		c.waitForCondition(c.epoch/5, "every document is protected", func() bool { return c.countProtectedObjects() == len(c.objects) })
	})
}
