package holder

import (
	"fmt"
	"slices"

	"custody/internal/core/membership"
	"custody/internal/protocol"
)

// DamageRecord is what a peer remembers across restarts about the damage that its disk has caused.
type DamageRecord struct {
	// FaultCount counts the confirmed faults since the volunteer last cleared the damage.
	FaultCount int
	// The damage that existed at that time does not count again after a restart.
	ClearedCopies     []protocol.CopyRef
	ClearedLabelCount int
	// SuspectedCopies have failed a read that their records do not show.
	SuspectedCopies []protocol.CopyRef `json:",omitempty"`
	// LostTransfers has the last transfer of each group that has lost a copy here. A restart counts no loss up to it again.
	LostTransfers TransferLimits `json:",omitempty"`
	// Revision is that of the peer's directory record when the Store saved this one, which covers no fault of a later revision.
	Revision uint64 `json:",omitempty"`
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

// diskHealth decides whether the disk is damaging. Each change of record is saved, and each change of isDamaging is announced.
type diskHealth struct {
	store    Store
	health   *membership.Health
	onFaults func()

	record     DamageRecord
	labelCount int                       // Labels that are set aside as damaged.
	counted    map[*heldCopy]bool        // Copies that record.FaultCount includes.
	discarded  map[protocol.CopyRef]bool // Copies that the volunteer has given up.
	losses     lossFilter
}

func newDiskHealth(store Store, health *membership.Health, onFaults func()) *diskHealth {
	record, labelCount := store.LoadDamageRecord(), store.GetDamagedLabelCount()
	return &diskHealth{
		store: store, health: health, onFaults: onFaults, record: record, labelCount: labelCount,
		counted: map[*heldCopy]bool{}, discarded: map[protocol.CopyRef]bool{}, losses: newLossFilter(record, labelCount),
	}
}

func (d *diskHealth) isDamaging() bool { return d.record.IsDiskDamaging(d.labelCount) }

func (d *diskHealth) getDamagedLabelCount() int { return d.labelCount }

func (d *diskHealth) hasUnclearedLabels() bool {
	return d.labelCount > d.record.ClearedLabelCount || d.store.HasZeroedLabels()
}

// getFault returns the fault that the peer announces, which need not concern the disk.
func (d *diskHealth) getFault() protocol.RefusalReason { return d.health.GetFault() }

func (d *diskHealth) announceDamage() {
	var cause error
	if d.isDamaging() {
		cause = fmt.Errorf("%d faults and %d damaged labels", d.record.FaultCount, d.labelCount)
	}
	d.health.SetFault(protocol.RefusalDamagedDisk, cause)
}

func (d *diskHealth) publishRecord() {
	d.store.SaveDamageRecord(d.record)
	d.announceDamage()
}

func (d *diskHealth) addFaults(count int) {
	d.record.FaultCount += count
	d.publishRecord()
	d.onFaults()
}

// countFaults adds one fault for each of copies that has none yet.
func (d *diskHealth) countFaults(copies []*heldCopy) {
	previousCount := len(d.counted)
	for _, held := range copies {
		d.counted[held] = true
	}
	if len(d.counted) > previousCount {
		d.addFaults(len(d.counted) - previousCount)
	}
}

// countUnreadableCopies takes copies that have failed a second read.
func (d *diskHealth) countUnreadableCopies(copies []*heldCopy) {
	d.countFaults(filterCopies(copies, func(held *heldCopy) bool {
		return !held.batch.arrival.hasFailedWrite && !slices.Contains(d.record.ClearedCopies, held.label.GetRef())
	}))
}

// countLostCopies takes absent copies whose records their group has just marked.
func (d *diskHealth) countLostCopies(copies []*heldCopy) {
	for _, held := range copies {
		d.recordLoss(held)
	}
	if len(copies) > 0 {
		d.store.SaveDamageRecord(d.record)
	}
	d.countFaults(filterCopies(copies, func(held *heldCopy) bool {
		return !d.isDiscarded(held) && d.losses.isNewFault(held.batch.group.id, held.label.Transfer)
	}))
}

func (d *diskHealth) recordLoss(held *heldCopy) {
	d.record.LostTransfers = d.record.LostTransfers.Include(held.batch.group.id, held.label.Transfer)
}

func (d *diskHealth) recordReceipt(b *batch) { d.losses.recordReceipt(b.group.id, b.transfer) }

// settleFault takes back the fault of a wiped copy that had become readable again.
// Until then the peer keeps handing off, because only a handoff clears the damage in the copy's record.
func (d *diskHealth) settleFault(wiped *heldCopy) {
	if d.counted[wiped] && wiped.condition == conditionIntact {
		d.addFaults(-1)
	}
	delete(d.counted, wiped)
}

func (d *diskHealth) getSavedSuspicions() []protocol.CopyRef { return d.record.SuspectedCopies }

func (d *diskHealth) saveSuspicions(refs []protocol.CopyRef) {
	if !slices.Equal(d.record.SuspectedCopies, refs) {
		d.record.SuspectedCopies = refs
		d.store.SaveDamageRecord(d.record)
	}
}

// updateLabelCount must follow each read of the labels.
func (d *diskHealth) updateLabelCount() {
	d.labelCount = d.store.GetDamagedLabelCount()
	d.announceDamage()
}

// recordDiscard also keeps the absence of the copy from counting as a further fault. recordErasedLabels must follow.
func (d *diskHealth) recordDiscard(held *heldCopy) {
	d.discarded[held.label.GetRef()] = true
	d.recordLoss(held)
}

func (d *diskHealth) isDiscarded(held *heldCopy) bool {
	return held.isDamaged() && d.discarded[held.label.GetRef()]
}

// recordErasedLabels follows the volunteer's discard, which may have erased damaged labels.
func (d *diskHealth) recordErasedLabels() {
	remainingCount := d.store.GetDamagedLabelCount()
	d.record.RecordErasedLabels(d.labelCount, remainingCount)
	d.labelCount = remainingCount
	d.publishRecord()
}

func (d *diskHealth) clearFaults(inventory *Inventory) {
	// A cleared copy that has not been read since the last restart still counts as intact, and must stay cleared.
	cleared := listCopies(inventory.batches, func(held *heldCopy) bool {
		return held.isUnreadable() || !held.isDamaged() && slices.Contains(d.record.ClearedCopies, held.label.GetRef())
	})
	d.record = DamageRecord{ClearedCopies: getRefs(cleared), ClearedLabelCount: d.labelCount, LostTransfers: d.record.LostTransfers}
	d.losses.isCleared = true
	clear(d.counted)
	d.publishRecord()
}
