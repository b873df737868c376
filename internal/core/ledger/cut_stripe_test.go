package ledger

import (
	"testing"

	"custody/internal/protocol"
)

// planCutStripe is planStripe with pieces in place of the fillers.
func (f *fixture) planCutStripe(id protocol.StripeID, memberCount int) protocol.StripePlan {
	plan := f.planStripe(id, memberCount)
	plan.Columns = plan.Columns[:memberCount]
	for slot := memberCount; slot < memberCount*protocol.CountPieces(memberCount)+protocol.SpareShardCount; slot++ {
		plan.ParitySlots.AddSlot(protocol.Slot(slot))
	}
	return plan
}

// newCutFixture has the established stripe 1, whose members have 10 bytes each.
func newCutFixture(t *testing.T, memberCount int) *fixture {
	f := newFixture(t)
	f.RaiseFormat(protocol.FormatTolerance)
	f.storeMembers(memberCount)
	f.runDerivation(f.planCutStripe(1, memberCount))
	f.disperseRows(1)
	return f
}

func TestCutStripeHasShortRowsAndEightSpareShards(t *testing.T) {
	for memberCount, expected := range map[int]protocol.ParityStatus{
		1: {StripeCount: 1, ObjectCount: 11, ByteCount: 11 * 3, ToleratedLossCount: 8, DerivedByteCount: 4 * 3},
		2: {StripeCount: 1, ObjectCount: 12, ByteCount: 12 * 4, ToleratedLossCount: 8, DerivedByteCount: 6 * 4},
		3: {StripeCount: 1, ObjectCount: 11, ByteCount: 11 * 5, ToleratedLossCount: 8, DerivedByteCount: 6 * 5},
	} {
		f := newCutFixture(t, memberCount)
		expectEqual(t, "parity status", f.getParityStatus().Parity, expected)
		expectEqual(t, "last erasure, for which a witness rewrites its log", f.stripes.GetLastErasure(), 0)
		member := getObjectID(slotNames[0])
		layout := f.stripes.ListLayouts(member)[0]
		expectEqual(t, "cut slots", layout.CutSlots, 1<<memberCount-1)
		query := &protocol.ConfirmColumns{Columns: []protocol.ColumnRef{{Stripe: 1, Object: member}, {Stripe: 1, Object: getRowID(1, 5)}}}
		reply, _ := f.stripes.GrantColumns(getSlotHolder(0), query)
		expectEqual(t, "granted lengths", [2]int64{reply.Grants[0].StripeLength, reply.Grants[1].StripeLength}, [2]int64{layout.Length * int64(5-memberCount), layout.Length})
	}
}

func TestFormat1CutsNoStripe(t *testing.T) {
	f := newFixture(t)
	f.RaiseFormat(protocol.FormatVersioned)
	f.storeMembers(1)
	f.expectCodes(f.prepareDerivation(f.planCutStripe(1, 1)), protocol.CodeSuperseded)
	expectEqual(t, "stripe count", f.stripes.GetStripeCount(), 0)
}

func TestCutPlanNeedsARowForEachPiece(t *testing.T) {
	f := newFixture(t)
	f.storeMembers(2)
	tooFewRows, withFiller := f.planStripe(1, 2), f.planCutStripe(1, 2)
	withFiller.Columns, tooFewRows.Columns = tooFewRows.Columns[:3], tooFewRows.Columns[:2]
	for _, plan := range []protocol.StripePlan{tooFewRows, withFiller} {
		if Validate(protocol.Caller{}, &protocol.PrepareDerivation{Encoder: encoder, GroupCount: 1, Stripes: []protocol.StripePlan{plan}}, nil) == nil {
			t.Errorf("plan %+v was accepted", plan)
		}
	}
}

// The pieces of a deleted member remain unknowns of the code, so a recovery must keep their number and their order.
func TestMergeKeepsThePiecesOfADeletedMember(t *testing.T) {
	survivor, f := newCutFixture(t, 2), newFixture(t)
	survivor.deleteObject(slotNames[0])
	expectEqual(t, "presence of the keys", [2]bool{survivor.hasKey(1, 0), survivor.hasKey(1, 1)}, [2]bool{false, true})
	expected := survivor.stripes.FindStripe(1)
	f.RaiseFormat(protocol.FormatTolerance)
	f.beginGeneration()
	f.mergeLedger(survivor, UnconfirmedLog{})
	merged := f.stripes.FindStripe(1)
	expectEqual(t, "slots", [3]protocol.SlotSet{merged.CutSlots, merged.ColumnSlots, merged.Members}, [3]protocol.SlotSet{0b11, expected.ColumnSlots, 0b10})
	expectEqual(t, "length", merged.Length, expected.Length)

	page := survivor.CreateMergePages(protocol.Member{Peer: peerC, Replica: 3}, UnconfirmedLog{})[0]
	page.Objects[len(page.Objects)-1].Stripes[0].Stripe.CutSlots = 0b10
	if Validate(protocol.Caller{ID: peerC}, page, func(protocol.ObjectID) bool { return true }) == nil {
		t.Error("a page was accepted whose stripe has one cut member and six columns")
	}
}
