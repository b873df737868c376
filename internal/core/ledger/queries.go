package ledger

import (
	"iter"
	"time"

	"custody/internal/core/ledger/records"
	"custody/internal/core/ledger/transfers"
	"custody/internal/protocol"
)

// GetRecord returns a copy of an object's record, or an error with CodeNotFound or CodeUnrecovered.
func (l *Ledger) GetRecord(id protocol.ObjectID) (protocol.Record, *protocol.Error) {
	found := l.records.FindObject(id)
	if err := l.recovery.CheckRead(id, found); err != nil {
		return protocol.Record{}, err
	}
	if l.isDisputed(id, found) {
		return protocol.Record{}, protocol.NewError(protocol.CodeUnrecovered,
			"group %d has no record of object %s, but peer %s reports a copy, so its witnesses may have been restored: the administrator must run 'custody status'",
			l.route.Group, id, l.disputes.FindHolder(id))
	}
	if found == nil || l.uploads.IsReleased(id) {
		return protocol.Record{}, protocol.NewError(protocol.CodeNotFound, "object %s does not exist", id)
	}
	return l.records.BuildRecord(found), nil
}

// GetProtectedRecord is GetRecord with IsProtected and IsDecodable, which no ordinary read needs.
func (l *Ledger) GetProtectedRecord(id protocol.ObjectID) (protocol.Record, *protocol.Error) {
	record, err := l.GetRecord(id)
	if err == nil {
		l.uploads.DescribeProtection(l.records.FindObject(id), &record, nil)
	}
	return record, err
}

func (l *Ledger) newClosedError() *protocol.Error {
	return protocol.NewError(protocol.CodeUnrecovered, "group %d is being rebuilt, and waits for peers that may have newer versions", l.route.Group)
}

// ConfirmColumns answers a request of holder. The requester must be a client, or the encoder of query.Transfer.
func (l *Ledger) ConfirmColumns(holder protocol.PeerID, query *protocol.ConfirmColumns) (*protocol.ColumnGrants, *protocol.Error) {
	if l.recovery.IsClosed() && query.Requester.Role != protocol.RolePeer {
		return nil, l.newClosedError()
	}
	return l.stripes.GrantColumns(holder, query)
}

// isDisputed reports whether an object may exist although it has no record. current is nil if it has none.
func (l *Ledger) isDisputed(id protocol.ObjectID, current *records.Object) bool {
	return current == nil && l.disputes.FindHolder(id) != 0
}

// IterateRecords yields the records, those of parity objects too, in object ID order. The caller must not modify or retain them.
func (l *Ledger) IterateRecords() iter.Seq[*protocol.Record] {
	return func(yield func(*protocol.Record) bool) {
		var record protocol.Record
		for current := range l.records.IterateObjects(protocol.ObjectID{}) {
			record = l.records.BuildRecord(current)
			if !yield(&record) {
				return
			}
		}
	}
}

// IterateTransfers yields the pending transfers in ID order. The caller must not modify or retain them.
func (l *Ledger) IterateTransfers() iter.Seq[*protocol.PendingTransfer] {
	return func(yield func(*protocol.PendingTransfer) bool) {
		for _, pending := range l.transfers.ListTransfers() {
			if !yield(&pending.PendingTransfer) {
				return
			}
		}
	}
}

// IsPending reports whether a transfer is pending.
func (l *Ledger) IsPending(id protocol.TransferID) bool { return l.transfers.FindTransfer(id) != nil }

// MayRecordCopy reports whether a record names holder, or a pending transfer has it as its receiver.
func (l *Ledger) MayRecordCopy(holder protocol.PeerID) bool {
	return l.transfers.FindFirst(func(pending *transfers.Transfer) bool { return pending.Receiver == holder }) != nil || l.records.CountRecordsOf(holder) > 0
}

// FindListedCopy returns the recorded or quarantined copy of one version and its holder, or zero values.
func (l *Ledger) FindListedCopy(id protocol.ObjectID, version protocol.Version) (protocol.CopyRef, protocol.PeerID) {
	if recorded, holder := l.records.FindRecordedCopy(id); recorded.Version == version {
		return recorded, holder
	}
	return l.recovery.FindQuarantinedCopy(id, version)
}

// LocateQuarantinedVersion returns the location of such a version, or an error with CodeNotFound.
func (l *Ledger) LocateQuarantinedVersion(id protocol.ObjectID, version protocol.Version) (*protocol.Location, *protocol.Error) {
	listed, holder := l.recovery.FindQuarantinedCopy(id, version)
	if listed == (protocol.CopyRef{}) {
		return nil, protocol.NewError(protocol.CodeNotFound, "group %d keeps no version %d of object %s", l.route.Group, version, id)
	}
	return &protocol.Location{Holder: holder, Copy: listed}, nil
}

// CheckCopies returns the status of each copy.
func (l *Ledger) CheckCopies(copies []protocol.CopyRef) *protocol.CopyStatuses {
	reply, cursor := &protocol.CopyStatuses{CopyStatuses: make([]protocol.CopyStatus, len(copies))}, l.records.NewCursor()
	for index, ref := range copies {
		current := cursor.FindObject(ref.Object)
		reply.CopyStatuses[index] = l.getCopyStatus(ref, current)
		if reply.CopyStatuses[index] == protocol.CopyStatusCurrent && current.Damage != protocol.CodeOK {
			reply.MarkedIndexes = append(reply.MarkedIndexes, index)
		}
	}
	return reply
}

// getCopyStatus compares ref with its object, which is nil if it has no record.
func (l *Ledger) getCopyStatus(ref protocol.CopyRef, current *records.Object) protocol.CopyStatus {
	if protocol.Position(ref.Transfer) > l.applied {
		return protocol.CopyStatusUnknown
	}
	if current != nil && current.Label.Transfer == ref.Transfer && (current.Label.Version == ref.Version || !l.recovery.MayHaveAlias(ref.Version)) &&
		current.Damage != protocol.CodeUnrecovered {
		if l.transfers.HasPendingHandoff(current) {
			return protocol.CopyStatusLeaving
		}
		return protocol.CopyStatusCurrent
	}
	if pending := l.transfers.FindTransfer(ref.Transfer); pending != nil {
		if pending.IsStore() || len(pending.KeptLabels) > 0 || current != nil && pending.IsAttached(current) || pending.HasPendingOutput(ref.Object) {
			return protocol.CopyStatusPending
		}
	}
	status := protocol.CopyStatusObsolete
	if l.isRescuable(ref, current) {
		status = protocol.CopyStatusSpare
	}
	return l.recovery.AdjustCopyStatus(ref, current, status)
}

// GetStatus summarizes the ledger without reading its records.
// An object is overdue once it has had one holder for longer than maxHoldDuration.
func (l *Ledger) GetStatus(query *protocol.GetGroupStatus, now protocol.Timestamp, maxHoldDuration time.Duration) *protocol.GroupStatus {
	status := l.records.Summarize(query.IncludeHolders, now, maxHoldDuration)
	status.Time, status.Format, status.HandoffCount, status.HandoffByteCount = now, l.format, l.handoffCount, l.handoffByteCount
	status.PendingTransferCount, status.UnconfirmedWipeCount = int64(len(l.transfers.ListTransfers())), l.wipes.countWipes()
	status.Recovering, status.KeepsVersions = l.recovery.IsRunning(), l.recovery.HasQuarantine()
	status.LacksSourceReplica = l.recovery.LacksSourceReplica()
	status.Parity.AwaitingConsentCount = l.stripes.CountDecodableUnrecovered()
	for _, dispute := range l.disputes {
		status.DisputeHolders = append(status.DisputeHolders, dispute.Holder)
	}
	if query.IncludeHolders && status.KeepsVersions {
		isListed := map[protocol.PeerID]bool{}
		for _, load := range status.Holders {
			isListed[load.Holder] = true
		}
		for _, record := range l.recovery.ListQuarantinedRecords() {
			holder := record.GetHolder()
			status.KeptHolders = append(status.KeptHolders, holder)
			// Witnesses retain and report the domain of each peer in status.Holders.
			if !isListed[holder] {
				isListed[holder], status.Holders = true, append(status.Holders, protocol.HolderLoad{Holder: holder})
			}
		}
	}
	if query.IncludeTransfers {
		for _, pending := range l.transfers.ListTransfers() {
			status.Transfers = append(status.Transfers, protocol.TransferStatus{
				ID: pending.ID, Sender: pending.Sender, Receiver: pending.Receiver,
				IsStore: pending.IsStore(), ObjectCount: len(pending.Objects), PreparedAt: pending.PreparedAt,
			})
		}
	}
	return status
}
