package multiraft

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"

	"custody/internal/core/reactor"
	"custody/internal/core/timing"
	"custody/internal/protocol"
)

// A heartbeat is idle if it would tell its follower nothing new. One tick's idle heartbeats for one peer travel as a list
// of groups and a digest of their state, and the peer answers with the digest alone. If its own state has another digest,
// the leader sends the heartbeats in full. Each group keeps its own clocks, so a failover takes as long as without this.
// An idle heartbeat confirms no read and acknowledges no entry. journal/idle-groups.md has the measurements.

// idleRoundLifetime exceeds any round trip with which a leader can keep its term.
const idleRoundLifetime = 2*timing.ElectionTimeout + maxElectionDelay

// idleRound is the idle heartbeats of one tick for one peer.
type idleRound struct {
	peer       protocol.PeerID
	digest     uint64
	heartbeats []idleHeartbeat
	sentAt     reactor.Instant
}

type idleHeartbeat struct {
	leadership *Leader
	message    *raftpb.Message
}

func hashValues(values ...uint64) uint64 {
	encoded := make([]byte, 0, 64)
	for _, value := range values {
		encoded = binary.LittleEndian.AppendUint64(encoded, value)
	}
	return xxhash.Sum64(encoded)
}

// hashWatermarks does not depend on the order of marks, or on those of replicas that have written nothing.
func hashWatermarks(marks []protocol.Watermark) (digest uint64) {
	for _, mark := range marks {
		if mark.Sequence != 0 {
			digest += hashValues(uint64(mark.Replica), mark.Sequence)
		}
	}
	return digest
}

func (r *Replica) hashOwnWatermarks() uint64 {
	return hashWatermarks(r.appendWatermarks(make([]protocol.Watermark, 0, maxWatermarkCount)))
}

// hashIdleState is equal on a leader and a follower that have nothing to tell each other.
func (r *Replica) hashIdleState(follower protocol.ReplicaID, watermarkDigest uint64) uint64 {
	return hashValues(uint64(r.group), uint64(r.leader), uint64(follower), r.term, r.commit, watermarkDigest)
}

// coalesceHeartbeat reports whether the heartbeat is idle, and then adds it to the peer's next round.
func (l *Leader) coalesceHeartbeat(peer protocol.PeerID, heartbeat *raftpb.Message) bool {
	r, h, id := l.replica, l.replica.host, protocol.ReplicaID(heartbeat.GetTo())
	target := l.followers[id]
	if target == nil {
		return false
	}
	isRepeated := target.heartbeatCommit == heartbeat.GetCommit()
	target.heartbeatCommit = heartbeat.GetCommit()
	if !isRepeated || len(heartbeat.GetContext()) > 0 || heartbeat.GetCommit() != r.getTail().Index || target.watermarkDigest != r.hashOwnWatermarks() {
		return false
	}
	index := slices.IndexFunc(h.unsentRounds, func(round *idleRound) bool { return round.peer == peer })
	if index < 0 {
		index, h.unsentRounds = len(h.unsentRounds), append(h.unsentRounds, &idleRound{peer: peer})
	}
	round := h.unsentRounds[index]
	round.heartbeats = append(round.heartbeats, idleHeartbeat{l, heartbeat})
	round.digest += r.hashIdleState(id, target.watermarkDigest)
	return true
}

func (h *Host) sendIdleRounds() {
	for _, round := range h.unsentRounds {
		groups := make([]protocol.GroupID, len(round.heartbeats))
		for index, heartbeat := range round.heartbeats {
			groups[index] = heartbeat.leadership.replica.group
		}
		slices.Sort(groups)
		for index := len(groups) - 1; index > 0; index-- {
			groups[index] -= groups[index-1]
		}
		h.reactor.Notify(round.peer, &protocol.RaftBatch{IdleGroups: groups, IdleDigest: round.digest})
		round.sentAt = h.reactor.GetNow()
		h.sentRounds = append(slices.DeleteFunc(h.sentRounds, func(sent *idleRound) bool {
			return round.sentAt-sent.sentAt > idleRoundLifetime
		}), round)
	}
	h.unsentRounds = nil
}

func (h *Host) handleIdleRound(peer protocol.PeerID, batch *protocol.RaftBatch) {
	var group protocol.GroupID
	var digest uint64
	var followers []*Replica
	for _, difference := range batch.IdleGroups[:min(len(batch.IdleGroups), protocol.MaxGroupCount)] {
		group += difference
		if r := h.replicas[group]; r != nil && r.IsActive() && r.GetLeaderPeer() == peer && r.acceptsPeer(peer) {
			digest, followers = digest+r.hashIdleState(r.id, r.hashOwnWatermarks()), append(followers, r)
		}
	}
	if digest != batch.IdleDigest {
		h.reactor.Notify(peer, &protocol.RaftBatch{RefusedDigest: batch.IdleDigest})
		return
	}
	for _, r := range followers {
		r.election.recordLeaderMessage(r.leader)
	}
	h.reactor.Notify(peer, &protocol.RaftBatch{AcceptedDigest: batch.IdleDigest})
	if len(followers) == len(h.ordered) {
		// The next tick runs now, so that it needs no wakeup. The following ones keep a random phase, and so does an election.
		h.tickReplicas()
		h.tickTimer.Reset(timing.TickInterval + time.Duration(h.reactor.Random.Int64N(int64(timing.TickInterval))))
	}
}

// finishIdleRound gives Raft the responses to an accepted round, or sends the heartbeats of a refused one.
func (h *Host) finishIdleRound(peer protocol.PeerID, digest uint64, isAccepted bool) {
	index := slices.IndexFunc(h.sentRounds, func(round *idleRound) bool { return round.peer == peer && round.digest == digest })
	if index < 0 {
		return
	}
	heartbeats := h.sentRounds[index].heartbeats
	h.sentRounds = slices.Delete(h.sentRounds, index, index+1)
	for _, heartbeat := range heartbeats {
		l, r, sent := heartbeat.leadership, heartbeat.leadership.replica, heartbeat.message
		switch target := l.followers[protocol.ReplicaID(sent.GetTo())]; {
		case !l.IsCurrent() || !r.IsActive() || target == nil:
		case isAccepted:
			r.stepMessage(peer, &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: sent.To, To: sent.From, Term: sent.Term})
		default:
			target.watermarkDigest = 0 // Until the follower's next packet.
			r.sendPacket(peer, sent)
			h.markDirty(r)
		}
	}
}
