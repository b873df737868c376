package reactor

import (
	"time"

	"custody/internal/protocol"
)

const (
	// nominalLatency is the reply time, including any dial, that the base timeouts are chosen for.
	nominalLatency = 300 * time.Millisecond
	maxSlowdown    = 16
	// maxScaledTimeout leaves time for a second attempt within the grace period when a slowdown ends during a call.
	maxScaledTimeout = protocol.GracePeriod / 2
	// lateReplyPeriod is how long after its timeout a call's reply still counts as a latency sample.
	lateReplyPeriod = 30 * time.Second
)

// isLatencySample excludes a witness's reply that its group has no leader or no majority. Such a reply
// waits for an election timeout, so it would delay the caller's retries just as a new leader takes over.
func isLatencySample(reply protocol.Message) bool {
	response, isResponse := reply.(*protocol.GroupResponse)
	if !isResponse {
		return true
	}
	failure, isError := response.Body.Message.(*protocol.Error)
	return !isError || failure.Code != protocol.CodeNoMajority
}

// recordLatency updates the moving average. Only replies count, so dead peers do not look like congestion.
func (r *Reactor) recordLatency(sample time.Duration) {
	r.latency += (min(sample, 2*maxSlowdown*nominalLatency) - r.latency) / 4
}

// GetLatency returns the moving average of the reply times.
func (r *Reactor) GetLatency() time.Duration { return r.latency }

// GetSlowdown returns how many times slower than nominal recent replies were, and at least 1.
// Callers stretch their timeouts and reduce their concurrency by it. Otherwise an overloaded
// archive would time out, retry and dial more, and so keep itself overloaded.
func (r *Reactor) GetSlowdown() float64 {
	return min(max(float64(r.latency)/float64(nominalLatency), 1), maxSlowdown)
}

// ScaleTimeout multiplies a base timeout or retry delay by GetSlowdown, up to maxScaledTimeout.
func (r *Reactor) ScaleTimeout(base time.Duration) time.Duration {
	return max(base, min(time.Duration(float64(base)*r.GetSlowdown()), maxScaledTimeout))
}

// ScaleConcurrency divides a base limit by GetSlowdown, down to 1.
func (r *Reactor) ScaleConcurrency(base int) int { return max(int(float64(base)/r.GetSlowdown()), 1) }
