package ledger

import (
	"testing"

	"custody/internal/protocol"
)

// The lost entries may have moved the rows off their encoder, after which the members were reported as protected.
func TestRecoveredStripeKeepsItsMarginAlthoughItIsNotEstablished(t *testing.T) {
	f := newFixture(t)
	f.RaiseFormat(protocol.FormatTolerance)
	f.storeMembers(8)
	f.runDerivation(f.planStripe(1, 8))
	f.expectCodes(f.cloneFixture().deleteObject(slotNames[0]), protocol.CodeOK)
	shards := f.listShards()
	f.beginGeneration()
	f.adoptShards(shards, protocol.CodeOK)
	f.openGroup()
	f.expectCodes(f.deleteObject(slotNames[0]), protocol.CodeOverloaded)
}
