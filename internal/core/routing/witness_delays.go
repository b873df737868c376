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
	assumedRoundTrip   = 100 * time.Millisecond
	// failedDelay ranks a witness whose last call failed behind all others.
	failedDelay = time.Hour
	// The transport closes a connection after 60 s without traffic.
	connectedPeriod   = 60 * time.Second
	keepAliveInterval = 40 * time.Second
	delayLifetime     = 10 * time.Minute
	// failureRetryInterval is the pause before a read also asks a failed witness, without depending on it.
	failureRetryInterval = 5 * time.Second

	minReadHedgeDelay = 10 * time.Millisecond
	maxReadHedgeDelay = 500 * time.Millisecond
)

// witnessDelay describes a witness's replies to the queries that it answers from its own replica.
type witnessDelay struct {
	roundTrip          time.Duration
	askedAt, repliedAt reactor.Instant // askedAt is the first call since the last result.
	hasReplied         bool
	isExact            bool // roundTrip was measured on an open connection.
	isAwaited          bool
	hasFailed          bool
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
	isConnected := delay.isConnected(startedAt)
	return func(hasFailed bool) {
		if delay.isAwaited, delay.hasFailed = false, hasFailed; hasFailed {
			return
		}
		delay.hasReplied, delay.repliedAt = true, r.reactor.GetNow()
		switch sample := delay.repliedAt - startedAt; {
		case isConnected && delay.isExact && sample > delay.roundTrip:
			// One retransmission must not displace a near witness, which would then never be measured again.
			delay.roundTrip += min(sample-delay.roundTrip, 4*delay.roundTrip+time.Millisecond) / 8
		case isConnected && delay.isExact:
			delay.roundTrip += (sample - delay.roundTrip) / 2
		case isConnected:
			delay.roundTrip, delay.isExact = sample, true
		case !delay.isExact:
			delay.roundTrip = sample / coldRoundTripCount
		}
	}
}

func (d *witnessDelay) isConnected(now reactor.Instant) bool {
	return d.hasReplied && !d.hasFailed && now-d.repliedAt < connectedPeriod
}

// estimateDelay returns the expected time until a witness answers. It grows while a call is unanswered.
func (r *Router) estimateDelay(group protocol.GroupID, peer protocol.PeerID) time.Duration {
	now, delay, estimate := r.reactor.GetNow(), r.delays[peer], coldRoundTripCount*assumedRoundTrip
	switch {
	case r.hasFailed(peer):
		return failedDelay
	case delay != nil && delay.isConnected(now):
		estimate = delay.roundTrip
	case delay != nil && delay.hasReplied:
		estimate = coldRoundTripCount * delay.roundTrip
	case peer == r.groups[group].leader:
		estimate = assumedRoundTrip
	}
	if delay != nil && delay.isAwaited {
		return max(estimate, now-delay.askedAt)
	}
	return estimate
}

func (r *Router) hasFailed(peer protocol.PeerID) bool {
	delay := r.delays[peer]
	return delay != nil && delay.hasFailed || r.reactor.IsSuspect(peer)
}

// getReadHedgeDelay returns the time after which a read no longer relies on peer.
func (r *Router) getReadHedgeDelay(group protocol.GroupID, peer protocol.PeerID) time.Duration {
	return min(minReadHedgeDelay+r.estimateDelay(group, peer)*3/2, r.reactor.ScaleTimeout(maxReadHedgeDelay))
}

// needsMeasurement reports whether a read should ask peer although it does not rely on it.
func (r *Router) needsMeasurement(peer protocol.PeerID) bool {
	delay := r.delays[peer]
	if delay == nil {
		return true
	}
	idleDuration := r.reactor.GetNow() - delay.askedAt
	return !delay.isAwaited && (idleDuration > delayLifetime || idleDuration > failureRetryInterval && r.hasFailed(peer))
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
		return cmp.Or(cmp.Compare(r.estimateDelay(group, left), r.estimateDelay(group, right)), cmp.Compare(left^r.reactor.Self, right^r.reactor.Self))
	})
	return voters
}

// KeepConnected calls each witness of the quickest majority whose connection is closed or would close soon, and reports whether there was one.
func (r *Router) KeepConnected(group protocol.GroupID) (hasCalled bool) {
	voters := r.rankVoters(group)
	for _, peer := range voters[:min(len(voters), len(voters)/2+1)] {
		if delay := r.delays[peer]; delay == nil || !delay.isAwaited && r.reactor.GetNow()-delay.askedAt >= keepAliveInterval {
			hasCalled = true
			r.readReplica(group, peer, nil, r.reactor.GetNow(), func(*protocol.ReplicaReport, bool, error) {})
		}
	}
	return hasCalled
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
