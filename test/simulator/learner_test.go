package simulator

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
	"custody/test/testassert"
)

func (c *cluster) waitForLearner() *host {
	index, group := -1, c.oracle.groups[0]
	c.assertTrue(c.RunUntil(time.Minute, func() bool {
		index = slices.IndexFunc(group.route.Members, func(member protocol.Member) bool { return member.IsLearner })
		return index >= 0
	}), "expected that the group adds a learner")
	return c.hostsByID[group.route.Members[index].Peer]
}

func TestResponsiveLearnerThatNeverCatchesUpIsReplaced(t *testing.T) {
	t.Parallel()
	for name, isDropped := range map[string]func(protocol.Message) bool{
		"every snapshot fails at its end": func(message protocol.Message) bool {
			chunk, isChunk := message.(*protocol.SnapshotChunk)
			return isChunk && chunk.IsLast
		},
		"no append is acknowledged": func(message protocol.Message) bool { return hasRaftMessage(message, raftpb.MsgAppResp) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runLargeLedgerScript(t, func(c *cluster) {
				leader, followers := c.getRoles()
				followers[0].destroyHost()
				stalled := c.waitForLearner()
				c.holdMessages(func(from, to *host, message protocol.Message) bool {
					return (from == stalled || to == stalled) && isDropped(message)
				})
				c.assertReplaced(followers[0], leader)
				c.assertTrue(!c.isWitness(stalled, 0), "stalled learner %s is still a member", stalled)
			})
		})
	}
}

func TestLearnerWithASlowSnapshotIsPromoted(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	runLargeLedgerScript(t, func(c *cluster) {
		const chunkInterval = 500 * time.Millisecond
		leader, followers := c.getRoles()
		var deliveryTime time.Duration
		c.Intercept = func(_, _ protocol.PeerID, envelope protocol.Envelope, deliver func()) bool {
			_, isChunk := envelope.Body.Message.(*protocol.SnapshotChunk)
			if isChunk {
				deliveryTime = max(deliveryTime, c.GetNow()) + chunkInterval
				c.Schedule(deliveryTime-c.GetNow(), deliver)
			}
			return isChunk
		}
		followers[0].destroyHost()
		learner := c.waitForLearner()
		addedAt := c.GetNow()
		c.waitForCondition(10*time.Minute, "the learner is promoted", func() bool {
			c.assertTrue(c.isWitness(learner, 0), "learner %s was removed during its snapshot", learner)
			return !c.isWitness(followers[0], 0)
		})
		c.assertTrue(c.GetNow()-addedAt > time.Minute, "the snapshot took %s, expected more than a minute", c.GetNow()-addedAt)
		c.assertReplaced(followers[0], leader)
	})
}

// sendPrepares sends a PrepareHandoff for each attempt number while no entry can commit, and returns the number of new entries.
func (c *cluster) sendPrepares(leader *host, attemptNumbers ...uint64) (entryCount uint64) {
	intercept, sender := c.Intercept, c.getHolder(c.objects[0])
	c.dropMessages(func(_, _ *host, message protocol.Message) bool { return hasRaftMessage(message, raftpb.MsgApp) })
	initialIndex := leader.node.Witness.GetReplicaState(0).LastIndex
	sender.process.Run(func() {
		for _, number := range attemptNumbers {
			command := &protocol.PrepareHandoff{
				Attempt: protocol.Attempt{Number: number}, Receiver: leader.record.ID, Copies: []protocol.CopyRef{{Object: c.objects[0], Transfer: 1, Version: 1}},
			}
			reactor.Call(sender.process.Reactor, leader.record.ID, &protocol.GroupRequest{Body: protocol.Operation{Message: command}},
				5*time.Second, func(*protocol.GroupResponse, error) {})
		}
	})
	c.RunFor(500 * time.Millisecond)
	entryCount = leader.node.Witness.GetReplicaState(0).LastIndex - initialIndex
	c.Intercept = intercept
	c.RunFor(2 * time.Second)
	return entryCount
}

func TestRepeatedCommandSharesOneLogEntry(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		leader, _ := c.getRoles()
		c.passMessages()
		entryCount := c.sendPrepares(leader, 1, 1, 2, 1, 2)
		c.assertTrue(entryCount == 2, "two distinct commands have %d entries, expected 2", entryCount)
	})
}

func TestLeaderAdmitsFewTransfersWhileALearnerCatchesUp(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		attemptNumbers := []uint64{1, 2, 3, 4, 5, 6, 7, 8}
		leader, followers := c.getRoles()
		c.holdMessages(func(from, _ *host, message protocol.Message) bool {
			return !slices.Contains(followers, from) && hasRaftMessage(message, raftpb.MsgAppResp)
		})
		followers[0].destroyHost()
		c.waitForLearner()
		c.RunFor(2 * time.Second)
		entryCount := c.sendPrepares(leader, attemptNumbers...)
		c.assertTrue(entryCount == 4, "%d transfers were admitted beside a slow learner, expected 4", entryCount)
		c.passMessages()
		c.assertReplaced(followers[0], leader)
		entryCount = c.sendPrepares(leader, attemptNumbers...)
		c.assertTrue(entryCount == 8, "%d transfers were admitted after the repair, expected 8", entryCount)
	})
}

func TestDistantLearnerIsPromotedBesideManyDeletes(t *testing.T) {
	t.Parallel()
	runScript(t, spareShape, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		c.waitForTrustedReplicas()
		leader, followers := c.getRoles()
		c.Intercept = func(from, _ protocol.PeerID, envelope protocol.Envelope, deliver func()) bool {
			isDistant := from != leader.record.ID && !slices.Contains(followers, c.hostsByID[from]) && hasRaftMessage(envelope.Body.Message)
			if isDistant {
				c.Schedule(300*time.Millisecond, deliver)
			}
			return isDistant
		}
		followers[0].setState(protocol.PeerLeaving)
		cl := c.clients[0]
		for index := 0; c.isWitness(followers[0], 0); index++ {
			c.assertTrue(index < 5000, "the witness is not replaced after 10 s")
			token := protocol.WriteToken{Request: protocol.RequestID{1, byte(index), byte(index >> 8)}, Since: leader.node.Witness.GetLedger(0).GetApplied()}
			deletion := &protocol.Delete{Token: token, Object: protocol.ObjectID{15: 0xff}}
			cl.process.Run(func() {
				callGroup(cl, deletion.Object, deletion, c.GetNow()+time.Second, func(protocol.Message, error) {})
			})
			c.RunFor(2 * time.Millisecond)
		}
	})
}

func TestUncommittedDeletesTakeNoSlotFromTransfers(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		leader, followers := c.getRoles()
		isFromLearner := func(from, _ *host, message protocol.Message) bool {
			return !slices.Contains(followers, from) && hasRaftMessage(message, raftpb.MsgAppResp)
		}
		c.dropMessages(isFromLearner)
		followers[0].destroyHost()
		c.waitForLearner()
		c.RunFor(2 * time.Second)
		c.dropMessages(func(_, _ *host, message protocol.Message) bool { return hasRaftMessage(message, raftpb.MsgAppResp) })
		cl, applied := c.clients[0], leader.node.Witness.GetLedger(0).GetApplied()
		for index := range byte(8) {
			deletion := &protocol.Delete{Token: protocol.WriteToken{Request: protocol.RequestID{1, index}, Since: applied}, Object: protocol.ObjectID{15: 0xff}}
			cl.process.Run(func() {
				callGroup(cl, deletion.Object, deletion, c.GetNow()+time.Second, func(protocol.Message, error) {})
			})
		}
		c.RunFor(500 * time.Millisecond)
		entryCount := c.sendPrepares(leader, 1, 2, 3, 4, 5)
		c.assertTrue(entryCount == 4, "%d transfers were admitted beside deletes and a slow learner, expected 4", entryCount)
	})
}
