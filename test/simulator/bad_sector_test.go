package simulator

import (
	"testing"
	"time"

	"custody/internal/protocol"
)

func TestRereadsOfASlowBadSectorLeaveTheDiskToIntactCopies(t *testing.T) {
	t.Parallel()
	size := spareShape
	size.objectCount, size.unusedGroupCount = 20, 1000
	runPausedScript(t, size, func(c *cluster) {
		h, key := c.getHolder(c.objects[0]), getCopyKey(c.oracle.objects[c.objects[0]].record.Label.GetRef())
		intact := h.disk.copies[key]
		h.disk.corruptCopy(key)
		h.disk.rereadDuration = 7 * time.Second
		c.holdMessages(func(from, _ *host, message protocol.Message) bool {
			_, isOffer := message.(*protocol.Offer)
			return from == h && isOffer
		})
		c.assertResult(c.readFirstObject(), resultRefused)
		c.RunFor(10 * time.Minute)
		c.assertTrue(h.disk.totalRereadDuration <= 70*time.Second, "the reads took %s of 10 minutes, expected at most 70 s", h.disk.totalRereadDuration)

		c.passMessages()
		h.setState(protocol.PeerDanger)
		c.waitForCondition(time.Minute, "the intact copies have moved", func() bool { return len(h.disk.copies) == 1 })
		h.disk.copies[key] = intact
		c.waitForCondition(40*time.Second, "the repaired copy has moved", func() bool { return len(h.disk.copies) == 0 })
	})
}
