package simulator

import (
	"cmp"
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

func TestKnownIssueLargeEntriesDeposeALeaderOnASlowUplink(t *testing.T) {
	t.Parallel()
	var violation error
	runScript(t, getRecoveryShape(), func(c *cluster) {
		c.assertResult(c.readFirstObject(), resultNotFound)
		leader, process := c.getLeader(), c.clients[0].process
		term := leader.node.Witness.GetReplicaState(0).Term
		c.limitRaftUplink(leader, 1e6/8)
		c.RunFor(time.Minute)
		checkTerm := func() {
			c.assertTrue(leader.node.Witness.GetReplicaState(0).Term == term, "the leader of term %d is deposed", term)
		}
		checkTerm()
		for batchIndex := range byte(8) {
			command := &protocol.PrepareStore{Token: protocol.WriteToken{Request: protocol.RequestID{1, batchIndex}}}
			for index := range byte(11) {
				item := protocol.StoreItem{Object: protocol.ObjectID{14: batchIndex, 15: index}, Name: []byte("name"), Attributes: make([]byte, protocol.MaxAttributesSize)}
				command.Items = append(command.Items, item)
			}
			process.Run(func() {
				process.Reactor.Notify(leader.record.ID, &protocol.GroupRequest{Body: protocol.Operation{Message: command}})
			})
		}
		c.RunFor(time.Minute)
		violation = cmp.Or(violation, catchViolation("is deposed", checkTerm))
	})
	testassert.ExpectKnownIssue(t, violation)
}
