package ledger

import (
	"fmt"
	"testing"

	"custody/internal/core/ledger/outcomes"
	"custody/internal/core/ledger/transfers"
	"custody/internal/protocol"
	"custody/test/testassert"
)

// displaceOutcomes makes the ledger discard every outcome and key that it has.
func (f *fixture) displaceOutcomes() {
	for range outcomes.MaxCount + 1 {
		store := f.newStore(peerA, "other")
		store.Items[0].Key = store.Token.Request
		applyNext(f.Ledger, peerA, newCommit(applyNext(f.Ledger, writer, store).(*protocol.Prepared).Transfer, "other"))
	}
}

// retryStore applies the next attempt of command, as a leader proposes it.
func (f *fixture) retryStore(command *protocol.PrepareStore) protocol.Message {
	command.Attempt.Number++
	proposed := *command
	proposed.Token = f.RenewToken(command.Token)
	return f.applyCommand(writer, &proposed)
}

func TestRetryAfterDiscardedOutcomesIsAcceptedOnlyIfNothingWasApplied(t *testing.T) {
	f := newFixture(t)
	running, aborted, committed := f.newKeyedStore(peerA, "a"), f.newKeyedStore(peerA, "b"), f.newStore(peerA, "c")
	runningBesideKey, abortedBesideKey := f.newKeyedStore(peerA, "d", "e"), f.newKeyedStore(peerA, "f", "g")
	f.prepareStore(running)
	f.prepareStore(runningBesideKey)
	abortedTransfers := []protocol.TransferID{f.prepareStore(aborted), f.prepareStore(abortedBesideKey)}
	f.applyCommand(peerA, &protocol.Abort{Transfer: f.prepareStore(committed)})
	f.commitObjects(peerA, f.retryStore(committed).(*protocol.Prepared).Transfer, "c")
	f.commitObjects(peerB, f.prepareStore(f.newKeyedStore(peerB, "d", "f")), "d", "f")
	f.displaceOutcomes()
	for _, transfer := range abortedTransfers {
		f.applyCommand(peerA, &protocol.Abort{Transfer: transfer})
	}
	for _, unapplied := range []*protocol.PrepareStore{running, aborted} {
		f.expectCodes(f.retryStore(unapplied), protocol.CodeOK)
	}
	for _, applied := range []*protocol.PrepareStore{committed, runningBesideKey, abortedBesideKey} {
		f.expectCodes(f.retryStore(applied), protocol.CodeOutcomeUnknown)
	}
}

func (f *fixture) abortStore(store *protocol.PrepareStore) *protocol.PrepareStore {
	applyNext(f.Ledger, peerA, &protocol.Abort{Transfer: applyNext(f.Ledger, writer, store).(*protocol.Prepared).Transfer})
	return store
}

func TestLateRetryOfAnAbortedStoreIsAcceptedOnlyIfNothingWasApplied(t *testing.T) {
	f := newFixture(t)
	plain, keyed := f.abortStore(f.newStore(peerA, "a")), f.abortStore(f.newKeyedStore(peerA, "b"))
	abortedTwice, committed := f.abortStore(f.newStore(peerA, "c")), f.abortStore(f.newStore(peerA, "d"))
	besideKey := f.abortStore(f.newKeyedStore(peerA, "e", "f"))
	f.applyCommand(peerA, &protocol.Abort{Transfer: f.retryStore(abortedTwice).(*protocol.Prepared).Transfer})
	f.commitObjects(peerA, f.retryStore(committed).(*protocol.Prepared).Transfer, "d")
	f.commitObjects(peerB, f.prepareStore(f.newKeyedStore(peerB, "f")), "f")
	f.displaceOutcomes()
	for _, unapplied := range []*protocol.PrepareStore{plain, keyed, abortedTwice} {
		f.expectCodes(f.retryStore(unapplied), protocol.CodeOK)
	}
	for _, applied := range []*protocol.PrepareStore{committed, besideKey} {
		f.expectCodes(f.retryStore(applied), protocol.CodeOutcomeUnknown)
	}
}

func TestKnownIssueLateRetryOfAnInterruptedStoreStaysUnresolved(t *testing.T) {
	f := newFixture(t)
	store := f.abortStore(f.newStore(peerA, "a"))
	for range transfers.MaxAbortedIDCount {
		f.abortStore(f.newStore(peerA, "other"))
	}
	f.displaceOutcomes()
	var violation error
	if refusal, isRefusal := f.retryStore(store).(*protocol.Error); isRefusal && refusal.Code == protocol.CodeOutcomeUnknown {
		violation = fmt.Errorf("the retry of an aborted store fails: %w", refusal)
	}
	testassert.ExpectKnownIssue(t, violation)
}
