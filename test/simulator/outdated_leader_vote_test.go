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
		// The learner gets no entry, so the voters stay the same.
		c.holdMessages(func(_, to *host, message protocol.Message) bool {
			return !slices.Contains(followers, to) && hasRaftMessage(message)
		})
		deposed.disk.isReadOnly = true
		writer := c.startClient(protocol.RoleWriter)
		writer.process.Run(func() { writer.deleteObject(c.objects[0], false, func() {}) })
		c.waitForCondition(2*time.Minute, "the group has added a learner", func() bool { return c.oracle.groups[0].route.Position > position })
		c.RunFor(3 * time.Second)
		stopped := followers[slices.IndexFunc(followers, isLeader)]
		stopped.crashPeer(false)
		c.RunFor(5 * time.Second)
		c.passMessages()
		c.RunFor(5 * time.Second)
		deposed.disk.isReadOnly = false
		c.RunFor(15 * time.Second)
		c.assertResult(c.storeFirstObject(), resultOK)
		stopped.startPeer()
	})
}
