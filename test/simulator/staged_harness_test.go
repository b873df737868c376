package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

// stagedStoreEndTimeout covers the leader's abort of a staged store whose client and receiver are gone.
const stagedStoreEndTimeout = 3 * time.Minute

// The last object of stagedShape is absent at first. The others share their stripes.
var stagedShape = shape{Parity: true, peerCount: 12, groupCount: 1, witnessCount: 5, objectCount: 5, clientCount: 1, epoch: 10 * time.Second}

type writeKind string

const (
	writeCreate    writeKind = "create"
	writeOverwrite writeKind = "overwrite"
	writeMove      writeKind = "copy and delete"
	writeManifest  writeKind = "manifest"
)

var writeKinds = []writeKind{writeCreate, writeOverwrite, writeMove, writeManifest}

// writeStep is a point in the first attempt of a staged store, or after its commit.
type writeStep uint8

const (
	writePrepared writeStep = iota
	writeReceived
	writeKeysWriting
	writeCommitSent
	writeStaged
	writeStripePrepared
	writeColumnsRequested
	writeRowsComputed
	writeRowsWriting
	writeRowsCommitSent
	writeEncoded
	writeRowStreaming
	writeCommitted
	writeAcknowledged
	writePreviousWiping
	writeStepCount
)

var (
	receiverSteps = map[step]writeStep{stepBytesReceived: writeReceived, stepKeysWriting: writeKeysWriting, stepCommitSent: writeCommitSent}
	encoderSteps  = map[step]writeStep{
		stepColumnsRequested: writeColumnsRequested, stepRangesComputed: writeRowsComputed, stepKeysWriting: writeRowsWriting,
		stepCommitSent: writeRowsCommitSent, stepStreamOpened: writeRowStreaming,
	}
)

type peerRole string

const (
	roleNone           peerRole = "no peer"
	roleReceiver       peerRole = "receiver"
	roleEncoder        peerRole = "encoder"
	rolePreviousHolder peerRole = "previous holder"
	roleLeader         peerRole = "leader"
)

// stagedCase names the moment and the target of a fault.
type stagedCase struct {
	kind writeKind
	step writeStep
	role peerRole
}

// listStagedCases omits the steps and roles that a write does not have.
func listStagedCases(kinds []writeKind, roles ...peerRole) (cases []stagedCase) {
	for _, role := range roles {
		for _, kind := range kinds {
			for step := range writeStepCount {
				lacksPrevious := kind == writeCreate && (step == writePreviousWiping || role == rolePreviousHolder)
				if !lacksPrevious && (role != roleEncoder || step >= writeStripePrepared) {
					cases = append(cases, stagedCase{kind, step, role})
				}
			}
		}
	}
	return cases
}

// runStagedCases runs each case under one seed. Another -first-seed gives each case another schedule.
func runStagedCases(t *testing.T, size shape, cases []stagedCase, run func(*stagedScenario, stagedCase)) {
	t.Parallel()
	runSeeds(t, func(seed uint64) Result {
		if seed-*firstSeed >= uint64(len(cases)) {
			return Result{}
		}
		selected := cases[seed%uint64(len(cases))]
		result := runScenario(seed, getTraceOutput(), func(world *simnet.World) shape {
			world.Conditions.MaxLatency = 160 * time.Millisecond >> world.Random.IntN(6)
			drawn := size
			drawn.peerCount += []int{0, 0, 2, 8}[world.Random.IntN(4)]
			return drawn
		}, func(c *cluster) { run(newStagedScenario(c, selected.kind), selected) })
		if result.Err != nil {
			result.Err = fmt.Errorf("%w; case %+v", result.Err, selected)
		}
		return result
	})
}

// stagedScenario follows one write of a client of its own, in an archive whose documents are protected.
type stagedScenario struct {
	toleranceScenario
	kind   writeKind
	writer *client
	// name is the object of the store. previous is the version that the write ends, and is zero for a create.
	name     protocol.ObjectID
	previous protocol.Label

	store, deletion *operation // Nil until they have begun.
	isDone          bool
	// hasUnprotectedChunks means that the manifest did not wait for its chunks, so that a loss may force its refusal.
	hasUnprotectedChunks bool

	peers     map[peerRole]*host
	isReached [writeStepCount]bool
	// checkEntry runs after each entry.
	checkEntry func()
}

func newStagedScenario(c *cluster, kind writeKind) *stagedScenario {
	s := &stagedScenario{toleranceScenario: toleranceScenario{cluster: c, target: 1}, kind: kind, name: c.objects[0], peers: map[peerRole]*host{}}
	c.storesChunks = kind == writeManifest
	c.setRotationPaused(true)
	c.RunFor(2 * time.Second)
	var loaded []*operation
	c.runOperations(1, func(cl *client, _ int, done func()) {
		loaded = cl.storeObjects(c.objects[:len(c.objects)-1], smallObjectSize, false, done)
	})
	for _, op := range loaded {
		c.assertResult(op, resultOK)
	}
	c.waitForFullProtection(3)
	c.waitForTrustedReplicas()
	s.writer = c.startClient(protocol.RoleWriter)
	c.RunFor(3 * time.Second)
	if kind != writeCreate {
		s.previous, s.peers[rolePreviousHolder] = c.oracle.objects[s.name].record.Label, c.getHolder(s.name)
	}
	if kind == writeCreate || kind == writeMove {
		s.name = c.objects[len(c.objects)-1]
	}
	s.checkEntry, c.observeStep = s.assertTolerance, s.recordStep
	return s
}

func (s *stagedScenario) startWrite() {
	finishWrite := func() { s.isDone = true }
	s.writer.process.Run(func() {
		switch s.kind {
		case writeManifest:
			s.uploadChunks(finishWrite)
		case writeMove:
			s.store = s.writer.storeObjects([]protocol.ObjectID{s.name}, smallObjectSize, false, func() {
				if s.store.result == resultOK {
					s.deletion = s.writer.deleteObject(s.previous.Object, false, finishWrite)
				} else {
					finishWrite()
				}
			})[0]
		default:
			s.store = s.writer.storeObjects([]protocol.ObjectID{s.name}, smallObjectSize, false, finishWrite)[0]
		}
	})
}

// uploadChunks then stores the manifest, at once or when the chunks have had the time for their parity.
func (s *stagedScenario) uploadChunks(done func()) {
	upload := protocol.NewChunkID(s.name, s.archive.GroupCount, 1, 0).GetChunkPrefix()
	command := &protocol.OpenUpload{Upload: upload, Object: s.name, IdleTimeout: uploadIdleTimeout}
	callGroup(s.writer, s.name, command, s.GetNow()+operationTimeout, func(_ *protocol.OpenedUpload, err error) {
		s.assertNoError(err)
		s.writer.storeChunks(upload, func(stored manifest) {
			delay := 15 * time.Second
			if s.hasUnprotectedChunks = s.DrawChance(0.5); s.hasUnprotectedChunks {
				delay = 0
			}
			s.writer.process.Reactor.RunAfter(delay, func() {
				op, write := s.writer.createPublishingWrite(s.name, smallObjectSize, false, false, stored, done)
				s.store = op
				s.writer.operations.SubmitWrite(write)
			})
		})
	})
}

func (s *stagedScenario) recordStep(reached step, h *host) {
	if own, isListed := receiverSteps[reached]; isListed && h == s.peers[roleReceiver] {
		s.isReached[own] = true
	}
	if own, isListed := encoderSteps[reached]; isListed && h == s.peers[roleEncoder] {
		s.isReached[own] = true
	}
	if reached == stepWiping && h == s.peers[rolePreviousHolder] && !s.oracle.isRecorded(s.previous) {
		s.isReached[writePreviousWiping] = true
	}
	if reached == stepEntryApplied {
		s.recordLedgerSteps()
		s.checkEntry()
	}
}

func (s *stagedScenario) recordLedgerSteps() {
	if s.store == nil {
		return
	}
	for pending := range s.oracle.groups[0].ledger.IterateTransfers() {
		if len(pending.Items) > 0 && getValue(pending.Items[0].Digest) == s.store.value {
			s.peers[roleReceiver], s.isReached[writePrepared] = s.hostsByID[pending.Receiver], true
			s.isReached[writeStaged] = s.isReached[writeStaged] || len(pending.StagedIndexes) > 0
		}
		if slices.ContainsFunc(pending.Stripes, func(id protocol.StripeID) bool {
			stripe := s.getStripeTable().FindStripe(id)
			return stripe != nil && stripe.StagedSlots != 0
		}) {
			s.peers[roleEncoder], s.isReached[writeStripePrepared] = s.hostsByID[pending.Receiver], true
		}
	}
	for _, stripe := range s.listStripes() {
		s.isReached[writeEncoded] = s.isReached[writeEncoded] || stripe.StagedSlots != 0 && stripe.IsEncoded
	}
	s.isReached[writeCommitted] = s.oracle.staging.getStore(s.store.value).committedVersion != 0
}

// runUntilStep returns directly after the event in which the write has reached expected.
func (s *stagedScenario) runUntilStep(expected writeStep) {
	isReached := s.RunUntil(time.Minute, func() bool {
		s.isReached[writeAcknowledged] = s.store != nil && s.store.result == resultOK
		return s.isReached[expected]
	})
	s.assertTrue(isReached, "the write has not reached step %d without a fault; it has reached %v", expected, s.isReached)
}

func (s *stagedScenario) getPeer(role peerRole) *host {
	if role == roleLeader {
		return s.listHosts(isLeader)[0]
	}
	return s.peers[role]
}

// listRecordedParts returns the recorded documents and their chunks.
func (s *stagedScenario) listRecordedParts() (parts []*documentFacts) {
	for _, document := range s.listDocuments() {
		parts = append(parts, s.oracle.listParts(s.oracle.groups[0].facts, document.label)...)
	}
	return parts
}

// checkLosses returns an error unless the disks have each recorded document without any lossCount further hosts.
func (s *stagedScenario) checkLosses(lossCount int) error {
	for _, part := range s.listRecordedParts() {
		if lost, isFound := part.findFatalLoss(shardFacts.isOnDisk, lossCount); isFound {
			return fmt.Errorf("version %d of %s is unreadable without %v; the disks have %s", part.label.Version, part.label.Object, lost, part.describeStripes(shardFacts.isOnDisk))
		}
	}
	return nil
}

// assertTolerance stands for the loss of each peer at this entry, unless a host has been destroyed.
func (s *stagedScenario) assertTolerance() {
	if slices.ContainsFunc(s.hosts, func(h *host) bool { return h.isDestroyed }) {
		s.assertNoError(s.checkLosses(0))
	} else {
		s.assertNoError(s.checkLosses(1))
	}
}

// waitForOutcome returns once the client has its result or is dead, and no store is pending.
func (s *stagedScenario) waitForOutcome() {
	s.waitForCondition(stagedStoreEndTimeout, "the write has ended", func() bool {
		for pending := range s.oracle.groups[0].ledger.IterateTransfers() {
			if len(pending.Items) > 0 {
				return false
			}
		}
		return s.isDone || s.writer.process.IsCrashed()
	})
	s.recordEvent(fmt.Sprintf("%s %s", s.kind, s.store.result))
}

// assertWriteSucceeds requires that a live client was not refused, which would satisfy every other check.
func (s *stagedScenario) assertWriteSucceeds() {
	if !s.writer.process.IsCrashed() && !s.hasUnprotectedChunks {
		s.assertResult(s.store, resultOK)
		if s.kind == writeMove {
			s.assertResult(s.deletion, resultOK)
		}
	}
}

// readValues returns the value of each object, and fails the run if a read is refused.
func (s *stagedScenario) readValues() map[protocol.ObjectID]value {
	reads := make([]*operation, len(s.objects))
	s.runOperations(len(reads), func(cl *client, index int, done func()) { reads[index] = cl.readObject(s.objects[index], done) })
	values := map[protocol.ObjectID]value{}
	for _, read := range reads {
		s.assertTrue(read.result == resultOK || read.result == resultNotFound, "read %+v has failed after the store %+v", *read, *s.store)
		values[read.object] = read.value
	}
	return values
}

// assertOutcome compares the reads with what the client was told. The initial value of each object is its index plus 1.
func (s *stagedScenario) assertOutcome() {
	for id, actual := range s.readValues() {
		index := slices.Index(s.objects, id)
		initial, written, write := value(index+1), value(0), (*operation)(nil)
		if index == len(s.objects)-1 {
			initial = 0
		}
		switch id {
		case s.name:
			written, write = s.store.value, s.store
		case s.previous.Object:
			write = s.deletion
		}
		expected := []value{initial}
		switch {
		case write == nil:
		// A recovery adopts a copy that is not wiped yet, unless a source replica has its delete.
		case write.result == resultUnknown, write.kind == kindDelete && s.oracle.groups[0].position.GetGeneration() > 0:
			expected = append(expected, written)
		case write.result == resultOK:
			expected = []value{written}
		}
		s.assertTrue(slices.Contains(expected, actual), "object %s has value %d after the write %+v, expected one of %v", id, actual, write, expected)
	}
}

// waitUntilProtected revokes and replaces the destroyed hosts.
func (s *stagedScenario) waitUntilProtected() {
	s.replaceDestroyedHosts()
	s.waitUntil(restorationTimeout, func() error { return s.checkLosses(1) })
}

// assertSurvivesItsHolder destroys the holder of whichever version the write has left.
func (s *stagedScenario) assertSurvivesItsHolder() {
	s.checkEntry = func() {}
	id := s.name
	if object := s.oracle.objects[id]; object == nil || !object.exists {
		id = s.objects[0]
	}
	s.getHolder(id).destroyHost()
	s.assertOutcome()
}

// checkRemnants returns an error if a disk has a copy of an attempt that did not commit, or parity that was computed from one.
func (c *cluster) checkRemnants(stored value) error {
	store := c.oracle.staging.getStore(stored)
	for _, h := range c.hosts {
		for _, key := range h.disk.listCopyKeys() {
			label := h.disk.copies[key].label
			version, isListed := label.Version, getValue(label.Digest) == stored
			if label.Object.IsParity() {
				version, isListed = store.stripes[label.Object.GetStripe()]
			}
			if isListed && version != store.committedVersion {
				return fmt.Errorf("peer %s has object %s with the bytes of version %d, which has not committed", h, label.Object, version)
			}
		}
	}
	return nil
}
