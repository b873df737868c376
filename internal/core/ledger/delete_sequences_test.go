package ledger

import (
	"testing"

	"custody/internal/core/ledger/outcomes"
	"custody/internal/protocol"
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
