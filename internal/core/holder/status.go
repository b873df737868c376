package holder

import (
	"time"

	"custody/internal/core/bandwidth"
	"custody/internal/protocol"
)

// Status describes a holder. The uint64 fields are cumulative since the peer started.
type Status struct {
	CopyCount          int // Includes every element of Damaged, and lost copies whose damage is not yet recorded.
	ByteCount          int64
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
	OldestHoldDuration time.Duration

	BlockedOverdueCount int // Copies that OverdueCount omits only because their groups are blocked.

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
	status, now := h.counters, h.reactor.GetNow()
	status.CopyCount, status.ByteCount = h.inventory.copyCount, h.inventory.byteCount
	status.ActiveHandoffCount, status.BlockedGroupCount = h.link.GetTransferCount(), h.countBlockedGroups()
	status.UploadRate, status.DownloadRate, status.HandoffPace = h.link.GetEstimate().Uplink, h.link.GetDownlink(), h.link.GetPace()
	status.UplinkLimit = h.link.GetUplink()
	status.DamagedLabelCount = h.damage.labelCount
	for _, b := range h.inventory.batches {
		status.OldestHoldDuration = max(status.OldestHoldDuration, now-b.acquiredAt)
		if h.isOverdue(b) {
			status.OverdueCount += b.currentCount
		} else if h.exceedsHoldDuration(b) {
			status.BlockedOverdueCount += b.currentCount
		}
		if b.currentCount == len(b.copies) {
			continue
		}
		for _, held := range b.copies {
			switch {
			case held.state == stateSending && h.isOverdue(b):
				status.OverdueCount++
			case held.state == stateSending && h.exceedsHoldDuration(b):
				status.BlockedOverdueCount++
			case held.state == stateUnconfirmed:
				status.UnconfirmedCount++
			case held.state == stateDamaged && !h.damage.suspected[held] && (held.isReported || b.group.isBlocked || !h.maySend()):
				status.Damaged = append(status.Damaged, DamagedCopy{held.label.GetRef(), held.damage})
			}
			if held.isAbsent {
				status.CopyCount++
			}
		}
	}
	return status
}

func (h *Holder) isOverdue(b *batch) bool { return !b.group.isBlocked && h.exceedsHoldDuration(b) }

// exceedsHoldDuration ignores the time before the end of a pause. The time before a restart counts, so that restarts hide no stalled copy.
func (h *Holder) exceedsHoldDuration(b *batch) bool {
	isMovable := !h.table.GetSettings().RotationPaused && h.maySend()
	return isMovable && h.reactor.GetNow()-max(b.acquiredAt, h.scheduler.resumedAt) > h.scheduler.epoch+protocol.GracePeriod
}

// IsCopyOverdue reports whether this process alone has held a copy for too long, so that no wall clock is involved.
func (h *Holder) IsCopyOverdue(ref protocol.CopyRef) bool {
	held := h.findCopy(ref)
	return held != nil && (held.state == stateCurrent || held.state == stateSending) && h.exceedsHoldDuration(held.batch) &&
		h.reactor.GetNow()-h.scheduler.startedAt > h.scheduler.epoch+protocol.GracePeriod
}

// GetUplinkEstimate returns what the peer has measured of its uplink.
func (h *Holder) GetUplinkEstimate() bandwidth.Estimate { return h.link.GetEstimate() }

// GetUplink returns Status.UplinkLimit.
func (h *Holder) GetUplink() int64 { return h.link.GetUplink() }

// IsEmpty reports whether the peer has no copy and no damaged label, has lost none, and is receiving none.
func (h *Holder) IsEmpty() bool {
	return len(h.inventory.batches) == 0 && len(h.admission.streams) == 0 && h.damage.labelCount == 0
}

// IsDrained reports whether an evacuation has moved everything that can move now.
func (h *Holder) IsDrained() bool {
	if len(h.admission.streams) > 0 || len(h.damage.suspected) > 0 || h.damage.isVerifying {
		return false
	}
	for _, b := range h.inventory.batches {
		for _, held := range b.copies {
			isWaitingForReceiver := b.lacksReceiver && (held.state == stateCurrent || held.state == stateSending)
			if held.state == stateWiping || held.state != stateDamaged && !b.group.isBlocked && !isWaitingForReceiver {
				return false
			}
		}
	}
	return true
}

// ObserveHandoffs sets a callback that runs when the wipe after a handoff is durable.
func (h *Holder) ObserveHandoffs(observer func(CompletedHandoff)) { h.handoffObserver = observer }

// recordWipes counts wiped copies, which are grouped by batch.
func (h *Holder) recordWipes(copies []*heldCopy) {
	now := h.reactor.GetNow()
	var completed CompletedHandoff
	for index, held := range copies {
		h.settleFault(held)
		h.counters.WipedCount++
		if held.sentAt != 0 {
			h.counters.SentCount++
			h.counters.SentByteCount += uint64(held.label.Size)
			completed = CompletedHandoff{Count: completed.Count + 1, HoldDuration: now - held.batch.acquiredAt, Overlap: max(completed.Overlap, now-held.sentAt)}
		}
		if isLast := index+1 == len(copies) || copies[index+1].batch != held.batch; isLast && completed.Count > 0 {
			if h.handoffObserver != nil {
				h.handoffObserver(completed)
			}
			completed = CompletedHandoff{}
		}
	}
}

// GetMeasuredUplink returns protocol.ReplicaState.Uplink.
func (h *Holder) GetMeasuredUplink() int64 {
	estimate := h.link.GetEstimate()
	if estimate.IsMeasured && estimate.Uplink == 0 {
		return protocol.UnlimitedUplink
	}
	return estimate.Uplink
}
