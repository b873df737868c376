package witness

import (
	"slices"
	"time"

	"custody/internal/core/reactor"
)

// Holders that fail together are usually cut off or overloaded, and return within minutes. Pinging them all, and filling nearly every
// stripe, would saturate the archive until long after that. The leader therefore waits before it pings or marks any more.
// journal/storm-and-heal.md has the measurements.
const (
	// The pause lasts 1/holderPauseDivisor of an epoch, or up to half of one while replies are slow. It starts at most once in an epoch.
	holderPauseDivisor = 5
	// It starts when so many pings fail within as long as ordinary churn does not explain:
	// 1/massHolderDivisor of the holders, and at least massFailureSuspectCount.
	massHolderDivisor = 50
)

// holderFailures detects a mass failure among the holders of one group. The zero value has seen none.
type holderFailures struct {
	recentTimes                              []reactor.Instant // Of the failed pings that could start a pause.
	pausedUntil, congestedUntil, nextPauseAt reactor.Instant
}

func (f *holderFailures) isPaused(r *reactor.Reactor) bool {
	return r.GetNow() < f.pausedUntil || r.GetNow() < f.congestedUntil && r.IsCongested()
}

// recordFailure takes the failed ping of a holder that is not marked.
func (f *holderFailures) recordFailure(now reactor.Instant, epoch time.Duration, holderCount int) {
	if now < f.nextPauseAt {
		return
	}
	pause := epoch / holderPauseDivisor
	f.recentTimes = append(slices.DeleteFunc(f.recentTimes, func(failedAt reactor.Instant) bool { return now-failedAt > pause }), now)
	if len(f.recentTimes) >= max(massFailureSuspectCount, holderCount/massHolderDivisor) {
		*f = holderFailures{pausedUntil: now + pause, congestedUntil: now + epoch/2, nextPauseAt: now + epoch}
	}
}
