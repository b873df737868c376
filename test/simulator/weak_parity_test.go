package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/testassert"
)

const fatalLossText = "destroys the confirmed document"

func TestKnownIssueEvacuationPutsAStripeOnTheLastHolder(t *testing.T) {
	t.Parallel()
	size := spaceShape
	size.objectCount = 1
	var violation error
	runOneSeed(t, size, func(c *cluster) {
		c.loadPausedArchive()
		c.assertSurvivesAnyDisk(c.objects...)
		last := c.getHolder(c.objects[0])
		evacuating := slices.DeleteFunc(c.listHolders(), func(h *host) bool { return h == last })
		for _, h := range evacuating {
			h.setState(protocol.PeerDanger)
		}
		c.waitForCondition(time.Minute, "the disks are empty", func() bool { return countKind(protocol.KindParity, evacuating...) == 0 })
		c.assertTrue(countKind(protocol.KindParity, last) > protocol.SpareShardCount, "peer %s has %d rows, expected nearly all", last, countKind(protocol.KindParity, last))
		violation = catchViolation(fatalLossText, func() { c.assertSurvivesAnyDisk(c.objects...) })
	})
	testassert.ExpectKnownIssue(t, violation)
}

// The holder of the document and two other peers stay, and none has space for a row.
func TestKnownIssueEvacuationReleasesNeededParityInAFullArchive(t *testing.T) {
	t.Parallel()
	size := spaceShape
	size.objectCount = 1
	var violation error
	runOneSeed(t, size, func(c *cluster) {
		c.loadPausedArchive()
		c.assertSurvivesAnyDisk(c.objects...)
		c.limitStorage(0.86)
		evacuating := slices.DeleteFunc(c.listHolders(), func(h *host) bool { return h == c.getHolder(c.objects[0]) })
		slices.SortStableFunc(evacuating, func(left, right *host) int { return len(left.disk.copies) - len(right.disk.copies) })
		evacuating = evacuating[2:]
		for _, h := range evacuating {
			h.setState(protocol.PeerDanger)
		}
		c.waitForCondition(time.Minute, "the disks are empty", func() bool { return countKind(protocol.KindParity, evacuating...) == 0 })
		violation = catchViolation(fatalLossText, func() { c.assertSurvivesAnyDisk(c.objects...) })
	})
	testassert.ExpectKnownIssue(t, violation)
}

// The policy says that the archive is full until a minute after the last search for an encoder has failed.
func TestKnownIssueDeletesWaitForNoFillJustAfterSpaceIsAdded(t *testing.T) {
	t.Parallel()
	var violation error
	runOneSeed(t, repairShape, func(c *cluster) {
		c.freezeFullStripes()
		var members [2][]protocol.ObjectID
		for index, stripe := range c.listStripes()[:len(members)] {
			for slot := range stripe.Members.IterateSlots() {
				members[index] = append(members[index], c.getStripeTable().GetMember(stripe, slot).Label.Object)
			}
		}
		c.limitStorage(1)
		for _, id := range members[0] {
			if !c.getStripeTable().GetPolicy().IsFull {
				c.runOperations(1, func(cl *client, _ int, done func()) { cl.deleteObject(id, false, done) })
			}
		}
		c.assertTrue(c.getStripeTable().GetPolicy().IsFull, "the policy is %+v, expected IsFull", c.getStripeTable().GetPolicy())
		for _, h := range c.hosts {
			h.disk.quota = 0
		}
		violation = catchViolation("T2: ", func() {
			c.RunFor(10 * time.Second)
			c.deleteObjects(members[1][1:]...)
		})
	})
	testassert.ExpectKnownIssue(t, violation)
}

// An overloaded disk can delay the answer to an offer. The search then also asks peers of other classes, and takes the first that accepts.
func TestKnownIssueLateAnswersSendAHandoffOutOfItsClass(t *testing.T) {
	t.Parallel()
	size := repairShape
	size.objectCount = 1
	var violation error
	runOneSeed(t, size, func(c *cluster) {
		c.loadProtectedObjects(smallObjectSize)
		c.RunFor(2 * c.epoch)
		id := c.objects[0]
		classPeers, holder := c.listClassPeers(id), c.getHolder(id)
		c.assertTrue(slices.Contains(classPeers, holder.record.ID), "holder %s is outside the class before the fault", holder)
		c.Intercept = func(_, to protocol.PeerID, envelope protocol.Envelope, deliver func()) bool {
			_, isOffer := envelope.Body.Message.(*protocol.Offer)
			isDelayed := isOffer && slices.Contains(classPeers, to)
			if isDelayed {
				c.Schedule(3*time.Second, deliver)
			}
			return isDelayed
		}
		if c.RunUntil(6*c.epoch, func() bool { return !slices.Contains(classPeers, c.getHolder(id).record.ID) }) {
			violation = fmt.Errorf("the document has moved to peer %s, which is outside its class", c.getHolder(id))
		}
	})
	testassert.ExpectKnownIssue(t, violation)
}
