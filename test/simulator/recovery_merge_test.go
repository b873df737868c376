package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/core/ledger"
	"custody/internal/core/recovery"
	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

func TestSleepingWitnessSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(seed uint64) Result {
		return runScenario(seed, getTraceOutput(), drawSleepingWitnessShape, runSleepingWitnessScenario)
	})
}

func drawSleepingWitnessShape(world *simnet.World) shape {
	size := drawRecoveryShape(world)
	size.peerCount = 2*size.witnessCount + 5
	if world.DrawChance(0.3) {
		size.namePadding = protocol.MaxSealedNameSize - 32 // A merge then has a page for every three records.
	}
	return size
}

// runSleepingWitnessScenario revokes a majority while other witnesses, which may know more than any survivor, are unreachable.
// The group must rotate without them, and must open with everything that they knew.
func runSleepingWitnessScenario(c *cluster) {
	c.loadObjects(smallObjectSize)
	load := c.startWorkload(4 * time.Second >> c.Random.IntN(4))
	s := &recoveryScenario{injector: &injector{cluster: c}, group: c.oracle.groups[0], lossCount: maxMajorityLossCount}
	c.RunFor(c.DrawDuration(0, 10*time.Second))
	sleepingPeers, knownLedgers, wakeSleepingPeers := s.loseMajorityBesideSleepingPeers()
	load.stopWorkload()

	s.runUntilAdopted(sleepingPeers)
	for _, object := range s.group.objects {
		if adopted := object.record; adopted.Damage == protocol.CodeOK && !slices.Contains(sleepingPeers, c.hostsByID[adopted.GetHolder()]) {
			timeout := time.Minute
			if adopted.Label.Object.IsParity() {
				timeout += c.findRunningHost().table.Orders.GetSettings().GetParityEpoch()
			}
			c.waitForCondition(timeout, "an adopted copy rotates", func() bool { return object.record.Label.Transfer > adopted.Label.Transfer })
			c.counts["handoff beside a sleeping witness"]++
		}
	}
	c.assertResult(c.readFirstObject(), resultRefused)
	s.finishUnderFaults(knownLedgers, wakeSleepingPeers)
}

// finishUnderFaults reconnects the unreachable peers, finishes the recovery, and checks it against knownLedgers.
func (s *recoveryScenario) finishUnderFaults(knownLedgers []*ledger.Ledger, wakeSleepingPeers func()) {
	c := s.cluster
	s.injector = c.startFaults(16 * time.Second >> c.Random.IntN(4))
	s.keepsDisks = true
	wakeSleepingPeers()
	for end := c.GetNow() + c.DrawDuration(0, 20*time.Second); c.GetNow() < end; c.RunFor(c.DrawDuration(0, 4*time.Second>>c.Random.IntN(6))) {
		s.runAdministrator()
	}
	s.stopFaults()
	for deadline := c.GetNow() + recoveryTimeout; !s.isRecovered(); c.RunFor(time.Second) {
		c.assertTrue(c.GetNow() < deadline, "the recovery has not finished %s after the faults", recoveryTimeout)
		s.runAdministrator()
	}
	for _, known := range knownLedgers {
		s.checkKnowledgeIsKept(known)
	}
	s.markHistory()()
	c.checkConvergence()
	c.discardKeptVersions()
}

// loseMajorityBesideSleepingPeers cuts off a minority of the witnesses one after another, and destroys the others.
// It returns the hosts that stay unreachable until wakeSleepingPeers, and the ledgers of the whole minority.
func (s *recoveryScenario) loseMajorityBesideSleepingPeers() (sleepingPeers []*host, knownLedgers []*ledger.Ledger, wakeSleepingPeers func()) {
	witnesses := s.listWitnesses()
	s.Random.Shuffle(len(witnesses), func(left, right int) { witnesses[left], witnesses[right] = witnesses[right], witnesses[left] })
	minority, removeCuts := witnesses[:1+s.Random.IntN(s.witnessCount/2)], map[*host]func(){}
	for _, h := range minority {
		s.retainObsoleteCopies()
		s.runUntilStep(allSteps[s.Random.IntN(len(allSteps))])
		removeCuts[h] = s.isolateHosts(h)
	}
	s.RunFor(s.DrawDuration(0, 4*time.Second>>s.Random.IntN(8)))
	for _, h := range s.listWitnesses() {
		if !slices.Contains(minority, h) {
			h.destroyHost()
		} else {
			knownLedgers = h.appendLedgerCopy(knownLedgers)
		}
	}
	sleepingPeers = slices.Clone(minority)
	if index := s.Random.IntN(3); len(minority) > 1 && index < len(minority) {
		removeCuts[minority[index]]()
		sleepingPeers = slices.Delete(sleepingPeers, index, index+1)
	}
	if holders := s.listHosts(func(h *host) bool { return !h.isDestroyed && len(h.disk.copies) > 0 && removeCuts[h] == nil }); len(holders) > 0 {
		h := holders[s.Random.IntN(len(holders))]
		sleepingPeers, removeCuts[h] = append(sleepingPeers, h), s.isolateHosts(h)
	}
	s.recordEvent("majority loss", "sleeping_peers", sleepingPeers)
	return sleepingPeers, knownLedgers, func() {
		for _, h := range sleepingPeers {
			s.Schedule(s.DrawDuration(0, 8*time.Second>>s.Random.IntN(8)), removeCuts[h])
		}
	}
}

func (h *host) appendLedgerCopy(ledgers []*ledger.Ledger) []*ledger.Ledger {
	replica := h.node.Witness.GetLedger(0)
	if replica == nil {
		return ledgers
	}
	copied, err := ledger.DecodeSnapshot(replica.EncodeSnapshot())
	h.cluster.assertNoError(err)
	return append(ledgers, copied)
}

func (s *recoveryScenario) runUntilAdopted(sleepingPeers []*host) {
	for deadline := s.GetNow() + recoveryTimeout; ; s.RunFor(time.Second) {
		run := s.startRecovery(s.findRunningHost(sleepingPeers...), recovery.Options{})
		isAdopted := run.runThrough(recovery.StepFinish)
		if run.process.Crash(true); isAdopted {
			return
		}
		s.assertTrue(s.GetNow() < deadline, "no generation has started beside the sleeping peers: %+v", run.getResult())
	}
}

// checkKnowledgeIsKept checks that the recovered group has no version that known saw end, and lacks none that known records.
func (s *recoveryScenario) checkKnowledgeIsKept(known *ledger.Ledger) {
	for _, kept := range s.group.ledger.GetRecovery().ListQuarantinedRecords() {
		s.assertTrue(kept.Label.Version < s.oracle.unprovenBelow || !hasSeenEnd(known, kept.Label), "copy %+v is kept, although a witness knew its version to be gone", kept.Label.GetRef())
	}
	for _, id := range s.objects {
		expected, _ := known.GetRecord(id)
		var actual protocol.Version
		if object := s.oracle.objects[id]; object != nil && object.exists {
			actual = object.record.Label.Version
		}
		store := protocol.CopyRef{Object: id, Transfer: protocol.TransferID(actual), Version: actual}
		switch actual {
		case expected.Label.Version:
		case 0:
			isDeleted := slices.ContainsFunc(s.history.operations, func(op *operation) bool { return op.object == id && op.kind == kindDelete && op.result == resultOK })
			s.assertTrue(isDeleted || s.oracle.hasOpenDelete(id), "object %s is absent, although a witness recorded %+v", id, expected.Label)
		default:
			s.assertTrue(actual > expected.Label.Version && !isObsolete(known, store), "version %+v is current, although a witness knew it to be gone", store)
		}
	}
}

func TestRefusedStoreThatOnlyASleepingWitnessKnowsReplacesNothing(t *testing.T) {
	t.Parallel()
	for _, hasSurvivor := range []bool{false, true} {
		runPausedScript(t, shape{peerCount: 13, groupCount: 1, witnessCount: 5, objectCount: 1, clientCount: 1, epoch: 5 * time.Second}, func(c *cluster) {
			_, followers := c.getRoles()
			sleepingPeer, outdated := followers[0], followers[1]
			reconnectOutdated := c.isolateHosts(outdated)
			receiver := c.abortDeliveredStore()
			removeCut := c.isolateHosts(sleepingPeer)
			for _, h := range c.listWitnesses() {
				if h != sleepingPeer && (h != outdated || !hasSurvivor) {
					h.destroyHost()
				}
			}
			reconnectOutdated()
			receiver.startPeer()
			s := &recoveryScenario{injector: &injector{cluster: c}}
			s.runUntilAdopted([]*host{sleepingPeer})
			c.RunFor(4 * time.Minute) // Every holder has asked about its copies.
			c.assertResult(c.readFirstObject(), resultRefused)
			removeCut()
			c.waitForCondition(time.Minute, "the witness has merged its ledger", sleepingPeer.node.Witness.IsEmpty)
			c.resumeRecovery(sleepingPeer)
			c.assertFirstObjectIs(1)
		})
	}
}

// No survivor knows whether the adopted store was acknowledged, so its predecessor may be neither served nor wiped.
func TestPredecessorOfALostAdoptedStoreStaysOrphanedInTheNextGeneration(t *testing.T) {
	t.Parallel()
	runPausedScript(t, shape{peerCount: 21, groupCount: 1, witnessCount: 5, objectCount: 1, clientCount: 1, epoch: 5 * time.Second}, func(c *cluster) {
		object, group := c.oracle.objects[c.objects[0]], c.oracle.groups[0]
		predecessor, formerHolder, sleepingPeer := object.record.Label.GetRef(), c.getHolder(c.objects[0]), c.listWitnesses()[0]
		formerHolder.crashPeer(false)
		receiver := c.abortDeliveredStore()
		sleepingPeer.crashPeer(false)
		for _, h := range c.listWitnesses()[1:] {
			h.destroyHost()
		}
		receiver.startPeer()
		s := &recoveryScenario{injector: &injector{cluster: c}}
		s.runUntilAdopted([]*host{sleepingPeer, formerHolder})
		c.waitForCondition(time.Minute, "the group has all its voters", func() bool { return group.route.CountVoters() == c.witnessCount })
		c.assertTrue(group.ledger.GetRecovery().IsAwaitingWitness() && object.record.Label.Version > predecessor.Version,
			"the record has %+v, expected the aborted store while a witness is awaited", object.record.Label.GetRef())

		c.RunFor(5 * time.Second) // A holder that has become a witness hands the copy on.
		receiver = c.getHolder(c.objects[0])
		receiver.disk.corruptCopy(object.getCopyKey())
		receiver.crashPeer(false)
		delete(receiver.disk.copies, object.getCopyKey())
		receiver.startPeer()
		c.RunFor(5 * time.Second)
		for _, h := range c.listHosts(func(h *host) bool { return c.isWitness(h, 0) && h != receiver })[:3] {
			h.destroyHost()
		}
		sleepingPeer.destroyHost()
		formerHolder.startPeer()
		c.RunFor(10 * time.Second)
		c.requirePlan().requireFinish()

		c.RunFor(4 * time.Minute) // Every holder has asked about its copies.
		c.assertResult(c.readFirstObject(), resultRefused)
		holder := formerHolder
		if c.isWitness(formerHolder, 0) { // A new witness hands off its copies of the group.
			kept := slices.DeleteFunc(group.ledger.GetRecovery().ListQuarantinedRecords(), func(record protocol.Record) bool { return record.Label.Version != predecessor.Version })
			c.assertTrue(len(kept) == 1, "the group keeps %d records of version %d, expected 1", len(kept), predecessor.Version)
			c.assertTrue(len(formerHolder.disk.copies) == 0, "the new witness has %d copies, expected 0", len(formerHolder.disk.copies))
			predecessor, holder = kept[0].Label.GetRef(), c.hostsByID[kept[0].GetHolder()]
		}
		status, code := getCopyStatus(group.ledger, predecessor), holder.disk.checkCopy(predecessor)
		c.assertTrue(status == protocol.CopyStatusOrphaned && code == protocol.CodeOK, "copy %+v has status %v and is %s, expected an intact orphan", predecessor, status, code)
	})
}

// abortDeliveredStore returns a stopped peer with the copy of a store that its group has aborted.
func (c *cluster) abortDeliveredStore() (receiver *host) {
	writer := c.startClient(protocol.RoleWriter)
	c.holdMessages(func(from, _ *host, message protocol.Message) (isCommit bool) {
		if request, isRequest := message.(*protocol.GroupRequest); isRequest && receiver == nil {
			if _, isCommit = request.Body.Message.(*protocol.Commit); isCommit {
				receiver = from
			}
		}
		return isCommit
	})
	writer.process.Run(func() { writer.storeObjects(c.objects[:1], smallObjectSize, false, func() {}) })
	c.assertTrue(c.RunUntil(time.Minute, func() bool { return receiver != nil }), "no receiver sent a Commit")
	receiver.crashPeer(false)
	writer.process.Crash(true)
	c.waitForCondition(25*time.Second, "the store is aborted", func() bool {
		return c.oracle.groups[0].ledger.GetStatus(&protocol.GetGroupStatus{}, 0, 0).PendingTransferCount == 0
	})
	c.RunFor(time.Second)
	return receiver
}
