package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/core/directory"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

func isViewMessage(envelope protocol.Envelope) bool {
	_, isRequest := envelope.Body.Message.(*protocol.GetView)
	_, isReply := envelope.Body.Message.(*protocol.View)
	return isRequest || isReply
}

// delayChecks delays each GetView and View between peers. The result counts those of clients too.
func (c *cluster) delayChecks(delay time.Duration) (messageCount *int) {
	messageCount = new(int)
	c.Intercept = func(from, to protocol.PeerID, envelope protocol.Envelope, deliver func()) bool {
		if !isViewMessage(envelope) {
			return false
		}
		*messageCount++
		isDelayed := c.hostsByID[from] != nil && c.hostsByID[to] != nil
		if isDelayed {
			c.Schedule(delay, deliver)
		}
		return isDelayed
	}
	return messageCount
}

func TestSlowSampleCausesNoFurtherChecksAndDelaysNoRead(t *testing.T) {
	t.Parallel()
	runScript(t, shape{peerCount: 40, groupCount: 8, witnessCount: 5, objectCount: 1, clientCount: 1, epoch: time.Hour}, func(c *cluster) {
		c.setRotationPaused(true)
		c.loadObjects(smallObjectSize)
		normalCount := 0
		for _, delay := range []time.Duration{0, 600 * time.Millisecond, 2 * time.Second} {
			c.delayChecks(delay)
			c.RunFor(time.Minute)
			messageCount := c.delayChecks(delay)
			for end := c.GetNow() + 2*time.Minute; c.GetNow() < end; c.RunFor(time.Second) {
				start := c.GetNow()
				c.assertFirstObjectIs(1)
				c.assertTrue(c.GetNow()-start < time.Second, "a read takes %s at a delay of %s", c.GetNow()-start, delay)
			}
			if delay == 0 {
				normalCount = *messageCount
			}
			c.assertTrue(*messageCount < normalCount*5/4, "a delay of %s causes %d messages, and none causes %d", delay, *messageCount, normalCount)
		}
	})
}

// The views of informed peers reach the reader 1.2 s late, which is within its grace period.
func TestSlowSampleDoesNotDelayTheViewOfAnInformedPeer(t *testing.T) {
	t.Parallel()
	runScript(t, leaseShape, func(c *cluster) {
		c.setRotationPaused(true)
		c.loadObjects(smallObjectSize)
		c.RunFor(time.Minute)
		s := &revocationScenario{recoveryScenario{injector: &injector{cluster: c}, group: c.oracle.groups[0]}, append(c.listWitnesses(), c.getHolder(c.objects[0])), true}
		c.addCut(func(from, to protocol.PeerID) bool {
			return c.hostsByID[from] != nil && c.hostsByID[to] != nil && s.isAbsent(c.hostsByID[from]) != s.isAbsent(c.hostsByID[to])
		})
		s.recoverGroup(true)
		c.clients[0] = c.startClient(protocol.RoleWriter)
		stored := c.assertResult(c.storeFirstObject(), resultOK)
		c.Intercept = func(from, _ protocol.PeerID, _ protocol.Envelope, deliver func()) bool {
			if c.isInformedPeer(from) {
				c.Schedule(1200*time.Millisecond, deliver)
			}
			return c.isInformedPeer(from)
		}
		var cache []protocol.PeerRecord
		for _, h := range s.absent {
			cache = append(cache, h.record)
		}
		c.clients[0] = c.startClientWithCache(protocol.RoleReader, cache)
		c.assertFirstObjectIs(stored.value)
	})
}

func TestClientsShareABudgetOfChecks(t *testing.T) {
	t.Parallel()
	runScript(t, leaseShape, func(c *cluster) {
		const requestCount, interval = 600, 100 * time.Millisecond
		c.RunFor(time.Minute)
		contact, callCount, confirmedCount := c.hosts[0].record.ID, 0, 0
		c.Intercept = func(from, _ protocol.PeerID, envelope protocol.Envelope, _ func()) bool {
			if from == contact && isViewMessage(envelope) && !envelope.IsReply {
				callCount++
			}
			return false
		}
		caller := c.StartProcess(protocol.Caller{ID: firstClientID, Role: protocol.RoleReader}, "")
		for range requestCount {
			caller.Run(func() {
				reactor.Call(caller.Reactor, contact, &protocol.GetView{ConfirmsLease: true}, 2*time.Second, func(view *protocol.View, err error) {
					if err == nil && view.IsConnected {
						confirmedCount++
					}
				})
			})
			c.RunFor(interval)
		}
		c.RunFor(2 * time.Second)
		c.assertTrue(confirmedCount == requestCount, "%d of %d requests are confirmed", confirmedCount, requestCount)
		c.assertTrue(callCount <= 72*(directory.SampleSize/2+1), "the contact made %d calls in 62 s", callCount)
	})
}

func TestRestartedWitnessRefusesRequestsUntilItsCheckHasEnded(t *testing.T) {
	t.Parallel()
	runScript(t, leaseShape, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		_, followers := c.getRoles()
		deliverViews := c.holdMessages(func(_, to *host, message protocol.Message) bool {
			_, isView := message.(*protocol.View)
			return isView && to == followers[0]
		})
		followers[0].restartPeer()
		var codes []protocol.Code
		caller := c.StartProcess(protocol.Caller{ID: firstClientID, Role: protocol.RoleReader}, "")
		for range 2 {
			caller.Run(func() {
				request := &protocol.GroupRequest{Timeout: time.Minute, Body: protocol.Operation{Message: &protocol.Locate{Object: c.objects[0]}}}
				reactor.Call(caller.Reactor, followers[0].record.ID, request, time.Minute, func(_ *protocol.GroupResponse, err error) {
					codes = append(codes, protocol.GetCode(err))
				})
			})
			c.RunFor(time.Second)
			c.passMessages()
			deliverViews()
			c.RunFor(5 * time.Second)
		}
		c.assertTrue(slices.Equal(codes, []protocol.Code{protocol.CodeNotWitness, protocol.CodeOK}), "the codes are %v, expected not_witness and ok", codes)
	})
}
