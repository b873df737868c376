package routing

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/core/timing"
	"custody/internal/protocol"
)

const (
	// coldRoundTripCount is what a call costs on a new connection: TCP, TLS and the call.
	coldRoundTripCount = 3
	// assumedRoundTrip ranks a witness that was never asked. It is typical between two homes on one continent.
	assumedRoundTrip = 100 * time.Millisecond
	// failedDelay ranks a witness whose last call failed behind all others.
	failedDelay = time.Hour
	// A nearer witness is worth a handshake after minDistantCount consecutive round trips above minImprovableDelay.
	minDistantCount    = 3
	minImprovableDelay = 20 * time.Millisecond
	// delayLifetime bounds the measurements that a process keeps, and lets it notice a witness that has become nearer.
	delayLifetime = 10 * time.Minute
	// failureRetryInterval is the pause before a read also asks a failed witness, without depending on it.
	failureRetryInterval = 5 * time.Second

	// A read asks a further witness after at least minReadHedgeDelay, which covers the jitter of a near one, and after
	// at most maxReadHedgeDelay, which leaves time for the answer before leaderFallbackDelay.
	minReadHedgeDelay = 10 * time.Millisecond
	maxReadHedgeDelay = 500 * time.Millisecond
	// A handshake costs as much as ten calls, and would prolong an overload that has made a witness late. A hedge that needs one
	// therefore waits for minDialDelay, for dialLatencyFactor tail latencies, and for longer than a witness of its group
	// has taken within slowReplyLifetime. Up to maxDialDelay, the read still has time for that hedge.
	minDialDelay      = coldRoundTripCount * assumedRoundTrip
	maxDialDelay      = 2 * time.Second
	dialLatencyFactor = 4
	slowReplyLifetime = 15 * time.Second
)

// witnessDelay describes a witness's replies to the queries that it answers from its own replica.
type witnessDelay struct {
	roundTrip time.Duration   // Zero before the first reply.
	askedAt   reactor.Instant // The first call since the last result.
	isExact   bool            // roundTrip was measured on an open connection.
	// distantCount counts the consecutive replies that took longer than minImprovableDelay.
	distantCount int
	isAwaited    bool
	hasFailed    bool
	// The witness has replied within minImprovableDelay shortly before nearUntil, so a longer delay is due to load and not to distance.
	nearUntil reactor.Instant
	// slowReply is the longest round trip on an open connection, until slowUntil.
	slowReply time.Duration
	slowUntil reactor.Instant
}

// beginMeasurement returns the function that takes the result of a call to peer.
func (r *Router) beginMeasurement(peer protocol.PeerID) (finish func(hasFailed bool)) {
	startedAt, delay := r.reactor.GetNow(), r.delays[peer]
	if delay == nil {
		if startedAt-r.delaysPrunedAt > delayLifetime {
			r.delaysPrunedAt = startedAt
			maps.DeleteFunc(r.delays, func(_ protocol.PeerID, d *witnessDelay) bool { return startedAt-d.askedAt > delayLifetime })
		}
		delay = &witnessDelay{}
		r.delays[peer] = delay
	}
	if !delay.isAwaited {
		delay.isAwaited, delay.askedAt = true, startedAt
	}
	isConnected := r.reactor.IsConnected(peer)
	return func(hasFailed bool) {
		delay.isAwaited, delay.hasFailed = false, hasFailed
		if hasFailed {
			return
		}
		now := r.reactor.GetNow()
		sample := now - startedAt
		if !isConnected {
			sample /= coldRoundTripCount
		} else if sample > delay.slowReply || now >= delay.slowUntil {
			delay.slowReply, delay.slowUntil = sample, now+slowReplyLifetime
		}
		if sample <= minImprovableDelay {
			delay.distantCount, delay.nearUntil = 0, now+delayLifetime
		} else if now >= delay.nearUntil {
			delay.distantCount++
		}
		switch {
		case isConnected && delay.isExact && sample > delay.roundTrip:
			// One retransmission must not displace a near witness, which would then never be measured again.
			delay.roundTrip += min(sample-delay.roundTrip, 4*delay.roundTrip+time.Millisecond) / 8
		case isConnected && delay.isExact:
			delay.roundTrip += (sample - delay.roundTrip) / 2
		case isConnected:
			delay.roundTrip, delay.isExact = sample, true
		case !delay.isExact:
			delay.roundTrip = sample
		}
	}
}

// estimateDelay returns the expected time until a witness answers. It grows while a call is unanswered.
func (r *Router) estimateDelay(peer protocol.PeerID) time.Duration {
	if r.hasFailed(peer) {
		return failedDelay
	}
	delay := cmp.Or(r.delays[peer], &witnessDelay{})
	estimate := cmp.Or(delay.roundTrip, assumedRoundTrip)
	if !r.reactor.IsConnected(peer) {
		estimate *= coldRoundTripCount
	}
	if delay.isAwaited {
		return max(estimate, r.reactor.GetNow()-delay.askedAt)
	}
	return estimate
}

func (r *Router) hasFailed(peer protocol.PeerID) bool {
	delay := r.delays[peer]
	return delay != nil && delay.hasFailed || r.reactor.IsSuspect(peer)
}

// getReadHedgeDelay returns the time after which a read no longer relies on peer, and asks next.
func (r *Router) getReadHedgeDelay(group protocol.GroupID, peer, next protocol.PeerID) time.Duration {
	delay := min(minReadHedgeDelay+r.estimateDelay(peer)*3/2, r.reactor.ScaleTimeout(maxReadHedgeDelay))
	if !r.reactor.IsConnected(next) {
		return max(delay, r.getDialDelay(group))
	}
	return delay
}

// getDialDelay returns the age from which a read may dial further witnesses because others are late.
func (r *Router) getDialDelay(group protocol.GroupID) time.Duration {
	delay := dialLatencyFactor * r.reactor.GetTailLatency()
	for _, member := range r.listTargets(group) {
		if known := r.delays[member.Peer]; known != nil && r.reactor.GetNow() < known.slowUntil {
			delay = max(delay, 2*known.slowReply)
		}
	}
	return max(min(delay, maxDialDelay), r.reactor.ScaleTimeout(minDialDelay))
}

// needsMeasurement reports whether a read should ask peer although it relies on reliedOn instead.
func (r *Router) needsMeasurement(peer, reliedOn protocol.PeerID) bool {
	if delay := r.delays[peer]; delay != nil {
		idleDuration := r.reactor.GetNow() - delay.askedAt
		if delay.isAwaited || idleDuration <= failureRetryInterval || idleDuration <= delayLifetime && !r.hasFailed(peer) {
			return false
		}
	}
	known := r.delays[reliedOn]
	return r.reactor.IsConnected(peer) || known != nil && known.distantCount >= minDistantCount && !r.reactor.IsCongested()
}

// rankVoters returns the voters of a group, the quickest first.
func (r *Router) rankVoters(group protocol.GroupID) []protocol.PeerID {
	members := r.listTargets(group)
	voters := make([]protocol.PeerID, 0, len(members))
	for _, member := range members {
		if !member.IsLearner {
			voters = append(voters, member.Peer)
		}
	}
	slices.SortFunc(voters, func(left, right protocol.PeerID) int {
		// Each process breaks ties in its own way, which spreads the load.
		return cmp.Or(cmp.Compare(r.estimateDelay(left), r.estimateDelay(right)), cmp.Compare(left^r.reactor.Self, right^r.reactor.Self))
	})
	return voters
}

// RetainMajority keeps the open connections to a group's quickest majority from expiring.
func (r *Router) RetainMajority(group protocol.GroupID) {
	for _, peer := range r.listQuickestMajority(group) {
		r.reactor.Network.RetainConnection(peer)
	}
}

// ConnectMajority calls each witness of the quickest majority that has no connection, and reports whether there was one.
func (r *Router) ConnectMajority(group protocol.GroupID) (hasCalled bool) {
	if r.isMajorityConnected(group) || r.reactor.IsCongested() {
		return false
	}
	for _, peer := range r.listQuickestMajority(group) {
		if !r.reactor.IsConnected(peer) && !r.reactor.IsSuspect(peer) {
			hasCalled = true
			r.readReplica(group, peer, nil, r.reactor.GetNow(), func(*protocol.ReplicaReport, bool, error) {})
		}
	}
	return hasCalled
}

func (r *Router) hasWorkingConnection(peer protocol.PeerID) bool {
	return r.reactor.IsConnected(peer) && !r.hasFailed(peer)
}

func (r *Router) isMajorityConnected(group protocol.GroupID) bool {
	route, connectedCount := r.table.Routes.GetGroupConfig(group), 0
	for _, member := range route.Members {
		if !member.IsLearner && r.hasWorkingConnection(member.Peer) {
			connectedCount++
		}
	}
	return connectedCount > route.CountVoters()/2
}

func (r *Router) listQuickestMajority(group protocol.GroupID) []protocol.PeerID {
	voters := r.rankVoters(group)
	return voters[:min(len(voters), len(voters)/2+1)]
}

// IsMajorityUnreachable reports whether the last calls to most of a group's voters failed.
func (r *Router) IsMajorityUnreachable(group protocol.GroupID) bool {
	voters := r.rankVoters(group)
	return len(voters) > 0 && r.hasFailed(voters[len(voters)/2])
}

// readReplica asks one witness for its report.
func (r *Router) readReplica(
	group protocol.GroupID, peer protocol.PeerID, objects []protocol.ObjectID, requestedAt reactor.Instant,
	done func(report *protocol.ReplicaReport, isIsolated bool, err error),
) {
	request := protocol.GroupRequest{
		Group: group, Body: protocol.Operation{Message: &protocol.ReadReplica{Objects: objects}}, Timeout: r.reactor.ScaleTimeout(timing.GroupRequestTimeout),
	}
	r.callWitness(peer, request, requestedAt, func(response *protocol.GroupResponse, err error) {
		if err == nil {
			err = r.recordResponse(&request, response)
		}
		if err != nil {
			done(nil, false, err)
			return
		}
		report, err := protocol.CastReply[*protocol.ReplicaReport](response.Body.Message, nil)
		if err == nil && len(report.Objects) != len(objects) {
			err = protocol.NewError(protocol.CodeInvalid, "the report has %d objects, expected %d", len(report.Objects), len(objects))
		}
		done(report, response.IsIsolated, err)
	})
}
