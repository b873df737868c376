package witness

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"custody/internal/core/ledger"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// emptyReplicaTimeout is how long a new replica waits for a leader before it is deleted.
	emptyReplicaTimeout = 30 * time.Second
	// retainedLogSize is the size of the applied entries that a replica keeps in memory for slow followers.
	retainedLogSize = 256 << 10
	// maxRetainedLogSize bounds what a leader keeps beyond that for a member that is behind.
	maxRetainedLogSize = 16 << 20
)

// replica is one replica in a group.
type replica struct {
	*replicaState
	service *Service

	// node is nil while the replica takes no part in Raft: during its restart check, and once retired or deleted.
	node       *raft.RawNode
	leader     protocol.ReplicaID
	leadership *leadership // Set while this replica is the leader.
	isDirty    bool
	isDeleted  bool

	boot            uint32 // As in protocol.Watermark, as is bootSequence.
	bootSequence    uint64
	durableSequence uint64
	durableRoute    protocol.Route
	// unsyncedResponses has one element per write in progress: the Raft messages that wait for it.
	unsyncedResponses [][]*raftpb.Message
	uncompactedSize   int

	// lastSender addresses replies to a replica that is not yet in the applied configuration.
	lastSender     protocol.Member
	lastLeaderTime reactor.Instant
	leaderGap      leaderGap
	campaignTimer  *reactor.Timer
	campaignCount  int // Campaigns that campaignTimer started since the last known leader.

	snapshot       incomingSnapshot
	receivedLedger *ledger.Ledger // The decoded data of the snapshot that Raft is processing.

	forwards      map[uint64]replyFunc // The requests that wait for the leader.
	lastForwardID uint64

	restartedAt reactor.Instant
	// floor is the freshest log that the last restart poll found. A replica behind it may have been rolled back.
	floor     logTail
	poll      *poll
	pollTimer *reactor.Timer
}

func newReplica(service *Service, state *replicaState) *replica {
	r := &replica{
		replicaState: state, service: service, durableSequence: state.sequence, durableRoute: state.getRoute(),
		boot: service.reactor.Random.Uint32() | 1, bootSequence: state.sequence,
		lastLeaderTime: service.reactor.GetNow(), forwards: map[uint64]replyFunc{},
	}
	r.campaignTimer = service.reactor.NewTimer(r.campaignIfLeaderless)
	r.pollTimer = service.reactor.NewTimer(r.startPoll)
	return r
}

func (r *replica) startRaft() {
	node, err := raft.NewRawNode(&raft.Config{
		ID: uint64(r.id), Storage: r.replicaState, Applied: r.getAppliedIndex(),
		ElectionTick: electionTickCount, HeartbeatTick: 1,
		PreVote: true, CheckQuorum: true, ReadOnlyOption: raft.ReadOnlySafe,
		StepDownOnRemoval: true, DisableProposalForwarding: true,
		// Heartbeats and ReadIndex rounds then proceed during an fsync, and the leader's fsync overlaps its followers'.
		AsyncStorageWrites: true,
		MaxSizePerMsg:      256 << 10, MaxInflightMsgs: 256, MaxInflightBytes: 2 << 20,
		MaxCommittedSizePerReady: 4 << 20, MaxUncommittedEntriesSize: 16 << 20,
		Logger: raftLogger{r.service.reactor.Logger.With("group", r.group)},
	})
	assertNoError(err)
	r.node, r.lastLeaderTime = node, r.service.reactor.GetNow()
}

func (r *replica) stopRaft() {
	r.endLeadership()
	r.node, r.leader = nil, 0
	r.campaignTimer.Stop()
}

// isActive reports whether the replica may exchange Raft messages and answer requests.
func (r *replica) isActive() bool {
	generation := r.service.table.GetRoute(r.group).Position.GetGeneration()
	return r.node != nil && !r.service.writer.isStalled() &&
		(r.ledger == nil || generation <= r.ledger.GetApplied().GetGeneration())
}

func (r *replica) tickReplica() {
	now := r.service.reactor.GetNow()
	if r.ledger == nil {
		if now-r.lastLeaderTime > emptyReplicaTimeout {
			r.service.deleteReplica(r)
		}
		return
	}
	if r.isActive() {
		if !r.isAwaitingSlowLeader() {
			r.node.Tick()
		}
		r.service.markDirty(r)
		r.compactLog()
		if r.leadership != nil {
			// The bootstrap member of a generation keeps polling until it has voters, because another recovery may have replaced it.
			if r.getRoute().CountVoters() > 1 {
				r.lastLeaderTime = now
			}
			r.leadership.tickLeadership()
		}
	}
	// Without a leader the replica may have been removed, and only a poll can tell.
	if now-r.lastLeaderTime > electionTickCount*tickInterval || r.getTail().isBehind(r.floor) {
		r.schedulePoll(pollInterval)
	}
}

func (r *replica) processReadies() {
	for r.node != nil {
		if r.leadership != nil {
			r.leadership.startReadRound()
		}
		if !r.node.HasReady() {
			return
		}
		ready := r.node.Ready()
		r.updateLeadership()
		for _, message := range ready.Messages {
			switch message.GetTo() {
			case raft.LocalAppendThread:
				r.appendToStorage(message)
			case raft.LocalApplyThread:
				r.applyEntries(message.GetEntries())
				r.deliverResponses(message.GetResponses())
			default:
				r.sendMessage(message)
			}
		}
		if r.leadership != nil {
			r.applyCommittedCommands()
			r.leadership.finishReads(ready.ReadStates)
		}
	}
}

func (r *replica) updateLeadership() {
	status := r.node.BasicStatus()
	if leader := protocol.ReplicaID(status.Lead); leader != r.leader {
		r.leader = leader
		r.failForwards()
	}
	if r.leader != 0 {
		r.campaignCount = 0
	}
	isLeader := status.RaftState == raft.StateLeader
	if r.leadership != nil && (!isLeader || r.leadership.term != status.GetTerm()) {
		r.endLeadership()
	}
	if isLeader && r.leadership == nil {
		r.leadership = newLeadership(r, status.GetTerm())
		r.service.counters.ElectionCount++
	}
}

func (r *replica) endLeadership() {
	if ended := r.leadership; ended != nil {
		r.leadership = nil
		ended.failRequests()
	}
}

// appendToStorage updates the state in memory, and releases the message's responses once the change is durable.
func (r *replica) appendToStorage(message *raftpb.Message) {
	needsWrite := len(message.GetEntries()) > 0 || message.GetSnapshot() != nil
	if message.Term != nil {
		vote := protocol.ReplicaID(message.GetVote())
		// A change of the commit index alone is not worth an fsync; the next write carries it.
		needsWrite = needsWrite || r.term != message.GetTerm() || r.vote != vote
		r.term, r.vote, r.commit = message.GetTerm(), vote, message.GetCommit()
	}
	snapshot := message.GetSnapshot()
	if snapshot != nil {
		if r.ledger == nil {
			r.service.writer.postponeCheckpoint(len(snapshot.GetData()))
		}
		r.installLedger(r.receivedLedger, snapshot.GetMetadata().GetTerm())
		r.service.table.MergeRoute(r.getRoute())
	}
	assertNoError(r.Append(message.GetEntries()))
	if r.leadership != nil {
		r.leadership.recordEntries(message.GetEntries())
	}
	switch last := len(r.unsyncedResponses) - 1; {
	case needsWrite && r.ledger != nil:
		write := r.newWrite(message.GetEntries())
		write.Snapshot, write.SnapshotTerm = snapshot.GetData(), snapshot.GetMetadata().GetTerm()
		r.submitWrite(write, message.GetResponses())
	case last >= 0:
		r.unsyncedResponses[last] = append(r.unsyncedResponses[last], message.GetResponses()...)
	default:
		r.deliverResponses(message.GetResponses())
	}
}

func (r *replica) submitWrite(write protocol.ReplicaWrite, responses []*raftpb.Message) {
	r.sequence++
	write.Sequence = r.sequence
	sequence, route := r.sequence, r.getRoute()
	r.unsyncedResponses = append(r.unsyncedResponses, responses)
	r.service.writer.enqueueWrite(write, func() {
		r.durableSequence, r.durableRoute = sequence, route
		responses := r.unsyncedResponses[0]
		r.unsyncedResponses = r.unsyncedResponses[1:]
		r.deliverResponses(responses)
	})
	r.service.markDirty(r)
}

func (r *replica) deliverResponses(responses []*raftpb.Message) {
	if r.node == nil {
		return
	}
	for _, response := range responses {
		if response.GetTo() == uint64(r.id) {
			// Step fails only for a response to a replica that has applied its own removal.
			_ = r.node.Step(response)
		} else {
			r.sendMessage(response)
		}
	}
	r.service.markDirty(r)
}

// applyCommittedCommands applies the entries that a majority of followers made durable before this replica did.
// Raft releases them only after the local fsync, which would put the leader's disk on the path of every read and command.
// It stops at a configuration change, whose application Raft must track.
func (r *replica) applyCommittedCommands() {
	entries := r.getEntries(r.getAppliedIndex()+1, r.commit)
	if index := slices.IndexFunc(entries, func(entry *raftpb.Entry) bool { return entry.GetType() != raftpb.EntryNormal }); index >= 0 {
		entries = entries[:index]
	}
	r.applyEntries(entries)
}

// applyEntries skips the entries that are already applied.
func (r *replica) applyEntries(entries []*raftpb.Entry) {
	for _, entry := range entries {
		if entry.GetIndex() <= r.getAppliedIndex() {
			continue
		}
		applied, err := r.applyEntry(entry)
		assertNoError(err)
		r.uncompactedSize += len(entry.GetData())
		if observer := r.service.appliedObserver; observer != nil {
			observer(r.group, r.ledger.GetApplied(), entry.GetTerm())
		}
		if applied.change != nil {
			r.node.ApplyConfChange(applied.change)
			// A removed witness deletes its replica only after a majority reports this write.
			r.submitWrite(r.newWrite(nil), nil)
			r.service.table.MergeRoute(r.getRoute())
		}
		if r.leadership != nil {
			r.leadership.handleApplied(applied)
		}
	}
}

// compactLog drops applied entries from memory. The log on disk shrinks at checkpoints instead.
func (r *replica) compactLog() {
	if r.uncompactedSize < retainedLogSize {
		return
	}
	r.uncompactedSize = 0
	applied := r.node.BasicStatus().Applied // The ledger may be ahead of it.
	needed := applied
	if r.leadership != nil {
		needed = r.leadership.getLowestMatch()
	}
	first, err := r.FirstIndex()
	assertNoError(err)
	entries, size := r.getEntries(first, applied), 0
	for index := len(entries) - 1; index >= 0; index-- {
		size += len(entries[index].GetData())
		if size > maxRetainedLogSize || size > retainedLogSize && entries[index].GetIndex() <= needed {
			assertNoError(r.Compact(entries[index].GetIndex()))
			return
		}
	}
}
