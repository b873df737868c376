package ledger

import (
	"testing"

	"custody/internal/protocol"
)

// listShards returns the record of each shard of stripe 1.
func (f *fixture) listShards() (shards []protocol.Record) {
	for shard := range f.stripes.IterateShards(f.stripes.FindStripe(1)) {
		shards = append(shards, f.records.BuildRecord(shard))
	}
	return shards
}

func (f *fixture) adoptShards(shards []protocol.Record, expected protocol.Code) {
	f.t.Helper()
	for _, shard := range shards {
		f.expectCodes(f.applyCommand(writer, &protocol.Adopt{Holder: shard.GetHolder(), Labels: []protocol.Label{shard.Label}}), expected)
	}
}

func (f *fixture) acceptDecoded() {
	f.applyCommand(writer, &protocol.RecordProgress{AcceptsDecoded: true})
}

func TestUnrecoveredDocumentIsDecodedOnlyWithConsent(t *testing.T) {
	f, id, rebuild := newStripedFixture(t), getObjectID(slotNames[0]), protocol.StripePlan{ID: 1, RebuiltSlots: 1}
	shards := f.listShards()
	f.beginGeneration() // The lost entries may have deleted the first member, whose copy is gone.
	f.adoptShards(shards[1:], protocol.CodeOK)
	f.acceptDecoded()
	f.expectCodes(f.applyCommand(witnessPeer, &protocol.PrepareDerivation{Encoder: encoder, GroupCount: 1, Stripes: []protocol.StripePlan{rebuild}}), protocol.CodeUnrecovered)
	f.openGroup()
	f.applyCommand(writer, &protocol.FinishRecovery{})
	f.markLost(0)
	f.expectLookup(slotNames[0], protocol.CodeUnrecovered)
	f.expectCodes(f.prepareDerivation(rebuild), protocol.CodeSuperseded)
	fill := f.prepareDerivation(protocol.StripePlan{ID: 1, ParitySlots: 1}).Transfer
	jobs, _ := f.stripes.ListJobs(encoder, fill)
	expectEqual(t, "number of shards that an encoder learns of", len(jobs[0].Stripe.Shards), 15)
	f.applyCommand(encoder, f.newDerivationCommit(fill))
	for _, record := range f.ListRecords(&protocol.ListRecords{}).Records {
		expectEqual(t, "IsDecodable", record.IsDecodable, record.Label.Object != id)
	}
	expectEqual(t, "count that awaits consent", f.getParityStatus().Parity.AwaitingConsentCount, 1)

	f.acceptDecoded()
	expectEqual(t, "count that awaits consent", f.getParityStatus().Parity.AwaitingConsentCount, 0)
	expectEqual(t, "damage", f.expectLookup(slotNames[0], protocol.CodeOK).Damage, protocol.CodeMissing)
	f.runDerivation(rebuild)
	expectEqual(t, "digest", f.expectLookup(slotNames[0], protocol.CodeOK).Label.Digest, shards[0].Label.Digest)
}

func TestConsentLeavesUndecodableDocumentsUnrecovered(t *testing.T) {
	f := newStripedFixture(t)
	shards := f.listShards()
	f.beginGeneration()
	f.adoptShards(shards[1:8], protocol.CodeOK)
	f.openGroup()
	f.acceptDecoded()
	f.expectLookup(slotNames[0], protocol.CodeUnrecovered)
	f.expectCodes(f.deleteObject(slotNames[1]), protocol.CodeOK) // No fill could ever admit it.
}

func TestRecoveryUnitesTheStripesOfAllSurvivors(t *testing.T) {
	f := newFixture(t)
	f.RaiseFormat(protocol.FormatVersioned)
	f.storeMembers(8)
	fresher := f.cloneFixture()
	fresher.establishStripe(1)
	shards := fresher.listShards()
	f.beginGeneration()
	f.expectRefStatus(shards[8].Label.GetRef(), unknown)
	f.adoptShards(shards[8:], protocol.CodeSuperseded)
	f.mergeLedger(fresher, UnconfirmedLog{})
	f.applyCommand(witnessPeer, &protocol.RemoveParity{Stripes: []protocol.StripeID{1}, IsParityOff: true})
	f.adoptShards(shards[:15], protocol.CodeOK)
	f.openGroup()
	f.expectRefStatus(shards[15].Label.GetRef(), protocol.CopyStatusUnadopted)
	f.applyCommand(writer, &protocol.FinishRecovery{})
	f.expectRefStatus(shards[15].Label.GetRef(), spare)

	status := f.getParityStatus()
	expectEqual(t, "parity status", status.Parity, protocol.ParityStatus{StripeCount: 1, ObjectCount: 8, ByteCount: 80, ToleratedLossCount: 7})
	expectEqual(t, "damaged, nameless, quarantined and unrecovered counts",
		[4]int64{status.DamagedCount, status.NamelessCount, int64(len(status.KeptHolders)), f.recovery.GetProgress().UnrecoveredCount}, [4]int64{})
	expectEqual(t, "incompleteness of a listing", f.ListRecords(&protocol.ListRecords{}).Incomplete, false)
	expectEqual(t, "key of a member", f.stripes.ListLayouts(shards[0].Label.Object)[0].Shards[0].Key, getMemberKey(1, 0))
}

func TestParityWithoutAStripeIsObsoleteOnceNoSurvivorIsAwaited(t *testing.T) {
	f := newFixture(t)
	f.storeMembers(8)
	lost := f.cloneFixture()
	lost.establishStripe(1)
	rows := lost.listShards()[8:]
	f.beginGeneration()
	f.recovery.AwaitWitnesses([]protocol.Member{{Peer: peerC, Replica: 3}})
	f.openGroup()
	f.adoptShards(rows, protocol.CodeSuperseded)
	f.expectRefStatus(rows[0].Label.GetRef(), unknown)
	f.applyCommand(writer, &protocol.RecordProgress{ReleasedWitnesses: []protocol.Member{{Peer: peerC, Replica: 3}}})
	f.expectRefStatus(rows[0].Label.GetRef(), obsolete)
	expectEqual(t, "record count", f.records.GetObjectCount(), 8)
}

func TestMemberThatNoLongerMatchesItsRecordLosesItsKey(t *testing.T) {
	for name, mergesStaleLedger := range map[string]bool{"stale source replica": false, "stale merged replica": true} {
		t.Run(name, func(t *testing.T) {
			stale := newStripedFixture(t)
			fresher := stale.cloneFixture()
			fresher.deleteObject(slotNames[0])
			fresher.storeObjects(peerA, slotNames[1])
			fresher.applyCommand(witnessPeer, &protocol.RemoveParity{Stripes: []protocol.StripeID{1}, IsParityOff: true})
			f, merged := stale, fresher
			if mergesStaleLedger {
				f, merged = fresher, stale
			}
			f.beginGeneration()
			f.mergeLedger(merged, UnconfirmedLog{})
			expectEqual(t, "presence of the keys", [3]bool{f.hasKey(1, 0), f.hasKey(1, 1), f.hasKey(1, 2)}, [3]bool{false, false, true})
			expectEqual(t, "absence of FirstDeleteAt", f.stripes.FindStripe(1).FirstDeleteAt == 0, false)
			expectEqual(t, "document count", f.records.GetDocumentCount(), 7)
		})
	}
}

func TestMemberWithAnotherDigestLosesItsKey(t *testing.T) {
	f, witness := newFixture(t), protocol.Member{Peer: peerC, Replica: 3}
	f.RaiseFormat(protocol.FormatVersioned)
	f.storeMembers(8)
	other := f.cloneFixture()
	other.establishStripe(1)
	f.beginGeneration()
	page := other.CreateMergePages(witness, UnconfirmedLog{})[0]
	page.Objects[len(page.Objects)-1].Stripes[0].Members[0].Label.Digest = protocol.Digest{1} // Two timelines can give one version different contents.
	f.applyCommand(witness.Peer, page)
	expectEqual(t, "presence of the keys", [2]bool{f.hasKey(1, 0), f.hasKey(1, 1)}, [2]bool{false, true})
}

func TestRowsOfAPendingOrUnconfirmedStripeAreAdopted(t *testing.T) {
	for name, isUnconfirmed := range map[string]bool{"pending": false, "unconfirmed": true} {
		t.Run(name, func(t *testing.T) {
			f, log := newFixture(t), UnconfirmedLog{}
			f.storeMembers(2)
			lost, prepare := f.cloneFixture(), &protocol.PrepareDerivation{Encoder: encoder, GroupCount: 1, Stripes: []protocol.StripePlan{f.planStripe(1, 2)}}
			lost.runDerivation(prepare.Stripes[0])
			lost.disperseRows(1)
			if isUnconfirmed {
				log.Entries = []protocol.LogEntry{{Command: protocol.Operation{Message: prepare}}}
			} else {
				f.applyCommand(witnessPeer, prepare)
			}
			f.beginGenerationWithLog(log)
			expectEqual(t, "presence of a filler's key", f.hasKey(1, 3), false)
			shards := lost.listShards()
			shards[2].Label.Size++
			f.adoptShards(shards[2:3], protocol.CodeSuperseded)
			shards[2].Label.Size--
			f.adoptShards(shards[2:], protocol.CodeOK)
			f.openGroup()
			expectEqual(t, "IsEstablished", f.stripes.FindStripe(1).IsEstablished, true)
			expectEqual(t, "count that awaits consent", f.getParityStatus().Parity.AwaitingConsentCount, 2)
		})
	}
}

func TestMergeRefusesParityOutsideItsStripe(t *testing.T) {
	f, witness := newStripedFixture(t), protocol.Member{Peer: peerC, Replica: 3}
	for _, invalidateObject := range []func(*protocol.SurvivorObject){
		func(object *protocol.SurvivorObject) { object.Record.Label.Object = getRowID(1, 0) },
		func(object *protocol.SurvivorObject) { object.Stripes[0].Rows[0].Label.Object = getRowID(2, 0) },
		func(object *protocol.SurvivorObject) { object.Stripes[0].Rows[0].Label.Object = getObjectID("a") },
		func(object *protocol.SurvivorObject) { object.Stripes[0].Stripe.ColumnSlots = 1<<9 - 1 },
		func(object *protocol.SurvivorObject) { object.Stripes[0].Members[0].Key = protocol.MemberKey{} },
	} {
		page, isLocal := f.CreateMergePages(witness, UnconfirmedLog{})[0], func(protocol.ObjectID) bool { return true }
		expectEqual(t, "refusal of an intact page", Validate(protocol.Caller{ID: peerC}, page, isLocal), nil)
		invalidateObject(&page.Objects[len(page.Objects)-1])
		if Validate(protocol.Caller{ID: peerC}, page, isLocal) == nil {
			t.Errorf("the page was accepted: %+v", page.Objects[len(page.Objects)-1])
		}
	}
}

func TestUnconfirmedDeleteThatWaitsForAFillWithholdsNothing(t *testing.T) {
	f := newStripedFixture(t)
	shards := f.listShards()
	f.markMissing(10, 11, 12, 13, 14, 15)
	f.beginGeneration(&protocol.Delete{Token: f.newToken(), Object: shards[0].Label.Object})
	f.adoptShards(shards, protocol.CodeOK)
	f.openGroup()
	f.expectLookup(slotNames[0], protocol.CodeOK)
}
