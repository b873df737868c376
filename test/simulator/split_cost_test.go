package simulator

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"custody/internal/protocol"
	"custody/test/testassert"
)

// countMessages returns a counter of the selected messages from now on. It replaces any filter.
func (c *cluster) countMessages(isCounted messageFilter) *int {
	count := 0
	c.holdMessages(func(from, to *host, message protocol.Message) bool {
		if isCounted(from, to, message) {
			count++
		}
		return false
	})
	return &count
}

func TestHolderDoesNotPollAGroupWithoutMajority(t *testing.T) {
	t.Parallel()
	runScript(t, spareShape, func(c *cluster) {
		c.setRotationPaused(true)
		c.loadObjects(smallObjectSize)
		_, followers := c.getRoles()
		holder := c.getHolder(c.objects[0])
		removeCut := c.isolateHosts(holder, followers[0])
		holder.process.Run(func() { holder.node.SetState(protocol.PeerDanger) })
		c.RunFor(12 * time.Second)
		requestCount := c.countMessages(func(from, to *host, message protocol.Message) bool {
			return from == holder && to == followers[0] && isGroupRequest[protocol.Message](from, to, message)
		})
		c.RunFor(15 * time.Second)
		c.assertTrue(*requestCount <= 3, "the witness got %d requests in 15s, expected at most 3", *requestCount)
		removeCut()
		c.waitForCondition(8*time.Second, "the holder is empty", holder.node.IsEmpty)
	})
}

func TestSplitPostponesRepairsButALastingLossDoesNot(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	size := shape{peerCount: 60, groupCount: 200, witnessCount: 5, objectCount: 1, clientCount: 1, epoch: 10 * time.Minute}
	runScript(t, size, func(c *cluster) {
		c.RunFor(10 * time.Second)
		lost := c.hosts[size.peerCount*6/10:]
		countRepairableGroups := func() (count int) {
			for _, group := range c.archive.ListGroupIDs() {
				lostCount := len(c.listHosts(func(h *host) bool { return slices.Contains(lost, h) && c.isWitness(h, group) }))
				if lostCount == 1 || lostCount == 2 {
					count++
				}
			}
			return count
		}
		for _, h := range lost {
			h.crashPeer(true)
		}
		initialCount := countRepairableGroups()
		c.RunFor(50 * time.Second)
		count := countRepairableGroups()
		c.assertTrue(count > initialCount/3, "%d of %d groups await their repair after 50s, expected over a third", count, initialCount)
		c.waitForCondition(70*time.Second, "every group with a majority is repaired", func() bool { return countRepairableGroups() == 0 })
	})
}

func TestReturningFollowerGetsItsEntriesOnce(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		leader, followers := c.getRoles()
		isAppend := func(from, to *host, message protocol.Message) bool {
			return from == leader && to == followers[0] && hasRaftMessage(message, raftpb.MsgApp)
		}
		deliverHeld := c.holdMessages(func(from, to *host, message protocol.Message) bool {
			return from == leader && to == followers[0] && hasRaftMessage(message)
		})
		c.dropMessages(isAppend)
		c.assertResult(c.storeFirstObject(), resultOK)
		c.RunFor(10 * time.Second)
		appendCount := 0
		c.holdMessages(func(from, to *host, message protocol.Message) bool {
			hasEntries := isAppend(from, to, message) && slices.ContainsFunc(message.(*protocol.RaftBatch).Packets, func(packet protocol.RaftPacket) bool {
				return len(decodeRaftMessage(packet).GetEntries()) > 0
			})
			if hasEntries {
				appendCount++
			}
			return hasEntries
		})
		c.assertTrue(c.RunUntil(5*time.Second, func() bool { return appendCount > 0 }), "the leader sent no entry")
		deliverHeld()
		c.RunFor(time.Second)
		c.assertTrue(appendCount <= 4, "the leader sent the entries %d times in 1s, expected at most 4", appendCount)
	})
}

func TestLargeOrderReachesEachPeerAboutOnce(t *testing.T) {
	t.Parallel()
	size := shape{peerCount: 60, groupCount: 1, witnessCount: 5, objectCount: 1, clientCount: 1, epoch: 10 * time.Minute}
	runScript(t, size, func(c *cluster) {
		c.RunFor(time.Minute)
		order := protocol.Order{Kind: protocol.OrderAlert}
		for range 2000 {
			order.Peers = append(order.Peers, protocol.PeerID(c.Random.Uint64()))
		}
		pushCount := c.countMessages(func(_, _ *host, message protocol.Message) bool {
			entries, isPush := message.(*protocol.DirectoryEntries)
			return isPush && len(entries.Orders) > 0
		})
		c.issueOrder(order)
		c.RunFor(2 * time.Second)
		c.assertTrue(len(c.listHosts(func(h *host) bool { return !h.table.Peers.IsAlerted(order.Peers[0]) })) == 0, "a peer lacks the order after 2s")
		c.assertTrue(*pushCount <= 3*size.peerCount, "%d peers got %d copies of the order, expected at most 3 each", size.peerCount, *pushCount)
	})
}

func TestLeaderThatReadsEveryMessageLateKeepsItsTerm(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		leader, _ := c.getRoles()
		delay := 1500 * time.Millisecond
		c.Intercept = func(_, to protocol.PeerID, _ protocol.Envelope, deliver func()) bool {
			if to == leader.record.ID {
				c.Schedule(delay, deliver)
			}
			return to == leader.record.ID
		}
		c.RunFor(2 * time.Minute)
		delay = 7 * time.Second
		c.assertTrue(!c.RunUntil(15*time.Second, func() bool { return !isLeader(leader) }), "the leader stepped down")
	})
}

// The holder regains its path to the majority of group 0, but the witness that holds its request does not. Group 1 stays down.
func TestUnreachableGroupDoesNotPreventTheDialsOfAnother(t *testing.T) {
	t.Parallel()
	runScript(t, shape{peerCount: 16, groupCount: 2, witnessCount: 5, objectCount: 100, clientCount: 1, epoch: time.Minute}, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		countObjects := func(h *host, group protocol.GroupID) (count int) {
			for _, object := range c.objects {
				if c.getGroup(object) == group && c.getHolder(object) == h {
					count++
				}
			}
			return count
		}
		hasBothGroups := func(h *host) bool { return countObjects(h, 0) > 0 && countObjects(h, 1) > 0 }
		for len(c.listHosts(hasBothGroups)) == 0 {
			c.RunFor(time.Second)
		}
		c.setRotationPaused(true)
		c.RunFor(time.Second)
		holder := c.listHosts(hasBothGroups)[0]
		witness := c.listHosts(func(h *host) bool { return c.isWitness(h, 0) && !c.isWitness(h, 1) && !isLeader(h) })[0]
		for _, h := range c.listHosts(func(h *host) bool { return c.isWitness(h, 1) }) {
			h.crashPeer(true)
		}
		removeCut := c.isolateHosts(holder, witness)
		for _, h := range c.listHosts(func(h *host) bool { return h != holder && h != witness }) {
			holder.process.CloseConnection(h.process)
		}
		holder.setState(protocol.PeerDanger)
		c.RunFor(20 * time.Second)
		c.addCut(func(from, to protocol.PeerID) bool {
			return (from == witness.record.ID || to == witness.record.ID) && from != holder.record.ID && to != holder.record.ID
		})
		// In a large archive, gossip and lease checks do not connect a holder to its witnesses.
		hasDialled := false
		c.holdMessages(func(from, to *host, message protocol.Message) bool {
			for _, other := range []*host{from, to} {
				if (from == holder || to == holder) && other != nil && other != witness && c.isWitness(other, 0) {
					if hasDialled = hasDialled || from == holder && isGroupRequest[protocol.Message](from, to, message); !hasDialled {
						holder.process.CloseConnection(other.process)
					}
				}
			}
			return false
		})
		// The replacement of the isolated witness is postponed, as after a mass failure.
		c.dropMessages(func(_, _ *host, message protocol.Message) bool {
			_, isCreation := message.(*protocol.CreateReplica)
			return isCreation
		})
		removeCut()
		c.waitForCondition(30*time.Second, "the objects of group 0 have left", func() bool { return countObjects(holder, 0) == 0 })
	})
}
