package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/core/recovery"
	"custody/internal/core/routing"
	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

// recoverAfterLaterStore recovers a restored group that has lost the store of the first object, and prepared a store with a higher version.
func (c *cluster) recoverAfterLaterStore() {
	c.setRotationPaused(true)
	c.assertResult(c.readFirstObject(), resultNotFound)
	backups := c.backUpWitnesses()
	c.assertResult(c.storeFirstObject(), resultOK)
	stored := c.listOracleRecords()
	c.restoreBesideRunningPeers(backups, func() { c.prepareLaterStore(stored[0]) })
	c.requirePlan().requireFinish()
	c.assertCopiesExist(stored)
}

// prepareLaterStore prepares a store with a higher version than lost, while the holder of lost is isolated.
func (c *cluster) prepareLaterStore(lost protocol.Record) {
	for range 20 {
		c.proposeEntry(c.getLeader())
	}
	c.cuts = nil
	c.isolateHosts(c.hostsByID[lost.GetHolder()])
	c.prepareOtherStore()
}

func (c *cluster) prepareOtherStore() {
	command := &protocol.PrepareStore{
		Token: protocol.WriteToken{Request: protocol.RequestID{1}}, Items: []protocol.StoreItem{{Object: protocol.ObjectID{15: 0xff}, Name: []byte("name"), Size: 1}},
	}
	process, leader := c.clients[0].process, c.getLeader().record.ID
	process.Run(func() {
		process.Reactor.Notify(leader, &protocol.GroupRequest{Body: protocol.Operation{Message: command}})
	})
	c.RunFor(10 * time.Second)
}

func TestSurvivorOfARestoredGroupThatHasContinuedWipesNoForeignCopy(t *testing.T) {
	t.Parallel()
	runScript(t, restoreShape, func(c *cluster) {
		backups, stored := c.storeAfterBackup()
		holder := c.hostsByID[stored[0].GetHolder()]
		holder.cutPower()
		c.restoreBesideRunningPeers(backups, func() {})
		c.RunFor(11 * time.Minute)
		for range 20 {
			c.proposeEntry(c.getLeader())
		}
		c.prepareOtherStore()
		holder.startPeer()
		c.RunFor(time.Minute)
		c.destroyWitnesses(c.getLeader())
		c.requirePlan().requireFinish()
		c.RunFor(time.Minute)
		c.assertCopiesExist(stored)
	})
}

func (c *cluster) isListingIncomplete() bool {
	return c.getLeader().node.Witness.GetLedger(0).ListRecords(&protocol.ListRecords{}).Incomplete
}

func TestNameWithAKeptCopyIsNotFoundAfterADelete(t *testing.T) {
	t.Parallel()
	for _, storesFirst := range []bool{false, true} {
		runScript(t, restoreShape, func(c *cluster) {
			if c.recoverAfterLaterStore(); storesFirst {
				c.assertResult(c.storeFirstObject(), resultOK)
			}
			c.assertResult(c.deleteFirstObject(), resultOK)
			c.assertResult(c.readFirstObject(), resultNotFound)
			c.assertTrue(!c.isListingIncomplete(), "the listing is incomplete after the delete")
			c.assertTrue(len(c.getLeader().node.Witness.GetLedger(0).GetRecovery().ListQuarantinedRecords()) == 1, "the delete has discarded the kept copy")
		})
	}
}

func TestLostStoreThatARecoveryOnlyKeepsIsRefusedUntilItsDiscard(t *testing.T) {
	t.Parallel()
	runScript(t, restoreShape, func(c *cluster) {
		c.recoverAfterLaterStore()
		c.assertResult(c.readFirstObject(), resultRefused)
		kept := c.getLeader().node.Witness.GetLedger(0).GetRecovery().ListQuarantinedRecords()
		c.assertTrue(len(kept) == 1, "the group keeps %d versions, expected 1", len(kept))
		administrator := c.startClient(protocol.RoleAdministrator)
		administrator.process.Run(func() {
			command := &protocol.DiscardVersions{Versions: []protocol.CopyRef{kept[0].Label.GetRef()}}
			routing.Call(administrator.router, 0, command, operationTimeout, func(_ *protocol.Outcome, err error) { c.assertNoError(err) })
		})
		c.waitForCondition(time.Minute, "the object is not found", func() bool {
			_, err := c.getLeader().node.Witness.GetLedger(0).GetRecord(c.objects[0])
			return err != nil && err.Code == protocol.CodeNotFound
		})
	})
}

func TestLostStoreThatARecoveryOnlyKeepsFailsListingsAndConditionalStores(t *testing.T) {
	t.Parallel()
	runScript(t, restoreShape, func(c *cluster) {
		c.recoverAfterLaterStore()
		c.assertTrue(c.isListingIncomplete(), "a complete listing omits an acknowledged store whose copy the recovery has found")
		for index, role := range []protocol.Role{protocol.RoleWriter, protocol.RoleDepositor} {
			command := &protocol.PrepareStore{
				Token: protocol.WriteToken{Request: protocol.RequestID{2, byte(index)}, Since: c.getLeader().node.Witness.GetLedger(0).GetApplied()},
				Items: []protocol.StoreItem{{Object: c.objects[0], Name: []byte("kept")}, {Object: protocol.ObjectID{15: 0xfe}, Name: []byte("unused")}},
			}
			if role == protocol.RoleWriter {
				command.Items[0].Precondition.Condition, command.Items[1].Precondition.Condition = protocol.ConditionVersion, protocol.ConditionVersion
			}
			var codes []protocol.Code
			caller := c.startClient(role)
			caller.process.Run(func() {
				routing.Call(caller.router, 0, command, operationTimeout, func(prepared *protocol.Prepared, err error) {
					c.assertNoError(err)
					codes = prepared.Codes
				})
			})
			c.waitForCondition(time.Minute, "the store is answered", func() bool { return codes != nil })
			c.assertTrue(slices.Equal(codes, []protocol.Code{protocol.CodeUnrecovered, protocol.CodeOK}), "a %s gets %v, expected a refusal of only the first item", role, codes)
		}
		c.assertResult(c.storeFirstObject(), resultOK)
		c.assertTrue(!c.isListingIncomplete(), "the listing is incomplete after a new store")
	})
}

func TestVersionBeforeALostOverwriteIsRefusedWhileThatIsKept(t *testing.T) {
	t.Parallel()
	runScript(t, restoreShape, func(c *cluster) {
		c.setRotationPaused(true)
		c.assertResult(c.storeFirstObject(), resultOK)
		replaced := c.listOracleRecords()[0]
		backups, formerHolder := c.backUpWitnesses(), c.hostsByID[replaced.GetHolder()]
		formerHolder.cutPower()
		c.assertResult(c.storeFirstObject(), resultOK)
		stored := c.listOracleRecords()
		c.restoreBesideRunningPeers(backups, func() { c.prepareLaterStore(stored[0]) })
		formerHolder.startPeer()
		c.RunFor(time.Minute)
		c.requirePlan().requireFinish()
		c.assertResult(c.readFirstObject(), resultRefused)
		c.assertTrue(c.isListingIncomplete(), "a complete listing has the version that an acknowledged store has replaced")
		for omitsDetails, expected := range map[bool]protocol.Code{false: protocol.CodeUnrecovered, true: protocol.CodeOK} {
			listed := c.getLeader().node.Witness.GetLedger(0).ListRecords(&protocol.ListRecords{OmitDetails: omitsDetails}).Records[0]
			c.assertTrue(listed.Damage == expected, "with OmitDetails %t, the listed damage is %s, expected %s", omitsDetails, listed.Damage, expected)
		}

		var outcome *protocol.Outcome
		command := &protocol.Delete{
			Token:  protocol.WriteToken{Request: protocol.RequestID{2}, Since: c.getLeader().node.Witness.GetLedger(0).GetApplied()},
			Object: c.objects[0], Precondition: protocol.Precondition{Condition: protocol.ConditionVersion, Version: replaced.Label.Version},
		}
		writer := c.startClient(protocol.RoleWriter)
		writer.process.Run(func() {
			routing.Call(writer.router, 0, command, operationTimeout, func(reply *protocol.Outcome, err error) {
				c.assertNoError(err)
				outcome = reply
			})
		})
		c.waitForCondition(time.Minute, "the delete is answered", func() bool { return outcome != nil })
		c.assertTrue(outcome.Codes[0] == protocol.CodeUnrecovered, "a delete of the replaced version gets %s, expected a refusal", outcome.Codes[0])
		c.assertCopiesExist(stored)
		c.assertResult(c.storeFirstObject(), resultOK)
		c.assertResult(c.readFirstObject(), resultOK)
		c.assertTrue(!c.isListingIncomplete(), "the listing is incomplete after a new store")
	})
}

// TestEqualVersionSeeds gives other peers further contents of each recorded version, as other histories would.
// Each of those peers is present during the recovery, returns after a rotation, or is revoked and salvaged.
func TestEqualVersionSeeds(t *testing.T) {
	t.Parallel()
	runEveryFifthSeed(t, func(world *simnet.World) shape {
		size := threeVoterShape
		size.peerCount, size.objectCount = 16, 1+world.Random.IntN(4)
		return size
	}, runEqualVersionScenario)
}

// addSecondContents writes another content of each of records to the disk of h, which it stops.
func (c *cluster) addSecondContents(h *host, records []protocol.Record) (added []protocol.Record) {
	h.crashPeer(false)
	for _, record := range records {
		record.Label.Digest = value(1<<20 + c.Random.IntN(1<<30)).getDigest()
		h.disk.copies[getCopyKey(record.Label.GetRef())], added = storedCopy{label: record.Label}, append(added, record)
	}
	return added
}

func runEqualVersionScenario(c *cluster) {
	c.setRotationPaused(true)
	c.loadObjects(smallObjectSize)
	c.RunFor(5 * time.Second)
	recorded, survivors := c.listOracleRecords(), c.listWitnesses()[:c.Random.IntN(2)]
	stored := slices.Clone(recorded)
	c.oracle.hasForked = true
	c.destroyWitnesses(survivors...)
	var late, revoked []*host
	for _, h := range c.listHosts(func(h *host) bool { return !c.isWitness(h, 0) && len(h.disk.copies) == 0 })[:1+c.Random.IntN(3)] {
		switch stored = append(stored, c.addSecondContents(h, recorded)...); {
		case c.DrawChance(0.4):
			late = append(late, h)
		case c.DrawChance(0.5):
			revoked = append(revoked, h)
			c.issueOrder(protocol.Order{Kind: protocol.OrderRevoke, Peers: []protocol.PeerID{h.record.ID}})
		default:
			h.startPeer()
		}
	}
	for _, h := range revoked { // The loop may have stopped the only peer that has its order.
		if !slices.ContainsFunc(c.listRunningHosts(), func(other *host) bool { return other.table.Orders.IsRevoked(h.record.ID) }) {
			c.issueOrder(protocol.Order{Kind: protocol.OrderRevoke, Peers: []protocol.PeerID{h.record.ID}})
		}
	}
	c.RunFor(10 * time.Second)
	contact := c.findRunningHost()
	runRecovery := func(options recovery.Options) {
		for deadline := c.GetNow() + recoveryTimeout; !c.startRecovery(contact, options).runThrough(recovery.StepFinish); c.RunFor(time.Second) {
			c.assertTrue(c.GetNow() < deadline, "no run has succeeded after %s", recoveryTimeout)
		}
	}
	runRecovery(recovery.Options{AcceptsStale: true, AcceptsLoss: c.DrawChance(0.5)})
	c.setRotationPaused(false)
	c.RunFor(c.DrawDuration(10*time.Second, 40*time.Second))
	for _, h := range slices.Concat(late, revoked) {
		h.startPeer()
	}
	c.RunFor(20 * time.Second)
	for _, h := range revoked {
		contact.saveOrder(c.signOrder(protocol.Order{Kind: protocol.OrderSalvage, Peers: []protocol.PeerID{h.record.ID, contact.record.ID}}))
	}
	for range 10 {
		c.RunFor(c.DrawDuration(time.Second, 10*time.Second))
		running := c.listRunningHosts()
		running[c.Random.IntN(len(running))].restartPeer()
	}
	c.RunFor(time.Minute)
	runRecovery(recovery.Options{AcceptsLoss: true})
	contact.saveOrder(c.signOrder(protocol.Order{Kind: protocol.OrderSettings, Epoch: c.epoch, RotationPaused: true}))
	c.RunFor(4 * time.Minute)
	c.assertCopiesExist(stored)
	copyCount := 0
	for _, h := range c.hosts {
		copyCount += len(h.disk.copies)
		c.assertTrue(len(h.disk.copies) == 0 || !slices.Contains(revoked, h), "peer %s is not salvaged", h)
	}
	keptCount := len(c.getLeader().node.Witness.GetLedger(0).GetRecovery().ListQuarantinedRecords())
	c.assertTrue(copyCount == len(stored) && keptCount == len(stored)-len(recorded),
		"%d contents of %d objects have %d copies, of which %d are kept", len(stored), len(recorded), copyCount, keptCount)
}
