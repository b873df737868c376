package simulator

import (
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

// GetWriteLoad implements holder.Store.
func (d *disk) GetWriteLoad() writemeter.Load { return d.meter.GetLoad(d.host.cluster.GetNow()) }
