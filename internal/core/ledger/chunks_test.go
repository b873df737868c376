package ledger

import (
	"slices"
	"testing"
	"time"

	"custody/internal/core/ledger/stripes"
	"custody/internal/protocol"
)

const testUploadTimeout = time.Hour

func newUploadFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.RaiseFormat(protocol.FormatVersioned)
	return f
}

func newOpenCommand(name string, id protocol.UploadID) *protocol.OpenUpload {
	upload := protocol.NewChunkID(getObjectID(name), 1, id, 0).GetChunkPrefix()
	return &protocol.OpenUpload{Upload: upload, Object: getObjectID(name), IdleTimeout: testUploadTimeout}
}

// uploadChunks opens an upload, and stores each chunk on the holder of its slot.
func (f *fixture) uploadChunks(name string, id protocol.UploadID, indexes ...protocol.ChunkIndex) protocol.ChunkPrefix {
	f.t.Helper()
	upload := f.applyCommand(writer, newOpenCommand(name, id)).(*protocol.OpenedUpload).Upload
	for _, index := range indexes {
		f.expectCodes(f.storeItem(newChunkItem(upload, index)), protocol.CodeOK)
	}
	return upload
}

func newChunkItem(upload protocol.ChunkPrefix, index protocol.ChunkIndex) protocol.StoreItem {
	return protocol.StoreItem{Object: upload.GetChunkID(index), Attributes: []byte("sealed"), Size: 10}
}

func newManifestItem(name string, upload protocol.ChunkPrefix, indexes ...protocol.ChunkIndex) protocol.StoreItem {
	attributes := protocol.ManifestLink{Upload: upload, ChunkCount: len(indexes)}.AppendTo(nil)
	return protocol.StoreItem{Object: getObjectID(name), Name: sealName(name), Attributes: attributes, Size: 10, Chunks: indexes}
}

func (f *fixture) prepareItem(client protocol.PeerID, item protocol.StoreItem) *protocol.Prepared {
	f.t.Helper()
	command := f.newStore(getSlotHolder(item.Object.GetSlot()))
	command.Items = []protocol.StoreItem{item}
	if err := Validate(protocol.Caller{}, command, func(protocol.ObjectID) bool { return true }); err != nil {
		f.t.Fatal(err)
	}
	return f.applyCommand(client, command).(*protocol.Prepared)
}

func (f *fixture) commitPrepared(prepared *protocol.Prepared) protocol.Message {
	return f.applyCommand(prepared.Receiver, &protocol.Commit{Transfer: prepared.Transfer, IsVerified: true})
}

// storeItem returns the refusal of the preparation, or else the reply to the commit.
func (f *fixture) storeItem(item protocol.StoreItem) protocol.Message {
	f.t.Helper()
	prepared := f.prepareItem(writer, item)
	if prepared.Codes[0] != protocol.CodeOK {
		return prepared
	}
	return f.commitPrepared(prepared)
}

func (f *fixture) storeLargeDocument(name string, id protocol.UploadID, indexes ...protocol.ChunkIndex) protocol.ChunkPrefix {
	f.t.Helper()
	upload := f.uploadChunks(name, id, indexes...)
	f.expectCodes(f.storeItem(newManifestItem(name, upload, indexes...)), protocol.CodeOK)
	return upload
}

func (f *fixture) expectChunks(upload protocol.ChunkPrefix, expected ...protocol.ChunkIndex) {
	f.t.Helper()
	var recorded []protocol.ChunkIndex
	for chunk := range f.records.IterateChunks(upload, 0) {
		recorded = append(recorded, chunk.Label.Object.GetChunkIndex())
	}
	if !slices.Equal(recorded, expected) {
		f.t.Fatalf("the upload has the chunks %v, expected %v", recorded, expected)
	}
}

func (f *fixture) passIdleTime(elapsed time.Duration) {
	f.applyCommand(witnessPeer, &protocol.CollectUploads{Elapsed: elapsed})
}

func TestManifestPublishesOnlyRecordedChunksOfItsOwnUpload(t *testing.T) {
	f := newUploadFixture(t)
	upload := f.uploadChunks("video", 1, 0, 1, 2, 3)
	damaged := f.getRecord(upload.GetChunkID(3))
	f.applyCommand(damaged.GetHolder(), &protocol.ReportDamage{Damage: protocol.CodeCorrupt, Copies: []protocol.CopyRef{damaged.Label.GetRef()}})
	f.expectCodes(f.storeItem(newChunkItem(upload, 0)), protocol.CodePreconditionFailed)
	f.expectCodes(f.prepareItem(peerC, newChunkItem(upload, 4)), protocol.CodeMissing)
	f.expectCodes(f.applyCommand(peerC, &protocol.EndUpload{Upload: upload}), protocol.CodeDenied)
	f.expectCodes(f.applyCommand(peerC, newOpenCommand("video", 1)), protocol.CodeSuperseded)
	f.expectCodes(f.prepareItem(peerC, newManifestItem("video", upload, 0)), protocol.CodeMissing)
	f.expectCodes(f.storeItem(newManifestItem("other", upload, 0)), protocol.CodeMissing)
	f.expectCodes(f.storeItem(newManifestItem("video", upload, 0, 4)), protocol.CodeMissing)
	f.expectCodes(f.storeItem(newManifestItem("video", upload, 0, 3)), protocol.CodeMissing)
	f.expectLookup("video", protocol.CodeNotFound)
	expectEqual(t, "length of a listing", len(f.ListRecords(&protocol.ListRecords{}).Records), 0)

	late := f.prepareItem(writer, newChunkItem(upload, 5))
	f.expectCodes(f.storeItem(newManifestItem("video", upload, 0, 2)), protocol.CodeOK)
	f.expectCodes(f.commitPrepared(late), protocol.CodeMissing)
	f.expectChunks(upload, 0, 2)
	f.expectCodes(f.storeItem(newManifestItem("video", upload, 0)), protocol.CodeMissing)
	f.expectCodes(f.applyCommand(writer, newOpenCommand("video", 1)), protocol.CodeSuperseded)
	f.applyCommand(writer, &protocol.EndUpload{Upload: upload})
	f.passIdleTime(0)
	f.passIdleTime(testUploadTimeout)
	f.expectChunks(upload, 0, 2)
	expectEqual(t, "length of a listing", len(f.ListRecords(&protocol.ListRecords{}).Records), 1)
	expectEqual(t, "nameless count", f.getParityStatus().NamelessCount, 0)
}

func TestManifestPublishesNoChunkOfALostHolder(t *testing.T) {
	f := newUploadFixture(t)
	upload := f.uploadChunks("video", 1, 0, 1)
	f.applyCommand(witnessPeer, &protocol.MarkHolders{Lost: listSlotHolders(1)})
	f.expectCodes(f.storeItem(newManifestItem("video", upload, 0, 1)), protocol.CodeMissing)
	f.expectCodes(f.storeItem(newManifestItem("video", upload, 0)), protocol.CodeOK)
}

func TestOneEntryEndsADocumentWithItsChunks(t *testing.T) {
	writes := map[string]func(*fixture){
		"delete":          func(f *fixture) { f.deleteObject("video") },
		"small overwrite": func(f *fixture) { f.storeObjects(peerA, "video") },
		"large overwrite": func(f *fixture) { f.expectChunks(f.storeLargeDocument("video", 2, 0, 1), 0, 1) },
	}
	for name, write := range writes {
		t.Run(name, func(t *testing.T) {
			f := newUploadFixture(t)
			upload, other := f.storeLargeDocument("video", 1, 0, 1), f.storeLargeDocument("other", 3, 0)
			chunk := f.getRecord(upload.GetChunkID(1))
			handoff := f.prepareMove(chunk.Label.Object, peerB)
			write(f)
			f.expectChunks(upload)
			f.expectChunks(other, 0)
			f.expectRefStatus(chunk.Label.GetRef(), obsolete)
			expectEqual(t, "pending handoff", f.IsPending(handoff.Transfer), false)
			expectEqual(t, "awaited wipe", f.HasCommittedCopy(chunk.GetHolder(), chunk.Label.GetRef()), true)
		})
	}
}

func TestUploadEndsOnlyAfterItsWholeIdleTimeout(t *testing.T) {
	f := newUploadFixture(t)
	upload, renewal := f.uploadChunks("video", 1, 0), newOpenCommand("video", 1)
	renewal.IsRenewal = true
	for _, showActivity := range []func(){func() {}, func() { f.applyCommand(writer, renewal) }, func() { f.storeItem(newChunkItem(upload, 1)) }} {
		showActivity()
		f.passIdleTime(testUploadTimeout) // Most of it may have preceded the activity.
		f.passIdleTime(testUploadTimeout - 1)
	}
	f.expectChunks(upload, 0, 1)
	manifest := f.prepareItem(writer, newManifestItem("video", upload, 0, 1))
	f.passIdleTime(1)
	f.expectChunks(upload)
	f.expectCodes(f.commitPrepared(manifest), protocol.CodeSuperseded)
	f.expectCodes(f.applyCommand(writer, renewal), protocol.CodeMissing)
}

func TestDisputeKeepsTheChunksOfAnIdleUpload(t *testing.T) {
	f := newUploadFixture(t)
	upload := f.uploadChunks("video", 1, 0)
	f.disputes = append(f.disputes, protocol.Dispute{Object: getObjectID("video"), Holder: peerA})
	f.passIdleTime(0)
	f.passIdleTime(testUploadTimeout)
	f.expectChunks(upload, 0)
}

func TestResumeKeySelectsOnlyTheCallersUploadOfThatDocument(t *testing.T) {
	f := newUploadFixture(t)
	openUpload := func(client protocol.PeerID, name string, id protocol.UploadID, key byte) protocol.UploadID {
		command := newOpenCommand(name, id)
		command.ResumeKey[0] = key
		return f.applyCommand(client, command).(*protocol.OpenedUpload).Upload.GetChunkID(0).GetUpload()
	}
	opened := [...]protocol.UploadID{
		openUpload(writer, "a", 1, 0), openUpload(writer, "a", 2, 0), openUpload(writer, "a", 3, 7), openUpload(writer, "a", 4, 7),
		openUpload(writer, "a", 5, 8), openUpload(writer, "b", 6, 7), openUpload(peerC, "a", 7, 7),
	}
	expectEqual(t, "uploads", opened, [...]protocol.UploadID{1, 2, 3, 3, 5, 6, 7})
}

// createChunkStripe establishes stripe 1 of the chunks 0 to 6 of upload, and of the recorded document of slot 7.
func (f *fixture) createChunkStripe(upload protocol.ChunkPrefix) {
	plan := protocol.StripePlan{ID: 1, ParitySlots: 0xff00}
	for slot := range protocol.Slot(protocol.MaxColumnCount) {
		id := upload.GetChunkID(protocol.ChunkIndex(slot))
		if slot == 7 {
			id = getObjectID(slotNames[7])
		}
		plan.Columns = append(plan.Columns, protocol.ColumnPlan{Slot: slot, Object: id, Version: f.getRecord(id).Label.Version, Key: getMemberKey(1, slot)})
	}
	f.runDerivation(plan)
	f.disperseRows(1)
}

func TestChunkThatAStripeNeedsIsHiddenUntilItsSlotIsFilled(t *testing.T) {
	f := newUploadFixture(t)
	upload := f.storeLargeDocument("video", 1, 0, 1, 2, 3, 4, 5, 6)
	f.storeObjects(getSlotHolder(7), slotNames[7])
	f.createChunkStripe(upload)
	f.expectCodes(f.deleteObject("video"), protocol.CodeOK)
	f.passIdleTime(0)
	f.expectChunks(upload, 0)
	expectEqual(t, "tolerated losses of the other member", f.getParityStatus().Parity.ToleratedLossCount >= 2, true)
	_, err := f.GetRecord(upload.GetChunkID(0))
	expectEqual(t, "code of a read", err.Code, protocol.CodeNotFound)
	expectEqual(t, "blocked slots", f.stripes.TakeBlockedSlots()[1], 1)

	f.runDerivation(protocol.StripePlan{ID: 1, ParitySlots: 0x7f})
	f.disperseRows(1)
	f.passIdleTime(0)
	f.expectChunks(upload)
	expectEqual(t, "released count", f.uploads.CountReleased(), 0)
}

func TestLargeDocumentIsProtectedOnlyWithAllItsChunks(t *testing.T) {
	name := slotNames[7]
	for expected, indexes := range map[bool][]protocol.ChunkIndex{true: {0, 1, 2, 3, 4, 5, 6}, false: {0, 1, 2, 3, 4, 5, 6, 7}} {
		f := newUploadFixture(t)
		f.createChunkStripe(f.storeLargeDocument(name, 1, indexes...))
		record, _ := f.GetProtectedRecord(getObjectID(name))
		expectEqual(t, "IsProtected", record.IsProtected, expected)
		expectEqual(t, "protection in the status", f.uploads.GetStatus().UnprotectedManifestCount == 0, expected)
		for _, index := range indexes {
			listed := f.ListRecords(&protocol.ListRecords{Holder: getSlotHolder(protocol.Slot(index))}).Records
			expectEqual(t, "decodability without the holder of a chunk", listed[0].IsDecodable, index < 7)
		}
		expectEqual(t, "listing of another holder", len(f.ListRecords(&protocol.ListRecords{Holder: getSlotHolder(8)}).Records), 0)
	}
}

// adoptRecords offers the copies of the records of source.
func (f *fixture) adoptRecords(source *fixture) {
	for record := range source.IterateRecords() {
		f.applyCommand(writer, &protocol.Adopt{Holder: record.GetHolder(), Labels: []protocol.Label{record.Label}})
	}
	f.openGroup()
}

func (f *fixture) restoreDetails(name string, details protocol.Record) {
	f.applyCommand(writer, &protocol.Describe{Object: getObjectID(name), Version: f.getRecord(getObjectID(name)).Label.Version, Name: sealName(name), Attributes: details.Attributes})
}

func TestRecoveryKeepsInheritedChunksUntilConsent(t *testing.T) {
	f := newUploadFixture(t)
	published, abandoned := f.uploadChunks("video", 1, 0, 1), f.uploadChunks("other", 2, 0)
	lost := f.cloneFixture()
	lost.expectCodes(lost.storeItem(newManifestItem("video", published, 0, 1)), protocol.CodeOK)
	f.beginGeneration()
	f.adoptRecords(lost)
	f.passIdleTime(0)
	f.passIdleTime(protocol.MaxUploadTimeout)
	f.applyCommand(writer, &protocol.EndUpload{Upload: published})
	f.expectCodes(f.applyCommand(writer, &protocol.DiscardOrphanedChunks{}), protocol.CodeUnrecovered)
	f.applyCommand(writer, &protocol.FinishRecovery{})
	f.expectCodes(f.applyCommand(writer, &protocol.DiscardOrphanedChunks{}), protocol.CodeUnrecovered) // The manifest has no name yet.
	f.expectChunks(abandoned, 0)

	f.restoreDetails("video", lost.getRecord(getObjectID("video")))
	running, orphan := f.uploadChunks("new", 3, 0), f.getRecord(abandoned.GetChunkID(0))
	expectEqual(t, "orphaned count", f.uploads.GetStatus().OrphanedCount, 1)
	f.expectCodes(f.applyCommand(writer, &protocol.DiscardOrphanedChunks{}))
	f.expectChunks(abandoned)
	f.expectRefStatus(orphan.Label.GetRef(), obsolete)
	f.expectChunks(running, 0)
	f.expectChunks(published, 0, 1)
	f.deleteObject("video")
	f.expectChunks(published)
}

func TestManifestWhoseChunkHasNoRecordIsIncomplete(t *testing.T) {
	lost, f := newUploadFixture(t), newUploadFixture(t)
	upload := lost.storeLargeDocument("video", 1, 0)
	manifest := lost.getRecord(getObjectID("video"))
	lost.records.RemoveObject(lost.records.FindObject(upload.GetChunkID(0)))
	f.beginGeneration()
	f.adoptRecords(lost)
	f.restoreDetails("video", manifest)
	expectAwaited := func(isAwaited bool) {
		t.Helper()
		page, _ := f.uploads.ListChunks(protocol.Caller{}, &protocol.ListChunks{Upload: upload})
		unreadable := f.ListUnreadableRecords(&protocol.ListRecords{}, func(protocol.PeerID) stripes.Availability { return stripes.Available })
		expectEqual(t, "incompleteness of the chunks' page", page.Incomplete, isAwaited)
		expectEqual(t, "recoverability", len(unreadable.RecoverableIndexes) == 1, isAwaited)
		expectEqual(t, "absence from the incomplete count", f.uploads.GetStatus().IncompleteCount == 0, isAwaited)
	}
	expectAwaited(true)
	f.applyCommand(writer, &protocol.RecordProgress{ConfirmsAbsence: true})
	expectEqual(t, "lack of records", f.recovery.MayLackRecords(), false)
	expectAwaited(true)
	f.applyCommand(writer, &protocol.FinishRecovery{})
	expectAwaited(false)
	expectEqual(t, "incomplete document", f.uploads.GetStatus().Incomplete[0], manifest.Label.GetRef())
}

func TestTrimEndsOnlyTheUnlistedChunksOfTheRecordedManifest(t *testing.T) {
	f := newUploadFixture(t)
	upload := f.uploadChunks("video", 1, 0, 1, 2)
	adopted := f.cloneFixture()
	adopted.records.RemoveObject(adopted.records.FindObject(upload.GetChunkID(2)))
	f.expectCodes(f.storeItem(newManifestItem("video", upload, 0, 2)), protocol.CodeOK)
	manifest := f.getRecord(getObjectID("video"))

	f = newUploadFixture(t)
	f.beginGeneration()
	f.adoptLabel(manifest.GetHolder(), manifest.Label)
	f.adoptRecords(adopted)
	f.restoreDetails("video", manifest)
	f.applyCommand(writer, &protocol.FinishRecovery{})
	command := protocol.TrimUpload{Object: manifest.Label.Object, Version: manifest.Label.Version, Chunks: []protocol.ChunkIndex{0, 2}}
	f.applyCommand(writer, &protocol.TrimUpload{Object: command.Object, Version: command.Version + 1, Chunks: command.Chunks})
	f.applyCommand(writer, &protocol.TrimUpload{Object: command.Object, Version: command.Version, Chunks: command.Chunks[:1]})
	f.expectChunks(upload, 0, 1)
	f.applyCommand(writer, &command)
	f.expectChunks(upload, 0)
	expectEqual(t, "incomplete count", f.uploads.GetStatus().IncompleteCount, 1)
}

func TestMergeBringsTheChunksOfAFresherSource(t *testing.T) {
	f := newUploadFixture(t)
	replaced := f.storeLargeDocument("video", 1, 0)
	fresher := f.cloneFixture()
	upload := fresher.storeLargeDocument("video", 2, 0, 1)
	f.beginGeneration()
	f.mergeLedger(fresher, UnconfirmedLog{})
	f.expectChunks(replaced)
	f.expectChunks(upload, 0, 1)
}

func TestConsentKeepsTheChunksOfAQuarantinedManifest(t *testing.T) {
	f := newUploadFixture(t)
	upload := f.storeLargeDocument("video", 1, 0, 1)
	lost := f.cloneFixture()
	f.beginGeneration(&protocol.Delete{Token: f.newToken(), Object: getObjectID("video")})
	f.adoptRecords(lost)
	f.applyCommand(writer, &protocol.FinishRecovery{})
	f.expectLookup("video", protocol.CodeNotFound)
	f.expectCodes(f.applyCommand(writer, &protocol.DiscardOrphanedChunks{}))
	f.expectChunks(upload, 0, 1)
}

func TestLinkFromAHeaderDeletesNoChunkOfAnotherDocument(t *testing.T) {
	lost := newUploadFixture(t)
	upload := lost.storeLargeDocument("video", 1, 0)
	lost.storeObjects(peerA, "forged")
	f := newUploadFixture(t)
	f.beginGeneration()
	f.adoptRecords(lost)
	for _, name := range []string{"video", "forged"} {
		f.restoreDetails(name, lost.getRecord(getObjectID("video")))
	}
	f.expectCodes(f.deleteObject("forged"), protocol.CodeOK)
	f.expectChunks(upload, 0)
}

func TestMalformedChunkCommandsAreRefused(t *testing.T) {
	open := newOpenCommand("video", 1)
	named, miscounted := newChunkItem(open.Upload, 0), newManifestItem("video", open.Upload, 0, 1)
	named.Name, miscounted.Chunks = sealName("video"), miscounted.Chunks[:1]
	for name, command := range map[string]protocol.Command{
		"delete of a chunk":  &protocol.Delete{Object: named.Object},
		"chunk with a name":  &protocol.PrepareStore{Items: []protocol.StoreItem{named}},
		"wrong count":        &protocol.PrepareStore{Items: []protocol.StoreItem{miscounted}},
		"repeated chunk":     &protocol.PrepareStore{Items: []protocol.StoreItem{newManifestItem("video", open.Upload, 1, 1)}},
		"no timeout":         &protocol.OpenUpload{Upload: open.Upload, Object: open.Object},
		"prefix of no chunk": &protocol.OpenUpload{Upload: open.Object.GetChunkPrefix(), Object: open.Object, IdleTimeout: time.Hour},
		"other collection":   &protocol.OpenUpload{Upload: open.Upload, Object: protocol.NewCollectionDocumentID(1, open.Object), IdleTimeout: time.Hour},
	} {
		if err := Validate(protocol.Caller{}, command, func(protocol.ObjectID) bool { return true }); err == nil || err.Code != protocol.CodeInvalid {
			t.Errorf("%s: the error is %v, expected CodeInvalid", name, err)
		}
	}
	store := &protocol.PrepareStore{Items: []protocol.StoreItem{newManifestItem("video", open.Upload, 0)}}
	expectEqual(t, "code before the upgrade", newFixture(t).CheckCommand(store).Code, protocol.CodeIneligible)
}

// recordLifecycle returns the state after each entry of an upload, an overwrite and a delete.
func recordLifecycle(t *testing.T) (states []*fixture) {
	f := newUploadFixture(t)
	recordState := func() { states = append(states, f.cloneFixture()) }
	for id := range protocol.UploadID(2) {
		recordState()
		upload := f.uploadChunks("video", id)
		for _, item := range []protocol.StoreItem{newChunkItem(upload, 0), newChunkItem(upload, 1), newManifestItem("video", upload, 0, 1)} {
			recordState()
			prepared := f.prepareItem(writer, item)
			recordState()
			f.expectCodes(f.commitPrepared(prepared), protocol.CodeOK)
		}
	}
	recordState()
	f.deleteObject("video")
	recordState()
	return states
}

// expectOnlyChunksOf expects that the ledger has exactly the intact chunks of the video in source, and its manifest.
func (f *fixture) expectOnlyChunksOf(source *fixture) {
	f.t.Helper()
	manifest, err := source.GetRecord(getObjectID("video"))
	link, _ := protocol.CutManifestLink(manifest.Attributes)
	expectEqual(f.t, "chunk count", f.records.GetChunkCount(), link.ChunkCount)
	if err != nil {
		return
	}
	expectEqual(f.t, "served manifest", f.expectLookup("video", protocol.CodeOK).Label, manifest.Label)
	for index := range protocol.ChunkIndex(link.ChunkCount) {
		chunk, err := f.GetRecord(link.Upload.GetChunkID(index))
		expectEqual(f.t, "availability of a chunk", err == nil && chunk.Damage == protocol.CodeOK, true)
	}
}

func TestClientThatCrashesAtAnyStepLeavesOnlyTheChunksInUse(t *testing.T) {
	for _, state := range recordLifecycle(t) {
		f := state.cloneFixture()
		f.passIdleTime(0)
		f.passIdleTime(testUploadTimeout)
		f.expectOnlyChunksOf(state)
	}
}

func TestRecoveryFromAnyStepLeavesOnlyTheChunksInUse(t *testing.T) {
	states := recordLifecycle(t)
	for diskIndex, disks := range states {
		for _, source := range states[:diskIndex+1] {
			f := source.cloneFixture()
			f.beginGeneration()
			f.adoptRecords(disks)
			f.applyCommand(writer, &protocol.FinishRecovery{})
			if manifest, err := disks.GetRecord(getObjectID("video")); err == nil {
				f.restoreDetails("video", manifest)
			} else { // The source may have missed the delete, which the administrator then repeats.
				f.deleteObject("video")
			}
			for _, kept := range f.recovery.ListQuarantinedRecords() {
				f.applyCommand(writer, &protocol.DiscardVersions{Versions: []protocol.CopyRef{kept.Label.GetRef()}})
			}
			f.passIdleTime(0)
			f.passIdleTime(protocol.MaxUploadTimeout)
			if f.records.GetChunkCount() < disks.records.GetChunkCount() {
				t.Fatalf("%d chunks remain before the consent, expected the %d on the disks", f.records.GetChunkCount(), disks.records.GetChunkCount())
			}
			f.expectCodes(f.applyCommand(writer, &protocol.DiscardOrphanedChunks{}))
			f.expectOnlyChunksOf(disks)
		}
	}
}
