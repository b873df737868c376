package multiraft

import (
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	maxWaitingReadCount = 8192
	// maxReadRoundCount bounds the ReadIndex rounds in progress. Later reads share the next round.
	maxReadRoundCount = 4
)

// waitingRead is the callback of a query that waits for a ReadIndex round.
type waitingRead func(*protocol.Error)

type readRound struct {
	id          uint64
	startedAt   reactor.Instant
	isConfirmed bool
	index       uint64 // The commit index to apply before the reads are evaluated.
	reads       []waitingRead
}

type readQueue struct {
	// unstarted reads wait for a new round: one that began before a read arrived proves nothing to it.
	unstarted   []waitingRead
	rounds      []readRound // Oldest first.
	lastRoundID uint64
	count       int
	// longestDuration is that of the rounds that a majority has confirmed since TakeLongestReadRound.
	longestDuration time.Duration
}

// ConfirmRead runs done with nil once the state machine reflects every entry committed before this call,
// or with an error if the term ends first or too many reads are waiting.
func (l *Leader) ConfirmRead(done func(*protocol.Error)) {
	if l.reads.count == maxWaitingReadCount {
		done(protocol.NewError(protocol.CodeOverloaded, "group %d has %d waiting reads", l.replica.group, l.reads.count))
		return
	}
	l.reads.unstarted = append(l.reads.unstarted, done)
	l.reads.count++
	l.replica.host.markDirty(l.replica)
}

// ReadMark is an instant in a leader's term.
type ReadMark struct{ lastProposal uint64 }

// GetReadMark returns the current instant.
func (l *Leader) GetReadMark() ReadMark { return ReadMark{l.lastProposal} }

// IsConfirmedSince reports whether a proposal after mark has been applied. That proves what a ConfirmRead at mark would have.
func (l *Leader) IsConfirmedSince(mark ReadMark) bool { return l.lastApplied > mark.lastProposal }

func (l *Leader) startReadRound() {
	queue := &l.reads
	// A replica that has just stepped down would forward the ReadIndex request to its successor.
	if len(queue.unstarted) == 0 || len(queue.rounds) == maxReadRoundCount || l.replica.node.BasicStatus().RaftState != raft.StateLeader {
		return
	}
	queue.lastRoundID++
	queue.rounds = append(queue.rounds, readRound{id: queue.lastRoundID, startedAt: l.reactor.GetNow(), reads: queue.unstarted})
	queue.unstarted = nil
	l.replica.node.ReadIndex(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, l.term), queue.lastRoundID))
}

// finishReads records confirmed rounds, and answers those whose index has been applied.
func (l *Leader) finishReads(states []raft.ReadState) {
	queue := &l.reads
	for _, state := range states {
		term, id := binary.BigEndian.Uint64(state.RequestCtx), binary.BigEndian.Uint64(state.RequestCtx[8:])
		for index := range queue.rounds {
			if round := &queue.rounds[index]; term == l.term && round.id == id {
				round.isConfirmed, round.index = true, state.Index
				queue.longestDuration = max(queue.longestDuration, l.reactor.GetNow()-round.startedAt)
			}
		}
	}
	for len(queue.rounds) > 0 && queue.rounds[0].isConfirmed && queue.rounds[0].index <= l.replica.getAppliedIndex() {
		reads := queue.rounds[0].reads
		queue.rounds, queue.count = queue.rounds[1:], queue.count-len(reads)
		for _, read := range reads {
			read(nil)
		}
	}
}

// TakeLongestReadRound returns the longest wait for a majority's confirmation since the previous call. That involves no disk.
func (l *Leader) TakeLongestReadRound() (duration time.Duration) {
	duration, l.reads.longestDuration = l.reads.longestDuration, 0
	return duration
}

func (q *readQueue) failReads(err *protocol.Error) {
	for _, round := range append(q.rounds, readRound{reads: q.unstarted}) {
		for _, read := range round.reads {
			read(err)
		}
	}
	*q = readQueue{}
}
