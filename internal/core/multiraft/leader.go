package multiraft

import (
	"crypto/sha256"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"custody/internal/core/ledger"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// LeaderObserver receives the events of one term in which a local replica leads.
type LeaderObserver interface {
	// HandleTick runs every timing.TickInterval.
	HandleTick()
	// HandleApplied runs after each entry is applied to the ledger.
	HandleApplied(isConfigurationChange bool)
	// HandleStepDown runs once, last. err is the reply for the requests that still wait.
	HandleStepDown(err *protocol.Error)
}

// Leader is the volatile state of a replica during one term as leader.
// Once IsCurrent is false, only the ledger may be read, and ProposeCommand replies with an error.
type Leader struct {
	replica  *Replica
	reactor  *reactor.Reactor
	term     uint64
	observer LeaderObserver

	proposals      map[uint64]*proposal
	proposalsByKey map[proposalKey]*proposal
	deleteCount    int // Of proposals.
	lastProposal   uint64
	lastApplied    uint64 // The last proposal of this term that has been applied.
	inheritedIndex uint64 // Of the last entry of an earlier term.
	reads          readQueue

	followers          map[protocol.ReplicaID]*followerState
	lastChangeIndex    uint64 // No later entry is a configuration change.
	reportedMonitors   []protocol.PeerID
	reportedWatermarks []protocol.Watermark
}

// proposalKey identifies a command and its repetitions.
type proposalKey struct {
	caller protocol.Caller
	digest [sha256.Size]byte
}

// proposal is an unapplied command, and the requests that wait for it.
type proposal struct {
	key        proposalKey
	deletion   *protocol.Delete // Nil for any other command.
	proposedAt reactor.Instant
	replies    []func(protocol.Message)
}

func newLeader(r *Replica, term uint64) *Leader {
	l := &Leader{
		replica: r, reactor: r.host.reactor, term: term, lastChangeIndex: r.getTail().index, inheritedIndex: r.getTail().index,
		proposals: map[uint64]*proposal{}, proposalsByKey: map[proposalKey]*proposal{}, lastProposal: r.host.reactor.Random.Uint64() >> 1,
		followers: map[protocol.ReplicaID]*followerState{},
	}
	return l
}

// IsCurrent reports whether the term as leader still lasts. A callback must check it first.
func (l *Leader) IsCurrent() bool { return l.replica.leadership == l }

// GetTerm returns the Raft term.
func (l *Leader) GetTerm() uint64 { return l.term }

// GetReplicaID returns the ID of the leader's replica.
func (l *Leader) GetReplicaID() protocol.ReplicaID { return l.replica.id }

// GetLedger returns the applied state, which may be stale unless ConfirmRead has confirmed it.
func (l *Leader) GetLedger() *ledger.Ledger { return l.replica.ledger }

// GetRoute returns the applied configuration.
func (l *Leader) GetRoute() protocol.Route { return l.replica.getRoute() }

func (l *Leader) tickLeadership() {
	l.reportWatermarks()
	l.observer.HandleTick()
}

// failRequests ends the waiting requests. Their callers repeat them at the next leader.
func (l *Leader) failRequests() {
	err := protocol.NewError(protocol.CodeNoMajority, "witness %s is no longer the leader", l.reactor.Self)
	for _, id := range slices.Sorted(maps.Keys(l.proposals)) {
		l.finishProposal(id, err)
	}
	l.reads.failReads(err)
	l.observer.HandleStepDown(err)
}

// ProposeCommand appends a command to the log, unless limit proposals are waiting, and replies once it is applied.
// A repetition shares the entry of an unapplied command, or a slow commit would cause further entries and slow down the rest.
func (l *Leader) ProposeCommand(caller protocol.Caller, command protocol.Command, limit int, reply func(protocol.Message)) {
	if err := l.appendCommand(caller, command, limit, reply); err != nil {
		reply(err)
	}
}

func (l *Leader) appendCommand(caller protocol.Caller, command protocol.Command, limit int, reply func(protocol.Message)) *protocol.Error {
	if !l.IsCurrent() {
		return protocol.NewError(protocol.CodeNoMajority, "witness %s is no longer the leader", l.reactor.Self)
	}
	if err := protocol.CheckFormat(command, l.GetLedger().GetFormat()); err != nil {
		return err
	}
	key := proposalKey{caller, sha256.Sum256(protocol.Encode(&protocol.Operation{Message: command}))}
	if pending := l.proposalsByKey[key]; pending != nil && len(pending.replies) < limit {
		pending.replies = append(pending.replies, reply)
		return nil
	} else if pending != nil || l.countCompetingProposals(command) >= limit {
		return protocol.NewError(protocol.CodeOverloaded, "group %d has %d uncommitted commands", l.replica.group, len(l.proposals))
	}
	deletion, _ := command.(*protocol.Delete)
	if deletion != nil && l.mayHaveUnappliedKey(deletion) {
		return protocol.NewError(protocol.CodeOverloaded, "group %d may have an uncommitted delete with the same key", l.replica.group)
	}
	l.lastProposal++
	encoded := protocol.Encode(&protocol.LogEntry{
		Proposal: l.lastProposal, Caller: caller, Time: l.reactor.Clock.GetWallTime(), Command: protocol.Operation{Message: command},
	})
	if len(encoded) > protocol.MaxCommandSize {
		return protocol.NewError(protocol.CodeInvalid, "command has %d bytes, expected at most %d", len(encoded), protocol.MaxCommandSize)
	}
	if err := l.replica.node.Propose(encoded); err != nil {
		return protocol.NewError(protocol.CodeOverloaded, "group %d: %v", l.replica.group, err)
	}
	added := &proposal{key: key, proposedAt: l.reactor.GetNow(), replies: []func(protocol.Message){reply}}
	if added.deletion = deletion; deletion != nil {
		l.deleteCount++
	}
	l.proposals[l.lastProposal], l.proposalsByKey[key] = added, added
	l.replica.host.markDirty(l.replica)
	return nil
}

// mayHaveUnappliedKey reports whether an unapplied entry may have another request ID of the key of deletion.
// Ledger.FindKeyedDelete cannot see such an entry, so both would apply.
func (l *Leader) mayHaveUnappliedKey(deletion *protocol.Delete) bool {
	if deletion.FirstRequest == (protocol.RequestID{}) {
		return false
	}
	for _, pending := range l.proposals {
		if other := pending.deletion; other != nil && other.FirstRequest == deletion.FirstRequest && other.Token.Request != deletion.Token.Request {
			return true
		}
	}
	return l.replica.getAppliedIndex() < l.inheritedIndex
}

// countCompetingProposals omits the deletes for a new transfer, whose limit is lower than theirs.
func (l *Leader) countCompetingProposals(command protocol.Command) int {
	switch command.(type) {
	case *protocol.PrepareHandoff, *protocol.PrepareStore:
		return len(l.proposals) - l.deleteCount
	default:
		return len(l.proposals)
	}
}

// HasProposalOlderThan reports whether a command has waited longer than age for its commit.
func (l *Leader) HasProposalOlderThan(age time.Duration) bool {
	for _, pending := range l.proposals {
		if l.reactor.GetNow()-pending.proposedAt > age {
			return true
		}
	}
	return false
}

func (l *Leader) finishProposal(id uint64, outcome protocol.Message) {
	if pending := l.proposals[id]; pending != nil {
		delete(l.proposals, id)
		delete(l.proposalsByKey, pending.key)
		if pending.deletion != nil {
			l.deleteCount--
		}
		for _, reply := range pending.replies {
			reply(outcome)
		}
	}
}

func (l *Leader) recordEntries(appended []*raftpb.Entry) {
	for _, entry := range appended {
		if entry.GetType() == raftpb.EntryConfChange {
			l.lastChangeIndex = entry.GetIndex()
		}
	}
}

func (l *Leader) handleApplied(applied appliedEntry, previous protocol.Route) {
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
func (l *Leader) releaseRemovedMembers(previous protocol.Route) {
	for _, member := range previous.Members {
		if _, isMember := l.GetRoute().FindReplica(member.Replica); !isMember {
			delete(l.followers, member.Replica)
			l.reactor.Notify(member.Peer, &protocol.DirectoryEntries{Routes: []protocol.Route{l.GetRoute()}})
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
	members := slices.DeleteFunc(slices.Clone(l.GetRoute().Members), func(member protocol.Member) bool { return member.Replica == changed.Replica })
	if changeType != raftpb.ConfChangeRemoveNode {
		members = append(members, changed)
	}
	// Raft refuses the change while an earlier one is unapplied, so members is derived from the latest configuration.
	_ = l.replica.node.ProposeConfChange(&raftpb.ConfChange{
		Type: changeType.Enum(), NodeId: new(uint64(changed.Replica)), Context: protocol.Encode(&protocol.Route{Members: members}),
	})
	l.replica.host.markDirty(l.replica)
}

// TransferLeadership asks a voter to take over. Proposals fail until it has, or for timing.ElectionTimeout.
func (l *Leader) TransferLeadership(successor protocol.ReplicaID) {
	l.replica.node.TransferLeader(uint64(successor))
	l.replica.host.markDirty(l.replica)
}
