// Package node assembles the deterministic parts of a peer: gossip, witness, holder and recovery.
// The peer process and the simulator both run it, with different disks, networks and clocks.
package node

import (
	"time"

	"custody/internal/core/bandwidth"
	"custody/internal/core/directory"
	"custody/internal/core/holder"
	"custody/internal/core/membership"
	"custody/internal/core/multiraft"
	"custody/internal/core/reactor"
	"custody/internal/core/recovery"
	"custody/internal/core/routing"
	"custody/internal/core/standing"
	"custody/internal/core/witness"
	"custody/internal/protocol"
)

// leaderTransferTimeout is how long a stopping peer waits for others to take over its groups.
const leaderTransferTimeout = time.Second

// Config holds the dependencies of a Node and the contents of its disk.
type Config struct {
	Reactor *reactor.Reactor
	Table   *directory.Table
	// Self is the peer's directory entry. Its Revision must exceed that of every earlier start.
	Self protocol.PeerRecord

	WitnessLog         multiraft.Log
	WitnessRecords     [][]byte
	VolatileWatermarks multiraft.WatermarkStore

	Store    holder.Store
	Batches  []holder.StoredBatch
	Streamer holder.Streamer

	RecoveryDisk recovery.Disk
	Generations  protocol.SavedGenerations

	// MaxUploadRate is in bytes per second, or 0 for no limit.
	MaxUploadRate int64
	// MeanUploadRate is what the volunteer's monthly traffic allows in the long run, or 0 for no limit. It affects only the choice of witnesses.
	MeanUploadRate int64
	UplinkEstimate bandwidth.Estimate
	Uptime         membership.Uptime
	MaxBatchSize   int64 // See holder.Config.
}

// Node is one peer. Its methods must run inside the driver of its Reactor.
type Node struct {
	Holder  *holder.Holder
	Reads   *holder.ReadServer
	Witness *witness.Service
	Gossip  *directory.Gossip
	Router  *routing.Router

	reactor       *reactor.Reactor
	table         *directory.Table
	standing      *standing.Monitor
	uploadLimits  []int64
	uptime        membership.Uptime
	stopStartedAt reactor.Instant
}

// New starts a peer. It fails only if the witness records are inconsistent.
func New(config Config) (*Node, error) {
	config.Reactor.SetPeerFormats(config.Table.Peers.GetSupportedFormat)
	witnessService, err := witness.New(config.Reactor, config.Table, config.WitnessLog, config.WitnessRecords, config.VolatileWatermarks)
	if err != nil {
		return nil, err
	}
	n := &Node{
		reactor: config.Reactor, table: config.Table, Witness: witnessService, Router: routing.New(config.Reactor, config.Table),
		uploadLimits: []int64{config.MaxUploadRate, config.MeanUploadRate}, uptime: config.Uptime,
	}
	// The first record has the traits, because the traffic of its replicas may soon keep a slow peer from spreading a second.
	n.updateTraits(&config.Self, config.UplinkEstimate.Uplink)
	n.Gossip = directory.NewGossip(config.Reactor, config.Table, config.Self)
	n.standing = standing.NewMonitor(config.Reactor, config.Table, n.Gossip, n.Router)
	if witnessService.MayBeRestored() {
		n.standing.RecordReboot()
	}
	membership.StartLiveness(config.Reactor, config.Table, n.Gossip, n.Witness.ListHolders)
	n.Holder = holder.New(holder.Config{
		Reactor: config.Reactor, Table: config.Table, Router: n.Router,
		Health: membership.NewHealth(config.Reactor, config.Table, n.Gossip, config.Store, config.Streamer),
		Store:  config.Store, Streamer: config.Streamer, MaxUploadRate: config.MaxUploadRate, UplinkEstimate: config.UplinkEstimate,
		MaxBatchSize: config.MaxBatchSize,
	}, config.Batches)
	recovery.StartService(recovery.ServiceConfig{
		Reactor: config.Reactor, Table: config.Table, Router: n.Router, Holder: n.Holder, Witness: n.Witness, Disk: config.RecoveryDisk,
	}, config.Generations)
	n.Witness.SetHolder(n.Holder)
	n.Reads = holder.NewReadServer(n.Holder)
	n.watchRevocation()
	n.watchTraits()
	return n, nil
}

// SetState announces the peer's state. The caller must have made it durable.
func (n *Node) SetState(state protocol.PeerState) {
	n.Gossip.UpdateSelf(func(record *protocol.PeerRecord) { record.State = state })
}

// IsEvacuating reports whether the peer is evacuating, on its own report or the administrator's order.
func (n *Node) IsEvacuating() bool {
	return n.table.Peers.IsEvacuating(n.reactor.Self) || n.IsRevoked()
}

// IsEmpty reports whether the disk has no copy and no custody log.
func (n *Node) IsEmpty() bool { return n.Holder.IsEmpty() && n.Witness.IsEmpty() }

// BeginStop starts a graceful stop, which hands off leaderships, seats and copies. It records nothing durable.
func (n *Node) BeginStop() {
	n.stopStartedAt = n.reactor.GetNow()
	n.Gossip.UpdateSelf((*protocol.PeerRecord).MarkStopping)
	n.Witness.BeginStop()
	n.Holder.BeginStop()
}

// IsGeneralShutdown reports whether other peers are stopping, and no eligible one stays. No receiver will then appear soon.
func (n *Node) IsGeneralShutdown() bool {
	hasStoppingPeer := false
	for id := range membership.DrawPeers(n.reactor.Random, n.table) {
		if id == n.reactor.Self || !n.table.Peers.IsEligible(id) {
			continue
		}
		if !n.table.Peers.IsStopping(id) {
			return false
		}
		hasStoppingPeer = true
	}
	return hasStoppingPeer
}

// IsStopComplete reports whether a stopping peer has nothing to gain by waiting.
func (n *Node) IsStopComplete() bool {
	hasWaited := n.reactor.GetNow()-n.stopStartedAt >= leaderTransferTimeout
	return n.IsRevoked() || n.Holder.IsDrained() && !n.Witness.AwaitsSuccessor() && (hasWaited || n.Witness.GetStatus().LeaderCount == 0)
}
