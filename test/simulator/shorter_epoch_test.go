package simulator

import (
	"fmt"
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/testassert"
)

func TestShorterEpochAppliesToRunningHolds(t *testing.T) {
	t.Parallel()
	testassert.RequireNoError(t, findLateHoldAfterShorterEpoch(t, 4*time.Minute))
}

func TestKnownIssueShorterEpochMakesRunningHoldsOverdue(t *testing.T) {
	t.Parallel()
	testassert.ExpectKnownIssue(t, findLateHoldAfterShorterEpoch(t, 7*time.Minute))
}

// findLateHoldAfterShorterEpoch changes the epoch from 30 to 5 minutes once the holds have lasted for holdDuration.
// It also asserts that every document moves within the new epoch plus the grace period after the change.
func findLateHoldAfterShorterEpoch(t *testing.T, holdDuration time.Duration) (violation error) {
	t.Helper()
	size := shape{peerCount: 11, groupCount: 32, witnessCount: 3, objectCount: 200, clientCount: 1, epoch: 30 * time.Minute}
	runScript(t, size, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		c.RunFor(holdDuration)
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
	return violation
}
