package simulator

import (
	"slices"
	"time"

	"custody/internal/core/holder"
	"custody/internal/protocol"
)

// diskDamage is the part of a disk that concerns wrong and failed reads.
type diskDamage struct {
	setAside     []copyKey // Copies whose label the running peer has not been able to read.
	damageRecord holder.DamageRecord
}

// readLabels returns those of the copies whose labels are readable now, and sets the others aside.
func (d *disk) readLabels(keys []copyKey) []holder.StoredBatch {
	d.setAside = nil
	return d.groupCopies(slices.DeleteFunc(keys, func(key copyKey) bool {
		isUnreadable := d.copies[key].hasDamagedLabel
		if isUnreadable {
			d.setAside = append(d.setAside, key)
		}
		return isUnreadable
	}))
}

// GetDamagedLabelCount implements holder.Store.
func (d *disk) GetDamagedLabelCount() int { return len(d.setAside) }

// ReloadLabels implements holder.Store.
func (d *disk) ReloadLabels(done func([]holder.StoredBatch)) {
	d.host.process.Post(0, func() { done(d.readLabels(d.setAside)) })
}

// ReleaseUnlabelledSpace implements holder.Store. A simulated disk has no bytes without a label.
func (d *disk) ReleaseUnlabelledSpace() {}

// LoadDamageRecord implements holder.Store.
func (d *disk) LoadDamageRecord() holder.DamageRecord { return d.damageRecord }

// SaveDamageRecord implements holder.Store.
func (d *disk) SaveDamageRecord(record holder.DamageRecord) { d.damageRecord = record }

// scheduleDamageClearing plays the volunteers who clear their disks' damage, without which a small archive runs out of receivers.
func (i *injector) scheduleDamageClearing() {
	const clearingInterval = 20 * time.Second
	i.Schedule(clearingInterval, func() {
		for _, h := range i.listRunningHosts() {
			if h.node.Holder.GetRefusalReason() == protocol.RefusalDamagedDisk {
				i.recordEvent("damage cleared", "peer", h)
				h.process.Run(h.node.Holder.ClearDamage)
			}
		}
		i.scheduleDamageClearing()
	})
}
