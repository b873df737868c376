package multiraft

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// MaxDeferral is the longest time for which a follower's copy of a deferrable entry is withheld.
	MaxDeferral = 100 * time.Millisecond
	// maxWithheldSize bounds the bytes of the entries that are withheld from one follower.
	maxWithheldSize = 64 << 10
)

// appendQuorum sends deferrable entries at once only to the fastest followers that make a majority. The spare followers
// get several in one append, and so in one fsync. It only delays and merges messages, so it has no effect on Raft's safety.
// journal/store-fsyncs.md has the measurements.
type appendQuorum struct {
	spares          []spareFollower // Empty while every entry goes to every follower.
	deferrableCount int             // Of the entries that were proposed since the last Ready.
	urgentIndex     uint64          // The last entry that is not deferrable.

	timedIndex     uint64 // The entry whose commit is being timed, or zero.
	timedSince     reactor.Instant
	commitDuration time.Duration // Moving average.

	fallbackTimer *reactor.Timer // Runs while a withheld entry is uncommitted.
	deferralTimer *reactor.Timer // Runs while any entry is withheld.
}

type spareFollower struct {
	id           uint64
	withheld     *raftpb.Message // Consecutive appends, merged. May be nil.
	withheldSize int
}

// ProposeDeferrable is ProposeCommand for an entry that another is likely to follow within MaxDeferral.
func (l *Leader) ProposeDeferrable(caller protocol.Caller, command protocol.Command, limit int, reply func(protocol.Message)) {
	if err := l.appendCommand(caller, command, limit, reply); err != nil {
		reply(err)
	} else {
		l.appendQuorum.deferrableCount++
	}
}

// classifyEntries takes the new entries of a Ready, before any of its messages is sent.
func (l *Leader) classifyEntries(entries []*raftpb.Entry) {
	q := &l.appendQuorum
	if len(entries) == 0 {
		return
	}
	lastIndex := entries[len(entries)-1].GetIndex()
	if len(entries) > q.deferrableCount {
		q.urgentIndex = lastIndex
		l.releaseAppends()
	}
	if q.deferrableCount = 0; q.timedIndex == 0 {
		q.timedIndex, q.timedSince = lastIndex, l.reactor.GetNow()
	}
}

// withholdAppend reports whether it has retained message.
func (l *Leader) withholdAppend(message *raftpb.Message) bool {
	q := &l.appendQuorum
	index := slices.IndexFunc(q.spares, func(spare spareFollower) bool { return spare.id == message.GetTo() })
	if index < 0 || message.GetType() != raftpb.MsgApp {
		return false
	}
	spare, entries := &q.spares[index], message.GetEntries()
	for _, entry := range entries {
		spare.withheldSize += len(entry.GetData())
	}
	earlier := spare.withheld
	isCatchingUp := message.GetIndex() < l.replica.commit ||
		earlier != nil && message.GetIndex() != earlier.GetIndex()+uint64(len(earlier.GetEntries()))
	switch {
	case earlier == nil && (len(entries) == 0 || isCatchingUp):
		spare.withheldSize = 0
		return false
	case isCatchingUp || spare.withheldSize > maxWithheldSize:
		l.releaseAppends()
		return false
	case earlier == nil:
		// The array of entries belongs to Raft's log.
		spare.withheld, message.Entries = message, slices.Clip(entries)
		q.deferralTimer.RunWithin(MaxDeferral)
	default:
		earlier.Entries, earlier.Commit = append(earlier.Entries, entries...), new(message.GetCommit())
	}
	if len(entries) > 0 {
		q.fallbackTimer.RunWithin(q.getFallbackDelay())
	}
	return true
}

func (q *appendQuorum) getFallbackDelay() time.Duration { return minFallbackDelay + 2*q.commitDuration }

// releaseAppends sends what was withheld. No follower is spare until the next commit has shown which are the fastest.
func (l *Leader) releaseAppends() {
	q := &l.appendQuorum
	for _, spare := range q.spares {
		if spare.withheld != nil && l.IsCurrent() && l.replica.IsActive() {
			l.replica.sendMessage(spare.withheld)
			l.replica.host.markDirty(l.replica)
		}
	}
	clear(q.spares)
	q.spares = q.spares[:0]
	q.fallbackTimer.Stop()
	q.deferralTimer.Stop()
}

// recordCommit runs after each entry is applied.
func (l *Leader) recordCommit() {
	q, appliedIndex := &l.appendQuorum, l.replica.getAppliedIndex()
	if q.timedIndex != 0 && appliedIndex >= q.timedIndex {
		duration := min(l.reactor.GetNow()-q.timedSince, MaxDeferral)
		q.commitDuration = cmp.Or(q.commitDuration, duration)
		q.commitDuration += (duration - q.commitDuration) / 8
		q.timedIndex = 0
	}
	if q.fallbackTimer.IsRunning() {
		if appliedIndex == l.replica.getTail().index {
			q.fallbackTimer.Stop()
		} else {
			q.fallbackTimer.Reset(q.getFallbackDelay())
		}
	}
	if len(q.spares) == 0 && appliedIndex >= q.urgentIndex {
		l.chooseSpares()
	}
}

// chooseSpares selects the voters that have acknowledged the least, and that a majority can do without.
func (l *Leader) chooseSpares() {
	type follower struct{ id, matchIndex uint64 }
	var followers []follower
	l.replica.node.WithProgress(func(id uint64, kind raft.ProgressType, progress tracker.Progress) {
		if kind == raft.ProgressTypePeer && id != uint64(l.replica.id) {
			followers = append(followers, follower{id, progress.Match})
		}
	})
	slices.SortStableFunc(followers, func(left, right follower) int { return cmp.Compare(right.matchIndex, left.matchIndex) })
	for _, slow := range followers[(len(followers)+1)/2:] {
		l.appendQuorum.spares = append(l.appendQuorum.spares, spareFollower{id: slow.id})
	}
}
