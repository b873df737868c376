package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"custody/internal/core/multiraft/restart"
	"custody/internal/core/reactor"
	"custody/internal/core/statemachine"
	"custody/internal/core/timing"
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

// Replica is the local member of one group.
type Replica struct {
	*replicaState
	host *Host

	// node is nil while the replica takes no part in Raft: during its restart check, and once disqualified, superseded or deleted.
	node       *raft.RawNode
	leader     protocol.ReplicaID
	leadership *Leader // Set while this replica is the leader.
	isDirty    bool
	isDeleted  bool
	// isSuperseded means that a later generation runs. The replica stays on the disk until DeleteSuperseded.
	isSuperseded bool

	boot             uint32 // A random ID of this process, which is never zero.
	bootSequence     uint64 // The number of writes that this process found on the disk.
	durableSequence  uint64
	durableRoute     protocol.GroupConfig
	durableTail      logTail
	hasUnwrittenBoot bool   // The log lacks the first watermark of another member's boot.
	writtenCommit    uint64 // The commit index in the last submitted write.
	// unsyncedResponses has one element per write in progress: the Raft messages that wait for it.
	unsyncedResponses [][]*raftpb.Message
	uncompactedSize   int
	erasure           erasureState
	unapplied         []unappliedEntry // A cache of FindLastConflict.

	// lastSender addresses replies to a replica that is not yet in the applied configuration.
	lastSender     protocol.Member
	recruiter      protocol.PeerID // The leader that asked for an empty replica.
	lastLeaderTime reactor.Instant
	election       *electionTimer

	snapshot incomingSnapshot
	received receivedSnapshot // Set while Raft processes its message.

	check  restart.Check
	poller *poller
	// hasFailedCheck means that a watermark disqualified the replica before it resumed, so its last answer to a poll still holds.
	hasFailedCheck bool
	// rollbackEvidenceDeadline ends acceptsRollbackEvidence. It is zero if the replica resumed without that.
	rollbackEvidenceDeadline reactor.Instant
}

func newReplica(host *Host, state *replicaState) *Replica {
	r := &Replica{
		replicaState: state, host: host, durableSequence: state.sequence, durableRoute: state.getGroupConfig(),
		boot: host.reactor.Random.Uint32() | 1, bootSequence: state.sequence, writtenCommit: state.commit,
		durableTail: state.getTail(), lastLeaderTime: host.reactor.GetNow(),
	}
	if state.machine != nil {
		r.erasure.deadline = host.reactor.GetNow() + RestartErasureDelay
	}
	r.election, r.poller = newElectionTimer(r), newPoller(r)
	return r
}

// GetID returns the ID of the replica.
func (r *Replica) GetID() protocol.ReplicaID { return r.id }

// GetStateMachine returns the applied state. The caller must not modify it.
func (r *Replica) GetStateMachine() statemachine.StateMachine { return r.machine }

// GetLeaderPeer returns the peer that the replica has recorded as leader, or zero.
func (r *Replica) GetLeaderPeer() protocol.PeerID { return r.findPeer(r.leader) }

func (r *Replica) startRaft() {
	node, err := raft.NewRawNode(&raft.Config{
		ID: uint64(r.id), Storage: raftStorage{r.replicaState}, Applied: r.getAppliedIndex(),
		ElectionTick: electionTickCount, HeartbeatTick: 1,
		PreVote: true, CheckQuorum: true, ReadOnlyOption: raft.ReadOnlySafe,
		StepDownOnRemoval: true, DisableProposalForwarding: true,
		// Heartbeats and ReadIndex rounds then proceed during an fsync, and the leader's fsync overlaps its followers'.
		AsyncStorageWrites: true,
		MaxSizePerMsg:      256 << 10, MaxInflightMsgs: 256, MaxInflightBytes: 2 << 20,
		MaxCommittedSizePerReady: 4 << 20, MaxUncommittedEntriesSize: 16 << 20,
		Logger: raftLogger{r.host.reactor.Logger.With("group", r.group)},
	})
	assertNoError(err)
	r.node, r.lastLeaderTime = node, r.host.reactor.GetNow()
	r.election.resetTimeout()
}

func (r *Replica) stopRaft() {
	r.endLeadership()
	r.node, r.leader = nil, 0
	r.host.handleLeaderChange(r)
	r.election.campaignTimer.Stop()
}

// IsActive reports whether the replica may exchange Raft messages and answer requests.
func (r *Replica) IsActive() bool {
	generation := r.host.table.Routes.GetGroupConfig(r.group).Position.GetGeneration()
	return r.node != nil && !r.host.writer.isStalled() && !r.host.isRevoked() && !r.isForked() &&
		(r.machine == nil || generation <= r.machine.GetApplied().GetGeneration())
}

func (r *Replica) tickReplica() {
	now := r.host.reactor.GetNow()
	if r.machine == nil {
		if now-r.lastLeaderTime > emptyReplicaTimeout {
			r.host.deleteReplica(r)
		}
		return
	}
	r.machine.AdvanceClock(now)
	// A recovery may use an outcome only if a source replica knows that it committed, also after a restart.
	if r.machine.GetLastOutcome().GetIndex() > r.writtenCommit || r.hasUnwrittenBoot && r.IsActive() {
		r.submitWrite(r.newWrite(nil), nil)
	}
	r.purgeErasedSecrets()
	r.expireRollbackEvidencePeriod()
	r.election.silentTickCount++
	// An outdated leader sends no heartbeat and changes no configuration. It polls instead, as its followers soon do.
	if r.IsActive() && !r.isOutdatedLeader() {
		if r.leadership != nil {
			r.leadership.markSlowFollowersActive()
			r.node.Tick()
			r.host.markDirty(r)
		} else if !r.election.isAwaitingSlowLeader() {
			r.election.countTick()
		}
		r.compactLog()
		if r.leadership != nil {
			// The bootstrap member of a generation keeps polling until it has voters, because another recovery may have replaced it.
			if r.getGroupConfig().CountVoters() > 1 {
				r.lastLeaderTime = now
			}
			r.leadership.observer.HandleTick()
		}
	}
	// Without a leader the replica may have been removed, and only a poll can tell.
	if now-r.lastLeaderTime > timing.ElectionTimeout || r.mayLackEntries() {
		r.poller.scheduleRound(pollInterval)
	} else if !r.isListed() {
		r.poller.scheduleRound(0)
	}
}

// isListed reports whether the newest known route has the replica.
func (r *Replica) isListed() bool {
	_, isMember := r.host.table.Routes.GetGroupConfig(r.group).FindReplica(r.id)
	return isMember
}

// IsOutdated reports whether a route that is newer than the replica's own omits it, or shows that it must not lead.
// It must then answer no request, but keeps voting until a poll shows that the group no longer needs it.
func (r *Replica) IsOutdated() bool {
	return r.host.table.Routes.GetGroupConfig(r.group).Position > r.getGroupConfig().Position && !r.isListed() || r.isOutdatedLeader()
}

// isOutdatedLeader reports whether the replica leads although its log lacks the configuration change of a known route.
// It has then been deposed, or its whole majority was restored from backups.
func (r *Replica) isOutdatedLeader() bool {
	return r.leadsWithoutRoute(r.host.table.Routes.GetGroupConfig(r.group).Position)
}

// ContradictsRoute reports whether a route at known would show the replica to be forked or an outdated leader.
func (r *Replica) ContradictsRoute(known protocol.Position) bool {
	return r.hasSkippedRoute(known) || r.leadsWithoutRoute(known)
}

func (r *Replica) leadsWithoutRoute(known protocol.Position) bool {
	if r.leadership == nil || known <= r.getGroupConfig().Position {
		return false
	}
	index := known.GetIndex()
	return index <= r.getAppliedIndex() || index > r.getTail().Index || r.getEntries(index, index)[0].GetType() != raftpb.EntryConfChange
}

// isForked reports whether the replica has applied another entry at the position of a known route.
// Its log then contradicts that of other witnesses, so it counts as disqualified.
func (r *Replica) isForked() bool {
	return r.hasSkippedRoute(r.host.table.Routes.GetGroupConfig(r.group).Position)
}

func (r *Replica) hasSkippedRoute(known protocol.Position) bool {
	return r.machine != nil && known > r.getGroupConfig().Position && known <= r.machine.GetApplied()
}

func (r *Replica) processReadies() {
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

func (r *Replica) updateLeadership() {
	status := r.node.BasicStatus()
	if leader := protocol.ReplicaID(status.Lead); leader != r.leader {
		r.leader = leader
		r.host.handleLeaderChange(r)
	}
	if r.leader != 0 {
		r.election.recordLeader()
	}
	isLeader := status.RaftState == raft.StateLeader
	if r.leadership != nil && (!isLeader || r.leadership.term != status.GetTerm()) {
		r.endLeadership()
	}
	if isLeader && r.leadership == nil {
		r.leadership = newLeader(r, status.GetTerm())
		r.leadership.observer = r.host.beginLeadership(r.leadership)
		r.host.counters.ElectionCount++
	}
}

func (r *Replica) endLeadership() {
	if ended := r.leadership; ended != nil {
		r.leadership = nil
		r.election.resetTimeout()
		ended.failRequests()
	}
}

// appendToStorage updates the state in memory, and releases the message's responses once the change is durable.
func (r *Replica) appendToStorage(message *raftpb.Message) {
	needsWrite := len(message.GetEntries()) > 0 || message.GetSnapshot() != nil
	if message.Term != nil {
		vote := protocol.ReplicaID(message.GetVote())
		// A change of the commit index alone is not worth an fsync; the next write carries it, and tickReplica makes one if needed.
		if r.term != message.GetTerm() || r.vote != vote {
			needsWrite = true
			r.election.recordVoteWrite(r.sequence+1, r.term != message.GetTerm())
		}
		r.term, r.vote, r.commit = message.GetTerm(), vote, message.GetCommit()
	}
	snapshot := message.GetSnapshot()
	if snapshot != nil {
		if r.machine == nil {
			r.host.writer.postponeCheckpoint(len(r.received.encoded))
		}
		r.installMachine(r.received.machine, snapshot.GetMetadata().GetTerm())
		r.unapplied = nil // Its tests belong to the replaced state machine.
		r.host.table.Routes.MergeGroupConfig(r.getGroupConfig())
	}
	assertNoError(r.entries.Append(message.GetEntries()))
	if r.leadership != nil {
		r.leadership.recordEntries(message.GetEntries())
	}
	switch last := len(r.unsyncedResponses) - 1; {
	case needsWrite && r.machine != nil:
		write := r.newWrite(message.GetEntries())
		if snapshot != nil {
			write.Snapshot, write.SnapshotTerm = r.received.encoded, snapshot.GetMetadata().GetTerm()
		}
		r.submitWrite(write, message.GetResponses())
	case last >= 0:
		r.unsyncedResponses[last] = append(r.unsyncedResponses[last], message.GetResponses()...)
	default:
		r.deliverResponses(message.GetResponses())
	}
}

func (r *Replica) submitWrite(write protocol.ReplicaWrite, responses []*raftpb.Message) {
	r.sequence++
	write.Sequence, r.writtenCommit, r.hasUnwrittenBoot = r.sequence, write.Commit, false
	sequence, route, tail := r.sequence, r.getGroupConfig(), r.getTail()
	r.unsyncedResponses = append(r.unsyncedResponses, responses)
	r.host.writer.enqueueWrite(r, write, func() {
		r.durableSequence, r.durableRoute, r.durableTail = sequence, route, tail
		r.saveWatermark()
		responses := r.unsyncedResponses[0]
		r.unsyncedResponses = r.unsyncedResponses[1:]
		r.deliverResponses(responses)
	})
	r.host.markDirty(r)
}

func (r *Replica) deliverResponses(responses []*raftpb.Message) {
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
	r.host.markDirty(r)
}

// applyCommittedCommands applies the entries that a majority of followers made durable before this replica did.
// Raft releases them only after the local fsync, which would put the leader's disk on the path of every read and command.
// It stops at a configuration change, whose application Raft must track.
func (r *Replica) applyCommittedCommands() {
	entries := r.getEntries(r.getAppliedIndex()+1, r.commit)
	if index := slices.IndexFunc(entries, func(entry *raftpb.Entry) bool { return entry.GetType() != raftpb.EntryNormal }); index >= 0 {
		entries = entries[:index]
	}
	r.applyEntries(entries)
}

// applyEntries skips the entries that are already applied.
func (r *Replica) applyEntries(entries []*raftpb.Entry) {
	for _, entry := range entries {
		if entry.GetIndex() <= r.getAppliedIndex() {
			continue
		}
		previous, previousFormat := r.getGroupConfig(), r.machine.GetFormat()
		r.machine.AdvanceClock(r.host.reactor.GetNow())
		applied, err := r.applyEntry(entry)
		assertNoError(err)
		r.uncompactedSize += len(entry.GetData())
		if observer := r.host.appliedObserver; observer != nil {
			observer(r.group, r.machine.GetApplied(), entry.GetTerm())
		}
		if applied.change != nil {
			r.containRaftPanic(func() { r.node.ApplyConfChange(applied.change) })
			// A removed witness deletes its replica only after at least half of the voters report this write.
			r.submitWrite(r.newWrite(nil), nil)
			r.host.table.Routes.MergeGroupConfig(r.getGroupConfig())
		}
		if r.machine.GetFormat() != previousFormat {
			// An older release replays the log up to the written commit index, and so refuses it at its start.
			r.submitWrite(r.newWrite(nil), nil)
		}
		if r.leadership != nil {
			r.leadership.handleApplied(applied, previous)
		}
	}
}

// compactLog drops applied entries from memory. The log on disk shrinks at checkpoints instead.
func (r *Replica) compactLog() {
	if r.uncompactedSize < retainedLogSize {
		return
	}
	r.uncompactedSize = 0
	applied := r.node.BasicStatus().Applied // The state machine may be ahead of it.
	needed := applied
	if r.leadership != nil {
		needed = r.leadership.getLowestMatch()
	}
	first, err := r.entries.FirstIndex()
	assertNoError(err)
	entries, size := r.getEntries(first, applied), 0
	for index := len(entries) - 1; index >= 0; index-- {
		size += len(entries[index].GetData())
		if size > maxRetainedLogSize || size > retainedLogSize && entries[index].GetIndex() <= needed {
			assertNoError(r.entries.Compact(entries[index].GetIndex()))
			return
		}
	}
}
