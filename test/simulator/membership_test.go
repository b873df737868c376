package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

// countWorkRequests counts the offers and the probes for a replica that are sent from now on to the peers that isCounted selects.
func (c *cluster) countWorkRequests(isCounted func(protocol.PeerID) bool) *int {
	count, observeSend := new(int), c.ObserveSend
	c.ObserveSend = func(from *simnet.Process, to protocol.PeerID, envelope protocol.Envelope, size int) {
		switch envelope.Body.Message.(type) {
		case *protocol.Offer, *protocol.ProbeMembership:
			if isCounted(to) {
				*count++
			}
		}
		observeSend(from, to, envelope, size)
	}
	return count
}

func TestAbsentPeersGetNoWorkAndNewPeerGetsSome(t *testing.T) {
	t.Parallel()
	size := spareShape
	size.objectCount = 12
	runScript(t, size, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		c.hosts[0].addVanishedPeers(8 * size.peerCount)
		c.RunFor(2 * time.Minute)
		count := c.countWorkRequests(func(id protocol.PeerID) bool { return c.hostsByID[id] == nil })
		joiner := c.joinPeer()
		c.waitForCondition(time.Minute, "the new peer has a copy", func() bool { return len(joiner.disk.copies) > 0 })
		c.listWitnesses()[0].destroyHost()
		c.waitUntil(45*time.Second, c.checkGroups)
		c.checkConvergence()
		c.assertTrue(*count == 0, "absent peers got %d requests for work, expected none", *count)
	})
}

func TestFaultyPeerGetsNoWorkAndFailsNoStore(t *testing.T) {
	t.Parallel()
	for fault, injectFault := range map[protocol.RefusalReason]func(*host) (undo func()){
		protocol.RefusalCannotDial: (*host).blockDialling,
		protocol.RefusalHungDisk: func(h *host) func() {
			h.disk.isHung = true
			return func() { h.disk.isHung = false }
		},
		protocol.RefusalUnwritableDisk: func(h *host) func() {
			h.disk.isReadOnly = true
			return func() { h.disk.isReadOnly = false }
		},
	} {
		t.Run(string(fault), func(t *testing.T) {
			t.Parallel()
			runScript(t, spareShape, func(c *cluster) {
				c.loadObjects(smallObjectSize)
				faulty := c.listHosts(func(h *host) bool { return !c.isWitness(h, 0) })[0]
				storeFor := func(duration time.Duration) {
					for end := c.GetNow() + duration; c.GetNow() < end; {
						start := c.GetNow()
						c.assertResult(c.storeFirstObject(), resultOK)
						c.assertTrue(c.GetNow()-start < 10*time.Second, "a store took %s, expected less than 10s", c.GetNow()-start)
					}
				}
				undo, injectedAt := injectFault(faulty), c.GetNow()
				count := c.countWorkRequests(func(id protocol.PeerID) bool { return id == faulty.record.ID && c.GetNow()-injectedAt > 30*time.Second })
				storeFor(time.Minute)
				actual := faulty.node.Holder.GetRefusalReason()
				c.assertTrue(actual == fault && *count == 0, "the peer reports %q and got %d requests for work, expected %q and none", actual, *count, fault)
				undo()
				storeFor(time.Minute)
				c.assertTrue(*count > 0 && faulty.node.Holder.GetRefusalReason() == protocol.RefusalNone, "the peer got no work after its fault ended")
				c.checkConvergence()
			})
		})
	}
}

func TestHandoffLeavesHungReceiver(t *testing.T) {
	t.Parallel()
	runScript(t, spareShape, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		c.waitForStep(stepBytesReceived).disk.isHung = true
		sender := c.getHolder(c.objects[0])
		c.waitForCondition(20*time.Second, "another peer holds the object", func() bool { return c.getHolder(c.objects[0]) != sender })
	})
}

func TestLeaderThatCannotDialIsReplaced(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		leader, _ := c.getRoles()
		defer leader.blockDialling()()
		c.waitForCondition(45*time.Second, "the former leader is no witness", func() bool { return !c.isWitness(leader, 0) })
	})
}

func TestSplitsAreNoFault(t *testing.T) {
	t.Parallel()
	size := spareShape
	size.objectCount = 40
	runScript(t, size, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		hasFault := func() bool {
			return slices.ContainsFunc(c.hosts, func(h *host) bool { return h.node.Holder.GetRefusalReason() != protocol.RefusalNone })
		}
		for range 12 {
			share := c.Random.Float64() / 2
			removeCut := c.isolateHosts(c.listHosts(func(*host) bool { return c.DrawChance(share) })...)
			c.assertTrue(!c.RunUntil(c.DrawDuration(0, 40*time.Second), hasFault), "a peer reports a fault in a split")
			removeCut()
			c.assertTrue(!c.RunUntil(20*time.Second, hasFault), "a peer reports a fault after a split")
		}
	})
}

// attachToRelays makes the peer outbound-only. The choice of relays is outside the core, so the caller makes it.
func (h *host) attachToRelays(first, second *host) {
	h.record.Reachability = protocol.Reachability{IsOutboundOnly: true, KeepsPorts: true, Relays: [2]protocol.PeerID{first.record.ID, second.record.ID}}
	h.process.Relays = h.listRelays()
	h.process.Run(func() {
		h.node.Gossip.UpdateSelf(func(self *protocol.PeerRecord) { self.Reachability = h.record.Reachability })
	})
}

func TestMostPeersAreOutboundOnlyAndLoseARelay(t *testing.T) {
	t.Parallel()
	runScript(t, shape{peerCount: 30, groupCount: 2, witnessCount: 5, objectCount: 60, clientCount: 1, epoch: 20 * time.Second}, func(c *cluster) {
		dialable, outboundOnly := c.hosts[:9], c.hosts[9:]
		for index, h := range outboundOnly {
			h.attachToRelays(dialable[0], dialable[1+index%8])
		}
		c.waitForCondition(repairTimeout, "no outbound-only peer has a replica", func() bool {
			return !slices.ContainsFunc(outboundOnly, func(h *host) bool { return !h.node.Witness.IsEmpty() })
		})
		for _, h := range outboundOnly {
			h.crashPeer(true)
			h.startPeer()
		}
		c.loadObjects(smallObjectSize)
		dialable[0].setState(protocol.PeerLeaving)
		c.waitForCondition(repairTimeout, "the first relay is empty", dialable[0].node.IsEmpty)
		dialable[0].destroyHost()
		c.waitForCondition(3*c.epoch, "an outbound-only peer has a copy", func() bool {
			return slices.ContainsFunc(outboundOnly, func(h *host) bool { return len(h.disk.copies) > 0 })
		})
		c.checkConvergence()
	})
}

func (h *host) setDomain(domain string) {
	h.record.Domain = domain
	h.process.Run(func() { h.node.Gossip.UpdateSelf(func(self *protocol.PeerRecord) { self.Domain = domain }) })
}

func TestMajorityLeavesOneFailureDomain(t *testing.T) {
	t.Parallel()
	domains := []string{"north", "south", "west"}
	for _, witnessCount := range []int{3, 5} {
		size := spareShape
		size.witnessCount = witnessCount
		runScript(t, size, func(c *cluster) {
			for _, h := range c.listWitnesses() {
				h.setDomain(domains[0])
			}
			for index, h := range c.listHosts(func(h *host) bool { return !c.isWitness(h, 0) }) {
				h.setDomain(domains[index%len(domains)])
			}
			c.waitForCondition(3*time.Minute, "no domain has a majority of the witnesses", func() bool {
				return c.checkGroups() == nil && !slices.ContainsFunc(domains, func(domain string) bool {
					return len(c.listHosts(func(h *host) bool { return h.record.Domain == domain && c.isWitness(h, 0) })) > witnessCount/2
				})
			})
			c.assertStableRoute()
		})
	}
}

func (c *cluster) assertStableRoute() {
	position := c.oracle.groups[0].route.Position
	c.assertTrue(!c.RunUntil(2*time.Minute, func() bool { return c.oracle.groups[0].route.Position != position }), "group 0 still changes its members")
}

func TestMajorityStaysInOneOfTwoFailureDomains(t *testing.T) {
	t.Parallel()
	runScript(t, spareShape, func(c *cluster) {
		for index, h := range append(c.listWitnesses(), c.listHosts(func(h *host) bool { return !c.isWitness(h, 0) })...) {
			h.setDomain([]string{"north", "south"}[index%2])
		}
		c.assertStableRoute()
	})
}

func TestBalancingKeepsSmallFailureDomainsWithinTwiceTheirShare(t *testing.T) {
	t.Parallel()
	const smallDomainCount, shareCount = 3, 16
	runScript(t, shape{peerCount: 20, groupCount: 64, witnessCount: 5, objectCount: 1, clientCount: 1, epoch: time.Hour}, func(c *cluster) {
		for index, h := range c.hosts {
			h.setDomain(fmt.Sprint("domain-", min(index, smallDomainCount)))
		}
		c.RunFor(90 * time.Second)
		for _, h := range c.hosts[:smallDomainCount] {
			count := h.table.Routes.GetReplicaCount(h.record.ID)
			c.assertTrue(count > shareCount && count <= 2*shareCount, "peer %s has %d replicas, and its share is %d", h, count, shareCount)
		}
	})
}
