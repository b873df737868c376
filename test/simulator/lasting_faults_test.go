package simulator

import (
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

// lastingFault starts a fault that only the returned function ends.
type lastingFault func(i *injector, faultTarget *host) (undo func())

var lastingFaults = []lastingFault{
	cutRandomLinks, splitAroundPeer, failIncomingStreams, fillQuotas, slowDownDisk, slowDownUplink, startDanger, stopProcess,
}

// TestLastingFaultSeeds keeps each fault for longer than P5's limit, and checks progress meanwhile.
func TestLastingFaultSeeds(t *testing.T) {
	t.Parallel()
	const seedDivisor = 4 // A run is several times as long as one of TestSeeds.
	runSeeds(t, func(seed uint64) Result {
		if (seed-*firstSeed)%seedDivisor != 0 {
			return Result{}
		}
		return runScenario(seed, getTraceOutput(), drawLastingFaultShape, runLastingFaults)
	})
}

func drawLastingFaultShape(world *simnet.World) shape {
	size := drawShape(world)
	size.peerCount += []int{0, 4, 16}[world.Random.IntN(3)]
	return size
}

func runLastingFaults(c *cluster) {
	const roundCount = 2
	c.loadObjects([]int64{smallObjectSize, smallObjectSize, 300_000}[c.Random.IntN(3)])
	// Frequent overwrites would move the objects that rotation leaves behind.
	load := c.startWorkload([]time.Duration{4 * time.Second, time.Minute, time.Minute}[c.Random.IntN(3)])
	progress, faults := newProgressOracle(c), &injector{cluster: c}
	for range roundCount {
		var undoSteps []func()
		for range 1 + c.Random.IntN(4) {
			progress.runChecks(c.DrawDuration(0, c.epoch))
			undoSteps = append(undoSteps, lastingFaults[c.Random.IntN(len(lastingFaults))](faults, c.drawFaultTarget()))
			progress.changedAt = c.GetNow()
		}
		progress.runChecks(c.epoch + 2*protocol.GracePeriod)
		c.recordEvent("faults stop")
		for _, undo := range undoSteps {
			undo()
		}
		progress.changedAt = c.GetNow()
	}
	load.stopWorkload()
	c.checkConvergence()
}

// drawFaultTarget prefers holders.
func (c *cluster) drawFaultTarget() *host {
	if c.DrawChance(0.5) {
		return c.getHolder(c.objects[c.Random.IntN(len(c.objects))])
	}
	return c.hosts[c.Random.IntN(len(c.hosts))]
}

func cutRandomLinks(i *injector, _ *host) (undo func()) {
	share, isCut := []float64{0.05, 0.15, 0.3}[i.Random.IntN(3)], map[[2]protocol.PeerID]bool{}
	for index, first := range i.hosts {
		for _, second := range i.hosts[:index] {
			if i.DrawChance(share) {
				isCut[[2]protocol.PeerID{first.record.ID, second.record.ID}] = true
			}
		}
	}
	i.recordEvent("broken links", "links", isCut)
	return i.addCut(func(from, to protocol.PeerID) bool {
		return isCut[[2]protocol.PeerID{from, to}] || isCut[[2]protocol.PeerID{to, from}]
	})
}

// splitAroundPeer leaves faultTarget connected to both sides.
func splitAroundPeer(i *injector, faultTarget *host) (undo func()) {
	side, id := i.drawSide(faultTarget, 0.5), faultTarget.record.ID
	i.recordEvent("partial split", "side", side, "peer", faultTarget)
	return i.addCut(func(from, to protocol.PeerID) bool { return from != id && to != id && side[from] != side[to] })
}

// changeHosts calls setFault with true for a random share of the hosts.
func (i *injector) changeHosts(name string, setFault func(h *host, isActive bool)) (undo func()) {
	side := i.drawSide(nil, []float64{0.2, 0.5, 0.8}[i.Random.IntN(3)])
	faultTargets := i.listHosts(func(h *host) bool { return side[h.record.ID] })
	i.recordEvent(name, "peers", faultTargets)
	for _, h := range faultTargets {
		setFault(h, true)
	}
	return func() {
		for _, h := range faultTargets {
			setFault(h, false)
		}
	}
}

func failIncomingStreams(i *injector, _ *host) (undo func()) {
	return i.changeHosts("failing receivers", func(h *host, isActive bool) {
		h.failsStreams, h.rejectedSenders = isActive, nil
		if isActive {
			h.rejectedSenders = map[*host]bool{}
		}
	})
}

func fillQuotas(i *injector, _ *host) (undo func()) {
	return i.changeHosts("full peers", func(h *host, isActive bool) {
		h.disk.quota = 0
		if isActive {
			h.disk.quota = 1
		}
	})
}

func slowDownDisk(i *injector, faultTarget *host) (undo func()) {
	faultTarget.disk.maxWriteTime = 4 * time.Second >> i.Random.IntN(4)
	i.recordEvent("slow disk", "peer", faultTarget, "max_write_time", faultTarget.disk.maxWriteTime)
	return func() { faultTarget.disk.maxWriteTime = defaultWriteTime }
}

func slowDownUplink(i *injector, faultTarget *host) (undo func()) {
	faultTarget.uplink.rate = float64(int(4e6) / 8 >> i.Random.IntN(5))
	i.recordEvent("slow uplink", "peer", faultTarget, "rate", faultTarget.uplink.rate)
	return func() { faultTarget.uplink.rate = defaultLinkRate }
}

func startDanger(i *injector, faultTarget *host) (undo func()) {
	i.recordEvent("danger", "peer", faultTarget)
	faultTarget.setState(protocol.PeerDanger)
	return func() { faultTarget.setState(protocol.PeerActive) }
}

func stopProcess(i *injector, faultTarget *host) (undo func()) {
	faultTarget.crashPeer(i.DrawChance(0.5))
	return faultTarget.startPeer
}
