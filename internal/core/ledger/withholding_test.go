package ledger

import (
	"os"
	"testing"

	"custody/internal/protocol"
	"custody/test/testassert"
)

func (f *fixture) adoptLabel(holder protocol.PeerID, label protocol.Label) {
	f.applyCommand(writer, &protocol.Adopt{Holder: holder, Labels: []protocol.Label{label}})
}

// Release 84893f1 wrote the snapshot. Its survivor recorded version 2, which the unreadable label of version 7 has displaced.
func TestUpgradeKeepsTheLastReadableVersion(t *testing.T) {
	f, witness := newFixture(t), protocol.Member{Peer: witnessPeer, Replica: 1}
	for _, advanceLedger := range []func(){
		func() {
			f.applyCommand(witnessPeer, &protocol.RecordProgress{UpgradedRoute: f.GetGroupConfig().Position})
		},
		func() { f.beginGeneration() },
		func() {
			page := f.CreateMergePages(witness, UnconfirmedLog{})[0]
			page.KeepsVersions, page.WithheldBelow, page.Objects[0].Limits = false, 0, protocol.VersionLimits{}
			f.Ledger = New(protocol.GroupConfig{})
			f.BeginGeneration(protocol.GroupConfig{Position: protocol.NewPosition(2, 1)}, 1, UnconfirmedLog{})
			f.GetRecovery().AwaitWitnesses([]protocol.Member{witness})
			f.applyCommand(witnessPeer, page)
		},
	} {
		f.Ledger = decodeLedger(t, testassert.RequireValue(os.ReadFile("testdata/orphaned_84893f1")))
		f.expectCopyStatus("a", 5, 2, orphaned)
		advanceLedger()
		f.adoptLabel(peerA, newLabel("a", 5, 2))
		f.openGroup()
		f.expectLookup("a", protocol.CodeUnrecovered)
		f.expectCopyStatus("a", 5, 2, orphaned)
	}
}

// Generation 1 loses its only member before any merge. Generation 2 starts from a survivor of generation 0.
func TestSurvivorThatMissedAGenerationWithholdsARefusedStore(t *testing.T) {
	f := newFixture(t)
	first := f.storeObjects(peerA, "a", "rotating")
	f.prepareHandoff(peerB, 1, first, "rotating")
	refused := f.prepareStore(f.newStore(peerB, "a"))
	f.applyCommand(writer, &protocol.Abort{Transfer: refused})
	f.BeginGeneration(protocol.GroupConfig{Position: protocol.NewPosition(2, 1)}, 1, UnconfirmedLog{})
	f.adoptLabel(peerB, newLabel("a", refused, refused))
	f.adoptLabel(peerA, newLabel("a", first, first))
	f.openGroup()
	if record := f.expectLookup("a", protocol.CodeOK); record.Label.Version != protocol.Version(first) {
		t.Fatalf("version %d is served, whose refusal the survivor has applied, expected %d", record.Label.Version, first)
	}
}

func TestRebuiltSurvivorThatMissedAGenerationWithholdsADeletedVersion(t *testing.T) {
	f := newFixture(t)
	f.beginGeneration()
	f.openGroup()
	f.applyCommand(writer, &protocol.FinishRecovery{})
	deleted := f.storeObjects(peerA, "a")
	f.expectCodes(f.deleteObject("a"), protocol.CodeOK)
	f.BeginGeneration(protocol.GroupConfig{Position: protocol.NewPosition(3, 1)}, 2, UnconfirmedLog{})
	f.adoptLabel(peerA, newLabel("a", deleted, deleted))
	f.openGroup()
	if record, err := f.GetRecord(getObjectID("a")); err == nil {
		t.Fatalf("version %d is served, whose delete the survivor has applied", record.Label.Version)
	}
}

func TestDeleteOfACreateKeepsTheCopyOfAnUnaskedPeer(t *testing.T) {
	f := newFixture(t)
	f.beginGeneration()
	f.applyCommand(writer, &protocol.RecordProgress{OpensGroup: true, ConfirmsAbsence: true})
	f.expectLookup("a", protocol.CodeNotFound)
	f.storeObjects(peerB, "a")
	f.storeObjects(peerC, "a")
	f.expectCopyStatus("a", 10, 10, unknown)
	f.expectCodes(f.deleteObject("a"), protocol.CodeOK)
	f.expectCopyStatus("a", 10, 10, unknown)
	f.adoptLabel(peerA, newLabel("a", 10, 10))
	f.expectCopyStatus("a", 10, 10, orphaned)
	f.expectLookup("a", protocol.CodeNotFound)
}

func TestUnappliedDeleteListsEveryVersionAndWipesNone(t *testing.T) {
	f := newFixture(t)
	f.beginGeneration()
	f.adoptLabel(peerA, newLabel("a", 10, 10))
	f.adoptLabel(peerB, newLabel("a", 20, 20))
	f.openGroup()
	f.applyCommand(writer, &protocol.FinishRecovery{})
	f.beginGeneration(&protocol.Delete{Token: f.newToken(), Object: getObjectID("a")})
	f.expectCopyStatus("a", 10, 10, orphaned)
	f.expectCopyStatus("a", 20, 20, orphaned)
	if kept := f.GetRecovery().ListQuarantinedRecords(); len(kept) != 2 {
		t.Fatalf("the kept records are %+v, expected versions 10 and 20", kept)
	}
	if status := f.GetStatus(&protocol.GetGroupStatus{IncludeHolders: true}, 0, 0); len(status.Holders) != 2 || status.ObjectCount != 0 {
		t.Errorf("the status is %+v, expected the holders of both kept versions and no object", status)
	}
}

func TestDamagedKeptCopyMakesNoIntactCopyObsolete(t *testing.T) {
	f := newFixture(t)
	f.beginGeneration()
	kept := newLabel("a", 10, 10)
	f.adoptLabel(peerA, kept)
	f.adoptLabel(peerB, newLabel("a", 20, 20))
	rescue := &protocol.PrepareHandoff{Receiver: peerC, IsRescue: true, Copies: []protocol.CopyRef{kept.GetRef()}, Labels: []protocol.Label{kept}}
	transfer := f.applyCommand(peerA, rescue).(*protocol.Prepared).Transfer
	f.applyCommand(peerC, &protocol.Commit{Transfer: transfer, IsVerified: true})
	f.applyCommand(peerC, &protocol.ReportDamage{Damage: protocol.CodeCorrupt, Copies: []protocol.CopyRef{newLabel("a", transfer, 10).GetRef()}})
	f.expectCopyStatus("a", 10, 10, protocol.CopyStatusSpare)
}

func TestSecondSurvivorThatMissedAGenerationOnlyWithholds(t *testing.T) {
	f, witness := newFixture(t), protocol.Member{Peer: witnessPeer, Replica: 1}
	deleted := f.storeObjects(peerA, "a")
	origin := decodeLedger(t, f.EncodeSnapshot())
	f.deleteObject("a")
	pages := f.CreateMergePages(witness, UnconfirmedLog{})
	f.Ledger = origin
	f.BeginGeneration(protocol.GroupConfig{Position: protocol.NewPosition(2, 1)}, 1, UnconfirmedLog{})
	f.GetRecovery().AwaitWitnesses([]protocol.Member{witness})
	f.applyCommand(witnessPeer, pages[0])
	f.expectCopyStatus("a", deleted, deleted, orphaned)
}

func TestAdoptedCopyOfAnUncommittedHandoffMakesNoCopyObsolete(t *testing.T) {
	f, sent := newFixture(t), newLabel("a", 10, 10)
	f.beginGeneration()
	rescue := &protocol.PrepareHandoff{Receiver: peerB, IsRescue: true, Copies: []protocol.CopyRef{sent.GetRef()}, Labels: []protocol.Label{sent}}
	transfer := f.applyCommand(peerA, rescue).(*protocol.Prepared).Transfer
	f.adoptLabel(peerB, newLabel("a", transfer, 10))
	f.expectCopyStatus("a", 10, 10, protocol.CopyStatusSpare)
	f.applyCommand(peerB, &protocol.Commit{Transfer: transfer, IsVerified: true})
	f.expectCopyStatus("a", transfer, 10, current)
	f.expectCopyStatus("a", 10, 10, obsolete)
}
