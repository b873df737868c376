package ledger

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"custody/internal/protocol"
)

const (
	encoder protocol.PeerID = 50
	// The shard of each slot has its own holder, from firstHolder on.
	firstHolder protocol.PeerID = 100
)

// slotNames has a name of a document for each slot.
var slotNames = func() (names [protocol.SlotCount]string) {
	for number := 0; slices.Contains(names[:], ""); number++ {
		name := fmt.Sprint("document", number)
		names[getObjectID(name).GetSlot()] = name
	}
	return names
}()

func getSlotHolder(slot protocol.Slot) protocol.PeerID { return firstHolder + protocol.PeerID(slot) }

func getRowID(stripe protocol.StripeID, slot protocol.Slot) protocol.ObjectID {
	return protocol.NewParityID(0, 1, stripe, slot)
}

func getMemberKey(stripe protocol.StripeID, slot protocol.Slot) protocol.MemberKey {
	return protocol.MemberKey(getDigest(fmt.Sprint("key", stripe, slot)))
}

func (f *fixture) getRecord(id protocol.ObjectID) protocol.Record {
	f.t.Helper()
	found := f.records.FindObject(id)
	if found == nil {
		f.t.Fatalf("object %s has no record", id)
	}
	return f.records.BuildRecord(found)
}

// storeMembers stores the documents of the first memberCount slots.
func (f *fixture) storeMembers(memberCount int) {
	for slot := range protocol.Slot(memberCount) {
		f.storeObjects(getSlotHolder(slot), slotNames[slot])
	}
}

// planStripe puts the documents of the first memberCount slots into a new stripe.
func (f *fixture) planStripe(id protocol.StripeID, memberCount int) protocol.StripePlan {
	plan, columnCount := protocol.StripePlan{ID: id}, max(memberCount, protocol.MinColumnCount)
	for slot := range protocol.Slot(columnCount + protocol.SpareShardCount) {
		planned := protocol.ColumnPlan{Slot: slot, Key: getMemberKey(id, slot)}
		if int(slot) < memberCount {
			planned.Object = getObjectID(slotNames[slot])
			planned.Version = f.getRecord(planned.Object).Label.Version
		} else {
			plan.ParitySlots.AddSlot(slot)
		}
		if int(slot) < columnCount {
			plan.Columns = append(plan.Columns, planned)
		}
	}
	return plan
}

func (f *fixture) prepareDerivation(plans ...protocol.StripePlan) *protocol.Prepared {
	f.t.Helper()
	command := &protocol.PrepareDerivation{Encoder: encoder, GroupCount: 1, Stripes: plans}
	if err := Validate(protocol.Caller{}, command, nil); err != nil {
		f.t.Fatal(err)
	}
	return f.applyCommand(witnessPeer, command).(*protocol.Prepared)
}

// newDerivationCommit returns the command of an encoder that has computed every output correctly.
func (f *fixture) newDerivationCommit(transfer protocol.TransferID) *protocol.Commit {
	command := &protocol.Commit{Transfer: transfer}
	jobs, _ := f.stripes.ListJobs(encoder, transfer)
	for _, job := range jobs {
		for _, output := range job.Outputs {
			if output.Object.IsParity() {
				output.Digest = protocol.Digest(getDigest(output.Object.String()))
			}
			command.Objects = append(command.Objects, protocol.VerifiedObject{Object: output.Object, Digest: output.Digest})
		}
	}
	return command
}

func (f *fixture) runDerivation(plan protocol.StripePlan) protocol.TransferID {
	f.t.Helper()
	prepared := f.prepareDerivation(plan)
	f.expectCodes(prepared, protocol.CodeOK)
	commit := f.newDerivationCommit(prepared.Transfer)
	f.expectCodes(f.applyCommand(encoder, f.transfers.ShortenCommit(commit)), make([]protocol.Code, len(commit.Objects))...)
	return prepared.Transfer
}

func (f *fixture) prepareMove(id protocol.ObjectID, receiver protocol.PeerID) *protocol.Prepared {
	record := f.getRecord(id)
	command := &protocol.PrepareHandoff{Attempt: protocol.Attempt{Number: f.GetApplied().GetIndex()}, Receiver: receiver, Copies: []protocol.CopyRef{record.Label.GetRef()}}
	return f.applyCommand(record.GetHolder(), command).(*protocol.Prepared)
}

func (f *fixture) moveObject(id protocol.ObjectID, receiver protocol.PeerID) {
	f.t.Helper()
	f.expectCodes(f.applyCommand(receiver, &protocol.Commit{Transfer: f.prepareMove(id, receiver).Transfer, IsVerified: true}), protocol.CodeOK)
}

func (f *fixture) disperseRows(id protocol.StripeID) {
	for slot := range f.stripes.FindStripe(id).EncoderRows.IterateSlots() {
		f.moveObject(getRowID(id, slot), getSlotHolder(slot))
	}
}

func (f *fixture) establishStripe(id protocol.StripeID) {
	f.runDerivation(f.planStripe(id, 8))
	f.disperseRows(id)
}

// newStripedFixture has the established stripe 1, with eight members.
func newStripedFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.RaiseFormat(protocol.FormatVersioned)
	f.storeMembers(8)
	f.establishStripe(1)
	return f
}

func listSlotHolders(slots ...protocol.Slot) (holders []protocol.PeerID) {
	for _, slot := range slots {
		holders = append(holders, getSlotHolder(slot))
	}
	return holders
}

func (f *fixture) markMissing(slots ...protocol.Slot) {
	f.applyCommand(witnessPeer, &protocol.MarkHolders{Missing: listSlotHolders(slots...)})
}

func (f *fixture) markLost(slots ...protocol.Slot) {
	f.applyCommand(witnessPeer, &protocol.MarkHolders{Lost: listSlotHolders(slots...)})
}

func (f *fixture) getParityStatus() *protocol.GroupStatus {
	status := f.GetStatus(&protocol.GetGroupStatus{IncludeHolders: true}, f.now, 0)
	f.stripes.CompleteStatus(status, true, nil)
	return status
}

func (f *fixture) getHolderLoad(holder protocol.PeerID) protocol.HolderLoad {
	for _, load := range f.getParityStatus().Holders {
		if load.Holder == holder {
			return load
		}
	}
	return protocol.HolderLoad{}
}

func (f *fixture) hasKey(stripe protocol.StripeID, slot protocol.Slot) bool {
	key := getMemberKey(stripe, slot)
	return bytes.Contains(f.EncodeSnapshot(), key[:])
}

func (f *fixture) expectRefStatus(ref protocol.CopyRef, expected protocol.CopyStatus) {
	f.t.Helper()
	expectEqual(f.t, "copy status", f.CheckCopies([]protocol.CopyRef{ref}).CopyStatuses[0], expected)
}

func expectEqual[Value comparable](t *testing.T, name string, actual, expected Value) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %+v, expected %+v", name, actual, expected)
	}
}

func TestStripeIsEstablishedOnceItsRowsHaveLeftTheEncoder(t *testing.T) {
	f := newFixture(t)
	f.storeMembers(2)
	member := f.getRecord(getObjectID(slotNames[0])).Label.GetRef()
	transfer := f.prepareDerivation(f.planStripe(1, 2)).Transfer
	row := protocol.CopyRef{Object: getRowID(1, 5), Transfer: transfer, Version: protocol.Version(transfer)}
	f.expectRefStatus(row, pending)
	f.expectRefStatus(member, current)
	expectEqual(t, "presence of a filler's key before the commit", f.hasKey(1, 3), true)
	f.expectCodes(f.applyCommand(peerA, f.newDerivationCommit(transfer)), protocol.CodeDenied)
	f.applyCommand(encoder, f.transfers.ShortenCommit(f.newDerivationCommit(transfer)))
	f.expectRefStatus(row, current)
	expectEqual(t, "presence of a filler's key after the commit", f.hasKey(1, 3), false)
	expectEqual(t, "digest of a row", f.getRecord(row.Object).Label.Digest, protocol.Digest(getDigest(row.Object.String())))
	expectEqual(t, "protection on the encoder", f.stripes.GetProtection(member), protocol.ProtectionPending)
	expectEqual(t, "IsEstablished on the encoder", f.stripes.FindStripe(1).IsEstablished, false)

	f.disperseRows(1)
	expectEqual(t, "protection after the dispersal", f.stripes.GetProtection(member), protocol.ProtectionComplete)
	status := f.getParityStatus()
	expectEqual(t, "parity status", status.Parity, protocol.ParityStatus{StripeCount: 1, ObjectCount: 10, ByteCount: 100, ToleratedLossCount: 8, DerivedByteCount: 20})
	expectEqual(t, "document, nameless and handoff counts", [3]int64{status.ObjectCount, status.NamelessCount, int64(status.HandoffCount)}, [3]int64{2, 0, 0})
	page := f.ListRecords(&protocol.ListRecords{})
	if len(page.Records) != 2 || !page.Records[0].IsProtected || !page.Records[0].IsDecodable {
		t.Fatalf("the listing is %+v, expected two protected and decodable documents", page.Records)
	}
	expectEqual(t, "length of a listing with parity", len(f.ListRecords(&protocol.ListRecords{IncludesParity: true}).Records), 12)
}

func TestRemovalOfTheLastRowOnAnEncoderEstablishesItsStripe(t *testing.T) {
	f := newFixture(t)
	f.storeMembers(8)
	f.runDerivation(f.planStripe(1, 8))
	f.runDerivation(protocol.StripePlan{ID: 1, ParitySlots: 1})
	for slot := protocol.Slot(8); slot < protocol.SlotCount; slot++ {
		f.moveObject(getRowID(1, slot), getSlotHolder(slot))
	}
	f.applyCommand(witnessPeer, &protocol.RemoveParity{Objects: []protocol.ObjectID{getRowID(1, 0)}})
	expectEqual(t, "IsEstablished", f.stripes.FindStripe(1).IsEstablished, true)
}

func TestNewStripeCommitsAsAWhole(t *testing.T) {
	for name, endTransfer := range map[string]func(*fixture, *protocol.Commit){
		"abort": func(f *fixture, commit *protocol.Commit) {
			f.applyCommand(witnessPeer, &protocol.Abort{Transfer: commit.Transfer})
		},
		"omitted row": func(f *fixture, commit *protocol.Commit) {
			f.applyCommand(encoder, &protocol.Commit{Transfer: commit.Transfer, Objects: commit.Objects[1:]})
		},
		"commit without digests": func(f *fixture, commit *protocol.Commit) {
			f.applyCommand(encoder, &protocol.Commit{Transfer: commit.Transfer, IsVerified: true})
		},
		"overwritten member": func(f *fixture, commit *protocol.Commit) {
			f.storeObjects(peerA, slotNames[1])
			f.expectCodes(f.applyCommand(encoder, commit), protocol.CodeSuperseded)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.storeMembers(2)
			transfer := f.prepareDerivation(f.planStripe(1, 2)).Transfer
			f.expectCodes(f.prepareDerivation(f.planStripe(2, 2)), protocol.CodeSuperseded)
			endTransfer(f, f.newDerivationCommit(transfer))
			f.expectRefStatus(protocol.CopyRef{Object: getRowID(1, 9), Transfer: transfer, Version: protocol.Version(transfer)}, obsolete)
			expectEqual(t, "parity status", f.getParityStatus().Parity, protocol.ParityStatus{UnprotectedCount: 2})
			expectEqual(t, "unstriped count", f.stripes.GetUnstripedCount(), 2)
			expectEqual(t, "presence of a key", f.hasKey(1, 0) || f.hasKey(1, 3), false)
		})
	}
}

func TestRebuildNeedsALostCopyAndItsDigest(t *testing.T) {
	f, id, plan := newStripedFixture(t), getObjectID(slotNames[0]), protocol.StripePlan{ID: 1, RebuiltSlots: 1}
	former := f.getRecord(id)
	f.markMissing(0)
	f.expectCodes(f.prepareDerivation(plan), protocol.CodeSuperseded)
	f.markLost(0)
	wrong := &protocol.Commit{Transfer: f.prepareDerivation(plan).Transfer, Objects: []protocol.VerifiedObject{{Object: id}}}
	f.expectRefStatus(former.Label.GetRef(), current)
	f.expectCodes(f.applyCommand(encoder, wrong), protocol.CodeCorrupt)

	expected := former.Label
	expected.Transfer = f.runDerivation(plan)
	expectEqual(t, "label", f.getRecord(id).Label, expected)
	f.expectRefStatus(former.Label.GetRef(), obsolete)
	expectEqual(t, "missing slots", f.stripes.FindStripe(1).GetMissingSlots(), 0)
	expectEqual(t, "handoff count", f.getParityStatus().HandoffCount, 0)

	holder := former.GetHolder()
	expectEqual(t, "number of wipes that the leader would repeat to the lost holder", len(f.GetUnconfirmedWipes()), 0)
	f.applyCommand(witnessPeer, &protocol.ClearFormerHolder{Holder: holder, LastRebuild: protocol.Position(expected.Transfer)})
	expectEqual(t, "rebuilt count after an outdated confirmation", f.getHolderLoad(holder).RebuiltCount, 1)
	f.applyCommand(witnessPeer, &protocol.ClearFormerHolder{Holder: holder, LastRebuild: f.stripes.ListFormerHolders()[0].LastRebuild})
	expectEqual(t, "rebuilt count after the confirmation", f.getHolderLoad(holder).RebuiltCount, 0)
}

func TestHandoffStoreAndDeleteCancelARebuild(t *testing.T) {
	id, plan := getObjectID(slotNames[0]), protocol.StripePlan{ID: 1, RebuiltSlots: 1}
	for name, cancelRebuild := range map[string]func(*fixture){
		"handoff": func(f *fixture) {
			f.expectCodes(f.prepareMove(id, peerA), protocol.CodeOK)
			f.expectCodes(f.prepareDerivation(plan), protocol.CodeSuperseded)
		},
		"store":  func(f *fixture) { f.storeObjects(peerA, slotNames[0]) },
		"delete": func(f *fixture) { f.expectCodes(f.deleteObject(slotNames[0]), protocol.CodeOK) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newStripedFixture(t)
			f.markLost(0)
			rebuilt := f.getRecord(id).Label.GetRef()
			rebuilt.Transfer = f.prepareDerivation(plan).Transfer
			commit := f.newDerivationCommit(rebuilt.Transfer)
			f.expectRefStatus(rebuilt, pending)
			cancelRebuild(f)
			f.expectRefStatus(rebuilt, obsolete)
			f.expectCodes(f.applyCommand(encoder, commit), protocol.CodeSuperseded)
		})
	}
}

func TestRowKeepsItsDigest(t *testing.T) {
	f := newStripedFixture(t)
	transfer := f.prepareDerivation(protocol.StripePlan{ID: 1, ParitySlots: 1 << 9}).Transfer
	f.expectCodes(f.prepareDerivation(protocol.StripePlan{ID: 1, ParitySlots: 1 << 10}), protocol.CodeSuperseded)
	f.expectCodes(f.applyCommand(encoder, &protocol.Commit{Transfer: transfer, Objects: []protocol.VerifiedObject{{Object: getRowID(1, 9)}}}), protocol.CodeCorrupt)
}

func TestEndOfAVersionErasesItsKeyInEveryStripe(t *testing.T) {
	f := newStripedFixture(t)
	f.establishStripe(2)
	f.deleteObject(slotNames[0])
	f.storeObjects(peerA, slotNames[1])
	for _, stripe := range []protocol.StripeID{1, 2} {
		expectEqual(t, "presence of the keys", [3]bool{f.hasKey(stripe, 0), f.hasKey(stripe, 1), f.hasKey(stripe, 2)}, [3]bool{false, false, true})
	}
	expectEqual(t, "last erasure", f.stripes.GetLastErasure(), f.GetApplied())
}

func TestWriteThatEndangersOtherMembersWaitsForAFill(t *testing.T) {
	f := newStripedFixture(t)
	f.markMissing(7, 8, 9, 10)
	f.expectCodes(f.deleteObject(slotNames[0]), protocol.CodeOK)
	overwrite := f.prepareStore(f.newStore(peerA, slotNames[1]))
	refused := &protocol.Delete{Token: f.newToken(), Object: getObjectID(slotNames[2])}
	f.expectCodes(f.applyCommand(writer, refused), protocol.CodeOverloaded)
	f.expectCodes(f.applyCommand(writer, f.newStore(peerA, "other", slotNames[3])), protocol.CodeOK, protocol.CodeOverloaded)
	expectEqual(t, "blocked slots", f.stripes.TakeBlockedSlots()[1], 1<<2|1<<3)
	f.expectCodes(f.commitObjects(peerA, overwrite, slotNames[1]), protocol.CodeOK)
	f.expectCodes(f.deleteObject(slotNames[7]), protocol.CodeOK) // An unavailable member takes no spare along.

	f.runDerivation(protocol.StripePlan{ID: 1, ParitySlots: f.stripes.FindStripe(1).GetMissingSlots()})
	f.expectCodes(f.applyCommand(writer, refused), protocol.CodeOK)
	f.expectCodes(f.deleteObject(slotNames[3]), protocol.CodeOverloaded) // The rows on the encoder count as one.
	f.disperseRows(1)
	f.expectCodes(f.deleteObject(slotNames[3]), protocol.CodeOK)
}

func TestFormat1CountsTheRowsOnOneEncoderAsOneSpare(t *testing.T) {
	f := newStripedFixture(t)
	f.establishStripe(2)
	for slot := protocol.Slot(8); slot < protocol.SlotCount; slot++ {
		f.moveObject(getRowID(2, slot), getSlotHolder(slot+protocol.SlotCount))
	}
	f.markMissing(24, 25, 26, 27)
	f.runDerivation(protocol.StripePlan{ID: 2, ParitySlots: 0b1111 << 8})
	expectEqual(t, "IsRemovable beside 5 spares", f.stripes.GetGuard().IsRemovable(f.stripes.FindStripe(1)), false)
	f.moveObject(getRowID(2, 8), peerA)
	expectEqual(t, "IsRemovable beside 6 spares", f.stripes.GetGuard().IsRemovable(f.stripes.FindStripe(1)), true)
}

func TestWriteLeavesTheShardsOfTwoHoldersSpare(t *testing.T) {
	f := newStripedFixture(t)
	for slot := protocol.Slot(10); slot < protocol.SlotCount; slot++ { // Two holders then have 7 shards.
		f.moveObject(getRowID(1, slot), getSlotHolder(8+slot%2))
	}
	f.moveObject(getRowID(1, 15), peerA)
	f.expectCodes(f.deleteObject(slotNames[0]), protocol.CodeOK)
	f.expectCodes(f.deleteObject(slotNames[1]), protocol.CodeOverloaded)
	f.runDerivation(protocol.StripePlan{ID: 1, ParitySlots: 1 << 1})
	f.expectCodes(f.deleteObject(slotNames[2]), protocol.CodeOverloaded) // The new row is the margin of the member in its own slot.
	f.expectCodes(f.deleteObject(slotNames[1]), protocol.CodeOK)
}

func TestStoreOverwritesAsManyMembersAsTheSparesPermit(t *testing.T) {
	f := newStripedFixture(t)
	f.expectCodes(f.applyCommand(writer, f.newStore(peerA, slotNames[:7]...)), append([]protocol.Code{protocol.CodeOverloaded}, make([]protocol.Code, 6)...)...)
}

func TestWriteDoesNotWaitIfNoMemberCanGain(t *testing.T) {
	t.Run("the request writes every member", func(t *testing.T) {
		newStripedFixture(t).storeObjects(peerA, slotNames[:8]...)
	})
	t.Run("the members have a newer stripe", func(t *testing.T) {
		f := newStripedFixture(t)
		f.establishStripe(2)
		for slot := protocol.Slot(8); slot < protocol.SlotCount; slot++ {
			f.moveObject(getRowID(2, slot), getSlotHolder(slot)+protocol.SlotCount)
		}
		f.markMissing(8, 9, 10, 11, 12, 13)
		f.expectCodes(f.deleteObject(slotNames[0]), protocol.CodeOK)
	})
	t.Run("the stripe can never decode", func(t *testing.T) {
		f, slots := newStripedFixture(t), []protocol.Slot{7, 8, 9, 10, 11, 12, 13, 14, 15}
		f.markMissing(slots...)
		f.expectCodes(f.deleteObject(slotNames[0]), protocol.CodeOverloaded)
		f.markLost(slots...)
		f.expectCodes(f.deleteObject(slotNames[0]), protocol.CodeOK)
	})
}

func TestParityIsRemovedOnlyIfNoMemberNeedsIt(t *testing.T) {
	f := newStripedFixture(t)
	removeParity := func(command *protocol.RemoveParity, expectedRowCount int64) {
		t.Helper()
		f.applyCommand(witnessPeer, command)
		expectEqual(t, "row count", f.getParityStatus().Parity.ObjectCount, expectedRowCount)
	}
	first, row := &protocol.RemoveParity{Stripes: []protocol.StripeID{1}}, f.getRecord(getRowID(1, 8)).Label.GetRef()
	f.runDerivation(protocol.StripePlan{ID: 1, ParitySlots: 1<<0 | 1<<1})
	f.markMissing(1)
	removeParity(&protocol.RemoveParity{Objects: []protocol.ObjectID{getRowID(1, 0), getRowID(1, 1), getRowID(1, 8), getObjectID(slotNames[2])}}, 9)
	f.moveObject(getObjectID(slotNames[1]), peerA)
	f.runDerivation(f.planStripe(2, 8))
	removeParity(first, 17)
	f.disperseRows(2)
	removeParity(&protocol.RemoveParity{Stripes: []protocol.StripeID{2}}, 17)
	removeParity(first, 8)
	f.expectRefStatus(row, obsolete)
	removeParity(&protocol.RemoveParity{Stripes: []protocol.StripeID{2}, IsParityOff: true}, 0)
	expectEqual(t, "unstriped count", f.stripes.GetUnstripedCount(), 8)
}

func TestHolderReleasesOnlyItsOwnDispensableRows(t *testing.T) {
	f := newStripedFixture(t)
	releaseRow := func(caller protocol.PeerID, slot protocol.Slot, expected protocol.CopyStatus) {
		t.Helper()
		ref := f.getRecord(getRowID(1, slot)).Label.GetRef()
		f.applyCommand(caller, &protocol.ReleaseParity{Copies: []protocol.CopyRef{ref}})
		f.expectRefStatus(ref, expected)
	}
	releaseRow(peerA, 8, current)
	f.markMissing(0, 1, 2, 3, 4, 5)
	releaseRow(getSlotHolder(8), 8, obsolete)
	releaseRow(getSlotHolder(9), 9, current)
}

func TestKeysReachOnlyTheEncoderTheHolderAndTheReader(t *testing.T) {
	f, id := newStripedFixture(t), getObjectID(slotNames[0])
	f.establishStripe(2)
	for _, layout := range f.stripes.ListLayouts(id) {
		for _, shard := range layout.Shards {
			expectEqual(t, "presence of a key in a reader's layout", shard.Key != protocol.MemberKey{}, shard.Label.Object == id)
		}
	}
	transfer := f.prepareDerivation(protocol.StripePlan{ID: 1, ParitySlots: 1}).Transfer
	if _, err := f.stripes.ListJobs(peerA, transfer); err == nil {
		t.Fatal("a peer other than the encoder got the keys of a derivation")
	}
	query := &protocol.ConfirmColumns{
		Requester: protocol.Caller{ID: encoder, Role: protocol.RolePeer}, Transfer: transfer,
		Columns: []protocol.ColumnRef{{Stripe: 1, Object: id}, {Stripe: 1, Object: getObjectID(slotNames[1])}, {Stripe: 2, Object: id}, {Stripe: 1, Object: getRowID(2, 8)}},
	}
	reply, _ := f.ConfirmColumns(getSlotHolder(0), query)
	expectEqual(t, "key of the caller's member", reply.Grants[0].Key, getMemberKey(1, 0))
	expectEqual(t, "key of another holder's member", reply.Grants[1].Key, protocol.MemberKey{})
	expectEqual(t, "codes outside the derivation", [2]protocol.Code{reply.Grants[2].Code, reply.Grants[3].Code}, [2]protocol.Code{protocol.CodeDenied, protocol.CodeNotFound})
	f.applyCommand(encoder, &protocol.Abort{Transfer: transfer})
	if _, err := f.ConfirmColumns(getSlotHolder(0), query); err == nil {
		t.Fatal("the encoder of an ended derivation was granted columns")
	}
}

func TestStatusFollowsTheRecordedHolders(t *testing.T) {
	f := newStripedFixture(t)
	f.storeObjects(getSlotHolder(0), "unstriped")
	for slot := protocol.Slot(9); slot < 13; slot++ {
		f.moveObject(getRowID(1, slot), getSlotHolder(8))
	}
	expectEqual(t, "tolerated losses with five rows on one holder", f.getParityStatus().Parity.ToleratedLossCount, 4)
	f.markMissing(0, 8)
	parity := f.getParityStatus().Parity
	expectEqual(t, "tolerated, unprotected and undecodable counts", [3]int64{int64(parity.ToleratedLossCount), parity.UnprotectedCount, parity.UndecodableCount}, [3]int64{2, 1, 1})
	expectEqual(t, "undecodable count of a missing holder", f.getHolderLoad(getSlotHolder(0)).UndecodableCount, 1)
	f.markMissing(14, 15)
	expectEqual(t, "undecodable count of a holder without spares", f.getHolderLoad(getSlotHolder(1)).UndecodableCount, 1)
	f.markMissing(13)
	expectEqual(t, "undecodable count", f.getParityStatus().Parity.UndecodableCount, 2)
}

func TestInvalidParityCommandsAreRefused(t *testing.T) {
	f := newFixture(t)
	f.storeMembers(2)
	commands := []protocol.Command{
		&protocol.Delete{Object: getRowID(1, 0)},
		&protocol.PrepareStore{Items: []protocol.StoreItem{{Object: getRowID(1, 0), Name: sealName("a")}}},
		&protocol.PrepareDerivation{Encoder: encoder, GroupCount: 1},
	}
	for _, invalidatePlan := range []func(*protocol.StripePlan){
		func(plan *protocol.StripePlan) { plan.ID = protocol.MaxStripeID + 1 },
		func(plan *protocol.StripePlan) {
			plan.Columns, plan.ParitySlots = plan.Columns[:3], plan.ParitySlots&^(1<<11)
		},
		func(plan *protocol.StripePlan) { plan.ParitySlots &^= 1 << 11 },
		func(plan *protocol.StripePlan) { plan.ParitySlots |= 1 },
		func(plan *protocol.StripePlan) { plan.RebuiltSlots = 1 },
		func(plan *protocol.StripePlan) { plan.Columns[3].Key = protocol.MemberKey{} },
		func(plan *protocol.StripePlan) { plan.Columns[3].Slot = 2 },
		func(plan *protocol.StripePlan) { plan.Columns[0].Object = plan.Columns[1].Object },
		func(plan *protocol.StripePlan) { plan.Columns[0].Object = getRowID(2, 0) },
	} {
		plan := f.planStripe(1, 2)
		invalidatePlan(&plan)
		commands = append(commands, &protocol.PrepareDerivation{Encoder: encoder, GroupCount: 1, Stripes: []protocol.StripePlan{plan}})
	}
	for index, command := range commands {
		if err := Validate(protocol.Caller{}, command, func(protocol.ObjectID) bool { return true }); err == nil {
			t.Errorf("command %d was accepted: %+v", index, command)
		}
	}
}
