package ledger

import (
	"time"

	"custody/internal/protocol"
)

// GetStatus summarizes the ledger. An object is overdue once it has had one holder for longer than maxHoldDuration.
func (l *Ledger) GetStatus(query *protocol.GetGroupStatus, now protocol.Timestamp, maxHoldDuration time.Duration) *protocol.GroupStatus {
	status := &protocol.GroupStatus{
		HandoffCount: l.handoffCount, HandoffByteCount: l.handoffByteCount,
		PendingTransferCount: int64(len(l.transfers)), UnconfirmedWipeCount: int64(len(l.wipes)),
		Time: now, Recovering: l.recovery.isActive,
	}
	var total protocol.HolderLoad
	holderIndexes := map[protocol.PeerID]int{}
	for record := range l.IterateRecords() {
		isOverdue := now.Sub(record.HeldSince) > maxHoldDuration
		addRecordLoad(&total, record, isOverdue)
		if status.OldestHeldSince == 0 || record.HeldSince < status.OldestHeldSince {
			status.OldestHeldSince = record.HeldSince
		}
		if len(record.Name) == 0 {
			status.NamelessCount++
		}
		if !query.IncludeHolders {
			continue
		}
		index, found := holderIndexes[record.GetHolder()]
		if !found {
			index, holderIndexes[record.GetHolder()] = len(status.Holders), len(status.Holders)
			status.Holders = append(status.Holders, protocol.HolderLoad{Holder: record.GetHolder()})
		}
		addRecordLoad(&status.Holders[index], record, isOverdue)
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

func addRecordLoad(load *protocol.HolderLoad, record *protocol.Record, isOverdue bool) {
	load.ObjectCount++
	load.ByteCount += record.Label.Size
	if isOverdue {
		load.OverdueCount++
	}
	if record.Damage != protocol.CodeOK {
		load.DamagedCount++
	}
}
