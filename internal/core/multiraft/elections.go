package multiraft

import (
	"time"

	"go.etcd.io/raft/v3"

	"custody/internal/protocol"
)

// Raft campaigns 2.5 to 5 s after it last heard a leader, and again as long after a failed election.
// The campaigns in this file start earlier. PreVote makes one harmless if the other followers still hear a leader.

const (
	// maxCampaignDelay spreads the campaigns of followers that lose their leader's connection together.
	maxCampaignDelay = 400 * time.Millisecond
	// An election has failed if no vote is requested for between one and two times electionRetryDelay.
	electionRetryDelay = 700 * time.Millisecond
	// maxEarlyCampaignCount leaves further elections to Raft's timeout, which suits slower links.
	maxEarlyCampaignCount = 2
)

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
	if r.IsActive() && r.leader == 0 && r.node.BasicStatus().RaftState != raft.StateCandidate {
		r.campaignCount++
		assertNoError(r.node.Campaign())
		r.host.markDirty(r)
	}
}
