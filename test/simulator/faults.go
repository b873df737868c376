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
	faults    []func(victim *host)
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

func (i *injector) injectAfter(delay time.Duration, chooseVictim func() *host) {
	i.Schedule(delay, func() {
		if i.isStopped {
			return
		}
		if victim := chooseVictim(); !victim.isDestroyed {
			i.faults[i.Random.IntN(len(i.faults))](victim)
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

func (i *injector) crashPeer(victim *host) {
	if i.DrawChance(0.5) {
		victim.crashPeer(true)
	} else {
		i.cutPower(victim)
	}
	if !victim.hasFixedAddress && i.DrawChance(0.2) {
		i.recordEvent("address change", "peer", victim)
		victim.changeAddress()
	}
	i.scheduleUndo(victim.startPeer)
}

func (i *injector) crashAllPeers(victim *host) {
	if i.DrawChance(0.8) {
		i.crashPeer(victim)
		return
	}
	i.recordEvent("power failure")
	for _, h := range i.hosts {
		i.cutPower(h)
		i.scheduleUndo(h.startPeer)
	}
}

func (i *injector) stopPeer(victim *host) {
	if victim.isRunning() {
		i.recordEvent("graceful stop", "peer", victim)
		victim.stopPeer(func() {
			if i.isStopped {
				victim.startPeer()
			} else {
				i.scheduleUndo(victim.startPeer)
			}
		})
	}
}

func (i *injector) pausePeer(victim *host) {
	if victim.isRunning() {
		i.recordEvent("pause", "peer", victim)
		victim.process.Pause()
		i.scheduleUndo(victim.process.Resume)
	}
}

// drawSide returns the victim and a random share of the other peers and of the clients.
func (i *injector) drawSide(victim *host, share float64) map[protocol.PeerID]bool {
	side := map[protocol.PeerID]bool{}
	for _, h := range i.hosts {
		side[h.record.ID] = h == victim || i.DrawChance(share)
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

func (i *injector) isolatePeer(victim *host) { i.addPartition("isolation", i.drawSide(victim, 0)) }

func (i *injector) splitNetwork(victim *host) { i.addPartition("split", i.drawSide(victim, 0.35)) }

// cutOneWay drops what a few peers send to some others, or what they receive from them.
func (i *injector) cutOneWay(victim *host) {
	sources, destinations := i.drawSide(victim, 0.1), i.drawSide(nil, 0.7)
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

func (i *injector) stepClock(victim *host) {
	limit := 48 * time.Hour >> i.Random.IntN(16)
	offset := i.DrawDuration(-limit, limit)
	i.recordEvent("clock step", "peer", victim, "offset", offset)
	victim.stepClock(offset)
}

func (i *injector) degradeDisk(victim *host) {
	if i.DrawChance(0.5) {
		i.recordEvent("failing disk", "peer", victim)
		victim.disk.isFailing = true
	} else {
		i.recordEvent("slow disk", "peer", victim)
		victim.disk.maxWriteTime = 16 * time.Second >> i.Random.IntN(6)
	}
	i.scheduleUndo(func() { victim.disk.isFailing, victim.disk.maxWriteTime = false, defaultWriteTime })
}

func (i *injector) corruptCopy(victim *host) {
	if keys := victim.disk.listCopyKeys(); len(keys) > 0 && i.DrawChance(0.3) {
		key := keys[i.Random.IntN(len(keys))]
		i.recordEvent("corrupt copy", "peer", victim, "object", key.object, "transfer", key.transfer)
		victim.disk.corruptCopy(key)
	}
}

func (i *injector) addPeer(*host) {
	if len(i.hosts) < i.peerCount+3 {
		i.recordEvent("join", "peer", i.joinPeer())
	}
}

func (i *injector) reportDanger(victim *host) {
	if victim.record.State != protocol.PeerActive {
		return
	}
	i.recordEvent("danger", "peer", victim)
	victim.setState(protocol.PeerDanger)
	// One peer stays in danger to the end, and must then have an empty disk.
	if slices.ContainsFunc(i.hosts, func(h *host) bool { return h != victim && h.record.State != protocol.PeerActive }) {
		i.scheduleUndo(func() { victim.setState(protocol.PeerActive) })
	}
}

func (i *injector) alertDomain(victim *host) {
	i.recordEvent("alert", "domain", victim.record.Domain)
	i.issueOrder(protocol.Order{Kind: protocol.OrderAlert, Domain: victim.record.Domain})
	i.scheduleUndo(func() {
		// The order spreads once that host runs.
		i.listHosts(func(h *host) bool { return !h.isDestroyed })[0].saveOrder(i.signOrder(protocol.Order{Kind: protocol.OrderClearAlert, Domain: victim.record.Domain}))
	})
}
