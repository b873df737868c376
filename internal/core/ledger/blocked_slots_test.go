package ledger

import (
	"testing"

	"custody/internal/protocol"
)

// A follower never takes the blocked slots.
func TestBlockedSlotsEndWithTheirStripe(t *testing.T) {
	f := newStripedFixture(t)
	f.markMissing(7, 8, 9, 10, 11, 12)
	f.expectCodes(f.deleteObject(slotNames[0]), protocol.CodeOverloaded)
	f.applyCommand(writer, &protocol.RemoveParity{Stripes: []protocol.StripeID{1}, IsParityOff: true})
	expectEqual(t, "stripes with blocked slots", len(f.stripes.TakeBlockedSlots()), 0)
}
