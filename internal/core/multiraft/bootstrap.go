package multiraft

import (
	"math/rand/v2"

	"custody/internal/core/multiraft/restart"
	"custody/internal/core/statemachine"
	"custody/internal/protocol"
)

// BootstrapIndex is the Raft index of a generation's first snapshot.
const BootstrapIndex = restart.BootstrapIndex

// NewReplicaID returns a random ID that is neither zero nor one of Raft's reserved IDs.
func NewReplicaID(random *rand.Rand) protocol.ReplicaID {
	return protocol.ReplicaID(random.Uint64()>>1 | 1)
}

// EncodeBootstrapRecord returns the log record from which the member id of a new group starts.
func EncodeBootstrapRecord(id protocol.ReplicaID, initial statemachine.StateMachine) []byte {
	return encodeRecord(newBootstrapState(id, initial).newCompleteWrite())
}

// BootstrapGeneration starts a generation of a group with this peer as its only member, and deletes the former replica.
// newMachine returns the first state, whose configuration must be route. done receives route once the new replica is durable.
func (h *Host) BootstrapGeneration(
	group protocol.GroupID, generation protocol.Generation, newMachine func(route protocol.GroupConfig) statemachine.StateMachine, done func(protocol.GroupConfig),
) {
	if former := h.replicas[group]; former != nil {
		h.deleteReplica(former)
	}
	member := protocol.Member{Peer: h.reactor.Self, Replica: NewReplicaID(h.reactor.Random)}
	route := protocol.GroupConfig{Group: group, Position: protocol.NewPosition(generation, BootstrapIndex), Members: []protocol.Member{member}}
	replica := h.addReplica(newBootstrapState(member.Replica, newMachine(route)))
	replica.check.TrustDisk()
	h.writer.enqueueWrite(replica, replica.newCompleteWrite(), func() {
		if !replica.isDeleted {
			h.table.Routes.MergeGroupConfig(route)
			replica.poller.beginRestartCheck()
		}
		done(route)
	})
	h.writer.startWrite()
}
