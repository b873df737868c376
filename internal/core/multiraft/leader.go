package multiraft

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"custody/internal/core/reactor"
	"custody/internal/core/statemachine"
	"custody/internal/protocol"
)

// LeaderObserver receives the events of one term in which a local replica leads.
type LeaderObserver interface {
	// HandleTick runs every timing.TickInterval.
	HandleTick()
	// HandleApplied runs after each entry is applied to the state machine.
	HandleApplied(isConfigurationChange bool)
	// HandleStepDown runs once, last. err is the reply for the requests that still wait.
	HandleStepDown(err *protocol.Error)
}

// Leader is the volatile state of a replica during one term as leader.
// Once IsCurrent is false, only the state machine may be read.
type Leader struct {
	replica  *Replica
	reactor  *reactor.Reactor
	term     uint64
	observer LeaderObserver

	// Proposals are numbered from a random start, so that an entry of another term is not taken for one of this term.
	proposals      map[uint64]func(reply protocol.Message) // The callbacks of the unapplied ones.
	lastProposal   uint64
	lastApplied    uint64 // The last proposal of this term that has been applied.
	inheritedIndex uint64 // Of the last entry of an earlier term.
	reads          readQueue

	followers       map[protocol.ReplicaID]*followerState
	lastChangeIndex uint64 // No later entry is a configuration change.
}

func newLeader(r *Replica, term uint64) *Leader {
	return &Leader{
		replica: r, reactor: r.host.reactor, term: term, lastChangeIndex: r.getTail().Index, inheritedIndex: r.getTail().Index,
		proposals: map[uint64]func(protocol.Message){}, lastProposal: r.host.reactor.Random.Uint64() >> 1,
		followers: map[protocol.ReplicaID]*followerState{},
	}
}

// IsCurrent reports whether the term as leader still lasts. A callback must check it first.
func (l *Leader) IsCurrent() bool { return l.replica.leadership == l }

// GetTerm returns the Raft term.
func (l *Leader) GetTerm() uint64 { return l.term }

// GetReplicaID returns the ID of the leader's replica.
func (l *Leader) GetReplicaID() protocol.ReplicaID { return l.replica.id }

// GetStateMachine returns the applied state, which may be stale unless ConfirmRead has confirmed it.
func (l *Leader) GetStateMachine() statemachine.StateMachine { return l.replica.machine }

// GetGroupConfig returns the applied configuration.
func (l *Leader) GetGroupConfig() protocol.GroupConfig { return l.replica.getGroupConfig() }

// failRequests ends the waiting requests. Their callers repeat them at the next leader.
func (l *Leader) failRequests() {
	err := protocol.NewError(protocol.CodeNoMajority, "witness %s is no longer the leader", l.reactor.Self)
	for _, id := range slices.Sorted(maps.Keys(l.proposals)) {
		l.finishProposal(id, err)
	}
	l.reads.failReads(err)
	l.observer.HandleStepDown(err)
}

// Propose appends the command that encode returns for the next proposal number. It requires IsCurrent. Unless it
// returns an error, done runs once: with the state machine's reply, or with an Error if the term ends first.
func (l *Leader) Propose(encode func(proposal uint64) []byte, done func(reply protocol.Message)) *protocol.Error {
	l.lastProposal++
	command := encode(l.lastProposal)
	if len(command) > protocol.MaxCommandSize {
		return protocol.NewError(protocol.CodeInvalid, "command has %d bytes, expected at most %d", len(command), protocol.MaxCommandSize)
	}
	if err := l.replica.node.Propose(command); err != nil {
		return protocol.NewError(protocol.CodeOverloaded, "group %d: %v", l.replica.group, err)
	}
	l.proposals[l.lastProposal] = done
	l.replica.host.markDirty(l.replica)
	return nil
}

func (l *Leader) finishProposal(number uint64, reply protocol.Message) {
	if done := l.proposals[number]; done != nil {
		delete(l.proposals, number)
		done(reply)
	}
}

// HasAppliedEarlierTerms reports whether the state machine reflects every entry that an earlier leader has appended.
func (l *Leader) HasAppliedEarlierTerms() bool {
	return l.replica.getAppliedIndex() >= l.inheritedIndex
}

// HasAppliedOwnEntry reports whether an entry of this term has committed and been applied.
func (l *Leader) HasAppliedOwnEntry() bool {
	return l.replica.getTerm(l.replica.getAppliedIndex()) == l.term
}

// GetFirstRetainedIndex returns the index of the oldest entry that the leader still has in memory.
func (l *Leader) GetFirstRetainedIndex() uint64 {
	index, err := l.replica.entries.FirstIndex()
	assertNoError(err)
	return index
}

// GetCommand returns the command of an entry from GetFirstRetainedIndex to the applied index. It is empty if the entry has none.
func (l *Leader) GetCommand(index uint64) []byte {
	return getCommand(l.replica.getEntries(index, index)[0])
}

func (l *Leader) recordEntries(appended []*raftpb.Entry) {
	for _, entry := range appended {
		if entry.GetType() == raftpb.EntryConfChange {
			l.lastChangeIndex = entry.GetIndex()
		}
	}
}

func (l *Leader) handleApplied(applied appliedEntry, previous protocol.GroupConfig) {
	if l.proposals[applied.proposal] != nil {
		l.lastApplied = applied.proposal
	}
	l.finishProposal(applied.proposal, applied.reply)
	if applied.change != nil {
		l.releaseRemovedMembers(previous)
	}
	l.observer.HandleApplied(applied.change != nil)
}

// releaseRemovedMembers sends them the new route, because Raft does not tell a member that its removal has committed.
func (l *Leader) releaseRemovedMembers(previous protocol.GroupConfig) {
	for _, member := range previous.Members {
		if _, isMember := l.GetGroupConfig().FindReplica(member.Replica); !isMember {
			delete(l.followers, member.Replica)
			l.reactor.Notify(member.Peer, &protocol.DirectoryEntries{Routes: []protocol.GroupConfig{l.GetGroupConfig()}})
		}
	}
}

// ProposeMember proposes to add a learner, or to promote one if member.IsLearner is false. Raft may drop the proposal.
func (l *Leader) ProposeMember(member protocol.Member) {
	if member.IsLearner {
		l.proposeChange(raftpb.ConfChangeAddLearnerNode, member)
	} else {
		l.proposeChange(raftpb.ConfChangeAddNode, member)
	}
}

// ProposeRemoval proposes to remove a member. Raft may drop the proposal.
func (l *Leader) ProposeRemoval(member protocol.Member) {
	l.proposeChange(raftpb.ConfChangeRemoveNode, member)
}

// proposeChange proposes one change. Its entry carries the resulting members, which map replicas to peers.
func (l *Leader) proposeChange(changeType raftpb.ConfChangeType, changed protocol.Member) {
	if l.replica.isOutdatedLeader() {
		return // Its route could outrank the right one.
	}
	members := slices.DeleteFunc(slices.Clone(l.GetGroupConfig().Members), func(member protocol.Member) bool { return member.Replica == changed.Replica })
	if changeType != raftpb.ConfChangeRemoveNode {
		members = append(members, changed)
	}
	// Raft refuses the change while an earlier one is unapplied, so members is derived from the latest configuration.
	_ = l.replica.node.ProposeConfChange(&raftpb.ConfChange{
		Type: changeType.Enum(), NodeId: new(uint64(changed.Replica)), Context: protocol.Encode(&protocol.GroupConfig{Members: members}),
	})
	l.replica.host.markDirty(l.replica)
}

// TransferLeadership asks a voter to take over. Proposals fail until it has, or for timing.ElectionTimeout.
func (l *Leader) TransferLeadership(successor protocol.ReplicaID) {
	l.replica.node.TransferLeader(uint64(successor))
	l.replica.host.markDirty(l.replica)
}
