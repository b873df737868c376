package ledger

import (
	"fmt"
	"slices"
	"testing"

	"custody/internal/core/ledger/outcomes"
	"custody/internal/protocol"
)

// newKeyedStore returns a new request in which the key of each item depends only on its name.
func (f *fixture) newKeyedStore(receiver protocol.PeerID, names ...string) *protocol.PrepareStore {
	command := f.newStore(receiver, names...)
	for index := range command.Items {
		command.Items[index].Key = protocol.RequestID(command.Items[index].Object)
	}
	return command
}

func TestKeyAppliesOnceAcrossRequests(t *testing.T) {
	f := newFixture(t)
	first := f.prepareStore(f.newKeyedStore(peerA, "a", "b"))
	f.expectCodes(f.commitObjects(peerA, first, "a"), protocol.CodeOK, protocol.CodeCorrupt)
	latest := f.storeObjects(peerC, "a")

	retry := f.newKeyedStore(peerB, "b", "a")
	retry.Items[1].Precondition.Condition = protocol.ConditionVersion
	prepared := f.applyCommand(writer, retry).(*protocol.Prepared)
	outcome := f.commitObjects(peerB, prepared.Transfer, "b", "a").(*protocol.Outcome)
	f.expectCodes(prepared, protocol.CodeOK, protocol.CodeAlreadyApplied)
	f.expectCodes(outcome, protocol.CodeOK, protocol.CodeAlreadyApplied)
	expected := []protocol.Version{0, protocol.Version(first)}
	if !slices.Equal(prepared.EarlierVersions, expected) || !slices.Equal(outcome.EarlierVersions, expected) {
		t.Errorf("earlier versions are %v and %v, expected %v", prepared.EarlierVersions, outcome.EarlierVersions, expected)
	}
	f.expectCopyStatus("a", latest, latest, current)
}

func TestKeyCancelsItsPendingItemOnly(t *testing.T) {
	f := newFixture(t)
	abandoned := f.prepareStore(f.newKeyedStore(peerA, "a", "b"))
	retry := f.prepareStore(f.newKeyedStore(peerB, "a"))
	f.expectCodes(f.commitObjects(peerA, abandoned, "a", "b"), protocol.CodeSuperseded, protocol.CodeOK)
	f.expectCopyStatus("a", abandoned, abandoned, obsolete)
	f.expectCodes(f.commitObjects(peerB, retry, "a"), protocol.CodeOK)
}

func TestRequestOlderThanDiscardedKeyHasUnknownOutcomeUnlessPending(t *testing.T) {
	f := newFixture(t)
	delayed, stalled := f.newKeyedStore(peerB, "a"), f.newKeyedStore(peerB, "b")
	f.prepareStore(stalled)
	f.commitObjects(peerA, f.prepareStore(f.newKeyedStore(peerA, "a")), "a")
	names := make([]string, protocol.MaxBatchCount)
	for batchIndex := range outcomes.MaxCount / len(names) {
		f.expectCodes(f.applyCommand(writer, delayed), protocol.CodeAlreadyApplied)
		for index := range names {
			names[index] = fmt.Sprint(batchIndex, index)
		}
		f.commitObjects(peerA, f.prepareStore(f.newKeyedStore(peerA, names...)), names...)
	}
	f.expectCodes(f.applyCommand(writer, delayed), protocol.CodeOutcomeUnknown)
	stalled.Attempt.Number++
	f.expectCodes(f.applyCommand(writer, stalled), protocol.CodeOK)
}

func TestRepeatedKeyIsInvalid(t *testing.T) {
	command := newFixture(t).newKeyedStore(peerA, "a", "b")
	command.Items[1].Key = command.Items[0].Key
	if err := Validate(protocol.Caller{ID: writer}, command, func(protocol.ObjectID) bool { return true }); err == nil {
		t.Error("a store with one key in two items is valid, expected code invalid")
	}
}

func TestUndecidedKeyFailsOnlyItsOwnItem(t *testing.T) {
	f := newFixture(t)
	f.prepareStore(f.newKeyedStore(peerA, "a"))
	f.beginGeneration()
	f.openGroup()
	prepared := f.applyCommand(writer, f.newKeyedStore(peerB, "a", "b"))
	f.expectCodes(prepared, protocol.CodeOutcomeUnknown, protocol.CodeOK)
	f.expectCodes(f.commitObjects(peerB, prepared.(*protocol.Prepared).Transfer, "a", "b"), protocol.CodeOutcomeUnknown, protocol.CodeOK)
}
