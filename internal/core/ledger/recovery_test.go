package ledger

import (
	"slices"
	"testing"

	"custody/internal/protocol"
)

func newDeleteLog(deletes []*protocol.Delete) (log UnconfirmedLog) {
	for _, command := range deletes {
		log.Entries = append(log.Entries, protocol.LogEntry{Command: protocol.Operation{Message: command}})
	}
	return log
}

func (f *fixture) beginGeneration(deletes ...*protocol.Delete) {
	f.BeginGeneration(protocol.GroupConfig{Position: protocol.NewPosition(f.GetApplied().GetGeneration()+1, 1), Members: f.GetGroupConfig().Members},
		f.GetApplied().GetGeneration(), newDeleteLog(deletes))
}

func (f *fixture) openGroup() { f.applyCommand(writer, &protocol.RecordProgress{OpensGroup: true}) }

func newLabel(name string, transfer, version protocol.TransferID) protocol.Label {
	return protocol.Label{Object: getObjectID(name), Transfer: transfer, Version: protocol.Version(version), Digest: protocol.Digest(getDigest(name))}
}

func TestClosedGroupRefusesReadsAndWritesButRotates(t *testing.T) {
	f := newFixture(t)
	first := f.storeObjects(peerA, "a")
	earlierDelete := &protocol.Delete{Token: f.newToken(), Object: getObjectID("a")}
	f.beginGeneration()
	f.expectCodes(f.applyCommand(writer, &protocol.Adopt{Holder: peerA, Labels: []protocol.Label{newLabel("a", first, first)}}), protocol.CodeOK)
	f.expectLookup("a", protocol.CodeUnrecovered)
	f.expectCodes(f.deleteObject("a"), protocol.CodeUnrecovered)
	f.expectCodes(f.applyCommand(writer, f.newStore(peerB, "a", "b")), protocol.CodeUnrecovered, protocol.CodeUnrecovered)
	f.expectCodes(f.applyCommand(writer, earlierDelete), protocol.CodeOutcomeUnknown)
	if page := f.ListRecords(&protocol.ListRecords{}); page.Records[0].Damage != protocol.CodeUnrecovered {
		t.Fatalf("the listing has %+v, expected an unrecovered record", page.Records)
	}
	f.expectCodes(f.prepareHandoff(peerB, 1, first, "a"), protocol.CodeOK)
	f.openGroup()
	f.expectLookup("a", protocol.CodeOK)
}

func TestDeleteWithoutRecordSucceedsOnlyWhileAPeerIsUnasked(t *testing.T) {
	f := newFixture(t)
	f.storeObjects(peerA, "lost")
	for range 2 { // Each generation asks every peer again.
		f.beginGeneration()
		f.openGroup()
		f.expectCodes(f.deleteObject("on an absent peer"), protocol.CodeOK)
		f.applyCommand(writer, &protocol.RecordProgress{IsComplete: true})
		f.expectCodes(f.deleteObject("never stored"), protocol.CodeUnrecovered)
	}
	f.expectCodes(f.deleteObject("lost"), protocol.CodeOK)
	f.applyCommand(writer, &protocol.FinishRecovery{})
	f.expectCodes(f.deleteObject("never stored"), protocol.CodeNotFound)
}

func TestAskedPeersAccumulateWithinOneGeneration(t *testing.T) {
	f := newFixture(t)
	expectAskedPeers := func(added []protocol.PeerID, expected ...protocol.PeerID) {
		t.Helper()
		progress := f.applyCommand(writer, &protocol.RecordProgress{AskedPeers: added}).(*protocol.RecoveryProgress)
		if !slices.Equal(progress.AskedPeers, expected) || progress.IsOpen {
			t.Fatalf("progress is %+v, expected a closed group that has asked %v", progress, expected)
		}
	}
	f.beginGeneration()
	expectAskedPeers([]protocol.PeerID{peerC, peerA}, peerA, peerC)
	expectAskedPeers([]protocol.PeerID{peerB, peerC}, peerA, peerB, peerC)
	f.openGroup()
	f.beginGeneration()
	expectAskedPeers(nil)
	f.applyCommand(writer, &protocol.FinishRecovery{})
	if progress := f.applyCommand(writer, &protocol.RecordProgress{}).(*protocol.RecoveryProgress); !progress.IsFinished || !progress.IsOpen {
		t.Fatalf("progress after FinishRecovery is %+v, expected a finished and open group", progress)
	}
}

func TestRecoveryKeepsOutcomesThatFollowAPendingTransfer(t *testing.T) {
	f := newFixture(t)
	for range 2 { // The second survivor is itself recovering.
		undecided := f.prepareStore(f.newStore(peerA, "undecided"))
		aborted := f.prepareStore(f.newStore(peerA, "aborted"))
		f.applyCommand(writer, &protocol.Abort{Transfer: aborted})
		deleted := f.storeObjects(peerA, "deleted")
		f.deleteObject("deleted")
		f.beginGeneration()
		f.openGroup()
		f.expectCopyStatus("undecided", undecided, undecided, unknown)
		f.expectCopyStatus("aborted", aborted, aborted, obsolete)
		f.expectCopyStatus("deleted", deleted, deleted, obsolete)
	}
}

func TestUnconfirmedDeleteWithholdsOnlyTheRecordedVersion(t *testing.T) {
	f := newFixture(t)
	repeated := &protocol.Delete{Token: f.newToken(), Object: getObjectID("repeated")}
	f.applyCommand(writer, repeated)
	first := f.storeObjects(peerA, "deleted", "guarded", "repeated")
	lost := protocol.TransferID(f.GetApplied() + 1)
	f.beginGeneration(repeated, &protocol.Delete{Token: f.newToken(), Object: getObjectID("deleted")},
		&protocol.Delete{Token: f.newToken(), Object: getObjectID("guarded"), Precondition: protocol.Precondition{Condition: protocol.ConditionVersion}})
	f.expectCopyStatus("deleted", first, first, orphaned)
	f.expectCopyStatus("deleted", lost, first, orphaned)
	f.expectCopyStatus("deleted", lost, lost, unknown)
	f.expectCopyStatus("guarded", first, first, unadopted)
	f.expectCopyStatus("repeated", first, first, unadopted)
}

func TestUnreadableCopyOutranksOnlyOlderVersions(t *testing.T) {
	f := newFixture(t)
	first := f.storeObjects(peerA, "overwritten", "unchanged")
	lost := protocol.TransferID(f.GetApplied() + 1)
	f.beginGeneration()
	f.openGroup()
	f.expectCodes(f.applyCommand(writer, &protocol.Adopt{Holder: peerB, LacksBytes: true, Labels: []protocol.Label{
		newLabel("overwritten", lost, lost), newLabel("unchanged", lost+1, first),
	}}), protocol.CodeOK, protocol.CodeOK)
	f.expectLookup("overwritten", protocol.CodeUnrecovered)
	f.expectCodes(f.applyCommand(writer, &protocol.Adopt{Holder: peerA, Labels: []protocol.Label{
		newLabel("overwritten", first, first), newLabel("overwritten", lost+2, lost), newLabel("unchanged", first, first),
	}}), protocol.CodeOK, protocol.CodeOK, protocol.CodeOK)
	f.expectCopyStatus("overwritten", first, first, orphaned)
	f.expectCopyStatus("overwritten", lost+2, lost, current)
	f.expectCopyStatus("unchanged", first, first, current)
}

func TestEpochsOfARebuiltGroupExceedThoseOfTheLostOne(t *testing.T) {
	f := newFixture(t)
	first := f.storeObjects(peerA, "recorded", "overwritten")
	f.beginGeneration()
	f.adoptLabel(peerB, newLabel("recorded", first+10, first))
	f.adoptLabel(peerB, newLabel("unrecorded", first+20, first+20))
	f.openGroup()
	f.storeObjects(peerC, "overwritten", "created")
	for name, expected := range map[string]uint64{"recorded": protocol.EpochsPerGeneration + 1,
		"unrecorded": protocol.EpochsPerGeneration + 1, "overwritten": protocol.EpochsPerGeneration + 1, "created": 1} {
		if actual := f.expectLookup(name, protocol.CodeOK).Epoch; actual != expected {
			t.Errorf("%s is in epoch %d, expected %d", name, actual, expected)
		}
	}
}

func TestAssumedForkKeepsASecondContentOfOneVersion(t *testing.T) {
	f := newFixture(t)
	first := f.storeObjects(peerA, "a")
	f.beginGeneration()
	f.GetRecovery().AssumeFork()
	other := newLabel("a", first, first)
	other.Digest[0]++
	f.applyCommand(writer, &protocol.Adopt{Holder: peerA, Labels: []protocol.Label{newLabel("a", first, first)}})
	f.applyCommand(writer, &protocol.Adopt{Holder: peerB, Labels: []protocol.Label{other}})
	if kept := f.GetRecovery().ListQuarantinedRecords(); len(kept) != 1 || kept[0].Label.Digest != other.Digest || kept[0].GetHolder() != peerB {
		t.Errorf("the kept records are %+v, expected the second content", kept)
	}
}

func TestAssumedForkKeepsTheDeleteOfAMergedLedger(t *testing.T) {
	behind, current := newFixture(t), newFixture(t)
	deleted := current.storeObjects(peerA, "a")
	current.deleteObject("a")
	witness := protocol.Member{Peer: witnessPeer, Replica: 7}
	behind.beginGeneration()
	behind.GetRecovery().AssumeFork()
	behind.GetRecovery().AwaitWitnesses([]protocol.Member{witness})
	for _, page := range current.CreateMergePages(witness, UnconfirmedLog{}) {
		behind.applyCommand(witnessPeer, page)
	}
	behind.applyCommand(writer, &protocol.Adopt{Holder: peerA, Labels: []protocol.Label{newLabel("a", deleted, deleted)}})
	if count := len(behind.ListRecords(&protocol.ListRecords{}).Records); count != 0 || behind.GetRecovery().IsAwaitingWitness() {
		t.Errorf("the group has %d records, expected a finished merge and none", count)
	}
}

func TestRescueOfAnotherContentOpensNoTransfer(t *testing.T) {
	f := newFixture(t)
	first := f.storeObjects(peerA, "a")
	f.beginGeneration()
	f.GetRecovery().AssumeFork()
	other := newLabel("a", first, first)
	f.applyCommand(writer, &protocol.Adopt{Holder: peerA, Labels: []protocol.Label{other}})
	other.Digest[0]++
	f.applyCommand(peerB, &protocol.PrepareHandoff{Receiver: peerC, IsRescue: true, Copies: []protocol.CopyRef{other.GetRef()}, Labels: []protocol.Label{other}})
	if f.IsPending(protocol.TransferID(f.GetApplied())) {
		t.Error("the transfer is pending, although its commit must fail")
	}
}

func TestEachFurtherContentOfOneVersionIsKept(t *testing.T) {
	for _, isForkAssumed := range []bool{false, true} {
		f := newFixture(t)
		first := f.storeObjects(peerA, "a")
		if f.beginGeneration(); isForkAssumed {
			f.GetRecovery().AssumeFork()
		}
		label := newLabel("a", first, first)
		expectStatus := func(expected protocol.CopyStatus) {
			t.Helper()
			copies := f.GetRecovery().ResolveCopyAliases([]protocol.CopyRef{label.GetRef()}, protocol.CopyDigests{label.Digest})
			if actual := f.CheckCopies(copies).CopyStatuses[0]; actual != expected {
				t.Fatalf("the status of %+v is %d, expected %d", copies, actual, expected)
			}
		}
		f.adoptLabel(peerA, label)
		f.openGroup()
		f.expectCodes(f.commitObjects(peerB, f.prepareHandoff(peerB, 1, first, "a").Transfer, "a"), protocol.CodeOK)
		expectStatus(obsolete)
		for index, content := range []string{"second", "third"} {
			label.Digest = protocol.Digest(getDigest(content))
			expectStatus(unknown)
			f.adoptLabel(peerC, label)
			expectStatus(orphaned)
			if kept := f.GetRecovery().ListQuarantinedRecords(); len(kept) != index+1 {
				t.Fatalf("the kept records are %+v, expected %d", kept, index+1)
			}
		}
	}
}

func TestRescueThatCommitsAfterAnAdoptionReplacesNoOtherContent(t *testing.T) {
	f := newFixture(t)
	lost := protocol.TransferID(f.GetApplied() + 1)
	f.beginGeneration()
	f.openGroup()
	rescued, adopted := newLabel("a", lost, lost), newLabel("a", lost, lost)
	adopted.Digest = protocol.Digest(getDigest("second"))
	rescue := &protocol.PrepareHandoff{Receiver: peerC, IsRescue: true, Copies: []protocol.CopyRef{rescued.GetRef()}, Labels: []protocol.Label{rescued}}
	transfer := f.applyCommand(peerB, f.GetRecovery().ResolveRescueAliases(rescue)).(*protocol.Prepared).Transfer
	f.adoptLabel(peerA, adopted)
	f.commitObjects(peerC, transfer, "a")
	if served, kept := f.expectLookup("a", protocol.CodeOK), f.GetRecovery().ListQuarantinedRecords(); served.Label != adopted || len(kept) != 1 || kept[0].Label.Digest != rescued.Digest {
		t.Errorf("the record is %+v and the kept ones are %+v, expected both contents", served, kept)
	}
}

func TestReusedAttemptPreparesNoOtherObject(t *testing.T) {
	f := newFixture(t)
	first := f.storeObjects(peerA, "a", "b")
	prepareObject := func(name string) protocol.Message {
		return f.applyCommand(peerA, &protocol.PrepareHandoff{Receiver: peerB, Copies: []protocol.CopyRef{newLabel(name, first, first).GetRef()}})
	}
	f.expectCodes(prepareObject("a"), protocol.CodeOK)
	if prepared, isPrepared := prepareObject("b").(*protocol.Prepared); isPrepared {
		t.Errorf("the reply is %+v, expected a refusal", prepared)
	}
}

func TestSenderOfASecondContentWipesOnlyThatContent(t *testing.T) {
	f := newFixture(t)
	first := f.storeObjects(peerA, "a")
	f.beginGeneration()
	label := newLabel("a", first, first)
	f.adoptLabel(peerA, label)
	label.Digest = protocol.Digest(getDigest("second"))
	f.adoptLabel(peerB, label)
	copies := []protocol.CopyRef{label.GetRef()}
	rescue := &protocol.PrepareHandoff{Receiver: peerC, IsRescue: true, Copies: copies, Labels: []protocol.Label{label}}
	transfer := f.applyCommand(peerB, f.GetRecovery().ResolveRescueAliases(rescue)).(*protocol.Prepared).Transfer
	f.applyCommand(peerC, &protocol.Commit{Transfer: transfer, IsVerified: true})
	for digest, expected := range map[protocol.Digest]protocol.CopyStatus{label.Digest: obsolete, newLabel("a", first, first).Digest: current} {
		if actual := f.CheckCopies(f.GetRecovery().ResolveCopyAliases(copies, protocol.CopyDigests{digest})).CopyStatuses[0]; actual != expected {
			t.Errorf("the status of the content with digest %x is %d, expected %d", digest, actual, expected)
		}
	}
}
