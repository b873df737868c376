package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// maxDeferral is the longest time for which an append is withheld.
const maxDeferral = time.Second

// appendQuorum sends a deferrable entry at once only to the majority that committed the last urgent one, which is any other entry.
// The spare followers get it together with the next urgent entry, and make both durable with one fsync.
// It only delays or drops messages, so it has no effect on safety. journal/store-fsyncs.md has the measurements.
type appendQuorum struct {
	spares          []uint64          // Empty while every entry goes to every follower.
	withheld        []*raftpb.Message // Oldest first. Raft's limits on the appends in flight bound it.
	deferrableCount int               // Of the entries that were proposed since the last Ready.

	urgentIndex    uint64 // The last urgent entry, or zero once it is applied.
	urgentSince    reactor.Instant
	commitDuration time.Duration // Of urgent entries. It rises at once, and falls gradually.

	fallbackTimer *reactor.Timer // Runs while a withheld entry is uncommitted.
	deferralTimer *reactor.Timer // Runs while any entry is withheld.
}

// ProposeDeferrable is ProposeCommand for an entry that acknowledges no write, and that an urgent one will soon follow.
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
	if len(entries) > q.deferrableCount {
		q.urgentIndex, q.urgentSince = entries[len(entries)-1].GetIndex(), l.reactor.GetNow()
		l.releaseAppends()
	}
	q.deferrableCount = 0
}

// withholdAppend reports whether message must not be sent now.
func (l *Leader) withholdAppend(message *raftpb.Message) bool {
	q := &l.appendQuorum
	switch {
	case message.GetType() != raftpb.MsgApp || !slices.Contains(q.spares, message.GetTo()):
		return false
	case message.GetIndex() < l.replica.commit: // The follower is catching up.
		l.releaseAppends()
		return false
	case len(message.GetEntries()) == 0: // The follower would reject it if it overtook a withheld append.
		return slices.ContainsFunc(q.withheld, func(earlier *raftpb.Message) bool { return earlier.GetTo() == message.GetTo() })
	}
	q.withheld = append(q.withheld, message)
	q.fallbackTimer.RunWithin(minFallbackDelay + 2*q.commitDuration)
	q.deferralTimer.RunWithin(maxDeferral)
	return true
}

// releaseAppends sends what was withheld. No follower is spare until the next urgent entry is applied.
func (l *Leader) releaseAppends() {
	q := &l.appendQuorum
	if len(q.withheld) > 0 && l.IsCurrent() && l.replica.IsActive() {
		for _, message := range q.withheld {
			l.replica.sendMessage(message)
		}
		l.replica.host.markDirty(l.replica)
	}
	q.spares, q.withheld = q.spares[:0], nil
	q.fallbackTimer.Stop()
	q.deferralTimer.Stop()
}

// updateSpares runs after each entry is applied.
func (l *Leader) updateSpares() {
	q, appliedIndex := &l.appendQuorum, l.replica.getAppliedIndex()
	if q.fallbackTimer.IsRunning() && appliedIndex == l.replica.getTail().index {
		q.fallbackTimer.Stop()
	}
	if appliedIndex != q.urgentIndex {
		return
	}
	duration := min(l.reactor.GetNow()-q.urgentSince, maxDeferral)
	q.urgentIndex, q.commitDuration = 0, max(duration, (q.commitDuration+duration)/2)
	l.replica.node.WithProgress(func(id uint64, kind raft.ProgressType, progress tracker.Progress) {
		if kind == raft.ProgressTypePeer && progress.Match < appliedIndex {
			q.spares = append(q.spares, id)
		}
	})
}
