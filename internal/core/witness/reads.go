package witness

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
	maxReadRoundCount  = 4
	maxStoreDelay      = 2 * time.Second
	maxStoreDelayCount = 64
)

// waitingRead is a query that waits for a ReadIndex round.
type waitingRead struct {
	evaluate func() protocol.Message
	reply    replyFunc
}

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
}

// confirmLeadership replies with the result of evaluate once the ledger reflects every entry committed before this call.
func (l *leadership) confirmLeadership(reply replyFunc, evaluate func() protocol.Message) {
	if l.reads.count == maxWaitingReadCount {
		reply(protocol.NewError(protocol.CodeOverloaded, "group %d has %d waiting reads", l.group, l.reads.count))
		return
	}
	l.reads.unstarted = append(l.reads.unstarted, waitingRead{evaluate, reply})
	l.reads.count++
	l.service.markDirty(l.replica)
}

func (l *leadership) startReadRound() {
	queue := &l.reads
	// A replica that has just stepped down would forward the ReadIndex request to its successor.
	if len(queue.unstarted) == 0 || len(queue.rounds) == maxReadRoundCount || l.node.BasicStatus().RaftState != raft.StateLeader {
		return
	}
	queue.lastRoundID++
	queue.rounds = append(queue.rounds, readRound{id: queue.lastRoundID, startedAt: l.reactor.GetNow(), reads: queue.unstarted})
	queue.unstarted = nil
	l.node.ReadIndex(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, l.term), queue.lastRoundID))
}

// finishReads records confirmed rounds, and answers those whose index has been applied.
func (l *leadership) finishReads(states []raft.ReadState) {
	queue := &l.reads
	for _, state := range states {
		term, id := binary.BigEndian.Uint64(state.RequestCtx), binary.BigEndian.Uint64(state.RequestCtx[8:])
		for index := range queue.rounds {
			if round := &queue.rounds[index]; term == l.term && round.id == id {
				round.isConfirmed, round.index = true, state.Index
				l.readQuorum.recordConfirmation(l.reactor.GetNow()-round.startedAt, index < len(queue.rounds)-1)
			}
		}
	}
	for len(queue.rounds) > 0 && queue.rounds[0].isConfirmed && queue.rounds[0].index <= l.getAppliedIndex() {
		reads := queue.rounds[0].reads
		queue.rounds, queue.count = queue.rounds[1:], queue.count-len(reads)
		for _, read := range reads {
			read.reply(read.evaluate())
		}
	}
}

func (q *readQueue) failReads(err *protocol.Error) {
	for _, round := range append(q.rounds, readRound{reads: q.unstarted}) {
		for _, read := range round.reads {
			read.reply(err)
		}
	}
	*q = readQueue{}
}

// storeDelay holds back the store commits of one object, so that a reader can catch up with its holder.
type storeDelay struct {
	timer   *reactor.Timer
	commits []func()
}

func (l *leadership) delayStores(id protocol.ObjectID) {
	if l.storeDelays[id] == nil && len(l.storeDelays) < maxStoreDelayCount {
		l.storeDelays[id] = &storeDelay{timer: l.reactor.RunAfter(maxStoreDelay, func() { l.releaseStores(id) })}
	}
}

func (l *leadership) releaseStores(id protocol.ObjectID) {
	if delay := l.storeDelays[id]; delay != nil {
		delete(l.storeDelays, id)
		delay.timer.Stop()
		for _, proposeCommit := range delay.commits {
			proposeCommit()
		}
	}
}

// deferCommit reports whether it queued a commit behind a store delay.
func (l *leadership) deferCommit(caller protocol.Caller, commit *protocol.Commit, reply replyFunc) bool {
	if len(l.storeDelays) == 0 {
		return false
	}
	for _, verified := range commit.Objects {
		delay := l.storeDelays[verified.Object]
		if delay != nil && len(delay.commits) < maxProposalCount && l.ledger.IsPendingStore(commit.Transfer, verified.Object) {
			delay.commits = append(delay.commits, func() { l.proposeCommand(caller, commit, maxProposalCount, reply) })
			return true
		}
	}
	return false
}
