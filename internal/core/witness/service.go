// Package witness is what a peer does as a member of groups: it forwards requests to their
// leaders, and as a leader it answers them, places stores, supervises holders and repairs the group.
//
// Package multiraft replicates the ledgers. Apart from them, no state here survives a term as leader.
package witness

import (
	"time"

	"custody/internal/core/directory"
	"custody/internal/core/ledger"
	"custody/internal/core/multiraft"
	"custody/internal/core/placement"
	"custody/internal/core/reactor"
	"custody/internal/core/timing"
	"custody/internal/protocol"
)

// Service runs the witness role of one peer.
type Service struct {
	reactor   *reactor.Reactor
	table     *directory.Table
	host      *multiraft.Host
	forwarder *forwarder
	holder    Holder

	population         *population
	stop               plannedStop
	searchHistory      *placement.History
	derivationRate     derivationRate
	changes            *reactor.CallQueue // See changeSlot.
	leaderships        map[protocol.GroupID]*leadership
	restarts           restartTimes
	expiryTimer        *reactor.Timer // Runs expireRestarts.
	replacementCount   uint64
	leadershipObserver func(*Leader)
}

// Status describes a peer's replicas.
type Status struct {
	multiraft.Status
	ReplacementCount uint64 // Voters removed while this peer was the leader, since it started.
}

// New restores the replicas in the records of a witness log and starts their restart checks.
func New(r *reactor.Reactor, table *directory.Table, log multiraft.Log, records [][]byte, watermarks multiraft.WatermarkStore) (*Service, error) {
	s := &Service{
		reactor: r, table: table, forwarder: newForwarder(r), population: &population{reactor: r, table: table},
		leaderships: map[protocol.GroupID]*leadership{}, restarts: restartTimes{}, searchHistory: placement.NewHistory(),
		changes: r.NewCallQueue(changeSlotCount, changeSlotTimeout),
	}
	s.expiryTimer = r.NewTimer(s.expireRestarts)
	var err error
	s.host, err = multiraft.NewHost(multiraft.Config{
		Reactor: r, Table: table, Log: log, Records: records, Decoder: ledger.Decoder{}, VolatileWatermarks: watermarks,
		BeginLeadership: s.beginLeadership, HandleLeaderChange: s.forwarder.failRequests,
	})
	if err != nil {
		return nil, err
	}
	reactor.Handle(r, s.handleGroupRequest)
	reactor.Handle(r, s.handleProbeMembership)
	reactor.Handle(r, s.handleCreateReplica)
	table.Observe(s.handleDirectoryChange)
	return s, nil
}

// GetStatus returns the current counts.
func (s *Service) GetStatus() Status { return Status{s.host.GetStatus(), s.replacementCount} }

// IsEmpty reports whether the peer has no replica and its disk has no custody log.
func (s *Service) IsEmpty() bool { return s.host.IsEmpty() }

// MayBeRestored reports whether a replica that has run before cannot rule out a rollback of the disk.
func (s *Service) MayBeRestored() bool { return s.host.MayBeRestored() }

// Holder is the peer's other role.
type Holder interface {
	multiraft.Holder
	// IsImporting reports whether the stores that have arrived within period, in any group, amount to a bulk load.
	IsImporting(period time.Duration) bool
}

// SetHolder must precede the first event.
func (s *Service) SetHolder(holder Holder) {
	s.holder = holder
	s.host.SetHolder(holder)
}

// GetLedger returns the local ledger of a group, or nil. The caller must not modify it.
func (s *Service) GetLedger(group protocol.GroupID) *ledger.Ledger {
	if replica := s.host.GetReplica(group); replica != nil {
		return getLedger(replica)
	}
	return nil
}

// ListHolders returns the holders in the local ledger of a group, or nil.
func (s *Service) ListHolders(group protocol.GroupID) []protocol.HolderLoad {
	if local := s.GetLedger(group); local != nil {
		return listHolders(local)
	}
	return nil
}

func listHolders(state *ledger.Ledger) []protocol.HolderLoad {
	return state.GetStatus(&protocol.GetGroupStatus{IncludeHolders: true}, 0, 0).Holders
}

// ObserveApplied sets a callback that runs after a running replica applies an entry of the given Raft term.
func (s *Service) ObserveApplied(observer func(group protocol.GroupID, position protocol.Position, term uint64)) {
	s.host.ObserveApplied(observer)
}

// GetReplicaState returns what this peer knows about a group.
func (s *Service) GetReplicaState(group protocol.GroupID) *protocol.ReplicaState {
	return s.host.GetReplicaState(group)
}

// GetReplica returns the local replica of a group, or nil.
func (s *Service) GetReplica(group protocol.GroupID) *multiraft.Replica {
	return s.host.GetReplica(group)
}

// ExecuteAsLeader runs a request of a recovery on this peer's own behalf, or replies with an Error if it does not lead the group.
func (s *Service) ExecuteAsLeader(group protocol.GroupID, request protocol.Message, reply func(protocol.Message)) {
	if l := s.leaderships[group]; l != nil {
		l.executeRequest(protocol.Caller{ID: s.reactor.Self, Role: protocol.RolePeer}, request, timing.GroupRequestTimeout, reply)
	} else {
		reply(protocol.NewError(protocol.CodeNoMajority, "witness %s does not lead group %d", s.reactor.Self, group))
	}
}

// ObserveLeaderships sets a callback that runs when this peer begins a term as the leader of a group.
func (s *Service) ObserveLeaderships(observer func(*Leader)) {
	s.leadershipObserver = observer
}

// SuspendReplicas ends the leaderships of a revoked peer, and returns the host of its replicas.
func (s *Service) SuspendReplicas() *multiraft.Host {
	s.host.ResignLeaderships()
	return s.host
}

func (s *Service) handleDirectoryChange(change directory.Change) {
	s.population.updatePeakCount()
	if !change.MayHaveRestarted {
		return
	}
	s.restarts[change.Peer] = s.reactor.GetNow()
	s.expiryTimer.RunWithin(notificationPeriod)
	for _, l := range s.leaderships {
		l.notifier.markRestarted(change.Peer)
	}
}

// expireRestarts allocates a new map, because a peer's first download of the directory adds every ID, and a map never shrinks.
func (s *Service) expireRestarts() {
	recent := restartTimes{}
	for peer, restartedAt := range s.restarts {
		if s.reactor.GetNow()-restartedAt < notificationPeriod {
			recent[peer] = restartedAt
		}
	}
	s.restarts = recent
	if len(recent) > 0 {
		s.expiryTimer.Reset(notificationPeriod)
	}
	for _, l := range s.leaderships {
		l.notifier.restarts = recent
	}
}
