package multiraft

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"custody/internal/core/statemachine"
	"custody/internal/protocol"
)

// isWellFormed rejects the messages that no witness sends, and that Raft would panic on or treat as local.
// An entry that passes can be applied, so no message leaves a log that the next start cannot replay.
func isWellFormed(message *raftpb.Message, decoder statemachine.Decoder) bool {
	if message.GetTerm() == 0 || !isValidReplicaID(message.GetFrom()) {
		return false
	}
	switch message.GetType() {
	case raftpb.MsgApp:
		return isWellFormedAppend(message, decoder)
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

func isWellFormedAppend(message *raftpb.Message, decoder statemachine.Decoder) bool {
	// An append that precedes the first snapshot would match the log of a replica that has no state machine.
	if message.GetIndex() < BootstrapIndex {
		return false
	}
	previous := logTail{Term: message.GetLogTerm(), Index: message.GetIndex()}
	for _, entry := range message.GetEntries() {
		if entry.GetIndex() != previous.Index+1 || entry.GetTerm() < previous.Term || entry.GetTerm() > message.GetTerm() {
			return false
		}
		if change, members, err := decodeChange(entry); err != nil || change != nil && !isValidMembership(members) {
			return false
		}
		if command := getCommand(entry); len(command) > 0 && decoder.CheckCommand(command) != nil {
			return false
		}
		previous = logTail{Term: entry.GetTerm(), Index: entry.GetIndex()}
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
	return protocol.GroupConfig{Members: members}.CountVoters() > 0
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
