// Package multiraft replicates the state machines of the groups in which a peer is a witness.
//
// Each Replica is an etcd Raft RawNode and a statemachine.StateMachine. All replicas of a Host
// share one tick and one log, so one fsync serves them all. Commands are opaque bytes here, and no Raft
// type appears in the API. Package restart decides when a restarted replica resumes, and package witness
// what a Leader proposes and which peers are members.
package multiraft

import (
	"slices"

	"custody/internal/core/directory"
	"custody/internal/core/reactor"
	"custody/internal/core/statemachine"
	"custody/internal/core/timing"
	"custody/internal/protocol"
)

const electionTickCount = int(timing.ElectionTimeout / timing.TickInterval)

// Config holds the dependencies of a Host and the contents of its log.
type Config struct {
	Reactor *reactor.Reactor
	Table   *directory.Table
	Log     Log
	Records [][]byte
	Decoder statemachine.Decoder
	// VolatileWatermarks lets a replica trust its disk after a restart of the process.
	VolatileWatermarks WatermarkStore
	// BeginLeadership runs when a replica wins an election, and returns the observer of that term.
	BeginLeadership func(*Leader) LeaderObserver
	// HandleLeaderChange runs when a replica stops, loses its leader or learns of another.
	HandleLeaderChange func(*Replica)
}

// Host runs the replicas of one peer.
type Host struct {
	reactor *reactor.Reactor
	table   *directory.Table
	writer  *logWriter
	decoder statemachine.Decoder

	volatileWatermarks WatermarkStore

	replicas     map[protocol.GroupID]*Replica
	ordered      []*Replica // The same replicas, for deterministic iteration.
	tickTimer    *reactor.Timer
	dirty        []*Replica // Replicas that may have a Raft Ready.
	outbox       []outgoingBatch
	unsentRounds []*idleRound
	sentRounds   []*idleRound // Unanswered, oldest first.
	largeBatches *largeBatches
	monitorStore *monitorStore
	removalPolls removalPollQueue
	listedPolls  *reactor.CallQueue // Nil before the first round. See enqueueRound.
	isStopping   bool

	beginLeadership    func(*Leader) LeaderObserver
	handleLeaderChange func(*Replica)

	holder Holder // Nil until SetHolder.

	counters        Status
	appliedObserver func(group protocol.GroupID, position protocol.Position, term uint64)
}

// Status describes a peer's replicas. The uint64 fields are cumulative since the peer started.
type Status struct {
	ReplicaCount  int
	LeaderCount   int
	ElectionCount uint64 // Elections won.
	RetiredCount  uint64 // Replicas disqualified on evidence of a rollback.
	// WaitingCount replicas cannot verify their disk after a restart, and wait for the voters AwaitedPeers.
	WaitingCount int
	AwaitedPeers []protocol.PeerID
	// UntrustedCount also includes the replicas whose restart check is still running.
	UntrustedCount int
	// DisqualifiedCount replicas may have lost writes, and never vote again.
	DisqualifiedCount int
}

// NewHost restores the replicas in config.Records and starts their restart checks.
func NewHost(config Config) (*Host, error) {
	r, table := config.Reactor, config.Table
	h := &Host{
		reactor: r, table: table, decoder: config.Decoder, volatileWatermarks: config.VolatileWatermarks,
		replicas: map[protocol.GroupID]*Replica{}, largeBatches: newLargeBatches(r),
		beginLeadership: config.BeginLeadership, handleLeaderChange: config.HandleLeaderChange,
	}
	h.tickTimer = r.NewTimer(h.tickReplicas)
	h.writer = newLogWriter(r, config.Log, config.Records, h.beginCheckpoint)
	states, monitorRecords, err := restoreStates(config.Records, config.Decoder)
	if err != nil {
		return nil, err
	}
	h.monitorStore = newMonitorStore(r, table, h.writer, monitorRecords)
	for _, state := range states {
		restored := h.addReplica(state)
		table.Routes.MergeGroupConfig(restored.getGroupConfig())
		restored.poller.beginRestartCheck()
	}
	if slices.ContainsFunc(config.Records, func(record []byte) bool { return record == nil }) {
		h.disqualifyAllReplicas()
	} else if config.Log.NeedsRewrite() {
		// No record is lost, and one checkpoint makes all of them durable.
		r.Logger.Error("the witness log cannot be written; replicas are unresponsive until a write succeeds")
		h.writer.hasFailed = true
		h.writer.rewriteLog()
	}
	for _, restored := range h.ordered {
		restored.checkVolatileWatermark()
	}
	reactor.Handle(r, h.handleRaftBatch)
	reactor.Handle(r, h.handleSnapshotChunk)
	reactor.Handle(r, h.handleReplicaGone)
	reactor.Handle(r, h.handleRecordWatermarks)
	reactor.Handle(r, h.handlePoll)
	r.ObserveDisconnects(h.handleDisconnect)
	return h, nil
}

// GetStatus returns the current counts.
func (h *Host) GetStatus() Status {
	status := h.counters
	status.ReplicaCount = len(h.ordered)
	for _, replica := range h.ordered {
		if replica.leadership != nil {
			status.LeaderCount++
		}
		if replica.isDisqualified || replica.isForked() {
			status.DisqualifiedCount++
		} else if !replica.check.IsTrusted() {
			status.UntrustedCount++
		}
		if awaited := replica.listAwaitedPeers(); len(awaited) > 0 {
			status.WaitingCount, status.AwaitedPeers = status.WaitingCount+1, append(status.AwaitedPeers, awaited...)
		}
	}
	slices.Sort(status.AwaitedPeers)
	status.AwaitedPeers = slices.Compact(status.AwaitedPeers)
	return status
}

// IsEmpty reports whether the peer has no replica and its disk has no custody log.
// The log of an evacuating peer has then lost its monitor records too.
func (h *Host) IsEmpty() bool {
	return len(h.ordered) == 0 && h.writer.isIdle() && (h.writer.size == 0 || h.monitorStore.isOnDisk)
}

// ObserveApplied sets a callback that runs after a running replica applies an entry of the given Raft term.
func (h *Host) ObserveApplied(observer func(group protocol.GroupID, position protocol.Position, term uint64)) {
	h.appliedObserver = observer
}

// Holder is what the peer's other role contributes to a protocol.ReplicaState.
type Holder interface {
	GetKnownPosition(protocol.GroupID) protocol.Position
	GetMeasuredUplink() int64
}

// SetHolder completes the answers to polls. The holder starts after the Host.
func (h *Host) SetHolder(holder Holder) { h.holder = holder }

// GetUplink returns protocol.ReplicaState.Uplink.
func (h *Host) GetUplink() int64 {
	if h.holder == nil {
		return 0
	}
	return h.holder.GetMeasuredUplink()
}

func (h *Host) addReplica(state *replicaState) *Replica {
	added := newReplica(h, state)
	h.replicas[state.group], h.ordered = added, append(h.ordered, added)
	h.tickTimer.RunWithin(h.reactor.AddJitter(timing.TickInterval))
	return added
}

// deleteReplica stops a replica and removes it from the disk at the next checkpoint.
func (h *Host) deleteReplica(deleted *Replica) {
	deleted.stopRaft()
	deleted.poller.timer.Stop()
	deleted.isDeleted = true
	delete(h.replicas, deleted.group)
	h.ordered = slices.DeleteFunc(slices.Clone(h.ordered), func(replica *Replica) bool { return replica == deleted })
	if deleted.machine != nil {
		h.writer.scheduleCheckpoint(len(h.ordered) == 0)
	}
}

func (h *Host) tickReplicas() {
	if len(h.ordered) == 0 {
		return
	}
	h.tickTimer.Reset(timing.TickInterval)
	for _, replica := range h.ordered {
		replica.tickReplica()
	}
}

func (h *Host) markDirty(replica *Replica) {
	if replica.isDirty {
		return
	}
	if len(h.dirty) == 0 {
		h.reactor.Defer(h.processReadies)
	}
	replica.isDirty, h.dirty = true, append(h.dirty, replica)
}

// processReadies handles the Raft output of one event, then sends and writes it in batches.
func (h *Host) processReadies() {
	for _, replica := range h.dirty {
		replica.processReadies() // It marks no other replica dirty.
		replica.isDirty = false
	}
	clear(h.dirty)
	h.dirty = h.dirty[:0]
	h.sendIdleRounds()
	h.flushOutbox()
	h.writer.startWrite()
}

func (h *Host) handleDisconnect(peer protocol.PeerID) {
	for _, replica := range h.ordered {
		replica.election.handleDisconnect(peer)
	}
}

// BeginStop makes the replicas refuse a transfer of leadership.
func (h *Host) BeginStop() { h.isStopping = true }

// IsStopping reports whether BeginStop was called.
func (h *Host) IsStopping() bool { return h.isStopping }

// IsLogStalled reports whether a write to the log has failed or is overdue. No replica is active meanwhile.
func (h *Host) IsLogStalled() bool { return h.writer.isStalled() }

// GetReplica returns the replica of a group, or nil if there is none or it has not received its first snapshot.
func (h *Host) GetReplica(group protocol.GroupID) *Replica {
	if replica := h.replicas[group]; replica != nil && replica.machine != nil {
		return replica
	}
	return nil
}

// CreateReplica starts an empty replica that waits for a leader's snapshot. It requires that GetReplica(group) is nil.
func (h *Host) CreateReplica(group protocol.GroupID, recruiter protocol.PeerID) protocol.ReplicaID {
	if empty := h.replicas[group]; empty != nil {
		// An earlier leader may have added and removed this replica, so its ID must not return.
		h.deleteReplica(empty)
	}
	created := h.addReplica(newReplicaState(group, NewReplicaID(h.reactor.Random)))
	created.recruiter = recruiter
	created.check.TrustDisk()
	created.startRaft()
	return created.id
}
