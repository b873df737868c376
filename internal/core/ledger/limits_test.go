package ledger

import (
	"testing"

	"custody/internal/protocol"
)

// The limits decide the results of stored entries, so these tests state them as numbers, which no release may change.

func TestGroupRetainsExactly4096Outcomes(t *testing.T) {
	f := newFixture(t)
	first := &protocol.Delete{Token: f.newToken()}
	f.applyCommand(writer, first)
	for range 4095 {
		f.applyWithoutRestore(&protocol.Delete{Token: f.newToken()})
	}
	f.expectCodes(f.applyCommand(writer, first), protocol.CodeNotFound)
	f.deleteObject("absent")
	f.expectCodes(f.applyCommand(writer, first), protocol.CodeOutcomeUnknown)
}

func TestGroupAdmitsExactly1024PendingTransfers(t *testing.T) {
	f := newFixture(t)
	for range 1024 {
		f.expectCodes(f.applyWithoutRestore(f.newStore(peerA, "a")), protocol.CodeOK)
	}
	f.expectCodes(f.applyWithoutRestore(f.newStore(peerA, "a")), protocol.CodeOverloaded)
}

func (f *fixture) applyWithoutRestore(command protocol.Command) protocol.Message {
	return f.Apply(f.GetApplied().GetIndex()+1, &protocol.LogEntry{Caller: protocol.Caller{ID: writer}, Command: protocol.Operation{Message: command}})
}
