package simulator

import (
	"slices"
	"time"

	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

const (
	// maxFaultDuration exceeds the timeouts after which a witness is replaced.
	maxFaultDuration = 50 * time.Second
	stopTimeout      = 8 * time.Second
)

// injector injects random faults, and undoes each after a while or when it stops.
type injector struct {
	*cluster
	faults    []func(faultTarget *host)
	undoSteps []func()
	isStopped bool
	diskLoss  *diskLoss // The last one, until the groups have replaced its replicas.
	// keepsDisks disables loseDisk and reboots, for a scenario that destroys disks itself.
	keepsDisks bool
}

// startFaults injects a fault about every meanInterval, and at some protocol steps.
// Each run uses only some kinds of fault, so that the rare effects of one kind are not masked by the others.
func (c *cluster) startFaults(meanInterval time.Duration) *injector {
	i := &injector{cluster: c}
	for _, fault := range []func(*host){
		i.crashPeer, i.crashPeer, i.crashAllPeers, i.stopPeer, i.pausePeer, i.isolatePeer, i.splitNetwork, i.cutOneWay,
		i.degradeNetwork, i.stepClock, i.degradeDisk, i.corruptCopy, i.loseDisk, i.loseDisk, i.reportDanger, i.alertDomain, i.addPeer,
		i.failReads, i.corruptWrites, i.damageLabels, i.damageWitnessLog, i.fillDisk,
		i.hangDisk, i.remountReadOnly, i.blockDialling, i.switchOffPeer, i.addVanishedPeers,
	} {
		if c.DrawChance(0.5) {
			i.faults = append(i.faults, fault)
		}
	}
	if len(i.faults) == 0 {
		i.faults = append(i.faults, i.crashPeer)
	}
	i.scheduleFault(meanInterval)
	i.scheduleDamageClearing()
	probabilities := map[step]float64{}
	for _, name := range allSteps {
		probabilities[name] = []float64{0, 0, 0.005, 0.03}[c.Random.IntN(4)]
	}
	probabilities[stepMembersChanged] *= 10
	probabilities[stepLogWriteStarted] /= 5
	c.observeStep = func(name step, h *host) {
		if c.DrawChance(probabilities[name]) {
			i.injectAfter(c.DrawDuration(0, c.DrawDuration(0, 20*time.Millisecond)), func() *host { return h })
		}
	}
	return i
}

func (i *injector) scheduleFault(meanInterval time.Duration) {
	delay := i.DrawDuration(0, 2*meanInterval)
	i.injectAfter(delay, func() *host {
		i.scheduleFault(meanInterval)
		return i.hosts[i.Random.IntN(len(i.hosts))]
	})
}

func (i *injector) injectAfter(delay time.Duration, chooseTarget func() *host) {
	i.Schedule(delay, func() {
		if i.isStopped {
			return
		}
		if faultTarget := chooseTarget(); !faultTarget.isDestroyed {
			i.faults[i.Random.IntN(len(i.faults))](faultTarget)
		}
	})
}

// scheduleUndo runs undo once, after a random time that is often short, or when the injector stops.
func (i *injector) scheduleUndo(undo func()) {
	isUndone := false
	undoOnce := func() {
		if !isUndone {
			isUndone = true
			undo()
		}
	}
	i.undoSteps = append(i.undoSteps, undoOnce)
	i.Schedule(i.DrawDuration(0, maxFaultDuration>>i.Random.IntN(5)), undoOnce)
}

// stopFaults ends every fault, except clock errors, lost disks and evacuations that have enough receivers.
func (i *injector) stopFaults() {
	i.recordEvent("faults stop")
	i.isStopped, i.observeStep = true, func(step, *host) {}
	for _, undo := range i.undoSteps {
		undo()
	}
	for _, h := range i.hosts {
		h.startPeer()
	}
	i.admitWaitingReplicas()
}

func (i *injector) crashPeer(faultTarget *host) {
	if i.DrawChance(0.5) {
		faultTarget.crashPeer(true)
	} else {
		i.cutPower(faultTarget)
	}
	if !faultTarget.hasFixedAddress && i.DrawChance(0.2) {
		i.recordEvent("address change", "peer", faultTarget)
		faultTarget.changeAddress()
	}
	i.scheduleUndo(faultTarget.startPeer)
}

func (i *injector) crashAllPeers(faultTarget *host) {
	if i.DrawChance(0.8) {
		i.crashPeer(faultTarget)
		return
	}
	i.recordEvent("power failure")
	for _, h := range i.hosts {
		i.cutPower(h)
		i.scheduleUndo(h.startPeer)
	}
}

func (i *injector) stopPeer(faultTarget *host) {
	if faultTarget.isRunning() {
		i.recordEvent("graceful stop", "peer", faultTarget)
		faultTarget.stopPeer(func() {
			if i.isStopped {
				faultTarget.startPeer()
			} else {
				i.scheduleUndo(faultTarget.startPeer)
			}
		})
	}
}

func (i *injector) pausePeer(faultTarget *host) {
	if faultTarget.isRunning() {
		i.recordEvent("pause", "peer", faultTarget)
		faultTarget.process.Pause()
		i.scheduleUndo(faultTarget.process.Resume)
	}
}

// drawSide returns faultTarget and a random share of the other peers and of the clients.
func (i *injector) drawSide(faultTarget *host, share float64) map[protocol.PeerID]bool {
	side := map[protocol.PeerID]bool{}
	for _, h := range i.hosts {
		side[h.record.ID] = h == faultTarget || i.DrawChance(share)
	}
	for _, cl := range i.clients {
		side[cl.process.Caller.ID] = i.DrawChance(max(share, 0.3))
	}
	return side
}

func (i *injector) addPartition(name string, side map[protocol.PeerID]bool) {
	i.recordEvent(name, "side", side)
	i.scheduleUndo(i.addCut(func(from, to protocol.PeerID) bool { return side[from] != side[to] }))
}

func (i *injector) isolatePeer(faultTarget *host) {
	i.addPartition("isolation", i.drawSide(faultTarget, 0))
}

func (i *injector) splitNetwork(faultTarget *host) {
	i.addPartition("split", i.drawSide(faultTarget, 0.35))
}

// cutOneWay drops what a few peers send to some others, or what they receive from them.
func (i *injector) cutOneWay(faultTarget *host) {
	sources, destinations := i.drawSide(faultTarget, 0.1), i.drawSide(nil, 0.7)
	if i.DrawChance(0.5) {
		sources, destinations = destinations, sources
	}
	i.recordEvent("one-way cut", "sources", sources, "destinations", destinations)
	i.scheduleUndo(i.addCut(func(from, to protocol.PeerID) bool { return sources[from] && destinations[to] }))
}

func (i *injector) degradeNetwork(*host) {
	drawProbability := func(limit float64) float64 { return float64(i.Random.IntN(2)) * i.Random.Float64() * limit }
	healthy := simnet.Conditions{MaxLatency: i.Conditions.MaxLatency}
	i.Conditions = simnet.Conditions{
		MaxLatency: healthy.MaxLatency, LossProbability: drawProbability(0.2), DuplicateProbability: drawProbability(0.3),
		DelayProbability: drawProbability(0.3), MaxDelay: 30 * time.Second >> i.Random.IntN(8), DisconnectProbability: drawProbability(0.03),
	}
	i.recordEvent("degraded network", "conditions", i.Conditions)
	i.scheduleUndo(func() { i.Conditions = healthy })
}

func (i *injector) stepClock(faultTarget *host) {
	limit := 48 * time.Hour >> i.Random.IntN(16)
	offset := i.DrawDuration(-limit, limit)
	i.recordEvent("clock step", "peer", faultTarget, "offset", offset)
	faultTarget.stepClock(offset)
}

func (i *injector) degradeDisk(faultTarget *host) {
	if i.DrawChance(0.5) {
		i.recordEvent("failing disk", "peer", faultTarget)
		faultTarget.disk.isFailing = true
	} else {
		i.recordEvent("slow disk", "peer", faultTarget)
		faultTarget.disk.maxWriteTime = 16 * time.Second >> i.Random.IntN(6)
	}
	i.scheduleUndo(func() { faultTarget.disk.isFailing, faultTarget.disk.maxWriteTime = false, defaultWriteTime })
}

func (i *injector) corruptCopy(faultTarget *host) {
	if keys := faultTarget.disk.listCopyKeys(); len(keys) > 0 && i.DrawChance(0.3) {
		key := keys[i.Random.IntN(len(keys))]
		i.recordEvent("corrupt copy", "peer", faultTarget, "object", key.object, "transfer", key.transfer)
		faultTarget.disk.corruptCopy(key)
	}
}

func (i *injector) addPeer(*host) {
	if len(i.hosts) < i.peerCount+3 {
		i.recordEvent("join", "peer", i.joinPeer())
	}
}

func (i *injector) reportDanger(faultTarget *host) {
	if faultTarget.record.State != protocol.PeerActive {
		return
	}
	i.recordEvent("danger", "peer", faultTarget)
	faultTarget.setState(protocol.PeerDanger)
	// One peer stays in danger to the end, and must then have an empty disk.
	if slices.ContainsFunc(i.hosts, func(h *host) bool { return h != faultTarget && h.record.State != protocol.PeerActive }) {
		i.scheduleUndo(func() { faultTarget.setState(protocol.PeerActive) })
	}
}

func (i *injector) alertDomain(faultTarget *host) {
	i.recordEvent("alert", "domain", faultTarget.record.Domain)
	i.issueOrder(protocol.Order{Kind: protocol.OrderAlert, Domain: faultTarget.record.Domain})
	i.scheduleUndo(func() {
		// The order spreads once that host runs.
		i.listHosts(func(h *host) bool { return !h.isDestroyed })[0].saveOrder(i.signOrder(protocol.Order{Kind: protocol.OrderClearAlert, Domain: faultTarget.record.Domain}))
	})
}
