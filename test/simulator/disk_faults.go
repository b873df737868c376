package simulator

import (
	"time"

	"custody/internal/protocol"
)

func (i *injector) failReads(victim *host) {
	i.recordEvent("read errors", "peer", victim)
	victim.disk.readErrorProbability = []float64{0.3, 1}[i.Random.IntN(2)]
	if i.DrawChance(0.5) && victim.isRunning() { // Labels are read at the start.
		victim.crashPeer(true)
		victim.startPeer()
	}
	i.scheduleUndo(func() { victim.disk.readErrorProbability = 0 })
}

func (i *injector) corruptWrites(victim *host) {
	if i.DrawChance(0.5) {
		i.recordEvent("corrupting disk", "peer", victim)
		victim.disk.corruptionProbability = 0.3
	} else {
		i.recordEvent("bad memory", "peer", victim)
		victim.disk.rejectionProbability = 0.7
	}
	i.scheduleUndo(func() { victim.disk.corruptionProbability, victim.disk.rejectionProbability = 0, 0 })
}

func (i *injector) damageLabels(victim *host) {
	if i.DrawChance(0.5) {
		victim.disk.tearsSectors = true
		i.scheduleUndo(func() { victim.disk.tearsSectors = false })
		return
	}
	i.crashPeer(victim)
	if keys := victim.disk.listCopyKeys(); len(keys) > 0 {
		i.recordEvent("damaged label", "peer", victim)
		victim.disk.damageLabel(keys[i.Random.IntN(len(keys))])
	}
}

// damageWitnessLog counts as the loss of a disk, because it retires every replica.
func (i *injector) damageWitnessLog(victim *host) {
	if i.keepsDisks || !i.isRepaired(i.diskLoss) {
		return
	}
	i.crashPeer(victim)
	if count := len(victim.disk.records); count > 0 {
		i.recordEvent("damaged witness log", "peer", victim)
		i.diskLoss = i.describeLoss(victim)
		victim.disk.damageRecordAt(i.Random.IntN(count))
	}
}

func (i *injector) fillDisk(victim *host) {
	i.recordEvent("full disk", "peer", victim)
	victim.disk.isFull = true
	i.scheduleUndo(func() { victim.disk.isFull = false })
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
