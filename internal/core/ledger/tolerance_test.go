package ledger

import (
	"slices"
	"strings"
	"testing"

	"custody/internal/core/ledger/records"
	"custody/internal/core/ledger/stripes"
	"custody/internal/protocol"
)

// newTolerantFixture is newStripedFixture in a group whose ledger enforces target.
func newTolerantFixture(t *testing.T, target int) *fixture {
	f := newStripedFixture(t)
	f.RaiseFormat(protocol.FormatTolerance)
	f.setPolicy(protocol.ParityPolicy{TargetTolerance: target})
	return f
}

func (f *fixture) setPolicy(policy protocol.ParityPolicy) {
	f.applyCommand(witnessPeer, &protocol.SetParityPolicy{Policy: policy})
}

func (f *fixture) getMember(slot protocol.Slot) *records.Object {
	return f.records.FindObject(getObjectID(slotNames[slot]))
}

func (f *fixture) moveRows(stripe protocol.StripeID, receiver protocol.PeerID, slots ...protocol.Slot) {
	f.t.Helper()
	for _, slot := range slots {
		f.moveObject(getRowID(stripe, slot), receiver)
	}
}

// releaseRows lets the holder of each row of stripe 1 release it, and returns how many rows remain.
func (f *fixture) releaseRows(isEvacuation bool) int {
	for slot := range f.stripes.FindStripe(1).Rows.IterateSlots() {
		row := f.getRecord(getRowID(1, slot))
		f.applyCommand(row.GetHolder(), &protocol.ReleaseParity{Copies: []protocol.CopyRef{row.Label.GetRef()}, IsEvacuation: isEvacuation})
	}
	return f.stripes.FindStripe(1).Rows.CountSlots()
}

func (f *fixture) expectProtection(slot protocol.Slot, expected protocol.ProtectionState) {
	f.t.Helper()
	expectEqual(f.t, "protection", f.stripes.GetProtection(f.getMember(slot).Label.GetRef()), expected)
	record, _ := f.GetProtectedRecord(getObjectID(slotNames[slot]))
	expectEqual(f.t, "IsProtected", record.IsProtected, expected == protocol.ProtectionComplete)
}

var rowSlots = []protocol.Slot{8, 9, 10, 11, 12, 13, 14, 15}

func TestProtectionNeedsAvailableShards(t *testing.T) {
	for name, markHolders := range map[string]func(*fixture, ...protocol.Slot){"missing": (*fixture).markMissing, "lost": (*fixture).markLost} {
		t.Run(name, func(t *testing.T) {
			f := newTolerantFixture(t, 1)
			markHolders(f, rowSlots[1:]...)
			f.expectProtection(0, protocol.ProtectionComplete)
			markHolders(f, 0)
			f.expectProtection(0, protocol.ProtectionPending) // It decodes, so a fill can protect it.
			f.expectProtection(1, protocol.ProtectionPending)
			expectEqual(t, "unprotected count", f.getParityStatus().Parity.UnprotectedCount, 8)
			markHolders(f, 8)
			f.expectProtection(0, protocol.ProtectionStranded)
		})
	}
}

func TestFillReplacesOnlyAsManyAbsentRowsAsTheTargetAdmits(t *testing.T) {
	f := newTolerantFixture(t, 6)
	f.markMissing(8, 9, 10, 11, 12)
	transfer := f.prepareDerivation(protocol.StripePlan{ID: 1, ParitySlots: f.stripes.FindStripe(1).GetMissingSlots()}).Transfer
	commit := f.newDerivationCommit(transfer)
	expectEqual(t, "number of outputs", len(commit.Objects), 3)
	f.moveObject(getObjectID(slotNames[0]), encoder)
	f.expectCodes(f.applyCommand(encoder, commit), protocol.CodeOK, protocol.CodeOK, protocol.CodeSuperseded)
	f.applyCommand(witnessPeer, &protocol.MarkHolders{Returned: listSlotHolders(rowSlots...)})
	expectEqual(t, "tolerated losses", f.getParityStatus().Parity.ToleratedLossCount, 6)

	f.markLost(11, 12, 13, 14, 15)
	transfer = f.prepareDerivation(protocol.StripePlan{ID: 1, ParitySlots: f.stripes.FindStripe(1).GetMissingSlots()}).Transfer
	expectEqual(t, "number of outputs for lost rows", len(f.newDerivationCommit(transfer).Objects), 5)
}

func TestDeleteWaitsUntilItsFillHasLeftTheEncoder(t *testing.T) {
	f := newTolerantFixture(t, 1)
	f.expectCodes(f.deleteObject(slotNames[1]), protocol.CodeOK)
	f.expectCodes(f.deleteObject(slotNames[2]), protocol.CodeOK)
	f.expectCodes(f.deleteObject(slotNames[3]), protocol.CodeOverloaded) // Six spare shards remain.
	expectEqual(t, "blocked slots", f.stripes.TakeBlockedSlots()[1], 1<<3)

	f.moveObject(getObjectID(slotNames[0]), encoder)
	f.runDerivation(protocol.StripePlan{ID: 1, ParitySlots: 0xff})
	for _, name := range slotNames[3:8] {
		f.deleteObject(name)
		expectEqual(t, "tolerance of at least 2", f.getParityStatus().Parity.ToleratedLossCount >= 2, true)
	}
	f.expectCodes(f.deleteObject(slotNames[7]), protocol.CodeOverloaded)
	f.disperseRows(1)
	f.expectCodes(f.deleteObject(slotNames[7]), protocol.CodeOK)
}

func TestDeleteKeepsTheTargetUnlessARowStandsInForTheMember(t *testing.T) {
	f := newTolerantFixture(t, 6)
	f.moveRows(1, getSlotHolder(8), 9, 10)
	f.expectCodes(f.deleteObject(slotNames[0]), protocol.CodeOverloaded)
	f.setPolicy(protocol.ParityPolicy{TargetTolerance: 3})
	f.expectCodes(f.deleteObject(slotNames[0]), protocol.CodeOK)

	f.moveRows(1, getSlotHolder(8), 11, 12, 13, 14)
	f.runDerivation(protocol.StripePlan{ID: 1, ParitySlots: 1 << 1})
	f.expectCodes(f.deleteObject(slotNames[1]), protocol.CodeOverloaded)
	f.moveRows(1, getSlotHolder(8), 1)
	f.markMissing(15)
	f.moveObject(getObjectID(slotNames[2]), getSlotHolder(8))
	f.expectCodes(f.deleteObject(slotNames[1]), protocol.CodeOverloaded) // The member in slot 2 would be lost with its holder.
	f.moveObject(getObjectID(slotNames[2]), peerA)
	f.expectCodes(f.deleteObject(slotNames[1]), protocol.CodeOK)
}

func TestDeleteCountsAPendingHandoff(t *testing.T) {
	f := newTolerantFixture(t, 6)
	f.moveRows(1, getSlotHolder(8), 9)
	transfer := f.prepareMove(getRowID(1, 10), getSlotHolder(8)).Transfer
	f.expectCodes(f.deleteObject(slotNames[0]), protocol.CodeOverloaded)
	f.applyCommand(witnessPeer, &protocol.Abort{Transfer: transfer})
	f.expectCodes(f.deleteObject(slotNames[0]), protocol.CodeOK)
}

func TestDeleteOfAnAbsentMemberWaitsAndNamesTheAbsentHolders(t *testing.T) {
	f := newTolerantFixture(t, 1)
	f.markMissing(1, 2, 3, 4, 5, 6, 7)
	f.markLost(0, 8)
	refusal, isRefused := f.deleteObject(slotNames[1]).(*protocol.Error)
	if !isRefused || refusal.Code != protocol.CodeOverloaded || !strings.Contains(refusal.Message, getSlotHolder(7).String()) || strings.Contains(refusal.Message, getSlotHolder(8).String()) {
		t.Fatalf("the reply is %v, expected a refusal that names the missing holders, and not the lost ones", refusal)
	}
	f.expectCodes(f.deleteObject(slotNames[0]), protocol.CodeOK) // A lost member is no shard.
}

func TestOverwriteIsCheckedAgainAtItsCommit(t *testing.T) {
	f := newTolerantFixture(t, 1)
	transfer := f.prepareStore(f.newStore(peerA, "other", slotNames[1], slotNames[2]))
	f.expectCodes(f.applyCommand(writer, f.newStore(peerA, slotNames[3])), protocol.CodeOverloaded) // The pending ones take the margin.
	f.markLost(0, 8, 9, 10, 11, 12, 13)
	f.expectCodes(f.commitObjects(peerA, transfer, "other", slotNames[1], slotNames[2]), protocol.CodeOK, protocol.CodeOverloaded, protocol.CodeOverloaded)
	f.expectProtection(0, protocol.ProtectionComplete)
}

func TestWriteNeedsNoFillIfNoMemberCanGain(t *testing.T) {
	t.Run("the request writes every member", func(t *testing.T) {
		newTolerantFixture(t, 6).storeObjects(peerA, slotNames[:8]...)
	})
	t.Run("the stripe can never decode", func(t *testing.T) {
		f := newTolerantFixture(t, 6)
		f.markMissing(append(rowSlots, 7)...)
		f.expectCodes(f.deleteObject(slotNames[0]), protocol.CodeOverloaded)
		f.markLost(append(rowSlots, 7)...)
		f.expectCodes(f.deleteObject(slotNames[0]), protocol.CodeOK)
	})
	t.Run("parity is off", func(t *testing.T) {
		f := newTolerantFixture(t, 6)
		f.markMissing(rowSlots...)
		f.setPolicy(protocol.ParityPolicy{TargetTolerance: 6, IsOff: true})
		f.expectCodes(f.deleteObject(slotNames[0]), protocol.CodeOK)
	})
}

func TestDeletesInAFullArchiveKeepTheOthersProtected(t *testing.T) {
	f := newTolerantFixture(t, 6)
	f.markLost(8, 9, 10, 11, 12)
	f.expectCodes(f.deleteObject(slotNames[1]), protocol.CodeOverloaded)
	f.setPolicy(protocol.ParityPolicy{TargetTolerance: 6, IsFull: true})
	f.expectCodes(f.deleteObject(slotNames[1]), protocol.CodeOK)
	f.expectCodes(f.deleteObject(slotNames[2]), protocol.CodeOK)
	f.expectCodes(f.deleteObject(slotNames[3]), protocol.CodeOverloaded)
	f.expectProtection(0, protocol.ProtectionComplete)
}

func TestUndispersedStripeKeepsALostMemberDecodable(t *testing.T) {
	f := newFixture(t)
	f.RaiseFormat(protocol.FormatTolerance)
	f.storeMembers(8)
	f.runDerivation(f.planStripe(1, 8))
	f.markLost(0)
	f.applyCommand(witnessPeer, &protocol.RemoveParity{Stripes: []protocol.StripeID{1}})
	expectEqual(t, "IsDecodable", f.stripes.IsDecodable(f.getMember(0)), true)
}

func TestStripeStaysUntilItsSuccessorHasTheTarget(t *testing.T) {
	f, removal := newTolerantFixture(t, 2), &protocol.RemoveParity{Stripes: []protocol.StripeID{1}}
	f.runDerivation(f.planStripe(2, 8))
	f.moveRows(2, getSlotHolder(0), rowSlots...)
	for _, slots := range [][]protocol.Slot{nil, {8}} {
		f.moveRows(2, peerA, slots...)
		f.applyCommand(witnessPeer, removal)
		expectEqual(t, "stripe count", f.stripes.GetStripeCount(), 2)
	}
	f.moveRows(2, peerB, 9)
	f.applyCommand(witnessPeer, removal)
	expectEqual(t, "stripe count", f.stripes.GetStripeCount(), 1)
}

// Each stripe has all its rows on another holder, so only both together let the member in slot 0 survive a further loss.
func TestWeakStripeStaysBesideAWeakSuccessorOfAnUnavailableMember(t *testing.T) {
	for name, markHolders := range map[string]func(*fixture, ...protocol.Slot){"missing": (*fixture).markMissing, "lost": (*fixture).markLost} {
		t.Run(name, func(t *testing.T) {
			f, removal := newTolerantFixture(t, 1), &protocol.RemoveParity{Stripes: []protocol.StripeID{1}}
			f.establishStripe(2)
			f.moveRows(1, peerA, rowSlots...)
			f.moveRows(2, peerB, rowSlots...)
			markHolders(f, 0)
			f.applyCommand(witnessPeer, removal)
			expectEqual(t, "stripe count beside a weak successor", f.stripes.GetStripeCount(), 2)
			expectEqual(t, "row count after an evacuation", f.releaseRows(true), 1)

			f.moveRows(2, getSlotHolder(8), 8)
			f.applyCommand(witnessPeer, removal)
			expectEqual(t, "stripe count beside a protecting successor", f.stripes.GetStripeCount(), 1)
		})
	}
}

func TestParityOffKeepsTheShardsOfUnavailableMembers(t *testing.T) {
	newFixtureWithoutParity := func(t *testing.T) *fixture {
		f := newTolerantFixture(t, 6)
		f.setPolicy(protocol.ParityPolicy{TargetTolerance: 6, IsOff: true})
		return f
	}
	t.Run("delete beside a decodable member", func(t *testing.T) {
		f := newFixtureWithoutParity(t)
		f.markMissing(0, 8, 9, 10, 11, 12, 13)
		f.expectCodes(f.deleteObject(slotNames[1]), protocol.CodeOK)
		f.expectCodes(f.deleteObject(slotNames[2]), protocol.CodeOverloaded)
		f.applyCommand(witnessPeer, &protocol.MarkHolders{Returned: listSlotHolders(0)})
		f.expectCodes(f.deleteObject(slotNames[2]), protocol.CodeOK)
	})
	t.Run("delete beside a stranded member", func(t *testing.T) {
		f := newFixtureWithoutParity(t)
		f.markMissing(0, 14, 15)
		f.markLost(8, 9, 10, 11, 12, 13)
		f.expectCodes(f.deleteObject(slotNames[1]), protocol.CodeOK)
		f.expectCodes(f.deleteObject(slotNames[2]), protocol.CodeOverloaded)
	})
	t.Run("release", func(t *testing.T) {
		f := newFixtureWithoutParity(t)
		f.markMissing(0)
		expectEqual(t, "row count beside a missing member", f.releaseRows(false), 1)
		f.applyCommand(witnessPeer, &protocol.MarkHolders{Returned: listSlotHolders(0)})
		expectEqual(t, "row count after its return", f.releaseRows(false), 0)
	})
}

func TestSurplusRowStaysWhileTheTargetNeedsIt(t *testing.T) {
	f, removal := newTolerantFixture(t, 1), &protocol.RemoveParity{Objects: []protocol.ObjectID{getRowID(1, 1)}}
	f.runDerivation(protocol.StripePlan{ID: 1, ParitySlots: 1 << 1})
	f.moveRows(1, peerA, 1)
	f.moveRows(1, getSlotHolder(0), rowSlots...)
	f.applyCommand(witnessPeer, removal)
	f.expectProtection(0, protocol.ProtectionComplete)
	f.moveRows(1, peerB, 8)
	f.applyCommand(witnessPeer, removal)
	expectEqual(t, "rows", f.stripes.FindStripe(1).Rows, 0xff00)
}

func TestReleaseKeepsMembersProtectedOrInAnEvacuationReadable(t *testing.T) {
	f := newTolerantFixture(t, 6)
	f.markLost(0)
	expectEqual(t, "row count", f.releaseRows(false), 2)
	f.expectProtection(0, protocol.ProtectionComplete)
	expectEqual(t, "row count after an evacuation", f.releaseRows(true), 1)
	expectEqual(t, "IsDecodable", f.stripes.IsDecodable(f.getMember(0)), true)
}

func TestWeakStripeReleasesNoRow(t *testing.T) {
	f := newTolerantFixture(t, 1)
	for _, name := range slotNames[1:8] {
		f.moveObject(getObjectID(name), getSlotHolder(0))
	}
	f.moveRows(1, getSlotHolder(0), 8)
	expectEqual(t, "row count", f.releaseRows(false), 8)
}

func TestRecoveryCountsTheShardsOfAwaitedPeers(t *testing.T) {
	f := newTolerantFixture(t, 1)
	var found []protocol.Record
	for shard := range f.stripes.IterateShards(f.stripes.FindStripe(1)) {
		if slot := shard.Label.Object.GetSlot(); slot >= 1 && slot <= 6 {
			found = append(found, f.records.BuildRecord(shard))
		}
	}
	f.beginGeneration()
	for _, record := range found {
		f.applyCommand(writer, &protocol.Adopt{Holder: record.GetHolder(), Labels: []protocol.Label{record.Label}})
	}
	f.applyCommand(writer, &protocol.RecordProgress{AskedPeers: listSlotHolders(1, 2, 3, 4, 5, 6), AwaitedPeers: listSlotHolders(14, 15), OpensGroup: true})
	f.markLost(0, 7, 8, 9, 10, 11, 12, 13)
	f.expectCodes(f.deleteObject(slotNames[1]), protocol.CodeOverloaded) // The members in slots 0 and 7 need all eight remaining shards.
	f.applyCommand(writer, &protocol.RecordProgress{AskedPeers: listSlotHolders(15)})
	f.expectCodes(f.deleteObject(slotNames[1]), protocol.CodeOK)
}

func TestReleaseWaitsWhileARecoveryMayAddMembers(t *testing.T) {
	f := newTolerantFixture(t, 1)
	f.beginGeneration()
	expectEqual(t, "row count", f.releaseRows(true), 8)
}

func TestHandoffIsRefusedForAReceiverWithTooManyShards(t *testing.T) {
	f := newTolerantFixture(t, 2)
	f.moveRows(1, peerA, 8, 9, 10, 11)
	f.moveRows(1, peerB, 12, 13, 14)
	expectRefused := func(target int, unapplied stripes.Moves, expected ...protocol.PeerID) {
		t.Helper()
		if actual := f.stripes.GetGuard().ListRefusedReceivers(f.getMember(0), target, unapplied); !slices.Equal(actual, expected) {
			t.Fatalf("the refused receivers are %v, expected %v", actual, expected)
		}
	}
	expectRefused(2, nil)
	expectRefused(2, stripes.Moves{1: {{Object: getRowID(1, 15), Receiver: peerB}}}, peerA, peerB)
	f.prepareMove(getRowID(1, 15), peerB)
	expectRefused(2, nil, peerA, peerB)
	expectRefused(1, nil)
	f.markMissing(1, 2, 3, 4)
	expectRefused(1, nil, peerA, peerB) // Five of the twelve available shards.
}

func TestMembersAreListedForDispersalOnlyIfNoRowCanHelp(t *testing.T) {
	f := newTolerantFixture(t, 2)
	for _, name := range slotNames[1:8] {
		f.moveObject(getObjectID(name), getSlotHolder(0))
	}
	listed := f.stripes.GetGuard().ListConcentratedShards(f.stripes.FindStripe(1), 2, 16)
	expectEqual(t, "count of members", len(listed), 4)
	f.moveRows(1, getSlotHolder(0), 8)
	listed = f.stripes.GetGuard().ListConcentratedShards(f.stripes.FindStripe(1), 2, 16)
	expectEqual(t, "selection of only the row", len(listed) == 1 && listed[0].Label.Object.IsParity(), true)
}

func TestRowsOfTheFullestHoldersAreListedForDispersal(t *testing.T) {
	f := newTolerantFixture(t, 1)
	countListed := func(target, presentCount int) int {
		return len(f.stripes.GetGuard().ListConcentratedShards(f.stripes.FindStripe(1), target, presentCount))
	}
	f.moveRows(1, getSlotHolder(0), rowSlots[1:]...)
	expectEqual(t, "count at the target", countListed(1, 16), 0)
	expectEqual(t, "count below the target", countListed(2, 16), 4)
	f.markMissing(8)
	expectEqual(t, "count while a member is unprotected", countListed(1, 16), 4)
	f.markMissing(1, 2, 3, 4, 5, 6, 7)
	expectEqual(t, "count without another holder", countListed(2, 1), 0)
}

func TestFilledSlotCountsTwiceForTheLastReceiver(t *testing.T) {
	f := newTolerantFixture(t, 1)
	f.moveRows(1, peerA, rowSlots...)
	guard := f.stripes.GetGuard()
	expectEqual(t, "admission of a ninth of 16 shards", guard.AdmitsHandoff(f.getMember(0), peerA, 0, nil), false)
	f.prepareMove(getObjectID(slotNames[0]), peerA)
	expectEqual(t, "HasFatalHandoff with 16 shards", guard.HasFatalHandoff(f.getMember(0)), true)

	f = newTolerantFixture(t, 1)
	f.moveRows(1, peerA, rowSlots...)
	f.markMissing(1)
	f.runDerivation(protocol.StripePlan{ID: 1, ParitySlots: 1 << 1})
	guard = f.stripes.GetGuard()
	expectEqual(t, "admission of a ninth of 17 shards", guard.AdmitsHandoff(f.getMember(0), peerA, 0, nil), true)
	f.prepareMove(getObjectID(slotNames[0]), peerA)
	expectEqual(t, "HasFatalHandoff with 17 shards", guard.HasFatalHandoff(f.getMember(0)), false)
}

func TestAdoptedRowCancelsTheFillOfAClosedGroup(t *testing.T) {
	f := newTolerantFixture(t, 1)
	var copies []protocol.Record
	for record := range f.IterateRecords() {
		copies = append(copies, *record)
	}
	f.beginGeneration()
	for _, record := range copies {
		f.adoptLabel(record.GetHolder(), record.Label)
	}
	f.applyCommand(writer, &protocol.RecordProgress{AskedPeers: []protocol.PeerID{peerA}})
	transfer := f.prepareDerivation(protocol.StripePlan{ID: 1, ParitySlots: 1 << 0}).Transfer
	expectEqual(t, "presence of the fill", f.IsPending(transfer), true)
	found := f.records.FindObject(getRowID(1, 8)).Label
	found.Object = getRowID(1, 0)
	f.adoptLabel(peerB, found)
	expectEqual(t, "label of the row", f.records.FindObject(found.Object).Label, found)
	expectEqual(t, "presence of the fill after the adoption", f.IsPending(transfer), false)
}
