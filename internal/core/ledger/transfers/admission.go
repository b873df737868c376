package transfers

// A transfer may stay pending for minutes, and every snapshot includes it. A ledger therefore refuses more than MaxCount.
// To leave headroom for the more urgent kinds, its leader proposes stores only up to maxStoreCount,
// and any transfer but an evacuation only up to maxOrdinaryCount. Neither of these two limits is part of a command's effect.
const (
	MaxCount         = 1024
	maxStoreCount    = MaxCount * 3 / 4
	maxOrdinaryCount = MaxCount * 7 / 8
)

// GetFreeTransferCount returns how many further transfers may become pending outside an evacuation. It may be negative.
func (t *Table) GetFreeTransferCount() int { return maxOrdinaryCount - len(t.pending) }

// GetFreeStoreCount is GetFreeTransferCount for a store.
func (t *Table) GetFreeStoreCount() int {
	freeCount := maxStoreCount
	for _, pending := range t.pending {
		if pending.IsStore() {
			freeCount--
		}
	}
	return min(freeCount, t.GetFreeTransferCount())
}
