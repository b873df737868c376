package holder

import (
	"slices"
	"time"

	"custody/internal/core/bandwidth"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// A cause of failed handoffs is logged as a warning when it occurs for the recurringFailureCount-th time within failurePeriod.
// Fewer failures are normal under churn.
const (
	recurringFailureCount = 5
	failurePeriod         = 5 * time.Minute
)

// Status describes a holder. The uint64 fields are cumulative since the peer started.
type Status struct {
	CopyCount          int // Includes every element of Damaged, and lost copies whose damage is not yet recorded.
	ByteCount          int64
	ParityCount        int // The part of CopyCount that is parity. The counts of sent and received copies omit parity.
	ParityByteCount    int64
	UnconfirmedCount   int
	ActiveHandoffCount int
	BlockedGroupCount  int           // Groups with copies here whose witness majority is unreachable.
	Damaged            []DamagedCopy // Copies that can be neither sent nor wiped.
	OverdueCount       int           // Copies that are free to move, and have been held for longer than the epoch and the grace period.
	DamagedLabelCount  int           // Labels that are set aside. Their copies are unknown, or count as missing.
	LacksReceiver      bool          // The last search found no peer that accepts a transfer.
	UploadRate         int64         // Measured bytes per second, or 0 if unknown.
	DownloadRate       int64         // Likewise, but only a lower bound.
	HandoffPace        int64         // Bytes per second, or 0 if unlimited.
	UplinkLimit        int64         // The lower of UploadRate and the volunteer's limit.
	OldestHoldDuration time.Duration // Less the time by which the epoch of its collection exceeds the archive's.

	BlockedOverdueCount int // Copies that OverdueCount omits only because their groups are blocked.
	SpreadOverdueCount  int // The part of OverdueCount whose only receivers would make the loss of one peer fatal.

	SentCount          uint64
	SentByteCount      uint64
	ReceivedCount      uint64
	WipedCount         uint64
	FailedHandoffCount uint64
	FailureCounts      [len(protocol.HandoffFailures)]uint64
}

// DamagedCopy is a current copy that is missing or corrupt.
type DamagedCopy struct {
	Copy   protocol.CopyRef
	Damage protocol.Code
	// AwaitsRebuild means that the copy becomes obsolete without a handoff.
	AwaitsRebuild bool
}

// CompletedHandoff describes copies of one batch that were sent and then wiped.
type CompletedHandoff struct {
	Count        int
	HoldDuration time.Duration
	// Overlap is the time from the last byte sent until the wipe was durable.
	// It is an upper bound of the time for which two readable copies existed.
	Overlap time.Duration
}

// GetStatus returns the current figures. Its cost is linear in the number of copies that are not ready for a handoff.
func (h *Holder) GetStatus() Status {
	wipes := &h.Reconciler.wipes
	status := Status{
		CopyCount: h.Inventory.objectCount, ByteCount: h.Inventory.byteCount, DamagedLabelCount: h.disk.getDamagedLabelCount(),
		ParityCount: h.Inventory.parityCount, ParityByteCount: h.Inventory.parityByteCount,
		ActiveHandoffCount: h.link.GetTransferCount(), LacksReceiver: h.sender.lacksReceiver,
		UploadRate: h.link.GetEstimate().Uplink, DownloadRate: h.link.GetDownlink(), HandoffPace: h.link.GetPace(), UplinkLimit: h.link.GetUplink(),
		SentCount: wipes.sentCount, SentByteCount: wipes.sentByteCount, WipedCount: wipes.wipedCount, ReceivedCount: h.Receiver.receivedCount,
		FailureCounts: h.sender.failures.totalCounts,
	}
	for _, count := range status.FailureCounts {
		status.FailedHandoffCount += count
	}
	for _, g := range h.Inventory.groups {
		if g.contact.isBlocked {
			status.BlockedGroupCount++
		}
	}
	for _, b := range h.Inventory.batches {
		if !b.isParity() {
			status.OldestHoldDuration = max(status.OldestHoldDuration, h.peer.reactor.GetNow()-b.hold.acquiredAt-b.hold.epochExtension)
		}
		status.addBatch(b, h.policy.isHeldTooLong(b), h.peer.maySend())
	}
	return status
}

func (s *Status) addBatch(b *batch, isHeldTooLong, maySend bool) {
	movableCount, isBlocked := b.currentCount, b.group.contact.isBlocked
	for index := 0; b.currentCount < len(b.copies) && index < len(b.copies); index++ {
		held := b.copies[index]
		// Damage is listed once the group knows of it, or cannot be told.
		isListed := held.condition == conditionRecorded || held.phase == phaseQuarantined || isBlocked || !maySend
		switch {
		case held.phase == phaseSending:
			movableCount++
		case held.isUndecided():
			s.UnconfirmedCount++
		case held.isDamaged() && !held.isSuspected() && isListed:
			s.Damaged = append(s.Damaged, DamagedCopy{held.label.GetRef(), held.damage, held.isDecodable && !isBlocked && maySend})
		}
		if held.isAbsent {
			s.CopyCount++
		}
		if held.isAbsent && held.isParity() {
			s.ParityCount++
		}
	}
	if isHeldTooLong && isBlocked {
		s.BlockedOverdueCount += movableCount
	} else if isHeldTooLong {
		s.OverdueCount += movableCount
		if b.retry.hasFatalReceivers {
			s.SpreadOverdueCount += movableCount
		}
	}
}

// GetRefusalReason returns why the peer accepts no transfer, or protocol.RefusalNone.
func (h *Holder) GetRefusalReason() protocol.RefusalReason { return h.Receiver.getRefusalReason() }

// HasUnclearedLabels reports whether the disk has damaged or zeroed labels that the volunteer has neither cleared nor discarded.
func (h *Holder) HasUnclearedLabels() bool { return h.disk.hasUnclearedLabels() }

// IsImporting implements witness.Holder.
func (h *Holder) IsImporting(period time.Duration) bool {
	return h.Receiver.imports.hasImportSince(h.peer.reactor.GetNow() - period)
}

// IsCopyOverdue reports whether this process alone has held a copy for too long.
func (h *Holder) IsCopyOverdue(ref protocol.CopyRef) bool {
	held := h.Inventory.findCopy(ref)
	return held != nil && held.isMovable() && h.policy.isHeldTooLongByProcess(held.batch)
}

// IsEmpty reports whether the peer has no copy and no damaged label, has lost none, and is receiving none.
func (h *Holder) IsEmpty() bool {
	return len(h.Inventory.batches) == 0 && len(h.Receiver.transfers) == 0 && h.disk.getDamagedLabelCount() == 0
}

// IsDrained reports whether an evacuation has moved everything that can move now.
func (h *Holder) IsDrained() bool {
	return len(h.Receiver.transfers) == 0 && !h.Scrubber.isBusy() && !h.Inventory.hasCopy(func(held *heldCopy) bool {
		retry := &held.batch.retry
		isStuck := held.isDamaged() || held.batch.group.contact.isBlocked || (retry.lacksReceiver || retry.hasFatalReceivers) && held.isMovable()
		return held.isObsolete() || !isStuck
	})
}

// GetKnownPosition returns the highest position of a group that its replies or the held copies show, or zero.
func (h *Holder) GetKnownPosition(id protocol.GroupID) protocol.Position {
	position := h.peer.router.GetApplied(id)
	for _, b := range h.Inventory.getGroupBatches(id) {
		position = max(position, protocol.Position(b.transfer))
	}
	return position
}

// GetMeasuredUplink returns protocol.ReplicaState.Uplink.
func (h *Holder) GetMeasuredUplink() int64 {
	estimate := h.link.GetEstimate()
	if estimate.IsMeasured && estimate.Uplink == 0 {
		return protocol.UnlimitedUplink
	}
	return estimate.Uplink
}

// ObserveHandoffs sets a callback that runs when the wipe after a handoff is durable.
func (h *Holder) ObserveHandoffs(observer func(CompletedHandoff)) {
	h.Reconciler.wipes.observer = observer
}

// wipeCounters counts the wiped copies. A handoff is complete only when its copies are wiped.
type wipeCounters struct {
	wipedCount, sentCount, sentByteCount uint64
	observer                             func(CompletedHandoff) // It may be nil.
}

// addCopies takes copies that are grouped by batch.
func (w *wipeCounters) addCopies(copies []*heldCopy, now reactor.Instant) {
	w.wipedCount += uint64(len(copies))
	var completed CompletedHandoff
	for index, held := range copies {
		if held.sentAt != 0 && !held.isParity() {
			w.sentCount, w.sentByteCount = w.sentCount+1, w.sentByteCount+uint64(held.label.Size)
			completed = CompletedHandoff{Count: completed.Count + 1, HoldDuration: now - held.batch.hold.acquiredAt, Overlap: max(completed.Overlap, now-held.sentAt)}
		}
		if isLast := index+1 == len(copies) || copies[index+1].batch != held.batch; isLast && completed.Count > 0 && w.observer != nil {
			w.observer(completed)
			completed = CompletedHandoff{}
		}
	}
}

// failureCounters counts the failed handoffs, in the order of protocol.HandoffFailures.
type failureCounters struct {
	totalCounts  [len(protocol.HandoffFailures)]uint64
	recentCounts [len(protocol.HandoffFailures)]int
	periodEnds   [len(protocol.HandoffFailures)]reactor.Instant
}

// addFailure reports whether the cause has just become a recurring one.
func (f *failureCounters) addFailure(cause protocol.HandoffFailure, now reactor.Instant) (isRecurring bool) {
	index := slices.Index(protocol.HandoffFailures[:], cause)
	if now >= f.periodEnds[index] {
		f.recentCounts[index], f.periodEnds[index] = 0, now+failurePeriod
	}
	f.totalCounts[index]++
	f.recentCounts[index]++
	return f.recentCounts[index] == recurringFailureCount
}

// GetUplinkEstimate returns what the peer has measured of its uplink.
func (h *Holder) GetUplinkEstimate() bandwidth.Estimate { return h.link.GetEstimate() }

// GetUplink returns Status.UplinkLimit.
func (h *Holder) GetUplink() int64 { return h.link.GetUplink() }
