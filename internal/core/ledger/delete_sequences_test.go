package ledger

import (
	"errors"
	"fmt"
	"testing"

	"custody/internal/core/ledger/outcomes"
	"custody/internal/protocol"
	"custody/test/testassert"
)

func TestKeyedDeleteIsFoundAfterItsFirstFailureIsDiscarded(t *testing.T) {
	f, first := newFixture(t), protocol.RequestID{14: 0xff}
	storeObject := func(name string) {
		command := f.newStore(peerA, name)
		applyNext(f.Ledger, peerA, newCommit(applyNext(f.Ledger, writer, command).(*protocol.Prepared).Transfer, name))
	}
	object := f.newStore(peerA, "a").Items[0].Object
	newDelete := func(request protocol.RequestID) *protocol.Delete {
		return &protocol.Delete{Token: protocol.WriteToken{Request: request, Since: f.GetApplied()}, Object: object, FirstRequest: first}
	}
	f.expectCodes(f.applyCommand(writer, newDelete(first)), protocol.CodeNotFound)
	for range outcomes.MaxCount - 2 {
		storeObject("a")
	}
	f.expectCodes(f.applyCommand(writer, newDelete(first.DeriveNext())), protocol.CodeOK)
	storeObject("a")
	for _, request := range []protocol.RequestID{first, first.DeriveNext().DeriveNext()} {
		f.expectCodes(f.FindKeyedDelete(newDelete(request)), protocol.CodeOK)
	}
	if first[1]++; f.FindKeyedDelete(newDelete(first)) != nil {
		t.Error("an unused key has an outcome")
	}
}

// A leader of 71a83a0 proposes each delete without FindKeyedDelete, and its reply lacks Outcome.IsRepeated.
func TestKnownIssueEarlierLeaderMissesTheSuccessOfAKeyedDelete(t *testing.T) {
	f, first := newFixture(t), protocol.RequestID{14: 0xff}
	object := f.newStore(peerA, "a").Items[0].Object
	storeObject := func() {
		applyNext(f.Ledger, peerA, newCommit(applyNext(f.Ledger, writer, f.newStore(peerA, "a")).(*protocol.Prepared).Transfer, "a"))
	}
	deleteObject := func(request protocol.RequestID) *protocol.Outcome {
		command := &protocol.Delete{Token: protocol.WriteToken{Request: request, Since: f.GetApplied()}, Object: object}
		return f.applyCommand(writer, command).(*protocol.Outcome)
	}
	f.expectCodes(deleteObject(first), protocol.CodeNotFound)
	for range outcomes.MaxCount - 2 {
		storeObject()
	}
	f.expectCodes(deleteObject(first.DeriveNext()), protocol.CodeOK)
	var replayViolation, repetitionViolation error
	if code := deleteObject(first).Codes[0]; code != protocol.CodeOK {
		replayViolation = fmt.Errorf("a repetition of the applied key returned %s, expected ok", code)
	}
	storeObject()
	if deleteObject(first); f.records.FindObject(object) == nil {
		repetitionViolation = errors.New("the key deleted a second version, one write after its success")
	}
	testassert.ExpectKnownIssue(t, replayViolation)
	testassert.ExpectKnownIssue(t, repetitionViolation)
}
