package simulator

import (
	"errors"
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/testassert"
)

func TestSpareOfAnUnreadCopyOnADamagingDiskIsRescued(t *testing.T) {
	t.Parallel()
	var violation error
	runPausedScript(t, spareShape, func(c *cluster) {
		sender, receiver := c.handOffWithoutWipe()
		c.holdMessages(func(from, _ *host, message protocol.Message) bool {
			_, isOffer := message.(*protocol.Offer)
			return from == receiver && isOffer
		})
		receiver.disk.corruptCopy(receiver.disk.listCopyKeys()[0])
		receiver.process.Post(0, receiver.node.Holder.ReportDamagedWrite)
		c.RunFor(15 * time.Second)
		sender.startPeer()
		c.waitUntilEmpty(sender)
		if len(c.listIntactCopies(c.listOracleRecords()[0].Label)) == 0 {
			violation = errors.New("the last intact copy is wiped")
		}
	})
	testassert.RequireNoError(t, violation)
}

func TestDeposedLeaderDelaysNoWipe(t *testing.T) {
	t.Parallel()
	var violation error
	runPausedScript(t, spareShape, func(c *cluster) {
		leader, _ := c.getRoles()
		leader.process.Pause()
		removeLeaderCut := c.isolateHosts(leader)
		c.RunFor(10 * time.Second)
		sender, _ := c.handOffWithoutWipe()
		removeCut := c.isolateHosts(leader, sender)
		removeLeaderCut()
		sender.startPeer()
		c.RunFor(time.Second)
		leader.process.Resume()
		c.RunFor(5 * time.Second)
		removeCut()
		if c.RunFor(20 * time.Second); len(sender.disk.copies) > 0 {
			violation = errors.New("the sender has its obsolete copy 20 s after the heal")
		}
		c.waitForCondition(5*time.Minute, "the sender has wiped its copy", func() bool { return len(sender.disk.copies) == 0 })
	})
	testassert.RequireNoError(t, violation)
}

func TestHolderCatchesUpAfterASuspendThatStopsItsMonotonicClock(t *testing.T) {
	t.Parallel()
	const suspendDuration = 20 * time.Minute
	size := spareShape
	size.epoch = 10 * time.Minute
	for _, isDeleted := range []bool{false, true} {
		runScript(t, size, func(c *cluster) {
			c.loadObjects(smallObjectSize)
			c.RunFor(2 * time.Second)
			holder := c.getHolder(c.objects[0])
			holder.process.Pause()
			removeCut := c.isolateHosts(holder)
			if isDeleted {
				c.assertResult(c.deleteFirstObject(), resultOK)
			}
			c.RunFor(suspendDuration)
			holder.process.RewindClocks(suspendDuration)
			holder.process.WallClockOffset += suspendDuration
			removeCut()
			holder.process.Resume()
			c.waitUntilEmpty(holder)
		})
	}
}

func TestPresenceCheckOutlastsTheFailureOfAnEarlierDial(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		cl, holder, result := c.clients[0], c.getHolder(c.objects[0]), errors.New("the check has not ended")
		cl.process.CloseConnection(holder.process)
		cl.process.Run(func() {
			cl.operations.CheckPresence(holder.record.ID, protocol.ObjectID{}, func(err error) { result = err })
		})
		cl.process.Run(func() { cl.process.Reactor.ReportDisconnect(holder.record.ID, errors.New("connection refused")) })
		c.RunFor(10 * time.Second)
		c.assertNoError(result)
	})
}
