package ledger

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"custody/internal/core/ledger/outcomes"
	"custody/internal/protocol"
	"custody/test/testassert"
)

var logLength = flag.Int("log-length", 4, "largest number of entries in each log of TestEveryPairOfSurvivingLogsIsRecovered")

// modelLog is a log of writes to one object. Like toldHistory, it reads only the replies of a ledger.
type modelLog struct {
	entries   []protocol.LogEntry
	snapshots [][]byte // After each number of entries.
	// liveVersions has the acknowledged version, or zero, after each number of entries.
	liveVersions []protocol.Version
	copies       []protocol.Label
	pending      []protocol.Label
	// appliedWrites are the commands whose effect a client may have seen.
	appliedWrites []protocol.Command
	// branch makes the request IDs of two logs differ after their common entries.
	branch byte
}

func (m modelLog) getLiveVersion() protocol.Version { return m.liveVersions[len(m.entries)] }

func (m modelLog) listNextEntries() (entries []protocol.LogEntry) {
	id, transfer := getObjectID(modelName), protocol.TransferID(len(m.entries)+2)
	token := protocol.WriteToken{Request: protocol.RequestID{byte(transfer), m.branch}}
	addEntry := func(caller protocol.Caller, command protocol.Command) {
		entries = append(entries, protocol.LogEntry{Caller: caller, Command: protocol.Operation{Message: command}})
	}
	addStore := func(role protocol.Role, precondition protocol.Precondition) {
		item := protocol.StoreItem{Object: id, Digest: protocol.Digest(getDigest(modelName)), Precondition: precondition, Key: token.Request}
		addEntry(protocol.Caller{ID: writer, Role: role}, &protocol.PrepareStore{Token: token, Receiver: getReceiver(transfer), Items: []protocol.StoreItem{item}})
	}
	for _, label := range m.pending {
		addEntry(protocol.Caller{ID: getReceiver(label.Transfer)}, &protocol.Commit{Transfer: label.Transfer, IsVerified: true})
		addEntry(protocol.Caller{ID: getReceiver(label.Transfer)}, &protocol.Abort{Transfer: label.Transfer})
	}
	if m.getLiveVersion() != 0 {
		addEntry(protocol.Caller{ID: writer}, &protocol.Delete{Token: token, Object: id})
	}
	if len(m.pending) < 2 {
		addStore(protocol.RoleWriter, protocol.Precondition{})
		addStore(protocol.RoleWriter, protocol.Precondition{Condition: protocol.ConditionVersion, Version: m.getLiveVersion()})
		if m.getLiveVersion() == 0 {
			addStore(protocol.RoleDepositor, protocol.Precondition{})
		}
	}
	return entries
}

func isAcknowledged(reply protocol.Message) bool {
	outcome, isOutcome := reply.(*protocol.Outcome)
	return isOutcome && outcome.Codes[0] == protocol.CodeOK
}

func (m modelLog) appendEntry(t *testing.T, entry protocol.LogEntry) modelLog {
	state, live := decodeLedger(t, m.snapshots[len(m.entries)]), m.getLiveVersion()
	reply := state.Apply(state.applied.GetIndex()+1, &entry)
	closeTransfer := func(transfer protocol.TransferID) {
		m.pending = slices.DeleteFunc(slices.Clone(m.pending), func(label protocol.Label) bool { return label.Transfer == transfer })
	}
	switch command := entry.Command.Message.(type) {
	case *protocol.PrepareStore:
		transfer := reply.(*protocol.Prepared).Transfer
		label := newLabel(modelName, transfer, transfer)
		m.copies, m.pending = append(slices.Clip(m.copies), label), append(slices.Clip(m.pending), label)
	case *protocol.Commit:
		if closeTransfer(command.Transfer); isAcknowledged(reply) {
			live = protocol.Version(command.Transfer)
			m.appliedWrites = append(slices.Clip(m.appliedWrites), m.entries[command.Transfer-2].Command.Message.(protocol.Command))
		}
	case *protocol.Abort:
		closeTransfer(command.Transfer)
	case *protocol.Delete:
		live, m.appliedWrites = 0, append(slices.Clip(m.appliedWrites), command)
	}
	m.entries, m.snapshots = append(slices.Clip(m.entries), entry), append(slices.Clip(m.snapshots), state.EncodeSnapshot())
	m.liveVersions = append(slices.Clip(m.liveVersions), live)
	return m
}

// visitExtensions visits the log and each longer one of at most maxLength entries.
func (m modelLog) visitExtensions(t *testing.T, maxLength int, visit func(modelLog)) {
	if visit(m); len(m.entries) < maxLength {
		for _, entry := range m.listNextEntries() {
			m.appendEntry(t, entry).visitExtensions(t, maxLength, visit)
		}
	}
}

func newModelLog(t *testing.T) modelLog {
	return modelLog{snapshots: [][]byte{newFixture(t).EncodeSnapshot()}, liveVersions: []protocol.Version{0}}
}

// getNewestPossibleVersion returns the highest version that a client can have been told of after one more Commit.
// A later leader may have committed a store whose Abort is not among the first committedCount entries.
func (m modelLog) getNewestPossibleVersion(committedCount int) protocol.Version {
	newest, transfers := m.getLiveVersion(), []protocol.TransferID{}
	for _, label := range m.pending {
		transfers = append(transfers, label.Transfer)
	}
	for _, entry := range m.entries[committedCount:] {
		if abort, isAbort := entry.Command.Message.(*protocol.Abort); isAbort {
			transfers = append(transfers, abort.Transfer)
		}
	}
	for _, transfer := range transfers {
		entry := m.entries[transfer-2]
		precondition := entry.Command.Message.(*protocol.PrepareStore).Items[0].Precondition
		isUnconditional := precondition.Condition == protocol.ConditionNone && entry.Caller.Role != protocol.RoleDepositor
		if version := protocol.Version(transfer); version > slices.Max(m.liveVersions) && (isUnconditional || precondition.Version == m.getLiveVersion()) {
			newest = max(newest, version)
		}
	}
	return newest
}

func (m modelLog) String() string {
	var lines []string
	for index, entry := range m.entries {
		command := fmt.Sprintf("%+v", entry.Command.Message)
		if store, isStore := entry.Command.Message.(*protocol.PrepareStore); isStore {
			command = fmt.Sprintf("by a %s with %+v", entry.Caller.Role, store.Items[0].Precondition)
		}
		lines = append(lines, fmt.Sprintf("%d: %T %s", index+2, entry.Command.Message, command))
	}
	return strings.Join(lines, "\n")
}

// modelSurvivor has the first entryCount entries of a log, and knows that appliedCount of them are committed.
type modelSurvivor struct {
	log                      modelLog
	appliedCount, entryCount int
}

func (s modelSurvivor) String() string {
	return fmt.Sprintf("survivor with %d entries, %d applied, of\n%s\n", s.entryCount, s.appliedCount, s.log)
}

func (s modelSurvivor) openReplica(t *testing.T) (*Ledger, UnconfirmedLog) {
	return decodeLedger(t, s.log.snapshots[s.appliedCount]), UnconfirmedLog{LastTerm: 1, Entries: s.log.entries[s.appliedCount:s.entryCount]}
}

// recoveryVariant selects how the ledger of the second survivor reaches the rebuilt group.
type recoveryVariant struct {
	// isAwaited is false for a witness whose appointment the first survivor missed.
	isAwaited bool
	// hasBootstrapped means that an interrupted run has started a generation from it, under another replica ID.
	hasBootstrapped bool
	followsAdoption bool
}

var recoveryVariants = []recoveryVariant{{isAwaited: true}, {followsAdoption: true}, {isAwaited: true, hasBootstrapped: true}}

// recoverSurvivors returns the open group that starts from origin, and has merged other and every label of copies.
func recoverSurvivors(t *testing.T, origin, other modelSurvivor, variant recoveryVariant, copies []protocol.Label) *Ledger {
	witness := protocol.Member{Peer: witnessPeer, Replica: 1}
	rebuilt, log := origin.openReplica(t)
	if rebuilt.BeginGeneration(protocol.GroupConfig{Position: protocol.NewPosition(2, 1)}, 0, log); variant.isAwaited {
		rebuilt.GetRecovery().AwaitWitnesses([]protocol.Member{witness})
	}
	merged, log := other.openReplica(t)
	if variant.hasBootstrapped {
		merged.BeginGeneration(protocol.GroupConfig{Position: protocol.NewPosition(1, 1)}, 0, log)
		witness.Replica, log = 2, UnconfirmedLog{}
	}
	adoption := &protocol.Adopt{Holder: peerA, Labels: copies}
	if variant.followsAdoption {
		applyNext(rebuilt, writer, adoption)
	}
	for _, page := range merged.CreateMergePages(witness, log) {
		applyNext(rebuilt, witnessPeer, page)
	}
	if !variant.followsAdoption {
		applyNext(rebuilt, writer, adoption)
	}
	applyNext(rebuilt, writer, &protocol.RecordProgress{OpensGroup: true})
	return decodeLedger(t, rebuilt.EncodeSnapshot())
}

func isWiped(l *Ledger, version protocol.Version) bool {
	ref := protocol.CopyRef{Object: getObjectID(modelName), Transfer: protocol.TransferID(version), Version: version}
	return version != 0 && l.CheckCopies([]protocol.CopyRef{ref}).CopyStatuses[0] == obsolete
}

// findRepeatedWrite retries each of writes from a new process, which knows only the current position, and returns the first that passes for new.
func findRepeatedWrite(l *Ledger, writes []protocol.Command) protocol.Command {
	for _, write := range writes {
		switch write := write.(type) {
		case *protocol.PrepareStore:
			retry := *write
			retry.Token = protocol.WriteToken{Request: protocol.RequestID{0, 0, 1}, Since: l.applied}
			if prepared, isPrepared := applyNext(l, writer, &retry).(*protocol.Prepared); isPrepared &&
				prepared.Codes[0] != protocol.CodeAlreadyApplied && prepared.Codes[0] != protocol.CodeOutcomeUnknown {
				return write
			}
		case *protocol.Delete:
			retry, lastOutcome := *write, l.GetLastOutcome()
			retry.Token.Since = l.applied
			if applyNext(l, writer, &retry); l.GetLastOutcome() != lastOutcome {
				return write
			}
		}
	}
	return nil
}

// checkRecovery requires that one of the survivors has every entry of the log.
func (m modelLog) checkRecovery(t *testing.T, origin, other modelSurvivor, variant recoveryVariant) error {
	rebuilt, expected := recoverSurvivors(t, origin, other, variant, m.copies), m.getNewestPossibleVersion(max(origin.appliedCount, other.appliedCount))
	forged := newLabel(modelName, 1<<39, protocol.TransferID(expected))
	if forged.Digest[0]++; expected != 0 {
		applyNext(rebuilt, writer, &protocol.Adopt{Holder: peerB, Labels: []protocol.Label{forged}})
	}
	if record, _ := rebuilt.GetRecord(getObjectID(modelName)); record.Label.Version != expected || record.Label == forged {
		return fmt.Errorf("the group serves %+v, expected version %d with the digest of its store", record.Label, expected)
	}
	// A later leader may have replaced every entry that is not known to be committed.
	for _, version := range m.liveVersions[max(origin.appliedCount, other.appliedCount):] {
		if isWiped(rebuilt, version) {
			return fmt.Errorf("version %d is wiped, although no survivor knows its end to be committed", version)
		}
	}
	if write := findRepeatedWrite(rebuilt, m.appliedWrites); write != nil {
		return fmt.Errorf("the retry of %+v applies again", write)
	}
	return nil
}

func TestEveryPairOfSurvivingLogsIsRecovered(t *testing.T) {
	t.Parallel()
	logCount, recoveryCount := 0, 0
	newModelLog(t).visitExtensions(t, testassert.ChooseSize(*logLength, 3), func(m modelLog) {
		logCount++
		var survivors []modelSurvivor
		for entryCount := range len(m.entries) + 1 {
			for appliedCount := range entryCount + 1 {
				survivors = append(survivors, modelSurvivor{m, appliedCount, entryCount})
			}
		}
		for _, origin := range survivors {
			for _, other := range survivors {
				if max(origin.entryCount, other.entryCount) < len(m.entries) {
					continue
				}
				for _, variant := range recoveryVariants {
					recoveryCount++
					if err := m.checkRecovery(t, origin, other, variant); err != nil {
						t.Fatalf("%v\nfirst %ssecond %svariant %+v", err, origin, other, variant)
					}
				}
			}
		}
	})
	t.Logf("%d logs, %d recoveries", logCount, recoveryCount)
}

// A rollback gives one generation two histories. Each may have acknowledged writes, at the same positions.
func TestEveryPairOfDivergedLogsKeepsTheVersionsOfBoth(t *testing.T) {
	t.Parallel()
	maxLength, recoveryCount := testassert.ChooseSize(*logLength, 3)-1, 0
	checkPair := func(left, right modelLog, commonCount int) {
		origin, other := modelSurvivor{left, len(left.entries), len(left.entries)}, modelSurvivor{right, len(right.entries), len(right.entries)}
		for _, variant := range recoveryVariants {
			recoveryCount++
			rebuilt := recoverSurvivors(t, origin, other, variant, slices.Concat(left.copies, right.copies))
			for _, pair := range [][2]modelLog{{left, right}, {right, left}} {
				// A log without a write of its own looks like a prefix of the other.
				if version := pair[0].getLiveVersion(); version != pair[0].liveVersions[commonCount] && isWiped(rebuilt, version) && !slices.Contains(pair[1].liveVersions, version) {
					t.Fatalf("version %d is wiped\nfirst %ssecond %svariant %+v", version, origin, other, variant)
				}
			}
		}
	}
	newModelLog(t).visitExtensions(t, 2, func(common modelLog) {
		restored := common
		restored.branch = 1
		common.visitExtensions(t, maxLength, func(left modelLog) {
			restored.visitExtensions(t, maxLength, func(right modelLog) { checkPair(left, right, len(common.entries)) })
		})
	})
	t.Logf("%d recoveries", recoveryCount)
}

func TestMergeOfManyOutcomesKeepsEachRecord(t *testing.T) {
	f, witness := newFixture(t), protocol.Member{Peer: witnessPeer, Replica: 1}
	store := f.newStore(peerA, "zero", "a")
	store.Items[0].Object = protocol.ObjectID{}
	f.applyCommand(peerA, &protocol.Commit{Transfer: f.prepareStore(store), IsVerified: true})
	origin := decodeLedger(t, f.EncodeSnapshot())
	var deletes []*protocol.Delete
	for range outcomes.MaxCount - 1 {
		deletes = append(deletes, &protocol.Delete{Token: f.newToken(), Object: getObjectID("absent")})
		applyNext(f.Ledger, writer, deletes[len(deletes)-1])
	}
	pages := f.CreateMergePages(witness, UnconfirmedLog{})
	f.Ledger = origin
	f.beginGeneration()
	f.GetRecovery().AwaitWitnesses([]protocol.Member{witness})
	for _, page := range pages {
		f.applyCommand(witnessPeer, page)
	}
	if len(pages) < 3 || f.GetRecovery().IsAwaitingWitness() || f.GetRecords().GetObjectCount() != 2 {
		t.Fatalf("%d pages left %d records, expected at least 3 pages, 2 records and a finished merge", len(pages), f.GetRecords().GetObjectCount())
	}
	for _, retry := range deletes {
		retry.Token.Since = f.applied
		f.expectCodes(applyNext(f.Ledger, writer, retry), protocol.CodeNotFound)
	}
}

func TestOpenGroupRefusesALedgerThatItDoesNotAwait(t *testing.T) {
	f := newFixture(t)
	page := f.CreateMergePages(protocol.Member{Peer: peerA, Replica: 1}, UnconfirmedLog{})[0]
	f.beginGeneration()
	f.openGroup()
	f.expectCodes(f.applyCommand(peerA, page), protocol.CodeNotFound)
}

// applyWrites records count outcomes, and changes no record.
func (f *fixture) applyWrites(count int) {
	for range count {
		applyNext(f.Ledger, writer, &protocol.Delete{Token: f.newToken(), Object: getObjectID("absent")})
	}
}

// readAfterAbortedOverwrite aborts an overwrite, rebuilds the group recoveryCount times, and displaces every outcome.
// It then rebuilds the group from two survivors, of which one lacks missedCount writes, offers both copies, and reads the object.
func readAfterAbortedOverwrite(t *testing.T, recoveryCount, missedCount int) error {
	f := newFixture(t)
	stored := f.storeObjects(peerA, "a")
	aborted := f.prepareStore(f.newStore(peerB, "a"))
	f.applyCommand(peerB, &protocol.Abort{Transfer: aborted})
	f.storeObjects(peerA, "b")
	for range recoveryCount {
		f.beginGeneration()
		f.openGroup()
	}
	f.applyWrites(outcomes.MaxCount)
	outdated := f.cloneFixture()
	f.applyWrites(missedCount)
	f.beginGeneration()
	f.mergeLedger(outdated, UnconfirmedLog{})
	f.applyCommand(writer, &protocol.Adopt{Holder: peerA, Labels: []protocol.Label{newLabel("a", stored, stored)}})
	f.applyCommand(writer, &protocol.Adopt{Holder: peerB, Labels: []protocol.Label{newLabel("a", aborted, aborted)}})
	f.openGroup()
	if _, err := f.GetRecord(getObjectID("a")); err != nil {
		return err
	}
	return nil
}

func TestSurvivorsWithACommonWriteShareTheirEarlierGenerations(t *testing.T) {
	for recoveryCount := range 3 {
		testassert.RequireNoError(t, readAfterAbortedOverwrite(t, recoveryCount, 10))
	}
}

func TestKnownIssueOutdatedSurvivorMakesAnAbortedOverwriteBlockItsDocument(t *testing.T) {
	testassert.ExpectKnownIssue(t, readAfterAbortedOverwrite(t, 0, outcomes.MaxCount))
}
