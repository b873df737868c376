package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"custody/internal/core/ledger/stripes"
	"custody/internal/core/recovery"
	"custody/internal/protocol"
	"custody/test/simulator/simnet"
	"custody/test/testassert"
)

func (c *cluster) runRecovery(options recovery.Options) recovery.Result {
	options.AcceptsLoss = true
	return c.startRecovery(c.findRunningHost(), options).requireThrough(recovery.StepReport).getResult()
}

func (c *cluster) countDocumentsOn(holders ...*host) (count int64) {
	for _, id := range c.objects {
		if slices.Contains(holders, c.getHolder(id)) {
			count++
		}
	}
	return count
}

// spreadFullStripes leaves the documents on many holders, where they stay.
func (c *cluster) spreadFullStripes() {
	c.loadFullStripes(smallObjectSize)
	c.RunFor(2 * c.epoch)
	c.setRotationPaused(true)
	c.RunFor(5 * time.Second)
	c.waitForFullProtection(1)
}

func TestRecoveryRebuildsTheDocumentsOfLostHoldersOnlyWithConsent(t *testing.T) {
	t.Parallel()
	runScript(t, repairShape, func(c *cluster) {
		c.spreadFullStripes()
		holders := []*host{c.getHolder(c.objects[0]), c.getHolder(c.objects[8])}
		lostCount := c.countDocumentsOn(holders...)
		c.destroyWitnesses(c.listWitnesses()[0])
		for _, h := range slices.Compact(holders) {
			h.destroyHost()
		}
		result := c.runRecovery(recovery.Options{})
		foundCount := len(c.objects) - int(lostCount)
		c.assertTrue(result.IsFinished && result.DecodableCount == lostCount && result.UnrecoveredCount == lostCount && result.NamelessCount == 0 &&
			max(result.FoundObjectCount, result.AdoptedCount) <= foundCount && len(result.KeptRecords) == 0,
			"the result is %+v, expected that %d documents await consent", result, lostCount)
		c.RunFor(10 * c.epoch)
		c.assertResult(c.readFirstObject(), resultRefused)
		c.assertTrue(c.getCommittedParityStatus().RebuiltCount == 0, "a document was rebuilt without consent")

		result = c.runRecovery(recovery.Options{AcceptsDecoded: true})
		c.assertTrue(result.DecodedCount == lostCount && result.DecodableCount+result.UnrecoveredCount == 0, "the result is %+v, expected %d decoded documents", result, lostCount)
		c.assertAllDocumentsAreRead()
		c.setRotationPaused(false)
		c.waitForFullProtection(20)
		c.checkConvergence()
	})
}

func TestRecoveryDecodesNoDocumentThatItsLostEntriesHaveDeleted(t *testing.T) {
	t.Parallel()
	runScript(t, repairShape, func(c *cluster) {
		c.spreadFullStripes()
		_, followers := c.getRoles()
		deleted, removeCut := c.oracle.objects[c.objects[0]].record.Label, c.isolateHosts(followers[0])
		c.assertResult(c.deleteFirstObject(), resultOK)
		c.RunFor(2 * time.Second)
		c.destroyWitnesses(followers[0])
		removeCut()
		result := c.runRecovery(recovery.Options{})
		c.assertTrue(result.DecodableCount == 1, "the result is %+v, expected that the deleted document awaits consent", result)
		c.RunFor(10 * c.epoch)
		c.assertResult(c.readFirstObject(), resultRefused)
		c.assertTrue(len(c.listIntactCopies(deleted)) == 0, "the deleted document has a copy again")
	})
}

func TestParityWaitsForTheOnlySurvivorThatKnowsItsStripes(t *testing.T) {
	t.Parallel()
	runScript(t, repairShape, func(c *cluster) {
		c.orderParity(false)
		c.storeInBatches(smallObjectSize)
		c.RunFor(2 * c.epoch)
		c.setRotationPaused(true)
		c.RunFor(5 * time.Second)
		_, followers := c.getRoles()
		stale, fresher := followers[0], followers[1]
		removeCut := c.isolateHosts(stale)
		c.orderParity(true)
		c.waitForFullProtection(2)
		c.RunFor(2 * time.Second)
		c.assertTrue(c.isWitness(stale, 0) && stale.node.Witness.GetLedger(0).GetStripes().GetStripeCount() == 0, "witness %s was replaced, or knows a stripe", stale)
		encoded := c.getCommittedParityStatus()
		fresher.crashPeer(false)
		c.destroyWitnesses(stale, fresher)
		c.getHolder(c.objects[0]).destroyHost()
		removeCut()
		c.startRecovery(stale, recovery.Options{AcceptsStale: true}).requireThrough(recovery.StepBootstrap)
		c.assertTrue(!c.runRecovery(recovery.Options{}).IsOpen, "the group has opened without its awaited witness")
		c.RunFor(10 * time.Minute)
		fresher.startPeer()
		c.waitUntilOpen()
		c.runRecovery(recovery.Options{})
		c.RunFor(time.Minute)
		result := c.runRecovery(recovery.Options{AcceptsDecoded: true})
		c.assertTrue(result.DecodedCount > 0 && result.UnrecoveredCount == 0, "the result is %+v, expected that the parity of %+v decodes every lost document", result, encoded)
		c.assertAllDocumentsAreRead()
	})
}

func TestParityThatRestoredWitnessesHaveLostDisputesNothing(t *testing.T) {
	t.Parallel()
	size := repairShape
	size.lacksMonitors = true
	for _, entryCount := range []int{0, 200} {
		runScript(t, size, func(c *cluster) {
			c.orderParity(false)
			c.setRotationPaused(true)
			c.storeInBatches(smallObjectSize)
			c.RunFor(5 * time.Minute)
			backups := c.backUpWitnesses()
			c.orderParity(true)
			c.waitForFullProtection(3)
			c.restoreAfterPowerFailure(backups, entryCount)
			c.RunFor(20 * time.Minute)
			status, err := requestGroup[*protocol.GroupStatus](c, c.clients[0], &protocol.GetGroupStatus{})
			c.assertNoError(err)
			rowCount := 0
			for _, h := range c.hosts {
				rowCount += len(slices.DeleteFunc(h.disk.listCopyKeys(), func(key copyKey) bool { return !key.object.IsParity() }))
			}
			c.assertTrue(len(status.DisputeHolders) == 0 && status.Parity.UnprotectedCount == 0 && status.Parity.ObjectCount == int64(rowCount),
				"the status is %+v and the disks have %d rows, expected no dispute, and only the rows of new stripes", status, rowCount)
		})
	}
}

func TestRecoveryWithParitySeeds(t *testing.T) {
	t.Parallel()
	drawParityShape := func(world *simnet.World) shape {
		size := drawRecoveryShape(world)
		size.Parity = true
		return size
	}
	runEveryFifthSeed(t, drawParityShape, runRecoveryScenario)
}

// closeGroupBesideASleeper recovers the group while a holder sleeps, and returns that holder.
func (c *cluster) closeGroupBesideASleeper(hasSurvivor bool) (sleeper *host) {
	c.freezeFullStripes()
	sleeper = c.getHolder(c.objects[0])
	sleeper.crashPeer(false)
	if leader, _ := c.getRoles(); hasSurvivor {
		c.destroyWitnesses(leader)
	} else {
		c.destroyWitnesses()
	}
	c.assertTrue(!c.runRecovery(recovery.Options{}).IsOpen, "the group has opened beside the sleeper %s", sleeper)
	return sleeper
}

func TestPeersInDangerEmptyTheirDisksWhileTheGroupIsClosed(t *testing.T) {
	t.Parallel()
	for name, hasSurvivor := range map[string]bool{"survivor": true, "no survivor": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScript(t, raidShape, func(c *cluster) {
				c.closeGroupBesideASleeper(hasSurvivor)
				alerted := c.listHosts(func(h *host) bool {
					return h.isRunning() && !c.isWitness(h, 0) && countKind(protocol.KindParity, h) > 0
				})[:2]
				for _, h := range alerted {
					h.setState(protocol.PeerDanger)
				}
				c.waitForCondition(time.Minute, "the disks are empty", func() bool { return len(alerted[0].disk.copies)+len(alerted[1].disk.copies) == 0 })
			})
		})
	}
}

func TestClosedGroupProtectsTheDocumentsThatItHasAdopted(t *testing.T) {
	t.Parallel()
	runScript(t, raidShape, func(c *cluster) {
		sleeper := c.closeGroupBesideASleeper(false)
		c.RunFor(5 * time.Minute)
		index := slices.IndexFunc(c.objects, func(id protocol.ObjectID) bool { return c.oracle.groups[0].ledger.GetRecords().FindObject(id) != nil })
		c.getHolder(c.objects[index]).destroyHost()
		sleeper.startPeer()
		c.waitUntilOpen()
		c.runRecovery(recovery.Options{})
		c.assertAllDocumentsAreRead()
	})
}

func TestClosedGroupReplacesTheStripesOfALostEncoder(t *testing.T) {
	t.Parallel()
	runScript(t, raidShape, func(c *cluster) {
		c.freezeFullStripes()
		c.getHolder(c.objects[0]).crashPeer(false)
		c.destroyWitnesses()
		c.assertTrue(!c.runRecovery(recovery.Options{}).IsOpen, "the group has opened beside a sleeper")
		isOnEncoder := func(stripe *stripes.Stripe) bool { return stripe.IsEncoded && stripe.EncoderRows == stripe.Rows }
		c.waitForCondition(5*time.Minute, "a stripe is encoded", func() bool { return slices.ContainsFunc(c.listStripes(), isOnEncoder) })
		stripe, table := c.listStripes()[slices.IndexFunc(c.listStripes(), isOnEncoder)], c.getStripeTable()
		var shards []protocol.ObjectID
		for shard := range table.IterateShards(stripe) {
			shards = append(shards, shard.Label.Object)
		}
		encoder := c.getHolder(shards[len(shards)-1])
		members := slices.DeleteFunc(shards, func(id protocol.ObjectID) bool { return id.IsParity() || c.getHolder(id) == encoder })
		encoder.destroyHost()
		c.RunFor(10 * time.Minute)
		c.assertTrue(len(members) > 0, "the encoder held every member")
		c.assertSurvivesAnyDisk(members...)
	})
}

func TestClosedGroupRepairsTheStripesOfItsSurvivor(t *testing.T) {
	t.Parallel()
	runScript(t, raidShape, func(c *cluster) {
		sleeper := c.closeGroupBesideASleeper(true)
		for range protocol.SpareShardCount + 1 {
			shards := c.getStripeTable().ListLayouts(c.objects[0])[0].Shards
			index := slices.IndexFunc(shards, func(shard protocol.ShardLocation) bool {
				return shard.Label.Object.IsParity() && c.hostsByID[shard.Holder].isRunning()
			})
			c.assertTrue(index >= 0, "the stripe has no row left")
			lost := c.hostsByID[shards[index].Holder]
			lost.destroyHost()
			c.issueOrder(protocol.Order{Kind: protocol.OrderRevoke, Peers: []protocol.PeerID{lost.record.ID}})
			c.RunFor(2 * time.Minute)
		}
		c.assertTrue(c.oracle.groups[0].ledger.GetRecovery().IsClosed(), "the group has opened beside the sleeper")
		sleeper.startPeer()
		c.assertSurvivesAnyDisk(c.objects...)
		c.waitUntilOpen()
		c.assertAllDocumentsAreRead()
	})
}

func TestClosedGroupReplacesAStripeThatHasLostItsRows(t *testing.T) {
	t.Parallel()
	runScript(t, raidShape, func(c *cluster) {
		sleeper := c.closeGroupBesideASleeper(true)
		members := slices.DeleteFunc(c.listOtherMembers(), func(id protocol.ObjectID) bool { return c.getHolder(id) == sleeper })
		for _, row := range c.listRows() {
			if h := c.hostsByID[row.Holder]; h.isRunning() && !c.isWitness(h, 0) {
				h.destroyHost()
				c.issueOrder(protocol.Order{Kind: protocol.OrderRevoke, Peers: []protocol.PeerID{row.Holder}})
			}
		}
		members = slices.DeleteFunc(members, func(id protocol.ObjectID) bool { return !c.getHolder(id).isRunning() })
		c.RunFor(10 * time.Minute)
		c.assertTrue(len(members) > 0 && c.oracle.groups[0].ledger.GetRecovery().IsClosed(), "%d members remain, expected some in a closed group", len(members))
		c.assertSurvivesAnyDisk(members...)
	})
}

// The survivor has missed the fills of a bulk delete, so only their holders' labels can bring them back.
func TestSleepersThatWakeInDangerKeepTheRowsThatTheSurvivorHasMissed(t *testing.T) {
	t.Parallel()
	runScript(t, raidShape, func(c *cluster) {
		c.freezeFullStripes()
		_, followers := c.getRoles()
		survivor := followers[0]
		survivor.crashPeer(false)
		known := c.listRows()
		c.deleteObjects(c.listOtherMembers()...)
		fills := slices.DeleteFunc(c.listRows(), func(row protocol.ShardLocation) bool {
			return row.Label.IsOnEncoder() || slices.ContainsFunc(known, func(old protocol.ShardLocation) bool { return old.Label.Object == row.Label.Object })
		})
		c.assertTrue(len(fills) > 0, "the deletes have needed no fill")
		woken, sleeper := c.hostsByID[fills[0].Holder], c.findRunningHost(append(c.listWitnesses(), c.hostsByID[fills[0].Holder])...)
		woken.crashPeer(false)
		sleeper.crashPeer(false)
		c.destroyWitnesses(survivor)
		survivor.startPeer()
		c.assertTrue(!c.runRecovery(recovery.Options{}).IsOpen, "the group has opened beside a sleeper")
		woken.startPeer()
		woken.setState(protocol.PeerDanger)
		c.waitForCondition(2*time.Minute, "the disk is empty", func() bool { return len(woken.disk.copies) == 0 })
		c.assertTrue(c.oracle.groups[0].ledger.GetRecords().FindObject(fills[0].Label.Object) != nil, "the row %s is lost", fills[0].Label.Object)
	})
}

// Only the ledger of that witness can show which stripes those rows belong to.
func TestKnownIssueAwaitedWitnessKeepsParityOnPeersInDanger(t *testing.T) {
	t.Parallel()
	var violation error
	runOneSeed(t, raidShape, func(c *cluster) {
		c.freezeFullStripes()
		sleeper := c.listWitnesses()[0]
		sleeper.crashPeer(false)
		c.destroyWitnesses(sleeper)
		c.assertTrue(!c.runRecovery(recovery.Options{}).IsOpen, "the group has opened without its awaited witness")
		alerted := c.listHosts(func(h *host) bool {
			return h.isRunning() && !c.isWitness(h, 0) && countKind(protocol.KindParity, h) > 0
		})[0]
		alerted.setState(protocol.PeerDanger)
		c.RunFor(2 * time.Minute)
		if count := countKind(protocol.KindParity, alerted); count > 0 {
			violation = fmt.Errorf("peer %s keeps %d parity objects", alerted, count)
		}
	})
	testassert.ExpectKnownIssue(t, violation)
}
