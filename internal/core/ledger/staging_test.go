package ledger

import (
	"errors"
	"slices"
	"testing"

	"custody/internal/core/ledger/stripes"
	"custody/internal/protocol"
	"custody/test/testassert"
)

const stagedStripe protocol.StripeID = 2

// prepareProtectedStore prepares a store of the document of slot on peerA, which requires protection.
func (f *fixture) prepareProtectedStore(slot protocol.Slot, isRepeatable bool) protocol.TransferID {
	command := f.newStore(peerA, slotNames[slot])
	command.RequiresProtection, command.Items[0].IsRepeatable = true, isRepeatable
	return f.prepareStore(command)
}

func (f *fixture) stageStore(slot protocol.Slot) protocol.TransferID {
	transfer := f.prepareProtectedStore(slot, false)
	f.applyCommand(witnessPeer, &protocol.Stage{Transfer: transfer, Indexes: []int{0}})
	return transfer
}

// planStagedStripe takes the stores of the first slots, in order.
func planStagedStripe(id protocol.StripeID, stores ...protocol.TransferID) protocol.StripePlan {
	plan := protocol.StripePlan{ID: id}
	for slot := range protocol.Slot(protocol.MinColumnCount + protocol.SpareShardCount) {
		planned := protocol.ColumnPlan{Slot: slot, Key: getMemberKey(id, slot)}
		if int(slot) < len(stores) {
			planned.Object, planned.Version = getObjectID(slotNames[slot]), protocol.Version(stores[slot])
		} else {
			plan.ParitySlots.AddSlot(slot)
		}
		if slot < protocol.MinColumnCount {
			plan.Columns = append(plan.Columns, planned)
		}
	}
	return plan
}

func (f *fixture) commitStagedStore(store protocol.TransferID, slot protocol.Slot, expected protocol.Code) {
	f.t.Helper()
	f.expectCodes(f.commitObjects(peerA, store, slotNames[slot]), expected)
}

func (f *fixture) expectProtectedVersion(slot protocol.Slot, expected protocol.Version) {
	f.t.Helper()
	expectEqual(f.t, "version", f.expectLookup(slotNames[slot], protocol.CodeOK).Label.Version, expected)
	f.expectProtection(slot, protocol.ProtectionComplete)
}

func (f *fixture) countUnstripedVersions() int {
	return len(slices.Collect(stripes.GetStaging(f.stripes).IterateUnstriped()))
}

func TestStagedVersionReplacesThePreviousOneOnlyWithItsParity(t *testing.T) {
	f := newTolerantFixture(t, 1)
	previous := f.getMember(0).Label.Version
	store := f.stageStore(0)
	expectEqual(t, "number of unstriped versions", f.countUnstripedVersions(), 1)
	f.runDerivation(planStagedStripe(stagedStripe, store))
	expectEqual(t, "number of unstriped versions", f.countUnstripedVersions(), 0)
	f.expectProtectedVersion(0, previous)
	expectEqual(t, "unprotected count", f.getParityStatus().Parity.UnprotectedCount, 0)
	f.applyCommand(witnessPeer, &protocol.RemoveParity{Stripes: []protocol.StripeID{stagedStripe}})

	f.commitStagedStore(store, 0, protocol.CodeOK)
	f.expectProtectedVersion(0, protocol.Version(store))
	expectEqual(t, "presence of the new key", f.hasKey(stagedStripe, 0), true)
	expectEqual(t, "presence of the previous key", f.hasKey(1, 0), false)
	expectEqual(t, "unstriped count", f.stripes.GetUnstripedCount(), 0)
}

func TestCommitRefusesAVersionThatOnePeerCouldTakeAlong(t *testing.T) {
	for name, prepareCommit := range map[string]func(*fixture) protocol.TransferID{
		"not staged":                     func(f *fixture) protocol.TransferID { return f.prepareProtectedStore(0, false) },
		"repeatable, but not a new name": func(f *fixture) protocol.TransferID { return f.prepareProtectedStore(0, true) },
		"in no stripe":                   func(f *fixture) protocol.TransferID { return f.stageStore(0) },
		"not encoded": func(f *fixture) protocol.TransferID {
			store := f.stageStore(0)
			f.expectCodes(f.prepareDerivation(planStagedStripe(stagedStripe, store)), protocol.CodeOK)
			return store
		},
		"missing encoder": func(f *fixture) protocol.TransferID {
			store := f.stageStore(0)
			f.runDerivation(planStagedStripe(stagedStripe, store))
			f.applyCommand(witnessPeer, &protocol.MarkHolders{Missing: []protocol.PeerID{encoder}})
			return store
		},
		"rows on the receiver": func(f *fixture) protocol.TransferID {
			store := f.stageStore(0)
			f.runDerivation(planStagedStripe(stagedStripe, store))
			f.moveRows(stagedStripe, peerA, 1, 2, 3, 4, 5, 6, 7, 8)
			return store
		},
		"rows on their way to the receiver": func(f *fixture) protocol.TransferID {
			store := f.stageStore(0)
			f.runDerivation(planStagedStripe(stagedStripe, store))
			for slot := range protocol.Slot(8) {
				f.prepareMove(getRowID(stagedStripe, slot+1), peerA)
			}
			return store
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTolerantFixture(t, 1)
			previous := f.getMember(0).Label.Version
			store := prepareCommit(f)
			expectEqual(t, "number of unprotected items", len(slices.Collect(IterateUnprotectedItems(f.Ledger, f.transfers.FindTransfer(store), nil))), 1)
			f.commitStagedStore(store, 0, protocol.CodeSuperseded)
			f.expectProtectedVersion(0, previous)
			f.expectCopyStatus(slotNames[0], store, store, obsolete)
			expectEqual(t, "presence of the refused version's key", f.hasKey(stagedStripe, 0), false)
		})
	}
}

func TestOnlyARepeatableNewNameCommitsWithoutParity(t *testing.T) {
	f := newTolerantFixture(t, 1)
	f.commitStagedStore(f.prepareProtectedStore(9, false), 9, protocol.CodeSuperseded)

	command := f.newStore(peerA, slotNames[9])
	command.RequiresProtection, command.Items[0].IsRepeatable = true, true
	entry := &protocol.LogEntry{Caller: protocol.Caller{ID: writer, Role: protocol.RoleDepositor}, Command: protocol.Operation{Message: command}}
	f.commitStagedStore(f.Apply(f.GetApplied().GetIndex()+1, entry).(*protocol.Prepared).Transfer, 9, protocol.CodeSuperseded)

	f.commitStagedStore(f.prepareProtectedStore(9, true), 9, protocol.CodeOK)
}

func TestEveryEndOfAStagedVersionButItsCommitErasesItsKey(t *testing.T) {
	for name, endStore := range map[string]func(*fixture, protocol.TransferID){
		"abort": func(f *fixture, store protocol.TransferID) { f.applyCommand(peerA, &protocol.Abort{Transfer: store}) },
		"retry": func(f *fixture, store protocol.TransferID) {
			command := f.newStore(peerB, slotNames[0])
			command.Token.Request, command.Attempt.Number = f.transfers.FindTransfer(store).Request, 2
			f.prepareStore(command)
		},
		"later version": func(f *fixture, store protocol.TransferID) {
			f.storeObjects(peerB, slotNames[0])
			f.commitStagedStore(store, 0, protocol.CodeSuperseded)
		},
		"delete of a later version": func(f *fixture, _ protocol.TransferID) {
			f.storeObjects(peerB, slotNames[0])
			f.expectCodes(f.deleteObject(slotNames[0]), protocol.CodeOK)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.RaiseFormat(protocol.FormatTolerance)
			ended, other := f.stageStore(0), f.stageStore(1)
			f.runDerivation(planStagedStripe(stagedStripe, ended, other))
			endStore(f, ended)
			expectEqual(t, "presence of the key", f.hasKey(stagedStripe, 0), false)
			expectEqual(t, "last erasure", f.GetLastErasure(), f.GetApplied())
			expectEqual(t, "need for a replacement", f.stripes.FindStripe(stagedStripe).FirstDeleteAt != 0, true)
			f.commitStagedStore(other, 1, protocol.CodeOK)
			f.expectProtectedVersion(1, protocol.Version(other))
		})
	}
}

func TestAbortDuringTheEncodingFreesTheOtherVersions(t *testing.T) {
	f := newFixture(t)
	f.RaiseFormat(protocol.FormatTolerance)
	aborted, other := f.stageStore(0), f.stageStore(1)
	derivation := f.prepareDerivation(planStagedStripe(stagedStripe, aborted, other)).Transfer
	f.expectCodes(f.prepareDerivation(planStagedStripe(3, aborted)), protocol.CodeSuperseded)
	f.applyCommand(peerA, &protocol.Abort{Transfer: aborted})
	expectEqual(t, "pending derivation", f.IsPending(derivation), false)
	expectEqual(t, "stripe count", f.stripes.GetStripeCount(), 0)
	expectEqual(t, "number of unstriped versions", f.countUnstripedVersions(), 1)
	f.expectCodes(f.prepareDerivation(planStagedStripe(3, aborted)), protocol.CodeSuperseded)
}

func TestOnlyTheEncoderLearnsOfAStagedVersion(t *testing.T) {
	f := newFixture(t)
	f.RaiseFormat(protocol.FormatTolerance)
	committed, staged := f.stageStore(0), f.stageStore(1)
	derivation := f.prepareDerivation(planStagedStripe(stagedStripe, committed, staged)).Transfer
	getGrant := func(requester protocol.Caller) protocol.ColumnGrant {
		columns := []protocol.ColumnRef{{Stripe: stagedStripe, Object: getObjectID(slotNames[1])}}
		grants, _ := f.ConfirmColumns(peerA, &protocol.ConfirmColumns{Requester: requester, Transfer: derivation, Columns: columns})
		return grants.Grants[0]
	}
	expectEqual(t, "key of the encoder's grant", getGrant(protocol.Caller{ID: encoder, Role: protocol.RolePeer}).Key, getMemberKey(stagedStripe, 1))
	f.applyCommand(encoder, f.newDerivationCommit(derivation))
	f.commitStagedStore(committed, 0, protocol.CodeOK)
	expectEqual(t, "code of a client's grant", getGrant(protocol.Caller{ID: writer, Role: protocol.RoleAdministrator}).Code, protocol.CodeNotFound)
	expectEqual(t, "number of shards that a reader learns of", len(f.stripes.ListLayouts(getObjectID(slotNames[0]))[0].Shards), 11)
	f.expectLookup(slotNames[1], protocol.CodeNotFound)
}

func TestRecoveryKeepsTheStripeOfAVersionWhoseCommitIsUnconfirmed(t *testing.T) {
	for _, hasCommit := range []bool{false, true} {
		f := newTolerantFixture(t, 1)
		store := f.stageStore(0)
		f.runDerivation(planStagedStripe(stagedStripe, store))
		var log UnconfirmedLog
		if hasCommit {
			log.Entries = []protocol.LogEntry{{Caller: protocol.Caller{ID: peerA}, Command: protocol.Operation{Message: newCommit(store, slotNames[0])}}}
		}
		f.BeginGeneration(protocol.GroupConfig{Position: protocol.NewPosition(1, 1)}, 0, log)
		expectEqual(t, "presence of the new key", f.hasKey(stagedStripe, 0), hasCommit)
		expectEqual(t, "presence of the previous key", f.hasKey(1, 0), !hasCommit)
		f.openGroup()
		if status := f.CheckCopies([]protocol.CopyRef{{Object: getObjectID(slotNames[0]), Transfer: store, Version: protocol.Version(store)}}).CopyStatuses[0]; status == obsolete {
			t.Errorf("the staged copy is obsolete with hasCommit %t, expected it to stay, because the lost majority may have committed it", hasCommit)
		}
	}
}

// The lost majority may have committed the staged version, so a recovery must serve it. A kept version is in no stripe.
func TestKnownIssueRecoveryTradesAProtectedVersionForAStagedOne(t *testing.T) {
	f := newTolerantFixture(t, 1)
	store, id := f.stageStore(0), getObjectID(slotNames[0])
	f.beginGeneration()
	expectEqual(t, "presence of the previous key", f.hasKey(1, 0), true)
	f.adoptLabel(peerA, newLabel(slotNames[0], store, store))
	var violation error
	if f.records.FindObject(id).Stripe == 0 && !f.hasKey(1, 0) {
		violation = errors.New("neither version of the document has a stripe")
	}
	testassert.ExpectKnownIssue(t, violation)
}
