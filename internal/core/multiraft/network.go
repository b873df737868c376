package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"custody/internal/core/reactor"
	"custody/internal/core/timing"
	"custody/internal/protocol"
)

// outgoingBatch collects the packets of one event for one peer.
type outgoingBatch struct {
	peer  protocol.PeerID
	batch *protocol.RaftBatch
	size  int
}

func (h *Host) enqueuePacket(peer protocol.PeerID, packet protocol.RaftPacket) {
	size := packet.Msgsize()
	for index := len(h.outbox) - 1; index >= 0; index-- {
		if outgoing := &h.outbox[index]; outgoing.peer == peer {
			if outgoing.size+size > protocol.MaxMessageSize/2 {
				break
			}
			outgoing.batch.Packets, outgoing.size = append(outgoing.batch.Packets, packet), outgoing.size+size
			return
		}
	}
	h.outbox = append(h.outbox, outgoingBatch{peer, &protocol.RaftBatch{Packets: []protocol.RaftPacket{packet}}, size})
}

func (h *Host) flushOutbox() {
	for _, outgoing := range h.outbox {
		if outgoing.size >= minLargeBatchSize {
			h.largeBatches.announceBatch(outgoing.peer, estimateSendDuration(h.outbox, h.GetUplink()))
		}
		h.reactor.Notify(outgoing.peer, outgoing.batch)
	}
	clear(h.outbox)
	h.outbox = h.outbox[:0]
}

// findPeer returns the peer that runs a replica of the group, or zero.
func (r *Replica) findPeer(id protocol.ReplicaID) protocol.PeerID {
	if member, found := r.getGroupConfig().FindReplica(id); found {
		return member.Peer
	}
	if r.lastSender.Replica == id {
		return r.lastSender.Peer
	}
	member, _ := r.host.table.Routes.GetGroupConfig(r.group).FindReplica(id)
	return member.Peer
}

// acceptsPeer reports whether a peer may send Raft messages and watermarks to this replica. Any peer can gossip a route,
// so a peer that only the gossiped route lists is accepted only while the replica hears no other leader.
func (r *Replica) acceptsPeer(peer protocol.PeerID) bool {
	if r.getGroupConfig().HasPeer(peer) || r.machine == nil && peer == r.recruiter {
		return true
	}
	hasOtherLeader := r.leader != 0 && r.GetLeaderPeer() != peer && r.host.reactor.GetNow()-r.lastLeaderTime < timing.ElectionTimeout
	return r.host.table.Routes.GetGroupConfig(r.group).HasPeer(peer) && (r.machine == nil || !hasOtherLeader)
}

func newNonWitnessError(peer protocol.PeerID, group protocol.GroupID) *protocol.Error {
	return protocol.NewError(protocol.CodeDenied, "peer %s is not a known witness of group %d", peer, group)
}

func (r *Replica) sendMessage(message *raftpb.Message) {
	peer := r.findPeer(protocol.ReplicaID(message.GetTo()))
	if peer == 0 || isVoteRequest(message) && r.mayLackEntries() {
		return
	}
	if message.GetType() == raftpb.MsgApp && r.leadership != nil && r.leadership.skipAppend(message) {
		return
	}
	if message.GetType() == raftpb.MsgHeartbeat && r.leadership != nil && r.leadership.coalesceHeartbeat(peer, message) {
		return
	}
	if isVoteRequest(message) {
		r.election.scheduleRetry()
	}
	if message.GetType() == raftpb.MsgSnap {
		if r.leadership != nil {
			r.leadership.sendSnapshot(peer, message)
		}
		return
	}
	r.sendPacket(peer, message)
}

func (r *Replica) sendPacket(peer protocol.PeerID, message *raftpb.Message) {
	encoded, err := proto.Marshal(message)
	assertNoError(err)
	r.host.enqueuePacket(peer, protocol.RaftPacket{Group: r.group, Watermarks: r.getWatermarks(), Message: encoded})
}

func (h *Host) handleRaftBatch(request reactor.Request, batch *protocol.RaftBatch) {
	h.largeBatches.recordBatch(request.Caller.ID, batch)
	switch {
	case len(batch.IdleGroups) > 0:
		h.handleIdleRound(request.Caller.ID, batch)
	case batch.AcceptedDigest != 0:
		h.finishIdleRound(request.Caller.ID, batch.AcceptedDigest, true)
	case batch.RefusedDigest != 0:
		h.finishIdleRound(request.Caller.ID, batch.RefusedDigest, false)
	}
	for _, packet := range batch.Packets {
		message := &raftpb.Message{}
		if proto.Unmarshal(packet.Message, message) != nil || message.GetType() == raftpb.MsgSnap {
			continue
		}
		target := protocol.ReplicaID(message.GetTo())
		replica := h.replicas[packet.Group]
		if replica != nil && replica.id == target {
			if !replica.acceptsPeer(request.Caller.ID) {
				continue
			}
			replica.mergeWatermarks(packet.Watermarks)
			if replica.leadership != nil {
				replica.leadership.recordWatermarks(protocol.ReplicaID(message.GetFrom()), packet.Watermarks)
			}
			if !replica.isDisqualified {
				replica.stepMessage(request.Caller.ID, message)
				continue
			}
		}
		h.reactor.Notify(request.Caller.ID, &protocol.ReplicaGone{Group: packet.Group, Replica: target})
	}
}

// stepMessage passes a message from another witness to Raft, unless a rule of the restart check forbids it.
func (r *Replica) stepMessage(peer protocol.PeerID, message *raftpb.Message) {
	sender := protocol.ReplicaID(message.GetFrom())
	if member, isKnown := r.getGroupConfig().FindReplica(sender); isKnown && member.Peer != peer ||
		!r.IsActive() || !isWellFormed(message, r.host.decoder) || sender == r.id {
		return
	}
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		candidate := logTail{Term: message.GetLogTerm(), Index: message.GetIndex()}
		if r.machine == nil || r.mayLackEntries() && r.check.MayLackEntries(candidate) {
			return
		}
		r.deposeOutdatedLeader(candidate.Term)
		r.election.expireLeaderLease()
		if !candidate.IsBehind(r.getTail()) {
			r.election.scheduleRetry()
		}
	case raftpb.MsgTimeoutNow:
		if r.host.isStopping || r.mayLackEntries() {
			return
		}
	case raftpb.MsgHeartbeat, raftpb.MsgApp, raftpb.MsgSnap:
		if message.GetTerm() < r.term {
			break
		}
		// A heartbeat's commit index never exceeds what this replica acknowledged.
		if message.GetType() == raftpb.MsgHeartbeat && message.GetCommit() > r.getTail().Index {
			r.disqualifyReplica("the leader has an acknowledgement beyond the local log")
			return
		}
		if entries := message.GetEntries(); len(entries) > 0 {
			r.checkCommittedEntries(logTail{Term: entries[0].GetTerm(), Index: entries[0].GetIndex()})
		}
		if r.isDisqualified {
			return
		}
		r.election.recordLeaderMessage(sender)
	}
	r.lastSender = protocol.Member{Peer: peer, Replica: sender}
	if r.leadership != nil {
		r.leadership.recordMessage(message)
	}
	// Step fails only for a response from a replica that is no longer a member.
	r.containRaftPanic(func() { _ = r.node.Step(message) })
	r.host.markDirty(r)
}

// deposeOutdatedLeader makes an outdated leader a follower if a candidate's last entry has a later logTerm.
// Without ticks it never steps down, and Raft lets a leader ignore every vote request.
func (r *Replica) deposeOutdatedLeader(logTerm uint64) {
	if r.isOutdatedLeader() && logTerm > r.term {
		assertNoError(r.node.Step(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: &logTerm}))
	}
}

func isVoteRequest(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgVote || message.GetType() == raftpb.MsgPreVote
}
