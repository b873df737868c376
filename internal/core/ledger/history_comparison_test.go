package ledger

import (
	"fmt"
	"slices"
	"testing"

	"custody/internal/core/ledger/outcomes"
	"custody/internal/protocol"
	"custody/test/testassert"
)

func (f *fixture) cloneFixture() *fixture {
	clone := *f
	clone.Ledger = f.cloneLedger()
	return &clone
}

// mergeLedger merges other, which has the unconfirmed entries of log, into the rebuilt group of f.
func (f *fixture) mergeLedger(other *fixture, log UnconfirmedLog) {
	witness := protocol.Member{Peer: witnessPeer, Replica: 1}
	f.GetRecovery().AwaitWitnesses([]protocol.Member{witness})
	for _, page := range other.CreateMergePages(witness, log) {
		f.applyCommand(witnessPeer, page)
	}
}

func (f *fixture) beginGenerationWithLog(log UnconfirmedLog) {
	f.BeginGeneration(protocol.GroupConfig{Position: protocol.NewPosition(1, 1), Members: f.GetGroupConfig().Members}, 0, log)
}

// adoptLostStore offers the copy of the store of the name "lost", whose Commit the holder does not remember, and opens the group.
func (f *fixture) adoptLostStore(prepared protocol.HistoryPoint) {
	transfer := protocol.TransferID(prepared.Position)
	f.applyCommand(writer, &protocol.Adopt{Holder: peerB, Labels: []protocol.Label{newLabel("lost", transfer, transfer)}, Origins: []protocol.HistoryPoint{prepared}})
	f.openGroup()
}

func (f *fixture) expectLostStoreIsKept(prepared protocol.HistoryPoint) {
	f.t.Helper()
	f.expectCopyStatus("lost", protocol.TransferID(prepared.Position), protocol.TransferID(prepared.Position), protocol.CopyStatusOrphaned)
	f.expectLookup("lost", protocol.CodeUnrecovered)
}

// newFiller returns an entry that changes no record.
func newFiller(leadership uint64) protocol.LogEntry {
	return protocol.LogEntry{Proposal: leadership << 32, Command: protocol.Operation{Message: &protocol.Abort{}}}
}

// The two histories differ in no write that both survivors have applied.
func TestSilenceOfAnotherHistoryEndsNoStoreOfTheFreshestLog(t *testing.T) {
	// With 1,000 names, the merge has several pages.
	for _, nameCount := range []int{1, 1000} {
		for _, restoredTerm := range []uint64{2, 3, 4} {
			for _, fillerCount := range []int{0, 2, 5} {
				intact, names := newFixture(t), []string{}
				for index := range nameCount {
					names = append(names, fmt.Sprint(index))
				}
				intact.storeObjects(peerA, names...)
				restored := intact.cloneFixture()
				intact.leadership, restored.leadership = 1, 2

				lost := intact.prepareStore(intact.newStore(peerB, "lost"))
				prepared := intact.GetTimeline().GetLastCommand()
				commit := protocol.LogEntry{Caller: protocol.Caller{ID: peerB}, Proposal: 1 << 32, Command: protocol.Operation{Message: newCommit(lost, "lost")}}
				log := UnconfirmedLog{LastTerm: 3, Entries: []protocol.LogEntry{commit}}
				for range fillerCount {
					log.Entries = append(log.Entries, newFiller(1))
				}
				restored.applyCommand(peerA, &protocol.Abort{})
				restored.storeObjects(peerA, "later")

				intact.beginGenerationWithLog(log)
				intact.mergeLedger(restored, UnconfirmedLog{LastTerm: restoredTerm, Entries: []protocol.LogEntry{newFiller(2)}})
				intact.adoptLostStore(prepared)
				intact.expectLostStoreIsKept(prepared)
			}
		}
	}
}

// Only the second survivor has applied the commands that the third one lacks.
func TestForkIsFoundBehindASurvivorThatHasAppliedNoneOfIt(t *testing.T) {
	lagging := newFixture(t)
	intact, restored := lagging.cloneFixture(), lagging.cloneFixture()
	intact.leadership, restored.leadership = 1, 2
	intact.prepareStore(intact.newStore(peerB, "lost"))
	restored.applyCommand(peerA, &protocol.Abort{})
	restored.storeObjects(peerA, "later")
	lagging.beginGenerationWithLog(UnconfirmedLog{LastTerm: 2, Entries: slices.Repeat([]protocol.LogEntry{newFiller(2)}, 4)})
	lagging.mergeLedger(restored, UnconfirmedLog{LastTerm: 2})
	lagging.mergeLedger(intact, UnconfirmedLog{LastTerm: 3})
	lagging.adoptLostStore(intact.GetTimeline().GetLastCommand())
	lagging.expectLostStoreIsKept(intact.GetTimeline().GetLastCommand())
}

// Each survivor has a prefix of one log, and one also has entries of a deposed leader.
func TestSurvivorsOfOneHistoryShowNoFork(t *testing.T) {
	entries := []protocol.LogEntry{newFiller(1), {}, newFiller(2), newFiller(2), {}, {}, newFiller(3)}
	terms := []uint64{1, 1, 2, 2, 2, 4, 5, 5} // Of the last entry of each prefix.
	type survivor struct {
		*fixture
		log UnconfirmedLog
	}
	var survivors []survivor
	f := newFixture(t)
	for appliedCount := range len(entries) + 1 {
		for entryCount := appliedCount; entryCount <= len(entries); entryCount++ {
			survivors = append(survivors, survivor{f.cloneFixture(), UnconfirmedLog{terms[entryCount], entries[appliedCount:entryCount]}})
		}
		if appliedCount == 4 {
			survivors = append(survivors, survivor{f.cloneFixture(), UnconfirmedLog{3, []protocol.LogEntry{{}, newFiller(4), newFiller(4), newFiller(4)}}})
			withoutHistory := f.cloneFixture()
			withoutHistory.GetTimeline().Reset(withoutHistory.GetApplied())
			survivors = append(survivors, survivor{withoutHistory, UnconfirmedLog{terms[5], entries[4:5]}})
		}
		if index := f.applied.GetIndex() + 1; appliedCount < len(entries) && entries[appliedCount].Command.Message != nil {
			f.Apply(index, &entries[appliedCount])
		} else {
			f.Skip(index)
		}
	}
	for firstIndex, first := range survivors {
		for secondIndex, second := range survivors {
			rebuilt := first.cloneFixture()
			rebuilt.beginGenerationWithLog(first.log)
			rebuilt.mergeLedger(second.fixture, second.log)
			if rebuilt.mergeLedger(f, UnconfirmedLog{LastTerm: 6}); decodeSections(t, rebuilt.Ledger).UncomparedBelow != 0 {
				t.Fatalf("survivors %d and %d have raised uncomparedBelow to %d, expected 0", firstIndex, secondIndex, decodeSections(t, rebuilt.Ledger).UncomparedBelow)
			}
		}
	}
}

// A leader that resumes from a snapshot of its memory keeps its history ID.
func TestOutdatedSurvivorKeepsAStoreThatAResumedLeaderHasLost(t *testing.T) {
	intact := newFixture(t)
	resumed := intact.cloneFixture()
	lost := intact.prepareStore(intact.newStore(peerB, "lost"))
	prepared := intact.GetTimeline().GetLastCommand()
	intact.commitObjects(peerB, lost, "lost")
	resumed.applyWrites(2 * outcomes.MaxCount)
	resumed.storeObjects(peerA, "later")
	resumed.beginGeneration()
	resumed.mergeLedger(intact, UnconfirmedLog{})
	resumed.adoptLostStore(prepared)
	resumed.expectLostStoreIsKept(prepared)
}

// The resumed leader has kept its timeline ID, and has applied no write at a position that the other survivor has applied.
func TestSurvivorKeepsAStoreThatAResumedLeaderHasAborted(t *testing.T) {
	intact := newFixture(t)
	lost := intact.prepareStore(intact.newStore(peerB, "lost"))
	prepared, resumed := intact.GetTimeline().GetLastCommand(), intact.cloneFixture()
	resumed.applyCommand(peerB, &protocol.Abort{Transfer: lost})
	intact.applyCommand(peerA, &protocol.Abort{})
	intact.commitObjects(peerB, lost, "lost")
	intact.beginGeneration()
	intact.mergeLedger(resumed, UnconfirmedLog{})
	intact.adoptLostStore(prepared)
	intact.expectLostStoreIsKept(prepared)
}

// Only the lost majority has the Commit, which is the origin of the batch's committed copy alone.
func TestCancelledCopyOfAPartlyCommittedStoreShowsNoFork(t *testing.T) {
	f := newFixture(t)
	batch := f.prepareStore(f.newStore(peerB, "committed", "cancelled"))
	f.storeObjects(peerA, "cancelled")
	f.deleteObject("cancelled")
	survivor := f.cloneFixture()
	f.expectCodes(f.commitObjects(peerB, batch, "committed", "cancelled"), protocol.CodeOK, protocol.CodeSuperseded)
	committed, cancelled := newLabel("committed", batch, batch), newLabel("cancelled", batch, batch)
	origin := protocol.TransferOrigin{
		Transfer: batch, Command: f.GetTimeline().GetLastCommand(), TransferHistory: f.GetTimeline().GetTimelineID(protocol.Position(batch)),
		RefusedObjects: []protocol.ObjectID{cancelled.Object},
	}
	if actual := origin.GetVersionOrigin(committed.GetRef()); actual != origin.Command {
		t.Errorf("the origin of the committed copy is %+v, expected its Commit %+v", actual, origin.Command)
	}
	survivor.beginGeneration()
	survivor.applyCommand(writer, &protocol.Adopt{
		Holder: peerB, Labels: []protocol.Label{cancelled}, Origins: []protocol.HistoryPoint{origin.GetVersionOrigin(cancelled.GetRef())},
	})
	survivor.openGroup()
	survivor.applyCommand(writer, &protocol.FinishRecovery{})
	if _, err := survivor.GetRecord(cancelled.Object); err == nil || err.Code != protocol.CodeNotFound {
		t.Errorf("the lookup of the deleted object returns %v, expected %s", err, protocol.CodeNotFound)
	}
}

func TestAssumedForkConflictsWithAReadOfAKeptObject(t *testing.T) {
	f := newFixture(t)
	if id := getObjectID("a"); !f.findConflictTest(&protocol.DeclareFork{AssumesFork: true})(id) || f.findConflictTest(&protocol.DeclareFork{}) != nil {
		t.Error("expected a DeclareFork to conflict with a read if and only if it has AssumesFork")
	}
}

func TestRepeatedRecoveriesLeaveOneHorizonForEachGeneration(t *testing.T) {
	f := newFixture(t)
	for generationCount := 1; generationCount <= 12; generationCount++ {
		behind := f.cloneFixture()
		deleted := f.storeObjects(peerA, "a")
		f.deleteObject("a")
		survivor := f.cloneFixture()
		f.Ledger = behind.cloneLedger()
		f.beginGeneration()
		f.mergeLedger(survivor, UnconfirmedLog{})
		f.mergeLedger(behind, UnconfirmedLog{})
		f.openGroup()
		f.applyCommand(writer, &protocol.FinishRecovery{})
		if f.expectCopyStatus("a", deleted, deleted, obsolete); len(decodeSections(t, f.Ledger).RecoveryHorizons) != generationCount {
			t.Fatalf("the ledger has %d horizons, expected %d", len(decodeSections(t, f.Ledger).RecoveryHorizons), generationCount)
		}
	}
}

func TestKnownIssueLedgerOfAnEarlierGenerationKeepsAnOverwrittenCopy(t *testing.T) {
	f := newFixture(t)
	overwritten := f.storeObjects(peerA, "a")
	f.storeObjects(peerB, "a")
	pages := f.CreateMergePages(protocol.Member{Peer: witnessPeer, Replica: 1}, UnconfirmedLog{})
	f.beginGeneration()
	f.beginGeneration()
	f.expectCopyStatus("a", overwritten, overwritten, obsolete)
	f.applyCommand(witnessPeer, pages[0])
	f.applyCommand(writer, &protocol.Adopt{Holder: peerA, Labels: []protocol.Label{newLabel("a", overwritten, overwritten)}})
	var violation error
	if kept := f.GetRecovery().ListQuarantinedRecords(); len(kept) > 0 {
		violation = fmt.Errorf("version %d is kept, although every survivor knows its overwrite", kept[0].Label.Version)
	}
	testassert.ExpectKnownIssue(t, violation)
}
