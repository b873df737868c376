package ledger

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"custody/internal/core/ledger/outcomes"
	"custody/internal/protocol"
)

const (
	witnessPeer protocol.PeerID = iota + 1
	peerA
	peerB
	peerC
	writer
)

const (
	current  = protocol.CopyStatusCurrent
	leaving  = protocol.CopyStatusLeaving
	pending  = protocol.CopyStatusPending
	obsolete = protocol.CopyStatusObsolete
	unknown  = protocol.CopyStatusUnknown
)

// fixture applies each command to a ledger and to a copy restored from its snapshot, and requires equal results.
// It also requires that the command does not affect the snapshots that are being encoded.
type fixture struct {
	*Ledger
	t           *testing.T
	now         protocol.Timestamp
	lastRequest uint16
	leadership  uint64 // Determines the protocol.TimelineID of each command.
}

func newFixture(t *testing.T) *fixture {
	route := protocol.GroupConfig{Position: 1, Members: []protocol.Member{{Peer: witnessPeer, Replica: 1}}}
	return &fixture{Ledger: New(route), t: t}
}

func (f *fixture) applyCommand(caller protocol.PeerID, command protocol.Command) protocol.Message {
	f.t.Helper()
	restored, err := DecodeSnapshot(f.EncodeSnapshot())
	if err != nil {
		f.t.Fatal(err)
	}
	f.now += 1000
	entry := &protocol.LogEntry{Caller: protocol.Caller{ID: caller}, Time: f.now, Proposal: f.leadership << 32, Command: protocol.Operation{Message: command}}
	index := f.GetApplied().GetIndex() + 1
	verifySnapshots := f.beginPartialSnapshots()
	reply, restoredReply := f.Apply(index, entry), restored.Apply(index, entry)
	verifySnapshots()
	if !bytes.Equal(protocol.Encode(reply), protocol.Encode(restoredReply)) || !bytes.Equal(f.EncodeSnapshot(), restored.EncodeSnapshot()) {
		f.t.Fatalf("%T: a restored ledger diverged: reply %+v, expected %+v", command, restoredReply, reply)
	}
	return reply
}

func getObjectID(name string) protocol.ObjectID { return protocol.ObjectID(getDigest(name)[:16]) }

func getDigest(text string) []byte { digest := sha256.Sum256([]byte(text)); return digest[:] }

func sealName(segments ...string) (name protocol.SealedName) {
	for _, segment := range segments {
		name = name.AppendSegment([]byte(segment))
	}
	return name
}

func (f *fixture) newToken() protocol.WriteToken {
	f.lastRequest++
	return protocol.WriteToken{Request: protocol.RequestID{byte(f.lastRequest), byte(f.lastRequest >> 8)}, Since: f.GetApplied()}
}

func (f *fixture) newStore(receiver protocol.PeerID, names ...string) *protocol.PrepareStore {
	command := &protocol.PrepareStore{Token: f.newToken(), Attempt: protocol.Attempt{Number: 1}, Receiver: receiver}
	for _, name := range names {
		command.Items = append(command.Items, protocol.StoreItem{
			Object: getObjectID(name), Name: sealName(name), Size: 10, Digest: protocol.Digest(getDigest(name)),
		})
	}
	return command
}

func (f *fixture) prepareStore(command *protocol.PrepareStore) protocol.TransferID {
	f.t.Helper()
	return f.applyCommand(writer, command).(*protocol.Prepared).Transfer
}

func (f *fixture) commitObjects(receiver protocol.PeerID, transfer protocol.TransferID, names ...string) protocol.Message {
	f.t.Helper()
	return f.applyCommand(receiver, newCommit(transfer, names...))
}

func (f *fixture) storeObjects(receiver protocol.PeerID, names ...string) protocol.TransferID {
	f.t.Helper()
	transfer := f.prepareStore(f.newStore(receiver, names...))
	f.expectCodes(f.commitObjects(receiver, transfer, names...), make([]protocol.Code, len(names))...)
	return transfer
}

// prepareHandoff prepares a handoff from peerA.
func (f *fixture) prepareHandoff(receiver protocol.PeerID, attempt uint64, source protocol.TransferID, names ...string) *protocol.Prepared {
	f.t.Helper()
	command := &protocol.PrepareHandoff{Attempt: protocol.Attempt{Number: attempt}, Receiver: receiver}
	for _, name := range names {
		command.Copies = append(command.Copies, protocol.CopyRef{Object: getObjectID(name), Transfer: source})
	}
	return f.applyCommand(peerA, command).(*protocol.Prepared)
}

func (f *fixture) deleteObject(name string) protocol.Message {
	f.t.Helper()
	return f.applyCommand(writer, &protocol.Delete{Token: f.newToken(), Object: getObjectID(name)})
}

func (f *fixture) expectCodes(reply protocol.Message, expected ...protocol.Code) {
	f.t.Helper()
	var codes []protocol.Code
	switch reply := reply.(type) {
	case *protocol.Outcome:
		codes = reply.Codes
	case *protocol.Prepared:
		codes = reply.Codes
	case *protocol.Error:
		codes = []protocol.Code{reply.Code}
	}
	if !slices.Equal(codes, expected) {
		f.t.Fatalf("reply is %+v, expected codes %v", reply, expected)
	}
}

func (f *fixture) expectCopyStatus(name string, transfer, version protocol.TransferID, expected protocol.CopyStatus) {
	f.t.Helper()
	ref := protocol.CopyRef{Object: getObjectID(name), Transfer: transfer, Version: protocol.Version(version)}
	if copyStatus := f.CheckCopies([]protocol.CopyRef{ref}).CopyStatuses[0]; copyStatus != expected {
		f.t.Fatalf("status of %q of transfer %d is %d, expected %d", name, transfer, copyStatus, expected)
	}
}

func (f *fixture) expectLookup(name string, expected protocol.Code) protocol.Record {
	f.t.Helper()
	record, err := f.GetRecord(getObjectID(name))
	if code := protocol.CodeOK; err == nil && expected != code || err != nil && err.Code != expected {
		f.t.Fatalf("lookup of %q returned %v, expected %s", name, err, expected)
	}
	return record
}

func TestHandoffChangesHolderAtCommit(t *testing.T) {
	f := newFixture(t)
	first := f.storeObjects(peerA, "a")
	f.expectCopyStatus("a", first+2, first, unknown)
	second := f.prepareHandoff(peerB, 1, first, "a").Transfer
	f.expectCopyStatus("a", first, first, leaving)
	f.expectCopyStatus("a", second, first, pending)
	f.expectCodes(f.commitObjects(peerC, second, "a"), protocol.CodeDenied)
	f.expectCodes(f.commitObjects(peerB, second, "a"), protocol.CodeOK)
	f.expectCopyStatus("a", first, first, obsolete)
	f.expectCopyStatus("a", second, first, current)
	record := f.expectLookup("a", protocol.CodeOK)
	if record.GetHolder() != peerB || record.History[1].Holder != peerA || record.Epoch != 2 ||
		record.HeldSince != f.now || record.Label.Version != protocol.Version(first) {
		t.Fatalf("record after one handoff is %+v", record)
	}
	f.expectCodes(f.prepareHandoff(peerC, 2, first, "a"), protocol.CodeNotHolder)
	f.expectCodes(f.prepareHandoff(peerC, 3, second, "a"), protocol.CodeNotHolder)
}

func TestFirstOfAbortAndCommitWins(t *testing.T) {
	f := newFixture(t)
	first := f.storeObjects(peerA, "a")
	aborted := f.prepareHandoff(peerB, 1, first, "a").Transfer
	f.expectCodes(f.applyCommand(peerC, &protocol.Abort{Transfer: aborted}), protocol.CodeDenied)
	f.applyCommand(witnessPeer, &protocol.Abort{Transfer: aborted})
	f.expectCodes(f.commitObjects(peerB, aborted, "a"), protocol.CodeSuperseded)
	f.expectCopyStatus("a", first, first, current)
	f.expectCopyStatus("a", aborted, first, obsolete)

	committed := f.prepareHandoff(peerB, 2, first, "a").Transfer
	f.commitObjects(peerB, committed, "a")
	f.applyCommand(peerA, &protocol.Abort{Transfer: committed})
	f.expectCopyStatus("a", committed, first, current)
}

func TestEachObjectOfBatchHasItsOwnOutcome(t *testing.T) {
	f := newFixture(t)
	first := f.storeObjects(peerA, "moved", "omitted", "altered")
	second := f.prepareHandoff(peerB, 1, first, "moved", "omitted", "altered").Transfer
	f.expectCodes(f.applyCommand(peerB, &protocol.Commit{Transfer: second, Objects: []protocol.VerifiedObject{
		{Object: getObjectID("altered")}, {Object: getObjectID("moved"), Digest: protocol.Digest(getDigest("moved"))},
	}}), protocol.CodeOK, protocol.CodeCorrupt, protocol.CodeCorrupt)
	f.expectCopyStatus("moved", first, first, obsolete)
	for _, name := range []string{"omitted", "altered"} {
		f.expectCopyStatus(name, first, first, current)
		f.expectCopyStatus(name, second, first, obsolete)
	}
}

func TestRepeatedPrepareDoesNotCancelItself(t *testing.T) {
	f := newFixture(t)
	first := f.storeObjects(peerA, "a")
	second := f.prepareHandoff(peerB, 5, first, "a").Transfer
	if repeated := f.prepareHandoff(peerB, 5, first, "a").Transfer; repeated != second {
		t.Fatalf("repeated Prepare returned transfer %d, expected %d", repeated, second)
	}
	f.expectCodes(f.prepareHandoff(peerC, 4, first, "a"), protocol.CodeSuperseded)
	f.expectCopyStatus("a", second, first, pending)
	third := f.prepareHandoff(peerC, 6, first, "a").Transfer
	f.expectCopyStatus("a", second, first, obsolete)
	f.expectCodes(f.commitObjects(peerB, second, "a"), protocol.CodeSuperseded)
	f.expectCodes(f.commitObjects(peerC, third, "a"), protocol.CodeOK)
}

func TestDeleteAndStoreCancelPendingHandoff(t *testing.T) {
	f := newFixture(t)
	first := f.storeObjects(peerA, "deleted", "overwritten", "kept")
	second := f.prepareHandoff(peerB, 1, first, "deleted", "overwritten", "kept").Transfer
	f.expectCodes(f.deleteObject("deleted"), protocol.CodeOK)
	overwrite := f.storeObjects(peerC, "overwritten")
	f.expectCopyStatus("deleted", second, first, obsolete)
	f.expectCodes(f.commitObjects(peerB, second, "deleted", "overwritten", "kept"), protocol.CodeSuperseded, protocol.CodeSuperseded, protocol.CodeOK)
	f.expectLookup("deleted", protocol.CodeNotFound)
	f.expectCopyStatus("overwritten", overwrite, overwrite, current)

	wipes := f.GetUnconfirmedWipes()
	if len(wipes) != 2 || wipes[0].Holder != peerA {
		t.Fatalf("unconfirmed wipes are %+v, expected two on peer A", wipes)
	}
	f.applyCommand(witnessPeer, &protocol.ConfirmWipes{Copies: []protocol.CopyRef{wipes[0].Copy}})
	if wipes = f.GetUnconfirmedWipes(); len(wipes) != 1 || wipes[0].Copy.Object != getObjectID("overwritten") {
		t.Fatalf("unconfirmed wipes are %+v, expected only the overwritten copy", wipes)
	}
}

func TestRetriedWriteAppliesOnce(t *testing.T) {
	f := newFixture(t)
	store := f.newStore(peerA, "a")
	abandoned := f.prepareStore(store)
	retry := *store
	retry.Attempt.Number, retry.Receiver = 2, peerB
	committed := f.prepareStore(&retry)
	f.expectCodes(f.commitObjects(peerA, abandoned, "a"), protocol.CodeSuperseded)
	f.commitObjects(peerB, committed, "a")

	deletion := &protocol.Delete{Token: f.newToken(), Object: getObjectID("a")}
	f.expectCodes(f.applyCommand(writer, deletion), protocol.CodeOK)
	latest := f.storeObjects(peerC, "a")
	f.expectCodes(f.applyCommand(writer, deletion), protocol.CodeOK)
	if outcome := f.applyCommand(writer, store).(*protocol.Outcome); outcome.Transfer != committed {
		t.Fatalf("repeated store returned version %d, expected %d", outcome.Transfer, committed)
	}
	f.expectCopyStatus("a", latest, latest, current)

	for range outcomes.MaxCount {
		f.Apply(f.GetApplied().GetIndex()+1, &protocol.LogEntry{Command: protocol.Operation{Message: &protocol.Delete{Token: f.newToken()}}})
	}
	f.expectCodes(f.applyCommand(writer, deletion), protocol.CodeOutcomeUnknown)
	f.expectCodes(f.applyCommand(writer, store), protocol.CodeOutcomeUnknown)
	f.expectCopyStatus("a", latest, latest, current)
}

func TestPreconditionIsCheckedAtCommit(t *testing.T) {
	f := newFixture(t)
	first := f.storeObjects(peerA, "a")
	newConditionalStore := func(version protocol.TransferID) *protocol.PrepareStore {
		command := f.newStore(peerB, "a")
		command.Items[0].Precondition = protocol.Precondition{Condition: protocol.ConditionVersion, Version: protocol.Version(version)}
		return command
	}
	f.expectCodes(f.applyCommand(writer, newConditionalStore(0)), protocol.CodePreconditionFailed)
	winner, loser := f.prepareStore(newConditionalStore(first)), f.prepareStore(newConditionalStore(first))
	f.expectCodes(f.commitObjects(peerB, winner, "a"), protocol.CodeOK)
	f.expectCodes(f.commitObjects(peerB, loser, "a"), protocol.CodePreconditionFailed)
	f.expectCopyStatus("a", loser, loser, obsolete)
}

func TestVersionsIncrease(t *testing.T) {
	f := newFixture(t)
	older, olderAcrossDelete := f.prepareStore(f.newStore(peerA, "a")), f.prepareStore(f.newStore(peerA, "a"))
	f.storeObjects(peerB, "a")
	f.expectCodes(f.commitObjects(peerA, older, "a"), protocol.CodeSuperseded)
	f.deleteObject("a")
	f.expectCodes(f.commitObjects(peerA, olderAcrossDelete, "a"), protocol.CodeSuperseded)
	f.expectCodes(f.deleteObject("a"), protocol.CodeNotFound)
}

func TestOverwriteOnSameHolderKeepsDeadline(t *testing.T) {
	f := newFixture(t)
	f.storeObjects(peerA, "a")
	heldSince := f.now
	outcome := f.commitObjects(peerA, f.prepareStore(f.newStore(peerA, "a")), "a").(*protocol.Outcome)
	if record := f.expectLookup("a", protocol.CodeOK); record.HeldSince != heldSince || !outcome.KeptHolder {
		t.Fatalf("HeldSince is %d and KeptHolder is %t, expected %d and true", record.HeldSince, outcome.KeptHolder, heldSince)
	}
	if status := f.GetStatus(&protocol.GetGroupStatus{}, f.now, time.Second); status.OverdueCount != 1 || status.HandoffCount != 0 {
		t.Fatalf("status is %+v, expected one overdue object and no handoff", status)
	}
	f.storeObjects(peerA, "b")
	if load := f.GetStatus(&protocol.GetGroupStatus{IncludeHolders: true}, f.now+1, 0).Holders[0]; load.OverdueCount != 2 || load.UnchangedOverdueCount != 1 {
		t.Fatalf("load is %+v, expected two overdue objects, of which one is unchanged", load)
	}
}

func TestRecoveryKeepsCopiesThatSurvivorDoesNotKnow(t *testing.T) {
	f := newFixture(t)
	first := f.storeObjects(peerA, "moved", "deleted", "overwritten")
	f.deleteObject("deleted")
	lostHandoff, lostStore := protocol.TransferID(f.GetApplied()+1), protocol.TransferID(f.GetApplied()+3)
	f.beginGeneration()
	f.openGroup()
	for range 10 {
		f.applyCommand(witnessPeer, &protocol.ConfirmWipes{})
	}
	f.expectCopyStatus("moved", lostHandoff, first, unadopted)
	f.expectCopyStatus("created", lostStore, lostStore, unknown)
	f.expectCopyStatus("deleted", first, first, obsolete)
	f.expectLookup("moved", protocol.CodeUnrecovered)
	f.expectLookup("created", protocol.CodeUnrecovered)

	f.expectCodes(f.deleteObject("removed"), protocol.CodeOK)
	f.expectCodes(f.applyCommand(writer, &protocol.Adopt{Holder: peerB, Labels: []protocol.Label{
		newLabel("moved", lostHandoff, first), newLabel("overwritten", lostStore, lostStore), newLabel("created", lostStore, lostStore),
		newLabel("deleted", first, first), newLabel("removed", lostStore, lostStore),
	}}), protocol.CodeOK, protocol.CodeOK, protocol.CodeOK, protocol.CodeSuperseded, protocol.CodeSuperseded)
	f.expectCopyStatus("moved", lostHandoff, first, current)
	f.expectCopyStatus("overwritten", first, first, orphaned)
	if record := f.expectLookup("overwritten", protocol.CodeOK); len(record.Name) != 0 || record.GetHolder() != peerB {
		t.Fatalf("adopted record is %+v, expected holder B and no stale details", record)
	}
	f.expectLookup("absent", protocol.CodeUnrecovered)
	f.applyCommand(writer, &protocol.FinishRecovery{})
	f.expectLookup("absent", protocol.CodeNotFound)
}

func TestListingPagesCoverEveryRecordOnce(t *testing.T) {
	f := newFixture(t)
	const fileCount = 6000
	for index := range fileCount {
		name := string(rune(index + 'a'))
		f.records.InsertObject(protocol.Record{Label: protocol.Label{Object: getObjectID(name)}, Name: sealName("bucket", name)})
	}
	f.records.InsertObject(protocol.Record{Label: protocol.Label{Object: getObjectID("nested")}, Name: sealName("bucket", "directory", "file")})
	f.records.InsertObject(protocol.Record{Label: protocol.Label{Object: getObjectID("outside")}, Name: sealName("bucket2", "file")})

	query := &protocol.ListRecords{Prefix: sealName("bucket"), Shallow: true}
	var recordCount, pageCount int
	var directories []protocol.SealedName
	for hasMore := true; hasMore; pageCount++ {
		page := f.ListRecords(query)
		recordCount, directories = recordCount+len(page.Records), append(directories, page.Directories...)
		hasMore, query.Start = page.HasMore, page.Next
	}
	if recordCount != fileCount || pageCount < 2 || len(directories) != 1 || !bytes.Equal(directories[0], sealName("bucket", "directory")) {
		t.Fatalf("listed %d records and directories %q in %d pages", recordCount, directories, pageCount)
	}
}

func FuzzApplyToSnapshot(f *testing.F) {
	seed := New(protocol.GroupConfig{Position: 1})
	store := &protocol.PrepareStore{Receiver: peerA, Items: []protocol.StoreItem{{Name: sealName("a")}}}
	commit := &protocol.Commit{Transfer: 2, Objects: []protocol.VerifiedObject{{}}}
	handoff := &protocol.PrepareHandoff{Receiver: peerB, Copies: []protocol.CopyRef{{Transfer: 2}}}
	for index, command := range []protocol.Command{store, commit, handoff, &protocol.Delete{}} {
		entry := &protocol.LogEntry{Caller: protocol.Caller{ID: peerA}, Command: protocol.Operation{Message: command}}
		f.Add(seed.EncodeSnapshot(), protocol.Encode(entry))
		seed.Apply(uint64(index+2), entry)
	}
	f.Fuzz(func(t *testing.T, snapshot, encodedEntry []byte) {
		var entry protocol.LogEntry
		restored, err := DecodeSnapshot(snapshot)
		if err != nil || protocol.Decode(encodedEntry, &entry) != nil {
			return
		}
		if reply := restored.Apply(restored.GetApplied().GetIndex()+1, &entry); reply == nil {
			t.Fatal("Apply returned no reply")
		}
	})
}

func TestBatchLookupFindsAnObjectThatWasDeletedAndStoredAgain(t *testing.T) {
	f := newFixture(t)
	first := f.storeObjects(peerA, "a", "b", "c")
	f.expectCodes(f.prepareHandoff(peerB, 1, first, "a", "b", "c"), protocol.CodeOK, protocol.CodeOK, protocol.CodeOK)
	f.deleteObject("b")
	second := f.storeObjects(peerA, "b")
	statuses := f.CheckCopies([]protocol.CopyRef{
		{Object: getObjectID("a"), Transfer: first}, {Object: getObjectID("b"), Transfer: second}, {Object: getObjectID("c"), Transfer: first},
	}).CopyStatuses
	if expected := []protocol.CopyStatus{leaving, current, leaving}; !slices.Equal(statuses, expected) {
		t.Fatalf("copy statuses are %v, expected %v", statuses, expected)
	}
	f.expectCodes(f.prepareHandoff(peerB, 2, first, "a", "b", "c"), protocol.CodeOK, protocol.CodeNotHolder, protocol.CodeOK)
}

func TestSecondRecoveryKeepsObjectStoredAfterItsDelete(t *testing.T) {
	f := newFixture(t)
	first := f.storeObjects(peerA, "object")
	f.beginGeneration()
	f.openGroup()
	f.expectCodes(f.deleteObject("object"), protocol.CodeOK)
	f.expectLookup("object", protocol.CodeNotFound)
	lostStore := protocol.TransferID(f.GetApplied() + 1)
	f.beginGeneration()
	f.openGroup()
	f.applyCommand(witnessPeer, &protocol.ConfirmWipes{})
	f.expectCopyStatus("object", lostStore, lostStore, unknown)
	f.expectCopyStatus("object", lostStore-2, first, obsolete)
	f.expectLookup("object", protocol.CodeUnrecovered)
}
