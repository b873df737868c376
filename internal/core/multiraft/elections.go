package multiraft

import (
	"time"

	"go.etcd.io/raft/v3"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// A replica campaigns 2.5 to 5 s after it last heard a leader, and again as long after a failed election.
// A broken connection starts a campaign earlier. PreVote makes that harmless if the other followers still hear a leader.

const (
	// maxCampaignDelay spreads the campaigns of followers that lose their leader's connection together.
	maxCampaignDelay = 400 * time.Millisecond
	// An election has failed if no vote is requested for between one and two times electionRetryDelay.
	electionRetryDelay = 700 * time.Millisecond
	// maxEarlyCampaignCount leaves further elections to the regular timeout, which suits slower links.
	maxEarlyCampaignCount = 2
	// A vote leaves only once it is durable. After maxQuickTermCount terms without a leader, each further one
	// therefore doubles the election timeout, up to maxDoublingCount times.
	maxQuickTermCount = 2
	maxDoublingCount  = 2
)

// electionTimer decides when a follower campaigns. It replaces Raft's own timer, whose timeouts come from
// crypto/rand and so would not follow the simulator's seed. Only a leader passes its ticks to Raft.
type electionTimer struct {
	replica *Replica
	reactor *reactor.Reactor

	elapsedTickCount int // Since the last message of a leader, vote, or change of term.
	timeoutTickCount int
	silentTickCount  int // Since the last message of a leader.
	leaderGap        leaderGap

	campaignTimer *reactor.Timer // Starts a campaign before the regular timeout.
	// These two count since the last known leader.
	earlyCampaignCount, leaderlessTermCount int
	voteSequence                            uint64 // Of the last write that changed the term or the vote.
}

func newElectionTimer(replica *Replica) *electionTimer {
	e := &electionTimer{replica: replica, reactor: replica.host.reactor}
	e.campaignTimer = e.reactor.NewTimer(e.campaignIfLeaderless)
	return e
}

// resetTimeout adds one tick, because the first may follow the leader's message at once.
func (e *electionTimer) resetTimeout() {
	e.elapsedTickCount, e.timeoutTickCount = 0, electionTickCount+1+e.reactor.Random.IntN(electionTickCount)
}

func (e *electionTimer) recordLeader() { e.earlyCampaignCount, e.leaderlessTermCount = 0, 0 }

// recordVoteWrite takes the sequence number of a write that changes the term or the vote.
func (e *electionTimer) recordVoteWrite(sequence uint64, isNewTerm bool) {
	e.voteSequence = sequence
	e.resetTimeout()
	if isNewTerm && e.replica.leader == 0 {
		e.leaderlessTermCount++
	}
}

func (e *electionTimer) countTick() {
	if e.isWritingVote() {
		return
	}
	e.elapsedTickCount++
	doublingCount := min(max(e.leaderlessTermCount-maxQuickTermCount, 0), maxDoublingCount)
	if e.elapsedTickCount >= e.timeoutTickCount<<doublingCount {
		e.expireLeaderLease()
		e.resetTimeout()
		e.startCampaign()
	}
}

func (e *electionTimer) startCampaign() {
	assertNoError(e.replica.node.Campaign()) // Raft ignores it on a learner.
	e.replica.host.markDirty(e.replica)
}

// isWritingVote reports whether the running election waits for this replica's disk, as any later one would.
func (e *electionTimer) isWritingVote() bool {
	return e.replica.leader == 0 && e.replica.durableSequence < e.voteSequence
}

// expireLeaderLease lets Raft vote once the leader has sent nothing for timing.ElectionTimeout.
func (e *electionTimer) expireLeaderLease() {
	if e.replica.leadership == nil && e.elapsedTickCount >= electionTickCount {
		assertNoError(e.replica.node.ForgetLeader())
	}
}

// handleDisconnect starts an election without waiting for the timeout if the leader's connection broke.
func (e *electionTimer) handleDisconnect(peer protocol.PeerID) {
	if r := e.replica; r.IsActive() && r.leadership == nil && r.leader != 0 && r.GetLeaderPeer() == peer {
		assertNoError(r.node.ForgetLeader())
		r.host.markDirty(r)
		e.scheduleCampaign()
	}
}

func (e *electionTimer) scheduleCampaign() { e.campaignTimer.RunWithin(e.drawDelay(maxCampaignDelay)) }

// scheduleRetry postpones this replica's next campaign until the election in progress has had time to succeed.
func (e *electionTimer) scheduleRetry() {
	if e.earlyCampaignCount < maxEarlyCampaignCount {
		e.campaignTimer.Reset(electionRetryDelay + e.drawDelay(electionRetryDelay))
	}
}

func (e *electionTimer) drawDelay(limit time.Duration) time.Duration {
	return time.Duration(e.reactor.Random.Int64N(int64(limit)))
}

// campaignIfLeaderless does not abandon a candidacy, whose votes may only be slow. After a split vote the other voters campaign.
func (e *electionTimer) campaignIfLeaderless() {
	if r := e.replica; r.IsActive() && r.leader == 0 && !e.isWritingVote() && r.node.BasicStatus().RaftState != raft.StateCandidate {
		e.earlyCampaignCount++
		e.startCampaign()
	}
}

// adoptCommit applies a configuration change that another member has applied, if no leader has announced its commit.
// Otherwise this replica would need a majority of the former voters, and its longer log would deny the other its vote.
func (r *Replica) adoptCommit(peer protocol.PeerID, answer *protocol.ReplicaState) {
	route := r.getGroupConfig()
	member, isMember := route.FindPeer(peer)
	if !isMember || member.Replica != answer.Replica || answer.Route.Position <= route.Position ||
		answer.CommitIndex <= r.commit || answer.CommitIndex > r.getTail().Index || r.getTerm(answer.CommitIndex) != answer.CommitTerm {
		return
	}
	// Raft takes a commit index only from a leader or from its storage, all of which a new RawNode takes for durable.
	if r.IsActive() && r.leader == 0 && !r.isDirty && len(r.unsyncedResponses) == 0 {
		r.commit = answer.CommitIndex
		r.startRaft()
		r.host.markDirty(r)
	}
}
