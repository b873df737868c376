package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"
)

// raftStorage implements raft.Storage. It reads the field entries on each call, because a snapshot replaces it.
type raftStorage struct{ *replicaState }

// InitialState implements raft.Storage.
func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: new(s.term), Vote: new(uint64(s.vote)), Commit: new(s.commit)}, newConfState(s.getGroupConfig()), nil
}

// Snapshot implements raft.Storage. It returns only the metadata of the applied state; sendSnapshot adds the data.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	index := s.getAppliedIndex()
	return &raftpb.Snapshot{
		Metadata: &raftpb.SnapshotMetadata{Index: new(index), Term: new(s.getTerm(index)), ConfState: newConfState(s.getGroupConfig())},
	}, nil
}

func (s raftStorage) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	return s.entries.Entries(low, high, maxSize)
}

func (s raftStorage) Term(index uint64) (uint64, error) { return s.entries.Term(index) }
func (s raftStorage) FirstIndex() (uint64, error)       { return s.entries.FirstIndex() }
func (s raftStorage) LastIndex() (uint64, error)        { return s.entries.LastIndex() }
