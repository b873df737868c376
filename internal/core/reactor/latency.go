package reactor

import (
	"slices"
	"time"

	"custody/internal/protocol"
)

const (
	// nominalLatency is the reply time, including any dial, that the base timeouts are chosen for.
	nominalLatency = 300 * time.Millisecond
	maxSlowdown    = 16
	// maxScaledTimeout leaves time for a second attempt within the grace period when a slowdown ends during a call.
	maxScaledTimeout = protocol.GracePeriod / 2
	// maxIntervalSlowdown keeps background work going on a path that is always slow.
	maxIntervalSlowdown = 8
	// An average above minPauseLatency comes from a pause or an overload, because no supported path is that slow.
	minPauseLatency = 8 * nominalLatency
	// lateReplyPeriod is how long after its timeout a call's reply still counts as a latency sample.
	lateReplyPeriod = 30 * time.Second
	// A Reactor remembers the latencies of the last maxLatencyCount peers that replied, each for latencyLifetime.
	maxLatencyCount = 64
	latencyLifetime = 2 * time.Minute
	// The typical latency is the mean over the last recentPeerCount peers that replied, without the slowest.
	// Beyond minRecentPeerCount, only those of the last recentPeriod count, so that it falls soon after an overload.
	recentPeerCount    = 8
	minRecentPeerCount = 3
	recentPeriod       = 15 * time.Second
)

// latencySource separates a peer's own replies from those for a group, which also wait for a leader and a majority.
type latencySource struct {
	peer    protocol.PeerID
	isGroup bool
}

// peerLatency is the moving average of the reply times of one source.
type peerLatency struct {
	latencySource
	average   time.Duration
	expiresAt Instant
}

// isLatencySample excludes a reply that a group has no leader or no majority. Such a reply
// waits for an election timeout, so it would delay the caller's retries just as a new leader takes over.
func isLatencySample(reply protocol.Message) bool {
	if response, isResponse := reply.(*protocol.GroupResponse); isResponse {
		reply = response.Body.Message
	}
	if _, isReport := reply.(*protocol.ReplicaReport); isReport {
		return false // It costs its receiver as little as a ping.
	}
	failure, isError := reply.(*protocol.Error)
	return !isError || failure.Code != protocol.CodeNoMajority
}

// recordLatency adds the time of a reply. Only replies count, so dead peers do not look like congestion.
func (r *Reactor) recordLatency(source latencySource, sample time.Duration) {
	now, average := r.GetNow(), r.typicalLatency
	others := slices.DeleteFunc(r.peerLatencies, func(known peerLatency) bool {
		if known.latencySource == source && now < known.expiresAt {
			average = known.average
			// Each sample renews the lifetime, so rare ones would otherwise keep the effect of one long pause for many minutes.
			if age := now + latencyLifetime - known.expiresAt; average > max(sample, minPauseLatency) {
				average = sample + (average-sample)>>(age/recentPeriod)
			}
		}
		return known.latencySource == source || now >= known.expiresAt
	})
	average += (min(sample, 2*maxSlowdown*nominalLatency) - average) / 2
	r.peerLatencies = slices.Insert(others[:min(len(others), maxLatencyCount-1)], 0, peerLatency{source, average, now + latencyLifetime})

	recent := r.peerLatencies[:min(len(r.peerLatencies), recentPeerCount)]
	for len(recent) > minRecentPeerCount && recent[len(recent)-1].expiresAt < now+latencyLifetime-recentPeriod {
		recent = recent[:len(recent)-1]
	}
	var sum, slowest time.Duration
	for _, known := range recent {
		sum, slowest = sum+known.average, max(slowest, known.average)
	}
	r.typicalLatency = sum
	if len(recent) > 1 {
		r.typicalLatency = (sum - slowest) / time.Duration(len(recent)-1)
	}
}

// GetLatency returns the typical reply time. Congestion of the local link or of the archive raises it; one slow peer among several does not.
func (r *Reactor) GetLatency() time.Duration { return r.typicalLatency }

// GetPeerLatency returns the mean reply time of the last recentPeerCount peers, without the replies of groups, which also wait for disks.
func (r *Reactor) GetPeerLatency() time.Duration {
	var sum, count time.Duration
	for _, known := range r.peerLatencies {
		if !known.isGroup && count < recentPeerCount {
			sum, count = sum+known.average, count+1
		}
	}
	return sum / max(count, 1)
}

// GetTailLatency returns the average reply time of the slowest peer that has replied within recentPeriod.
// It shows an overload from the first slow reply on, which GetLatency omits.
func (r *Reactor) GetTailLatency() (slowest time.Duration) {
	for _, known := range r.peerLatencies {
		if known.expiresAt-latencyLifetime+recentPeriod >= r.GetNow() {
			slowest = max(slowest, known.average)
		}
	}
	return slowest
}

// IsCongested reports whether replies are slower than the base timeouts assume. Optional work waits meanwhile.
func (r *Reactor) IsCongested() bool { return r.typicalLatency > nominalLatency }

// computeSlowdown returns latency as a multiple of nominalLatency, and at least 1. Timeouts grow and concurrency
// shrinks by it. Otherwise an overloaded archive would time out, retry and dial more, and so keep itself overloaded.
func computeSlowdown(latency time.Duration) float64 {
	return min(max(float64(latency)/float64(nominalLatency), 1), maxSlowdown)
}

func scaleTimeout(base, latency time.Duration) time.Duration {
	return max(base, min(time.Duration(float64(base)*computeSlowdown(latency)), maxScaledTimeout))
}

// ScaleTimeout multiplies a base timeout or retry delay by the typical slowdown, up to maxScaledTimeout.
func (r *Reactor) ScaleTimeout(base time.Duration) time.Duration {
	return scaleTimeout(base, r.typicalLatency)
}

// ScalePeerTimeout is ScaleTimeout for a call to one peer, which may be slower than is typical.
func (r *Reactor) ScalePeerTimeout(peer protocol.PeerID, base time.Duration) time.Duration {
	latency := r.typicalLatency
	for _, known := range r.peerLatencies {
		if known.peer == peer && r.GetNow() < known.expiresAt {
			latency = max(latency, known.average)
		}
	}
	return scaleTimeout(base, latency)
}

// ScaleInterval multiplies the pause between two steps of background work by the typical slowdown, up to maxIntervalSlowdown.
// An overloaded archive thus spends less on gossip and on background maintenance, and more on reads and handoffs.
func (r *Reactor) ScaleInterval(base time.Duration) time.Duration {
	return time.Duration(float64(base) * min(computeSlowdown(r.typicalLatency), maxIntervalSlowdown))
}

// ScaleConcurrency divides a base limit by the typical slowdown, down to 1.
func (r *Reactor) ScaleConcurrency(base int) int {
	return max(int(float64(base)/computeSlowdown(r.typicalLatency)), 1)
}
