package multiraft

import (
	"fmt"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"custody/internal/core/multiraft/restart"
	"custody/internal/core/statemachine"
	"custody/internal/protocol"
)

type logTail = restart.LogTail

// replicaState is the part of a replica that the witness log makes durable.
type replicaState struct {
	entries *raft.MemoryStorage

	group   protocol.GroupID
	id      protocol.ReplicaID
	machine statemachine.StateMachine // Nil until a new replica receives its first snapshot.

	term           uint64
	vote           protocol.ReplicaID
	commit         uint64
	sequence       uint64 // Number of writes submitted to the log.
	isDisqualified bool
	watermarks     watermarkSet // Of the other members.

	// acceptsRollbackEvidence is set from a reboot that left the group without a leader until rollbackEvidencePeriod has passed.
	acceptsRollbackEvidence bool
}

func newReplicaState(group protocol.GroupID, id protocol.ReplicaID) *replicaState {
	return &replicaState{entries: raft.NewMemoryStorage(), group: group, id: id}
}

// newBootstrapState returns the state of a replica that starts from a state machine instead of joining a leader.
func newBootstrapState(id protocol.ReplicaID, initial statemachine.StateMachine) *replicaState {
	const bootstrapTerm = 1
	state := newReplicaState(initial.GetGroupConfig().Group, id)
	state.installMachine(initial, bootstrapTerm)
	state.term = bootstrapTerm
	return state
}

func (s *replicaState) getGroupConfig() protocol.GroupConfig {
	if s.machine == nil {
		return protocol.GroupConfig{Group: s.group}
	}
	return s.machine.GetGroupConfig()
}

func newConfState(route protocol.GroupConfig) *raftpb.ConfState {
	configuration := &raftpb.ConfState{}
	for _, member := range route.Members {
		if member.IsLearner {
			configuration.Learners = append(configuration.Learners, uint64(member.Replica))
		} else {
			configuration.Voters = append(configuration.Voters, uint64(member.Replica))
		}
	}
	return configuration
}

func (s *replicaState) getAppliedIndex() uint64 {
	if s.machine == nil {
		return 0
	}
	return s.machine.GetApplied().GetIndex()
}

func (s *replicaState) getTail() logTail {
	index, err := s.entries.LastIndex()
	assertNoError(err)
	return logTail{Term: s.getTerm(index), Index: index}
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

// installMachine replaces the state machine and discards all entries.
func (s *replicaState) installMachine(installed statemachine.StateMachine, term uint64) {
	index := installed.GetApplied().GetIndex()
	s.machine, s.commit, s.entries = installed, max(s.commit, index), raft.NewMemoryStorage()
	assertNoError(s.entries.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(index), Term: new(term)}}))
}

// appliedEntry is what applyEntry found in an entry.
type appliedEntry struct {
	proposal uint64
	reply    protocol.Message   // Set for a command.
	change   *raftpb.ConfChange // Set for a configuration change.
}

// applyEntry applies the entry that follows the applied index.
func (s *replicaState) applyEntry(entry *raftpb.Entry) (applied appliedEntry, err error) {
	change, members, err := decodeChange(entry)
	switch {
	case err != nil:
	case change != nil:
		applied.change = change
		s.machine.SetMembers(entry.GetIndex(), members)
	case len(entry.GetData()) == 0:
		s.machine.Skip(entry.GetIndex())
	default:
		applied.proposal, applied.reply, err = s.machine.ApplyCommand(entry.GetIndex(), entry.GetData())
	}
	return applied, err
}

// decodeChange returns the configuration change of an entry and its resulting members, or nil for a normal entry.
func decodeChange(entry *raftpb.Entry) (*raftpb.ConfChange, []protocol.Member, error) {
	if entry.GetType() == raftpb.EntryNormal {
		return nil, nil, nil
	}
	if entry.GetType() != raftpb.EntryConfChange {
		return nil, nil, fmt.Errorf("entry has the unsupported type %d", entry.GetType())
	}
	change := &raftpb.ConfChange{}
	if err := proto.Unmarshal(entry.GetData(), change); err != nil {
		return nil, nil, err
	}
	var route protocol.GroupConfig
	err := protocol.Decode(change.GetContext(), &route)
	return change, route.Members, err
}

// getCommand returns nil for an empty entry and for a configuration change.
func getCommand(entry *raftpb.Entry) []byte {
	if entry.GetType() != raftpb.EntryNormal {
		return nil
	}
	return entry.GetData()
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
