package simulator

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"custody/internal/core/reactor"
	"custody/internal/core/recovery"
	"custody/internal/protocol"
)

// requestHandoff makes the holder of shard ask the leader once for a handoff, for which it sends no stream. The result is nil until the leader answers.
func (c *cluster) requestHandoff(shard protocol.CopyRef, receiver *host, level protocol.SpreadLevel) *protocol.Message {
	sender, leader, result := c.getHolder(shard.Object), c.getLeader(), new(protocol.Message)
	request := &protocol.GroupRequest{Body: protocol.Operation{Message: &protocol.PrepareHandoff{
		Attempt: protocol.Attempt{Number: 1<<32 + uint64(shard.Object.GetSlot())}, Receiver: receiver.record.ID, Copies: []protocol.CopyRef{shard}, Spread: level,
	}}}
	sender.process.Run(func() {
		reactor.Call(sender.process.Reactor, leader.record.ID, request, operationTimeout, func(response *protocol.GroupResponse, err error) {
			if err == nil {
				*result = response.Body.Message
			}
		})
	})
	return result
}

// chooseFatalReceiver returns a member and the rows of the first stripe, and the holder of a row that does not hold that member.
func (c *cluster) chooseFatalReceiver() (member protocol.CopyRef, rows []protocol.CopyRef, receiver *host) {
	for shard := range c.getStripeTable().IterateShards(c.listStripes()[0]) {
		if ref := shard.Label.GetRef(); !ref.Object.IsParity() {
			member = ref
		} else if rows = append(rows, ref); c.getHolder(ref.Object) != c.getHolder(member.Object) {
			receiver = c.getHolder(ref.Object)
		}
	}
	return member, rows, receiver
}

// requestRowHandoffs has the leader log an unchecked handoff to receiver for each of rows that is on another holder.
func (c *cluster) requestRowHandoffs(rows []protocol.CopyRef, receiver *host) {
	for _, row := range rows {
		if c.getHolder(row.Object) != receiver {
			c.requestHandoff(row, receiver, protocol.SpreadUnchecked)
		}
	}
	c.RunFor(300 * time.Millisecond)
}

func isAppendResponse(_, _ *host, message protocol.Message) bool {
	return hasRaftMessage(message, raftpb.MsgAppResp)
}

// The first leader logs handoffs of all rows to one receiver. The second has not applied those when it admits the handoff of a member to that receiver.
func TestHandoffIsAbortedIfUnappliedEntriesMakeItsReceiverFatal(t *testing.T) {
	t.Parallel()
	for name, isRepeatedAtThirdLeader := range map[string]bool{"second leader answers": false, "third leader answers": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScript(t, repairShape, func(c *cluster) {
				c.freezeFullStripes()
				member, rows, receiver := c.chooseFatalReceiver()
				isPending := func() bool { return c.oracle.groups[0].ledger.GetRecords().FindObject(member.Object).Handoff != 0 }
				c.holdMessages(isAppendResponse)
				c.requestRowHandoffs(rows, receiver)
				c.getLeader().crashPeer(false)
				result := c.requestHandoff(member, receiver, protocol.SpreadTarget)
				c.RunFor(time.Second)
				c.passMessages()
				if isRepeatedAtThirdLeader {
					c.getLeader().crashPeer(false)
					c.waitForCondition(operationTimeout, "the handoff is pending", isPending)
					c.RunFor(300 * time.Millisecond)
					result = c.requestHandoff(member, receiver, protocol.SpreadTarget)
				}
				c.waitForCondition(operationTimeout, "the group answers", func() bool { return *result != nil })
				refusal, isRefused := (*result).(*protocol.HandoffRefusal)
				c.assertTrue(isRefused && len(refusal.Fatal) == 0, "the reply is %+v, expected a refusal after the prepare, which lists no receivers", *result)
				c.waitForCondition(time.Second, "the handoff is aborted", func() bool { return !isPending() })
			})
		})
	}
}

// Rotation continues while a recovery waits for an absent peer, which can take days.
func TestClosedGroupRefusesAFatalReceiver(t *testing.T) {
	t.Parallel()
	runScript(t, repairShape, func(c *cluster) {
		c.freezeFullStripes()
		stripeHolders := c.listShardHolders(c.listStripes()[0])
		absent := c.listHosts(func(h *host) bool { return !c.isWitness(h, 0) && !slices.Contains(stripeHolders, h) })[0]
		absent.crashPeer(false)
		c.destroyWitnesses(c.getLeader())
		c.startRecovery(c.findRunningHost(), recovery.Options{}).runThrough(recovery.StepFinish)
		c.RunFor(5 * time.Second)
		c.assertTrue(c.oracle.groups[0].ledger.GetRecovery().IsClosed(), "the group is open, so the test shows nothing")

		member, rows, receiver := c.chooseFatalReceiver()
		c.requestRowHandoffs(rows, receiver)
		result := c.requestHandoff(member, receiver, protocol.SpreadRemaining)
		c.waitForCondition(operationTimeout, "the group answers", func() bool { return *result != nil })
		refusal, isRefused := (*result).(*protocol.HandoffRefusal)
		c.assertTrue(isRefused && slices.Contains(refusal.Fatal, receiver.record.ID), "the reply is %+v, expected a refusal of peer %s", *result, receiver)
	})
}
