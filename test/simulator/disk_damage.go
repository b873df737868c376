package simulator

import (
	"slices"
	"time"

	"custody/internal/core/holder"
	"custody/internal/protocol"
)

// diskDamage is the part of a disk that concerns wrong and failed reads.
type diskDamage struct {
	readErrorProbability  float64 // Of each read of a copy or a label. The stored bytes stay intact.
	corruptionProbability float64 // Of each written copy.
	rejectionProbability  float64 // Of each received copy failing its digest check, as with bad memory.
	tearsSectors          bool    // An interrupted write can destroy the labels that share its physical sector.
	hasCausedDamage       bool    // By a fault that justifies refusing transfers.
	// A restarted holder cannot tell a copy that it has lost from one whose handoff the restored witnesses have forgotten.
	mayReportForgottenHandoffs bool

	rereadDuration, totalRereadDuration time.Duration // Of FindReadable, for one copy and for all so far.

	// The running peer has not been able to read the labels of these copies. It knows only of those in setAside.
	setAside, readAsFree []copyKey
	damageRecord         holder.DamageRecord

	zeroedLabels           []copyKey          // They read as zeros every time.
	isMarked               bool               // Otherwise they resemble the free slots of an earlier release.
	readsStalePage         bool               // They read as slots with a free marker instead.
	wasClosed              bool               // The peer stopped cleanly, so it recognizes such a page as damage.
	unreadableLabels       []copyKey          // Every read of them fails.
	lacksChecksum          bool               // The disk has the bytes of wiped copies, and no proof that it has read every label.
	hasGaps                bool               // The disk has such bytes, with or without that proof. See shape.modelsChecksum.
	indexedGroups          []protocol.GroupID // Those of the labels at each stop since the disk last had that proof.
	unlabelledByteCount    int64              // Counts against the quota during the retention.
	retainsUnlabelledSpace bool
	requiresRetention      bool // The end of the retention fails the run, because a wipe or a transfer could then release the bytes.
	permitsRelease         bool // Otherwise the release of their bytes fails the run.
}

// drawFault draws no random number for a probability of 0.
func (d *disk) drawFault(probability float64) bool {
	return probability > 0 && d.host.cluster.DrawChance(probability)
}

// readCopy is checkCopy as the peer experiences it.
func (d *disk) readCopy(ref protocol.CopyRef) protocol.Code {
	code := d.checkCopy(ref)
	if code == protocol.CodeOK && d.drawFault(d.readErrorProbability) {
		d.hasCausedDamage = true
		d.host.cluster.oracle.failedReadCounts[getCopyKey(ref)]++
		return protocol.CodeCorrupt
	}
	return code
}

// rereadCopy reports whether a suspected copy is readable. Only that clears a failed read, because the peer ignores the success of a concurrent one.
func (d *disk) rereadCopy(ref protocol.CopyRef) bool {
	isReadable := d.readCopy(ref) == protocol.CodeOK
	if counts := d.host.cluster.oracle.failedReadCounts; isReadable && counts[getCopyKey(ref)] == 1 {
		delete(counts, getCopyKey(ref))
	}
	return isReadable
}

// readLabels returns those of the copies whose labels are readable now, and remembers the others.
func (d *disk) readLabels(keys []copyKey) []holder.StoredBatch {
	d.setAside, d.readAsFree = nil, nil
	return d.groupCopies(slices.DeleteFunc(keys, func(key copyKey) bool {
		isDamaged := d.copies[key].hasDamagedLabel || slices.Contains(d.unreadableLabels, key)
		switch {
		case slices.Contains(d.zeroedLabels, key):
			d.readAsFree = append(d.readAsFree, key)
		case !isDamaged && !d.drawFault(d.readErrorProbability):
			return false
		case isDamaged || d.drawFault(0.5):
			d.setAside = append(d.setAside, key)
		default:
			d.readAsFree = append(d.readAsFree, key)
		}
		d.hasCausedDamage = true
		d.host.cluster.oracle.failedReadCounts[key] += 2 // The store reads each label twice.
		return true
	}))
}

func (d *disk) isLabelHidden(key copyKey) bool {
	return slices.Contains(d.setAside, key) || slices.Contains(d.readAsFree, key)
}

// damageLabel requires a stopped peer.
func (d *disk) damageLabel(key copyKey) {
	d.corruptCopy(key)
	stored := d.copies[key]
	stored.hasDamagedLabel = true
	d.copies[key] = stored
}

// damageRecordAt destroys one record of a stopped peer's witness log, as a flipped bit or an unreadable sector does.
func (d *disk) damageRecordAt(index int) {
	d.records, d.wasRestored = slices.Clone(d.records), true
	d.records[index] = nil
}

// discardDamagedLabels does what "danger --discard-damaged" does for labels.
func (d *disk) discardDamagedLabels() {
	d.setAside = slices.DeleteFunc(d.setAside, func(key copyKey) bool {
		isDamaged := d.copies[key].hasDamagedLabel
		if isDamaged {
			delete(d.copies, key)
		}
		return isDamaged
	})
	d.host.node.Holder.DiscardDamaged(nil)
}

// GetDamagedLabelCount implements holder.Store.
func (d *disk) GetDamagedLabelCount() int { return len(d.setAside) }

// ReloadLabels implements holder.Store.
func (d *disk) ReloadLabels(done func([]holder.StoredBatch)) {
	d.host.process.Post(0, func() { done(d.readLabels(slices.Concat(d.setAside, d.readAsFree))) })
}

// HasUnlabelledBytes implements holder.Store.
func (d *disk) HasUnlabelledBytes() bool { return d.hasGaps || d.MayLackLabels() }

// MayLackLabels implements holder.Store.
func (d *disk) MayLackLabels() bool {
	return len(d.zeroedLabels) > 0 || d.lacksChecksum || d.hasGaps && len(d.setAside)+len(d.readAsFree) > 0
}

// MayLackGroupLabels implements holder.Store. A label that reads as free fails the checksum of a real store, whatever shape.modelsChecksum says.
func (d *disk) MayLackGroupLabels(group protocol.GroupID) bool {
	isMisread := slices.ContainsFunc(d.readAsFree, func(key copyKey) bool { return d.host.cluster.getGroup(key.object) == group })
	return isMisread || d.MayLackLabels() && slices.Contains(d.indexedGroups, group)
}

func (d *disk) indexCopyGroups() {
	for key := range d.copies {
		d.indexedGroups = append(d.indexedGroups, d.host.cluster.getGroup(key.object))
	}
}

// recordStop sets aside the gaps between the copies for the next start. Their checksum stays valid unless isInterrupted.
func (d *disk) recordStop(isInterrupted bool) {
	if !d.MayLackLabels() {
		d.indexedGroups = nil
	}
	d.indexCopyGroups()
	for _, incoming := range d.incomingStreams {
		d.indexedGroups = append(d.indexedGroups, incoming.header.Group)
	}
	if d.host.cluster.modelsChecksum {
		d.hasGaps = d.hasGaps || len(d.copies)+len(d.incomingStreams) > 0
		d.lacksChecksum = d.lacksChecksum || d.hasGaps && isInterrupted
	}
}

// releaseGaps keeps them while they are retained, or a further read would find a label.
func (d *disk) releaseGaps() {
	if d.hasGaps && !d.retainsUnlabelledSpace && len(d.setAside)+len(d.readAsFree) == 0 {
		d.host.cluster.counts[map[bool]string{false: "release with a checksum", true: "release without a checksum"}[d.lacksChecksum]]++
		d.hasGaps, d.lacksChecksum = false, false
	}
}

// GetRetainedBytes implements holder.Store.
func (d *disk) GetRetainedBytes() int64 {
	if d.retainsUnlabelledSpace && d.MayLackLabels() {
		return d.unlabelledByteCount
	}
	return 0
}

// HasUnverifiedSlots implements holder.Store.
func (d *disk) HasUnverifiedSlots() bool {
	return len(d.zeroedLabels) > 0 && (!d.readsStalePage || d.wasClosed)
}

// HasZeroedLabels implements holder.Store.
func (d *disk) HasZeroedLabels() bool { return (d.isMarked || d.wasClosed) && len(d.readAsFree) > 0 }

// RetainUnlabelledSpace implements holder.Store.
func (d *disk) RetainUnlabelledSpace(isRetained bool) {
	d.retainsUnlabelledSpace = isRetained
	if d.requiresRetention && !isRetained {
		d.host.cluster.failRun("peer %s no longer retains the bytes of a misread label", d.host)
	}
}

// ReleaseUnlabelledSpace implements holder.Store.
func (d *disk) ReleaseUnlabelledSpace() {
	if !d.retainsUnlabelledSpace && !d.permitsRelease && len(d.zeroedLabels) > 0 {
		d.host.cluster.failRun("peer %s has released the bytes of %d labels that read as zeros", d.host, len(d.zeroedLabels))
	}
	d.releaseGaps()
}

// LoadDamageRecord implements holder.Store.
func (d *disk) LoadDamageRecord() holder.DamageRecord { return d.damageRecord }

// SaveDamageRecord implements holder.Store.
func (d *disk) SaveDamageRecord(record holder.DamageRecord) {
	hasLostTransfers := d.mayReportForgottenHandoffs && len(record.LostTransfers) > 0
	if record.FaultCount > 0 && !d.hasCausedDamage && !hasLostTransfers {
		d.host.cluster.failRun("peer %s reports %d faults of its healthy disk", d.host, record.FaultCount)
	}
	d.damageRecord = record
}
