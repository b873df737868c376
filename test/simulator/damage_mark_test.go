package simulator

import (
	"errors"
	"testing"
	"time"

	"custody/internal/core/holder"
	"custody/internal/protocol"
	"custody/test/testassert"
)

func TestIntactCopyLosesItsDamageMarkWhileRotationIsPaused(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		failing := c.getHolder(c.objects[0])
		failing.disk.readErrorProbability = 1
		c.assertResult(c.readFirstObject(), resultRefused)
		getDamage := func() protocol.Code { return c.oracle.objects[c.objects[0]].record.Damage }
		c.waitForCondition(time.Minute, "the record shows the damage", func() bool { return getDamage() == protocol.CodeCorrupt })
		failing.crashPeer(false)
		failing.disk.readErrorProbability, failing.disk.damageRecord = 0, holder.DamageRecord{} // The failed disk saved nothing.
		failing.startPeer()
		c.waitForCondition(time.Minute, "the record shows no damage", func() bool { return getDamage() == protocol.CodeOK })
		c.assertFirstObjectIs(1)
	})
}

func isOfferFrom(sender *host) messageFilter {
	return func(from, _ *host, message protocol.Message) bool {
		_, isOffer := message.(*protocol.Offer)
		return from == sender && isOffer
	}
}

func (c *cluster) waitForFirstDamage(expected protocol.Code) {
	c.waitForCondition(time.Minute, "the record's damage is "+expected.String(), func() bool { return c.oracle.objects[c.objects[0]].record.Damage == expected })
}

func TestHolderWithoutAReceiverWithdrawsADamageMark(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		failing := c.getHolder(c.objects[0])
		c.holdMessages(isOfferFrom(failing))
		for _, restarts := range []bool{false, true} {
			failing.disk.readErrorProbability = 1
			c.assertResult(c.readFirstObject(), resultRefused)
			c.waitForFirstDamage(protocol.CodeCorrupt)
			if c.RunFor(5 * time.Second); restarts {
				failing.restartPeer()
			}
			isCleared := c.RunUntil(30*time.Second, func() bool { return c.oracle.objects[c.objects[0]].record.Damage == protocol.CodeOK })
			c.assertTrue(!isCleared, "the holder has withdrawn the mark of an unreadable copy")
			failing.disk.readErrorProbability = 0
			c.waitForFirstDamage(protocol.CodeOK)
		}
	})
}

func TestDelayedWithdrawalKeepsALaterDamageMark(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		failing, withdrawalCount := c.getHolder(c.objects[0]), 0
		deliverWithdrawals := c.holdMessages(func(from, to *host, message protocol.Message) bool {
			if !isGroupRequest[*protocol.ReportDamage](from, to, message) || message.(*protocol.GroupRequest).Body.Message.(*protocol.ReportDamage).Damage != protocol.CodeOK {
				return false
			}
			withdrawalCount++
			return true
		})
		c.dropMessages(isOfferFrom(failing))
		failing.disk.readErrorProbability = 1
		c.assertResult(c.readFirstObject(), resultRefused)
		c.waitForFirstDamage(protocol.CodeCorrupt)
		failing.disk.readErrorProbability = 0
		c.waitForCondition(time.Minute, "the holder has sent a withdrawal", func() bool { return withdrawalCount > 0 })
		c.corruptFirstObject()
		c.RunFor(20 * time.Second)
		deliverWithdrawals()
		c.RunFor(5 * time.Second)
		c.assertNoError(c.checkDamageReports())
	})
}

// handOffToDamagingDisk returns the stopped sender, and a receiver with an intact copy that it cannot hand off.
func (c *cluster) handOffToDamagingDisk() (sender, receiver *host) {
	sender, receiver = c.handOffWithoutWipe()
	c.holdMessages(isOfferFrom(receiver))
	receiver.disk.hasCausedDamage = true
	receiver.process.Post(0, receiver.node.Holder.ReportDamagedWrite)
	c.RunFor(15 * time.Second)
	return sender, receiver
}

func TestSpareIsWipedOnceADamagingDiskHasReadTheRecordedCopy(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		sender, receiver := c.handOffToDamagingDisk()
		receiver.disk.rereadDuration = 20 * time.Second
		sender.startPeer()
		c.waitForCondition(30*time.Second, "the spare is wiped", func() bool { return len(sender.disk.copies) == 0 })
		c.assertTrue(receiver.disk.totalRereadDuration == 20*time.Second, "the reads took %s, expected one read", receiver.disk.totalRereadDuration)
	})
}

func TestKnownIssueSpareWaitsForAnAbsentHolderWithADamagingDisk(t *testing.T) {
	t.Parallel()
	var violation error
	runPausedScript(t, spareShape, func(c *cluster) {
		sender, receiver := c.handOffToDamagingDisk()
		receiver.destroyHost()
		sender.startPeer()
		if c.RunFor(time.Minute); len(sender.disk.copies) > 0 {
			violation = errors.New("the sender has its spare after a minute")
		}
		c.issueOrder(protocol.Order{Kind: protocol.OrderRevoke, Peers: []protocol.PeerID{receiver.record.ID}})
		c.waitUntilEmpty(sender)
		c.assertFirstObjectIs(1)
	})
	testassert.ExpectKnownIssue(t, violation)
}
