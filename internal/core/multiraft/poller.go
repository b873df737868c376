package multiraft

import (
	"slices"
	"time"

	"custody/internal/core/multiraft/restart"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// pollInterval is the pause between two polls, and so the delay with which a waiting replica notices a voter's return.
	pollInterval = time.Second
	// pollTimeout allows for a handshake on a slow link. A silent voter prolongs each poll by this much.
	// It grows with the slowdown, or the repeated polls of many replicas would keep a slow uplink too full for any to end in time.
	pollTimeout = 3 * time.Second
	// silentVoterTimeout is how long a restarted replica waits for every voter, whose answers are better evidence than those of the monitors.
	silentVoterTimeout = 10 * time.Second
	// MonitorCandidateCount is how many peers a leader tries as monitors. The larger side of a 60/40 split has two of them in 99% of the groups.
	MonitorCandidateCount = 8
	// polledCandidateCount of them are asked in every restart check. It exceeds protocol.MonitorCount, because the leader's directory may have differed.
	polledCandidateCount = 5
	// After a reboot each of a peer's hundreds of replicas asks up to 12 peers. Together those polls would fill a slow uplink, so that
	// none ended in time. maxRoundCount run at a time, and one that waits for a silent peer counts only for roundSlotTimeout.
	maxRoundCount    = 16
	roundSlotTimeout = 500 * time.Millisecond
)

// poller sends the PollReplica calls of one replica, and passes their answers to package restart. One round runs at a time.
type poller struct {
	replica   *Replica
	reactor   *reactor.Reactor
	timer     *reactor.Timer
	round     *pollRound // Nil between two rounds.
	isQueued  bool       // Its next round waits in Host.listedPolls.
	createdAt reactor.Instant

	// needsAppliedCount is set if the replica evacuates, was removed, and did not reach half of the voters in its last round.
	needsAppliedCount bool
	// appliedCount voters, this replica included, had applied the configuration of appliedRoute in its last round.
	appliedRoute protocol.Position
	appliedCount int
}

// pollRound is one poll and its calls.
type pollRound struct {
	*restart.Poll
	asked []protocol.PeerID
	// A round asks a voter again at most once after that voter's own poll, and once after an error.
	repeated, retried []protocol.PeerID
	pendingCount      int
	releaseSlot       func()
}

func newPoller(replica *Replica) *poller {
	p := &poller{replica: replica, reactor: replica.host.reactor, createdAt: replica.host.reactor.GetNow()}
	p.timer = p.reactor.NewTimer(func() { replica.host.removalPolls.admitRound(p) })
	return p
}

// beginRestartCheck keeps a restored replica out of Raft until a poll admits it.
func (p *poller) beginRestartCheck() { p.scheduleRound(0) }

func (p *poller) mayStartRound() bool {
	r := p.replica
	return p.round == nil && !p.isQueued && !r.isDeleted && !r.isSuperseded && !r.host.isRevoked()
}

func (p *poller) scheduleRound(delay time.Duration) {
	if p.mayStartRound() {
		p.timer.RunWithin(p.reactor.AddJitter(delay))
	}
}

// enqueueRound only delays a round, and never changes whom it asks or what it decides.
func (p *poller) enqueueRound() {
	h := p.replica.host
	if h.listedPolls == nil {
		h.listedPolls = p.reactor.NewCallQueue(maxRoundCount, roundSlotTimeout)
	}
	if !p.mayStartRound() {
		return
	}
	p.isQueued = true
	h.listedPolls.EnqueueCall(reactor.PriorityHigh, func(releaseSlot func()) {
		if p.isQueued = false; p.mayStartRound() {
			p.timer.Stop()
			p.startRound(releaseSlot)
		} else {
			releaseSlot()
		}
	})
}

func (p *poller) startRound(releaseSlot func()) {
	r := p.replica
	round, gossiped := &pollRound{Poll: restart.NewPoll(r.getGroupConfig()), releaseSlot: releaseSlot}, r.host.table.Routes.GetGroupConfig(r.group)
	p.round = round
	round.MergeGroupConfig(gossiped)
	p.askMembers(round, r.getGroupConfig())
	p.askMembers(round, gossiped)
	// Only such a poll can admit the replica or lower its required log tail, so it must find any evidence of a rollback.
	if r.getPhase() == restart.PhaseChecking || r.mayLackEntries() {
		p.askMonitors(round)
	}
	p.evaluateRound(round)
}

// askMonitors also asks the candidates, because a restored ledger may have lost the entry that named them.
// A replica that waits for a voter relies on that, and asks all of them.
func (p *poller) askMonitors(round *pollRound) {
	r, candidateCount := p.replica, polledCandidateCount
	if len(r.check.ListAwaitedPeers()) > 0 {
		candidateCount = MonitorCandidateCount
	}
	r.check.MergeMonitors(r.machine.GetMonitors())
	for _, peer := range slices.Concat(r.check.ListMonitors(), r.host.table.GetMonitors(r.group, candidateCount, candidateCount, p.reactor.IsSuspect)) {
		p.askPeer(round, peer)
	}
}

// isAwaitingVoters reports whether the replica cannot resume without the answer of each voter.
func (p *poller) isAwaitingVoters() bool {
	return p.replica.getPhase() == restart.PhaseChecking && !p.replica.check.IsTrusted()
}

// handleMemberPoll asks an awaited voter that has just shown that it runs. Without that, the voters
// that started first would stay untrusted for a pollInterval in which their group already serves.
func (p *poller) handleMemberPoll(member protocol.Member) {
	switch round := p.round; {
	case !p.isAwaitingVoters() || p.replica.isSuperseded || member.IsLearner || p.replica.check.HasAnswered(member.Replica):
	case round == nil:
		p.timer.RunWithin(0)
	case !round.HasAnswered(member.Replica) && !slices.Contains(round.repeated, member.Peer):
		round.repeated = append(round.repeated, member.Peer)
		p.sendPoll(round, member.Peer)
	}
}

// scheduleRetry asks a voter whose call has failed once more, if a silent peer keeps the round running.
// Until it has that answer, the replica cannot take the place of a voter that fails.
func (p *poller) scheduleRetry(round *pollRound, peer protocol.PeerID) {
	member, isMember := round.GetGroupConfig().FindPeer(peer)
	if !isMember || !p.isAwaitingVoters() || slices.Contains(round.retried, peer) {
		return
	}
	round.retried = append(round.retried, peer)
	p.reactor.RunAfter(pollInterval/2, func() {
		if p.round == round && !p.replica.isDeleted && !round.HasAnswered(member.Replica) {
			p.sendPoll(round, peer)
		}
	})
}

func (p *poller) askMembers(round *pollRound, route protocol.GroupConfig) {
	for _, member := range route.Members {
		p.askPeer(round, member.Peer)
	}
}

// askPeer skips a peer that the round has asked.
func (p *poller) askPeer(round *pollRound, peer protocol.PeerID) {
	if !slices.Contains(round.asked, peer) {
		p.sendPoll(round, peer)
	}
}

func (p *poller) sendPoll(round *pollRound, peer protocol.PeerID) {
	if peer == p.reactor.Self {
		return
	}
	r := p.replica
	round.asked = append(round.asked, peer)
	round.pendingCount++
	query := &protocol.PollReplica{Group: r.group, FenceTerm: r.check.GetFenceTerm(), NeedsAppliedCount: p.needsAppliedCount && r.getGroupConfig().HasPeer(peer)}
	if r.getPhase() == restart.PhaseChecking && len(r.check.ListAwaitedPeers()) > 0 {
		query.WaitingBoot = r.boot
	}
	reactor.Call(p.reactor, peer, query, p.reactor.ScaleTimeout(pollTimeout), func(answer *protocol.ReplicaState, err error) {
		round.pendingCount--
		// An answer that arrives after its round is still evidence.
		if err == nil && !r.isDeleted {
			r.mergePolledWatermarks(peer, answer.Watermarks)
			r.adoptCommit(peer, answer)
			if member, isMember := r.getGroupConfig().FindPeer(peer); isMember && member.Replica == answer.Replica {
				r.checkCommittedEntries(logTail{Term: answer.CommitTerm, Index: answer.CommitIndex})
			}
		}
		if p.round != round || r.isDeleted {
			return
		}
		if err != nil {
			p.scheduleRetry(round, peer)
		} else if answer.Route.Group == r.group {
			if !query.NeedsAppliedCount {
				answer.AppliedCount = 0 // Otherwise one peer could make any replica delete its log.
			}
			r.check.RecordAnswer(round.Poll, r.getGroupConfig().Position, peer, answer)
			if round.MergeGroupConfig(answer.Route) {
				r.host.table.Routes.MergeGroupConfig(answer.Route)
				p.askMembers(round, answer.Route)
			}
		}
		p.evaluateRound(round)
	})
}

func (p *poller) evaluateRound(round *pollRound) {
	r := p.replica
	var decision restart.Decision
	decision, r.check = restart.Decide(r.check, round.Poll, restart.Facts{
		Replica: r.id, Phase: r.getPhase(), Route: r.getGroupConfig().Position, Tail: r.getTail(),
		HasWritten: r.sequence > 0, HasPendingCalls: round.pendingCount > 0, HasAwaitedVoters: p.reactor.GetNow()-p.createdAt >= silentVoterTimeout,
	})
	if decision.Action == restart.ActionAwaitAnswers {
		return
	}
	p.round = nil
	round.releaseSlot()
	p.countAppliedVoters(round)
	p.reactor.Defer(r.host.removalPolls.startRounds)
	switch decision.Action {
	case restart.ActionDelete:
		r.host.deleteReplica(r)
		return
	case restart.ActionSupersede:
		r.stopRaft()
		r.isSuperseded = true
		return
	case restart.ActionDisqualify:
		r.disqualifyReplica("another peer has seen an entry commit that no voter has")
	case restart.ActionResume:
		r.resumeRaft(decision)
	case restart.ActionPollAgain:
		p.scheduleRound(p.reactor.ScaleTimeout(pollInterval))
	}
	r.saveWatermark()
}

// countAppliedVoters lets a removed replica learn through one voter that the group no longer needs it.
func (p *poller) countAppliedVoters(round *pollRound) {
	r, route := p.replica, round.GetGroupConfig()
	appliedCount, silentCount := round.CountVoters(r.id)
	member, isMember := route.FindReplica(r.id)
	p.needsAppliedCount = !isMember && 2*silentCount > route.CountVoters() && r.host.table.Peers.IsEvacuating(p.reactor.Self) &&
		route.Position.GetGeneration() == r.getGroupConfig().Position.GetGeneration()
	if isMember && !member.IsLearner && r.durableRoute.Position == route.Position {
		p.appliedRoute, p.appliedCount = route.Position, appliedCount+1
	}
}

// GetReplicaState returns what this peer knows about a group.
func (h *Host) GetReplicaState(group protocol.GroupID) *protocol.ReplicaState {
	replica := h.GetReplica(group)
	if replica == nil {
		return &protocol.ReplicaState{Route: h.table.Routes.GetGroupConfig(group)}
	}
	tail := replica.getTail()
	return &protocol.ReplicaState{
		Replica: replica.id, Route: replica.durableRoute, LastTerm: tail.Term, LastIndex: tail.Index,
		IsRetired: replica.isDisqualified || replica.isForked(), Leader: replica.GetLeaderPeer(), Watermarks: slices.Clone(replica.watermarks), Term: replica.term,
		IsUntrusted: !replica.check.IsTrusted(), AwaitedPeers: replica.listAwaitedPeers(), IsStalled: h.writer.isStalled(),
		HasFailedCheck: replica.hasFailedCheck, CommitIndex: replica.commit, CommitTerm: replica.getTerm(replica.commit),
		AcceptsRollbackEvidence: replica.acceptsRollbackEvidence, Format: replica.machine.GetFormat(), Monitors: replica.machine.GetMonitors(),
	}
}

func (h *Host) handlePoll(request reactor.Request, query *protocol.PollReplica) {
	replica := h.GetReplica(query.Group)
	if replica != nil && replica.getGroupConfig().HasPeer(request.Caller.ID) {
		replica.enterFenceTerm(query.FenceTerm)
	}
	state := h.GetReplicaState(query.Group)
	state.SupportedFormat, state.MonitorRecord = h.table.Peers.GetSupportedFormat(h.reactor.Self), h.monitorStore.records[query.Group]
	if replica == nil {
		if h.holder != nil {
			state.KnownPosition = h.holder.GetKnownPosition(query.Group)
		}
		request.Reply(state)
		return
	}
	state.Uplink, state.Latency = h.GetUplink(), h.reactor.GetLatency()
	if query.NeedsAppliedCount {
		replica.poller.scheduleRound(pollInterval)
		if replica.poller.appliedRoute == state.Route.Position {
			state.AppliedCount = replica.poller.appliedCount
		}
	}
	if member, isMember := replica.getGroupConfig().FindPeer(request.Caller.ID); isMember {
		replica.poller.handleMemberPoll(member)
		if replica.leadership != nil {
			replica.leadership.recordPoll(member.Replica)
			if query.WaitingBoot != 0 {
				state.BarrierIndex = replica.leadership.commitBarrier(member.Replica, query.WaitingBoot)
			}
		}
	}
	request.Reply(state)
}
