package simulator

import (
	"fmt"
	"time"

	"custody/internal/core/bandwidth"
	"custody/internal/core/directory"
	"custody/internal/core/membership"
	"custody/internal/core/multiraft"
	"custody/internal/core/node"
	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

const (
	domainCount     = 6
	defaultLinkRate = 2_500_000 // Bytes per second.
	// revisionsPerBoot exceeds the number of times that one process changes its record.
	revisionsPerBoot = 1 << 16
)

// host is a volunteer's machine: what survives a restart of its peer.
type host struct {
	cluster  *cluster
	record   protocol.PeerRecord
	contacts []protocol.PeerRecord
	disk     *disk
	// tableFile is the directory as last saved, or nil.
	tableFile   []byte
	generations protocol.SavedGenerations
	// orders were given to this peer by the administrator, and saved at once.
	orders           []protocol.SignedOrder
	wallClockOffset  time.Duration
	uplink, downlink direction
	pace             float64 // Of handoffs, in bytes per second. Zero is unlimited.
	// hasFixedAddress holds for every second host, so that peers that move can still find each other.
	hasFixedAddress      bool
	isDestroyed          bool
	dropsStreams         bool // Its data connections stall, while its messages arrive.
	dropsIncomingStreams bool // The same for the handoffs to it.
	failsStreams         bool // It accepts offers and passes its health checks, but stores no transfer.
	// rejectedSenders, if not nil, records the hosts whose streams this one has failed to store.
	rejectedSenders map[*host]bool
	// rejectedSendDuration is the uplink time of its first stream to each host that has it in rejectedSenders.
	rejectedSendDuration time.Duration
	// isGivenUp is set once a recovery has gone ahead without the host, which may then still run the superseded generation.
	isGivenUp bool

	// watermarks outlast a crash of the peer, but not a reboot.
	watermarks watermarkMap

	// The current or last run of the peer.
	process *simnet.Process
	table   *directory.Table
	node    *node.Node

	uplinkEstimate bandwidth.Estimate
	uptime         membership.Uptime
	maxUploadRate  int64 // Takes effect when the peer starts.
}

// watermarkMap implements multiraft.WatermarkStore.
type watermarkMap map[protocol.GroupID]multiraft.VolatileWatermark

func (m watermarkMap) LoadWatermark(group protocol.GroupID) multiraft.VolatileWatermark {
	return m[group]
}

func (m watermarkMap) SaveWatermark(group protocol.GroupID, mark multiraft.VolatileWatermark) {
	m[group] = mark
}

func (c *cluster) addHost() *host {
	index := len(c.hosts)
	h := &host{cluster: c, uplink: direction{rate: defaultLinkRate}, downlink: direction{rate: 5 * defaultLinkRate}, hasFixedAddress: index%2 == 0, record: protocol.PeerRecord{
		// The low bits make traces readable, and the high bits spread peers over the ring of IDs.
		ID:       protocol.PeerID(c.Random.Uint64()<<48 | uint64(index+1)),
		Revision: revisionsPerBoot, Address: fmt.Sprintf("host%d:7100", index), Domain: fmt.Sprintf("domain%d", index%domainCount),
		SoftwareVersion: protocol.DescribeSoftware("", protocol.NewestFormat),
	}}
	h.disk, h.watermarks = newDisk(h), watermarkMap{}
	c.hosts, c.hostsByID[h.record.ID] = append(c.hosts, h), h
	return h
}

// joinPeer starts a new peer whose invitation lists a few contacts.
func (c *cluster) joinPeer() *host {
	const contactCount = 4
	contacts := c.listHosts(func(h *host) bool { return h.hasFixedAddress && !h.isDestroyed })
	joiner := c.addHost()
	for _, contact := range contacts[:min(contactCount, len(contacts))] {
		joiner.contacts = append(joiner.contacts, contact.record)
	}
	joiner.startPeer()
	return joiner
}

func (h *host) String() string { return h.record.ID.String() }

func (h *host) isRunning() bool { return !h.process.IsCrashed() && !h.process.IsPaused() }

// startPeer starts the peer from the contents of the disk, unless it is already started or destroyed.
func (h *host) startPeer() {
	c := h.cluster
	if h.process != nil {
		if h.isDestroyed || !h.process.IsCrashed() {
			return
		}
		h.record.Revision += revisionsPerBoot
		c.Logger.Info("restart", "peer", h)
	}
	h.table = c.createTable(h.contacts)
	if h.tableFile != nil {
		c.assertNoError(h.table.MergeEncoded(h.tableFile))
	}
	for _, order := range h.orders {
		h.mergeOrder(order)
	}
	h.process = c.startProcess(protocol.Caller{ID: h.record.ID, Role: protocol.RolePeer}, h.record.Address, h.table)
	h.process.WallClockOffset, h.pace = h.wallClockOffset, 0
	h.process.Relays = h.listRelays()
	h.process.Run(func() {
		started, err := node.New(node.Config{
			Reactor: h.process.Reactor, Table: h.table, Self: h.record,
			WitnessLog: h.disk, WitnessRecords: h.disk.records, VolatileWatermarks: h.watermarks,
			Store: h.disk, Batches: h.disk.listBatches(), Streamer: h,
			MaxUploadRate: h.maxUploadRate, UplinkEstimate: h.uplinkEstimate, Uptime: h.uptime,
			RecoveryDisk: h, Generations: h.generations,
		})
		c.assertNoError(err)
		h.node = started
		started.HandleRequests(h)
		c.oracle.watchReplicas(h)
	})
}

// crashPeer ends the peer's process. Each write that was not yet durable is kept or lost at random.
func (h *host) crashPeer(closesConnections bool) {
	if h.process.IsCrashed() {
		return
	}
	h.cluster.recordEvent("crash", "peer", h)
	h.checkRetirements()
	h.uplinkEstimate, h.uptime = h.node.Holder.GetUplinkEstimate(), h.node.GetUptime()
	// The directory is saved lazily, so the file may be from an earlier run.
	if h.cluster.DrawChance(0.7) {
		h.tableFile = h.table.Encode()
	}
	h.process.Crash(closesConnections)
	h.disk.interruptWrites()
}

func (h *host) restartPeer() {
	h.crashPeer(true)
	h.startPeer()
}

// cutPower ends the peer's process, and erases the memory of the machine.
func (h *host) cutPower() {
	h.crashPeer(false)
	h.cluster.recordEvent("reboot", "peer", h)
	clear(h.watermarks)
	h.disk.recordStop(true)
}

// checkRetirements fails the run if the current process has taken an intact disk for a rolled-back one.
func (h *host) checkRetirements() {
	retiredCount := int(h.node.Witness.GetStatus().RetiredCount)
	if retiredCount > 0 && !h.disk.wasRestored {
		h.cluster.failRun("peer %s retired %d replicas although its disk is intact", h, retiredCount)
	}
	h.cluster.counts["retired replica"] += retiredCount
}

// destroyHost removes the machine for good, with its copies.
func (h *host) destroyHost() {
	h.crashPeer(false)
	h.isDestroyed = true
	h.disk.restoreImage(diskImage{})
}

// stopPeer stops the peer as SIGTERM does, and then runs done, unless the peer crashes first.
func (h *host) stopPeer(done func()) { h.stopPeerWithin(stopTimeout, done) }

// stopPeerWithin is stopPeer with the given --stop-timeout.
func (h *host) stopPeerWithin(timeout time.Duration, done func()) {
	const pollInterval = 100 * time.Millisecond
	c, process, stopping, deadline := h.cluster, h.process, h.node, h.cluster.GetNow()+timeout
	process.Run(stopping.BeginStop)
	var pollCompletion func()
	pollCompletion = func() {
		switch {
		case process.IsCrashed():
		case c.GetNow() >= deadline || stopping.IsStopComplete():
			h.crashPeer(true)
			done()
		default:
			c.Schedule(pollInterval, pollCompletion)
		}
	}
	pollCompletion()
}

func (h *host) saveOrder(order protocol.SignedOrder) {
	h.orders = append(h.orders, order)
	h.process.Run(func() { h.mergeOrder(order) })
}

func (h *host) mergeOrder(order protocol.SignedOrder) {
	_, err := h.table.MergeOrder(order)
	h.cluster.assertNoError(err)
}

func (h *host) setState(state protocol.PeerState) {
	h.record.State = state
	// A paused peer runs this later, and must then announce the newest state.
	h.process.Run(func() { h.node.SetState(h.record.State) })
}

func (h *host) stepClock(offset time.Duration) {
	h.wallClockOffset += offset
	h.process.WallClockOffset = h.wallClockOffset
}

func (h *host) changeAddress() {
	h.record.Address = fmt.Sprintf("moved%d:7100", h.cluster.Random.Uint32())
}
