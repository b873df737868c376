package multiraft

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"custody/internal/protocol"
)

// isWellFormed rejects the messages that no witness sends, and that Raft would panic on or treat as local.
// An entry that passes can be applied, so no message leaves a log that the next start cannot replay.
func isWellFormed(message *raftpb.Message) bool {
	if message.GetTerm() == 0 || !isValidReplicaID(message.GetFrom()) {
		return false
	}
	switch message.GetType() {
	case raftpb.MsgApp:
		return isWellFormedAppend(message)
	case raftpb.MsgHeartbeatResp:
		const readPositionSize = 8
		return len(message.GetContext()) == 0 || len(message.GetContext()) == readPositionSize
	case raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgSnap, raftpb.MsgTimeoutNow,
		raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp:
		return true
	default:
		return false
	}
}

func isWellFormedAppend(message *raftpb.Message) bool {
	// An append that precedes the first snapshot would match the log of a replica that has no ledger.
	if message.GetIndex() < BootstrapIndex {
		return false
	}
	previous := logTail{message.GetLogTerm(), message.GetIndex()}
	for _, entry := range message.GetEntries() {
		if entry.GetIndex() != previous.index+1 || entry.GetTerm() < previous.term || entry.GetTerm() > message.GetTerm() {
			return false
		}
		if decoded, err := decodeEntry(entry); err != nil || decoded.change != nil && !isValidMembership(decoded.members) {
			return false
		}
		previous = logTail{entry.GetTerm(), entry.GetIndex()}
	}
	return true
}

func isValidReplicaID(id uint64) bool { return id != raft.None && !raft.IsLocalMsgTarget(id) }

// isValidMembership reports whether Raft can start with members.
func isValidMembership(members []protocol.Member) bool {
	isListed := map[protocol.ReplicaID]bool{}
	for _, member := range members {
		if !isValidReplicaID(uint64(member.Replica)) || isListed[member.Replica] {
			return false
		}
		isListed[member.Replica] = true
	}
	return protocol.Route{Members: members}.CountVoters() > 0
}

// containRaftPanic disqualifies the replica if Raft panics in call, as it does on input that contradicts its state.
// call must change only r.node, which is then discarded.
func (r *Replica) containRaftPanic(call func()) {
	defer func() {
		if cause := recover(); cause != nil {
			r.disqualifyReplica(fmt.Sprintf("Raft rejects the input of another witness: %v", cause))
		}
	}()
	call()
}
