package simulator

import (
	"testing"
	"time"

	"custody/internal/protocol"
)

func TestParityOffKeepsAStripeUntilItsUnavailableMemberIsRebuilt(t *testing.T) {
	t.Parallel()
	for name, isRevokedAtOnce := range map[string]bool{"revoked holder": true, "missing holder": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScript(t, repairShape, func(c *cluster) {
				c.freezeFullStripes()
				holder := c.getHolder(c.objects[0])
				holder.crashPeer(true)
				if !isRevokedAtOnce {
					c.waitForCondition(4*c.epoch, "the holder is marked", func() bool { return c.isMarked(holder) })
				}
				c.orderParity(false)
				if !isRevokedAtOnce {
					c.RunFor(3 * c.epoch)
				}
				c.issueOrder(protocol.Order{Kind: protocol.OrderRevoke, Peers: []protocol.PeerID{holder.record.ID}})
				c.waitForCondition(6*c.epoch, "no stripe remains", func() bool { return len(c.listStripes()) == 0 })
				c.assertTrue(c.getHolder(c.objects[0]) != holder, "the document is still recorded on the revoked peer %s", holder)
				c.assertAllDocumentsAreRead()
			})
		})
	}
}

// A leader that has had the setting on cannot lack a later order, so it need not wait before it logs the policy.
func TestParityOffTakesEffectAtOnceBeforeTheFirstTickOfALeader(t *testing.T) {
	t.Parallel()
	runScript(t, repairShape, func(c *cluster) {
		c.freezeFullStripes()
		c.getLeader().crashPeer(false)
		leader := c.getLeader()
		c.orderParity(false)
		c.waitForCondition(5*time.Second, "the leader has the order", func() bool { return leader.table.Orders.GetSettings().IsParityOff })
		c.waitForCondition(3*time.Second, "the policy has parity off", func() bool { return c.getStripeTable().GetPolicy().IsOff })
	})
}
