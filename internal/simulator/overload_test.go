package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/protocol"
)

// delayReplies makes every answer of a group take longer than the router's base hedge delay, and counts the requests for advice.
func (c *cluster) delayReplies(adviceRequestCount *int) {
	c.Intercept = func(_, _ protocol.PeerID, envelope protocol.Envelope, deliver func()) bool {
		if isGroupRequest[*protocol.GetHandoffAdvice](nil, nil, envelope.Body.Message) {
			*adviceRequestCount++
		}
		_, isResponse := envelope.Body.Message.(*protocol.GroupResponse)
		if isResponse {
			c.Schedule(4*time.Second, deliver)
		}
		return isResponse
	}
}

func TestSlowRepliesDoNotMultiplyRequests(t *testing.T) {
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
			"%d handoffs took %d requests for advice, expected at least %d handoffs and at most 2 requests each",
			handoffCount, requestCount, size.objectCount)
	})
}

func TestRestartedHolderPacesItsFirstRequests(t *testing.T) {
	size := shape{peerCount: 7, groupCount: 96, witnessCount: 3, objectCount: 300, clientCount: 2, epoch: 10 * time.Minute}
	runScript(t, size, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		holder := slices.MaxFunc(c.hosts, func(left, right *host) int {
			return left.node.Holder.GetStatus().CopyCount - right.node.Holder.GetStatus().CopyCount
		})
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

func TestShorterEpochCausesNoWaveOfReminders(t *testing.T) {
	size := shape{peerCount: 11, groupCount: 8, witnessCount: 5, objectCount: 80, clientCount: 1, epoch: 10 * time.Minute}
	runScript(t, size, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		c.RunFor(5 * time.Minute)
		reminderCount := 0
		c.Intercept = func(_, _ protocol.PeerID, envelope protocol.Envelope, _ func()) bool {
			if reminder, isReminder := envelope.Body.Message.(*protocol.Remind); isReminder && reminder.IsOverdue {
				reminderCount++
			}
			return false
		}
		c.epoch = time.Minute
		c.setRotationPaused(false)
		c.waitForRotation()
		c.assertTrue(reminderCount == 0, "leaders sent %d overdue reminders, expected none", reminderCount)
	})
}
