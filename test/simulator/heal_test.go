package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
	"custody/test/simulator/simnet"
	"custody/test/testassert"
)

// cutOffHolderCount is enough for a mass failure, whereas fewer than half as many marks may precede its detection.
const cutOffHolderCount = 12

// splitOffHolders cuts off cutOffHolderCount holders. report names them to the leader, as a reader does.
func (c *cluster) splitOffHolders() (report, removeCut func()) {
	c.freezeFullStripes()
	c.RunFor(30 * time.Second) // The leader reviews its holders.
	c.passMessages()
	c.suppressAbsenceReports()
	holders := c.listHosts(func(h *host) bool {
		return c.hasRecordOf(h, protocol.KindDocument) || c.hasRecordOf(h, protocol.KindParity)
	})
	minority, message := holders[:cutOffHolderCount], &protocol.ReportSources{}
	for _, h := range minority {
		message.FailedHolders = append(message.FailedHolders, h.record.ID)
	}
	return func() {
		_, err := requestGroup[*protocol.Done](c, c.clients[0], message)
		c.assertNoError(err)
	}, c.isolateHosts(minority...)
}

func (c *cluster) countMarks() int { return len(c.getStripeTable().ListMissingHolders()) }

var longEpochRepairShape = shape{Parity: true, peerCount: 40, groupCount: 1, witnessCount: 5, objectCount: 64, clientCount: 1, epoch: 10 * time.Minute}

func TestShortSplitMarksFewHolders(t *testing.T) {
	t.Parallel()
	runScript(t, longEpochRepairShape, func(c *cluster) {
		report, removeCut := c.splitOffHolders()
		assertFewMarks := func(duration time.Duration) {
			c.assertTrue(!c.RunUntil(duration, func() bool { return c.countMarks() >= cutOffHolderCount/2 }), "%d holders are marked", c.countMarks())
		}
		for range 7 {
			report()
			assertFewMarks(10 * time.Second)
		}
		removeCut()
		assertFewMarks(3 * time.Minute)
	})
}

func TestMarksOfALongSplitEndSoonAfterItsHeal(t *testing.T) {
	t.Parallel()
	runScript(t, longEpochRepairShape, func(c *cluster) {
		report, removeCut := c.splitOffHolders()
		report()
		c.waitForCondition(4*time.Minute, "the holders are marked", func() bool { return c.countMarks() == cutOffHolderCount })
		c.RunFor(30 * time.Second)
		removeCut()
		c.waitForCondition(3*time.Minute, "no holder is marked", func() bool { return c.countMarks() == 0 })
	})
}

func TestReadsDialNoWitnessWhileEveryReplyIsLate(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		c.Conditions.MaxLatency = time.Millisecond
		c.RunFor(time.Minute)
		holder := c.getHolder(c.objects[0])
		leader, followers := c.getRoles()
		replyDelay, followerRequestCount := 400*time.Millisecond, 0
		c.Intercept = func(from, to protocol.PeerID, envelope protocol.Envelope, deliver func()) bool {
			if request, isRequest := envelope.Body.Message.(*protocol.GroupRequest); isRequest && from == holder.record.ID && to != leader.record.ID {
				if read, isRead := request.Body.Message.(*protocol.ReadReplica); isRead && len(read.Objects) > 0 {
					followerRequestCount++
				}
			}
			isDelayed := envelope.IsReply && to == holder.record.ID
			if isDelayed {
				c.Schedule(replyDelay, deliver)
			}
			return isDelayed
		}
		// The second read meets the onset of an overload, which the typical latency does not show yet.
		for _, replyDelay = range []time.Duration{replyDelay, 600 * time.Millisecond, 1000 * time.Millisecond} {
			for _, follower := range followers {
				holder.process.CloseConnection(follower.process)
			}
			var reply readReply
			holder.process.Run(func() { holder.serveRead(c.objects[0], func(actual readReply) { reply = actual }) })
			c.assertTrue(c.RunUntil(5*time.Second, func() bool { return reply.header != nil }), "the reply after 5s is %+v, expected the copy", reply)
			c.assertTrue(followerRequestCount == 0, "replies that are %s late caused %d requests to followers, expected 0", replyDelay, followerRequestCount)
		}
		c.Intercept = nil
	})
}

func TestStormReleasesWitnessesAtOnceAndSpreadsTheirSuccessors(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	size := shape{peerCount: 24, groupCount: 300, witnessCount: 7, objectCount: 1, clientCount: 1, epoch: 10 * time.Minute}
	result := runScenario(*firstSeed, getTraceOutput(), func(*simnet.World) shape { return size }, func(c *cluster) {
		c.RunFor(10 * time.Second)
		alerted := c.hosts[0]
		seats := slices.DeleteFunc(c.archive.ListGroupIDs(), func(group protocol.GroupID) bool { return !c.isWitness(alerted, group) })
		countShortGroups := func() int {
			return len(slices.DeleteFunc(slices.Clone(seats), func(group protocol.GroupID) bool {
				return len(c.listHosts(func(h *host) bool { return h != alerted && c.isWitness(h, group) })) >= size.witnessCount
			}))
		}
		c.issueOrder(protocol.Order{Kind: protocol.OrderAlert, Peers: []protocol.PeerID{alerted.record.ID}})
		c.waitForCondition(8*time.Second, "the alerted peer has no seat", func() bool {
			return !slices.ContainsFunc(seats, func(group protocol.GroupID) bool { return c.isWitness(alerted, group) })
		})
		c.assertTrue(countShortGroups() > len(seats)/4, "%d of %d groups await a successor, expected over a quarter", countShortGroups(), len(seats))
		c.waitForCondition(30*time.Second, "every group has a successor", func() bool { return countShortGroups() == 0 })
	})
	testassert.RequireNoError(t, result.Err)
}

// A heal delivers the offers of the whole split at once. Their senders have given up, so each keeps its reservation until that expires.
func TestAbandonedOffersDelayNoWrite(t *testing.T) {
	t.Parallel()
	runScript(t, repairShape, func(c *cluster) {
		c.freezeFullStripes()
		sender, refusedCount := c.getLeader(), 0
		receivers := c.drawHolders(c.peerCount - c.witnessCount)
		for _, receiver := range receivers {
			sender.process.Run(func() {
				for range 50 {
					offer := &protocol.Offer{Purpose: protocol.PurposeRotation, ObjectCount: 1, ByteCount: smallObjectSize}
					reactor.Call(sender.process.Reactor, receiver.record.ID, offer, time.Second, func(_ *protocol.LoadReport, err error) {
						if protocol.GetCode(err) == protocol.CodeOverloaded {
							refusedCount++
						}
					})
				}
			})
		}
		c.RunFor(time.Second)
		c.assertTrue(refusedCount >= len(receivers), "%d offers were refused, expected that all %d receivers are busy", refusedCount, len(receivers))
		startedAt := c.GetNow()
		c.assertResult(c.storeFirstObject(), resultOK)
		c.waitForCondition(3*time.Second, "the new version is protected and its parity is dispersed", func() bool {
			return c.getStripeTable().HasEstablishedStripe(c.oracle.groups[0].ledger.GetRecords().FindObject(c.objects[0]))
		})
		c.assertTrue(c.GetNow()-startedAt < 5*time.Second, "the write took %s, expected less than the lifetime of a reservation", c.GetNow()-startedAt)
	})
}

// A holder that was only cut off sends nothing until its next handoff, and the pings of a marked one are minutes apart.
func TestRefusedWriteEndsTheMarksOfAHealedSplit(t *testing.T) {
	t.Parallel()
	runScript(t, longEpochRepairShape, func(c *cluster) {
		c.freezeFullStripes()
		c.RunFor(30 * time.Second) // The leader reviews its holders.
		c.suppressAbsenceReports()
		stripe := c.getStripeTable().FindStripe(c.getStripeTable().ListLayouts(c.objects[0])[0].ID)
		minority, report := c.listShardHolders(stripe)[:cutOffHolderCount], &protocol.ReportSources{}
		for _, h := range minority {
			report.FailedHolders = append(report.FailedHolders, h.record.ID)
		}
		removeCut := c.isolateHosts(minority...)
		_, err := requestGroup[*protocol.Done](c, c.clients[0], report)
		c.assertNoError(err)
		c.waitForCondition(4*time.Minute, "the stripe cannot decode", func() bool { return !stripe.IsDecodable() })
		c.RunFor(3 * time.Minute)
		c.assertResult(c.deleteFirstObject(), resultRefused)
		removeCut()
		c.assertResult(c.deleteFirstObject(), resultOK)
	})
}
