package multiraft

import "slices"

// maxRemovalPollCount rounds delete the 430 replicas of a peer in a small archive within 55 round trips.
const maxRemovalPollCount = 8

// removalPollQueue bounds the polls of the replicas that the newest known route omits. A peer that has stopped or slept
// has one such replica for each former seat. Together their polls would fill a slow uplink, so that none got its answers in time.
// The queue only delays a round, and never changes whom it asks or what it decides.
type removalPollQueue struct {
	waiting, running []*poller
}

// admitRound leaves the next round of a listed replica to Host.listedPolls, and starts that of any other in its turn.
func (q *removalPollQueue) admitRound(p *poller) {
	switch index := slices.Index(q.waiting, p); {
	case p.replica.isListed():
		if index >= 0 {
			q.waiting = slices.Delete(q.waiting, index, index+1)
		}
		p.enqueueRound()
	case index < 0:
		q.waiting = append(q.waiting, p)
	}
	q.startRounds()
}

// startRounds must run after the end of each round.
func (q *removalPollQueue) startRounds() {
	q.running = slices.DeleteFunc(q.running, func(p *poller) bool { return p.round == nil || p.replica.isDeleted })
	for len(q.waiting) > 0 && len(q.running) < q.waiting[0].reactor.ScaleConcurrency(maxRemovalPollCount) {
		next := q.waiting[0]
		q.waiting = q.waiting[1:]
		if next.mayStartRound() {
			next.timer.Stop()
			q.running = append(q.running, next)
			next.startRound(func() {})
		}
	}
}
