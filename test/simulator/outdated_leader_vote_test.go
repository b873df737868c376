package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/protocol"
)

func TestDeposedLeaderThatMissedAConfigurationChangeVotes(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		deposed, followers := c.getRoles()
		position := c.oracle.groups[0].route.Position
		deposed.disk.isReadOnly = true
		c.assertResult(c.storeFirstObject(), resultOK)
		c.waitForCondition(2*time.Minute, "the group has added a learner", func() bool { return c.oracle.groups[0].route.Position > position })
		// The route spreads, and the voters stay the same.
		c.holdMessages(func(_, _ *host, message protocol.Message) bool { return hasRaftMessage(message) })
		leaderIndex := slices.IndexFunc(followers, isLeader)
		c.RunFor(2 * time.Second)
		followers[leaderIndex].crashPeer(false)
		followers[(leaderIndex+1)%len(followers)].crashPeer(false)
		c.passMessages()
		deposed.disk.isReadOnly = false
		c.RunFor(15 * time.Second)
		c.assertResult(c.storeFirstObject(), resultOK)
		c.endFaults()
	})
}
