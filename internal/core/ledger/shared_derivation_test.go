package ledger

import (
	"testing"

	"custody/internal/protocol"
)

// The guard of the second stripe meets a record that the same entry has just attached to its transfer, which is not pending yet.
func TestOneDerivationRepairsTwoStripesOfOneMember(t *testing.T) {
	f := newTolerantFixture(t, 2)
	f.establishStripe(2)
	f.markLost(0)
	f.markMissing(8)
	prepared := f.prepareDerivation(protocol.StripePlan{ID: 2, RebuiltSlots: 1}, protocol.StripePlan{ID: 1, ParitySlots: 1 << 8})
	f.expectCodes(prepared, protocol.CodeOK, protocol.CodeOK)
	f.expectCodes(f.applyCommand(encoder, f.newDerivationCommit(prepared.Transfer)), protocol.CodeOK, protocol.CodeOK)
}
