// Package recoverystate is the part of a ledger that only a rebuilt group has. A ledger in generation 0 has a nil State.
//
// A recovery starts a generation from one source replica: a replica of the lost generation, which may lack committed
// entries. The ledgers of the other source replicas are merged later, and the holders offer the labels of their copies.
// A version or transfer of an earlier generation is inherited. The package maintains these invariants:
//
//   - An inherited copy becomes obsolete only if its version is known to have ended, or a handoff of this generation
//     has verified another copy of that version. A version that is neither served nor obsolete is quarantined.
//   - A label shows that bytes exist, but not that their store committed. It therefore ends no other version.
//   - The last entries of a source replica may not have committed. They decide what is served, and never what is wiped.
//   - decideVersions is the only function that chooses between versions. Its result does not depend on the order
//     or the repetition of its sources, so a merge and an adoption can be interrupted and repeated. Where it serves no version of a chunk, takeWithheldChunk may.
//   - A parity object has no versions to choose between, and is never quarantined. Package stripes has its rules.
//   - A peer that has not been asked may have a newer version. The group is therefore closed to reads and writes
//     until a RecordProgress opens it.
//
// A missing record makes a version obsolete, up to the last store of that source replica. It only withholds the version if:
//
//   - the replica has missed a generation;
//   - two ledgers have applied different writes. From the first difference on, the version even stays a candidate;
//   - their retained writes do not overlap, and they share no later generation;
//   - a replica has recorded a divergent transfer or contradicts the route, none reaches the route, or most voters have lost writes;
//   - the timeline of the freshest log lacks a command that another replica has applied, or the origin of a copy that would be wiped.
//
// The ordinary commands and queries of a ledger use only the methods in normal_path.go, and its leader those in queries.go,
// aliases.go and the fork_*.go files. Each of these exported methods accepts a nil State.
package recoverystate

import (
	"slices"

	"custody/internal/core/ledger/outcomes"
	"custody/internal/core/ledger/records"
	"custody/internal/core/ledger/stripes"
	"custody/internal/core/ledger/timeline"
	"custody/internal/core/ledger/transfers"
	"custody/internal/protocol"
)

// Ledger is what a State uses of the ledger that owns it.
type Ledger struct {
	Records        *records.Table
	Transfers      *transfers.Table
	Stripes        *stripes.Table
	Requests, Keys *outcomes.Window
	Timeline       *timeline.Timeline

	GetApplied     func() protocol.Position
	GetGroupConfig func() protocol.GroupConfig
	GetFormat      func() protocol.FormatVersion
	// ReleaseCopy cancels the handoff of a recorded copy that is about to be replaced, and lists the copy for wiping.
	ReleaseCopy func(*records.Object)
	// HasCommittedCopy reports whether the ledger records ref on holder, or awaits its wipe there.
	HasCommittedCopy func(holder protocol.PeerID, ref protocol.CopyRef) bool
	// RecordOutcome notes that the current entry may have made a version obsolete.
	RecordOutcome func()
}

type phase uint8

const (
	// phaseWithoutMetadata precedes the first recovery, and follows one that the first release has finished.
	phaseWithoutMetadata phase = iota
	// phaseRunning lasts from the start of a generation until every peer's copies have been offered to it.
	phaseRunning
	// phaseFinished retains the metadata, because a revoked peer or a restored disk may still bring an inherited copy.
	phaseFinished
)

// State is what a ledger knows about its earlier generations.
type State struct {
	ledger   *Ledger
	phase    phase
	versions versionTable
	progress progress
	merge    mergeProgress
}

// progress is the sum of the RecordProgress commands of a running recovery.
type progress struct {
	// isClosed makes the group refuse all reads and writes, because a peer that was not asked may
	// have a newer version, or may serve another generation. Adopted copies rotate meanwhile.
	isClosed          bool
	askedPeers        []protocol.PeerID // Sorted.
	awaitedPeers      []protocol.PeerID // Sorted.
	isComplete        bool              // Every peer has been asked.
	confirmsAbsence   bool              // The administrator has given up the unasked peers.
	acceptedLossCount int               // Of the revoked peers that were never asked.
}

// New returns a state that knows nothing about earlier generations.
func New(ledger Ledger) *State {
	return &State{ledger: &ledger, versions: versionTable{ledger: &ledger}}
}

func (l *Ledger) getGeneration() protocol.Generation { return l.GetApplied().GetGeneration() }

// getFirstVersion returns a version above those of the generations before generation, and below those of generation.
func getFirstVersion(generation protocol.Generation) protocol.Version {
	return protocol.Version(protocol.NewPosition(generation, 0))
}

// isInherited reports whether a position, a version or a transfer belongs to an earlier generation than that of the ledger.
func isInherited[Position ~uint64](ledger *Ledger, position Position) bool {
	return protocol.Position(position).GetGeneration() < ledger.getGeneration()
}

// BeginRecovery is the first step in turning a source replica's ledger into the next generation, which succeeds replaced.
// It notes which outcomes the ledger knows, and closes the pending transfers. log describes the replica's whole log.
func (s *State) BeginRecovery(replaced protocol.Generation, log protocol.LogSummary) {
	// A version beyond the last store can only be from another timeline, about which this ledger knows nothing.
	lastStore := s.ledger.Transfers.GetLastStore()
	if s.phase == phaseWithoutMetadata {
		s.versions.metadata = newMetadata(min(s.ledger.Transfers.GetFirstUndecided(), lastStore+1))
		s.phase = phaseRunning
	}
	s.upgradeState()
	s.phase, s.versions.metadata.isExtended, s.versions.metadata.replaced = phaseRunning, true, replaced
	s.versions.metadata.addHorizons(lastStore)
	if log.Applied != 0 {
		s.versions.metadata.addLog(log)
	}
	if s.ledger.Timeline.HasDivergentTransfers() {
		s.versions.metadata.assumeForkIn(s.ledger.getGeneration())
	}
	// The lost majority may have committed each pending transfer, unless a later version has overtaken it.
	for _, pending := range slices.Clone(s.ledger.Transfers.ListTransfers()) {
		for index, id := range pending.Objects {
			current := s.ledger.Records.FindObject(id)
			if pending.Codes[index] == protocol.CodeOK && !id.IsParity() && (current == nil || current.Label.Version < protocol.Version(pending.ID)) {
				s.versions.metadata.undecided[protocol.CopyRef{Object: id, Transfer: pending.ID}] = true
			}
		}
		s.ledger.Transfers.CloseTransfer(pending)
	}
	s.ledger.Stripes.BeginGeneration()
}

// MarkUncommitted keeps a version of the ending generation from being served, because the unconfirmed entries refuse or end it.
// It takes effect in the next AddUnconfirmedRecord for that object. ref has no transfer.
func (s *State) MarkUncommitted(ref protocol.CopyRef) {
	if !isInherited(s.ledger, ref.Version) {
		s.versions.metadata.uncommitted[ref] = true
	}
}

// AddUnconfirmedRecord decides the versions of an object again. record, unless nil, is the one that the unconfirmed entries create.
func (s *State) AddUnconfirmedRecord(id protocol.ObjectID, record *protocol.Record) {
	var added source
	if record != nil {
		added.versions = []protocol.KnownVersion{{Record: *record}}
		added.versions[0].Record.Damage = protocol.CodeUnrecovered
	}
	s.versions.addSource(id, added)
}

// CloseGroup is the last step before the ledger moves to the next generation.
// The source replica may lack committed handoffs, so each listed copy is unrecovered until an Adopt confirms it.
func (s *State) CloseGroup() {
	if hasMissedGeneration := s.ledger.GetApplied() != 0 && s.versions.metadata.replaced > s.ledger.getGeneration(); hasMissedGeneration {
		s.versions.metadata.withholdObsoleteVersions(getFirstVersion(s.versions.metadata.replaced), s.versions.quarantined)
		s.merge = mergeProgress{}
	}
	s.progress = progress{isClosed: true}
	for inherited := range s.ledger.Records.IterateObjects(protocol.ObjectID{}) {
		s.ledger.Records.SetDamage(inherited, protocol.CodeUnrecovered)
	}
	s.versions.quarantined.updateVersions(func(known *protocol.KnownVersion) { known.Record.Damage = protocol.CodeUnrecovered })
}

// WriteSnapshot sets the fields of snapshot that describe a recovery.
func (s *State) WriteSnapshot(snapshot *protocol.LedgerSnapshot) {
	snapshot.Recovering, snapshot.RetainsEvidence = s.phase == phaseRunning, s.phase == phaseFinished
	snapshot.KeepsVersions, snapshot.KeptVersions = s.versions.quarantined != nil, s.versions.quarantined.listVersions()
	snapshot.IsClosed, snapshot.IsComplete, snapshot.ConfirmsAbsence = s.progress.isClosed, s.progress.isComplete, s.progress.confirmsAbsence
	snapshot.AskedPeers, snapshot.AwaitedPeers, snapshot.AcceptedLossCount = s.progress.askedPeers, s.progress.awaitedPeers, s.progress.acceptedLossCount
	snapshot.AwaitedWitnesses, snapshot.MergingReplica, snapshot.MergeCursor = s.merge.awaitedWitnesses, s.merge.replica, s.merge.cursor
	s.versions.metadata.writeSnapshot(snapshot)
}

// ReadSnapshot is the inverse of WriteSnapshot, for a new state.
func (s *State) ReadSnapshot(snapshot *protocol.LedgerSnapshot) {
	switch {
	case snapshot.Recovering:
		s.phase = phaseRunning
	case snapshot.RetainsEvidence:
		s.phase = phaseFinished
	default:
		return
	}
	s.versions.metadata = readMetadata(snapshot)
	s.progress = progress{
		isClosed: snapshot.IsClosed, askedPeers: snapshot.AskedPeers, awaitedPeers: snapshot.AwaitedPeers,
		isComplete: snapshot.IsComplete, confirmsAbsence: snapshot.ConfirmsAbsence, acceptedLossCount: snapshot.AcceptedLossCount,
	}
	s.merge = mergeProgress{snapshot.AwaitedWitnesses, snapshot.MergingReplica, snapshot.MergeCursor}
	if snapshot.KeepsVersions {
		s.versions.quarantined = versionsByObject{}
		for _, known := range snapshot.KeptVersions {
			id := known.Record.Label.Object
			s.versions.quarantined[id] = append(s.versions.quarantined[id], known)
		}
	}
}
