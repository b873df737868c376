package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"custody/internal/protocol"
)

// A revocation can become void, and a group may then need the logs of its revoked witnesses. The replicas of a
// revoked peer are therefore only suspended: they are not active and do not poll, as if the process were paused.

func (h *Host) isRevoked() bool { return h.table.Orders.IsRevoked(h.reactor.Self) }

// ResignLeaderships makes each leader a follower in the next term, which fails its pending requests.
// A suspended leader gets no ticks, and so would never step down.
func (h *Host) ResignLeaderships() {
	for _, replica := range h.ordered {
		if replica.leadership != nil {
			assertNoError(replica.node.Step(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: new(replica.term + 1)}))
			h.markDirty(replica)
		}
	}
}

// ListRoutePositions returns the position of the applied route of each replica.
func (h *Host) ListRoutePositions() (positions []protocol.GroupPosition) {
	for _, replica := range h.ordered {
		positions = append(positions, protocol.GroupPosition{Group: replica.group, Position: replica.getGroupConfig().Position})
	}
	return positions
}

// DeleteSuspendedReplicas deletes the replicas of groups, unless the revocation of this peer has become void.
func (h *Host) DeleteSuspendedReplicas(groups []protocol.GroupID) {
	for _, group := range groups {
		if replica := h.replicas[group]; replica != nil && h.isRevoked() {
			h.deleteReplica(replica)
		}
	}
}
