package ledger

import "custody/internal/protocol"

// A transfer may stay pending for minutes. The leader therefore proposes stores only up to maxPendingStoreCount,
// and any transfer but an evacuation only up to maxOrdinaryTransferCount. Neither limit is part of Apply.
const (
	maxPendingStoreCount     = maxPendingTransferCount * 3 / 4
	maxOrdinaryTransferCount = maxPendingTransferCount * 7 / 8
)

// GetFreeTransferCount returns how many further transfers may become pending outside an evacuation. It may be negative.
func (l *Ledger) GetFreeTransferCount() int { return maxOrdinaryTransferCount - len(l.transfers) }

// GetFreeStoreCount is GetFreeTransferCount for a store. A request that is pending or has ended needs no further transfer, and has no limit.
func (l *Ledger) GetFreeStoreCount(token protocol.WriteToken) int {
	if l.outcomes.findReply(token) != nil || l.findStore(token.Request) != nil {
		return maxPendingTransferCount
	}
	freeCount := maxPendingStoreCount
	for _, pending := range l.transfers {
		if pending.isStore() {
			freeCount--
		}
	}
	return min(freeCount, l.GetFreeTransferCount())
}
