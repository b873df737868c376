package simulator

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"custody/internal/core/holder"
	clientcore "custody/internal/core/operation"
	"custody/internal/protocol"
)

func isRecheck(_, _ *host, message protocol.Message) bool {
	_, isNotice := message.(*protocol.Recheck)
	return isNotice
}

// assertNotServed also lets the oracle check any copy that leaves the host.
func (c *cluster) assertNotServed(former *host) {
	var reply readReply
	c.RunFor(time.Millisecond)
	former.process.Run(func() { former.serveRead(c.objects[0], func(actual readReply) { reply = actual }) })
	c.RunFor(10 * time.Second)
	c.assertTrue(reply.err != nil || reply.header != nil && reply.header.Location.Holder != former.record.ID,
		"the former holder replied %+v, expected a refusal or a redirect", reply)
}

func (c *cluster) assertReadTakesAtMost(limit time.Duration) (duration time.Duration) {
	startedAt := c.GetNow()
	c.assertResult(c.readFirstObject(), resultOK)
	duration = c.GetNow() - startedAt
	c.assertTrue(duration <= limit, "the read took %s, expected at most %s", duration, limit)
	return duration
}

func TestReadsDoNotWaitForAFrozenLeader(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		c.Conditions.MaxLatency = 80 * time.Millisecond
		c.readFirstObject()
		leader, followers := c.getRoles()
		leader.process.Pause()
		var longest time.Duration
		for pausedAt := c.GetNow(); !slices.ContainsFunc(followers, isLeader); {
			longest = max(longest, c.assertReadTakesAtMost(time.Second))
			c.assertTrue(c.GetNow()-pausedAt >= 2*time.Second || !slices.ContainsFunc(followers, isLeader), "the reads caused an early election")
		}
		t.Logf("the longest read took %s", longest)
	})
}

func TestCommittedEntryThatNoFollowerHasAppliedPreventsAStaleRead(t *testing.T) {
	t.Parallel()
	for name, replaceCopy := range map[string]func(*cluster, *host){
		"delete": func(c *cluster, _ *host) { c.assertResult(c.deleteFirstObject(), resultOK) },
		"overwrite": func(c *cluster, former *host) {
			for c.getHolder(c.objects[0]) == former {
				c.assertResult(c.storeFirstObject(), resultOK)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runPausedScript(t, spareShape, func(c *cluster) {
				leader, _ := c.getRoles()
				former := c.getHolder(c.objects[0])
				c.holdMessages(isRecheck)
				c.dropMessages(func(_, _ *host, message protocol.Message) bool {
					isCommitted := !c.oracle.objects[c.objects[0]].exists || c.getHolder(c.objects[0]) != former
					return isCommitted && hasRaftMessage(message, raftpb.MsgHeartbeat, raftpb.MsgApp)
				})
				replaceCopy(c, former)
				leader.process.Pause()
				c.assertNotServed(former)
			})
		})
	}
}

func TestRolledBackReplicaDoesNotConfirmARead(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		leader, followers := c.getRoles()
		former, rolledBack, staleSide := c.getHolder(c.objects[0]), followers[1], followers[1:]
		image := rolledBack.disk.takeImage()
		// Only the leader and followers[0] keep the delete, and the third acknowledgement is delayed past the restart check.
		hasAcknowledged := false
		deliverAcknowledgement := c.holdMessages(func(from, _ *host, message protocol.Message) bool {
			hasAcknowledged = hasAcknowledged || from == rolledBack && hasRaftMessage(message, raftpb.MsgAppResp)
			return hasAcknowledged && from == rolledBack && hasRaftMessage(message)
		})
		c.dropMessages(func(_, to *host, message protocol.Message) bool {
			return slices.Contains(followers[2:], to) && hasRaftMessage(message, raftpb.MsgApp)
		})
		c.clients[0].process.Run(func() { c.clients[0].deleteObject(c.objects[0], false, func() {}) })
		c.assertTrue(c.RunUntil(time.Minute, func() bool { return hasAcknowledged }), "the follower never acknowledged the delete")
		c.holdMessages(func(from, to *host, message protocol.Message) bool {
			return isRecheck(from, to, message) || hasRaftMessage(message) && slices.Contains(staleSide, from) != slices.Contains(staleSide, to)
		})
		c.dropMessages(func(from, to *host, _ protocol.Message) bool {
			return from == former && (to == leader || to == followers[0])
		})
		rolledBack.restartOnImage(image)
		c.RunFor(500 * time.Millisecond)
		deliverAcknowledgement()
		c.assertTrue(c.RunUntil(time.Second, func() bool { return !c.oracle.objects[c.objects[0]].exists }), "the delete did not commit")
		c.assertNotServed(former)
	})
}

func TestHolderThatLearnsOfItsRevocationDuringAConfirmationDoesNotServe(t *testing.T) {
	t.Parallel()
	runScript(t, spareShape, func(c *cluster) {
		c.setRotationPaused(true)
		c.loadObjects(smallObjectSize)
		c.RunFor(2 * time.Second)
		revoked := c.getHolder(c.objects[0])
		deliverReports := c.holdMessages(func(_, to *host, _ protocol.Message) bool { return to == revoked })
		var reply readReply
		revoked.process.Run(func() { revoked.serveRead(c.objects[0], func(actual readReply) { reply = actual }) })
		c.RunFor(500 * time.Millisecond)
		revoked.saveOrder(c.signOrder(protocol.Order{Kind: protocol.OrderRevoke, Peers: []protocol.PeerID{revoked.record.ID}}))
		c.waitForCondition(time.Second, "the holder knows of its revocation", revoked.node.IsRevoked)
		deliverReports()
		c.RunFor(10 * time.Second)
		c.assertTrue(reply.err != nil, "the revoked holder replied %+v, expected a refusal", reply)
	})
}

func TestConfirmationOverlapsTheHandshake(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		const delay = 300 * time.Millisecond
		c.Conditions.MaxLatency = time.Millisecond
		c.Intercept = func(from, _ protocol.PeerID, envelope protocol.Envelope, deliver func()) bool {
			isDelayed := c.hostsByID[from] != nil && isGroupRequest[protocol.Message](nil, nil, envelope.Body.Message)
			if isDelayed {
				c.Schedule(delay, deliver)
			}
			return isDelayed
		}
		c.clients[0].handshakeDuration = delay
		c.assertReadTakesAtMost(delay * 3 / 2)
	})
}

func TestAnnouncedConfirmationServesNoOtherRequest(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, (*cluster).checkReadAfterDeleteDuringHandshake)
}

// All requests for a copy with tag 0 would share the zero announcement.
func TestCopyWhoseHashIsZeroSharesNoConfirmation(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		c.history.lastValue = value(c.oracle.groups[0].position)
		stored := c.assertResult(c.storeFirstObject(), resultOK).value
		transfer := c.oracle.objects[c.objects[0]].record.Label.Transfer
		c.assertTrue(stored == value(transfer), "the copy has value %d, expected its transfer ID %d, which makes its hash zero", stored, transfer)
		c.RunFor(2 * time.Second)
		c.checkReadAfterDeleteDuringHandshake()
	})
}

func (c *cluster) checkReadAfterDeleteDuringHandshake() {
	c.Conditions.MaxLatency = time.Millisecond
	c.holdMessages(isRecheck)
	cl := c.clients[0]
	c.readFirstObject()
	cl.handshakeDuration = 1500 * time.Millisecond
	cl.process.Run(func() { cl.readObject(c.objects[0], func() {}) })
	c.RunFor(100 * time.Millisecond)
	cl.handshakeDuration = 0
	c.clients[0] = c.startClient(protocol.RoleWriter)
	c.assertResult(c.deleteFirstObject(), resultOK)
	c.clients[0] = cl
	c.assertResult(c.readFirstObject(), resultNotFound)
}

func TestReadDoesNotWaitForACachedHolderThatHasHandedOffAndStopped(t *testing.T) {
	t.Parallel()
	size := spareShape
	size.epoch = 10 * time.Minute
	runScript(t, size, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		c.setRotationPaused(true)
		c.RunFor(2 * time.Second)
		c.readFirstObject()
		former := c.getHolder(c.objects[0])
		former.process.Run(former.node.BeginStop)
		c.waitForCondition(time.Minute, "the object has moved", func() bool { return c.getHolder(c.objects[0]) != former })
		former.process.Pause()
		c.assertReadTakesAtMost(time.Second)
	})
}

func TestHolderStaysConnectedToAMajorityOfItsWitnessesWithoutCalls(t *testing.T) {
	t.Parallel()
	size := spareShape
	size.peerCount = 100
	runPausedScript(t, size, func(c *cluster) {
		c.RunFor(time.Minute)
		holder := c.getHolder(c.objects[0])
		connected := slices.DeleteFunc(c.listWitnesses(), func(witness *host) bool { return !holder.process.IsConnected(witness.record.ID) })
		c.assertTrue(len(connected) >= 3, "the holder is connected to %d witnesses, expected at least 3", len(connected))
		c.holdMessages(func(from, to *host, message protocol.Message) bool {
			c.assertTrue(!isGroupRequest[*protocol.ReadReplica](from, to, message), "peer %s called witness %s without a read", from, to)
			return false
		})
		const idleTimeout = time.Minute
		for range 6 {
			expiring := slices.Clone(connected)
			holder.process.ObserveRetention = func(peer protocol.PeerID) {
				expiring = slices.DeleteFunc(expiring, func(witness *host) bool { return witness.record.ID == peer })
			}
			c.RunFor(idleTimeout / 2)
			c.assertTrue(len(connected)-len(expiring) >= 3, "the holder did not retain %v of %v, expected at least 3 retained connections", expiring, connected)
		}
	})
}

// measureRead returns the code and the duration of a read of the first object.
func (c *cluster) measureRead(cl *client, noWait bool) (code protocol.Code, duration time.Duration) {
	startedAt, isDone := c.GetNow(), false
	cl.process.Post(0, func() {
		options := clientcore.ReadOptions{Object: c.objects[0], Timeout: operationTimeout, Downloader: &readCall{client: cl}, NoWait: noWait}
		cl.operations.NewRead(options).Open(clientcore.Range{Length: 1}, nil, func(_ *protocol.ReadHeader, err error) {
			code, isDone = protocol.GetCode(err), true
		})
	})
	c.assertTrue(c.RunUntil(2*operationTimeout, func() bool { return isDone }), "the read never ended")
	return code, c.GetNow() - startedAt
}

func TestNoWaitRefusesQuicklyOnlyIfAPartyIsKnownToBeAway(t *testing.T) {
	t.Parallel()
	size := spareShape
	size.peerCount = 40
	for expected, listPaused := range map[protocol.Code]func(*cluster) []*host{
		protocol.CodeOK:                func(c *cluster) []*host { return c.listWitnesses()[:2] },
		protocol.CodeHolderUnreachable: func(c *cluster) []*host { return []*host{c.getHolder(c.objects[0])} },
		protocol.CodeNoMajority:        func(c *cluster) []*host { return c.listWitnesses()[:3+c.Random.IntN(3)] },
	} {
		t.Run(expected.String(), func(t *testing.T) {
			t.Parallel()
			runPausedScript(t, size, func(c *cluster) {
				for _, h := range listPaused(c) {
					h.process.Pause()
				}
				c.RunFor(5 * time.Minute)
				code, duration := c.measureRead(c.startClient(protocol.RoleReader), true)
				c.assertTrue(code == expected && duration <= time.Second, "the read had code %s after %s, expected %s within 1s", code, duration, expected)
				t.Logf("the read had code %s after %s", code, duration)
			})
		})
	}
}

func TestHolderThatItsGroupDeniesIsUnreachableForAReader(t *testing.T) {
	t.Parallel()
	runScript(t, spareShape, func(c *cluster) {
		c.setRotationPaused(true)
		c.loadObjects(smallObjectSize)
		revoked := c.getHolder(c.objects[0])
		c.holdMessages(func(_, to *host, message protocol.Message) bool {
			_, isDenial := message.(*protocol.Error)
			return to == revoked && !isDenial
		})
		order := c.signOrder(protocol.Order{Kind: protocol.OrderRevoke, Peers: []protocol.PeerID{revoked.record.ID}})
		for _, h := range c.listWitnesses() {
			h.process.Run(func() {
				_, err := h.table.MergeOrder(order)
				c.assertNoError(err)
			})
		}
		var answer *holder.ReadAnswer
		revoked.process.Run(func() {
			holder.NewReadServer(revoked.node.Holder).ServeRead(&protocol.ReadRequest{Object: c.objects[0]}, func(given holder.ReadAnswer, _ func(holder.ReadDelivery)) { answer = &given })
		})
		c.waitForCondition(10*time.Second, "the holder has answered", func() bool { return answer != nil })
		c.assertTrue(answer.Refusal != nil && answer.Refusal.Code == protocol.CodeUnreachable, "the answer is %+v, expected CodeUnreachable", *answer)
	})
}
