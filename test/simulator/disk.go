package simulator

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"custody/internal/core/holder"
	"custody/internal/protocol"
)

const (
	defaultWriteTime = 8 * time.Millisecond
	diskCapacity     = 1 << 40
)

var errWriteFailed = errors.New("simulated write error")

// copyKey names a copy on one disk.
type copyKey struct {
	object   protocol.ObjectID
	transfer protocol.TransferID
}

func getCopyKey(ref protocol.CopyRef) copyKey { return copyKey{ref.Object, ref.Transfer} }

func compareCopyKeys(left, right copyKey) int {
	return cmp.Or(bytes.Compare(left.object[:], right.object[:]), cmp.Compare(left.transfer, right.transfer))
}

type storedCopy struct {
	label           protocol.Label
	storedAt        protocol.Timestamp
	history         protocol.TimelineID
	isCorrupt       bool
	isTruncated     bool // The corruption shows in a listing.
	hasDamagedLabel bool // Beyond repair. The peer notices that at its next start.
}

// diskImage is the durable contents of a disk.
type diskImage struct {
	records [][]byte
	copies  map[copyKey]storedCopy
}

// disk implements witness.Log and holder.Store. Its image changes only when a write becomes durable.
type disk struct {
	// incomingStreams have space, and no keys yet.
	incomingStreams []*stream

	diskImage
	host           *host
	maxWriteTime   time.Duration
	extraWriteTime time.Duration // Of each write.
	isFailing      bool          // Writes fail after some of their effects.
	isHung         bool          // Writes wait until it is cleared.
	isReadOnly     bool          // Writes fail without effect.
	isFull         bool          // Writes that need space fail without effect.
	wasRestored    bool          // It was rolled back or emptied, or its witness log was damaged, at some time.
	writes         []*diskWrite  // In progress.
	diskDamage
	diskQueue

	quota int64 // Zero is no limit.
	// The peer stores a wrong parity row for each of miscomputedSlots, with a valid digest of its own.
	miscomputedSlots protocol.SlotSet
	// sendsWrongColumns makes the peer flip a bit of each column after it has read the copy.
	sendsWrongColumns bool
}

// diskWrite is an operation whose effects become durable independently if it is interrupted.
type diskWrite struct{ effects []func() }

func newDisk(h *host) *disk {
	return &disk{diskImage: diskImage{copies: map[copyKey]storedCopy{}}, host: h, maxWriteTime: defaultWriteTime}
}

// startWrite applies the effects after the time of an fsync.
func (d *disk) startWrite(effects []func(), done func(error)) {
	write := &diskWrite{effects}
	d.writes = append(d.writes, write)
	d.awaitDevice(func() {
		d.writes = slices.DeleteFunc(d.writes, func(other *diskWrite) bool { return other == write })
		switch {
		case d.isReadOnly:
			done(errWriteFailed)
		case d.isFailing:
			d.hasCausedDamage = true // A failed wipe can erase a copy that a recovery then needs.
			d.applySomeEffects(write)
			done(errWriteFailed)
		default:
			for _, applyEffect := range effects {
				applyEffect()
			}
			done(nil)
		}
	})
}

func (d *disk) applySomeEffects(write *diskWrite) {
	for _, applyEffect := range write.effects {
		if d.host.cluster.DrawChance(0.5) {
			applyEffect()
		}
	}
}

func (d *disk) interruptWrites() {
	for _, write := range d.writes {
		d.applySomeEffects(write)
	}
	for _, key := range d.listCopyKeys() {
		if d.tearsSectors && len(d.writes) > 0 && d.drawFault(0.5) {
			d.host.cluster.recordEvent("torn label", "peer", d.host)
			d.damageLabel(key)
		}
	}
	d.recordStop(len(d.writes) > 0)
	d.writes, d.diskQueue = nil, diskQueue{writeRate: d.writeRate}
}

// NeedsRewrite implements witness.Log.
func (d *disk) NeedsRewrite() bool { return d.isReadOnly && len(d.records) > 0 }

// Append implements witness.Log. A record has a checksum, so a torn one is absent.
func (d *disk) Append(record []byte, done func(error)) {
	if d.refuseIfFull(done) {
		return
	}
	if slices.ContainsFunc(d.records, func(stored []byte) bool { return stored == nil }) {
		d.host.cluster.failRun("peer %s appends to a damaged witness log", d.host)
	}
	previousCount := len(d.records)
	d.writeLog(func() { d.records = append(d.records, record) }, func(err error) {
		if err != nil {
			d.records = d.records[:previousCount] // The repetition of a failed append overwrites it.
		}
		done(err)
	})
}

// Rewrite implements witness.Log.
func (d *disk) Rewrite(records [][]byte, done func(error)) {
	if len(records) > 0 && d.refuseIfFull(done) {
		return
	}
	d.writeLog(func() { d.records = slices.Clone(records) }, done)
}

// refuseIfFull reports whether it has failed a write that needs space.
func (d *disk) refuseIfFull(done func(error)) bool {
	if d.isFull {
		d.host.process.Post(0, func() { done(errWriteFailed) })
	}
	return d.isFull
}

func (d *disk) writeLog(effect func(), done func(error)) {
	d.host.cluster.observeStep(stepLogWriteStarted, d.host)
	d.startWrite([]func(){effect}, done)
}

// GetAvailableBytes implements holder.Store.
func (d *disk) GetAvailableBytes() int64 {
	if d.isFull {
		return 0
	}
	if d.quota == 0 {
		return diskCapacity
	}
	available := d.quota - d.GetRetainedBytes()
	for _, stored := range d.copies {
		available -= stored.label.Size
	}
	for _, s := range d.incomingStreams {
		if !s.target.IsCrashed() {
			available -= s.size
		}
	}
	return max(available, 0)
}

// FindReadable implements holder.Store.
func (d *disk) FindReadable(copies []protocol.CopyRef, done func([]protocol.CopyRef)) {
	duration := d.rereadDuration * time.Duration(len(copies))
	d.totalRereadDuration += duration
	d.host.process.Post(duration, func() {
		done(slices.DeleteFunc(slices.Clone(copies), func(ref protocol.CopyRef) bool { return !d.rereadCopy(ref) }))
	})
}

// Wipe implements holder.Store.
func (d *disk) Wipe(_ protocol.GroupID, copies []protocol.CopyRef, done func(error)) {
	var effects []func()
	for _, ref := range copies {
		if d.isLabelHidden(getCopyKey(ref)) {
			continue
		}
		d.host.cluster.oracle.checkWipe(d.host, ref)
		effects = append(effects, func() { delete(d.copies, getCopyKey(ref)) })
	}
	d.host.cluster.observeStep(stepWiping, d.host)
	d.startWrite(effects, func(err error) {
		if err == nil && len(d.copies) == 0 {
			d.releaseGaps()
		}
		done(err)
	})
}

// writeCopies makes the labelled copies durable and readable.
func (d *disk) writeCopies(labels []protocol.Label, history protocol.TimelineID, done func(error)) {
	var effects []func()
	storedAt := d.host.process.GetWallTime()
	for _, label := range labels {
		key := getCopyKey(label.GetRef())
		if _, exists := d.copies[key]; exists {
			d.host.cluster.failRun("peer %s replaces its finished copy %+v", d.host, label.GetRef())
		}
		effects = append(effects, func() {
			d.copies[key] = storedCopy{label: label, storedAt: storedAt, history: history}
			d.host.cluster.oracle.recordDurableCopy(d.host, label.GetRef())
			if d.drawFault(d.corruptionProbability) {
				d.corruptCopy(key)
			}
		})
	}
	d.host.cluster.observeStep(stepKeysWriting, d.host)
	d.startWrite(effects, done)
}

func (d *disk) listCopyKeys() []copyKey {
	return slices.SortedFunc(maps.Keys(d.copies), compareCopyKeys)
}

// listBatches returns what a starting peer finds.
func (d *disk) listBatches() []holder.StoredBatch { return d.readLabels(d.listCopyKeys()) }

func (d *disk) groupCopies(keys []copyKey) []holder.StoredBatch {
	var batches []holder.StoredBatch
	for _, key := range keys {
		stored, group := d.copies[key], d.host.cluster.getGroup(key.object)
		index := slices.IndexFunc(batches, func(batch holder.StoredBatch) bool { return batch.Group == group && batch.Transfer == key.transfer })
		if index < 0 {
			index, batches = len(batches), append(batches, holder.StoredBatch{Group: group, Transfer: key.transfer, StoredAt: stored.storedAt, History: stored.history})
		}
		batches[index].Labels = append(batches[index].Labels, stored.label)
	}
	return batches
}

func (d *disk) takeImage() diskImage {
	return diskImage{records: slices.Clone(d.records), copies: maps.Clone(d.copies)}
}

// restoreImage replaces the contents of a stopped peer's disk, and tells the oracle which copies that loses.
func (d *disk) restoreImage(image diskImage) {
	previous := d.copies
	d.wasRestored = true
	d.diskImage = diskImage{records: slices.Clone(image.records), copies: map[copyKey]storedCopy{}}
	maps.Copy(d.copies, image.copies)
	d.indexCopyGroups()
	for key := range previous {
		if _, isKept := d.copies[key]; !isKept {
			d.host.cluster.oracle.lostCopies[key], d.hasCausedDamage = true, true
		}
	}
}

func (d *disk) corruptCopy(key copyKey) {
	stored := d.copies[key]
	stored.isCorrupt, d.hasCausedDamage = true, true
	d.copies[key], d.host.cluster.oracle.lostCopies[key] = stored, true
}

// checkCopy returns CodeOK, CodeMissing or CodeCorrupt.
func (d *disk) checkCopy(ref protocol.CopyRef) protocol.Code {
	switch stored, exists := d.copies[getCopyKey(ref)]; {
	case !exists:
		return protocol.CodeMissing
	case stored.isCorrupt:
		return protocol.CodeCorrupt
	default:
		return protocol.CodeOK
	}
}
