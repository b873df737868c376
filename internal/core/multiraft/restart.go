package multiraft

import (
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// Any restart may be a rollback, so a restored replica takes no part in Raft until it has polled its group:
//
//  1. It resumes when every other voter of the newest reported configuration has
//     answered, or after restartTimeout with a majority that counts itself.
//  2. A watermark of a write that its disk lacks disqualifies it. The leader then replaces it.
//  3. While its log is behind the freshest reported, it does not campaign, votes
//     only for logs that fresh, and polls again.
//  4. It resumes in the highest reported term, and casts no new vote in that term.
//
// The same poll tells a replica without a leader that it was removed.

const (
	restartTimeout = 20 * time.Second
	pollInterval   = time.Second
	pollTimeout    = 3 * time.Second
)

// poll is one round of PollReplica calls.
type poll struct {
	newest       protocol.Route
	asked        []protocol.PeerID
	answers      map[protocol.ReplicaID]*protocol.ReplicaState
	highestTerm  uint64
	pendingCount int
	isFinal      bool // The replica is superseded. This poll never ends, so no other starts.
}

func (r *Replica) beginRestartCheck() {
	r.restartedAt = r.host.reactor.GetNow()
	r.schedulePoll(0)
}

func (r *Replica) schedulePoll(delay time.Duration) {
	if r.poll == nil && !r.isDeleted {
		r.pollTimer.RunWithin(r.host.reactor.AddJitter(delay))
	}
}

func (r *Replica) isCheckingRestart() bool { return r.node == nil && !r.isDisqualified }

func (r *Replica) startPoll() {
	round := &poll{newest: r.getRoute(), answers: map[protocol.ReplicaID]*protocol.ReplicaState{}}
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
	reactor.Call(r.host.reactor, peer, &protocol.PollReplica{Group: r.group}, pollTimeout, func(answer *protocol.ReplicaState, err error) {
		round.pendingCount--
		if err == nil && !r.isDeleted {
			r.mergeWatermarks(answer.Watermarks)
		}
		if r.poll != round || r.isDeleted {
			return
		}
		if err == nil && answer.Route.Group == r.group {
			if !answer.IsRetired {
				round.answers[answer.Replica] = answer
			}
			if answer.Route.Position.GetGeneration() == r.getRoute().Position.GetGeneration() {
				round.highestTerm = max(round.highestTerm, answer.Term)
			}
			if answer.Route.Position > round.newest.Position {
				r.host.table.MergeRoute(answer.Route)
				r.askMembers(round, answer.Route)
			}
		}
		r.evaluatePoll(round)
	})
}

func (r *Replica) evaluatePoll(round *poll) {
	var answeredCount, currentCount int // Voters that answered, and those of them that have applied round.newest.
	var freshest logTail
	hasLeader := false
	for _, member := range round.newest.Members {
		answer := round.answers[member.Replica]
		switch {
		case member.IsLearner:
		case member.Replica == r.id:
			answeredCount++
		case answer != nil:
			answeredCount++
			if answer.Route.Position >= round.newest.Position {
				currentCount++
			}
			// A voter that has not applied its own promotion cannot campaign, so waiting for a log as fresh as its own could block every election.
			ownView, _ := answer.Route.FindReplica(member.Replica)
			if tail := (logTail{answer.LastTerm, answer.LastIndex}); freshest.isBehind(tail) && !ownView.IsLearner {
				freshest = tail
			}
			hasLeader = hasLeader || answer.Leader != 0
		}
	}
	voterCount := round.newest.CountVoters()
	_, isMember := round.newest.FindReplica(r.id)
	if !isMember && currentCount > voterCount/2 && round.newest.Position >= r.getRoute().Position {
		r.handleRemoval(round.newest)
		return
	}
	if answeredCount < voterCount && round.pendingCount > 0 {
		return
	}
	r.poll = nil
	hasWaited := r.host.reactor.GetNow()-r.restartedAt >= restartTimeout
	isSufficient := answeredCount == voterCount || hasWaited && answeredCount > voterCount/2
	switch {
	case r.isCheckingRestart() && isSufficient:
		r.floor = freshest
		r.forfeitVote(round.highestTerm)
		r.startRaft()
		if !hasLeader {
			r.scheduleCampaign()
		}
	case r.isCheckingRestart():
		r.schedulePoll(pollInterval)
	case isSufficient && r.getTail().isBehind(r.floor):
		r.floor = freshest
	}
}

// forfeitVote makes the replica act as if it had voted in term. A vote that it cast before a
// rollback may still be in flight, in which case no peer has a watermark that reveals it.
// Nothing is written, because the next restart polls again.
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
	h.writer.needsCheckpoint, h.writer.needsRewrite = true, true
	h.writer.startWrite()
}

// GetReplicaState returns what this peer knows about a group.
func (h *Host) GetReplicaState(group protocol.GroupID) *protocol.ReplicaState {
	replica := h.replicas[group]
	if replica == nil || replica.ledger == nil {
		return &protocol.ReplicaState{Route: h.table.GetRoute(group), Watermarks: slices.Clone(h.monitored[group]), SupportsKeptVersions: true}
	}
	tail := replica.getTail()
	return &protocol.ReplicaState{
		Replica: replica.id, Route: replica.durableRoute, LastTerm: tail.term, LastIndex: tail.index, SupportsKeptVersions: true,
		IsRetired: replica.isDisqualified, Leader: replica.findPeer(replica.leader), Watermarks: slices.Clone(replica.watermarks), Term: replica.term,
	}
}

func (h *Host) handlePoll(request reactor.Request, query *protocol.PollReplica) {
	request.Reply(h.GetReplicaState(query.Group))
	replica := h.replicas[query.Group]
	if replica == nil || replica.ledger == nil {
		return
	}
	member, isMember := replica.getRoute().FindPeer(request.Caller.ID)
	if isMember && replica.leadership != nil {
		replica.leadership.recordPoll(member.Replica)
	}
}
