package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/core/recovery"
	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

const (
	maxMajorityLossCount = 3
	stepTimeout          = 3 * time.Second
	// recoveryTimeout bounds the runs of recover-group after the faults have ended.
	recoveryTimeout = 5 * time.Minute
)

func TestRecoverySeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(seed uint64) Result {
		return runScenario(seed, getTraceOutput(), drawRecoveryShape, runRecoveryScenario)
	})
}

func drawRecoveryShape(world *simnet.World) shape {
	size := drawShape(world)
	size.groupCount = 1
	return size
}

// recoveryScenario destroys the majority of the only group, once or repeatedly, and recovers it under load and faults.
type recoveryScenario struct {
	*injector
	group     *groupState
	lossCount int
	// lostGeneration is the newest generation whose majority was destroyed.
	lostGeneration protocol.Generation
	// suspendedRuns were interrupted, and may continue with their old polls, claims and listings.
	suspendedRuns []func()
}

func runRecoveryScenario(c *cluster) {
	c.loadObjects(smallObjectSize)
	load := c.startWorkload(8 * time.Second >> c.Random.IntN(4))
	s := &recoveryScenario{injector: c.startFaults(16 * time.Second >> c.Random.IntN(4)), group: c.oracle.groups[0]}
	s.keepsDisks, c.oracle.acceptsStale = true, c.DrawChance(0.3)
	c.RunFor(c.DrawDuration(0, 20*time.Second))
	s.loseMajority()
	for end := c.GetNow() + c.DrawDuration(0, 2*time.Minute); c.GetNow() < end; {
		c.RunFor(c.DrawDuration(0, 16*time.Second>>c.Random.IntN(8)))
		s.runAdministrator()
		s.isInterrupted()
	}
	s.stopFaults()
	for deadline := c.GetNow() + recoveryTimeout; !s.isRecovered(); c.RunFor(time.Second) {
		c.assertTrue(c.GetNow() < deadline, "the recovery has not finished %s after the faults; route %+v", recoveryTimeout, s.group.route)
		s.runAdministrator()
	}
	restartHistory := s.markHistory()
	c.RunFor(c.DrawDuration(0, 10*time.Second))
	load.stopWorkload()
	restartHistory()
	c.checkConvergence()
	c.discardKeptVersions()
}

func (s *recoveryScenario) isMajorityLost() bool {
	return s.group.position.GetGeneration() <= s.lostGeneration
}

func (s *recoveryScenario) isRecovered() bool {
	return !s.isMajorityLost() && !s.group.ledger.GetRecovery().IsRunning()
}

// loseMajority leaves a minority of fresh or stale witnesses, or none, which may be away for a while.
func (s *recoveryScenario) loseMajority() {
	witnesses := s.listWitnesses()
	s.Random.Shuffle(len(witnesses), func(left, right int) { witnesses[left], witnesses[right] = witnesses[right], witnesses[left] })
	survivors := witnesses[:min(len(witnesses), s.Random.IntN(3))]
	if s.DrawChance(0.5) {
		s.scheduleUndo(s.isolateHosts(survivors...))
		s.RunFor(s.DrawDuration(0, 16*time.Second>>s.Random.IntN(5)))
	}
	if s.DrawChance(0.5) {
		s.retainObsoleteCopies()
	}
	s.runUntilStep(allSteps[s.Random.IntN(len(allSteps))])
	if s.lossCount++; s.lossCount == 1 {
		s.assertNoError(s.history.checkLinearizable(s.objects))
	}
	survivors = survivors[:min(len(survivors), (s.group.route.CountVoters()-1)/2)]
	s.recordEvent("majority loss", "survivors", survivors)
	s.lostGeneration = s.group.position.GetGeneration()
	for _, h := range s.listWitnesses() {
		if !slices.Contains(survivors, h) && !h.isDestroyed {
			s.destroyWitness(h)
		}
	}
	for _, h := range s.listRunningHosts() {
		if (len(h.disk.copies) > 0 || len(h.disk.records) > 0) && s.DrawChance(0.25) {
			[]func(*host){s.crashPeer, s.pausePeer, s.isolatePeer}[s.Random.IntN(3)](h)
		}
	}
}

// retainObsoleteCopies stops some holders until a loss that follows, so that they keep the copies which clients replace meanwhile.
func (s *recoveryScenario) retainObsoleteCopies() {
	duration := s.DrawDuration(0, 10*time.Second)
	for _, h := range s.listRunningHosts() {
		if len(h.disk.copies) > 0 && s.DrawChance(0.5) {
			h.crashPeer(false)
			s.Schedule(duration+stepTimeout, h.startPeer)
		}
	}
	s.RunFor(duration)
}

// runUntilStep returns directly after a peer has reached a step, or after stepTimeout.
func (s *recoveryScenario) runUntilStep(expected step) {
	observeStep, isReached := s.observeStep, false
	s.observeStep = func(actual step, h *host) {
		isReached = isReached || actual == expected
		observeStep(actual, h)
	}
	s.RunUntil(stepTimeout, func() bool { return isReached })
	s.observeStep = observeStep
}

// destroyWitness only empties a host with a fixed address, through which the others find each other.
func (s *recoveryScenario) destroyWitness(h *host) {
	if h.hasFixedAddress {
		s.replaceDisk("empty disk", h, diskImage{})
		return
	}
	h.destroyHost()
	s.recordEvent("join", "peer", s.joinPeer())
}

// isInterrupted decides whether the administrator stops here. Meanwhile the group may lose its majority again.
func (s *recoveryScenario) isInterrupted() bool {
	if s.isStopped || !s.DrawChance(0.15) {
		return false
	}
	if s.lossCount < maxMajorityLossCount && !s.isMajorityLost() && s.DrawChance(0.5) {
		s.loseMajority()
	}
	return true
}

// runAdministrator starts a run of recover-group, or continues a suspended one.
func (s *recoveryScenario) runAdministrator() {
	if len(s.suspendedRuns) > 0 && s.DrawChance(0.3) {
		s.recordEvent("recovery continued")
		continueRun := s.suspendedRuns[0]
		s.suspendedRuns = s.suspendedRuns[1:]
		continueRun()
		return
	}
	if run := s.planRun(); run != nil {
		s.continueRun(run)
	}
}

// planRun returns a run that has found a recovering generation or has planned the next one, or else nil.
func (s *recoveryScenario) planRun() *recoveryRun {
	run := s.startRecovery(s.hosts[s.Random.IntN(len(s.hosts))], recovery.Options{AcceptsStale: s.oracle.acceptsStale, AcceptsLoss: true})
	// With acceptsStale the promises exclude a new generation while a majority lives.
	if !run.runThrough(recovery.StepPlan) || s.oracle.acceptsStale && !run.getResult().IsResumed && !s.isMajorityLost() {
		return nil
	}
	return run
}

// continueRun runs the remaining steps. Before each it may suspend the run, so that other runs overtake it, and during each it may kill it.
func (s *recoveryScenario) continueRun(run *recoveryRun) {
	for next := run.GetNextStep(); next != recovery.StepDone && run.getResult().Err == nil; next = run.GetNextStep() {
		isStarting := !s.isStopped && next <= recovery.StepBootstrap && !run.getResult().IsResumed
		switch {
		case isStarting && s.DrawChance(0.25) || next >= recovery.StepList && s.isInterrupted():
			s.recordEvent("recovery interrupted", "step", next)
			s.suspendedRuns = append(s.suspendedRuns, func() { s.continueRun(run) })
			return
		case !s.isStopped && s.DrawChance(0.03):
			s.recordEvent("recovery killed", "step", next)
			run.startStep()
			s.RunFor(s.DrawDuration(0, 4*s.Conditions.MaxLatency))
			run.process.Crash(false)
			return
		case isStarting && next == recovery.StepClaim && s.DrawChance(0.25):
			s.raceConcurrentRun(run)
		default:
			run.runThrough(next)
		}
	}
	if run.getResult().IsFinished {
		s.recordEvent("recovery finished")
	}
}

// raceConcurrentRun starts another run, whose request to its bootstrap member leaves at the same instant as that of run.
func (s *recoveryScenario) raceConcurrentRun(run *recoveryRun) {
	concurrent := s.planRun()
	if run.runThrough(recovery.StepClaim) && concurrent != nil && concurrent.runThrough(recovery.StepClaim) {
		s.recordEvent("generation requested concurrently")
		concurrent.startStep()
	}
	run.runThrough(recovery.StepBootstrap)
}

// markHistory returns a function that makes the history start at this call, with the values that the records have now.
// A recovery is outside P1, but everything after it is not. A write that began earlier may apply at any later time.
func (s *recoveryScenario) markHistory() (restartHistory func()) {
	earlierCount := len(s.history.operations)
	var initial, open []*operation
	for _, op := range s.history.operations {
		if op.kind != kindRead && op.result == resultUnknown {
			open = append(open, new(*op))
		}
	}
	for _, id := range s.objects {
		// With --accept-stale, the object of an unasked holder gets its record later.
		object := s.oracle.objects[id]
		if object == nil || !object.exists && (!s.oracle.isProtected(object) || !s.oracle.isGivenUp(object)) {
			continue
		}
		label := object.record.Label
		s.assertTrue(object.exists || label.Version == object.newest.ref.Version, "the last record has copy %+v, expected the version of %+v", label.GetRef(), object.newest.ref)
		for _, cl := range s.clients {
			// The history names a version by its value, but a recovery may adopt another attempt of the same store.
			if seen := cl.lastSeen[label.Object]; seen.value == getValue(label.Digest) {
				cl.lastSeen[label.Object] = versionedValue{label.Version, seen.value}
			}
		}
		initial = append(initial, &operation{kind: kindStore, object: label.Object, value: getValue(label.Digest), result: resultOK, callTick: -2, returnTick: -1})
	}
	return func() { s.history.operations = slices.Concat(initial, open, s.history.operations[earlierCount:]) }
}
