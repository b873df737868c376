// Package simulator runs the production node on a simulated clock, network and
// disk, injects faults, and checks the archive's invariants and promises.
//
// A run is single-threaded and a function of its seed. Parity is off unless shape.Parity is set.
//
// The oracle accepts only these exceptions:
//
//   - A copy is lost, refused and never moves, if the run destroyed it.
//   - An intact copy is recorded as damaged, if the run failed two reads of it in a row.
//   - A peer of a superseded generation wipes, streams or reads, if it knows neither of the recovery nor of its revocation.
//     The clients' history is still checked.
//   - Any wipe, stream or served copy, if a test of restored witnesses has given a log two histories. That test must evaluate the result itself.
//   - A peer other than the holder hands off the recorded version, if the record is damaged or adopted, or its copy is from an aborted handoff.
//   - A protected version ends in a recovery, if a delete of unknown outcome is open, or --accept-stale left its holder unasked.
//   - A spare copy remains after the faults, if it may be the last one: it is a kept version, its label was unreadable during
//     a recovery, or both it and the recorded copy are damaged.
//   - A spare copy remains during a fault, if a later fault or change of witnesses cut its peer off from the group.
//   - An entry lowers a tolerance, if it takes one of the ways out of T2, is a handoff, reveals a write of an earlier generation,
//     or changes a stripe on which no claim has rested. A shard counts until its group is told of its loss.
//   - A copy is late during a fault, if its holder's uplink needs over 30 s for what it holds and for its first stream
//     to each failing receiver. The excess is added to the limit.
package simulator

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"runtime/debug"
	"slices"
	"time"

	"custody/internal/core/directory"
	"custody/internal/core/witness"
	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

var orderKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// shape is the size of a simulated archive.
type shape struct {
	startsAtBaseFormat bool // As an archive that release c229af4 created.
	Parity             bool // The initial value of that setting.
	// expectsRepairs makes checkConvergence require that parity has protected or rebuilt every document that it can.
	expectsRepairs bool
	storesChunks   bool // The workload also uploads large documents.
	// lacksMonitors makes every peer refuse that role, as if the monitors had been restored too. They would stop a restored group at once.
	lacksMonitors bool

	peerCount, groupCount, witnessCount int
	objectCount, clientCount            int
	epoch                               time.Duration
	// unusedGroupCount groups have neither witnesses nor objects. They cost nothing, and they raise
	// the leaders' estimate of the archive's size, so that a few objects travel in batches.
	unusedGroupCount int
	// namePadding lengthens every name, so that a few stores make logs compact and snapshots span several chunks.
	namePadding int
	// modelsChecksum gives each restarted peer bytes without a label. After a power failure it asks every group, so none may be unused.
	modelsChecksum bool
}

// step is a point in the protocol at which a fault can be injected.
type step string

const (
	stepStreamOpened    step = "stream opened"         // At the sender.
	stepBytesReceived   step = "bytes received"        // At the receiver.
	stepKeysWriting     step = "keys writing"          // At the receiver.
	stepCommitSent      step = "commit sent"           // At the receiver.
	stepWiping          step = "wiping"                // At a former holder.
	stepEntryApplied    step = "entry applied"         // At the first replica that applies it.
	stepMembersChanged  step = "configuration applied" // At the first replica that applies it.
	stepLogWriteStarted step = "log write started"     // At a witness.
)

var allSteps = []step{
	stepStreamOpened, stepBytesReceived, stepKeysWriting, stepCommitSent, stepWiping, stepEntryApplied, stepMembersChanged, stepLogWriteStarted,
}

// cluster is one simulated archive.
type cluster struct {
	*simnet.World
	shape
	archive          directory.Archive
	bootstrapMembers []protocol.PeerRecord
	bootstrapRoutes  []protocol.GroupConfig

	hosts     []*host
	hostsByID map[protocol.PeerID]*host
	clients   []*client
	objects   []protocol.ObjectID
	manifests map[value]manifest
	cuts      []*cut
	links     linkModel

	oracle  *oracle
	history *history
	// observeStep runs inside an event of the host, so it must schedule any fault instead of injecting it.
	observeStep func(step, *host)
	orderSerial uint64
	counts      map[string]int // How often each fault and result occurred.
}

// cut drops the traffic for which it returns true.
type cut func(from, to protocol.PeerID) bool

// violation is the panic value of a failed check.
type violation struct{ error }

// newCluster founds an archive and starts its peers and clients.
func newCluster(world *simnet.World, size shape) *cluster {
	c := &cluster{
		World: world, shape: size,
		archive: directory.Archive{
			GroupCount: size.groupCount + size.unusedGroupCount, WitnessCount: size.witnessCount, Epoch: size.epoch, OrderKey: orderKey.Public().(ed25519.PublicKey),
		},
		manifests: map[value]manifest{},
		hostsByID: map[protocol.PeerID]*host{}, history: &history{}, observeStep: func(step, *host) {}, counts: map[string]int{},
	}
	for range size.peerCount {
		c.bootstrapMembers = append(c.bootstrapMembers, c.addHost().record)
	}
	c.bootstrapRoutes = witness.PlanBootstrapRoutes(c.bootstrapMembers, size.groupCount, size.witnessCount, c.Random)
	c.oracle = newOracle(c)
	c.IsCut, c.GetQueueDelay, c.ObserveSend = c.isLinkCut, c.getQueueDelay, c.oracle.checkSend
	for _, bootstrapMember := range c.hosts {
		bootstrapMember.contacts = c.bootstrapMembers
		bootstrapMember.disk.records = witness.EncodeBootstrapRecords(bootstrapMember.record.ID, c.bootstrapRoutes, c.getInitialFormat())
		bootstrapMember.startPeer()
	}
	for index := range size.objectCount {
		var id protocol.ObjectID
		groupWidth := 1<<32/uint64(c.archive.GroupCount) + 1
		binary.BigEndian.PutUint32(id[:], uint32(uint64(index%size.groupCount)*groupWidth))
		binary.BigEndian.PutUint32(id[12:], uint32(index))
		if size.Parity {
			// The objects of each group take the placement classes in turn.
			binary.BigEndian.PutUint64(id[8:], uint64(index<<8|index/size.groupCount%protocol.SlotCount))
		}
		c.objects = append(c.objects, id)
	}
	for range size.clientCount {
		c.clients = append(c.clients, c.startClient(protocol.RoleWriter))
	}
	return c
}

// initialFormatOrder is in the directory of every new archive.
var initialFormatOrder = directory.SignOrder(orderKey, protocol.Order{Kind: protocol.OrderFormat, Format: protocol.NewestFormat})

var parityOffOrder = directory.SignOrder(orderKey, protocol.Order{
	Kind: protocol.OrderSettings, KeptSettings: protocol.BaseSettings, AddedSettings: protocol.SettingParity, IsParityOff: true,
})

func (s shape) getInitialFormat() protocol.FormatVersion {
	if s.startsAtBaseFormat {
		return protocol.FormatBase
	}
	return protocol.NewestFormat
}

func (c *cluster) createTable(contacts []protocol.PeerRecord) *directory.Table {
	table := directory.NewTable(c.archive)
	if !c.startsAtBaseFormat {
		_, err := table.MergeOrder(initialFormatOrder)
		c.assertNoError(err)
	}
	if !c.Parity {
		_, err := table.MergeOrder(parityOffOrder)
		c.assertNoError(err)
	}
	for _, record := range contacts {
		table.Peers.MergePeer(record)
	}
	for _, route := range c.bootstrapRoutes {
		table.Routes.MergeGroupConfig(route)
	}
	return table
}

// startProcess starts a process that dials the addresses in table.
func (c *cluster) startProcess(caller protocol.Caller, address string, table *directory.Table) *simnet.Process {
	process := c.StartProcess(caller, address)
	process.IsRevoked = table.Orders.IsRevoked
	process.ResolveAddress = func(id protocol.PeerID) string {
		record, _ := table.Peers.GetPeer(id)
		return record.Address
	}
	if c.lacksMonitors && caller.Role == protocol.RolePeer {
		process.Post(0, func() { refuseMonitorRole(process) }) // It follows the start of the node, whose handler it replaces.
	}
	return process
}

func (c *cluster) getGroup(object protocol.ObjectID) protocol.GroupID {
	return object.GetGroup(c.archive.GroupCount)
}

func (c *cluster) isLinkCut(from, to protocol.PeerID) bool {
	return slices.ContainsFunc(c.cuts, func(isCut *cut) bool { return (*isCut)(from, to) })
}

// addCut returns a function that removes the cut.
func (c *cluster) addCut(added cut) (removeCut func()) {
	c.cuts = append(c.cuts, &added)
	return func() { c.cuts = slices.DeleteFunc(c.cuts, func(other *cut) bool { return other == &added }) }
}

// isolateHosts cuts the links between the given hosts and all other processes, in both directions.
func (c *cluster) isolateHosts(hosts ...*host) (removeCut func()) {
	isInside := map[protocol.PeerID]bool{}
	for _, h := range hosts {
		isInside[h.record.ID] = true
	}
	return c.addCut(func(from, to protocol.PeerID) bool { return isInside[from] != isInside[to] })
}

func (c *cluster) signOrder(order protocol.Order) protocol.SignedOrder {
	c.orderSerial++
	order.Serial = c.orderSerial
	return directory.SignOrder(orderKey, order)
}

// issueOrder gives an order to one running peer, if there is one. Gossip takes it to the rest.
func (c *cluster) issueOrder(order protocol.Order) {
	if running := c.listRunningHosts(); len(running) > 0 {
		running[c.Random.IntN(len(running))].saveOrder(c.signOrder(order))
	}
}

func (c *cluster) setRotationPaused(isPaused bool) {
	c.issueOrder(protocol.Order{Kind: protocol.OrderSettings, Epoch: c.epoch, RotationPaused: isPaused})
}

func (c *cluster) listHosts(isIncluded func(*host) bool) []*host {
	return slices.DeleteFunc(slices.Clone(c.hosts), func(h *host) bool { return !isIncluded(h) })
}

func (c *cluster) listRunningHosts() []*host { return c.listHosts((*host).isRunning) }

// recordEvent counts an occurrence and logs it.
func (c *cluster) recordEvent(name string, attributes ...any) {
	c.counts[name]++
	c.Logger.Info(name, attributes...)
}

// failRun ends the run with a violation.
func (c *cluster) failRun(format string, arguments ...any) {
	panic(violation{fmt.Errorf("at %s: %s", c.GetNow(), fmt.Sprintf(format, arguments...))})
}

func (c *cluster) assertNoError(err error) {
	if err != nil {
		c.failRun("%v", err)
	}
}

// waitUntil runs the world until check returns nil, and fails the run with check's error after timeout.
func (c *cluster) waitUntil(timeout time.Duration, check func() error) {
	const checkInterval = 250 * time.Millisecond
	deadline := c.GetNow() + timeout
	for err := check(); err != nil; err = check() {
		if c.GetNow() >= deadline {
			c.failRun("after waiting %s: %v", timeout, err)
		}
		c.RunFor(checkInterval)
	}
}

// catchFailure returns the violation or panic that ended run, or nil.
func catchFailure(run func()) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case violation:
			err = cause.error
		default:
			err = fmt.Errorf("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	run()
	return nil
}
