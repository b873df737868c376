package simulator

import (
	"slices"
	"testing"
	"testing/cryptotest"
	"time"

	"custody/internal/protocol"
	"custody/internal/simulator/simnet"
)

const (
	maxMajorityLossCount = 3
	// recoveryTimeout bounds the runs of recover-group after the faults have ended.
	recoveryTimeout = 5 * time.Minute
)

func TestRecoverySeeds(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) Result {
		cryptotest.SetGlobalRandom(t, seed)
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
	// founder was asked to start the generation after lostGeneration, or is nil.
	founder *host
	// suspendedRuns were interrupted, and may continue with their old listings.
	suspendedRuns []*recoveryRun
}

func runRecoveryScenario(c *cluster) {
	c.loadObjects(smallObjectSize)
	load := c.startWorkload(8 * time.Second >> c.Random.IntN(4))
	s := &recoveryScenario{injector: c.startFaults(16 * time.Second >> c.Random.IntN(4)), group: c.oracle.groups[0]}
	s.keepsDisks = true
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
}

func (s *recoveryScenario) isMajorityLost() bool {
	return s.group.position.GetGeneration() <= s.lostGeneration
}

func (s *recoveryScenario) isRecovered() bool {
	return !s.isMajorityLost() && !s.group.ledger.IsRecovering()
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
	s.runUntilStep(allSteps[s.Random.IntN(len(allSteps))])
	if s.lossCount++; s.lossCount == 1 {
		s.assertNoError(s.history.checkLinearizable(s.objects))
	}
	survivors = survivors[:min(len(survivors), (s.group.route.CountVoters()-1)/2)]
	s.recordEvent("majority loss", "survivors", survivors)
	if generation := s.group.position.GetGeneration(); generation > s.lostGeneration {
		s.lostGeneration, s.founder = generation, nil
	}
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

// runUntilStep returns directly after a peer has reached a step, or after a few seconds.
func (s *recoveryScenario) runUntilStep(expected step) {
	observeStep, isReached := s.observeStep, false
	s.observeStep = func(actual step, h *host) {
		isReached = isReached || actual == expected
		observeStep(actual, h)
	}
	s.RunUntil(3*time.Second, func() bool { return isReached })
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
	var run *recoveryRun
	if len(s.suspendedRuns) > 0 && s.DrawChance(0.3) {
		s.recordEvent("recovery continued")
		run, s.suspendedRuns = s.suspendedRuns[0], s.suspendedRuns[1:]
	} else if run = s.establishGeneration(); run != nil {
		run.gatherCandidates()
	} else {
		return
	}
	isSuspended := false
	if run.completeRecovery(func() bool { isSuspended = s.isInterrupted(); return isSuspended }) {
		s.recordEvent("recovery finished")
	} else if isSuspended {
		s.recordEvent("recovery interrupted")
		s.suspendedRuns = append(s.suspendedRuns, run)
	}
}

// establishGeneration returns a run whose generation is recovering, or nil.
func (s *recoveryScenario) establishGeneration() *recoveryRun {
	run, isStarted := s.startRecoveryRun(s.hosts[s.Random.IntN(len(s.hosts))])
	if !isStarted {
		return nil
	}
	answers := run.pollReplicas()
	if status := run.requestStatus(); status != nil {
		if !status.Recovering {
			return nil
		}
		s.recordEvent("recovery resumed")
		return run
	}
	if len(answers) <= len(run.silentPeers) {
		return nil
	}
	// The promises exclude a recovery while a majority lives, and two founders at once.
	if s.founder != nil && !s.founder.isDestroyed {
		answers = slices.DeleteFunc(answers, func(answer polledReplica) bool { return answer.peer != s.founder.record.ID })
	}
	// A founder that crashed before its first fsync may have announced a generation of which it has no replica.
	if !s.isMajorityLost() || len(answers) == 0 || answers[0].Replica != 0 && answers[0].Route.Position.GetGeneration() > s.lostGeneration {
		return nil
	}
	if run.generation < s.lostGeneration {
		// No peer that answered knows of the lost generation. The promises exclude that while a peer that does is away.
		if len(run.silentPeers) > 0 {
			s.recordEvent("generation unknown to the majority")
			return nil
		}
		s.recordEvent("generation reused")
		s.lostGeneration = run.generation
		s.group.position, s.group.applied = protocol.NewPosition(run.generation+1, 0)-1, map[protocol.Position]appliedState{}
	}
	s.founder = s.hostsByID[answers[0].peer]
	s.recordEvent("generation requested", "founder", s.founder, "state", *answers[0].ReplicaState)
	if !run.foundGeneration(answers[0].peer) || s.isInterrupted() {
		return nil
	}
	return run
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
	for _, object := range s.group.objects {
		label := object.record.Label
		initial = append(initial, &operation{kind: kindStore, object: label.Object, value: getValue(label.Digest), result: resultOK, callTick: -2, returnTick: -1})
	}
	return func() { s.history.operations = slices.Concat(initial, open, s.history.operations[earlierCount:]) }
}
