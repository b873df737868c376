package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/protocol"
)

// Only gossip can tell the voter of its new members, because those that it knows are gone.
func TestVoterThatMissedTwoReplacementsFormsAMajorityWithANewMember(t *testing.T) {
	t.Parallel()
	runScript(t, restoreShape, func(c *cluster) {
		c.setRotationPaused(true)
		c.assertResult(c.readFirstObject(), resultNotFound)
		leader, followers := c.getRoles()
		lagging, replaced := followers[0], []*host{followers[1], leader}
		removeCut := c.isolateHosts(lagging)
		for _, h := range replaced {
			h.setState(protocol.PeerDanger)
		}
		for _, h := range replaced {
			c.waitForCondition(time.Minute, "the former witness is empty", h.node.IsEmpty)
			h.crashPeer(true)
		}
		c.assertTrue(c.isWitness(lagging, 0), "the group has replaced the isolated voter")
		slices.DeleteFunc(c.listWitnesses(), func(h *host) bool { return h == lagging })[0].crashPeer(true)
		removeCut()
		c.RunFor(30 * time.Second)
		c.assertResult(c.readFirstObject(), resultNotFound)
	})
}
