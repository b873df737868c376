package multiraft

import (
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"custody/internal/core/statemachine"
	"custody/internal/protocol"
)

// newWrite returns a write of the replica's hard state and the given entries.
func (s *replicaState) newWrite(entries []*raftpb.Entry) protocol.ReplicaWrite {
	write := protocol.ReplicaWrite{
		Group: s.group, Replica: s.id, Sequence: s.sequence, IsRetired: s.isDisqualified,
		Term: s.term, Vote: s.vote, Commit: s.commit, Watermarks: slices.Clone(s.watermarks), AcceptsRollbackEvidence: s.acceptsRollbackEvidence,
	}
	for _, entry := range entries {
		write.Entries = append(write.Entries, protocol.RaftEntry{
			Term: entry.GetTerm(), Index: entry.GetIndex(), Type: int32(entry.GetType()), Data: entry.GetData(),
		})
	}
	return write
}

// newCompleteWrite returns a write from which restoreWrite rebuilds the whole replica.
func (s *replicaState) newCompleteWrite() protocol.ReplicaWrite {
	write := s.newWriteAfterSnapshot()
	write.Snapshot = s.machine.EncodeSnapshot()
	return write
}

// newWriteAfterSnapshot returns a complete write that lacks only the snapshot of the applied state.
func (s *replicaState) newWriteAfterSnapshot() protocol.ReplicaWrite {
	applied := s.getAppliedIndex()
	write := s.newWrite(s.getEntries(applied+1, s.getTail().Index))
	write.SnapshotTerm = s.getTerm(applied)
	return write
}

func encodeRecord(writes ...protocol.ReplicaWrite) []byte {
	return protocol.Encode(&protocol.WitnessRecord{Writes: writes})
}

// restoreStates replays the records of a witness log, and applies the committed entries.
// A nil record stands for lost ones. Each replica then keeps the writes before the first that it lost.
// monitorRecords are in the order of the log, and follow the last gap.
func restoreStates(records [][]byte, decoder statemachine.Decoder) (states []*replicaState, monitorRecords []protocol.MonitorRecord, err error) {
	followsGap := false
	byGroup := map[protocol.GroupID]*replicaState{}
	for index, encoded := range records {
		if encoded == nil {
			followsGap, monitorRecords = true, nil
			continue
		}
		var record protocol.WitnessRecord
		if err := protocol.Decode(encoded, &record); err != nil {
			return nil, nil, fmt.Errorf("witness log record %d: %w", index, err)
		}
		monitorRecords = append(monitorRecords, record.MonitorRecords...)
		for _, write := range record.Writes {
			state := byGroup[write.Group]
			isNewReplica := state == nil || state.id != write.Replica
			if followsGap && len(write.Snapshot) == 0 && (isNewReplica || write.Sequence != state.sequence+1) {
				continue
			}
			if isNewReplica {
				state = newReplicaState(write.Group, write.Replica)
				byGroup[write.Group] = state
			}
			if err := state.restoreWrite(write, decoder); err != nil {
				return nil, nil, fmt.Errorf("witness log record %d, group %d: %w", index, write.Group, err)
			}
		}
	}
	for _, group := range slices.Sorted(maps.Keys(byGroup)) {
		states = append(states, byGroup[group])
	}
	return states, monitorRecords, nil
}

func (s *replicaState) restoreWrite(write protocol.ReplicaWrite, decoder statemachine.Decoder) error {
	if len(write.Snapshot) > 0 {
		snapshot := decoder.NewSnapshotDecoder()
		if err := snapshot.DecodePart(write.Snapshot); err != nil {
			return err
		}
		restored, err := snapshot.FinishMachine()
		if err != nil {
			return err
		}
		if restored.GetApplied().GetIndex() == 0 {
			return fmt.Errorf("snapshot of replica %d has index 0", s.id)
		}
		s.installMachine(restored, write.SnapshotTerm)
	}
	if s.machine == nil || s.id == 0 {
		return fmt.Errorf("replica %d has no valid snapshot", s.id)
	}
	for _, entry := range write.Entries {
		if last := s.getTail().Index; entry.Index <= s.getAppliedIndex() || entry.Index > last+1 {
			return fmt.Errorf("entry %d does not follow applied index %d and last index %d", entry.Index, s.getAppliedIndex(), last)
		}
		assertNoError(s.entries.Append([]*raftpb.Entry{{
			Term: new(entry.Term), Index: new(entry.Index), Type: raftpb.EntryType(entry.Type).Enum(), Data: entry.Data,
		}}))
	}
	s.term, s.vote, s.commit = write.Term, write.Vote, max(write.Commit, s.getAppliedIndex())
	s.sequence, s.isDisqualified, s.watermarks = write.Sequence, write.IsRetired, write.Watermarks
	s.acceptsRollbackEvidence = write.AcceptsRollbackEvidence
	if last := s.getTail().Index; s.commit > last {
		return fmt.Errorf("commit index %d exceeds last index %d", s.commit, last)
	}
	return s.applyThrough(s.commit)
}
