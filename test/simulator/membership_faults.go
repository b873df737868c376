package simulator

import (
	"errors"
	"fmt"
	"time"

	"custody/internal/core/membership"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

var errDialTimeout = errors.New("simulated dial timeout")

// awaitDevice runs done after the time of an fsync, and not while the disk hangs.
func (d *disk) awaitDevice(done func()) {
	const pollInterval = 200 * time.Millisecond
	var pollDevice func()
	pollDevice = func() {
		if d.isHung {
			d.host.process.Post(pollInterval, pollDevice)
		} else {
			done()
		}
	}
	d.host.process.Post(d.enqueueBytes(0)+d.extraWriteTime+d.host.cluster.DrawDuration(d.maxWriteTime/8, d.maxWriteTime), pollDevice)
}

// ProbeDisk implements membership.DiskProber.
func (d *disk) ProbeDisk(done func(error)) {
	d.awaitDevice(func() {
		if d.isReadOnly || d.isFailing {
			done(errWriteFailed)
		} else {
			done(nil)
		}
	})
}

// canDial reports whether a new connection to a peer would be established.
func (h *host) canDial(id protocol.PeerID) bool {
	c, target := h.cluster, h.cluster.hostsByID[id]
	return target != nil && !target.process.IsCrashed() && h.process.ResolveAddress(id) == target.process.Address && !c.IsCut(h.record.ID, id) && !c.IsCut(id, h.record.ID)
}

// ProbeDial implements membership.DialProber.
func (h *host) ProbeDial(target protocol.PeerRecord, done func(error)) {
	if h.canDial(target.ID) {
		h.process.Post(2*h.cluster.DrawDelay(h.record.ID, target.ID), func() { done(nil) })
	} else {
		h.process.Post(membership.DialProbeTimeout, func() { done(errDialTimeout) })
	}
}

// blockDialling leaves the current process only the connections that it has, and those that others open.
func (h *host) blockDialling() (undo func()) {
	process, table := h.process, h.table
	process.ResolveAddress = func(protocol.PeerID) string { return "" }
	return func() {
		process.ResolveAddress = func(id protocol.PeerID) string {
			record, _ := table.Peers.GetPeer(id)
			return record.Address
		}
	}
}

// addVanishedPeers gives a peer the records of count others that joined through it and never answer again.
func (h *host) addVanishedPeers(count int) {
	for range count {
		id := protocol.PeerID(h.cluster.Random.Uint64())
		h.process.Run(func() {
			h.table.Peers.MergePeer(protocol.PeerRecord{ID: id, Revision: 1, Address: fmt.Sprintf("%s:7100", id)})
		})
	}
}

func (i *injector) addVanishedPeers(faultTarget *host) {
	// A recovery would wait for their revocation.
	if !i.keepsDisks && i.counts["vanished peers"] == 0 {
		i.recordEvent("vanished peers", "peer", faultTarget)
		faultTarget.addVanishedPeers(1 + i.Random.IntN(2*i.peerCount))
	}
}

// switchOffPeer lasts until the injector stops, which is usually long enough for the others to find the peer absent.
func (i *injector) switchOffPeer(faultTarget *host) {
	if i.DrawChance(0.3) {
		i.recordEvent("long absence", "peer", faultTarget)
		faultTarget.crashPeer(false)
	}
}

func (i *injector) hangDisk(faultTarget *host) {
	i.recordEvent("hung disk", "peer", faultTarget)
	faultTarget.disk.isHung = true
	i.scheduleUndo(func() { faultTarget.disk.isHung = false })
}

func (i *injector) remountReadOnly(faultTarget *host) {
	i.recordEvent("read-only disk", "peer", faultTarget)
	faultTarget.disk.isReadOnly = true
	i.scheduleUndo(func() { faultTarget.disk.isReadOnly = false })
}

func (i *injector) blockDialling(faultTarget *host) {
	i.recordEvent("blocked dialling", "peer", faultTarget)
	i.scheduleUndo(faultTarget.blockDialling())
}

func (h *host) listRelays() []protocol.PeerID {
	if !h.record.Reachability.IsOutboundOnly {
		return nil
	}
	return h.record.Reachability.Relays[:]
}

// refuseMonitorRole carries out shape.lacksMonitors in a process whose node has just started.
func refuseMonitorRole(process *simnet.Process) {
	reactor.Handle(process.Reactor, func(request reactor.Request, _ *protocol.SaveMonitorRecord) {
		request.Reply(protocol.NewError(protocol.CodeIneligible, "the test has no monitors"))
	})
}
