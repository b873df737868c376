// Package witness replicates the ledgers of the groups in which a peer has a replica.
//
// Each replica is a replica: an etcd Raft RawNode and a ledger. All replicas of a
// peer share one tick and one log, so one fsync serves them all. The package is
// deterministic; it reaches the network through a Reactor and the disk through Log.
package witness

import (
	"slices"
	"time"

	"custody/internal/core/directory"
	"custody/internal/core/ledger"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// tickInterval is also the heartbeat interval.
	tickInterval = 500 * time.Millisecond
	// electionTickCount makes a follower campaign after 2.5 to 5 s without a leader.
	electionTickCount = 5
)

// Service runs the replicas of one peer.
type Service struct {
	reactor *reactor.Reactor
	table   *directory.Table
	writer  *logWriter

	replicas     map[protocol.GroupID]*replica
	ordered      []*replica // The same replicas, for deterministic iteration.
	tickTimer    *reactor.Timer
	dirty        []*replica // Replicas that may have a Raft Ready.
	outbox       []outgoingBatch
	monitored    map[protocol.GroupID]watermarkSet   // Watermarks of groups without a local replica.
	changeTimes  map[protocol.PeerID]reactor.Instant // When each peer last restarted or changed state.
	forwardCount int
	isStopping   bool

	counters        Status
	appliedObserver func(group protocol.GroupID, position protocol.Position, term uint64)
}

// Status describes a peer's replicas. The uint64 fields are cumulative since the peer started.
type Status struct {
	ReplicaCount     int
	LeaderCount      int
	ElectionCount    uint64 // Elections won.
	ReplacementCount uint64 // Voters removed while this peer was the leader.
	RetiredCount     uint64 // Replicas retired on evidence of a rollback.
}

// New restores the replicas in the records of a witness log and starts their restart checks.
func New(r *reactor.Reactor, table *directory.Table, log Log, records [][]byte) (*Service, error) {
	s := &Service{
		reactor: r, table: table,
		replicas: map[protocol.GroupID]*replica{}, monitored: map[protocol.GroupID]watermarkSet{},
		changeTimes: map[protocol.PeerID]reactor.Instant{},
	}
	s.tickTimer = r.NewTimer(s.tickReplicas)
	s.writer = newLogWriter(r, log, records, s.encodeCheckpoint)
	states, err := restoreStates(records)
	if err != nil {
		return nil, err
	}
	for _, state := range states {
		restored := s.addReplica(state)
		table.MergeRoute(restored.getRoute())
		restored.beginRestartCheck()
	}
	reactor.Handle(r, s.handleGroupRequest)
	reactor.Handle(r, s.handleRaftBatch)
	reactor.Handle(r, s.handleSnapshotChunk)
	reactor.Handle(r, s.handleReplicaGone)
	reactor.Handle(r, s.handleRecordWatermarks)
	reactor.Handle(r, s.handlePoll)
	reactor.Handle(r, s.handleProbeMembership)
	reactor.Handle(r, s.handleCreateReplica)
	reactor.Handle(r, s.handleRecoverGroup)
	r.ObserveDisconnects(s.handleDisconnect)
	table.Observe(s.handleDirectoryChange)
	return s, nil
}

// GetStatus returns the current counts.
func (s *Service) GetStatus() Status {
	status := s.counters
	status.ReplicaCount = len(s.ordered)
	for _, membership := range s.ordered {
		if membership.leadership != nil {
			status.LeaderCount++
		}
	}
	return status
}

// IsEmpty reports whether the peer has no replica and its disk has no custody log.
func (s *Service) IsEmpty() bool { return len(s.ordered) == 0 && s.writer.isEmpty() }

// GetLedger returns the local ledger of a group, or nil. The caller must not modify it.
func (s *Service) GetLedger(group protocol.GroupID) *ledger.Ledger {
	if membership := s.replicas[group]; membership != nil {
		return membership.ledger
	}
	return nil
}

// ObserveApplied sets a callback that runs after a running replica applies an entry of the given Raft term.
func (s *Service) ObserveApplied(observer func(group protocol.GroupID, position protocol.Position, term uint64)) {
	s.appliedObserver = observer
}

// BeginStop makes the peer transfer its leaderships and refuse new replicas.
func (s *Service) BeginStop() {
	s.isStopping = true
	for _, membership := range s.ordered {
		if membership.leadership != nil {
			membership.leadership.transferLeadership()
		}
	}
}

func (s *Service) addReplica(state *replicaState) *replica {
	added := newReplica(s, state)
	s.replicas[state.group], s.ordered = added, append(s.ordered, added)
	added.watermarks.mergeMarks(s.monitored[state.group])
	delete(s.monitored, state.group)
	s.tickTimer.RunWithin(s.reactor.AddJitter(tickInterval))
	return added
}

// deleteReplica stops a replica and removes it from the disk at the next checkpoint.
func (s *Service) deleteReplica(deleted *replica) {
	deleted.stopRaft()
	deleted.pollTimer.Stop()
	deleted.isDeleted = true
	delete(s.replicas, deleted.group)
	s.ordered = slices.DeleteFunc(slices.Clone(s.ordered), func(membership *replica) bool { return membership == deleted })
	if deleted.ledger != nil {
		s.writer.scheduleCheckpoint(len(s.ordered) == 0)
	}
}

func (s *Service) tickReplicas() {
	if len(s.ordered) == 0 {
		return
	}
	s.tickTimer.Reset(tickInterval)
	for _, membership := range s.ordered {
		membership.tickReplica()
	}
}

func (s *Service) markDirty(membership *replica) {
	if membership.isDirty {
		return
	}
	if len(s.dirty) == 0 {
		s.reactor.Defer(s.processReadies)
	}
	membership.isDirty, s.dirty = true, append(s.dirty, membership)
}

// processReadies handles the Raft output of one event, then sends and writes it in batches.
func (s *Service) processReadies() {
	for _, membership := range s.dirty {
		membership.processReadies() // It marks no other replica dirty.
		membership.isDirty = false
	}
	clear(s.dirty)
	s.dirty = s.dirty[:0]
	s.flushOutbox()
	s.writer.startWrite()
}

func (s *Service) handleDisconnect(peer protocol.PeerID) {
	for _, membership := range s.ordered {
		membership.handleDisconnect(peer)
	}
}

func (s *Service) handleDirectoryChange(change directory.Change) {
	if change.Kind != directory.ChangePeer {
		return
	}
	s.changeTimes[change.Peer] = s.reactor.GetNow()
	for _, membership := range s.ordered {
		if membership.leadership != nil {
			membership.leadership.notifications.changedHolders[change.Peer] = true
		}
	}
}

func (s *Service) isValidGroup(group protocol.GroupID) bool {
	return int(group) < s.table.GetArchive().GroupCount
}
