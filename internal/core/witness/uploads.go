package witness

import (
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// The leader records idle time collectionsPerTimeout times within the shortest idle timeout, and at least every
	// maxCollectionInterval. That is what a change of leader can lose, and half of what an upload can outlast its timeout.
	collectionsPerTimeout = 8
	maxCollectionInterval = 5 * time.Minute
	// releaseCheckInterval separates the checks whether stripes still need the released chunks.
	releaseCheckInterval = 2 * time.Second
)

// uploadCollector removes the chunks of abandoned uploads, and those that had to wait for the repair of a stripe.
type uploadCollector struct {
	leaderContext
	idleSince        reactor.Instant // The ledger has no idle time from after it.
	nextReleaseCheck reactor.Instant
}

func (c *uploadCollector) collectUploads() {
	state, now := c.leader.GetLedger(), c.reactor.GetNow()
	open, interval := state.GetUploads().ListUploads(), maxCollectionInterval
	for index := range open {
		interval = min(interval, open[index].IdleTimeout/collectionsPerTimeout)
	}
	if len(open) == 0 {
		c.idleSince = now
	}
	isDue := now-c.idleSince >= interval
	if !isDue && state.GetUploads().CountReleased() > 0 && now >= c.nextReleaseCheck {
		c.nextReleaseCheck, isDue = now+releaseCheckInterval, len(state.GetUploads().ListRemovableChunks()) > 0
	}
	if isDue {
		// A leader that was suspended has given no client the chance to renew its upload.
		c.proposeOwnCommand(&protocol.CollectUploads{Elapsed: min(now-c.idleSince, max(2*interval, protocol.MinUploadTimeout))})
		c.idleSince = now
	}
}
