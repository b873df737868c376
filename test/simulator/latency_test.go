package simulator

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

func TestLeaderAnswersWhileItsOwnWriteIsInProgress(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		leader, _ := c.getRoles()
		usualWriteTime := leader.disk.maxWriteTime
		leader.disk.maxWriteTime = 80 * time.Second
		c.proposeEntry(leader)
		leader.disk.maxWriteTime = usualWriteTime
		c.assertFirstObjectIs(c.assertResult(c.storeFirstObject(), resultOK).value)
		c.assertTrue(isLeader(leader) && len(leader.disk.writes) == 1, "the store and the read waited for the leader's write or for an election")
	})
}

func TestSenderWipesWithoutTheReceiversReply(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		sender := c.getHolder(c.objects[0])
		c.setRotationPaused(false)
		receiver := c.waitForStep(stepCommitSent)
		receiver.process.Pause()
		c.waitForCondition(2*time.Second, "the sender has wiped its copy", func() bool { return len(sender.disk.copies) == 0 })
	})
}

func TestForwardedRequestFailsWhenTheLeaderChanges(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		leader, followers := c.getRoles()
		leader.process.Pause()
		c.RunFor(time.Second)
		cl, isAnswered := c.clients[0], false
		request := &protocol.GroupRequest{Body: protocol.Operation{Message: &protocol.ConfirmRead{Object: c.objects[0]}}}
		cl.process.Run(func() {
			reactor.Call(cl.process.Reactor, followers[0].record.ID, request, time.Minute, func(*protocol.GroupResponse, error) { isAnswered = true })
		})
		c.waitForCondition(time.Minute, "a follower leads", func() bool { return slices.ContainsFunc(followers, isLeader) })
		c.waitForCondition(500*time.Millisecond, "the forwarded request is answered", func() bool { return isAnswered })
	})
}

func TestCallIsAnsweredSoonAfterAnUnresponsiveLeaderIsReplaced(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		leader, followers := c.getRoles()
		c.readFirstObject()
		leader.process.Pause()
		cl, isAnswered := c.clients[0], false
		cl.process.Run(func() {
			callGroup(cl, c.objects[0], &protocol.ConfirmRead{Object: c.objects[0]}, c.GetNow()+time.Minute, func(_ *protocol.Location, err error) {
				isAnswered = err == nil
			})
		})
		c.waitForCondition(time.Minute, "a follower leads", func() bool { return slices.ContainsFunc(followers, isLeader) })
		c.waitForCondition(300*time.Millisecond, "the call is answered", func() bool { return isAnswered })
	})
}

func TestFailedElectionIsRetriedBeforeTheElectionTimeout(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		leader, followers := c.getRoles()
		c.holdMessages(func(_, _ *host, message protocol.Message) bool { return hasRaftMessage(message, raftpb.MsgVoteResp) })
		leader.crashPeer(true)
		c.RunFor(600 * time.Millisecond)
		c.passMessages()
		c.waitForCondition(1700*time.Millisecond, "a follower leads", func() bool { return slices.ContainsFunc(followers, isLeader) })
	})
}

func TestReceiverSendsItsCommitStraightToTheLeader(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		c.holdMessages(func(from, to *host, message protocol.Message) bool {
			c.assertTrue(!isGroupRequest[*protocol.Commit](from, to, message) || isLeader(to), "a Commit went to a follower")
			return false
		})
		c.setRotationPaused(false)
		c.RunFor(3 * spareShape.epoch)
	})
}

func TestReadOutlastsASlowPingThroughARelay(t *testing.T) {
	t.Parallel()
	runScript(t, spareShape, func(c *cluster) {
		const delay = 2500 * time.Millisecond
		c.setRotationPaused(true)
		c.loadObjects(smallObjectSize)
		_, relays := c.getRoles()
		holder := c.getHolder(c.objects[0])
		holder.attachToRelays(relays[0], relays[1])
		c.RunFor(time.Minute)
		holder.process.Pause()
		c.Schedule(delay, holder.process.Resume)
		c.holdMessages(func(from, to *host, message protocol.Message) bool {
			isConfirmation := isGroupRequest[*protocol.ReadReplica](from, to, message) || isGroupRequest[*protocol.ConfirmRead](from, to, message)
			c.assertTrue(from != nil || !isConfirmation, "the client cancelled a read whose reply took %s", delay)
			return false
		})
		c.assertFirstObjectIs(1)
	})
}
