package simulator

import (
	"testing"
	"time"

	"custody/internal/core/recovery"
)

var lostRoles = []peerRole{roleReceiver, roleEncoder, rolePreviousHolder, roleLeader}

// runUntilFault lets the documents rotate beside some writes.
func (s *stagedScenario) runUntilFault(selected stagedCase) {
	s.startWrite()
	s.runUntilStep(selected.step)
	if s.DrawChance(0.25) {
		s.setRotationPaused(false)
	}
}

// finishWrite checks the outcome at once, and again after the repair and the loss of a further peer.
func (s *stagedScenario) finishWrite() {
	s.waitForOutcome()
	s.assertWriteSucceeds()
	s.assertOutcome()
	s.setRotationPaused(true)
	s.waitUntilProtected()
	s.waitUntil(quiescenceTimeout, func() error { return s.checkRemnants(s.store.value) })
	s.assertSurvivesItsHolder()
	s.assertNoError(s.history.checkLinearizable(s.objects))
}

func TestStagedWriteSurvivesTheLossOfAPeerAtEachStep(t *testing.T) {
	runStagedCases(t, stagedShape, listStagedCases(writeKinds, lostRoles...), func(s *stagedScenario, selected stagedCase) {
		s.runUntilFault(selected)
		s.getPeer(selected.role).destroyHost()
		s.finishWrite()
	})
}

func TestStagedWriteSurvivesTheLossOfAPeerAndItsClientAtEachStep(t *testing.T) {
	runStagedCases(t, stagedShape, listStagedCases(writeKinds, append(lostRoles, roleNone)...), func(s *stagedScenario, selected stagedCase) {
		s.runUntilFault(selected)
		s.writer.process.Crash(s.DrawChance(0.5))
		if selected.role != roleNone {
			s.getPeer(selected.role).destroyHost()
		}
		s.finishWrite()
	})
}

// With roleNone every host loses its power.
func TestStagedWriteSurvivesARestartAtEachStep(t *testing.T) {
	cases := listStagedCases([]writeKind{writeOverwrite, writeManifest}, roleReceiver, roleEncoder, roleLeader, roleNone)
	runStagedCases(t, stagedShape, cases, func(s *stagedScenario, selected stagedCase) {
		s.runUntilFault(selected)
		if s.DrawChance(0.3) {
			s.writer.process.Crash(true)
		}
		if selected.role == roleNone {
			for _, h := range s.hosts {
				h.cutPower()
			}
		} else {
			s.getPeer(selected.role).crashPeer(true)
		}
		s.RunFor(s.DrawDuration(0, 2*time.Second))
		s.endFaults()
		s.finishWrite()
	})
}

// The deposed leader still has the receiver's Commit, and its planner's decisions.
func TestStagedWriteSurvivesAnElectionAtEachStep(t *testing.T) {
	runStagedCases(t, stagedShape, listStagedCases(writeKinds, roleLeader), func(s *stagedScenario, selected stagedCase) {
		s.runUntilFault(selected)
		if leader := s.getPeer(roleLeader); s.DrawChance(0.5) {
			s.isolateHosts(leader)
		} else {
			leader.process.Pause()
		}
		s.RunFor(s.DrawDuration(time.Second, 8*time.Second))
		s.endFaults()
		s.finishWrite()
	})
}

// getStagedRecoveryShape keeps its target without its witnesses.
func getStagedRecoveryShape() shape {
	size := stagedShape
	size.peerCount += size.witnessCount
	return size
}

// assertPreviousVersionIsKept requires the previous version on a disk for as long as an adopted successor is unprotected.
func (s *stagedScenario) assertPreviousVersionIsKept() {
	object := s.oracle.objects[s.name]
	if s.previous.Object != s.name || s.oracle.staging.getStore(s.store.value).committedVersion != 0 || s.peers[rolePreviousHolder].isDestroyed ||
		!object.exists || object.record.Label.Version == s.previous.Version {
		return
	}
	if err := s.checkLosses(1); err != nil && len(s.listIntactCopies(s.previous)) == 0 {
		s.failRun("the previous version %d is wiped, although %v", s.previous.Version, err)
	}
}

// recoverWrite destroys the witnesses but survivors, and checks the outcome after their recovery.
func (s *stagedScenario) recoverWrite(survivors ...*host) {
	s.checkEntry = s.assertPreviousVersionIsKept
	if s.DrawChance(0.5) {
		s.writer.process.Crash(true)
	}
	s.destroyWitnesses(survivors...)
	s.RunFor(s.DrawDuration(0, 30*time.Second>>s.Random.IntN(4)))
	s.endFaults()
	s.runRecovery(recovery.Options{})
	s.waitUntilOpen()
	s.startRecovery(s.findRunningHost(), recovery.Options{AcceptsLoss: true, AcceptsDecoded: true}).runThrough(recovery.StepReport)
	s.assertTrue(!s.oracle.groups[0].ledger.GetRecovery().IsRunning(), "the recovery has not finished")
	s.waitForOutcome()
	s.assertOutcome()
	s.recordEvent("recovered", "kept", len(s.oracle.groups[0].ledger.GetRecovery().ListQuarantinedRecords()))
	s.setRotationPaused(true)
	s.waitUntilProtected()
	s.assertSurvivesItsHolder()
}

func TestStagedWriteIsRecoveredWithoutASurvivorAtEachStep(t *testing.T) {
	runStagedCases(t, getStagedRecoveryShape(), listStagedCases(writeKinds, roleNone), func(s *stagedScenario, selected stagedCase) {
		s.runUntilFault(selected)
		s.recoverWrite()
	})
}

// The survivor has the log up to any earlier step.
func TestStagedWriteIsRecoveredFromAStaleSurvivorAtEachStep(t *testing.T) {
	runStagedCases(t, getStagedRecoveryShape(), listStagedCases(writeKinds, roleNone), func(s *stagedScenario, selected stagedCase) {
		_, followers := s.getRoles()
		s.startWrite()
		s.runUntilStep(writeStep(s.Random.IntN(int(selected.step) + 1)))
		s.isolateHosts(followers[0])
		s.runUntilStep(selected.step)
		s.recoverWrite(followers[0])
	})
}

func TestStagedWriteIsRecoveredWithoutAHolderAtEachStep(t *testing.T) {
	cases := listStagedCases([]writeKind{writeOverwrite, writeMove}, roleNone, roleReceiver, roleEncoder, rolePreviousHolder)
	runStagedCases(t, getStagedRecoveryShape(), cases, func(s *stagedScenario, selected stagedCase) {
		s.runUntilFault(selected)
		if selected.role != roleNone {
			s.getPeer(selected.role).destroyHost()
		}
		s.recoverWrite(s.getPeer(roleLeader))
	})
}
