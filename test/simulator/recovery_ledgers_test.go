package simulator

import (
	"errors"
	"slices"
	"testing"
	"time"

	"custody/internal/core/ledger"
	clientcore "custody/internal/core/operation"
	"custody/internal/core/recovery"
	"custody/internal/protocol"
	"custody/test/testassert"
)

func TestRecoveryRefusesAStoreWhosePreconditionHasFailed(t *testing.T) {
	t.Parallel()
	runScript(t, getRecoveryShape(), func(c *cluster) {
		c.setRotationPaused(true)
		_, followers := c.getRoles()
		// The acknowledged store is prepared first, so it has the lower version.
		winner, deliverCommit := c.deliverStore(true)
		loser, _ := c.deliverStore(true)
		c.assertTrue(loser != winner, "peer %s has received both stores", loser)
		loser.crashPeer(false)
		deliverCommit()
		c.waitForCondition(5*time.Second, "the first store has committed", func() bool { return c.oracle.objects[c.objects[0]] != nil })
		acknowledged := getValue(c.oracle.objects[c.objects[0]].record.Label.Digest)
		c.RunFor(time.Second)
		c.destroyWitnesses(followers[0])
		c.endFaults()
		c.requirePlan().requireFinish()
		c.assertFirstObjectIs(acknowledged)
	})
}

// deleteBesideStoppedHolder returns a stopped peer that still has the copy of the deleted object.
func (c *cluster) deleteBesideStoppedHolder() (holder *host) {
	holder = c.getHolder(c.objects[0])
	holder.crashPeer(false)
	c.assertResult(c.deleteFirstObject(), resultOK)
	c.RunFor(2 * time.Second)
	return holder
}

// interruptBootstrap starts a generation on a survivor that is cut off before any other peer learns of it.
func (c *cluster) interruptBootstrap(run *recoveryRun) (survivor *host, removeCut func()) {
	survivor = c.hostsByID[run.requireThrough(recovery.StepClaim).getResult().Survivors[0]]
	removeCut = c.addCut(func(from, _ protocol.PeerID) bool { return from == survivor.record.ID })
	run.runThrough(recovery.StepBootstrap)
	run.process.Crash(true)
	return survivor, removeCut
}

func TestRepeatedRecoveryMergesTheLedgerOfAnInterruptedOne(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		holder := c.deleteBesideStoppedHolder()
		c.destroyWitnesses(c.listWitnesses()[0])
		holder.startPeer()
		survivor, removeCut := c.interruptBootstrap(c.requirePlan())
		result := c.startRecovery(holder, recovery.Options{AcceptsLoss: true}).requireThrough(recovery.StepFinish).getResult()
		c.assertTrue(result.Generation > 1 && !result.IsOpen, "the result is %+v, expected a later generation that is closed", result)
		c.oracle.objects[c.objects[0]].newest.isDeleted = true
		removeCut()
		c.waitUntilOpen()
		c.resumeRecovery(survivor)
		c.assertResult(c.readFirstObject(), resultNotFound)
	})
}

func TestRecoveryMergesTheLedgerOfAWitnessThatNoPeerKnows(t *testing.T) {
	t.Parallel()
	size := getRecoveryShape()
	size.witnessCount = 3
	runPausedScript(t, size, func(c *cluster) {
		leader, followers := c.getRoles()
		holder := c.getHolder(c.objects[0])
		// Repair leaves two reachable peers outside the group, so it may choose any of three.
		candidates := c.listHosts(func(h *host) bool { return !c.isWitness(h, 0) && h != holder })[:3]
		c.isolateHosts(append([]*host{leader, followers[0]}, candidates...)...)
		c.waitForCondition(10*time.Minute, "the far side has replaced a witness", func() bool { return !c.isWitness(followers[1], 0) && c.oracle.groups[0].route.CountVoters() == 3 })
		successor := candidates[slices.IndexFunc(candidates, func(h *host) bool { return c.isWitness(h, 0) })]
		c.cuts = nil
		c.addCut(func(from, to protocol.PeerID) bool {
			isFar := func(peer protocol.PeerID) bool {
				h := c.hostsByID[peer]
				return h == nil || h == leader || h == followers[0] || slices.Contains(candidates, h)
			}
			return isFar(from) != isFar(to)
		})
		c.assertResult(c.deleteFirstObject(), resultOK)
		c.RunFor(2 * time.Second)
		successor.crashPeer(false)
		for _, h := range append(slices.DeleteFunc(candidates, func(h *host) bool { return h == successor }), leader, followers[0]) {
			h.destroyHost()
		}
		c.clients[0].process.Crash(true)
		c.clients[0], c.cuts = c.startClient(protocol.RoleWriter), nil
		result := c.startRecovery(holder, recovery.Options{AcceptsLoss: true}).requireThrough(recovery.StepFinish).getResult()
		c.assertTrue(!result.IsOpen && len(result.UnreachableWitnesses) == 0, "the result is %+v, expected a closed group that awaits no witness", result)
		c.holdMessages(isGroupRequest[*protocol.MergeSurvivor])
		successor.startPeer()
		c.RunFor(3 * time.Minute)
		c.assertResult(c.readFirstObject(), resultRefused)
		c.passMessages()
		c.resumeRecovery(successor)
		c.assertResult(c.readFirstObject(), resultNotFound)
	})
}

func TestRecoveryFinishesIfOnlySurvivorsCanBecomeWitnesses(t *testing.T) {
	t.Parallel()
	runScript(t, minimalShape, func(c *cluster) {
		c.setRotationPaused(true)
		c.loadObjects(smallObjectSize)
		c.RunFor(2 * time.Second)
		witnesses := c.listWitnesses()
		c.listHosts(func(h *host) bool { return !c.isWitness(h, 0) && h != c.getHolder(c.objects[0]) })[0].destroyHost()
		for _, h := range witnesses[:3] {
			h.destroyHost()
		}
		// The three peers that remain are two survivors and the holder.
		c.startRecovery(witnesses[3], recovery.Options{AcceptsLoss: true}).requireFinish()
		c.assertFirstObjectIs(1)
	})
}

func TestStaleRecoveryStartsOnlyIfLostWritesAreAccepted(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		for _, h := range c.listWitnesses()[:3] {
			h.crashPeer(false)
		}
		run := c.startRecoveryOn(c.startClient(protocol.RoleAdministrator), c.findRunningHost(), recovery.Options{AcceptsStale: true})
		run.runThrough(recovery.StepBootstrap)
		c.assertTrue(errors.Is(run.getResult().Err, recovery.ErrWritesMayBeLost), "the result is %+v, expected a refusal", run.getResult())
	})
}

func TestInterruptedRecoverySeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(seed uint64) Result {
		return runScenario(seed, getTraceOutput(), drawSleepingWitnessShape, runInterruptedScenario)
	})
}

// runInterruptedScenario loses a majority under conditional writes, and stops the first runs of the recovery at any step,
// together with a peer. The finished group must then agree with every survivor about preconditions and requests.
func runInterruptedScenario(c *cluster) {
	c.loadObjects(smallObjectSize)
	requests := c.recordWriteRequests()
	load := c.startWorkload(time.Second >> c.Random.IntN(4))
	s := &recoveryScenario{injector: &injector{cluster: c}, group: c.oracle.groups[0], lossCount: maxMajorityLossCount}
	c.setRotationPaused(true)
	if c.DrawChance(0.3) {
		s.replaceWitness()
	}
	restartReceivers := s.crashReceivers()
	_, knownLedgers, _ := s.loseMajorityAtAnOutcome()
	load.stopWorkload()
	restartReceivers()
	c.RunFor(2 * time.Second) // A survivor writes its commit index within a tick.
	var stopped []*host
	for range 1 + c.Random.IntN(2) {
		run := c.startRecovery(c.findRunningHost(), recovery.Options{})
		last := recovery.StepClaim + recovery.Step(c.Random.IntN(1+c.Random.IntN(int(recovery.StepFinish-recovery.StepClaim))))
		if run.runThrough(last) {
			faultTarget := c.findRunningHost()
			if survivors := run.getResult().Survivors; len(survivors) > 0 && c.DrawChance(0.8) {
				faultTarget = c.hostsByID[survivors[0]]
			}
			removeCut := c.addCut(func(from, _ protocol.PeerID) bool { return from == faultTarget.record.ID })
			run.startStep()
			c.RunFor(c.DrawDuration(0, 2*time.Second>>c.Random.IntN(6)))
			faultTarget.crashPeer(false)
			removeCut()
			stopped = append(stopped, faultTarget)
			c.recordEvent("recovery killed with a peer", "step", last+1, "peer", faultTarget)
		}
		run.process.Crash(true)
	}
	c.startRecovery(c.findRunningHost(), recovery.Options{}).runThrough(recovery.StepFinish)
	c.setRotationPaused(false)
	for _, h := range stopped {
		h.startPeer()
	}
	s.finishUnderFaults(knownLedgers, func() {})
	for _, known := range knownLedgers {
		s.checkRefusalsAreKept(known)
		s.checkRequestsAreRemembered(known, *requests)
	}
}

// recordWriteRequests collects the request ID of each store and delete from now on.
func (c *cluster) recordWriteRequests() *[]protocol.RequestID {
	requests := new([]protocol.RequestID)
	c.holdMessages(func(from, _ *host, message protocol.Message) bool {
		if request, isRequest := message.(*protocol.GroupRequest); isRequest && from == nil {
			switch command := request.Body.Message.(type) {
			case *protocol.PrepareStore:
				*requests = append(*requests, command.Token.Request)
			case *protocol.Delete:
				*requests = append(*requests, command.Token.Request)
			}
		}
		return false
	})
	return requests
}

// checkRefusalsAreKept checks that no record is of a store that requires a version whose end known has applied.
func (s *recoveryScenario) checkRefusalsAreKept(known *ledger.Ledger) {
	for pending := range known.IterateTransfers() {
		for _, item := range pending.Items {
			recorded, _ := known.GetRecords().FindRecordedCopy(item.Object)
			actual, _ := s.group.ledger.GetRecords().FindRecordedCopy(item.Object)
			isRefused := item.Precondition.Version != 0 && item.Precondition.Version != recorded.Version
			s.assertTrue(!isRefused || actual.Version != protocol.Version(pending.ID), "copy %+v is current, although it requires version %d", actual, item.Precondition.Version)
		}
	}
}

// checkRequestsAreRemembered checks that the group takes no request for new whose outcome known has recorded.
func (s *recoveryScenario) checkRequestsAreRemembered(known *ledger.Ledger, requests []protocol.RequestID) {
	recovered, err := ledger.DecodeSnapshot(s.group.ledger.EncodeSnapshot())
	s.assertNoError(err)
	isRepeated := func(state *ledger.Ledger, request protocol.RequestID) bool {
		retry := &protocol.Delete{Token: protocol.WriteToken{Request: request, Since: state.GetApplied()}, Object: protocol.ObjectID{0xff}}
		outcome, isOutcome := state.Apply(state.GetApplied().GetIndex()+1, &protocol.LogEntry{Command: protocol.Operation{Message: retry}}).(*protocol.Outcome)
		return !isOutcome || outcome.IsRepeated
	}
	for _, request := range requests {
		wasRecorded, isRecorded := isRepeated(known, request), isRepeated(recovered, request)
		s.assertTrue(!wasRecorded || isRecorded, "request %x would apply again, although a witness recorded its outcome", request)
	}
}

// A modified client can open a stream with any labels. A copy of it would block an evacuation, and a recovery would adopt it.
func TestStreamThatDiffersFromItsPrepareStoreLeavesNoCopy(t *testing.T) {
	t.Parallel()
	size := spareShape
	size.objectCount = 2
	runPausedScript(t, size, func(c *cluster) {
		faultTarget, depositor := c.oracle.objects[c.objects[0]].record.Label, c.startClient(protocol.RoleDepositor)
		c.runOperations(1, func(cl *client, _ int, done func()) { cl.deleteObject(c.objects[1], false, done) })
		newItem := func(object protocol.ObjectID) protocol.StoreItem {
			return protocol.StoreItem{Object: object, Name: protocol.SealedName{}.AppendSegment(object[:]), Size: smallObjectSize, Digest: value(100).getDigest()}
		}
		for index, forgeLabel := range []func(*protocol.Label){
			func(label *protocol.Label) {
				label.Object, label.Transfer, label.Version = faultTarget.Object, 1<<40-1, faultTarget.Version
			},
			func(label *protocol.Label) { label.Transfer, label.Version = label.Transfer+1000, label.Version+1000 },
			func(label *protocol.Label) { label.Object = faultTarget.Object }, // Its item was denied.
			func(label *protocol.Label) { label.Version += 1000 },
			func(label *protocol.Label) { label.Digest = value(101).getDigest() },
		} {
			prepared, err := requestGroup[*protocol.Prepared](c, depositor, &protocol.PrepareStore{
				Token: protocol.WriteToken{Request: protocol.RequestID{byte(index + 1)}}, Items: []protocol.StoreItem{newItem(c.objects[0]), newItem(c.objects[1])},
			})
			c.assertNoError(err)
			label := protocol.Label{Object: c.objects[1], Transfer: prepared.Transfer, Version: protocol.Version(prepared.Transfer), Size: smallObjectSize, Digest: value(100).getDigest()}
			forgeLabel(&label)
			header, isEnded := protocol.StreamHeader{Transfer: label.Transfer, Purpose: protocol.PurposeStore, Labels: []protocol.Label{label}}, false
			depositor.table.Peers.MergePeer(c.hostsByID[prepared.Receiver].record)
			depositor.process.Run(func() {
				c.openStream(depositor.process, prepared.Receiver, header, func(int) bool { return true }, func(protocol.Message, error) { isEnded = true })
			})
			c.waitForCondition(time.Minute, "the stream has ended", func() bool { return isEnded })
			c.assertTrue(c.oracle.durableCopies[getCopyKey(label.GetRef())] == nil, "a peer has written the copy %+v", label)
		}
	})
}

// The leader has just offered the receiver a store, which says nothing about this stream.
func TestUnpreparedStreamOfAWriterBlocksNoEvacuation(t *testing.T) {
	t.Parallel()
	runScript(t, spareShape, func(c *cluster) {
		c.setRotationPaused(true)
		c.loadObjects(smallObjectSize)
		writer, receiver, label := c.clients[0], c.getHolder(c.objects[0]), c.oracle.objects[c.objects[0]].record.Label
		label.Transfer, label.Version = 1<<39, 1<<39
		header := protocol.StreamHeader{Transfer: label.Transfer, Purpose: protocol.PurposeStore, Labels: []protocol.Label{label}}
		writer.process.Run(func() {
			c.openStream(writer.process, receiver.record.ID, header, func(int) bool { return true }, func(protocol.Message, error) {})
		})
		c.RunFor(5 * time.Second)
		receiver.setState(protocol.PeerDanger)
		c.waitForCondition(2*time.Minute, "the receiver is empty", receiver.node.Holder.IsEmpty)
		c.assertTrue(c.oracle.durableCopies[getCopyKey(label.GetRef())] == nil, "a peer has written the copy %+v", label)
	})
}

func TestKeptCopyRotates(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		overwritten := c.oracle.objects[c.objects[0]].record.Label
		c.getHolder(c.objects[0]).crashPeer(false)
		c.assertResult(c.storeFirstObject(), resultOK)
		c.destroyWitnesses()
		c.endFaults()
		c.requirePlan().requireFinish()
		c.setRotationPaused(false)
		getKeptCopy := func() protocol.CopyRef {
			return c.oracle.groups[0].ledger.GetRecovery().ListQuarantinedRecords()[0].Label.GetRef()
		}
		for range 3 {
			previous := getKeptCopy()
			c.waitForCondition(c.epoch+protocol.GracePeriod, "the kept copy has moved", func() bool {
				return getKeptCopy() != previous && slices.Equal(c.listIntactCopies(overwritten), []protocol.CopyRef{getKeptCopy()})
			})
		}
	})
}

func TestSecondTotalLossDropsNoAwaitedLedger(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRepeatedRecoveryShape(), func(c *cluster) {
		holder, awaited := c.deleteBesideStoppedHolder(), c.listWitnesses()[0]
		awaited.crashPeer(false)
		c.destroyWitnesses(awaited)
		c.startGenerationWithout(awaited)
		c.destroyWitnesses()
		holder.startPeer()
		c.requirePlan().requireThrough(recovery.StepFinish)
		awaited.startPeer()
		c.waitUntilOpen()
		c.resumeRecovery(awaited)
		c.assertResult(c.readFirstObject(), resultNotFound)
	})
}

func TestRunThatResumesBesideAHealedGroupKeepsItsWrites(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		witnesses := c.listWitnesses()
		removeCut := c.isolateHosts(witnesses...)
		c.oracle.acceptsStale = true
		run := c.startRecovery(c.findRunningHost(witnesses...), recovery.Options{AcceptsStale: true}).requireThrough(recovery.StepClaim)
		removeCut()
		c.RunFor(30 * time.Second)
		holder := c.deleteBesideStoppedHolder()
		c.holdMessages(isGroupRequest[*protocol.CheckCopies])
		holder.startPeer()
		c.RunFor(5 * time.Second)
		run.requireThrough(recovery.StepFinish)
		c.passMessages()
		c.assertTrue(c.readFirstObject().result != resultOK, "the deleted object is served")
		c.resumeRecovery(holder)
		c.assertResult(c.readFirstObject(), resultNotFound)
	})
}

func TestKnownIssueRebuiltGroupStaysClosedBesideAnAbsentPeer(t *testing.T) {
	t.Parallel()
	var violation error
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		absent := c.findRunningHost(append(c.listWitnesses(), c.getHolder(c.objects[0]))...)
		absent.crashPeer(false)
		c.destroyWitnesses(c.listWitnesses()[0])
		c.requirePlan().requireThrough(recovery.StepFinish)
		c.RunFor(5 * time.Minute)
		if c.readFirstObject().result == resultRefused {
			violation = errors.New("the group refuses a read, although the absent peer has neither a copy nor a ledger")
		}
		absent.startPeer()
		c.resumeRecovery(absent)
	})
	testassert.ExpectKnownIssue(t, violation)
}

func TestDeleteThatAClosedGroupRefusedDoesNotApplyTwice(t *testing.T) {
	t.Parallel()
	checkDeleteRetriesInAClosedGroup(t, false)
}

func TestInterruptedDeleteInAClosedGroupDoesNotApplyTwice(t *testing.T) {
	t.Parallel()
	checkDeleteRetriesInAClosedGroup(t, true)
}

// With delaysLaterIDs, each request but the first of the key's sequence arrives only after the group has opened.
func checkDeleteRetriesInAClosedGroup(t *testing.T, delaysLaterIDs bool) {
	runScript(t, mergeShape, func(c *cluster) {
		c.setRotationPaused(true)
		c.loadObjects(smallObjectSize)
		c.waitForMonitors() // Any entry between recordDiscard and the delete would undo the former.
		runDeletion := func(deletion *clientcore.Deletion) (result error) {
			c.runOperations(1, func(cl *client, _ int, done func()) {
				cl.operations.StartDeletion(deletion, operationTimeout, func(err error) {
					result = err
					done()
				})
			})
			return result
		}
		first := clientcore.Deletion{Object: c.objects[0], Key: protocol.RequestID{1}}
		retry, awaited := first, c.listWitnesses()[0]
		c.oracle.recordDiscard(c.oracle.objects[c.objects[0]].record.Label) // The history does not have this delete.
		c.assertNoError(runDeletion(&first))
		stored := c.assertResult(c.storeFirstObject(), resultOK)
		c.RunFor(time.Second)
		awaited.crashPeer(false)
		c.destroyWitnesses(awaited)
		c.startGenerationWithout(awaited)
		deliverDelayed := c.holdMessages(func(_, _ *host, message protocol.Message) bool {
			if request, isRequest := message.(*protocol.GroupRequest); isRequest && delaysLaterIDs {
				command, isDelete := request.Body.Message.(*protocol.Delete)
				return isDelete && command.Token.Request != first.Key
			}
			return false
		})
		for range 2 {
			c.assertTrue(runDeletion(&retry) != nil, "the closed group has accepted a delete")
		}
		awaited.startPeer()
		c.waitUntilOpen()
		c.passMessages()
		deliverDelayed()
		c.assertNoError(runDeletion(&retry))
		c.assertFirstObjectIs(stored.value)
	})
}
