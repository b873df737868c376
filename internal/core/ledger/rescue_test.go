package ledger

import (
	"testing"

	"custody/internal/protocol"
)

const (
	spare     = protocol.CopyStatusSpare
	unadopted = protocol.CopyStatusUnadopted
	orphaned  = protocol.CopyStatusOrphaned
)

// prepareRescue prepares a rescue to peerC.
func (f *fixture) prepareRescue(sender protocol.PeerID, label protocol.Label) *protocol.Prepared {
	f.t.Helper()
	return f.applyCommand(sender, &protocol.PrepareHandoff{
		Attempt: protocol.Attempt{Boot: f.GetApplied().GetIndex()}, Receiver: peerC, Copies: []protocol.CopyRef{label.GetRef()}, IsRescue: true,
	}).(*protocol.Prepared)
}

// corruptAfterHandoff moves object "a" from peerA to peerB, which reports it as corrupt.
func (f *fixture) corruptAfterHandoff(version protocol.TransferID) (corrupt protocol.TransferID) {
	f.t.Helper()
	corrupt = f.prepareHandoff(peerB, 1, version, "a").Transfer
	f.commitObjects(peerB, corrupt, "a")
	f.expectCodes(f.prepareRescue(peerA, newLabel("a", version, version)), protocol.CodeNotHolder)
	f.applyCommand(peerB, &protocol.ReportDamage{Damage: protocol.CodeCorrupt, Copies: []protocol.CopyRef{newLabel("a", corrupt, version).GetRef()}})
	return corrupt
}

func TestOnlyACopyOfTheRecordedVersionRescuesADamagedRecord(t *testing.T) {
	f := newFixture(t)
	overwritten, version := f.storeObjects(peerA, "a"), f.storeObjects(peerA, "a")
	aborted := f.prepareStore(f.newStore(peerA, "a"))
	f.applyCommand(writer, &protocol.Abort{Transfer: aborted})
	corrupt := f.corruptAfterHandoff(version)
	for _, other := range []protocol.TransferID{overwritten, aborted} {
		f.expectCopyStatus("a", other, other, obsolete)
		f.expectCodes(f.prepareRescue(peerA, newLabel("a", other, other)), protocol.CodeNotHolder)
	}
	f.expectCopyStatus("a", version, version, spare)
	// A stored entry without IsRescue keeps its result.
	f.expectCodes(f.applyCommand(peerA, &protocol.PrepareHandoff{Receiver: peerC, Copies: []protocol.CopyRef{newLabel("a", version, version).GetRef()}}), protocol.CodeNotHolder)

	unverified := f.prepareRescue(peerA, newLabel("a", version, version)).Transfer
	f.expectCodes(f.applyCommand(peerC, &protocol.Commit{Transfer: unverified, Objects: []protocol.VerifiedObject{{Object: getObjectID("a")}}}), protocol.CodeCorrupt)
	rescue := f.prepareRescue(peerA, newLabel("a", version, version)).Transfer
	f.expectCodes(f.prepareRescue(peerB, newLabel("a", corrupt, version)), protocol.CodeSuperseded)
	f.expectCopyStatus("a", version, version, spare)
	f.expectCopyStatus("a", rescue, version, pending)
	f.expectCodes(f.commitObjects(peerC, rescue, "a"), protocol.CodeOK)
	if record := f.expectLookup("a", protocol.CodeOK); record.Damage != protocol.CodeOK || record.GetHolder() != peerC {
		t.Fatalf("the record after the rescue is %+v, expected no damage and holder %d", record, peerC)
	}
	f.expectCopyStatus("a", version, version, obsolete)
	f.expectCopyStatus("a", corrupt, version, obsolete)
}

func TestDeleteCancelsARescue(t *testing.T) {
	f := newFixture(t)
	version := f.storeObjects(peerA, "a")
	f.corruptAfterHandoff(version)
	rescue := f.prepareRescue(peerA, newLabel("a", version, version)).Transfer
	f.deleteObject("a")
	f.expectCodes(f.commitObjects(peerC, rescue, "a"), protocol.CodeSuperseded)
	f.expectCopyStatus("a", version, version, obsolete)
}

func TestFinishedRecoveryKeepsOnlyUndecidedCopies(t *testing.T) {
	f := newFixture(t)
	known := f.storeObjects(peerA, "deleted before")
	f.deleteObject("deleted before")
	older, adopted, newer := known+10, known+20, known+30
	f.beginGeneration()
	for _, name := range []string{"kept", "deleted", "overwritten during", "overwritten after", "without bytes"} {
		f.applyCommand(writer, &protocol.Adopt{Holder: peerA, Labels: []protocol.Label{newLabel(name, adopted, adopted)}, LacksBytes: name == "without bytes"})
	}
	f.openGroup()
	f.storeObjects(peerB, "overwritten during")
	for range 2 {
		f.applyCommand(writer, &protocol.FinishRecovery{RetainsEvidence: true})
	}
	f.storeObjects(peerB, "overwritten after")
	for _, name := range []string{"deleted", "overwritten during", "overwritten after"} {
		f.expectCodes(f.deleteObject(name), protocol.CodeOK)
		f.expectCopyStatus(name, adopted, adopted, obsolete)
	}
	f.expectCopyStatus("deleted before", known, known, obsolete)
	f.expectCopyStatus("unrecorded", older, older, orphaned)
	f.expectCodes(f.prepareRescue(peerA, newLabel("unrecorded", older, older)), protocol.CodeNotHolder)
	f.expectCopyStatus("kept", older, older, orphaned)
	f.expectCopyStatus("kept", newer, adopted, spare)
	f.expectCopyStatus("kept", newer, newer, orphaned)
	f.expectCopyStatus("without bytes", older, older, orphaned)
	f.expectCopyStatus("without bytes", adopted, adopted, spare)

	f.beginGeneration()
	f.expectCopyStatus("unrecorded", older, older, unknown)
	f.expectCopyStatus("deleted", adopted, adopted, obsolete)
}

func TestLeaderRefusesDeleteWhoseTokenItHasNotApplied(t *testing.T) {
	f := newFixture(t)
	command := &protocol.Delete{Token: f.newToken()}
	if err := f.CheckCommand(command); err != nil {
		t.Fatal(err)
	}
	command.Token.Since++
	if err := f.CheckCommand(command); err == nil || err.Code != protocol.CodeNoMajority {
		t.Fatalf("CheckGeneration = %v, expected no_majority", err)
	}
}

func TestAdmittedCopyOfAnAbortedHandoffIsRescuedUntilItHasASuccessor(t *testing.T) {
	for name, version := range map[string]protocol.TransferID{"quarantined": 6, "recorded": 7} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.beginGeneration()
			f.adoptLabel(peerA, newLabel("a", 6, 6))
			f.adoptLabel(peerA, newLabel("a", 7, 7))
			f.openGroup()
			prepareRescue := func(sender, receiver protocol.PeerID, source protocol.TransferID, abortedIndexes ...int) *protocol.Prepared {
				label := newLabel("a", source, version)
				return f.applyCommand(sender, &protocol.PrepareHandoff{
					Receiver: receiver, Copies: []protocol.CopyRef{label.GetRef()}, Labels: []protocol.Label{label}, IsRescue: true, AbortedIndexes: abortedIndexes,
				}).(*protocol.Prepared)
			}
			verified := prepareRescue(peerA, peerB, version).Transfer
			f.applyCommand(peerB, &protocol.Commit{Transfer: verified, IsVerified: true})
			aborted := prepareRescue(peerB, peerA, verified).Transfer
			f.applyCommand(peerA, &protocol.Abort{Transfer: aborted})

			f.expectCodes(prepareRescue(peerA, peerC, aborted), protocol.CodeNotHolder)
			rescue := prepareRescue(peerA, peerC, aborted, 0)
			f.expectCodes(rescue, protocol.CodeOK)
			f.applyCommand(peerC, &protocol.Commit{Transfer: rescue.Transfer, IsVerified: true})
			if listed, holder := f.FindListedCopy(getObjectID("a"), protocol.Version(version)); listed.Transfer != rescue.Transfer || holder != peerC {
				t.Fatalf("the listed copy is %+v on peer %s, expected that of transfer %d on %s", listed, holder, rescue.Transfer, peerC)
			}
			f.expectCodes(prepareRescue(peerA, peerB, aborted, 0), protocol.CodeNotHolder)
		})
	}
}

func TestAdmittedFormerCopyIsRescuedOnlyFromFormatTolerance(t *testing.T) {
	for format, expectedCode := range map[protocol.FormatVersion]protocol.Code{protocol.FormatVersioned: protocol.CodeNotHolder, protocol.FormatTolerance: protocol.CodeOK} {
		f, id := newStripedFixture(t), getObjectID(slotNames[0])
		former := f.getRecord(id)
		f.markLost(0)
		f.runDerivation(protocol.StripePlan{ID: 1, RebuiltSlots: 1})
		f.RaiseFormat(format)
		prepareRescue := func(sender protocol.PeerID, admittedIndexes ...int) *protocol.Prepared {
			command := &protocol.PrepareHandoff{Receiver: peerC, Copies: []protocol.CopyRef{former.Label.GetRef()}, IsRescue: true, AbortedIndexes: admittedIndexes}
			return f.applyCommand(sender, command).(*protocol.Prepared)
		}
		f.expectCodes(prepareRescue(former.GetHolder()), protocol.CodeNotHolder)
		f.expectCodes(prepareRescue(peerB, 0), protocol.CodeNotHolder)
		rescue := prepareRescue(former.GetHolder(), 0)
		if f.expectCodes(rescue, expectedCode); expectedCode == protocol.CodeOK {
			f.applyCommand(peerC, &protocol.Commit{Transfer: rescue.Transfer, IsVerified: true})
			rescued := f.getRecord(id)
			expectEqual(t, "holder", rescued.GetHolder(), peerC)
			expectEqual(t, "rebuilt count of the replaced holder", f.getHolderLoad(encoder).RebuiltCount, 1)
		}
	}
}
