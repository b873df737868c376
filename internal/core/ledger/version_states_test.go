package ledger

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"custody/internal/protocol"
	"custody/test/testassert"
)

var (
	historyLength = flag.Int("history-length", 4, "number of log entries in each history of TestEveryOrderOfEvidenceGivesTheVerdictsOfTheReference")
	evidenceLimit = flag.Int("evidence-limit", 3, "largest number of ledgers, labels and handoffs that it combines")
)

const (
	modelName = "a"
	// noEnd exceeds every entry count.
	noEnd = 1 << 20
)

// toldHistory is a log of one object, with what its clients were told. It reads no state of a ledger, only replies.
type toldHistory struct {
	snapshots [][]byte // After each number of entries.
	commands  []protocol.Command
	// liveVersions has the acknowledged version, or zero, after each number of entries.
	liveVersions []protocol.Version
	// copies has every label that a receiver may have written. endCounts has the number of entries after which its version had ended.
	copies    []protocol.Label
	endCounts []int
	current   protocol.Label
	pending   []protocol.Label
}

func decodeLedger(t *testing.T, snapshot []byte) *Ledger {
	decoded, err := DecodeSnapshot(snapshot)
	testassert.RequireNoError(t, err)
	return decoded
}

func applyNext(l *Ledger, caller protocol.PeerID, command protocol.Command) protocol.Message {
	return l.Apply(l.applied.GetIndex()+1, &protocol.LogEntry{Caller: protocol.Caller{ID: caller}, Command: protocol.Operation{Message: command}})
}

func getReceiver(transfer protocol.TransferID) protocol.PeerID {
	return protocol.PeerID(100 + transfer)
}

func (h toldHistory) listNextCommands() (commands []protocol.Command) {
	id, transfer := getObjectID(modelName), protocol.TransferID(len(h.commands)+2)
	token := protocol.WriteToken{Request: protocol.RequestID{byte(transfer)}}
	for _, label := range h.pending {
		commands = append(commands, &protocol.Commit{Transfer: label.Transfer, IsVerified: true}, &protocol.Abort{Transfer: label.Transfer})
	}
	if h.current.Version != 0 {
		commands = append(commands, &protocol.Delete{Token: token, Object: id}, &protocol.PrepareHandoff{
			Attempt: protocol.Attempt{Number: uint64(transfer)}, Receiver: getReceiver(transfer), Copies: []protocol.CopyRef{h.current.GetRef()},
		})
	}
	if len(h.pending) < 2 {
		for _, condition := range []protocol.Condition{protocol.ConditionNone, protocol.ConditionVersion} {
			item := protocol.StoreItem{Object: id, Digest: protocol.Digest(getDigest(modelName)), Precondition: protocol.Precondition{Condition: condition}}
			commands = append(commands, &protocol.PrepareStore{Token: token, Receiver: getReceiver(transfer), Items: []protocol.StoreItem{item}})
		}
	}
	return commands
}

func (h toldHistory) appendCommand(t *testing.T, command protocol.Command) toldHistory {
	state := decodeLedger(t, h.snapshots[len(h.commands)])
	h.commands, h.copies, h.endCounts, h.pending = append(slices.Clip(h.commands), command), slices.Clip(h.copies), slices.Clone(h.endCounts), slices.Clone(h.pending)
	endVersions := func(first, last protocol.Version) {
		for index, label := range h.copies {
			if first <= label.Version && label.Version <= last {
				h.endCounts[index] = min(h.endCounts[index], len(h.commands))
			}
		}
	}
	addCopy := func(reply protocol.Message, version protocol.TransferID) {
		if prepared := reply.(*protocol.Prepared); prepared.Codes[0] == protocol.CodeOK {
			label := newLabel(modelName, prepared.Transfer, version)
			h.copies, h.endCounts, h.pending = append(h.copies, label), append(h.endCounts, noEnd), append(h.pending, label)
		}
	}
	closeTransfer := func(transfer protocol.TransferID) {
		index := slices.IndexFunc(h.pending, func(label protocol.Label) bool { return label.Transfer == transfer })
		if outcome, isOutcome := applyNext(state, getReceiver(transfer), command).(*protocol.Outcome); isOutcome && outcome.Codes[0] == protocol.CodeOK {
			h.current = h.pending[index]
			endVersions(0, h.current.Version-1)
		} else {
			endVersions(protocol.Version(transfer), protocol.Version(transfer))
		}
		h.pending = slices.Delete(h.pending, index, index+1)
	}
	switch command := command.(type) {
	case *protocol.PrepareStore:
		addCopy(applyNext(state, writer, command), protocol.TransferID(len(h.commands)+1))
	case *protocol.PrepareHandoff:
		addCopy(applyNext(state, getReceiver(h.current.Transfer), command), protocol.TransferID(h.current.Version))
	case *protocol.Commit:
		closeTransfer(command.Transfer)
	case *protocol.Abort:
		closeTransfer(command.Transfer)
	case *protocol.Delete:
		applyNext(state, writer, command)
		endVersions(0, h.current.Version)
		h.current = protocol.Label{}
	}
	h.snapshots, h.liveVersions = append(slices.Clip(h.snapshots), state.EncodeSnapshot()), append(slices.Clip(h.liveVersions), h.current.Version)
	return h
}

// copyRank is how much the reference knows about the bytes of a copy.
type copyRank uint8

const (
	rankUnread copyRank = iota
	rankListed
	rankVerified
)

// finding is one piece of evidence: a surviving replica, a label, or the verified handoff of a copy.
type finding struct {
	description string
	// entryCount entries are known to a replica. version is the one that it records, or that the copy has.
	entryCount int
	version    protocol.Version
	// The replica has an unapplied delete of deletedVersion, unless that is zero.
	deletedVersion protocol.Version
	// refusedVersions has a bit for each pending store whose precondition fails at the end of the replica's log.
	refusedVersions uint64
	rank            copyRank
	addTo           func(*Ledger)
	// origin is the generation that starts from the replica, or nil.
	origin *Ledger
}

// startGeneration awaits enough replicas for every merge and its repetition.
func startGeneration(origin *Ledger, log UnconfirmedLog) *Ledger {
	replaced := origin.applied.GetGeneration()
	origin.BeginGeneration(protocol.GroupConfig{Position: protocol.NewPosition(replaced+1, 1)}, replaced, log)
	for replica := range protocol.ReplicaID(*evidenceLimit + 1) {
		origin.GetRecovery().AwaitWitnesses([]protocol.Member{{Peer: protocol.PeerID(replica + 1), Replica: replica + 1}})
	}
	return origin
}

func (h toldHistory) newReplicaFinding(t *testing.T, appliedCount int, deletes ...*protocol.Delete) finding {
	survivor, version, deletedVersion := decodeLedger(t, h.snapshots[appliedCount]), h.liveVersions[appliedCount], protocol.Version(0)
	if len(deletes) > 0 {
		deletedVersion = version
	}
	log := newDeleteLog(deletes)
	log.LastTerm = uint64(appliedCount) // A later leader has replaced the delete of a replica that has applied less.
	pages := survivor.CreateMergePages(protocol.Member{}, log)
	return finding{
		description: fmt.Sprintf("replica with %d applied entries and %d deletes", appliedCount, len(deletes)),
		entryCount:  appliedCount, version: version, deletedVersion: deletedVersion, origin: startGeneration(survivor, log),
		refusedVersions: h.findRefusedVersions(t, appliedCount, deletes),
		addTo: func(l *Ledger) {
			pages[0].Witness = l.recovery.GetProgress().AwaitedWitnesses[0]
			applyNext(l, witnessPeer, pages[0])
		},
	}
}

func (h toldHistory) findRefusedVersions(t *testing.T, appliedCount int, deletes []*protocol.Delete) (versions uint64) {
	for _, label := range h.copies {
		state := decodeLedger(t, h.snapshots[appliedCount])
		for _, command := range deletes {
			applyNext(state, writer, command)
		}
		reply := applyNext(state, getReceiver(label.Transfer), &protocol.Commit{Transfer: label.Transfer, IsVerified: true})
		if outcome, isOutcome := reply.(*protocol.Outcome); isOutcome && outcome.Codes[0] == protocol.CodePreconditionFailed {
			versions |= 1 << label.Version
		}
	}
	return versions
}

func newCopyFinding(label protocol.Label, rank copyRank) finding {
	holder, labels := getReceiver(label.Transfer), []protocol.Label{label}
	return finding{
		description: fmt.Sprintf("copy %d of version %d with rank %d", label.Transfer, label.Version, rank), version: label.Version, rank: rank,
		addTo: func(l *Ledger) {
			if rank != rankVerified {
				applyNext(l, writer, &protocol.Adopt{Holder: holder, Labels: labels, LacksBytes: rank == rankUnread})
				return
			}
			applyNext(l, holder, &protocol.PrepareHandoff{Receiver: peerA, Copies: []protocol.CopyRef{label.GetRef()}, IsRescue: true, Labels: labels})
			applyNext(l, peerA, &protocol.Commit{Transfer: protocol.TransferID(l.applied), IsVerified: true})
		},
	}
}

// newInterruptedFinding offers the copy that an evacuation wrote before its handoff was aborted.
func newInterruptedFinding(label protocol.Label) finding {
	return finding{
		description: fmt.Sprintf("uncommitted copy of copy %d", label.Transfer), version: label.Version, rank: rankListed,
		addTo: func(l *Ledger) {
			applyNext(l, getReceiver(label.Transfer), &protocol.PrepareHandoff{Receiver: peerB, Copies: []protocol.CopyRef{label.GetRef()}, IsRescue: true, Labels: []protocol.Label{label}})
			written := newLabel(modelName, protocol.TransferID(l.applied), protocol.TransferID(label.Version))
			applyNext(l, peerB, &protocol.Abort{Transfer: written.Transfer})
			applyNext(l, writer, &protocol.Adopt{Holder: peerB, Labels: []protocol.Label{written}})
		},
	}
}

// continuation is what happens to a recovering group before a second recovery, which lists every copy.
type continuation struct {
	// writes stores the object and deletes it, in a group that confirms absences.
	writes, finishes, missesGeneration bool
}

func (c continuation) applyTo(l *Ledger) {
	applyNext(l, writer, &protocol.RecordProgress{OpensGroup: true, ConfirmsAbsence: true})
	if id := getObjectID(modelName); c.writes {
		applyNext(l, writer, &protocol.PrepareStore{Token: protocol.WriteToken{Request: protocol.RequestID{0, 1}, Since: l.applied}, Receiver: peerA, Items: []protocol.StoreItem{{Object: id}}})
		applyNext(l, peerA, &protocol.Commit{Transfer: protocol.TransferID(l.applied), IsVerified: true})
		applyNext(l, writer, &protocol.Delete{Token: protocol.WriteToken{Request: protocol.RequestID{1}, Since: l.applied}, Object: id})
	}
	if c.finishes {
		applyNext(l, writer, &protocol.FinishRecovery{})
	}
	replaced := l.applied.GetGeneration()
	if c.missesGeneration {
		replaced++
	}
	l.BeginGeneration(protocol.GroupConfig{Position: protocol.NewPosition(replaced+1, 1)}, replaced, UnconfirmedLog{})
}

func (h toldHistory) listFindings(t *testing.T) (findings []finding) {
	for index := range h.commands {
		findings = append(findings, h.newReplicaFinding(t, index+1))
		if h.liveVersions[index+1] != 0 { // The delete may be in the history, or only in the log of a deposed leader.
			findings = append(findings, h.newReplicaFinding(t, index+1, &protocol.Delete{Object: getObjectID(modelName)}))
		}
	}
	for _, label := range h.copies {
		findings = append(findings, newCopyFinding(label, rankUnread), newCopyFinding(label, rankListed), newCopyFinding(label, rankVerified), newInterruptedFinding(label))
	}
	return findings
}

// recoveryResult has one bit for each version or transfer in its sets.
type recoveryResult struct {
	recorded                        protocol.Version
	isReadable                      bool
	keptVersions, obsoleteTransfers uint64
}

// getExpectedResult returns the result of the first recovery if next is nil.
func (h toldHistory) getExpectedResult(findings []finding, next *continuation) (expected recoveryResult) {
	knownCount, ranks := 0, map[protocol.Version]copyRank{}
	var freshest finding
	for _, found := range findings {
		if found.entryCount > freshest.entryCount || found.entryCount == freshest.entryCount && found.deletedVersion != 0 {
			freshest = found
		}
		knownCount, ranks[found.version] = max(knownCount, found.entryCount), max(ranks[found.version], found.rank)
	}
	for index, label := range h.copies {
		rank, isFound := ranks[label.Version]
		hasEnded := h.endCounts[index] <= knownCount
		isWithheld := slices.ContainsFunc(findings, func(found finding) bool { return label.Version <= found.deletedVersion })
		isWithheld = isWithheld || freshest.refusedVersions&(1<<label.Version) != 0
		if next != nil {
			recorded := h.getExpectedResult(findings, nil).recorded
			isWithheld = isWithheld || hasEnded || next.writes || next.finishes && label.Version != recorded
			rank, isFound, hasEnded = rankListed, true, (hasEnded || next.writes && recorded != 0) && !next.missesGeneration
		}
		if hasEnded || rank == rankVerified {
			expected.obsoleteTransfers |= 1 << label.Transfer
		}
		if isFound && !hasEnded {
			if expected.keptVersions |= 1 << label.Version; !isWithheld {
				expected.recorded = max(expected.recorded, label.Version)
			}
		}
	}
	expected.keptVersions &^= 1 << expected.recorded
	expected.isReadable = expected.recorded != 0 && (next != nil || ranks[expected.recorded] != rankUnread)
	return expected
}

func (h toldHistory) getActualResult(l *Ledger) (actual recoveryResult) {
	for record := range l.IterateRecords() {
		actual.recorded, actual.isReadable = record.Label.Version, record.Damage == protocol.CodeOK
	}
	for _, kept := range l.GetRecovery().ListQuarantinedRecords() {
		actual.keptVersions |= 1 << kept.Label.Version
	}
	for _, label := range h.copies {
		if l.CheckCopies([]protocol.CopyRef{label.GetRef()}).CopyStatuses[0] == obsolete {
			actual.obsoleteTransfers |= 1 << label.Transfer
		}
	}
	return actual
}

func (h toldHistory) checkResult(t *testing.T, state *Ledger, added []finding, next *continuation) {
	if actual, expected := h.getActualResult(state), h.getExpectedResult(added, next); actual != expected {
		for _, command := range h.commands {
			t.Logf("entry %T%+v", command, command)
		}
		for _, found := range added {
			t.Log(found.description)
		}
		t.Fatalf("the result is %+v, expected %+v, after continuation %+v", actual, expected, next)
	}
}

// checkSequences adds each finding, new or repeated, to state, to which added have been added. It returns the number of checked sequences.
func (h toldHistory) checkSequences(t *testing.T, state *Ledger, added, findings []finding) int {
	h.checkResult(t, state, added, nil)
	sequenceCount := 1
	if len(added) < *evidenceLimit {
		snapshot := state.EncodeSnapshot()
		for bits := range 8 {
			second, next := decodeLedger(t, snapshot), continuation{bits&1 != 0, bits&2 != 0, bits&4 != 0}
			next.applyTo(second)
			applyNext(second, writer, &protocol.Adopt{Holder: peerC, Labels: h.copies})
			h.checkResult(t, second, added, &next)
			sequenceCount++
		}
		for _, found := range findings {
			next := decodeLedger(t, snapshot)
			found.addTo(next)
			sequenceCount += h.checkSequences(t, next, append(added, found), findings)
		}
	}
	return sequenceCount
}

func TestEveryOrderOfEvidenceGivesTheVerdictsOfTheReference(t *testing.T) {
	t.Parallel()
	var historyCount, sequenceCount int
	var checkHistories func(h toldHistory)
	checkHistories = func(h toldHistory) {
		if len(h.commands) < testassert.ChooseSize(*historyLength, 2) {
			for _, command := range h.listNextCommands() {
				checkHistories(h.appendCommand(t, command))
			}
			return
		}
		findings := h.listFindings(t)
		historyCount++
		sequenceCount += h.checkSequences(t, startGeneration(New(protocol.GroupConfig{}), UnconfirmedLog{}), nil, findings)
		for _, found := range findings {
			if found.origin != nil {
				sequenceCount += h.checkSequences(t, found.origin, []finding{found}, findings)
			}
		}
	}
	checkHistories(toldHistory{snapshots: [][]byte{newFixture(t).EncodeSnapshot()}, liveVersions: []protocol.Version{0}})
	t.Logf("%d histories, %d sequences of evidence", historyCount, sequenceCount)
}

func TestKeptVersionsKeepTheirVerdictsInAMerge(t *testing.T) {
	f, witness := newFixture(t), protocol.Member{Peer: witnessPeer, Replica: 1}
	adoptVersion := func(name string, version protocol.TransferID) {
		f.applyCommand(writer, &protocol.Adopt{Holder: peerA, Labels: []protocol.Label{newLabel(name, version, version)}})
	}
	f.beginGeneration()
	for _, version := range []protocol.TransferID{10, 20, 30} {
		adoptVersion("a", version)
	}
	outdated := decodeLedger(t, f.EncodeSnapshot())
	f.openGroup()
	f.applyCommand(writer, &protocol.FinishRecovery{})
	adoptVersion("a", 40)
	discard := &protocol.DiscardVersions{Versions: []protocol.CopyRef{newLabel("a", 0, 10).GetRef(), newLabel("a", 0, 30).GetRef()}}
	f.expectCodes(f.applyCommand(writer, discard), protocol.CodeOK, protocol.CodeNotFound)
	pages := f.CreateMergePages(witness, UnconfirmedLog{})

	f.Ledger = outdated
	f.beginGeneration()
	f.GetRecovery().AwaitWitnesses([]protocol.Member{witness})
	adoptVersion("late", 50)
	f.applyCommand(witnessPeer, pages[0])
	f.openGroup()
	for version, expected := range map[protocol.TransferID]protocol.CopyStatus{10: obsolete, 20: orphaned, 30: current, 40: orphaned} {
		adoptVersion("a", version)
		f.expectCopyStatus("a", version, version, expected)
	}
	f.expectCopyStatus("late", 50, 50, orphaned)
}

func TestHandoffCarriesOneVersionOfAnObject(t *testing.T) {
	for _, versions := range [][]protocol.TransferID{{10, 20}, {10, 30}, {30, 10}} {
		f := newFixture(t)
		f.beginGeneration()
		f.adoptLabel(peerA, protocol.Label{Object: getObjectID("a"), Transfer: 30, Version: 30})
		rescue := &protocol.PrepareHandoff{Receiver: peerB, IsRescue: true}
		for _, version := range versions {
			label := newLabel("a", version, version)
			label.Digest = protocol.Digest{}
			rescue.Copies, rescue.Labels = append(rescue.Copies, label.GetRef()), append(rescue.Labels, label)
		}
		f.expectCodes(f.applyCommand(peerA, rescue), protocol.CodeOK, protocol.CodeSuperseded)
		f.expectCodes(f.commitObjects(peerB, protocol.TransferID(f.GetApplied()), "a"), protocol.CodeCorrupt, protocol.CodeSuperseded)
		f.expectCopyStatus("a", 10, 10, unknown)
	}
}

func TestMergeRestoresNoVersionThatADeleteMayHaveEnded(t *testing.T) {
	f, witness := newFixture(t), protocol.Member{Peer: witnessPeer, Replica: 1}
	deleted, aborted := f.storeObjects(peerA, "a"), f.prepareStore(f.newStore(peerB, "a"))
	survivor := decodeLedger(t, f.EncodeSnapshot())
	f.applyCommand(writer, &protocol.Abort{Transfer: aborted})
	pages := f.CreateMergePages(witness, UnconfirmedLog{})
	f.Ledger = survivor
	f.beginGeneration(&protocol.Delete{Token: f.newToken(), Object: getObjectID("a")})
	f.GetRecovery().AwaitWitnesses([]protocol.Member{witness})
	f.expectCodes(f.applyCommand(writer, &protocol.Adopt{Holder: peerB, Labels: []protocol.Label{newLabel("a", aborted, aborted)}}), protocol.CodeOK)
	f.applyCommand(witnessPeer, pages[0])
	f.expectCodes(f.applyCommand(writer, &protocol.Adopt{Holder: peerA, Labels: []protocol.Label{newLabel("a", deleted, deleted)}}), protocol.CodeOK)
	f.expectCopyStatus("a", deleted, deleted, orphaned)
}
