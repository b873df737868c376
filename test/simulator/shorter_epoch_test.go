package simulator

import (
	"fmt"
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/testassert"
)

// It also asserts that every document moves within the new epoch plus the grace period after the change.
func TestKnownIssueShorterEpochMakesRunningHoldsOverdue(t *testing.T) {
	t.Parallel()
	size := shape{peerCount: 11, groupCount: 32, witnessCount: 3, objectCount: 200, clientCount: 1, epoch: 30 * time.Minute}
	var violation error
	runScript(t, size, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		c.RunFor(4 * time.Minute)
		c.epoch = 5 * time.Minute
		c.setRotationPaused(false)
		changedAt, maxHoldDuration := c.GetNow(), c.epoch+protocol.GracePeriod
		for c.GetNow()-changedAt < maxHoldDuration {
			c.RunFor(10 * time.Second)
			for _, h := range c.hosts {
				if duration := h.node.Holder.GetStatus().OldestHoldDuration; duration > maxHoldDuration {
					violation = fmt.Errorf("a hold duration is %s, expected at most %s", duration, maxHoldDuration)
					c.assertTrue(c.GetNow()-changedAt < maxHoldDuration, "%v, also one epoch after the change", violation)
				}
			}
		}
	})
	testassert.ExpectKnownIssue(t, violation)
}
