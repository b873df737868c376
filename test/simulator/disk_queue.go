package simulator

import (
	"slices"
	"time"

	"custody/internal/core/writemeter"
)

// diskQueue is the device of a disk. It serves one request at a time, so keys, wipes and the witness log wait behind the bytes of transfers.
type diskQueue struct {
	writeRate float64 // In bytes per second. Zero is no limit.
	idleAt    time.Duration
	meter     writemeter.Meter
	// deviceOwner, unless nil, is another disk whose device serves this one too.
	deviceOwner *disk

	derivationSyncStarts []*time.Duration // Oldest first.
}

// enqueueBytes returns the time until the device has written byteCount further bytes. Nothing cancels them.
func (d *disk) enqueueBytes(byteCount int64) time.Duration {
	if d.writeRate == 0 {
		return 0
	}
	if d.deviceOwner != nil {
		return d.deviceOwner.enqueueBytes(byteCount)
	}
	now := d.host.cluster.GetNow()
	d.idleAt = max(d.idleAt, now) + time.Duration(float64(byteCount)/d.writeRate*float64(time.Second))
	return d.idleAt - now
}

// syncBytes makes the bytes of a transfer durable. Without a writeRate, done runs before it returns.
func (d *disk) syncBytes(byteCount int64, done func()) {
	c := d.host.cluster
	endSync := d.meter.BeginSync(c.GetNow(), byteCount)
	finishSync := func() {
		endSync(c.GetNow())
		done()
	}
	if d.writeRate == 0 {
		finishSync()
		return
	}
	d.enqueueBytes(byteCount)
	d.awaitDevice(finishSync)
}

// beginDerivationSync makes the age of a sync of a derivation's bytes or keys count as the disk's delay, as the meter of a real store does.
func (d *disk) beginDerivationSync() (endSync func()) {
	startedAt := new(d.host.cluster.GetNow())
	d.derivationSyncStarts = append(d.derivationSyncStarts, startedAt)
	return func() {
		d.derivationSyncStarts = slices.DeleteFunc(d.derivationSyncStarts, func(other *time.Duration) bool { return other == startedAt })
	}
}

// GetWriteLoad implements holder.Store.
func (d *disk) GetWriteLoad() writemeter.Load {
	now := d.host.cluster.GetNow()
	load := d.meter.GetLoad(now)
	if len(d.derivationSyncStarts) > 0 {
		load.Delay = max(load.Delay, now-*d.derivationSyncStarts[0])
	}
	return load
}
