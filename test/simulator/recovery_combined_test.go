package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/core/ledger"
	"custody/internal/core/recovery"
	"custody/internal/protocol"
)

func TestCombinedRecoveryFaultSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(seed uint64) Result {
		return runScenario(seed, getTraceOutput(), drawSleepingWitnessShape, runCombinedScenario)
	})
}

// runCombinedScenario adds to runSleepingWitnessScenario the faults that leave ambiguous evidence: receivers that
// crash during conditional writes, replaced witnesses, unreadable copies, restarted survivors and interrupted runs.
func runCombinedScenario(c *cluster) {
	c.loadObjects(smallObjectSize)
	load := c.startWorkload(2 * time.Second >> c.Random.IntN(4))
	s := &recoveryScenario{injector: &injector{cluster: c}, group: c.oracle.groups[0], lossCount: maxMajorityLossCount}
	if c.DrawChance(0.5) {
		c.setRotationPaused(true)
	}
	if c.DrawChance(0.3) {
		s.replaceWitness()
	}
	restartReceivers := s.crashReceivers()
	loseMajority := s.loseMajorityBesideSleepingPeers
	if c.DrawChance(0.5) {
		loseMajority = s.loseMajorityAtAnOutcome
	}
	sleepingPeers, knownLedgers, wakeSleepingPeers := loseMajority()
	load.stopWorkload()
	restartReceivers()
	c.RunFor(2 * time.Second) // A survivor writes its commit index within a tick.
	for _, h := range c.listRunningHosts() {
		if len(h.disk.records) > 0 && c.DrawChance(0.7) {
			h.restartPeer()
		}
		s.damageCopies(h)
	}
	for c.DrawChance(0.5) {
		run := c.startRecovery(c.findRunningHost(sleepingPeers...), recovery.Options{})
		run.runThrough(recovery.StepClaim + recovery.Step(c.Random.IntN(1+c.Random.IntN(4))))
		run.process.Crash(true)
		c.recordEvent("recovery killed")
	}
	s.runUntilAdopted(sleepingPeers)
	c.setRotationPaused(false)
	s.finishUnderFaults(knownLedgers, wakeSleepingPeers)
}

// loseMajorityAtAnOutcome is loseMajorityBesideSleepingPeers with reachable survivors, one of which has just applied the end of a write.
func (s *recoveryScenario) loseMajorityAtAnOutcome() (sleepingPeers []*host, knownLedgers []*ledger.Ledger, wakeSleepingPeers func()) {
	s.retainObsoleteCopies()
	survivors := s.listWitnesses()
	s.Random.Shuffle(len(survivors), func(left, right int) { survivors[left], survivors[right] = survivors[right], survivors[left] })
	survivors = survivors[:s.witnessCount/2]
	start := s.group.position
	s.RunUntil(stepTimeout, func() bool {
		applied := survivors[0].node.Witness.GetLedger(0)
		return applied != nil && applied.GetLastOutcome() > start
	})
	removeCut := s.addCut(func(_, to protocol.PeerID) bool { return slices.Contains(survivors, s.hostsByID[to]) })
	s.destroyWitnesses(survivors...)
	for _, h := range survivors {
		knownLedgers = h.appendLedgerCopy(knownLedgers)
	}
	s.recordEvent("majority loss", "survivors", survivors)
	s.RunFor(stepTimeout)
	removeCut()
	return nil, knownLedgers, func() {}
}

func (s *recoveryScenario) replaceWitness() {
	replaced := s.listWitnesses()[s.Random.IntN(s.witnessCount)]
	replaced.setState(protocol.PeerDanger)
	s.waitForCondition(time.Minute, "the witness is replaced", func() bool { return replaced.node.Witness.IsEmpty() && s.checkGroups() == nil })
	replaced.setState(protocol.PeerActive)
}

// crashReceivers stops up to two peers that have just written a copy, so that they keep it whatever its outcome.
func (s *recoveryScenario) crashReceivers() (restartReceivers func()) {
	var crashed []*host
	s.observeStep = func(name step, h *host) {
		if name == stepCommitSent && len(crashed) < 2 && s.DrawChance(0.2) {
			crashed = append(crashed, h)
			s.Schedule(0, func() { h.crashPeer(false) })
		}
	}
	return func() {
		s.observeStep = func(step, *host) {}
		s.RunFor(time.Millisecond)
		for _, h := range crashed {
			h.startPeer()
		}
	}
}

func (s *recoveryScenario) damageCopies(h *host) {
	for _, key := range h.disk.listCopyKeys() {
		if s.DrawChance(0.1) {
			s.recordEvent("corrupt copy", "peer", h, "object", key.object, "transfer", key.transfer)
			h.disk.corruptCopy(key)
			stored := h.disk.copies[key]
			stored.isTruncated = s.DrawChance(0.5)
			h.disk.copies[key] = stored
		}
	}
}
