package routing

import (
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// A quorum read confirms a location in one round trip, without the leader.
//
// It takes the most advanced applied state that a witness reports, and requires that a majority of the voters of that state
// have no later entry that may change the record or the configuration. The first such entry can commit only on a majority of
// the same configuration or of its predecessor, and each of those shares a replica with ours. It was therefore not committed
// when the round began. If the condition fails, the leader confirms the read with ReadIndex.

const (
	// maxReadRoundCount bounds the rounds of one group that are not yet late. Later reads share the next round.
	maxReadRoundCount = 4
	// leaderFallbackDelay is the wait before a read also asks the leader, whom one reachable witness suffices to reach.
	leaderFallbackDelay = time.Second
	// After leaderReadCount reads through the leader within leaderReadPeriod, the handshakes with a majority cost less than further ones.
	// Rarer reads would find those connections expired.
	leaderReadCount  = 4
	leaderReadPeriod = time.Minute
)

// quorumRead is one call of ConfirmLocation.
type quorumRead struct {
	router        *Router
	group         protocol.GroupID
	object        protocol.ObjectID
	routePosition protocol.Position // When the read began.
	deadline      reactor.Instant
	fallbackTimer *reactor.Timer                 // Stopped once the leader has been asked.
	done          func(protocol.Location, error) // Nil once the read has finished.
}

type quorumReadQueue struct {
	// unstarted reads wait for a new round: one that began before a read proves nothing to it. Each has a waiting caller.
	unstarted  []*quorumRead
	roundCount int
	// unconnectedCount counts the reads since unconnectedSince that went to the leader for lack of connections.
	unconnectedCount int
	unconnectedSince reactor.Instant
}

// ConfirmLocation passes to done a location that was current at some moment after this call, with its Generation, IsIsolated and RoutePosition.
// CodeNotFound and CodeUnrecovered are confirmed likewise. Without a confirmation within timeout the error has CodeNoMajority.
func (r *Router) ConfirmLocation(object protocol.ObjectID, timeout time.Duration, done func(protocol.Location, error)) {
	group := object.GetGroup(r.table.GetArchive().GroupCount)
	read := &quorumRead{router: r, group: group, object: object, routePosition: r.table.Routes.GetGroupConfig(group).Position, deadline: r.reactor.GetNow() + timeout, done: done}
	read.fallbackTimer = r.reactor.RunAfter(min(r.reactor.ScaleTimeout(leaderFallbackDelay), timeout/2), read.askLeader)
	queue := r.readQueues[group]
	if queue == nil {
		queue = &quorumReadQueue{}
		r.readQueues[group] = queue
	}
	if !r.isLeaderQuicker(group) {
		r.enqueueRead(queue, read)
		return
	}
	minDelay := r.reactor.ScaleTimeout(maxReadHedgeDelay)
	if !r.hasConnectedVoter(group) {
		minDelay += minDialDelay
	}
	read.askLeader()
	var hedgeTimer *reactor.Timer
	hedgeTimer = r.reactor.RunAfter(min(minDelay, timeout/2), func() {
		switch remaining := read.deadline - timeout + min(r.getDialDelay(group), timeout/2) - r.reactor.GetNow(); {
		case read.done == nil || r.groups[group].lacksLeader:
		case remaining > 0:
			hedgeTimer.Reset(remaining)
		default:
			r.enqueueRead(queue, read)
		}
	})
	if now := r.reactor.GetNow(); now-queue.unconnectedSince > leaderReadPeriod {
		queue.unconnectedCount, queue.unconnectedSince = 0, now
	}
	queue.unconnectedCount++
	if queue.unconnectedCount%leaderReadCount == 0 && !r.groups[group].lacksLeader {
		r.ConnectMajority(group)
	}
}

// isLeaderQuicker reports whether a quorum read would wait for a handshake, whereas a request for the leader would not.
// A peer without any connection also prefers the leader: that takes one more round trip, but one handshake instead of a majority's.
func (r *Router) isLeaderQuicker(group protocol.GroupID) bool {
	return (r.viewer == nil || r.hasConnectedVoter(group)) && !r.isMajorityConnected(group)
}

func (r *Router) hasConnectedVoter(group protocol.GroupID) bool {
	isConnected := func(member protocol.Member) bool { return !member.IsLearner && r.hasWorkingConnection(member.Peer) }
	return slices.ContainsFunc(r.table.Routes.GetGroupConfig(group).Members, isConnected)
}

func (r *Router) enqueueRead(queue *quorumReadQueue, read *quorumRead) {
	queue.unstarted = append(queue.unstarted, read)
	if len(queue.unstarted) == 1 {
		r.reactor.Defer(func() { r.startReadRounds(queue) })
	}
}

func (q *quorumRead) askLeader() {
	q.fallbackTimer.Stop()
	r := q.router
	Call(r, q.group, &protocol.ConfirmRead{Object: q.object}, q.deadline-r.reactor.GetNow(), func(location *protocol.Location, err error) {
		if err != nil {
			q.finishRead(protocol.Location{}, err)
			return
		}
		location.Generation, location.IsIsolated = r.GetApplied(q.group).GetGeneration(), r.groups[q.group].isIsolated
		q.finishRead(*location, nil)
	})
}

func (q *quorumRead) finishRead(location protocol.Location, err error) {
	if done := q.done; done != nil {
		q.done = nil
		q.fallbackTimer.Stop()
		if location.IsIsolated {
			location.RoutePosition = q.routePosition
		} else { // The confirmation has told it of each route that was committed before.
			location.RoutePosition = q.router.table.Routes.GetGroupConfig(q.group).Position
		}
		done(location, err)
	}
}

// readRound asks the quickest majority about the objects of several reads, and the other voters if that is late or fails.
type readRound struct {
	router     *Router
	group      protocol.GroupID
	queue      *quorumReadQueue // Nil once the round no longer counts against maxReadRoundCount.
	reads      []*quorumRead    // Nil once the round has finished.
	objects    []protocol.ObjectID
	startedAt  reactor.Instant
	hedgeTimer *reactor.Timer

	asked        []protocol.PeerID
	pendingCount int
	reports      []*protocol.ReplicaReport
	newest       *protocol.ReplicaReport
	isIsolated   bool
}

func (r *Router) startReadRounds(queue *quorumReadQueue) {
	for len(queue.unstarted) > 0 && queue.roundCount < maxReadRoundCount {
		reads := queue.unstarted[:min(len(queue.unstarted), protocol.MaxReplicaReadCount)]
		queue.unstarted, queue.roundCount = slices.Concat(queue.unstarted[len(reads):]), queue.roundCount+1
		round := &readRound{router: r, group: reads[0].group, queue: queue, reads: reads, startedAt: r.reactor.GetNow()}
		for _, read := range reads {
			if !slices.Contains(round.objects, read.object) {
				round.objects = append(round.objects, read.object)
			}
		}
		round.askMajority()
	}
}

func (d *readRound) askMajority() {
	r := d.router
	voters, hedgeDelay := r.rankVoters(d.group), time.Duration(0)
	// A leader that has left one of the reads unanswered may not answer this round either.
	lastRank, isLeaderLate := len(voters)/2, slices.ContainsFunc(d.reads, func(read *quorumRead) bool { return !read.fallbackTimer.IsRunning() })
	if isLeaderLate && slices.Index(voters, r.GetLeader(d.group)) <= lastRank {
		lastRank++
	}
	for rank, peer := range voters {
		if rank == len(voters)/2 {
			hedgeDelay = r.getReadHedgeDelay(d.group, peer, voters[min(rank+1, len(voters)-1)])
		}
		if rank <= lastRank || r.needsMeasurement(peer, voters[len(voters)/2]) {
			d.askVoter(peer)
		}
	}
	d.hedgeTimer = r.reactor.RunAfter(hedgeDelay, func() {
		remaining := d.startedAt + r.getDialDelay(d.group) - r.reactor.GetNow()
		if remaining > 0 {
			d.hedgeTimer.Reset(remaining)
		}
		d.askRemainingVoters(remaining <= 0)
		d.releaseSlot()
	})
}

// askRemainingVoters leaves the dials in a group without a leader to the request for the leader, which limits them.
// Unless isLate is set, it relies on the pending calls, and so dials only the voters that a majority still lacks.
func (d *readRound) askRemainingVoters(isLate bool) {
	r := d.router
	voters := r.rankVoters(d.group)
	for _, isConnected := range []bool{true, false} {
		for _, peer := range voters {
			isNeeded := isLate || d.pendingCount == 0 || len(d.reports)+d.pendingCount <= len(voters)/2
			if !slices.Contains(d.asked, peer) && r.reactor.IsConnected(peer) == isConnected && (isConnected || isNeeded && !r.groups[d.group].lacksLeader) {
				d.askVoter(peer)
			}
		}
	}
	if d.pendingCount == 0 {
		d.finishRound()
	}
}

func (d *readRound) askVoter(peer protocol.PeerID) {
	d.asked, d.pendingCount = append(d.asked, peer), d.pendingCount+1
	knownRoute := d.router.table.Routes.GetGroupConfig(d.group).Position
	d.router.readReplica(d.group, peer, d.objects, d.startedAt, func(report *protocol.ReplicaReport, isIsolated bool, err error) {
		d.pendingCount--
		if d.reads == nil {
			return
		}
		if err == nil {
			d.reports, d.isIsolated = append(d.reports, report), d.isIsolated || isIsolated
			if d.newest == nil || report.Applied > d.newest.Applied {
				d.newest = report
			}
		}
		if d.hasMajority(func(*protocol.ReplicaReport) bool { return true }) {
			d.finishRound()
		} else if err != nil || d.pendingCount == 0 || d.router.table.Routes.GetGroupConfig(d.group).Position != knownRoute {
			d.askRemainingVoters(false)
		}
	})
}

// hasMajority reports whether most voters of the newest reported state have sent a report that satisfies isCounted.
func (d *readRound) hasMajority(isCounted func(*protocol.ReplicaReport) bool) bool {
	if d.newest == nil || len(d.newest.Voters) < protocol.MinVoterCount {
		return false
	}
	count := 0
	for _, voter := range d.newest.Voters {
		if slices.ContainsFunc(d.reports, func(report *protocol.ReplicaReport) bool {
			return report.Replica == voter && report.Applied.GetGeneration() == d.newest.Applied.GetGeneration() && isCounted(report)
		}) {
			count++
		}
	}
	return count > len(d.newest.Voters)/2
}

// finishRound answers the reads that the reports confirm, and passes the others to the leader.
func (d *readRound) finishRound() {
	reads := d.reads
	d.reads = nil
	d.hedgeTimer.Stop()
	for _, read := range reads {
		index := slices.Index(d.objects, read.object)
		// Witnesses that were restored together know nothing of a later route, and report no conflict.
		if d.hasMajority(func(report *protocol.ReplicaReport) bool {
			return report.Objects[index].LastConflict <= d.newest.Applied && d.router.table.Routes.GetGroupConfig(d.group).Position <= d.newest.Applied
		}) {
			read.finishRead(d.getAnswer(index))
		} else if read.fallbackTimer.IsRunning() {
			read.askLeader()
		}
	}
	d.releaseSlot()
}

func (d *readRound) getAnswer(index int) (protocol.Location, error) {
	answer := d.newest.Objects[index]
	if answer.Refusal.Code != protocol.CodeOK {
		return protocol.Location{}, &answer.Refusal
	}
	answer.Location.Generation, answer.Location.IsIsolated = d.newest.Applied.GetGeneration(), d.isIsolated
	return answer.Location, nil
}

func (d *readRound) releaseSlot() {
	if queue := d.queue; queue != nil {
		d.queue, queue.roundCount = nil, queue.roundCount-1
		d.router.startReadRounds(queue)
	}
}
