package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"custody/internal/core/routing"
	"custody/internal/protocol"
	"custody/test/testassert"
)

// A process that waits for the CPU answers in bursts.
func TestSnapshotWindowGrowsAlthoughRepliesComeInBursts(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	runLargeLedgerScript(t, func(c *cluster) {
		const burstInterval = 500 * time.Millisecond
		c.Conditions.MaxLatency = time.Millisecond
		leader, followers := c.getRoles()
		var sendTimes []time.Duration
		c.Intercept = func(_, _ protocol.PeerID, envelope protocol.Envelope, deliver func()) bool {
			chunk, isChunk := envelope.Body.Message.(*protocol.SnapshotChunk)
			if !isChunk || chunk.Offset == 0 {
				return false
			}
			sendTimes = append(sendTimes, c.GetNow())
			c.Schedule(burstInterval-c.GetNow()%burstInterval, deliver)
			return true
		}
		followers[0].setState(protocol.PeerLeaving)
		c.assertReplaced(followers[0], leader)
		duration := sendTimes[len(sendTimes)-1] - sendTimes[0]
		c.assertTrue(len(sendTimes) > 100 && duration < 12*burstInterval, "%d chunks took %s, expected over 100 in less than 12 bursts", len(sendTimes), duration)
		followers[0].setState(protocol.PeerActive)
	})
}

func TestRemovedWitnessIsEmptyBeforeAnElectionTimeout(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		c.Conditions.MaxLatency = time.Millisecond
		_, followers := c.getRoles()
		followers[0].setState(protocol.PeerDanger)
		c.assertTrue(c.RunUntil(time.Minute, func() bool { return !c.isWitness(followers[0], 0) }), "the witness in danger was not removed")
		c.waitForCondition(time.Second, "the removed witness has no replica", followers[0].node.Witness.IsEmpty)
		followers[0].setState(protocol.PeerActive)
	})
}

func TestSlowRepliesSpreadAnEvacuationWithinItsLimit(t *testing.T) {
	t.Parallel()
	const holderCount, fairLoad = 3, 3400
	for _, test := range []struct {
		state                            protocol.PeerState
		replyDelay, minPeriod, maxPeriod time.Duration
	}{
		{protocol.PeerLeaving, 0, 2 * time.Second, 7 * time.Second},
		{protocol.PeerLeaving, 700 * time.Millisecond, 7 * time.Second, 11 * time.Second},
		// Danger is not paced, so its maxPeriod is the minPeriod of the other states.
		{protocol.PeerDanger, 0, 0, 2 * time.Second},
		{protocol.PeerDanger, 700 * time.Millisecond, 0, 7 * time.Second},
	} {
		t.Run(fmt.Sprint(test.state, " ", test.replyDelay), func(t *testing.T) {
			t.Parallel()
			size := shape{peerCount: 3 + holderCount, groupCount: 1, witnessCount: 3, objectCount: holderCount * fairLoad, clientCount: 1, epoch: time.Hour}
			runScript(t, size, func(c *cluster) {
				c.setRotationPaused(true)
				for objects := range slices.Chunk(c.objects, protocol.MaxBatchCount) {
					c.runOperations(1, func(cl *client, _ int, done func()) { cl.storeObjects(objects, 1, false, done) })
				}
				c.Conditions.MaxLatency = time.Millisecond
				holder := c.findFullestHolder()
				copyCount, startedAt, lastStartAt := holder.node.Holder.GetStatus().CopyCount, c.GetNow(), c.GetNow()
				c.Intercept = func(from, to protocol.PeerID, envelope protocol.Envelope, deliver func()) bool {
					if _, isOffer := envelope.Body.Message.(*protocol.Offer); isOffer && from == holder.record.ID {
						lastStartAt = c.GetNow()
					}
					isDelayed := envelope.IsReply && to == holder.record.ID
					if isDelayed {
						c.Schedule(test.replyDelay, deliver)
					}
					return isDelayed
				}
				holder.setState(test.state)
				c.waitForCondition(time.Minute, "the holder is empty", holder.node.Holder.IsEmpty)
				period := (lastStartAt - startedAt) * fairLoad / time.Duration(copyCount)
				c.assertTrue(period >= test.minPeriod && period <= test.maxPeriod,
					"the handoffs of %d objects started over %s, expected %s to %s", fairLoad, period, test.minPeriod, test.maxPeriod)
			})
		})
	}
}

func TestReadWithoutAConnectedMajorityAsksOnlyTheLeader(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		c.RunFor(time.Minute)
		holder := c.getHolder(c.objects[0])
		leader, followers := c.getRoles()
		disconnectFollowers := func() {
			for _, follower := range followers {
				holder.process.CloseConnection(follower.process)
			}
		}
		var asked []*host
		c.holdMessages(func(from, to *host, message protocol.Message) bool {
			if from == holder && isGroupRequest[protocol.Message](from, to, message) {
				asked = append(asked, to)
			}
			return false
		})
		serveRead := func() {
			var reply readReply
			disconnectFollowers()
			holder.process.Run(func() { holder.serveRead(c.objects[0], func(actual readReply) { reply = actual }) })
			c.assertTrue(c.RunUntil(time.Second, func() bool { return reply.header != nil }), "the reply after 1s is %+v, expected the copy", reply)
		}
		serveRead()
		c.assertTrue(slices.Equal(asked, []*host{leader}), "the holder asked %v, expected only leader %s", asked, leader)
		leader.process.Pause()
		serveRead()
	})
}

func TestLeaderlessWitnessDoesNotHideASuspectMajority(t *testing.T) {
	size := spareShape
	size.peerCount = 100
	runPausedScript(t, size, func(c *cluster) {
		c.RunFor(time.Minute)
		holder := c.getHolder(c.objects[0])
		_, followers := c.getRoles()
		isolated, witnesses := followers[0], c.listWitnesses()
		c.holdMessages(func(from, to *host, _ protocol.Message) bool {
			return from == isolated && slices.Contains(witnesses, to) || to == isolated && slices.Contains(witnesses, from)
		})
		c.RunFor(8 * time.Second)
		holder.process.Run(func() {
			for _, witness := range witnesses {
				if witness != isolated { // The state after one failed dial.
					holder.process.CloseConnection(witness.process)
					holder.process.Reactor.MarkSuspect(witness.record.ID)
				}
			}
		})
		startedAt := c.GetNow()
		router, isDone := routing.New(holder.process.Reactor, holder.table), false
		holder.process.Run(func() {
			routing.Call(router, 0, &protocol.CheckCopies{}, time.Minute, func(*protocol.CopyStatuses, error) { isDone = true })
		})
		c.waitForCondition(2*time.Minute, "the call has ended", func() bool { return isDone })
		duration := c.GetNow() - startedAt
		c.assertTrue(duration <= 3*time.Second, "the call took %s, expected at most 3s", duration)
	})
}
