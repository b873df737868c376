package simulator

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/testassert"
)

func getAllocatedByteCount() int {
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int(statistics.TotalAlloc)
}

// runLargeLedgerScript runs script on a group whose snapshot has several chunks.
func runLargeLedgerScript(t *testing.T, script func(*cluster)) {
	t.Helper()
	size := shape{peerCount: 9, groupCount: 1, witnessCount: 5, objectCount: 20 * protocol.MaxBatchCount, clientCount: 1, epoch: time.Hour}
	runScript(t, size, func(c *cluster) {
		c.setRotationPaused(true)
		for objects := range slices.Chunk(c.objects, protocol.MaxBatchCount) {
			c.runOperations(1, func(cl *client, _ int, done func()) { cl.storeObjects(objects, 1, false, done) })
		}
		script(c)
	})
}

// assertReplaced waits until a witness is replaced, and expects every ledger to equal the leader's.
func (c *cluster) assertReplaced(lost, leader *host) {
	c.waitForCondition(time.Minute, "the learner replaces the lost witness", func() bool { return !c.isWitness(lost, 0) })
	c.RunFor(time.Second)
	expected := leader.node.Witness.GetLedger(0).EncodeSnapshot()
	for _, witness := range c.listWitnesses() {
		c.assertTrue(slices.Equal(witness.node.Witness.GetLedger(0).EncodeSnapshot(), expected), "the ledger of peer %s differs from the leader's", witness)
	}
}

// A simulated event takes no time, so the bytes that it allocates stand for how long it blocks the leader's heartbeats.
// The test is not parallel, because it measures the allocations of the whole process.
func TestLeaderEncodesALargeSnapshotOverSeveralEvents(t *testing.T) {
	runLargeLedgerScript(t, func(c *cluster) {
		leader, followers := c.getRoles()
		// The oracle's own encoding of the ledger must not fall into the measurement.
		for leader.node.Witness.GetLedger(0).GetApplied()%stateCheckInterval != 0 {
			c.proposeEntry(leader)
		}
		snapshotSize, isSent := len(leader.node.Witness.GetLedger(0).EncodeSnapshot()), false
		c.holdMessages(func(_, _ *host, message protocol.Message) bool {
			chunk, isChunk := message.(*protocol.SnapshotChunk)
			isSent = isSent || isChunk && chunk.IsLast
			return false
		})
		followers[0].destroyHost()
		hasLearner := c.RunUntil(time.Minute, func() bool { return len(c.oracle.groups[0].route.Members) > c.witnessCount })
		c.assertTrue(hasLearner && !isSent, "expected a learner that waits for its snapshot")

		largest, previous := 0, getAllocatedByteCount()
		c.RunUntil(time.Minute, func() bool {
			current := getAllocatedByteCount()
			largest, previous = max(largest, current-previous), current
			return isSent
		})
		c.assertTrue(isSent && largest < snapshotSize/2, "one event allocated %d bytes for a snapshot of %d bytes", largest, snapshotSize)
		c.assertReplaced(followers[0], leader)
	})
}

// A lookup during the encoding moves a record forward, so two snapshots of one index can differ.
func TestDelayedChunkDoesNotCompleteAnotherSnapshotOfItsIndex(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	runLargeLedgerScript(t, func(c *cluster) {
		leader, followers := c.getRoles()
		var lastChunks []protocol.SnapshotChunk
		var deliverFirst func()
		var firstPosition protocol.Position
		isCompared := false
		c.Intercept = func(_, _ protocol.PeerID, envelope protocol.Envelope, deliver func()) bool {
			if _, isOffer := envelope.Body.Message.(*protocol.Offer); (isOffer || isMonitorSave(nil, nil, envelope.Body.Message)) && !isCompared {
				return true // The learner's handoffs would advance the index, and so would its replacement as a monitor.
			}
			chunk, isChunk := envelope.Body.Message.(*protocol.SnapshotChunk)
			c.assertTrue(!isChunk || chunk.Offset > 0 || len(lastChunks) < 2, "the delayed chunk made the second snapshot fail")
			if !isChunk || !chunk.IsLast || len(lastChunks) == 2 {
				return false
			}
			if lastChunks = append(lastChunks, *chunk); len(lastChunks) == 1 {
				deliverFirst, firstPosition = deliver, c.oracle.groups[0].position
			} else {
				deliverFirst()
				c.Schedule(time.Second, deliver)
			}
			return true
		}
		followers[0].destroyHost()
		highest := slices.MaxFunc(c.objects, func(left, right protocol.ObjectID) int { return slices.Compare(left[:], right[:]) })
		c.RunUntil(time.Minute, func() bool {
			_, err := leader.node.Witness.GetLedger(0).GetRecord(highest)
			return err != nil || len(lastChunks) == 1
		})
		c.waitForCondition(time.Minute, "the leader sends a second snapshot", func() bool { return len(lastChunks) == 2 })
		first, second := lastChunks[0], lastChunks[1]
		c.assertTrue(firstPosition == c.oracle.groups[0].position && first.Offset == second.Offset && !slices.Equal(first.Data, second.Data),
			"the last chunks have the positions %d and %d and the offsets %d and %d, expected that only their data differ",
			firstPosition, c.oracle.groups[0].position, first.Offset, second.Offset)
		isCompared = true
		c.assertReplaced(followers[0], leader)
	})
}

func TestKnownIssueNewLeaderRestartsASnapshot(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	var violation error
	runLargeLedgerScript(t, func(c *cluster) {
		leader, followers := c.getRoles()
		var sentOffset int64
		c.holdMessages(func(from, _ *host, message protocol.Message) bool {
			if chunk, isChunk := message.(*protocol.SnapshotChunk); isChunk && from == leader {
				sentOffset = int64(chunk.Offset)
			} else if isChunk && chunk.Offset == 0 {
				violation = fmt.Errorf("the new leader starts at offset 0, expected about %d", sentOffset)
			}
			return false
		})
		followers[0].setState(protocol.PeerLeaving)
		c.assertTrue(c.RunUntil(time.Minute, func() bool { return sentOffset > 200_000 }), "the leader has sent %d bytes of a snapshot", sentOffset)
		leader.crashPeer(false)
		c.RunFor(20 * time.Second)
	})
	testassert.ExpectKnownIssue(t, violation)
}
