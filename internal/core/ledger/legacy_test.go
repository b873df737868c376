package ledger

import (
	"testing"

	"custody/internal/protocol"
)

func TestGenerationOfTheEarlierReleaseReplaysWithItsRules(t *testing.T) {
	f, witness := newFixture(t), protocol.Member{Peer: witnessPeer, Replica: 1}
	expectAdoption := func(name string, transfer, version protocol.TransferID, expected protocol.Code) {
		t.Helper()
		f.expectCodes(f.applyCommand(writer, &protocol.Adopt{Holder: peerA, Labels: []protocol.Label{newLabel(name, transfer, version)}}), expected)
	}
	first := f.storeObjects(peerA, "a", "deleted")
	origin := decodeLedger(t, f.EncodeSnapshot())
	f.deleteObject("deleted")
	moved := f.prepareHandoff(peerB, 1, first, "a").Transfer
	f.commitObjects(peerB, moved, "a")
	pages := f.CreateMergePages(witness, UnconfirmedLog{})
	f.Ledger = origin
	f.beginGeneration()
	sections := decodeSections(t, f.Ledger)
	sections.KeepsVersions, f.recovery = false, nil
	f.recovery = f.getRecoveryOrEmpty()
	f.recovery.ReadSnapshot(sections)
	f.GetRecovery().AwaitWitnesses([]protocol.Member{witness})

	expectAdoption("a", 20, 20, protocol.CodeSuperseded)
	f.applyCommand(witnessPeer, pages[0])
	if recorded, _ := f.GetRecords().FindRecordedCopy(getObjectID("a")); recorded.Transfer != moved {
		t.Fatalf("the merge recorded transfer %d, expected %d", recorded.Transfer, moved)
	}
	expectAdoption("deleted", first, first, protocol.CodeSuperseded)
	expectAdoption("a", 20, 20, protocol.CodeOK)
	expectAdoption("a", 19, 19, protocol.CodeSuperseded)
	f.openGroup()
	f.deleteObject("unlisted")
	expectAdoption("unlisted", 21, 21, protocol.CodeSuperseded)

	f.applyCommand(writer, &protocol.FinishRecovery{RetainsEvidence: true})
	f.applyCommand(witnessPeer, &protocol.RecordProgress{UpgradedRoute: f.GetGroupConfig().Position})
	expectAdoption("late", 22, 22, protocol.CodeOK)
	f.expectLookup("late", protocol.CodeNotFound)
}
