package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/core/recovery"
	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

// isolationDetectionTime is the time within which a running peer notices that most others are unreachable.
const isolationDetectionTime = 45 * time.Second

func TestRevocationSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(seed uint64) Result {
		return runScenario(seed, getTraceOutput(), drawRevocationShape, func(c *cluster) { runRevocationScenario(c, false) })
	})
}

func TestRevocationBesideUnfinishedRecoverySeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(seed uint64) Result {
		return runScenario(seed, getTraceOutput(), drawRevocationShape, func(c *cluster) { runRevocationScenario(c, true) })
	})
}

func drawRevocationShape(world *simnet.World) shape {
	size := drawRecoveryShape(world)
	size.peerCount, size.namePadding = 2*size.witnessCount+7, 0
	return size
}

// revocationScenario gives up a majority of the only group and some holders, recovers the group, and lets them all return under load.
type revocationScenario struct {
	recoveryScenario
	absent []*host
	// isRevoked is false if the administrator recovers the group with --accept-stale instead.
	isRevoked bool
}

// runRevocationScenario lets revoked peers return to a group that is open but unfinished if postponesLoss is set.
func runRevocationScenario(c *cluster, postponesLoss bool) {
	c.loadObjects(smallObjectSize)
	load := c.startWorkload(4 * time.Second >> c.Random.IntN(3))
	s := &revocationScenario{recoveryScenario: recoveryScenario{injector: &injector{cluster: c}, group: c.oracle.groups[0]}, isRevoked: c.DrawChance(0.8) || postponesLoss}
	s.injectFaults()
	c.waitUntil(repairTimeout, c.checkGroups)
	oldCache := c.clients[0].contacts
	returnHost := s.removeHosts()
	s.recoverGroup(s.isRevoked && !postponesLoss)
	load.stopWorkload()
	restartHistory, salvageable := s.markHistory(), s.listSalvageableVersions()

	// The hardest case is that the returning peers reach each other and the clients, but no other peer.
	removeCut := c.addCut(func(from, to protocol.PeerID) bool {
		source, destination := c.hostsByID[from], c.hostsByID[to]
		return source != nil && destination != nil && s.isAbsent(source) != s.isAbsent(destination)
	})
	returnPeriod, cutDuration := 8*time.Second>>c.Random.IntN(8), c.DrawDuration(0, 40*time.Second>>c.Random.IntN(8))
	c.Schedule(cutDuration, removeCut)
	for _, h := range s.absent {
		c.Schedule(c.DrawDuration(0, returnPeriod), func() { returnHost(h) })
	}
	load = c.startWorkload(4 * time.Second >> c.Random.IntN(3))
	faults := s.startReturnFaults()
	for end := c.GetNow() + returnPeriod + cutDuration; c.GetNow() < end; c.RunFor(c.DrawDuration(0, 2*time.Second)) {
		s.runOneOffCommand([][]protocol.PeerRecord{nil, oldCache}[c.Random.IntN(2)])
	}
	faults.stopFaults()
	if s.isRevoked {
		s.salvageHosts(salvageable)
	}
	if postponesLoss {
		s.recoverGroup(true)
	}
	load.stopWorkload()
	restartHistory()
	for _, op := range c.history.operations {
		// While a recovery has not asked every peer, the delete of an absent object succeeds.
		if !s.isRevoked && op.kind == kindDelete && op.result == resultOK && !op.isConditional {
			op.kind, op.value = kindStore, 0
		}
	}
	c.assertNoError(c.history.checkLinearizable(c.objects))
	if s.isRevoked {
		c.checkConvergence()
	} else {
		c.waitUntil(repairTimeout, c.checkGroups)
	}
}

func (s *revocationScenario) isAbsent(h *host) bool { return slices.Contains(s.absent, h) }

// startReturnFaults injects the faults under which the promises hold: any number of returning peers
// fail, but at most two of the others, so that no client is left with only the returning ones.
func (s *revocationScenario) startReturnFaults() *injector {
	i, present := &injector{cluster: s.cluster}, s.listHosts(func(h *host) bool { return !s.isAbsent(h) })
	faultTargets := append(slices.Clone(s.absent), present[s.Random.IntN(len(present))], present[s.Random.IntN(len(present))])
	cutOffHost := func(faultTarget *host) { i.scheduleUndo(s.isolateHosts(faultTarget)) }
	for _, fault := range []func(*host){i.crashPeer, i.crashPeer, i.pausePeer, cutOffHost, i.stepClock, i.degradeDisk} {
		i.faults = append(i.faults, func(*host) { fault(faultTargets[s.Random.IntN(len(faultTargets))]) })
	}
	i.scheduleFault(16 * time.Second >> s.Random.IntN(6))
	return i
}

// injectFaults runs all random faults for a while.
func (s *revocationScenario) injectFaults() {
	s.injector = s.startFaults(8 * time.Second >> s.Random.IntN(3))
	s.keepsDisks = true
	s.RunFor(s.DrawDuration(0, 15*time.Second))
	s.stopFaults()
	s.waitForCondition(repairTimeout, "every peer knows that the alerts have ended", func() bool {
		return !slices.ContainsFunc(s.hosts, func(h *host) bool { return h.table.Peers.IsAlerted(h.record.ID) })
	})
}

// removeHosts stops, pauses or isolates the hosts, and returns the function that ends that for one of them.
func (s *revocationScenario) removeHosts() (returnHost func(*host)) {
	witnesses := s.listWitnesses()
	s.Random.Shuffle(len(witnesses), func(left, right int) { witnesses[left], witnesses[right] = witnesses[right], witnesses[left] })
	s.absent = witnesses[:len(witnesses)-s.Random.IntN(len(witnesses)/2+1)]
	for _, h := range s.hosts {
		if s.isRevoked && len(s.absent) < s.witnessCount+3 && !s.isWitness(h, 0) && (len(h.disk.copies) > 0 || s.DrawChance(0.2)) && s.DrawChance(0.7) {
			s.absent = append(s.absent, h)
		}
	}
	s.lostGeneration = s.group.position.GetGeneration()
	mode := []string{"stopped", "paused", "isolated"}[s.Random.IntN(3)]
	s.recordEvent("absent peers "+mode, "peers", s.absent)
	removeCut := s.isolateHosts(s.absent...)
	for _, h := range s.absent {
		switch mode {
		case "stopped":
			h.crashPeer(false)
		case "paused":
			h.process.Pause()
		}
	}
	s.RunFor(isolationDetectionTime)
	return func(h *host) {
		removeCut()
		h.process.Resume()
		h.startPeer()
	}
}

func (s *revocationScenario) abandonHosts() {
	for _, h := range s.absent {
		for _, key := range h.disk.listCopyKeys() {
			s.oracle.lostCopies[key] = true
		}
		h.isGivenUp = true
		if s.isRevoked {
			s.publishOrder(protocol.Order{Kind: protocol.OrderRevoke, Peers: []protocol.PeerID{h.record.ID}})
		}
	}
}

func (s *revocationScenario) recoverGroup(acceptsLoss bool) {
	present := s.listHosts(func(h *host) bool { return !s.isAbsent(h) })
	s.abandonHosts()
	s.oracle.acceptsStale = !s.isRevoked
	for deadline := s.GetNow() + recoveryTimeout; ; s.RunFor(time.Second) {
		run := s.startRecovery(present[s.Random.IntN(len(present))], recovery.Options{AcceptsStale: !s.isRevoked, AcceptsLoss: acceptsLoss})
		for isRunning := true; isRunning && run.GetNextStep() != recovery.StepDone; {
			isRunning = run.runThrough(run.GetNextStep())
		}
		run.process.Crash(true)
		if s.isRecovered() || !acceptsLoss && run.getResult().IsOpen {
			return
		}
		s.assertTrue(s.GetNow() < deadline, "the recovery has not finished: %+v", run.getResult())
	}
}

func (s *revocationScenario) publishOrder(order protocol.Order) {
	s.listHosts(func(h *host) bool { return !s.isAbsent(h) })[0].saveOrder(s.signOrder(order))
}

// runOneOffCommand starts a new client, which reads or stores one object and exits.
func (s *revocationScenario) runOneOffCommand(cache []protocol.PeerRecord) {
	cl, object := s.startClientWithCache(protocol.RoleWriter, cache), s.objects[s.Random.IntN(len(s.objects))]
	exit := func() { s.Schedule(0, func() { cl.process.Crash(true) }) }
	cl.process.Run(func() {
		if s.DrawChance(0.6) {
			cl.readObject(object, exit)
		} else {
			cl.storeObjects([]protocol.ObjectID{object}, smallObjectSize, false, exit)
		}
	})
}

// listSalvageableVersions returns the recorded versions of which an absent host has an intact copy.
func (s *revocationScenario) listSalvageableVersions() (versions []protocol.CopyRef) {
	for _, h := range s.absent {
		for _, key := range h.disk.listCopyKeys() {
			if ref := h.disk.copies[key].label.GetRef(); s.isRecordedVersion(ref) && h.disk.checkCopy(ref) == protocol.CodeOK {
				versions = append(versions, ref)
			}
		}
	}
	return versions
}

func (s *revocationScenario) isRecordedVersion(ref protocol.CopyRef) bool {
	object := s.oracle.objects[ref.Object]
	return object != nil && object.exists && object.record.Label.Version == ref.Version
}

// isReplacedAmongRevokedPeers reports whether a version is wiped because the superseded generation has committed
// a delete whose outcome its client does not know, or a store whose copy the salvage has moved to an unrevoked peer.
func (s *revocationScenario) isReplacedAmongRevokedPeers(label protocol.Label) bool {
	if s.group.replacedPosition <= protocol.Position(label.Transfer) || len(s.listIntactCopies(label)) > 0 {
		return false
	}
	successor, exists := s.group.replacedCopies[label.Object]
	if !exists {
		return s.oracle.hasOpenDelete(label.Object)
	}
	kept, err := s.group.ledger.LocateQuarantinedVersion(label.Object, successor.Version)
	return err == nil && successor.Version > label.Version && !s.isAbsent(s.hostsByID[kept.Holder]) && s.hostsByID[kept.Holder].disk.checkCopy(kept.Copy) == protocol.CodeOK
}

// commitAmongRevokedPeers lets cut-off peers commit a store after their revocation. It replaces the version in salvageable, which the rebuilt group records.
func (c *cluster) commitAmongRevokedPeers() (s *revocationScenario, salvageable []protocol.CopyRef, removeCut func()) {
	c.setRotationPaused(true)
	c.loadObjects(smallObjectSize)
	c.RunFor(5 * time.Second)
	leader, followers := c.getRoles()
	holder, acknowledged := c.getHolder(c.objects[0]), c.oracle.objects[c.objects[0]].record.Label
	receiver, deliverCommit := c.deliverStore(false)
	s = &revocationScenario{recoveryScenario{injector: &injector{cluster: c}, group: c.oracle.groups[0]}, []*host{leader, followers[0], holder, receiver}, true}
	removeCut = c.isolateHosts(s.absent...)
	c.holdMessages(func(from, _ *host, message protocol.Message) bool { return from == leader && hasRaftMessage(message) })
	deliverCommit()
	c.RunFor(200 * time.Millisecond)
	for _, h := range s.absent {
		h.process.Pause()
	}
	c.passMessages()
	s.recoverGroup(true)
	salvageable = s.listSalvageableVersions()
	c.assertTrue(len(salvageable) == 1, "the salvageable copies are %v, expected that of %+v", salvageable, acknowledged)
	for _, h := range s.absent {
		h.process.Resume()
	}
	return s, salvageable, removeCut
}

func TestStoreThatCutOffRevokedPeersCommitLateIsSalvagedAndKept(t *testing.T) {
	t.Parallel()
	runScript(t, leaseShape, func(c *cluster) {
		s, salvageable, removeCut := c.commitAmongRevokedPeers()
		acknowledged := protocol.Label{Object: salvageable[0].Object, Version: salvageable[0].Version}
		c.waitForCondition(time.Minute, "the overwritten copy is wiped", func() bool { return len(c.listIntactCopies(acknowledged)) == 0 })
		removeCut()
		s.salvageHosts(salvageable)
		c.assertTrue(len(s.group.ledger.GetRecovery().ListQuarantinedRecords()) == 1, "expected that the group keeps the later version")
		c.assertResult(c.readFirstObject(), resultRefused)
	})
}

// salvageHosts checks that the revoked hosts withdraw, and that each salvageable version reaches another peer unless it is replaced.
func (s *revocationScenario) salvageHosts(salvageable []protocol.CopyRef) {
	s.waitForCondition(30*time.Second, "every revoked peer knows of its revocation and has no custody log", func() bool {
		return !slices.ContainsFunc(s.absent, func(h *host) bool { return !h.node.IsRevoked() || !h.node.Witness.IsEmpty() })
	})
	receivers := s.listHosts(func(h *host) bool { return h.node.Holder.GetRefusalReason() == protocol.RefusalNone })
	for _, h := range s.absent {
		receiver := receivers[s.Random.IntN(len(receivers))]
		s.publishOrder(protocol.Order{Kind: protocol.OrderSalvage, Peers: []protocol.PeerID{h.record.ID, receiver.record.ID}})
		for _, party := range []*host{h, receiver} {
			if s.DrawChance(0.2) {
				s.Schedule(s.DrawDuration(0, 6*time.Second), party.restartPeer)
			}
		}
	}
	s.waitUntil(repairTimeout, func() error {
		for _, ref := range salvageable {
			if record := &s.oracle.objects[ref.Object].record; s.isRecordedVersion(ref) && s.isAbsent(s.hostsByID[record.GetHolder()]) && !s.isReplacedAmongRevokedPeers(record.Label) {
				return fmt.Errorf("copy %+v is not salvaged: its record is %+v", ref, record)
			}
		}
		if kept := s.listSalvageableVersions(); len(kept) > 0 {
			return fmt.Errorf("revoked peers still have the copies %+v", kept)
		}
		return nil
	})
	s.counts["salvageable copy"] += len(salvageable)
	for _, h := range s.absent {
		h.destroyHost()
	}
}

func TestResumedLeaderAnswersNobodyBeforeItHasCheckedItsStanding(t *testing.T) {
	t.Parallel()
	runScript(t, shape{peerCount: 13, groupCount: 1, witnessCount: 3, objectCount: 1, clientCount: 1, epoch: time.Hour}, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		leader, _ := c.getRoles()
		s := &revocationScenario{recoveryScenario{injector: &injector{cluster: c}, group: c.oracle.groups[0]}, c.listWitnesses(), true}
		for _, h := range s.absent {
			h.process.Pause()
		}
		c.RunFor(5 * time.Second)
		s.recoverGroup(true)
		caller, code := c.StartProcess(protocol.Caller{ID: firstClientID, Role: protocol.RoleReader}, ""), protocol.CodeInternal
		caller.Run(func() {
			request := &protocol.GroupRequest{Timeout: time.Minute, Body: protocol.Operation{Message: &protocol.Locate{Object: c.objects[0]}}}
			reactor.Call(caller.Reactor, leader.record.ID, request, time.Minute, func(_ *protocol.GroupResponse, err error) { code = protocol.GetCode(err) })
		})
		c.RunFor(time.Second)
		c.endFaults()
		c.waitForCondition(5*time.Second, "the leader knows of its revocation", leader.node.IsRevoked)
		c.RunFor(time.Second)
		c.assertTrue(code == protocol.CodeNotWitness, "the request that waited during the pause has code %s, expected not_witness", code)
	})
}

// runBeforeRecovery runs script once the witnesses and the holder are cut off from all but the client. claimRecovery revokes them first.
func runBeforeRecovery(t *testing.T, script func(c *cluster, claimRecovery func() *recoveryRun)) {
	runScript(t, shape{peerCount: 13, groupCount: 1, witnessCount: 3, objectCount: 1, clientCount: 1, epoch: time.Hour}, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		clientID := c.clients[0].process.Caller.ID
		s := &revocationScenario{recoveryScenario{injector: &injector{cluster: c}}, append(c.listWitnesses(), c.getHolder(c.objects[0])), true}
		c.addCut(func(from, to protocol.PeerID) bool {
			return from != clientID && to != clientID && s.isAbsent(c.hostsByID[from]) != s.isAbsent(c.hostsByID[to])
		})
		c.RunFor(isolationDetectionTime)
		script(c, func() *recoveryRun {
			s.abandonHosts()
			return c.startRecovery(c.findRunningHost(s.absent...), recovery.Options{AcceptsLoss: true}).requireThrough(recovery.StepClaim)
		})
	})
}

func (cl *client) waitForComparison() {
	isCompared := false
	cl.process.Run(func() { cl.router.RefreshNow(func(error) { isCompared = true }) })
	cl.cluster.waitForCondition(time.Minute, "the client has compared views", func() bool { return isCompared })
}

func TestClientThatComparedViewsJustBeforeARecoveryReadsNothingStale(t *testing.T) {
	t.Parallel()
	runBeforeRecovery(t, func(c *cluster, claimRecovery func() *recoveryRun) {
		run := claimRecovery()
		c.clients[0].waitForComparison()
		run.requireFinish()
		c.assertResult(c.readFirstObject(), resultNotFound)
	})
}

func TestStoreThatASupersededGenerationCommitsIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	runBeforeRecovery(t, func(c *cluster, claimRecovery func() *recoveryRun) {
		writer, isCommitHeld, hasEnded := c.clients[0], false, false
		deliverHeld := c.holdMessages(func(_, _ *host, message protocol.Message) (isCommit bool) {
			if request, isRequest := message.(*protocol.GroupRequest); isRequest {
				_, isCommit = request.Body.Message.(*protocol.Commit)
			}
			isCommitHeld = isCommitHeld || isCommit
			return isCommit
		})
		var stored *operation
		writer.process.Run(func() { stored = writer.storeObjects(c.objects, smallObjectSize, false, func() { hasEnded = true })[0] })
		c.waitForCondition(operationTimeout, "the receiver commits", func() bool { return isCommitHeld })
		claimRecovery().requireThrough(recovery.StepList)
		writer.waitForComparison()
		c.holdMessages(func(_, _ *host, _ protocol.Message) bool { return false })
		deliverHeld()
		c.waitForCondition(2*operationTimeout, "the store ends", func() bool { return hasEnded })
		c.assertResult(stored, resultUnknown)
	})
}

func TestRevokedPeerIgnoresALateCopyStatusOfItsFormerWitnesses(t *testing.T) {
	t.Parallel()
	runScript(t, leaseShape, func(c *cluster) {
		s, salvageable, _ := c.commitAmongRevokedPeers()
		ref, isHeld := salvageable[0], false
		holder := c.oracle.durableCopies[getCopyKey(ref)]
		deliverHeld := c.holdMessages(func(_, to *host, message protocol.Message) bool {
			response, isResponse := message.(*protocol.GroupResponse)
			if !isResponse || to != holder {
				return false
			}
			statuses, isStatuses := response.Body.Message.(*protocol.CopyStatuses)
			isHeld = isHeld || isStatuses && slices.Contains(statuses.CopyStatuses, protocol.CopyStatusObsolete)
			return isHeld
		})
		c.assertTrue(c.RunUntil(time.Minute, func() bool { return isHeld }), "no revoked witness has called the copy obsolete")
		revocation, _ := c.findRunningHost(s.absent...).table.Orders.GetRevocation(holder.record.ID)
		holder.saveOrder(revocation)
		deliverHeld()
		c.RunFor(5 * time.Second)
		c.assertTrue(holder.disk.checkCopy(ref) == protocol.CodeOK, "the recorded copy %+v is wiped", ref)
	})
}
