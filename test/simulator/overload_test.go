package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// delayReplies makes every answer of a group take longer than the router's base hedge delay, and counts the requests for placement hints and the checks of transfers.
func (c *cluster) delayReplies(hintsRequestCount *int) {
	c.Intercept = func(_, _ protocol.PeerID, envelope protocol.Envelope, deliver func()) bool {
		if isGroupRequest[*protocol.GetPlacementHints](nil, nil, envelope.Body.Message) || isGroupRequest[*protocol.CheckTransfer](nil, nil, envelope.Body.Message) {
			*hintsRequestCount++
		}
		_, isResponse := envelope.Body.Message.(*protocol.GroupResponse)
		if isResponse {
			c.Schedule(4*time.Second, deliver)
		}
		return isResponse
	}
}

func TestSlowRepliesDoNotMultiplyRequests(t *testing.T) {
	t.Parallel()
	size := shape{peerCount: 11, groupCount: 4, witnessCount: 5, objectCount: 40, clientCount: 1, epoch: 30 * time.Second}
	runScript(t, size, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		var requestCount int
		c.delayReplies(&requestCount)
		c.RunFor(2 * size.epoch)
		requestCount = 0
		initialCount := c.counts["handoff committed"]
		c.RunFor(4 * size.epoch)
		handoffCount := c.counts["handoff committed"] - initialCount
		// A request that a follower forwards counts twice.
		c.assertTrue(handoffCount >= size.objectCount && requestCount <= 2*handoffCount,
			"%d handoffs took %d requests for placement hints, expected at least %d handoffs and at most 2 requests each",
			handoffCount, requestCount, size.objectCount)
	})
}

func (c *cluster) findFullestHolder() *host {
	return slices.MaxFunc(c.hosts, func(left, right *host) int {
		return left.node.Holder.GetStatus().CopyCount - right.node.Holder.GetStatus().CopyCount
	})
}

func TestRestartedHolderPacesItsFirstRequests(t *testing.T) {
	t.Parallel()
	size := shape{peerCount: 7, groupCount: 96, witnessCount: 3, objectCount: 300, clientCount: 2, epoch: 10 * time.Minute}
	runScript(t, size, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		holder := c.findFullestHolder()
		askedGroups := map[protocol.GroupID]bool{}
		c.Intercept = func(from, _ protocol.PeerID, envelope protocol.Envelope, _ func()) bool {
			request, isRequest := envelope.Body.Message.(*protocol.GroupRequest)
			if isRequest && from == holder.record.ID {
				askedGroups[request.Group] = true
			}
			return isRequest
		}
		holder.restartPeer()
		c.RunFor(400 * time.Millisecond)
		firstCount := len(askedGroups)
		// The first requests have not timed out yet, so only the timeout of their slots can start further ones.
		c.RunFor(2 * time.Second)
		c.assertTrue(firstCount <= 4 && len(askedGroups) > 8,
			"the holder asked %d groups at once and %d in all, expected at most 4 and more than 8", firstCount, len(askedGroups))
	})
}

func TestShorterEpochCausesNoWaveOfNotifications(t *testing.T) {
	t.Parallel()
	size := shape{peerCount: 11, groupCount: 8, witnessCount: 5, objectCount: 80, clientCount: 1, epoch: 10 * time.Minute}
	runScript(t, size, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		c.RunFor(5 * time.Minute)
		notificationCount := 0
		c.Intercept = func(_, _ protocol.PeerID, envelope protocol.Envelope, _ func()) bool {
			if notification, isNotification := envelope.Body.Message.(*protocol.CopyNotification); isNotification && notification.IsOverdue {
				notificationCount++
			}
			return false
		}
		c.epoch = time.Minute
		c.setRotationPaused(false)
		c.waitForRotation()
		c.assertTrue(notificationCount == 0, "leaders sent %d overdue notifications, expected none", notificationCount)
	})
}

func (h *host) pauseFor(duration time.Duration) {
	h.process.Pause()
	h.cluster.RunFor(duration)
	h.process.Resume()
}

func TestLeaderWhoseHeartbeatsAreLateIsReplacedOnlyWhenTheyStop(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		leader, followers := c.getRoles()
		for _, stall := range []time.Duration{1900 * time.Millisecond, 6 * time.Second, 12 * time.Second} {
			leader.pauseFor(stall)
			c.RunFor(time.Second)
			c.assertTrue(isLeader(leader) && !slices.ContainsFunc(followers, isLeader), "a stall of %s caused an election", stall)
		}
		leader.process.Pause()
		c.waitForCondition(25*time.Second, "a follower leads", func() bool { return slices.ContainsFunc(followers, isLeader) })
	})
}

func TestElectionTimeoutReturnsToNormalAfterLateHeartbeats(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		leader, followers := c.getRoles()
		leader.pauseFor(1900 * time.Millisecond)
		c.RunFor(35 * time.Second)
		leader.process.Pause()
		c.waitForCondition(5500*time.Millisecond, "a follower leads", func() bool { return slices.ContainsFunc(followers, isLeader) })
	})
}

func TestLeaderBoundsItsNotificationsAfterEveryHolderRestarts(t *testing.T) {
	t.Parallel()
	const limit = 16
	size := shape{peerCount: 50, groupCount: 1, witnessCount: 5, objectCount: 100, clientCount: 1, epoch: 10 * time.Second}
	runScript(t, size, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		c.RunFor(3 * size.epoch)
		c.setRotationPaused(true)
		c.RunFor(5 * time.Second)
		holders := c.listHosts(func(h *host) bool { return h.node.Holder.GetStatus().CopyCount > 0 })
		notified, isDropping := map[*host]bool{}, true
		c.holdMessages(func(_, to *host, message protocol.Message) bool {
			_, isNotification := message.(*protocol.CopyNotification)
			if isNotification {
				notified[to] = true
			}
			return isNotification && isDropping
		})
		for _, holder := range holders {
			holder.restartPeer()
		}
		c.RunFor(4 * time.Second)
		c.assertTrue(len(holders) > limit && len(notified) > 0 && len(notified) <= limit,
			"%d of %d holders have an unanswered notification, expected 1 to %d of more than that", len(notified), len(holders), limit)
		clear(notified)
		isDropping = false
		c.waitForCondition(30*time.Second, "every holder is notified", func() bool {
			// A peer whose directory file lacked the pause may have handed its copies off.
			return !slices.ContainsFunc(holders, func(h *host) bool { return !notified[h] && h.node.Holder.GetStatus().CopyCount > 0 })
		})
	})
}

func TestHolderWithABacklogAsksOnlyAsManyGroupsAsItCanServe(t *testing.T) {
	t.Parallel()
	const limit = 16
	size := shape{peerCount: 7, groupCount: 140, witnessCount: 3, objectCount: 420, clientCount: 2, epoch: 10 * time.Minute} // The fullest holder has at least 20 groups.
	runScript(t, size, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		holder := c.findFullestHolder()
		askedGroups := map[protocol.GroupID]bool{}
		c.holdMessages(func(from, to *host, message protocol.Message) bool {
			// As a witness, the holder also forwards the requests of other holders.
			isHeld := from == holder && isGroupRequest[*protocol.GetPlacementHints](from, to, message) && message.(*protocol.GroupRequest).Origin.ID == 0
			if isHeld {
				askedGroups[message.(*protocol.GroupRequest).Group] = true
			}
			return isHeld
		})
		holder.process.Run(func() { holder.node.SetState(protocol.PeerDanger) })
		c.RunFor(400 * time.Millisecond)
		firstCount := len(askedGroups)
		c.RunFor(2 * time.Second)
		c.assertTrue(firstCount <= limit && len(askedGroups) > limit,
			"the holder asked %d groups at once and %d in all, expected at most and more than %d", firstCount, len(askedGroups), limit)
	})
}

func TestSlowWitnessWaitsLongerForTheReplyToAForwardedRequest(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		leader, followers := c.getRoles()
		c.Intercept = func(from, _ protocol.PeerID, envelope protocol.Envelope, deliver func()) bool {
			isDelayed := from == leader.record.ID && envelope.IsReply
			if isDelayed {
				c.Schedule(6*time.Second, deliver)
			}
			return isDelayed
		}
		// The first reply comes after the base timeout, and shows the follower that the leader is slow.
		var reply protocol.Message
		for range 2 {
			cl, request := c.clients[0], &protocol.GroupRequest{Body: protocol.Operation{Message: &protocol.ConfirmRead{Object: c.objects[0]}}}
			cl.process.Run(func() {
				reactor.Call(cl.process.Reactor, followers[0].record.ID, request, time.Minute, func(response *protocol.GroupResponse, err error) {
					c.assertTrue(err == nil, "the follower did not answer: %v", err)
					reply = response.Body.Message
				})
			})
			c.RunFor(7 * time.Second)
		}
		_, isLocation := reply.(*protocol.Location)
		c.assertTrue(isLocation, "the second reply is %v, expected a location", reply)
	})
}

// starveHost lets a peer run only for an instant after each delay of up to maxDelay, until the simulated time end.
func (h *host) starveHost(maxDelay, end time.Duration) {
	c := h.cluster
	h.process.Pause()
	c.Schedule(c.DrawDuration(0, maxDelay), func() {
		if h.process.Resume(); c.GetNow() < end {
			c.Schedule(time.Millisecond, func() { h.starveHost(maxDelay, end) })
		}
	})
}

func TestStarvedCPUsCauseNoElectionReplacementOrFault(t *testing.T) {
	t.Parallel()
	const maxSchedulingDelay, duration = 2 * time.Second, 2 * time.Minute
	runScript(t, shape{peerCount: 24, groupCount: 4, witnessCount: 5, objectCount: 100, clientCount: 1, epoch: 20 * time.Second}, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		c.RunFor(time.Minute)
		countChanges := func() (count uint64) {
			for _, h := range c.hosts {
				count += h.node.Witness.GetStatus().ElectionCount + h.node.Witness.GetStatus().ReplacementCount
			}
			return count
		}
		initialChangeCount, initialHandoffCount, end := countChanges(), c.counts["handoff committed"], c.GetNow()+duration
		for _, h := range c.hosts {
			h.starveHost(maxSchedulingDelay, end)
		}
		for c.GetNow() < end {
			c.RunFor(100 * time.Millisecond)
			c.assertTrue(countChanges() == initialChangeCount, "a group had an election or replaced a witness")
			for _, h := range c.hosts {
				c.assertTrue(h.table.Peers.GetEligibleCount() == c.peerCount, "peer %s takes a peer for faulty or absent; its own fault is %q", h, h.node.Gossip.GetSelf().Fault)
			}
		}
		c.assertTrue(c.counts["handoff committed"] > initialHandoffCount, "no handoff was committed")
		c.RunFor(maxSchedulingDelay)
		c.checkConvergence()
	})
}
