package ledger

import (
	"bytes"
	"testing"

	"custody/internal/protocol"
)

const testCollection protocol.CollectionID = 7

func getCollectionObjectID(name string) protocol.ObjectID {
	return protocol.NewCollectionDocumentID(testCollection, getObjectID(name))
}

// changeCollection applies the next revision of testCollection.
func (f *fixture) changeCollection(change func(*protocol.Collection)) {
	f.t.Helper()
	state := f.GetCollections().GetStates().FindByID(testCollection)
	state.ID, state.Name, state.Revision = testCollection, sealName("letters"), state.Revision+1
	change(&state)
	if reply := f.applyCommand(writer, &protocol.ChangeCollection{State: state}).(*protocol.CollectionStates); !reply.States[0].HasState(state) {
		f.t.Fatalf("the state is %+v, expected %+v", reply.States[0], state)
	}
}

func (f *fixture) newCollectionStore(name string, generation byte) *protocol.PrepareStore {
	command := f.newStore(peerA, name)
	command.Items[0].Object, command.Items[0].Attributes = getCollectionObjectID(name), make([]byte, protocol.ClearAttributesSize)
	command.Items[0].Attributes[0], command.Items[0].Attributes[2] = protocol.CollectionAttributesVersion, generation
	return command
}

func (f *fixture) commitStore(transfer protocol.TransferID, command *protocol.PrepareStore) protocol.Message {
	item := command.Items[0]
	return f.applyCommand(peerA, &protocol.Commit{Transfer: transfer, Objects: []protocol.VerifiedObject{{Object: item.Object, Digest: item.Digest}}})
}

func (f *fixture) storeInCollection(name string, generation byte) {
	f.t.Helper()
	command := f.newCollectionStore(name, generation)
	f.expectCodes(f.commitStore(f.prepareStore(command), command), protocol.CodeOK)
}

func TestEachRuleOfACollectionAlsoRefusesAPendingStore(t *testing.T) {
	for expected, change := range map[protocol.Code]func(*protocol.Collection){
		protocol.CodeHeld:         func(state *protocol.Collection) { state.IsHeld = true },
		protocol.CodeKeyOutdated:  func(state *protocol.Collection) { state.MinGeneration = 2 },
		protocol.CodeNameReserved: func(*protocol.Collection) {},
	} {
		f := newFixture(t)
		f.storeInCollection("a", 1)
		newStore := func() *protocol.PrepareStore {
			command := f.newCollectionStore("a", 1)
			if expected == protocol.CodeNameReserved {
				command.Items[0].Object, command.Items[0].Name = getObjectID("a"), sealName("letters", "a")
			}
			return command
		}
		pendingStore := newStore()
		transfer := f.prepareStore(pendingStore)
		f.changeCollection(change)
		f.expectCodes(f.commitStore(transfer, pendingStore), expected)
		f.expectCodes(f.applyCommand(writer, newStore()), expected)
		f.storeInCollection("b", 2)
		f.storeObjects(peerA, "other")
	}
}

func TestRecoveryOnlyKeepsAPendingStoreThatARuleOfACollectionRefuses(t *testing.T) {
	for rule, change := range map[string]func(*protocol.Collection){
		"none":           func(*protocol.Collection) {},
		"hold":           func(state *protocol.Collection) { state.IsHeld = true },
		"key generation": func(state *protocol.Collection) { state.MinGeneration = 2 },
	} {
		f, id := newFixture(t), getCollectionObjectID("a")
		f.storeInCollection("a", 1)
		recorded, overwrite := f.records.FindObject(id).Label, f.newCollectionStore("a", 1)
		transfer := f.prepareStore(overwrite)
		f.changeCollection(change)
		f.beginGeneration()
		pending := protocol.Label{Object: id, Transfer: transfer, Version: protocol.Version(transfer), Digest: overwrite.Items[0].Digest}
		f.adoptLabel(peerA, pending)
		f.adoptLabel(peerB, recorded)
		served, kept := recorded, pending
		if rule == "none" {
			served, kept = pending, recorded
		}
		expectEqual(t, "served version under the rule "+rule, f.records.FindObject(id).Label.Version, served.Version)
		listed, _ := f.FindListedCopy(id, kept.Version)
		expectEqual(t, "kept copy under the rule "+rule, listed, kept.GetRef())
	}
}

func TestAHoldRefusesDeletesUntilALaterRevisionEndsIt(t *testing.T) {
	f := newFixture(t)
	f.changeCollection(func(*protocol.Collection) {})
	f.storeInCollection("a", 1)
	released := f.GetCollections().GetStates()
	f.changeCollection(func(state *protocol.Collection) { state.IsHeld = true })
	f.applyCommand(witnessPeer, &protocol.SetCollections{States: released}) // As from a leader with an outdated directory.
	deleteObject := func() protocol.Message {
		return f.applyCommand(writer, &protocol.Delete{Token: f.newToken(), Object: getCollectionObjectID("a")})
	}
	f.expectCodes(deleteObject(), protocol.CodeHeld)
	f.expectCodes(f.CheckCommand(&protocol.DiscardVersions{Versions: []protocol.CopyRef{{Object: getCollectionObjectID("a")}}}), protocol.CodeDenied)
	f.changeCollection(func(state *protocol.Collection) { state.IsHeld = false })
	f.expectCodes(deleteObject(), protocol.CodeOK)
}

func TestAnUnconfirmedDeleteWithholdsAHeldDocumentOnlyAfterARelease(t *testing.T) {
	for _, isReleased := range []bool{false, true} {
		f := newFixture(t)
		f.storeInCollection("a", 1)
		f.changeCollection(func(state *protocol.Collection) { state.IsHeld = true })
		commands := []protocol.Message{&protocol.Delete{Token: f.newToken(), Object: getCollectionObjectID("a")}}
		if isReleased {
			commands = []protocol.Message{&protocol.ChangeCollection{State: protocol.Collection{ID: testCollection, Name: sealName("letters"), Revision: 2}}, commands[0]}
		}
		var log UnconfirmedLog
		for _, command := range commands {
			log.Entries = append(log.Entries, protocol.LogEntry{Command: protocol.Operation{Message: command}})
		}
		f.BeginGeneration(protocol.GroupConfig{Position: protocol.NewPosition(1, 1)}, 0, log)
		if isRecorded := f.records.FindObject(getCollectionObjectID("a")) != nil; isRecorded == isReleased {
			t.Errorf("the hold is released: %t, and the document is recorded: %t", isReleased, isRecorded)
		}
	}
}

func TestAnIDBelongsToOneNameForGood(t *testing.T) {
	f := newFixture(t)
	f.changeCollection(func(state *protocol.Collection) { state.IsWithdrawn = true })
	known := f.GetCollections().GetStates()[0]
	for _, conflicting := range []protocol.Collection{{ID: known.ID, Name: sealName("photos")}, {ID: known.ID + 1, Name: known.Name}} {
		for conflicting.Revision = 1; conflicting.Revision <= 2; conflicting.Revision++ {
			for _, command := range []protocol.Command{&protocol.ChangeCollection{State: conflicting}, &protocol.SetCollections{States: []protocol.Collection{conflicting}}} {
				if reply := f.applyCommand(writer, command).(*protocol.CollectionStates); !reply.States[0].HasState(known) || len(f.GetCollections().GetStates()) != 1 {
					t.Errorf("%T of %+v yields %+v", command, conflicting, f.GetCollections().GetStates())
				}
			}
		}
	}
	f.storeInCollection("a", 1)
	collision := f.newCollectionStore("a", 1)
	collision.Items[0].Name = sealName("b")
	f.expectCodes(f.applyCommand(writer, collision), protocol.CodeNameCollision)
}

func TestAManifestOfChunksFromBeforeARotationIsRefused(t *testing.T) {
	f := newFixture(t)
	f.RaiseFormat(protocol.FormatVersioned)
	manifest, chunk := f.newCollectionStore("a", 2), f.newCollectionStore("a", 1)
	document := manifest.Items[0].Object
	link := protocol.ManifestLink{Upload: protocol.NewChunkID(document, 1, 1, 0).GetChunkPrefix(), ChunkCount: 1}
	manifest.Items[0].Attributes, manifest.Items[0].Chunks = append(link.AppendTo(nil), manifest.Items[0].Attributes...), []protocol.ChunkIndex{0}
	chunk.Items[0].Object, chunk.Items[0].Name = link.Upload.GetChunkID(0), nil
	f.applyCommand(writer, &protocol.OpenUpload{Upload: link.Upload, Object: document, IdleTimeout: protocol.MaxUploadTimeout})
	f.expectCodes(f.commitStore(f.prepareStore(chunk), chunk), protocol.CodeOK)
	prepared := f.applyCommand(writer, manifest).(*protocol.Prepared)
	f.expectCodes(prepared, protocol.CodeOK)
	f.changeCollection(func(state *protocol.Collection) { state.MinGeneration = 2 })
	f.expectCodes(f.commitStore(prepared.Transfer, manifest), protocol.CodeKeyOutdated)
}

func TestAHoldAdmitsNoNewNameWhileARecoveryAwaitsAPeer(t *testing.T) {
	f := newUploadFixture(t)
	f.beginGeneration()
	f.applyCommand(writer, &protocol.RecordProgress{OpensGroup: true, ConfirmsAbsence: true})
	store, upload := f.newCollectionStore("a", 1), &protocol.OpenUpload{Upload: protocol.NewChunkID(getCollectionObjectID("a"), 1, 1, 0).GetChunkPrefix()}
	expectAdmission := func(isAdmitted bool) {
		t.Helper()
		for _, command := range []protocol.Command{store, upload} {
			if refusal := f.CheckCommand(command); (refusal == nil) != isAdmitted || refusal != nil && refusal.Code != protocol.CodeUnrecovered {
				t.Errorf("the refusal of %T is %v, expected admission: %t", command, refusal, isAdmitted)
			}
		}
	}
	expectAdmission(true)
	f.changeCollection(func(state *protocol.Collection) { state.IsHeld = true })
	expectAdmission(false)
	expectEqual(t, "refusal outside the collection", f.CheckCommand(f.newStore(peerA, "other")), nil)
	f.applyCommand(writer, &protocol.FinishRecovery{})
	expectAdmission(true)
}

func TestAHoldKeepsOrphanedChunks(t *testing.T) {
	f := newUploadFixture(t)
	f.beginGeneration()
	f.adoptLabel(peerA, protocol.Label{Object: protocol.NewChunkID(getCollectionObjectID("a"), 1, 1, 0), Transfer: 10, Version: 10})
	f.openGroup()
	f.applyCommand(writer, &protocol.FinishRecovery{})
	expectEqual(t, "refusal without a hold", f.CheckCommand(&protocol.DiscardOrphanedChunks{}), nil)
	f.changeCollection(func(state *protocol.Collection) { state.IsHeld = true })
	if refusal := f.CheckCommand(&protocol.DiscardOrphanedChunks{}); refusal == nil || refusal.Code != protocol.CodeDenied {
		t.Errorf("the refusal under a hold is %v, expected a denial", refusal)
	}
}

func TestAttributesUnderAnOutdatedKeyStayOutOfTheLog(t *testing.T) {
	f := newFixture(t)
	f.changeCollection(func(state *protocol.Collection) { state.MinGeneration = 2 })
	for generation, expected := range map[byte]protocol.Code{1: protocol.CodeKeyOutdated, 2: protocol.CodeOK} {
		command := f.newCollectionStore("a", generation)
		command.Items[0].Attributes = append(command.Items[0].Attributes, "ciphertext"...)
		command.Items = f.GetCollections().RedactOutdatedItems(command.Items)
		expectEqual(t, "presence of the ciphertext", bytes.Contains(protocol.Encode(command), []byte("ciphertext")), expected == protocol.CodeOK)
		f.expectCodes(f.applyCommand(writer, command), expected)
	}
}
