package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"custody/internal/core/recovery"
	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

const (
	// restorationTimeout is the time of T3, from the end of the faults and the revocation of the destroyed peers.
	restorationTimeout = 2 * time.Minute
	// faultDuration exceeds the time in which a group notices a silent holder, at the epoch of toleranceShape.
	faultDuration = 90 * time.Second
	// maxWriteBurstCount adjacent documents are most of a stripe's members, or more.
	maxWriteBurstCount = 12
)

var toleranceShape = shape{Parity: true, groupCount: 1, witnessCount: 5, objectCount: 240, clientCount: 2, epoch: 20 * time.Second}

// toleranceScenario writes beside faults, and destroys the holders whose loss is worst. The oracle checks T1 and T2 throughout.
type toleranceScenario struct {
	*cluster
	target int
	// protected has the versions that their group called protected when a holder was destroyed.
	protected map[protocol.ObjectID]protocol.Version
	isWriting map[protocol.ObjectID]bool
	writes    []*operation
}

func (s *toleranceScenario) listDocuments() (documents []*documentFacts) {
	for _, id := range s.objects {
		if object := s.oracle.objects[id]; object != nil && object.exists {
			documents = append(documents, s.oracle.getDocument(s.oracle.groups[0].facts, id))
		}
	}
	return documents
}

// startWrites deletes or stores some adjacent documents, which were stored together and so share stripes.
func (s *toleranceScenario) startWrites() {
	first, cl, deletes := s.Random.IntN(len(s.objects)), s.clients[s.Random.IntN(len(s.clients))], s.DrawChance(0.4)
	written := slices.DeleteFunc(s.listGroupObjects(first, 1+s.Random.IntN(1+s.Random.IntN(maxWriteBurstCount))), func(id protocol.ObjectID) bool { return s.isWriting[id] })
	for _, id := range written {
		s.isWriting[id] = true
		finishWrite := func() { delete(s.isWriting, id) }
		cl.process.Run(func() {
			if deletes {
				s.writes = append(s.writes, cl.deleteObject(id, false, finishWrite))
			} else {
				s.writes = append(s.writes, cl.storeObjects([]protocol.ObjectID{id}, smallObjectSize, false, finishWrite)...)
			}
		})
	}
}

func (s *toleranceScenario) runWrites(duration time.Duration) {
	for end := s.GetNow() + duration; s.GetNow() < end; s.RunFor(s.DrawDuration(0, 6*time.Second)) {
		s.startWrites()
	}
}

func (s *toleranceScenario) waitForWrites() {
	s.waitForCondition(time.Minute, "every write has ended", func() bool { return len(s.isWriting) == 0 })
}

// findWorstHolders returns the count holders without which a protected document has the fewest spare shards.
func (s *toleranceScenario) findWorstHolders(count int) (worst []*host) {
	minSpareCount := 2 * protocol.SlotCount
	for _, document := range s.listDocuments() {
		if !s.oracle.groups[0].isClaimed(document.label) {
			continue
		}
		if lost, isFound := document.findFatalLoss(shardFacts.isOnDisk, count); isFound {
			return lost
		}
		var fullest []*host
		for _, share := range document.stripes[0].listShares(shardFacts.isOnDisk) {
			fullest = append(fullest, share.holder)
		}
		fullest = fullest[:min(count, len(fullest))]
		if spareCount := document.measureBestStripe(func(stripe *stripeFacts) int { return stripe.countSpares(shardFacts.isOnDisk, fullest...) }); spareCount < minSpareCount {
			worst, minSpareCount = fullest, spareCount
		}
	}
	return worst
}

func (s *toleranceScenario) destroyWorstHolders(count int) {
	for _, document := range s.listDocuments() {
		if s.oracle.groups[0].isClaimed(document.label) {
			s.protected[document.label.Object] = document.label.Version
		}
	}
	for _, h := range s.findWorstHolders(count) {
		s.recordEvent("worst holder destroyed", "peer", h)
		h.destroyHost()
	}
	s.assertNoProtectedDocumentIsLost()
}

func (s *toleranceScenario) assertNoProtectedDocumentIsLost() {
	for _, document := range s.listDocuments() {
		if s.protected[document.label.Object] == document.label.Version && !document.survivesLoss(shardFacts.isOnDisk) {
			s.failRun("protected document %s is lost; the disks have %s", document.label.Object, document.describeStripes(shardFacts.isOnDisk))
		}
	}
}

// replaceDestroyedHosts enrols the successors before the revocation, so that the archive keeps its target.
func (s *toleranceScenario) replaceDestroyedHosts() {
	revocation := protocol.Order{Kind: protocol.OrderRevoke}
	for _, h := range s.listHosts(func(h *host) bool { return h.isDestroyed && !s.isRetired(h) }) {
		revocation.Peers = append(revocation.Peers, h.record.ID)
	}
	if len(revocation.Peers) > 0 {
		s.joinPeers(len(revocation.Peers))
		s.issueOrder(revocation)
	}
}

func (s *toleranceScenario) joinPeers(count int) {
	for range count {
		contacts, joiner := s.listRunningHosts(), s.addHost()
		for _, contact := range contacts {
			joiner.contacts = append(joiner.contacts, contact.record)
		}
		joiner.startPeer()
	}
	s.RunFor(5 * time.Second)
}

// checkTarget returns an error unless each document that the disks still have survives the loss of any target holders.
func (s *toleranceScenario) checkTarget() error {
	s.assertNoProtectedDocumentIsLost()
	for _, document := range s.listDocuments() {
		if !document.survivesLoss(shardFacts.isOnDisk) {
			continue // Its holder was destroyed before it was protected.
		}
		if lost, isFound := document.findFatalLoss(shardFacts.isReadable, s.target); isFound {
			return fmt.Errorf("T3: the loss of %v destroys document %s, which should tolerate %d; its shards are %s", lost, document.label.Object, s.target, document.describeStripes(shardFacts.isReadable))
		}
		if !s.oracle.groups[0].isClaimed(document.label) {
			return fmt.Errorf("T3: document %s does not count as protected; its shards are %s", document.label.Object, document.describeStripes(shardFacts.isReadable))
		}
	}
	return nil
}

// restoreTarget pauses rotation, which at this short epoch would spread the shards by itself.
func (s *toleranceScenario) restoreTarget() {
	s.setRotationPaused(true)
	defer s.setRotationPaused(false)
	s.endFaults()
	s.replaceDestroyedHosts()
	startedAt := s.GetNow()
	s.waitUntil(restorationTimeout, s.checkTarget)
	s.recordEvent(fmt.Sprintf("target restored within %s", (s.GetNow()-startedAt).Truncate(restorationTimeout/4)+restorationTimeout/4))
}

// runAbsence writes while some hosts are out of reach, and destroys the worst holder at a random time.
func (s *toleranceScenario) runAbsence(absent []*host) {
	destroyedAfter := s.DrawDuration(0, 2*faultDuration)
	s.runWrites(faultDuration)
	isReachable := func(shard shardFacts) bool { return shard.isReadable() && !slices.Contains(absent, shard.holder) }
	for _, document := range s.listDocuments() {
		if lost, isFound := document.findFatalLoss(isReachable, 1); isFound && s.oracle.groups[0].isClaimed(document.label) {
			s.failRun("T1: after %s of absences, document %s counts as protected, but is unreadable without %v: %s", faultDuration, document.label.Object, lost, document.describeStripes(isReachable))
		}
	}
	if destroyedAfter < faultDuration {
		s.runWrites(destroyedAfter / 4)
		s.destroyWorstHolders(1)
		s.runWrites(s.epoch)
	}
}

// drawAbsentHosts returns up to half of the holders, and a minority of the witnesses.
func (s *toleranceScenario) drawAbsentHosts() []*host {
	_, followers := s.getRoles()
	return append(s.drawHolders(1+s.Random.IntN((s.peerCount-s.witnessCount+1)/2)), followers[:s.Random.IntN(2)]...)
}

func (s *toleranceScenario) runNight() {
	asleep := s.drawAbsentHosts()
	for _, h := range asleep {
		h.crashPeer(false)
	}
	s.runAbsence(asleep)
}

func (s *toleranceScenario) runSplit() {
	isolated := s.drawAbsentHosts()
	s.isolateHosts(isolated...)
	s.runAbsence(isolated)
}

// runDay expects every write to succeed, and then destroys the worst holder beside further writes.
func (s *toleranceScenario) runDay() {
	s.writes = nil
	s.runWrites(faultDuration / 2)
	s.waitForWrites()
	for _, write := range s.writes {
		s.assertTrue(write.result == resultOK || write.result == resultNotFound, "write %+v has failed without a fault", *write)
	}
	s.runWrites(s.DrawDuration(0, s.epoch))
	s.destroyWorstHolders(1)
	s.runWrites(s.epoch)
}

// runLossOfWitnesses recovers the group from one witness while some holders sleep, and writes before they return.
func (s *toleranceScenario) runLossOfWitnesses() {
	s.waitUntil(repairTimeout, func() error {
		if route := s.oracle.groups[0].route; len(route.Members) != s.witnessCount || route.CountVoters() != s.witnessCount {
			return fmt.Errorf("route %+v does not have exactly %d voters", route, s.witnessCount)
		}
		return nil
	})
	s.joinPeers(s.witnessCount - 1)
	survivor, _ := s.getRoles()
	for _, h := range s.drawHolders(1 + s.Random.IntN((s.peerCount-s.witnessCount)/2)) {
		h.crashPeer(false)
	}
	s.destroyWitnesses(survivor)
	s.runRecovery(recovery.Options{AcceptsStale: true})
	s.runWrites(faultDuration)
	s.waitForWrites()
	s.endFaults()
	s.waitForCondition(restorationTimeout, "the recovery has finished", func() bool { return !s.oracle.groups[0].ledger.GetRecovery().IsRunning() })
	// A document whose holder was destroyed just before the witnesses has not been rebuilt yet, and now needs the consent of E3.
	// Without such a document the run fails, because the group needs no recovery.
	s.startRecovery(s.findRunningHost(), recovery.Options{AcceptsLoss: true, AcceptsStale: true, AcceptsDecoded: true}).runThrough(recovery.StepReport)
	for _, document := range s.listDocuments() {
		isAwaited := document.damage == protocol.CodeUnrecovered && document.survivesLoss(shardFacts.isOnDisk)
		s.assertTrue(!isAwaited, "document %s is unrecovered, although the disks have %s", document.label.Object, document.describeStripes(shardFacts.isOnDisk))
	}
}

func runToleranceScenario(c *cluster) {
	s := &toleranceScenario{cluster: c, target: c.getTarget(), protected: map[protocol.ObjectID]protocol.Version{}, isWriting: map[protocol.ObjectID]bool{}}
	c.oracle.acceptsStale = true
	c.RunFor(5 * time.Second)
	c.storeInBatches(smallObjectSize)
	s.restoreTarget()
	phases := []func(){s.runDay, s.runNight, s.runSplit, s.runLossOfWitnesses}
	for _, index := range c.Random.Perm(len(phases)) {
		phases[index]()
		s.waitForWrites()
		s.restoreTarget()
		if c.DrawChance(0.5) {
			s.destroyWorstHolders(s.target)
			s.restoreTarget()
		}
	}
	s.assertSurvivorsAreRead()
	c.assertNoError(c.history.checkLinearizable(c.objects))
}

func (s *toleranceScenario) assertSurvivorsAreRead() {
	survivors := slices.DeleteFunc(s.listDocuments(), func(document *documentFacts) bool { return !document.survivesLoss(shardFacts.isOnDisk) })
	reads := make([]*operation, len(survivors))
	s.runOperations(len(reads), func(cl *client, index int, done func()) {
		reads[index] = cl.readObject(survivors[index].label.Object, done)
	})
	for _, read := range reads {
		s.assertResult(read, resultOK)
	}
}

// runToleranceSeeds runs every seedDivisor-th seed, because one run simulates about ten minutes.
func runToleranceSeeds(t *testing.T, peerCount int, seedDivisor uint64) {
	t.Parallel()
	size := toleranceShape
	size.peerCount = peerCount
	runSeeds(t, func(seed uint64) Result {
		if (seed-*firstSeed)%seedDivisor != 0 {
			return Result{}
		}
		return runScenario(seed, getTraceOutput(), func(*simnet.World) shape { return size }, runToleranceScenario)
	})
}

func TestToleranceSeedsOn12Peers(t *testing.T) { runToleranceSeeds(t, 12, 250) }

func TestToleranceSeedsOn20Peers(t *testing.T) { runToleranceSeeds(t, 20, 250) }

func TestToleranceSeedsOn40Peers(t *testing.T) { runToleranceSeeds(t, 40, 250) }
