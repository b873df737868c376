package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/protocol"
)

const shortRebuildDelay = 30 * time.Second

func (c *cluster) waitForLostMarks(holders ...*host) {
	c.waitForCondition(10*time.Minute, "the holders are marked as lost", func() bool {
		return !slices.ContainsFunc(holders, func(h *host) bool {
			mark, _ := c.getStripeTable().FindMissingHolder(h.record.ID)
			return !mark.IsLost
		})
	})
}

// listOtherMembers returns the documents that share the stripe of the first one.
func (c *cluster) listOtherMembers() (others []protocol.ObjectID) {
	for _, shard := range c.getStripeTable().ListLayouts(c.objects[0])[0].Shards {
		if id := shard.Label.Object; !id.IsParity() && id != c.objects[0] {
			others = append(others, id)
		}
	}
	return others
}

func TestStripeOutlastsAnEncoderThatIsAwayBeyondTheRebuildDelay(t *testing.T) {
	t.Parallel()
	runScript(t, awaitedShape, func(c *cluster) {
		c.orderRebuildDelay(shortRebuildDelay)
		c.setRotationPaused(true)
		encoder := c.waitForFirstEncoder(stepCommitSent, c.objects[:1])
		encoder.dropsStreams = true
		c.waitForCondition(time.Minute, "the document is protected", func() bool { return c.isProtected(c.objects[0]) })
		encoder.crashPeer(false)
		c.getHolder(c.objects[0]).destroyHost()
		c.waitForLostMarks(encoder)
		c.RunFor(2 * time.Minute)
		encoder.dropsStreams = false
		encoder.startPeer()
		c.RunFor(time.Minute)
		c.assertResult(c.readFirstObject(), resultOK)
	})
}

func TestDeletesSpareAStripeThatNeedsHoldersWhoAreAwayBeyondTheRebuildDelay(t *testing.T) {
	t.Parallel()
	for name, isRevoked := range map[string]bool{"they return": false, "they are revoked": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScript(t, repairShape, func(c *cluster) {
				c.orderRebuildDelay(shortRebuildDelay)
				c.spreadFullStripes()
				others := c.listOtherMembers()
				destroyed := c.getHolder(c.objects[0])
				asleep := c.makeFirstStripeUndecodable()
				c.waitForLostMarks(asleep...)
				if isRevoked {
					for _, h := range append(asleep, destroyed) {
						c.issueOrder(protocol.Order{Kind: protocol.OrderRevoke, Peers: []protocol.PeerID{h.record.ID}})
					}
					c.RunFor(time.Minute)
					c.deleteObjects(c.objects[0])
					return
				}
				c.runOperations(len(others), func(cl *client, index int, done func()) { cl.deleteObject(others[index], false, done) })
				for _, h := range asleep {
					h.startPeer()
				}
				c.RunFor(time.Minute)
				c.assertResult(c.readFirstObject(), resultOK)
			})
		})
	}
}
