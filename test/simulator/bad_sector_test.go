package simulator

import (
	"errors"
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/testassert"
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

// repairCopyAfterASlowReread returns a holder without a receiver, whose last reread of the first object failed after 70 s.
func (c *cluster) repairCopyAfterASlowReread() *host {
	h, key := c.getHolder(c.objects[0]), c.oracle.objects[c.objects[0]].getCopyKey()
	intact := h.disk.copies[key]
	h.disk.corruptCopy(key)
	h.disk.rereadDuration = 70 * time.Second
	c.holdMessages(isOfferFrom(h))
	c.assertResult(c.readFirstObject(), resultRefused)
	c.RunFor(80 * time.Second)
	c.waitForFirstDamage(protocol.CodeCorrupt)
	h.disk.copies[key], h.disk.rereadDuration = intact, 0
	return h
}

func TestPauseOfTheRereadsEndsOnEvidenceOfARepair(t *testing.T) {
	t.Parallel()
	size := spareShape
	size.objectCount = 20
	for name, showRepair := range map[string]func(*cluster, *host){
		"evacuation": func(c *cluster, _ *host) { c.passMessages() },
		"read":       func(c *cluster, _ *host) { c.assertFirstObjectIs(1) },
		"clearing":   func(_ *cluster, h *host) { h.process.Run(h.node.Holder.ClearDamage) },
	} {
		t.Run(name, func(t *testing.T) {
			runPausedScript(t, size, func(c *cluster) {
				showRepair(c, c.repairCopyAfterASlowReread())
				c.waitForFirstDamage(protocol.CodeOK)
			})
		})
	}
}

func TestKnownIssueUnreadCopyStaysMarkedDuringThePauseOfTheRereads(t *testing.T) {
	t.Parallel()
	var violation error
	size := spareShape
	size.objectCount = 20
	runPausedScript(t, size, func(c *cluster) {
		c.repairCopyAfterASlowReread()
		isUnmarked := func() bool { return c.oracle.objects[c.objects[0]].record.Damage == protocol.CodeOK }
		if !c.RunUntil(size.epoch+protocol.GracePeriod, isUnmarked) {
			violation = errors.New("a readable copy is marked as lost for longer than its epoch and the grace period")
		}
		c.waitForCondition(10*time.Minute, "the mark is withdrawn", isUnmarked)
	})
	testassert.ExpectKnownIssue(t, violation)
}
