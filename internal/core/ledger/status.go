package ledger

import (
	"time"

	"custody/internal/protocol"
)

// GetStatus summarizes the ledger without reading its records.
// An object is overdue once it has had one holder for longer than maxHoldDuration.
func (l *Ledger) GetStatus(query *protocol.GetGroupStatus, now protocol.Timestamp, maxHoldDuration time.Duration) *protocol.GroupStatus {
	status := &protocol.GroupStatus{
		HandoffCount: l.handoffCount, HandoffByteCount: l.handoffByteCount,
		PendingTransferCount: int64(len(l.transfers)), UnconfirmedWipeCount: int64(len(l.wipes)),
		NamelessCount: int64(l.index.Len() - l.namedCount), Time: now, Recovering: l.recovery.isActive, KeepsVersions: l.KeepsVersions(), Format: l.format,
	}
	holderIndexes := map[protocol.PeerID]int{}
	getLoad := func(holder protocol.PeerID) *protocol.HolderLoad {
		if _, found := holderIndexes[holder]; !found {
			holderIndexes[holder] = len(status.Holders)
			status.Holders = append(status.Holders, protocol.HolderLoad{Holder: holder})
		}
		return &status.Holders[holderIndexes[holder]]
	}
	var total protocol.HolderLoad
	for shared := range l.histories.iterateHistories() {
		heldSince := min(shared.heldSince, now-protocol.Timestamp(l.getMeasuredHoldDuration(shared).Milliseconds()))
		isOverdue := now.Sub(heldSince) > maxHoldDuration
		addHistoryLoad(&total, shared, isOverdue)
		if status.OldestHeldSince == 0 || heldSince < status.OldestHeldSince {
			status.OldestHeldSince = heldSince
		}
		if query.IncludeHolders {
			addHistoryLoad(getLoad(shared.getHolder()), shared, isOverdue)
		}
	}
	if query.IncludeHolders {
		for _, kept := range l.ListKeptRecords() {
			getLoad(kept.GetHolder()) // Witnesses retain and report the domain of each peer in status.Holders.
			status.KeptHolders = append(status.KeptHolders, kept.GetHolder())
		}
	}
	status.ObjectCount, status.ByteCount = total.ObjectCount, total.ByteCount
	status.OverdueCount, status.DamagedCount = total.OverdueCount, total.DamagedCount
	if query.IncludeTransfers {
		for _, pending := range l.transfers {
			status.Transfers = append(status.Transfers, protocol.TransferStatus{
				ID: pending.ID, Sender: pending.Sender, Receiver: pending.Receiver,
				IsStore: pending.isStore(), ObjectCount: len(pending.Objects), PreparedAt: pending.PreparedAt,
			})
		}
	}
	return status
}

func addHistoryLoad(load *protocol.HolderLoad, shared *sharedHistory, isOverdue bool) {
	load.ObjectCount += int64(shared.objectCount)
	load.ByteCount += shared.byteCount
	load.DamagedCount += int64(shared.damagedCount)
	if isOverdue {
		load.OverdueCount += int64(shared.objectCount)
	}
	if isOverdue && shared.epochs[0].CommittedAt == shared.heldSince {
		load.UnchangedOverdueCount += int64(shared.objectCount - shared.damagedCount)
	}
}
