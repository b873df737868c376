package protocol

import "testing"

func TestParityIDHasItsGroupStripeAndSlot(t *testing.T) {
	for _, groupCount := range []int{1, 3, 1000, 1024, MaxGroupCount - 1, MaxGroupCount} {
		for group := range GroupID(groupCount) {
			for stripe, slot := range map[StripeID]Slot{1: SlotCount - 1, MaxStripeID: 0} {
				id := NewParityID(group, groupCount, stripe, slot)
				if !id.IsParity() || id.GetGroup(groupCount) != group || id.GetStripe() != stripe || id.GetSlot() != slot {
					t.Fatalf("ID %s does not have group %d of %d, stripe %s and slot %d", id, group, groupCount, stripe, slot)
				}
			}
		}
	}
	if id := (ObjectID{2: 1}); id.IsParity() {
		t.Errorf("ID %s has kind %s, expected %s", id, id.GetKind(), KindDocument)
	}
}
