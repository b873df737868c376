package simulator

import (
	"maps"
	"slices"
	"testing"
	"time"

	"custody/internal/protocol"
)

// suppressAbsenceReports keeps the directory from listing a peer as absent, as it does after a mass failure.
func (c *cluster) suppressAbsenceReports() {
	c.dropMessages(func(from, _ *host, message protocol.Message) bool {
		_, isProbe := message.(*protocol.ProbePeer)
		return isProbe && !isLeader(from)
	})
}

func (c *cluster) hasRecordOf(h *host, kind protocol.ObjectKind) bool {
	return slices.ContainsFunc(c.oracle.groups[0].objects, func(object *objectState) bool {
		return object.record.GetHolder() == h.record.ID && object.record.Label.Object.GetKind() == kind
	})
}

// findParityHolder returns a host that holds only parity. It is not the leader's successor on the ring, whose absence the leader would report.
func (c *cluster) findParityHolder() *host {
	ring := slices.Sorted(maps.Keys(c.hostsByID))
	successor := ring[(slices.Index(ring, c.getLeader().record.ID)+1)%len(ring)]
	holders := c.listHosts(func(h *host) bool {
		return h.isRunning() && h.record.ID != successor && c.hasRecordOf(h, protocol.KindParity) && !c.hasRecordOf(h, protocol.KindDocument)
	})
	return holders[c.Random.IntN(len(holders))]
}

func (c *cluster) assertNoHolderIsMarked(duration time.Duration) {
	c.RunUntil(duration, func() bool { return len(c.getStripeTable().ListMissingHolders()) > 0 })
	c.assertTrue(len(c.getStripeTable().ListMissingHolders()) == 0, "holders %+v are marked", c.getStripeTable().ListMissingHolders())
}

func TestSilentHolderOfParityIsMarkedWithin25Minutes(t *testing.T) {
	t.Parallel()
	size := repairShape
	size.peerCount, size.objectCount, size.epoch = 40, 8, 10*time.Minute
	var delays []time.Duration
	runScript(t, size, func(c *cluster) {
		c.passMessages()
		c.suppressAbsenceReports()
		c.loadFullStripes(smallObjectSize)
		for range 4 {
			c.RunFor(c.DrawDuration(0, 2*c.epoch))
			faultTarget, start := c.findParityHolder(), c.GetNow()
			faultTarget.process.Pause()
			c.waitForCondition(25*time.Minute, "the holder is marked", func() bool { return c.isMarked(faultTarget) })
			c.assertTrue(!c.getLeader().table.Peers.IsAbsent(faultTarget.record.ID), "the directory has listed the holder")
			delays = append(delays, c.GetNow()-start)
			faultTarget.process.Resume()
			c.waitForCondition(time.Minute, "the holder is unmarked", func() bool { return !c.isMarked(faultTarget) })
		}
	})
	var sum time.Duration
	for _, delay := range delays {
		sum += delay
	}
	mean := sum / time.Duration(len(delays))
	t.Logf("%d holders were marked after a mean of %s, and at most %s", len(delays), mean, slices.Max(delays))
	if !testing.Short() && mean > 18*time.Minute {
		t.Error("expected a mean of at most 18 minutes")
	}
}

func TestHolderIsMarkedSoonIfTheDirectoryOrAReaderTells(t *testing.T) {
	t.Parallel()
	size := repairShape
	size.epoch = 10 * time.Minute
	runScript(t, size, func(c *cluster) {
		c.freezeFullStripes()
		listed := c.getHolder(c.objects[0])
		listed.process.Pause()
		c.waitForCondition(90*time.Second, "the listed holder is marked", func() bool { return c.isMarked(listed) })
		listed.process.Resume()
		c.RunFor(3 * time.Minute) // Its late replies lengthen the timeouts of calls to it for 2 minutes.
		c.passMessages()
		c.suppressAbsenceReports()
		reported := c.getHolder(c.objects[0]) // The repair of the stripe may have moved the document.
		reported.process.Pause()
		c.assertResult(c.readFirstObject(), resultOK)
		c.waitForCondition(45*time.Second, "the reported holder is marked", func() bool { return c.isMarked(reported) })
	})
}

func TestFalseReportsMarkNoHolderAndCauseFewPings(t *testing.T) {
	t.Parallel()
	runScript(t, repairShape, func(c *cluster) {
		c.freezeFullStripes()
		leader, reportedHolder := c.getLeader(), c.getHolder(c.objects[0])
		pingCount := c.countMessages(func(from, to *host, message protocol.Message) bool {
			_, isPing := message.(*protocol.Ping)
			return isPing && from == leader && to == reportedHolder
		})
		clients, start := []*client{c.clients[0], c.startClient(protocol.RoleReader), c.startClient(protocol.RoleReader)}, c.GetNow()
		for index := 0; c.GetNow()-start < 4*protocol.GracePeriod; index++ {
			_, err := requestGroup[*protocol.Done](c, clients[index%len(clients)], &protocol.ReportSources{FailedHolders: []protocol.PeerID{reportedHolder.record.ID}})
			c.assertNoError(err)
			c.assertNoHolderIsMarked(100 * time.Millisecond)
		}
		limit := int((c.GetNow() - start) / (c.epoch / 10))
		c.assertTrue(*pingCount > 0 && *pingCount <= limit, "the leader has sent %d pings, expected 1 to %d", *pingCount, limit)
	})
}

func TestHolderThatServesNoEncoderIsMarked(t *testing.T) {
	t.Parallel()
	runScript(t, repairShape, func(c *cluster) {
		c.setRotationPaused(true)
		c.storeObjectAt(0)
		source := c.getHolder(c.objects[0])
		source.dropsStreams = true
		c.waitForCondition(10*protocol.GracePeriod, "the holder is marked", func() bool { return c.isMarked(source) })
		c.assertTrue(c.awaitProtection(c.objects[0]).States[0] == protocol.ProtectionStranded, "a client would keep waiting for the document's protection")
		source.dropsStreams = false
		c.waitForFullProtection(12)
	})
}

func TestLeaderThatIsCutOffFromTheHoldersMarksNone(t *testing.T) {
	t.Parallel()
	runScript(t, repairShape, func(c *cluster) {
		c.freezeFullStripes()
		leader := c.getLeader()
		c.cutLinksOf(leader, c.listHosts(func(h *host) bool { return !c.isWitness(h, 0) })...)
		c.assertNoHolderIsMarked(20 * c.epoch)
		c.assertTrue(isLeader(leader), "the group has another leader, so the test shows nothing")
	})
}

func TestHolderThatAnswersButNeverHandsOffIsMarked(t *testing.T) {
	t.Parallel()
	runScript(t, repairShape, func(c *cluster) {
		c.loadFullStripes(smallObjectSize)
		stuck := c.getHolder(c.objects[0])
		stuck.dropsStreams, stuck.dropsIncomingStreams = true, true
		c.assertNoHolderIsMarked(c.epoch + 2*protocol.GracePeriod)
		c.waitForCondition(2*protocol.GracePeriod, "the holder is marked", func() bool { return c.isMarked(stuck) })
		c.getLeader().restartPeer()
		c.RunUntil(protocol.GracePeriod, func() bool { return !c.isMarked(stuck) })
		c.assertTrue(c.isMarked(stuck), "the next leader has unmarked the holder")
		stuck.dropsStreams, stuck.dropsIncomingStreams = false, false
		c.waitForCondition(2*protocol.GracePeriod, "the holder is unmarked", func() bool { return !c.isMarked(stuck) })
		c.waitForFullProtection(6)
	})
}

func TestLateHoldersOfAnOverloadedArchiveAreNotMarked(t *testing.T) {
	t.Parallel()
	runScript(t, repairShape, func(c *cluster) {
		c.loadFullStripes(smallObjectSize)
		c.RunFor(2 * c.epoch)
		for _, h := range c.hosts {
			h.dropsStreams = true
		}
		c.assertNoHolderIsMarked(6 * protocol.GracePeriod)
	})
}

func TestDocumentIsRebuiltAfterRebuildAfterAlthoughLeadersChange(t *testing.T) {
	t.Parallel()
	const rebuildDelay = 5 * time.Minute
	runScript(t, repairShape, func(c *cluster) {
		c.orderRebuildDelay(rebuildDelay)
		c.freezeFullStripes()
		faultTarget, start := c.getHolder(c.objects[0]), c.GetNow()
		faultTarget.process.Pause()
		for c.getHolder(c.objects[0]) == faultTarget {
			c.assertTrue(c.GetNow()-start < 2*rebuildDelay, "the document is not rebuilt")
			c.getLeader().restartPeer()
			c.RunUntil(time.Minute, func() bool { return c.getHolder(c.objects[0]) != faultTarget })
		}
		c.assertTrue(c.GetNow()-start >= rebuildDelay, "the document was rebuilt after %s, expected at least %s", c.GetNow()-start, rebuildDelay)
		c.waitForFullProtection(6)
		faultTarget.process.Resume()
		c.setRotationPaused(false)
		c.checkConvergence()
	})
}

func TestObjectsOfARevokedHolderAreRebuiltAtOnce(t *testing.T) {
	t.Parallel()
	size := repairShape
	size.peerCount, size.objectCount = 40, 8
	runScript(t, size, func(c *cluster) {
		c.freezeFullStripes()
		for _, findTarget := range []func() *host{c.findParityHolder, func() *host { return c.getHolder(c.objects[0]) }} {
			faultTarget := findTarget()
			faultTarget.destroyHost()
			c.issueOrder(protocol.Order{Kind: protocol.OrderRevoke, Peers: []protocol.PeerID{faultTarget.record.ID}})
			c.waitForFullProtection(4)
		}
		c.assertAllDocumentsAreRead()
	})
}
