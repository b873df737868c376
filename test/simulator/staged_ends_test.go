package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/core/ledger/stripes"
	"custody/internal/core/timing"
	"custody/internal/protocol"
)

// stagedStates are those in which a ledger can have a staged version: without a stripe, in one without rows, and in an encoded one.
var stagedStates = []writeStep{writeStaged, writeStripePrepared, writeEncoded}

// holdStore keeps the store in one of stagedStates until the next passMessages, and returns its transfer.
func (s *stagedScenario) holdStore(state writeStep) (transfer protocol.TransferID) {
	s.holdMessages(func(_, _ *host, message protocol.Message) bool {
		if offer, isOffer := message.(*protocol.Offer); isOffer {
			return state == writeStaged && offer.Purpose == protocol.PurposeDerivation
		}
		if _, isStart := message.(*protocol.StartDerivation); isStart || !isGroupRequest[*protocol.Commit](nil, nil, message) {
			return isStart && state == writeStaged
		}
		committed := message.(*protocol.GroupRequest).Body.Message.(*protocol.Commit).Transfer
		return state == writeEncoded && committed == transfer || state == writeStripePrepared && len(s.oracle.groups[0].prepared[committed].Stripes) > 0
	})
	s.runUntilStep(writeStaged)
	for pending := range s.oracle.groups[0].ledger.IterateTransfers() {
		if len(pending.StagedIndexes) > 0 {
			transfer = pending.ID
		}
	}
	if state == writeEncoded { // The leader must have answered the Commit that it has already received.
		s.runUntilStep(writeStripePrepared)
		encoder := s.peers[roleEncoder].process
		encoder.Pause()
		s.RunFor(1500 * time.Millisecond)
		encoder.Resume()
	}
	s.runUntilStep(state)
	if state == writeStripePrepared {
		s.runUntilStep(writeRowsCommitSent)
	}
	s.assertTrue(s.isPending(transfer), "store %d has ended, expected that it stays at step %d", transfer, state)
	return transfer
}

func (c *cluster) isPending(transfer protocol.TransferID) bool {
	return c.oracle.groups[0].ledger.IsPending(transfer)
}

// runInEachStagedState runs script on an overwrite that has started.
func runInEachStagedState(t *testing.T, states []writeStep, script func(s *stagedScenario, transfer protocol.TransferID)) {
	t.Helper()
	t.Parallel()
	for _, state := range states {
		runScript(t, getStagedRecoveryShape(), func(c *cluster) {
			s := newStagedScenario(c, writeOverwrite)
			s.startWrite()
			script(s, s.holdStore(state))
		})
	}
}

// assertNothingRemains requires that transfer ends without its commit. The oracle checks its keys.
func (s *stagedScenario) assertNothingRemains(transfer protocol.TransferID) {
	s.waitForCondition(stagedStoreEndTimeout, "the store has ended", func() bool { return !s.isPending(transfer) })
	s.passMessages()
	s.assertTrue(s.oracle.staging.getStore(s.store.value).committedVersion != protocol.Version(transfer), "store %d has committed", transfer)
	s.waitForOutcome()
	s.waitUntil(quiescenceTimeout, func() error { return s.checkRemnants(s.store.value) })
	s.assertNoError(s.history.checkLinearizable(s.objects))
}

func TestAbortedStagedStoreLeavesNothing(t *testing.T) {
	runInEachStagedState(t, stagedStates, func(s *stagedScenario, transfer protocol.TransferID) {
		_, err := requestGroup[*protocol.Done](s.cluster, s.writer, &protocol.Abort{Transfer: transfer})
		s.assertNoError(err)
		s.writer.process.Crash(true)
		s.assertNothingRemains(transfer)
		s.assertFirstObjectIs(getValue(s.previous.Digest))
	})
}

func TestRetryOfAStagedStoreLeavesNothingOfItsFirstAttempt(t *testing.T) {
	runInEachStagedState(t, stagedStates, func(s *stagedScenario, transfer protocol.TransferID) {
		receiver := s.peers[roleReceiver]
		receiver.crashPeer(true)
		s.waitForCondition(operationTimeout, "the client has prepared again", func() bool { return !s.isPending(transfer) })
		receiver.startPeer()
		s.assertNothingRemains(transfer)
		s.assertFirstObjectIs(s.assertResult(s.store, resultOK).value)
	})
}

func TestLeaderAbortsAStagedStoreThatGetsNoParity(t *testing.T) {
	runInEachStagedState(t, stagedStates[:2], func(s *stagedScenario, transfer protocol.TransferID) {
		s.writer.process.Crash(true)
		s.assertNothingRemains(transfer)
		s.assertFirstObjectIs(getValue(s.previous.Digest))
	})
}

func TestRefusedStoreLeavesThePreviousVersionProtected(t *testing.T) {
	runInEachStagedState(t, stagedStates[:2], func(s *stagedScenario, transfer protocol.TransferID) {
		s.waitForCondition(2*operationTimeout, "the client has its result", func() bool { return s.isDone })
		s.assertResult(s.store, resultRefused)
		s.assertNothingRemains(transfer)
		s.assertSurvivesItsHolder()
	})
}

func TestSupersededStagedStoreLeavesNothing(t *testing.T) {
	runInEachStagedState(t, stagedStates[2:], func(s *stagedScenario, transfer protocol.TransferID) {
		s.writer.process.Crash(true)
		later := s.assertResult(s.storeFirstObject(), resultOK)
		s.passMessages()
		s.assertNothingRemains(transfer)
		s.assertFirstObjectIs(later.value)
	})
}

// runSharedStripeScript stages four versions in one stripe, of which endOthers may end all but the last.
// The rows have the bytes of the first version, so that stripe must then be replaced.
func runSharedStripeScript(t *testing.T, endOthers func(*cluster)) {
	t.Helper()
	t.Parallel()
	runScript(t, getStagedRecoveryShape(), func(c *cluster) {
		s := newStagedScenario(c, writeOverwrite)
		var batch []*operation
		s.writer.process.Run(func() { batch = s.writer.storeObjects(c.objects[:4], smallObjectSize, false, func() {}) })
		s.store = batch[0]
		transfer := s.holdStore(writeEncoded)
		s.writer.process.Crash(true)
		c.assertTrue(slices.ContainsFunc(c.listStripes(), func(stripe *stripes.Stripe) bool { return stripe.StagedSlots.CountSlots() == len(batch) }), "the versions share no stripe")
		endOthers(c)
		c.passMessages()
		s.assertNothingRemains(transfer)
		c.assertTrue(getValue(c.oracle.objects[c.objects[3]].record.Label.Digest) == batch[3].value, "the version that nothing has ended has not committed")
	})
}

func TestStagedVersionOutlivesTheOtherMembersOfItsStripe(t *testing.T) {
	runSharedStripeScript(t, func(c *cluster) {
		c.runOperations(1, func(cl *client, _ int, done func()) { cl.storeObjects(c.objects[:3], smallObjectSize, false, done) })
	})
}

// The delete ends the item, and leaves its transfer pending.
func TestStagedVersionThatADeleteCancelsLeavesNothing(t *testing.T) {
	runSharedStripeScript(t, func(c *cluster) {
		c.assertResult(c.storeFirstObject(), resultOK)
		c.assertResult(c.deleteFirstObject(), resultOK)
	})
}

func TestReceiverInDangerGivesUpAStagedStore(t *testing.T) {
	for name, restartsReceiver := range map[string]bool{"with its stream": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			runInEachStagedState(t, stagedStates[:2], func(s *stagedScenario, transfer protocol.TransferID) {
				receiver := s.peers[roleReceiver]
				s.writer.process.Crash(true) // Its retry would end the store.
				if restartsReceiver {
					receiver.restartPeer()
				}
				receiver.setState(protocol.PeerDanger)
				s.waitForCondition(10*time.Second, "the receiver has no copy", func() bool { return len(receiver.disk.copies) == 0 && receiver.node.IsEmpty() })
				s.assertNothingRemains(transfer)
				s.assertFirstObjectIs(getValue(s.previous.Digest))
			})
		})
	}
}

// The new witness has only a snapshot of the staged state, and must apply the commit like the others.
func TestSnapshotHasTheStagedVersions(t *testing.T) {
	runInEachStagedState(t, stagedStates, func(s *stagedScenario, transfer protocol.TransferID) {
		s.writer.process.Crash(true)
		leader, followers := s.getRoles()
		followers[0].setState(protocol.PeerDanger)
		s.waitForCondition(time.Minute, "a learner has replaced the witness", func() bool { return !s.isWitness(followers[0], 0) })
		s.assertTrue(s.isPending(transfer), "store %d has ended before the snapshot", transfer)
		s.passMessages()
		s.waitForOutcome()
		s.assertFirstObjectIs(s.store.value)
		s.waitForFullProtection(10) // No entry follows.
		s.RunFor(5 * time.Second)
		s.assertReplaced(followers[0], leader)
	})
}

func TestStagedStoreIsRefusedWithinItsTimeoutAndOneAllowance(t *testing.T) {
	t.Parallel()
	runScript(t, stagedShape, func(c *cluster) {
		s := newStagedScenario(c, writeOverwrite)
		c.holdMessages(isDerivationOffer)
		s.writer.process.Run(func() {
			s.store = s.writer.storeObjects(c.objects[:1], largeObjectSize, false, func() { s.isDone = true })[0]
		})
		const uploadDuration = 5 * time.Second // The receiver first measures its uplink.
		c.waitForCondition(operationTimeout+uploadDuration+largeObjectSize*timing.ParityDurationPerByte, "the client has its result", func() bool { return s.isDone })
		c.assertResult(s.store, resultRefused)
	})
}
