package holder

import (
	"fmt"
	"slices"

	"custody/internal/protocol"
)

// DamageRecord is what a peer remembers across restarts about the damage that its disk has caused.
type DamageRecord struct {
	// FaultCount counts the confirmed faults since the volunteer last cleared the damage.
	FaultCount int
	// The damage that existed at that time does not count again after a restart.
	ClearedCopies     []protocol.CopyRef
	ClearedLabelCount int
	// SuspectedCopies have failed a read that their group does not know of yet.
	SuspectedCopies []protocol.CopyRef `json:",omitempty"`
	// LostTransfers has the last transfer of each group that has lost a copy here. A restart counts no loss up to it again.
	LostTransfers TransferLimits `json:",omitempty"`
}

// IsDiskDamaging reports whether the peer must accept nothing and hand off its intact copies.
func (r DamageRecord) IsDiskDamaging(damagedLabelCount int) bool {
	return r.FaultCount > 0 || damagedLabelCount > r.ClearedLabelCount
}

// RecordErasedLabels keeps the fault of damaged labels, of which only remainingCount are still on the disk.
func (r *DamageRecord) RecordErasedLabels(previousCount, remainingCount int) {
	if previousCount > max(remainingCount, r.ClearedLabelCount) {
		r.FaultCount++
	}
	r.ClearedLabelCount = min(remainingCount, r.ClearedLabelCount)
}

// GetRefusalReason returns why the peer accepts no transfer, or protocol.RefusalNone.
func (h *Holder) GetRefusalReason() protocol.RefusalReason {
	switch {
	case h.health.GetFault() != protocol.RefusalNone:
		return h.health.GetFault()
	case h.isDiskDamaging():
		return protocol.RefusalDamagedDisk
	case h.isEvacuating():
		return protocol.RefusalEvacuating
	case h.store.GetAvailableBytes() == 0:
		return protocol.RefusalNoSpace
	default:
		return protocol.RefusalNone
	}
}

func (h *Holder) isDiskDamaging() bool { return h.damage.record.IsDiskDamaging(h.damage.labelCount) }

// HasUnclearedLabels reports whether the disk has damaged or zeroed labels that the volunteer has neither cleared nor discarded.
func (h *Holder) HasUnclearedLabels() bool {
	return h.damage.labelCount > h.damage.record.ClearedLabelCount || h.store.HasZeroedLabels()
}

// announceDamage must follow each change of isDiskDamaging.
func (h *Holder) announceDamage() {
	var cause error
	if h.isDiskDamaging() {
		cause = fmt.Errorf("%d faults and %d damaged labels", h.damage.record.FaultCount, h.damage.labelCount)
	}
	h.health.SetFault(protocol.RefusalDamagedDisk, cause)
}

// ReportDamagedWrite records that the device did not return the bytes of a transfer that it had just stored.
func (h *Holder) ReportDamagedWrite() { h.addFaults(1) }

// settleFault takes back the fault of a wiped copy that had become readable again.
// Until then the peer keeps handing off, because only a handoff clears the damage in the copy's record.
func (h *Holder) settleFault(wiped *heldCopy) {
	if h.damage.counted[wiped] && wiped.damage == protocol.CodeOK {
		h.addFaults(-1)
	}
	delete(h.damage.counted, wiped)
}

func (h *Holder) addFaults(count int) {
	if count == 0 {
		return
	}
	record := &h.damage.record
	record.FaultCount += count
	h.store.SaveDamageRecord(*record)
	h.announceDamage()
	h.requestScheduling()
}

// ClearDamage lets the peer accept transfers until its disk causes new damage.
func (h *Holder) ClearDamage() {
	// A cleared copy that has not been read since the last restart is not yet in stateDamaged.
	cleared := slices.DeleteFunc(slices.Clone(h.damage.record.ClearedCopies), func(ref protocol.CopyRef) bool {
		held := h.findCopy(ref)
		return held == nil || held.state == stateDamaged
	})
	h.damage.record = DamageRecord{
		ClearedCopies: append(cleared, getRefs(h.listUnreadableCopies())...), ClearedLabelCount: h.damage.labelCount,
		LostTransfers: h.damage.record.LostTransfers,
	}
	h.damage.losses.isCleared = true
	clear(h.damage.counted)
	h.resumeRereads()
	h.store.SaveDamageRecord(h.damage.record)
	h.announceDamage()
}
