package simulator

import (
	"time"

	"custody/internal/protocol"
)

func (i *injector) failReads(faultTarget *host) {
	i.recordEvent("read errors", "peer", faultTarget)
	faultTarget.disk.readErrorProbability = []float64{0.3, 1}[i.Random.IntN(2)]
	if i.DrawChance(0.5) && faultTarget.isRunning() { // Labels are read at the start.
		faultTarget.crashPeer(true)
		faultTarget.startPeer()
	}
	i.scheduleUndo(func() { faultTarget.disk.readErrorProbability = 0 })
}

func (i *injector) corruptWrites(faultTarget *host) {
	if i.DrawChance(0.5) {
		i.recordEvent("corrupting disk", "peer", faultTarget)
		faultTarget.disk.corruptionProbability = 0.3
	} else {
		i.recordEvent("bad memory", "peer", faultTarget)
		faultTarget.disk.rejectionProbability = 0.7
	}
	i.scheduleUndo(func() { faultTarget.disk.corruptionProbability, faultTarget.disk.rejectionProbability = 0, 0 })
}

func (i *injector) damageLabels(faultTarget *host) {
	if i.DrawChance(0.5) {
		faultTarget.disk.tearsSectors = true
		i.scheduleUndo(func() { faultTarget.disk.tearsSectors = false })
		return
	}
	i.crashPeer(faultTarget)
	if keys := faultTarget.disk.listCopyKeys(); len(keys) > 0 {
		i.recordEvent("damaged label", "peer", faultTarget)
		faultTarget.disk.damageLabel(keys[i.Random.IntN(len(keys))])
	}
}

// damageWitnessLog counts as the loss of a disk, because it retires every replica.
func (i *injector) damageWitnessLog(faultTarget *host) {
	if i.keepsDisks || !i.isRepaired(i.diskLoss) {
		return
	}
	i.crashPeer(faultTarget)
	if count := len(faultTarget.disk.records); count > 0 {
		i.recordEvent("damaged witness log", "peer", faultTarget)
		i.diskLoss = i.describeLoss(faultTarget)
		faultTarget.disk.damageRecordAt(i.Random.IntN(count))
	}
}

func (i *injector) fillDisk(faultTarget *host) {
	i.recordEvent("full disk", "peer", faultTarget)
	faultTarget.disk.isFull = true
	i.scheduleUndo(func() { faultTarget.disk.isFull = false })
}

// scheduleDamageClearing plays the volunteers who clear their disks' damage, without which a small archive runs out of receivers.
func (i *injector) scheduleDamageClearing() {
	const clearingInterval = 20 * time.Second
	i.Schedule(clearingInterval, func() {
		for _, h := range i.listRunningHosts() {
			if h.node.Holder.GetRefusalReason() == protocol.RefusalDamagedDisk || len(h.disk.setAside) > 0 {
				i.recordEvent("damage cleared", "peer", h)
				h.process.Run(h.disk.discardDamagedLabels)
				h.process.Run(h.node.Holder.ClearDamage)
			}
		}
		i.scheduleDamageClearing()
	})
}
