package multiraft

import (
	"math/rand/v2"

	"custody/internal/core/ledger"
	"custody/internal/protocol"
)

// BootstrapIndex is the Raft index of a generation's first snapshot. It is above
// zero so that a new replica always starts from a snapshot, which has the configuration.
const BootstrapIndex = 1

// NewReplicaID returns a random ID that is neither zero nor one of Raft's reserved IDs.
func NewReplicaID(random *rand.Rand) protocol.ReplicaID {
	return protocol.ReplicaID(random.Uint64()>>1 | 1)
}

// EncodeBootstrapRecord returns the log record from which the member id of a new group starts.
func EncodeBootstrapRecord(id protocol.ReplicaID, route protocol.Route, format protocol.FormatVersion) []byte {
	initial := ledger.New(route)
	initial.RaiseFormat(format)
	return encodeRecord(newBootstrapState(id, initial).newCompleteWrite())
}

// BootstrapGeneration starts a generation of a group with this peer as its only member. The ledger continues that of
// the local replica, if there is one. done receives the new route once the replica is durable.
func (h *Host) BootstrapGeneration(request *protocol.RecoverGroup, replaced protocol.Generation, done func(protocol.Route)) {
	group, generation := request.Group, request.Generation
	var unconfirmed ledger.UnconfirmedLog
	recovered := ledger.New(protocol.Route{Group: group})
	if survivor := h.replicas[group]; survivor != nil {
		h.deleteReplica(survivor)
		if survivor.ledger != nil {
			recovered, unconfirmed = survivor.ledger, survivor.applyProvenEntries()
		}
	}
	member := protocol.Member{Peer: h.reactor.Self, Replica: NewReplicaID(h.reactor.Random)}
	route := protocol.Route{Group: group, Position: protocol.NewPosition(generation, BootstrapIndex), Members: []protocol.Member{member}}
	if recovered.BeginGeneration(route, replaced, unconfirmed); request.MayBeForked {
		recovered.AssumeFork()
	}
	// A witness that returns later may have reached the archive's target, and its ledger merges only into a group of that version.
	recovered.RaiseFormat(max(request.Format, min(h.table.GetTargetFormat(), h.table.GetSupportedFormat(h.reactor.Self))))
	recovered.AwaitWitnesses(request.AwaitedWitnesses)
	replica := h.addReplica(newBootstrapState(member.Replica, recovered))
	replica.isTrusted = true
	h.writer.enqueueWrite(replica, replica.newCompleteWrite(), func() {
		if !replica.isDeleted {
			h.table.MergeRoute(route)
			replica.beginRestartCheck()
		}
		done(route)
	})
	h.writer.startWrite()
}
