package simulator

import (
	"fmt"
	"testing"
	"time"

	"custody/test/testassert"
)

// If a third of the peers falls asleep within half a minute, one group of seven in six has this case, before it replaces its first witness.
func TestKnownIssueSuddenNightStopsTheWritesOfAGroup(t *testing.T) {
	t.Parallel()
	const sleepInterval = 7 * time.Second
	size := shape{Parity: true, peerCount: 24, groupCount: 1, witnessCount: 7, objectCount: 16, clientCount: 1, epoch: 10 * time.Second}
	var violation error
	runOneSeed(t, size, func(c *cluster) {
		c.loadProtectedObjects(smallObjectSize)
		_, followers := c.getRoles()
		for _, sleeper := range followers[:size.witnessCount/2+1] {
			c.assertResult(c.storeFirstObject(), resultOK)
			c.RunFor(sleepInterval)
			sleeper.process.Pause()
		}
		if op := c.storeFirstObject(); op.result != resultOK {
			violation = fmt.Errorf("a write beside 4 sleepers of %d peers has the result %q, expected %q", size.peerCount, op.result, resultOK)
		}
	})
	testassert.ExpectKnownIssue(t, violation)
}
