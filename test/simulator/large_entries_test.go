package simulator

import (
	"errors"
	"slices"
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/testassert"
)

// limitRaftUplink gives each follower an equal share of rate, in bytes per second, for the Raft messages of leader.
func (c *cluster) limitRaftUplink(leader *host, rate int) {
	idleAt := map[protocol.PeerID]time.Duration{}
	c.Intercept = func(from, to protocol.PeerID, envelope protocol.Envelope, deliver func()) bool {
		batch, isRaft := envelope.Body.Message.(*protocol.RaftBatch)
		if !isRaft || from != leader.record.ID {
			return false
		}
		idleAt[to] = max(idleAt[to], c.GetNow()) + time.Duration(len(protocol.Encode(batch))*(c.witnessCount-1))*time.Second/time.Duration(rate)
		c.Schedule(idleAt[to]-c.GetNow(), deliver)
		return true
	}
}

// runWithSlowLeader runs script beside a leader with 1 Mbit/s.
func runWithSlowLeader(t *testing.T, script func(c *cluster, leader *host)) {
	t.Helper()
	runScript(t, getRecoveryShape(), func(c *cluster) {
		c.assertResult(c.readFirstObject(), resultNotFound)
		leader := c.getLeader()
		term := leader.node.Witness.GetReplicaState(0).Term
		c.limitRaftUplink(leader, 1e6/8)
		c.RunFor(time.Minute)
		script(c, leader)
		c.RunFor(time.Minute)
		c.assertTrue(leader.node.Witness.GetReplicaState(0).Term == term, "the leader of term %d is deposed", term)
	})
}

// prepareLargeBatches sends leader the PrepareStore of batchCount full batches. A further call repeats the same attempts.
func (c *cluster) prepareLargeBatches(leader *host, batchCount byte) {
	process := c.clients[0].process
	for batchIndex := range batchCount {
		command := &protocol.PrepareStore{Token: protocol.WriteToken{Request: protocol.RequestID{1, batchIndex}}}
		for index := range byte(11) {
			item := protocol.StoreItem{Object: protocol.ObjectID{14: batchIndex, 15: index}, Name: []byte("name"), Attributes: make([]byte, protocol.MaxAttributesSize)}
			command.Items = append(command.Items, item)
		}
		process.Run(func() {
			process.Reactor.Notify(leader.record.ID, &protocol.GroupRequest{Body: protocol.Operation{Message: command}})
		})
	}
}

func TestLargeEntriesKeepALeaderOnASlowUplink(t *testing.T) {
	t.Parallel()
	runWithSlowLeader(t, func(c *cluster, leader *host) { c.prepareLargeBatches(leader, 8) })
}

func TestRepeatedLargeStoreHasOneEntry(t *testing.T) {
	t.Parallel()
	runWithSlowLeader(t, func(c *cluster, leader *host) {
		initialIndex := leader.node.Witness.GetReplicaState(0).LastIndex
		for range 8 { // The entry commits after about half of them.
			c.prepareLargeBatches(leader, 1)
			c.RunFor(time.Second)
		}
		entryCount := leader.node.Witness.GetReplicaState(0).LastIndex - initialIndex
		c.assertTrue(entryCount == 1, "the log has grown by %d entries, expected 1", entryCount)
	})
}

func TestKnownIssueLargeEntriesStarveWritesOnASlowUplink(t *testing.T) {
	t.Parallel()
	var violation error
	runWithSlowLeader(t, func(c *cluster, leader *host) {
		c.prepareLargeBatches(leader, 16)
		c.RunFor(time.Second)
		if c.storeFirstObject().result != resultOK {
			violation = errors.New("a store has failed behind the large entries of others")
		}
	})
	testassert.ExpectKnownIssue(t, violation)
}

func TestLeaderThatFailsDuringALargeBatchIsReplaced(t *testing.T) {
	t.Parallel()
	runPausedScript(t, minimalShape, func(c *cluster) {
		leader, followers := c.getRoles()
		for _, h := range followers {
			leader.process.Run(func() { leader.process.Reactor.Notify(h.record.ID, &protocol.RaftBatch{NextBatchDelay: time.Hour}) })
		}
		c.dropMessages(func(from, _ *host, message protocol.Message) bool {
			batch, isRaft := message.(*protocol.RaftBatch)
			return from == leader && (!isRaft || batch.NextBatchDelay == 0)
		})
		c.waitForCondition(25*time.Second, "a follower leads", func() bool { return slices.ContainsFunc(followers, isLeader) })
	})
}
