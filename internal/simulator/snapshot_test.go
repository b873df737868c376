package simulator

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"custody/internal/protocol"
)

func getAllocatedByteCount() int {
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int(statistics.TotalAlloc)
}

// A simulated event takes no time, so the bytes that it allocates stand for how long it blocks the leader's heartbeats.
func TestLeaderEncodesALargeSnapshotOverSeveralEvents(t *testing.T) {
	size := shape{peerCount: 9, groupCount: 1, witnessCount: 5, objectCount: 20 * protocol.MaxBatchCount, clientCount: 1, epoch: time.Hour}
	runScript(t, size, func(c *cluster) {
		c.setRotationPaused(true)
		for objects := range slices.Chunk(c.objects, protocol.MaxBatchCount) {
			c.runOperations(1, func(cl *client, _ int, done func()) { cl.storeObjects(objects, 1, false, done) })
		}
		leader, followers := c.getRoles()
		// The oracle's own encoding of the ledger must not fall into the measurement.
		for leader.node.Witness.GetLedger(0).GetApplied()%stateCheckInterval != 0 {
			c.proposeEntry(leader)
		}
		snapshotSize, isSending := len(leader.node.Witness.GetLedger(0).EncodeSnapshot()), false
		c.holdMessages(func(_, _ *host, message protocol.Message) bool {
			_, isChunk := message.(*protocol.SnapshotChunk)
			isSending = isSending || isChunk
			return false
		})
		followers[0].destroyHost()
		hasLearner := c.RunUntil(time.Minute, func() bool { return len(c.oracle.groups[0].route.Members) > size.witnessCount })
		c.assertTrue(hasLearner && !isSending, "expected a learner that waits for its snapshot")

		largest, previous := 0, getAllocatedByteCount()
		c.RunUntil(time.Minute, func() bool {
			current := getAllocatedByteCount()
			largest, previous = max(largest, current-previous), current
			return isSending
		})
		c.assertTrue(isSending && largest < snapshotSize, "one event allocated %d bytes for a snapshot of %d bytes", largest, snapshotSize)

		c.waitForCondition(time.Minute, "the learner replaces the lost witness", func() bool { return !c.isWitness(followers[0], 0) })
		c.RunFor(time.Second)
		expected := leader.node.Witness.GetLedger(0).EncodeSnapshot()
		for _, witness := range c.listWitnesses() {
			c.assertTrue(slices.Equal(witness.node.Witness.GetLedger(0).EncodeSnapshot(), expected), "the ledger of peer %s differs from the leader's", witness)
		}
	})
}
