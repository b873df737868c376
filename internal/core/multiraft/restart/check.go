// Package restart decides when a restarted replica may take part in Raft again. It performs no I/O:
// package multiraft polls the group, and carries out each Decision. spec/restart.pml models the rules.
//
// Raft is safe only if no voter forgets an acknowledged entry or a vote. A restored disk forgets both,
// and a replica cannot tell a restore from a reboot. It is trusted once it knows that its disk lacks
// nothing that it has acknowledged: it is new, its log reaches its volatile watermark, or it has
// resumed and its durable log has reached its required tail. The rules are:
//
//  1. A trusted replica resumes once a majority of the newest reported configuration, counting itself, has answered.
//  2. An untrusted replica may have lost an entry that only one other voter has. It therefore resumes once every voter has
//     answered, or a leader has committed an entry without it since its restart, or the monitors make up for
//     the silent voters (silent_voters.go). Its required tail is the freshest reported log, or that entry.
//  3. While its log is behind the required tail, it does not campaign, votes only for logs that fresh, and polls again.
//  4. A vote from before a rollback may still be in flight. It therefore resumes in the highest reported term,
//     and casts no new vote in that term.
//  5. A watermark of a write that its disk lacks disqualifies it. The leader then replaces it.
//  6. No replica resumes while a monitor has saved a committed position beyond every reported log.
//
// The same poll tells a replica without a leader that its group has removed it.
package restart

import (
	"slices"

	"custody/internal/protocol"
)

// LogTail identifies the last entry of a log.
type LogTail struct{ Term, Index uint64 }

// IsBehind compares two logs as Raft does: by term, then by index.
func (t LogTail) IsBehind(other LogTail) bool {
	return t.Term < other.Term || t.Term == other.Term && t.Index < other.Index
}

func getFresher(left, right LogTail) LogTail {
	if left.IsBehind(right) {
		return right
	}
	return left
}

// answerSet has the last answer of each replica.
type answerSet map[protocol.ReplicaID]*protocol.ReplicaState

// Check is what one replica has learned about its own disk since it started. The zero value is untrusted.
type Check struct {
	isTrusted bool
	monitors  protocol.MonitorSet // The newest that any answer has reported.

	// An untrusted replica accumulates the following fields over its polls.

	// requiredLogTail bounds the entries that the replica may have acknowledged and lost. It is zero once the replica is trusted.
	requiredLogTail LogTail
	lastAnswers     answerSet
	highestTerm     uint64
	hasGroupRun     bool // An earlier poll has set Poll.hasGroupRun, although no voter had an entry.
	awaitedPeers    []protocol.PeerID
	savedCommit     LogTail // The highest Poll.savedCommit of the earlier polls.
	fenceTerm       uint64  // Zero until only the fence keeps the replica from resuming beside silent voters.
}

// IsTrusted reports whether the replica's disk is known to lack nothing that the replica has acknowledged.
func (c *Check) IsTrusted() bool { return c.isTrusted }

// TrustDisk is for a new replica, and for one whose log reaches its volatile watermark.
func (c *Check) TrustDisk() { *c = Check{isTrusted: true} }

// RecordDurableTail trusts a replica that has resumed, once its durable log has reached the required tail.
func (c *Check) RecordDurableTail(tail LogTail) {
	if !c.MayLackEntries(tail) {
		c.TrustDisk()
	}
}

// MayLackEntries reports whether a log that ends at tail may lack an entry that the replica has acknowledged.
func (c *Check) MayLackEntries(tail LogTail) bool { return tail.IsBehind(c.requiredLogTail) }

// HasAnswered reports whether an untrusted replica retains an answer of voter from an earlier poll.
func (c *Check) HasAnswered(voter protocol.ReplicaID) bool { return c.lastAnswers[voter] != nil }

// ListAwaitedPeers returns the voters without which the replica could not become trusted, as of its last poll.
func (c *Check) ListAwaitedPeers() []protocol.PeerID { return slices.Clone(c.awaitedPeers) }

// GetFenceTerm returns protocol.PollReplica.FenceTerm.
func (c *Check) GetFenceTerm() uint64 { return c.fenceTerm }

// ListMonitors returns the peers that the next poll must ask. The caller must not modify them.
func (c *Check) ListMonitors() []protocol.PeerID { return c.monitors.Peers }

// MergeMonitors keeps the newer set. A replica may have lost, or not yet applied, the entry that named the current one.
func (c *Check) MergeMonitors(monitors protocol.MonitorSet) {
	if monitors.Position > c.monitors.Position {
		c.monitors = monitors
	}
}

// Poll is the sum of the answers to one round of PollReplica calls.
type Poll struct {
	newest      protocol.GroupConfig
	answers     answerSet // Of the replicas that may vote.
	highestTerm uint64
	barrier     LogTail // The entry that a leader has committed for this boot, or zero.
	hasGroupRun bool    // A peer outside the group knows of an entry beyond the replica's configuration.
	// peersWithRecord have a monitor record of the replica's generation, and savedCommit is the highest position in those records.
	peersWithRecord []protocol.PeerID
	savedCommit     LogTail
}

// NewPoll starts from the replica's own configuration.
func NewPoll(route protocol.GroupConfig) *Poll { return &Poll{newest: route, answers: answerSet{}} }

// GetGroupConfig returns the newest known configuration, whose voters must answer.
func (p *Poll) GetGroupConfig() protocol.GroupConfig { return p.newest }

// MergeGroupConfig reports whether route is newer than any that the poll knew.
func (p *Poll) MergeGroupConfig(route protocol.GroupConfig) (isNewer bool) {
	isNewer = route.Position > p.newest.Position
	if isNewer {
		p.newest = route
	}
	return isNewer
}

// HasAnswered reports whether voter has answered this poll.
func (p *Poll) HasAnswered(voter protocol.ReplicaID) bool { return p.answers[voter] != nil }

// CountVoters returns how many voters of the newest configuration, apart from self, have applied it, and how many have not answered.
func (p *Poll) CountVoters(self protocol.ReplicaID) (appliedCount, silentCount int) {
	sum := tallyAnswers(p.newest, p.answers, self)
	return sum.appliedCount, len(sum.silentPeers)
}

// RecordAnswer adds the answer of a member or a monitor to poll. ownRoute is the position of the replica's configuration.
func (c *Check) RecordAnswer(poll *Poll, ownRoute protocol.Position, peer protocol.PeerID, answer *protocol.ReplicaState) {
	if !answer.IsRetired {
		poll.answers[answer.Replica] = answer
	} else if answer.HasFailedCheck && !c.isTrusted {
		// A restored voter gives this answer until its own poll disqualifies it. Whether it counts must not depend on which poll came first.
		c.lastAnswers = mergeAnswers(c.lastAnswers, answerSet{answer.Replica: answer})
	}
	// The terms of two generations are unrelated.
	if answer.Route.Position.GetGeneration() == ownRoute.GetGeneration() {
		poll.highestTerm = max(poll.highestTerm, answer.Term)
		c.MergeMonitors(answer.Monitors)
		if answer.BarrierIndex != 0 {
			poll.barrier = LogTail{answer.Term, answer.BarrierIndex}
		}
	}
	if saved := answer.MonitorRecord.Commit; saved.Term != 0 && saved.Command.Position.GetGeneration() == ownRoute.GetGeneration() {
		poll.peersWithRecord = append(poll.peersWithRecord, peer)
		poll.savedCommit = getFresher(poll.savedCommit, LogTail{saved.Term, saved.Command.Position.GetIndex()})
		c.MergeMonitors(answer.MonitorRecord.Monitors)
	}
	poll.hasGroupRun = poll.hasGroupRun || answer.KnownPosition > ownRoute
}
