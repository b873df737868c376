package simulator

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"custody/internal/protocol"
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
