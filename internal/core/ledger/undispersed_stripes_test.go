package ledger

import (
	"testing"

	"custody/internal/protocol"
)

func newUnstripedFixture(t *testing.T, memberCount int) *fixture {
	f := newFixture(t)
	f.RaiseFormat(protocol.FormatTolerance)
	f.setPolicy(protocol.ParityPolicy{TargetTolerance: 2})
	f.storeMembers(memberCount)
	return f
}

func TestStripeOnItsEncoderProtectsTheMembersOfOtherHolders(t *testing.T) {
	f := newUnstripedFixture(t, 2)
	f.moveObject(getObjectID(slotNames[1]), encoder)
	f.runDerivation(f.planStripe(1, 2))
	f.expectProtection(0, protocol.ProtectionComplete)
	f.expectProtection(1, protocol.ProtectionPending)
	parity := f.getParityStatus().Parity
	expectEqual(t, "undispersed, unprotected and weak counts", [3]int64{parity.UndispersedCount, parity.UnprotectedCount, parity.WeakCount}, [3]int64{1, 1, 0})
	f.applyCommand(witnessPeer, &protocol.MarkHolders{Missing: []protocol.PeerID{encoder}})
	f.expectProtection(0, protocol.ProtectionPending)
	f.applyCommand(witnessPeer, &protocol.RemoveParity{Stripes: []protocol.StripeID{1}})
	expectEqual(t, "stripe count", f.stripes.GetStripeCount(), 1)
}

func TestPendingHandoffToTheEncoderDelaysProtection(t *testing.T) {
	f := newUnstripedFixture(t, 1)
	handoff := f.prepareMove(getObjectID(slotNames[0]), encoder).Transfer
	f.runDerivation(f.planStripe(1, 1))
	f.expectProtection(0, protocol.ProtectionPending)
	f.applyCommand(witnessPeer, &protocol.Abort{Transfer: handoff})
	f.expectProtection(0, protocol.ProtectionComplete)
}

func TestUndispersedStripeKeepsAMemberOnlyFromItsEncoder(t *testing.T) {
	f := newUnstripedFixture(t, 8)
	transfer := f.prepareDerivation(f.planStripe(1, 8)).Transfer
	for _, step := range []string{"before", "after"} {
		refused := f.stripes.GetGuard().ListRefusedReceivers(f.getMember(0), 2, nil)
		if len(refused) != 1 || refused[0] != encoder {
			t.Fatalf("the refused receivers %s the commit are %v, expected only %s", step, refused, encoder)
		}
		f.applyCommand(encoder, f.newDerivationCommit(transfer))
	}
}

func TestMembersOfAStripeWithoutRowsMayShareAHolder(t *testing.T) {
	f := newUnstripedFixture(t, 8)
	f.moveObject(getObjectID(slotNames[1]), peerA)
	f.prepareDerivation(f.planStripe(1, 8))
	expectEqual(t, "admission of the holder of another member", f.stripes.GetGuard().AdmitsHandoff(f.getMember(0), peerA, 0, nil), true)
}

func TestEncoderKeepsTheRowsOnWhichAConfirmedWriteRests(t *testing.T) {
	f := newUnstripedFixture(t, 1)
	f.runDerivation(f.planStripe(1, 1))
	expectEqual(t, "row count after the release", f.releaseRows(false), protocol.MinColumnCount)
	f.expectProtection(0, protocol.ProtectionComplete)
}

func TestDeleteWaitsIfAnUndispersedStripeWouldDependOnOneHolder(t *testing.T) {
	f := newUnstripedFixture(t, 8)
	f.runDerivation(f.planStripe(1, 8))
	f.moveRows(1, getSlotHolder(0), 8)
	var others []protocol.ObjectID
	for _, name := range slotNames[1:8] {
		others = append(others, getObjectID(name))
	}
	expectEqual(t, "blocked writes of six members", len(f.stripes.ListBlockedWrites(others[1:]...)), 0)
	expectEqual(t, "blocked writes of seven members", len(f.stripes.ListBlockedWrites(others...)), 1)
}
