package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/core/directory"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

func TestStandingChecksStayRareInASplit(t *testing.T) {
	t.Parallel()
	runScript(t, shape{peerCount: 100, groupCount: 8, witnessCount: 5, objectCount: 1, clientCount: 1, epoch: time.Hour}, func(c *cluster) {
		const measuredPeriod, maxCallRate = 2 * time.Minute, 1.0
		c.RunFor(10 * time.Second)
		minority := c.listHosts(func(*host) bool { return c.DrawChance(0.4) })
		c.isolateHosts(minority...)
		callCounts := map[bool]int{}
		c.ObserveSend = func(sender *simnet.Process, _ protocol.PeerID, envelope protocol.Envelope, _ int) {
			from := sender.Caller.ID
			if _, isCheck := envelope.Body.Message.(*protocol.GetView); isCheck && c.hostsByID[from] != nil {
				callCounts[slices.Contains(minority, c.hostsByID[from])]++
			}
		}
		c.RunFor(measuredPeriod)
		minorityRate := float64(callCounts[true]) / float64(len(minority)) / measuredPeriod.Seconds()
		majorityRate := float64(callCounts[false]) / float64(len(c.hosts)-len(minority)) / measuredPeriod.Seconds()
		t.Logf("calls per peer and second: %.2f in the minority, %.2f in the majority", minorityRate, majorityRate)
		c.assertTrue(max(minorityRate, majorityRate) < maxCallRate, "expected fewer than %.1f calls per peer and second", maxCallRate)
	})
}

func TestClientsLeaveTheContactsOfTheirProfile(t *testing.T) {
	t.Parallel()
	runScript(t, shape{peerCount: 7, groupCount: 1, witnessCount: 3, objectCount: 1, epoch: time.Hour}, func(c *cluster) {
		for range 93 {
			c.joinPeer()
		}
		c.RunFor(20 * time.Second)
		reader := c.startClient(protocol.RoleReader)
		c.RunFor(5 * time.Second)
		callCounts := map[bool]int{}
		c.ObserveSend = func(sender *simnet.Process, to protocol.PeerID, _ protocol.Envelope, _ int) {
			if sender == reader.process {
				callCounts[slices.ContainsFunc(reader.contacts, func(learned protocol.PeerRecord) bool { return learned.ID == to })]++
			}
		}
		c.RunFor(30 * time.Second)
		c.assertTrue(callCounts[true] > 0 && callCounts[false] == 0, "the client's own contacts got %d calls, and shared ones %d", callCounts[true], callCounts[false])
	})
}

func TestOutdatedContactDoesNotHideTheAddressOfAHolder(t *testing.T) {
	t.Parallel()
	runScript(t, shape{peerCount: 13, groupCount: 1, witnessCount: 3, objectCount: 1, clientCount: 1, epoch: time.Hour}, func(c *cluster) {
		c.setRotationPaused(true)
		c.loadObjects(smallObjectSize)
		holder := c.getHolder(c.objects[0])
		// No peer is connected, so each comparison of views tries every contact.
		for _, h := range c.listHosts(func(h *host) bool { return h != holder && !c.isWitness(h, 0) }) {
			h.crashPeer(false)
		}
		holder.crashPeer(false)
		holder.changeAddress()
		holder.startPeer()
		c.RunFor(isolationDetectionTime)
		c.readFirstObject()
		c.RunFor(20 * time.Second)
		isHidden := func() bool { return c.clients[0].process.ResolveAddress(holder.record.ID) != holder.record.Address }
		c.assertTrue(!c.RunUntil(time.Minute, isHidden), "the client dials the holder at its former address")
	})
}

func TestPeersAreConnectedOnceTheLostMajorityIsRevoked(t *testing.T) {
	t.Parallel()
	runScript(t, shape{peerCount: 13, groupCount: 1, witnessCount: 3, objectCount: 1, clientCount: 1, epoch: time.Hour}, func(c *cluster) {
		s := &revocationScenario{recoveryScenario{injector: &injector{cluster: c}}, c.hosts[5:], true}
		c.isolateHosts(s.absent...)
		c.RunFor(2 * isolationDetectionTime)
		s.abandonHosts()
		c.RunFor(15 * time.Second)
		viewCounts := map[bool]int{}
		c.ObserveSend = func(sender *simnet.Process, _ protocol.PeerID, envelope protocol.Envelope, _ int) {
			if view, isView := envelope.Body.Message.(*protocol.View); isView && !s.isAbsent(c.hostsByID[sender.Caller.ID]) {
				viewCounts[view.IsConnected]++
			}
		}
		c.RunFor(15 * time.Second)
		c.assertTrue(viewCounts[true] > 0 && viewCounts[false] == 0, "%d views are connected and %d are not", viewCounts[true], viewCounts[false])
	})
}

func TestWitnessMarksItsAnswersOnceItsLeaseHasExpired(t *testing.T) {
	t.Parallel()
	runScript(t, leaseShape, func(c *cluster) {
		c.setRotationPaused(true)
		c.loadObjects(smallObjectSize)
		for _, h := range c.listHosts(func(h *host) bool { return h != c.getHolder(c.objects[0]) && !c.isWitness(h, 0) }) {
			h.crashPeer(false)
		}
		c.RunFor(isolationDetectionTime)
		responseCounts := map[bool]int{}
		c.ObserveSend = func(sender *simnet.Process, _ protocol.PeerID, envelope protocol.Envelope, _ int) {
			response, isResponse := envelope.Body.Message.(*protocol.GroupResponse)
			if isResponse && !response.IsUnanswered() && c.isWitness(c.hostsByID[sender.Caller.ID], 0) {
				responseCounts[response.IsIsolated]++
			}
		}
		c.assertFirstObjectIs(1)
		c.assertTrue(responseCounts[true] > 0 && responseCounts[false] == 0, "%d answers are marked and %d are not", responseCounts[true], responseCounts[false])
	})
}

func TestOnlyWitnessesRenewTheirLeasesAndAskOnlyAMajority(t *testing.T) {
	t.Parallel()
	runScript(t, shape{peerCount: 100, groupCount: 8, witnessCount: 5, objectCount: 1, epoch: time.Hour}, func(c *cluster) {
		c.RunFor(2 * time.Minute)
		askedPeers := map[protocol.PeerID]map[protocol.PeerID]bool{}
		for _, h := range c.hosts {
			askedPeers[h.record.ID] = map[protocol.PeerID]bool{}
		}
		c.ObserveSend = func(sender *simnet.Process, to protocol.PeerID, envelope protocol.Envelope, _ int) {
			switch message := envelope.Body.Message.(type) {
			case *protocol.GetView:
				askedPeers[sender.Caller.ID][to] = true
			case *protocol.View:
				c.assertTrue(message.IsConnected, "peer %s is not connected", sender.Caller.ID)
			}
		}
		c.RunFor(time.Minute)
		for _, h := range c.hosts {
			actual, expected := len(askedPeers[h.record.ID]), min(h.table.Routes.GetReplicaCount(h.record.ID), 1)*(directory.SampleSize/2+1)
			c.assertTrue(actual == expected, "peer %s asked %d peers, expected %d", h, actual, expected)
		}
	})
}

func TestStarvedWitnessAnswersAfterItsCheckInsteadOfRefusing(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		_, followers := c.getRoles()
		starved, caller := followers[0], c.getHolder(c.objects[0]).process
		starved.process.Pause()
		c.RunFor(5 * time.Second)
		var results []error
		caller.Run(func() {
			request := &protocol.GroupRequest{Body: protocol.Operation{Message: &protocol.ReadReplica{}}}
			reactor.Call(caller.Reactor, starved.record.ID, request, time.Second, func(_ *protocol.GroupResponse, err error) { results = append(results, err) })
		})
		starved.process.Resume()
		c.RunFor(2 * time.Second)
		c.assertTrue(slices.Equal(results, []error{nil}), "the request ended with %v, expected an answer", results)
	})
}

func TestNewWitnessGetsALeaseAfterASlowFirstCheck(t *testing.T) {
	t.Parallel()
	runScript(t, shape{peerCount: 100, groupCount: 8, witnessCount: 5, objectCount: 1, epoch: time.Hour}, func(c *cluster) {
		c.RunFor(time.Minute)
		holders := c.listHosts(func(h *host) bool { return h.table.Routes.GetReplicaCount(h.record.ID) == 0 })
		viewCounts, delayEndsAt := map[protocol.PeerID]int{}, c.GetNow()+10*time.Second
		c.Intercept = func(_, to protocol.PeerID, envelope protocol.Envelope, deliver func()) bool {
			if _, isView := envelope.Body.Message.(*protocol.View); !isView || c.GetNow() > delayEndsAt {
				return false
			}
			c.Schedule(time.Duration(min(viewCounts[to], 3))*time.Second, deliver)
			viewCounts[to]++
			return true
		}
		for _, h := range holders {
			h.crashPeer(false)
			h.startPeer()
		}
		c.RunFor(time.Minute)
		c.listWitnesses()[0].setState(protocol.PeerDanger)
		c.RunFor(time.Minute)
		recruits := slices.DeleteFunc(holders, func(h *host) bool { return h.table.Routes.GetReplicaCount(h.record.ID) == 0 })
		c.assertTrue(len(recruits) > 0, "no restarted peer became a witness")
		caller, isConnected := c.listWitnesses()[0].process, false
		caller.Run(func() {
			reactor.Call(caller.Reactor, recruits[0].record.ID, &protocol.GetView{}, time.Second, func(view *protocol.View, err error) {
				isConnected = err == nil && view.IsConnected
			})
		})
		c.RunFor(2 * time.Second)
		c.assertTrue(isConnected, "new witness %s has no lease", recruits[0])
	})
}
