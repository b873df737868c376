package multiraft

import (
	"maps"
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// Any restart may be a rollback, so a restored replica takes no part in Raft until it has polled its group:
//
//  1. A trusted replica resumes once a majority of the newest reported configuration, counting itself, has answered.
//  2. Any other resumes once every voter has answered, or a leader has committed an entry without it since its restart.
//     Its floor is the freshest reported log, or that entry.
//  3. While its log is behind its floor, it does not campaign, votes only for logs that fresh, and polls again.
//  4. It resumes in the highest reported term, and casts no new vote in that term.
//  5. A watermark of a write that its disk lacks disqualifies it. The leader then replaces it.
//
// The same poll tells a replica without a leader that it was removed. spec/restart.pml models these rules.

const (
	// restartGracePeriod postpones the replacement of a member that is polling.
	restartGracePeriod = 20 * time.Second
	pollInterval       = time.Second
	pollTimeout        = 3 * time.Second
)

// poll is one round of PollReplica calls.
type poll struct {
	newest       protocol.Route
	asked        []protocol.PeerID
	repeated     []protocol.PeerID
	retried      []protocol.PeerID
	answers      pollAnswers
	highestTerm  uint64
	barrier      logTail // The entry that a leader has committed for this boot, or zero.
	hasGroupRun  bool    // A peer outside the group knows of an entry beyond the replica's first snapshot.
	pendingCount int
	isFinal      bool // The replica is superseded. This poll never ends, so no other starts.
}

type pollAnswers map[protocol.ReplicaID]*protocol.ReplicaState

// pollTally sums up the answers of the other voters of a route.
type pollTally struct {
	silentPeers  []protocol.PeerID // Of the voters without an answer.
	hasMajority  bool              // Counting the replica itself.
	currentCount int               // Of the voters that have applied the route.
	freshest     logTail
	hasLeader    bool
	// acceptsRollbackEvidence is set if any answer has that field.
	acceptsRollbackEvidence bool
}

func (r *Replica) beginRestartCheck() { r.schedulePoll(0) }

func (r *Replica) schedulePoll(delay time.Duration) {
	if r.poll == nil && !r.isDeleted && !r.host.isRevoked() {
		r.pollTimer.RunWithin(r.host.reactor.AddJitter(delay))
	}
}

func (r *Replica) isCheckingRestart() bool { return r.node == nil && !r.isDisqualified }

func (r *Replica) startPoll() {
	round := &poll{newest: r.getRoute(), answers: pollAnswers{}}
	r.poll = round
	r.askMembers(round, r.getRoute())
	r.askMembers(round, r.host.table.GetRoute(r.group))
	// Only such a poll can admit the replica or lower its floor, so it must find any evidence of a rollback.
	if r.isCheckingRestart() || r.getTail().isBehind(r.floor) {
		for _, monitor := range r.host.table.GetMonitors(r.group, polledMonitorCount, polledMonitorCount, r.host.reactor.IsSuspect) {
			r.askPeer(round, monitor)
		}
	}
	r.evaluatePoll(round)
}

// repeatPoll asks a voter that has just shown that it runs, at most once more in each round.
func (r *Replica) repeatPoll(voter protocol.Member) {
	if round := r.poll; round == nil {
		r.pollTimer.RunWithin(0)
	} else if !round.isFinal && round.answers[voter.Replica] == nil && !slices.Contains(round.repeated, voter.Peer) {
		round.repeated = append(round.repeated, voter.Peer)
		round.asked = slices.DeleteFunc(round.asked, func(peer protocol.PeerID) bool { return peer == voter.Peer })
		r.askPeer(round, voter.Peer)
	}
}

// scheduleRetry asks a voter whose call has failed once more, if a silent peer keeps the round running.
// Until it has that answer, the replica cannot take the place of a voter that fails.
func (r *Replica) scheduleRetry(round *poll, peer protocol.PeerID) {
	member, isMember := round.newest.FindPeer(peer)
	if !isMember || r.isTrusted || !r.isCheckingRestart() || slices.Contains(round.retried, peer) {
		return
	}
	round.retried = append(round.retried, peer)
	r.host.reactor.RunAfter(pollInterval/2, func() {
		if r.poll == round && !r.isDeleted && round.answers[member.Replica] == nil {
			round.asked = slices.DeleteFunc(round.asked, func(asked protocol.PeerID) bool { return asked == peer })
			r.askPeer(round, peer)
		}
	})
}

func (r *Replica) askMembers(round *poll, route protocol.Route) {
	if route.Position > round.newest.Position {
		round.newest = route
	}
	for _, member := range route.Members {
		r.askPeer(round, member.Peer)
	}
}

func (r *Replica) askPeer(round *poll, peer protocol.PeerID) {
	if peer == r.host.reactor.Self || slices.Contains(round.asked, peer) {
		return
	}
	round.asked = append(round.asked, peer)
	round.pendingCount++
	query := &protocol.PollReplica{Group: r.group}
	if r.isCheckingRestart() && len(r.awaitedPeers) > 0 {
		query.WaitingBoot = r.boot
	}
	reactor.Call(r.host.reactor, peer, query, pollTimeout, func(answer *protocol.ReplicaState, err error) {
		round.pendingCount--
		if err == nil && !r.isDeleted {
			r.mergePolledWatermarks(peer, answer)
			r.adoptCommit(peer, answer)
		}
		if r.poll != round || r.isDeleted {
			return
		}
		if err != nil {
			r.scheduleRetry(round, peer)
		} else if answer.Route.Group == r.group {
			if !answer.IsRetired {
				round.answers[answer.Replica] = answer
			} else if answer.HasFailedCheck && !r.isTrusted {
				// Whether a restored voter counts as having answered must not depend on which of two polls came first.
				r.lastAnswers[answer.Replica] = answer
			}
			if answer.Route.Position.GetGeneration() == r.getRoute().Position.GetGeneration() {
				round.highestTerm = max(round.highestTerm, answer.Term)
				if answer.BarrierIndex != 0 {
					round.barrier = logTail{answer.Term, answer.BarrierIndex}
				}
			}
			round.hasGroupRun = round.hasGroupRun || answer.KnownPosition > r.getRoute().Position
			if answer.Route.Position > round.newest.Position {
				r.host.table.MergeRoute(answer.Route)
				r.askMembers(round, answer.Route)
			}
		}
		r.evaluatePoll(round)
	})
}

func (r *Replica) tallyAnswers(route protocol.Route, answers pollAnswers) (tally pollTally) {
	for _, member := range route.Members {
		switch answer := answers[member.Replica]; {
		case member.IsLearner || member.Replica == r.id:
		case answer == nil:
			tally.silentPeers = append(tally.silentPeers, member.Peer)
		default:
			if answer.Route.Position >= route.Position {
				tally.currentCount++
			}
			// A voter that has not applied its own promotion cannot campaign, so waiting for a log as fresh as its own could block every election.
			ownView, _ := answer.Route.FindReplica(member.Replica)
			if tail := getReportedTail(answer); tally.freshest.isBehind(tail) && !ownView.IsLearner {
				tally.freshest = tail
			}
			tally.hasLeader = tally.hasLeader || answer.Leader != 0
			tally.acceptsRollbackEvidence = tally.acceptsRollbackEvidence || answer.AcceptsRollbackEvidence
		}
	}
	tally.hasMajority = route.CountVoters()-len(tally.silentPeers) > route.CountVoters()/2
	return tally
}

func getReportedTail(answer *protocol.ReplicaState) logTail {
	return logTail{answer.LastTerm, answer.LastIndex}
}

func (r *Replica) evaluatePoll(round *poll) {
	tally := r.tallyAnswers(round.newest, round.answers)
	_, isMember := round.newest.FindReplica(r.id)
	if !isMember && r.isRemovalKnown(round.newest, tally.currentCount) && round.newest.Position >= r.getRoute().Position {
		r.handleRemoval(round.newest)
		return
	}
	// All voters may have been restored together, so an untrusted replica also waits for the monitors.
	if round.pendingCount > 0 && (len(tally.silentPeers) > 0 || r.isCheckingRestart() && !r.isTrusted) {
		return
	}
	r.poll = nil
	isSufficient := tally.hasMajority
	if !r.isTrusted && !r.isDisqualified {
		isSufficient = r.updateFloor(round, tally)
	}
	switch {
	case r.isCheckingRestart() && isSufficient:
		r.beginRollbackEvidencePeriod(tally)
		r.forfeitVote(max(round.highestTerm, r.highestPolledTerm))
		r.startRaft()
		r.announceBoot()
		if !tally.hasLeader {
			r.scheduleCampaign()
		}
	case r.isCheckingRestart():
		r.schedulePoll(pollInterval)
	}
	r.saveWatermark()
}

// updateFloor reports whether an untrusted replica has a bound for the entries that it may have lost. It keeps the lowest such bound.
// A voter that has fallen silent counts with its last answer, because it may have the only other copy of an entry.
func (r *Replica) updateFloor(round *poll, current pollTally) bool {
	maps.Copy(r.lastAnswers, round.answers)
	r.highestPolledTerm = max(r.highestPolledTerm, round.highestTerm)
	tally := r.tallyAnswers(round.newest, r.lastAnswers)
	r.awaitedPeers = tally.silentPeers
	for _, member := range round.newest.Members {
		last := r.lastAnswers[member.Replica]
		if last != nil && !member.IsLearner && (last.IsStalled || slices.Contains(current.silentPeers, member.Peer)) && r.getTail().isBehind(getReportedTail(last)) {
			r.awaitedPeers = append(r.awaitedPeers, member.Peer)
		}
	}
	floor := tally.freshest
	switch {
	case round.barrier != logTail{}:
		floor = round.barrier
	case len(tally.silentPeers) > 0, r.isRecreated(round, tally):
		return false
	}
	if r.isCheckingRestart() || floor.isBehind(r.floor) {
		r.floor = floor
	}
	return true
}

// isRecreated reports whether all voters seem to have their first snapshots, although the group has run.
// The group may have begun during the poll, so only answers that follow the evidence disqualify the replica.
func (r *Replica) isRecreated(round *poll, tally pollTally) bool {
	if r.sequence > 0 || tally.freshest.index > BootstrapIndex || round.newest.Position != r.getRoute().Position || !round.hasGroupRun && !r.hasGroupRun {
		return false
	}
	if r.hasGroupRun && len(r.tallyAnswers(round.newest, round.answers).silentPeers) == 0 {
		r.disqualifyReplica("another peer has seen the group run, but no voter has an entry")
	}
	r.hasGroupRun = true
	return true
}

// forfeitVote makes the replica act as if it had voted in term. A vote that it cast before a
// rollback may still be in flight, in which case no peer has a watermark that reveals it.
// Nothing is written, because the next restart finds the term in the volatile watermark or polls again.
func (r *Replica) forfeitVote(term uint64) {
	if term > r.term || term == r.term && r.vote == 0 {
		r.term, r.vote = term, r.id
	}
}

// disqualifyReplica permanently withdraws a replica whose disk may have lost promises.
// Its log stays until the group has removed it, because a recovery may need it.
func (r *Replica) disqualifyReplica(reason string) {
	if r.isDisqualified {
		return
	}
	r.host.reactor.Logger.Warn("retiring a replica that may have lost writes", "group", r.group, "evidence", reason)
	r.host.counters.RetiredCount++
	r.stopRaft()
	r.isDisqualified = true
	if r.ledger != nil {
		r.submitWrite(r.newWrite(nil), nil)
	}
}

// disqualifyAllReplicas replaces a damaged log by what remains of it. Any of the replicas may have lost a vote or an acknowledged entry.
func (h *Host) disqualifyAllReplicas() {
	h.reactor.Logger.Error("the witness log is damaged; its replicas no longer vote, and stay until their groups have replaced them")
	for _, replica := range h.ordered {
		replica.disqualifyReplica("the witness log is damaged")
	}
	h.writer.rewriteLog()
}

// GetReplicaState returns what this peer knows about a group.
func (h *Host) GetReplicaState(group protocol.GroupID) *protocol.ReplicaState {
	replica := h.replicas[group]
	if replica == nil || replica.ledger == nil {
		return &protocol.ReplicaState{
			Route: h.table.GetRoute(group), Watermarks: slices.Clone(h.monitored[group]), MemberWatermarks: slices.Clone(h.monitoredByMembers[group]),
		}
	}
	tail := replica.getTail()
	return &protocol.ReplicaState{
		Replica: replica.id, Route: replica.durableRoute, LastTerm: tail.term, LastIndex: tail.index,
		IsRetired: replica.isDisqualified || replica.isForked(), Leader: replica.findPeer(replica.leader), Watermarks: slices.Clone(replica.watermarks), Term: replica.term,
		IsUntrusted: !replica.isTrusted, AwaitedPeers: replica.listAwaitedPeers(), IsStalled: h.writer.isStalled(),
		HasFailedCheck: replica.hasFailedCheck, CommitIndex: replica.commit, CommitTerm: replica.getTerm(replica.commit),
		AcceptsRollbackEvidence: replica.acceptsRollbackEvidence, Format: replica.ledger.GetFormat(),
	}
}

func (h *Host) handlePoll(request reactor.Request, query *protocol.PollReplica) {
	state, replica := h.GetReplicaState(query.Group), h.GetReplica(query.Group)
	state.SupportedFormat = h.table.GetSupportedFormat(h.reactor.Self)
	if replica != nil {
		state.Uplink = h.GetUplink()
	} else if h.holder != nil {
		state.KnownPosition = h.holder.GetKnownPosition(query.Group)
	}
	// Without this, the voters that started first would stay untrusted for a pollInterval in which their group already serves.
	if replica != nil && replica.isCheckingRestart() && !replica.isTrusted {
		if member, isMember := replica.getRoute().FindPeer(request.Caller.ID); isMember && replica.lastAnswers[member.Replica] == nil && !member.IsLearner {
			replica.repeatPoll(member)
		}
	}
	if replica != nil && replica.leadership != nil {
		if member, isMember := replica.getRoute().FindPeer(request.Caller.ID); isMember {
			replica.leadership.recordPoll(member.Replica)
			if query.WaitingBoot != 0 {
				state.BarrierIndex = replica.leadership.commitBarrier(member.Replica, query.WaitingBoot)
			}
		}
	}
	request.Reply(state)
}
