package multiraft

import (
	"time"

	"go.etcd.io/raft/v3"

	"custody/internal/protocol"
)

// A replica campaigns 2.5 to 5 s after it last heard a leader, and again as long after a failed election.
// A broken connection starts a campaign earlier. PreVote makes that harmless if the other followers still hear a leader.

const (
	// maxCampaignDelay spreads the campaigns of followers that lose their leader's connection together.
	maxCampaignDelay = 400 * time.Millisecond
	// An election has failed if no vote is requested for between one and two times electionRetryDelay.
	electionRetryDelay = 700 * time.Millisecond
	// maxEarlyCampaignCount leaves further elections to the electionClock, which suits slower links.
	maxEarlyCampaignCount = 2
	// A vote leaves only once it is durable. After maxQuickTermCount terms without a leader, each further one
	// therefore doubles the election timeout, up to maxDoublingCount times.
	maxQuickTermCount = 2
	maxDoublingCount  = 2
)

// electionClock replaces Raft's election timer, whose timeouts come from crypto/rand and so would not follow
// the simulator's seed. Only a leader passes its ticks to Raft.
type electionClock struct {
	elapsedTickCount int // Since the last message of a leader, vote, or change of term.
	timeoutTickCount int
}

// resetElectionClock adds one tick, because the first may follow the leader's message at once.
func (r *Replica) resetElectionClock() {
	r.electionClock = electionClock{timeoutTickCount: electionTickCount + 1 + r.host.reactor.Random.IntN(electionTickCount)}
}

func (r *Replica) tickElectionClock() {
	if r.isWritingVote() {
		return
	}
	r.electionClock.elapsedTickCount++
	doublingCount := min(max(r.leaderlessTermCount-maxQuickTermCount, 0), maxDoublingCount)
	if r.electionClock.elapsedTickCount >= r.electionClock.timeoutTickCount<<doublingCount {
		r.expireLeaderLease()
		r.resetElectionClock()
		assertNoError(r.node.Campaign()) // Raft ignores it on a learner.
		r.host.markDirty(r)
	}
}

// isWritingVote reports whether the running election waits for this replica's disk, as any later one would.
func (r *Replica) isWritingVote() bool {
	return r.leader == 0 && r.durableSequence < r.voteSequence
}

// expireLeaderLease lets Raft vote once the leader has sent nothing for timing.ElectionTimeout.
func (r *Replica) expireLeaderLease() {
	if r.leadership == nil && r.electionClock.elapsedTickCount >= electionTickCount {
		assertNoError(r.node.ForgetLeader())
	}
}

// handleDisconnect starts an election without waiting for the timeout if the leader's connection broke.
func (r *Replica) handleDisconnect(peer protocol.PeerID) {
	if r.IsActive() && r.leadership == nil && r.leader != 0 && r.findPeer(r.leader) == peer {
		assertNoError(r.node.ForgetLeader())
		r.host.markDirty(r)
		r.scheduleCampaign()
	}
}

func (r *Replica) scheduleCampaign() {
	r.campaignTimer.RunWithin(r.drawDelay(maxCampaignDelay))
}

// scheduleElectionRetry postpones this replica's next campaign until the election in progress has had time to succeed.
func (r *Replica) scheduleElectionRetry() {
	if r.campaignCount < maxEarlyCampaignCount {
		r.campaignTimer.Reset(electionRetryDelay + r.drawDelay(electionRetryDelay))
	}
}

func (r *Replica) drawDelay(limit time.Duration) time.Duration {
	return time.Duration(r.host.reactor.Random.Int64N(int64(limit)))
}

// campaignIfLeaderless does not abandon a candidacy, whose votes may only be slow. After a split vote the other voters campaign.
func (r *Replica) campaignIfLeaderless() {
	if r.IsActive() && r.leader == 0 && !r.isWritingVote() && r.node.BasicStatus().RaftState != raft.StateCandidate {
		r.campaignCount++
		assertNoError(r.node.Campaign())
		r.host.markDirty(r)
	}
}

// adoptCommit applies a configuration change that another member has applied, if no leader has announced its commit.
// Otherwise this replica would need a majority of the former voters, and its longer log would deny the other its vote.
func (r *Replica) adoptCommit(peer protocol.PeerID, answer *protocol.ReplicaState) {
	route := r.getRoute()
	member, isMember := route.FindPeer(peer)
	if !isMember || member.Replica != answer.Replica || answer.Route.Position <= route.Position ||
		answer.CommitIndex <= r.commit || answer.CommitIndex > r.getTail().index || r.getTerm(answer.CommitIndex) != answer.CommitTerm {
		return
	}
	// Raft takes a commit index only from a leader or from its storage, all of which a new RawNode takes for durable.
	if r.IsActive() && r.leader == 0 && !r.isDirty && len(r.unsyncedResponses) == 0 {
		r.commit = answer.CommitIndex
		r.startRaft()
		r.host.markDirty(r)
	}
}
