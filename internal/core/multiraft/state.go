package multiraft

import (
	"fmt"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"custody/internal/core/ledger"
	"custody/internal/protocol"
)

// replicaState is the part of a replica that the witness log makes durable.
type replicaState struct {
	entries *raft.MemoryStorage

	group  protocol.GroupID
	id     protocol.ReplicaID
	ledger *ledger.Ledger // Nil until a new replica receives its first snapshot.

	term           uint64
	vote           protocol.ReplicaID
	commit         uint64
	sequence       uint64 // Number of writes submitted to the log.
	isDisqualified bool
	watermarks     watermarkSet // Of the other members.

	acceptsRollbackEvidence bool // As in protocol.ReplicaState.
}

func newReplicaState(group protocol.GroupID, id protocol.ReplicaID) *replicaState {
	return &replicaState{entries: raft.NewMemoryStorage(), group: group, id: id}
}

// newBootstrapState returns the state of a replica that starts from a ledger instead of joining a leader.
func newBootstrapState(id protocol.ReplicaID, initial *ledger.Ledger) *replicaState {
	const bootstrapTerm = 1
	state := newReplicaState(initial.GetRoute().Group, id)
	state.installLedger(initial, bootstrapTerm)
	state.term = bootstrapTerm
	return state
}

func (s *replicaState) getRoute() protocol.Route {
	if s.ledger == nil {
		return protocol.Route{Group: s.group}
	}
	return s.ledger.GetRoute()
}

func (s *replicaState) getConfState() *raftpb.ConfState {
	configuration := &raftpb.ConfState{}
	for _, member := range s.getRoute().Members {
		if member.IsLearner {
			configuration.Learners = append(configuration.Learners, uint64(member.Replica))
		} else {
			configuration.Voters = append(configuration.Voters, uint64(member.Replica))
		}
	}
	return configuration
}

func (s *replicaState) getAppliedIndex() uint64 {
	if s.ledger == nil {
		return 0
	}
	return s.ledger.GetApplied().GetIndex()
}

// logTail identifies the last entry of a log. Raft orders logs by term, then index.
type logTail struct{ term, index uint64 }

func (t logTail) isBehind(other logTail) bool {
	return t.term < other.term || t.term == other.term && t.index < other.index
}

func (s *replicaState) getTail() logTail {
	index, err := s.entries.LastIndex()
	assertNoError(err)
	return logTail{term: s.getTerm(index), index: index}
}

func (s *replicaState) getTerm(index uint64) uint64 {
	term, err := s.entries.Term(index)
	assertNoError(err)
	return term
}

// getEntries returns the entries from first to last, inclusive.
func (s *replicaState) getEntries(first, last uint64) []*raftpb.Entry {
	if first > last {
		return nil
	}
	entries, err := s.entries.Entries(first, last+1, math.MaxUint64)
	assertNoError(err)
	return entries
}

// installLedger replaces the ledger and discards all entries.
func (s *replicaState) installLedger(installed *ledger.Ledger, term uint64) {
	index := installed.GetApplied().GetIndex()
	s.ledger, s.commit, s.entries = installed, max(s.commit, index), raft.NewMemoryStorage()
	assertNoError(s.entries.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(index), Term: new(term)}}))
}

// appliedEntry is what applyEntry found in an entry.
type appliedEntry struct {
	proposal uint64
	reply    protocol.Message   // Set for a command.
	change   *raftpb.ConfChange // Set for a configuration change.
}

// applyEntry applies the entry that follows the ledger's applied index.
func (s *replicaState) applyEntry(entry *raftpb.Entry) (appliedEntry, error) {
	decoded, err := decodeEntry(entry)
	switch {
	case err != nil:
		return appliedEntry{}, err
	case decoded.change != nil:
		s.ledger.SetMembers(entry.GetIndex(), decoded.members)
		return appliedEntry{change: decoded.change}, nil
	case decoded.command == nil:
		s.ledger.Skip(entry.GetIndex())
		return appliedEntry{}, nil
	default:
		return appliedEntry{proposal: decoded.command.Proposal, reply: s.ledger.Apply(entry.GetIndex(), decoded.command)}, nil
	}
}

// decodedEntry has a command, a configuration change with its resulting members, or neither.
type decodedEntry struct {
	command *protocol.LogEntry
	change  *raftpb.ConfChange
	members []protocol.Member
}

func decodeEntry(entry *raftpb.Entry) (decodedEntry, error) {
	switch {
	case entry.GetType() == raftpb.EntryConfChange:
		change := &raftpb.ConfChange{}
		if err := proto.Unmarshal(entry.GetData(), change); err != nil {
			return decodedEntry{}, err
		}
		var route protocol.Route
		err := protocol.Decode(change.GetContext(), &route)
		return decodedEntry{change: change, members: route.Members}, err
	case entry.GetType() != raftpb.EntryNormal:
		return decodedEntry{}, fmt.Errorf("entry has the unsupported type %d", entry.GetType())
	case len(entry.GetData()) == 0:
		return decodedEntry{}, nil
	default:
		command := &protocol.LogEntry{}
		return decodedEntry{command: command}, protocol.Decode(entry.GetData(), command)
	}
}

// applyThrough applies the stored entries up to an index, outside Raft.
func (s *replicaState) applyThrough(index uint64) error {
	for _, entry := range s.getEntries(s.getAppliedIndex()+1, index) {
		if _, err := s.applyEntry(entry); err != nil {
			return fmt.Errorf("entry %d of group %d: %w", entry.GetIndex(), s.group, err)
		}
	}
	return nil
}

// assertNoError stops the process if an operation failed whose preconditions this package guarantees.
func assertNoError(err error) {
	if err != nil {
		panic(fmt.Sprintf("multiraft invariant violated: %v", err))
	}
}
