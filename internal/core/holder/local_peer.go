package holder

import (
	"time"

	"custody/internal/core/directory"
	"custody/internal/core/reactor"
	"custody/internal/core/routing"
	"custody/internal/protocol"
)

const (
	// queryTimeout covers a request that a group answers without a log entry, and a handshake on a slow path.
	queryTimeout = 3 * time.Second
	// commandTimeout also outlasts an election, because a command that fails wastes a reservation or a whole stream.
	commandTimeout = 8 * time.Second
)

// localPeer is what every component knows of this peer: how it reaches the archive, and whether its copies must or may leave.
type localPeer struct {
	reactor *reactor.Reactor
	table   *directory.Table
	router  *routing.Router

	isDiskDamaging  func() bool
	isStopping      bool            // Only Holder.BeginStop sets it.
	salvageReceiver protocol.PeerID // Zero unless an order lets this revoked peer send. Only salvage sets it.
}

func (p *localPeer) isRevoked() bool { return p.table.Orders.IsRevoked(p.reactor.Self) }

// isEvacuationAnnounced omits the causes of isEvacuating that neither the volunteer nor the administrator has declared.
func (p *localPeer) isEvacuationAnnounced() bool { return p.table.Peers.IsEvacuating(p.reactor.Self) }

func (p *localPeer) isEvacuating() bool {
	return p.isStopping || p.isDiskDamaging() || p.isEvacuationAnnounced() || p.isRevoked()
}

func (p *localPeer) maySend() bool { return !p.isRevoked() || p.salvageReceiver != 0 }

func (p *localPeer) getSettings() directory.Settings { return p.table.Orders.GetSettings() }

func (p *localPeer) isRotationPaused() bool { return p.getSettings().RotationPaused }

func (p *localPeer) isWitness(id protocol.GroupID) bool {
	return p.table.Routes.GetGroupConfig(id).HasPeer(p.reactor.Self)
}

func (p *localPeer) getGeneration(id protocol.GroupID) protocol.Generation {
	return p.table.Routes.GetGroupConfig(id).Position.GetGeneration()
}

func (p *localPeer) getRecord() protocol.PeerRecord {
	record, _ := p.table.Peers.GetPeer(p.reactor.Self)
	return record
}

// hasDirectPath reports whether id is another peer to which a stream needs no relay.
func (p *localPeer) hasDirectPath(id protocol.PeerID) bool {
	record, _ := p.table.Peers.GetPeer(id)
	return id != p.reactor.Self && protocol.CanConnectDirectly(p.getRecord(), record)
}

// abortTransfer asks the group to close a transfer, and then runs done. Only a later copy status tells the outcome.
func (p *localPeer) abortTransfer(id protocol.GroupID, transfer protocol.TransferID, done func()) {
	callGroup(p, id, &protocol.Abort{Transfer: transfer}, queryTimeout, func(*protocol.Done, error) { done() })
}

// callGroup stretches timeout with the measured latency of the group.
func callGroup[Reply protocol.Message](p *localPeer, id protocol.GroupID, request protocol.Message, timeout time.Duration, done func(Reply, error)) {
	routing.Call(p.router, id, request, p.router.ScaleTimeout(id, timeout), done)
}
