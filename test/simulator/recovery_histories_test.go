package simulator

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"custody/internal/core/recovery"
	"custody/internal/core/routing"
	"custody/internal/protocol"
	"custody/test/testassert"
)

func (c *cluster) assertLostStoreIsKept(stored []protocol.Record) {
	c.RunFor(time.Minute)
	c.assertCopiesExist(stored)
	c.startRecovery(c.findRunningHost(), recovery.Options{AcceptsLoss: true}).runThrough(recovery.StepReport)
	c.RunFor(time.Minute)
	c.assertCopiesExist(stored)
	c.assertResult(c.readFirstObject(), resultRefused)
}

func TestSingleSurvivorOfAStoppedGroupWipesNoForeignCopy(t *testing.T) {
	t.Parallel()
	for _, hasTimelineID := range []bool{true, false} {
		runScript(t, restoreShape, func(c *cluster) {
			backups, stored := c.storeAfterBackup()
			holder := c.hostsByID[stored[0].GetHolder()]
			c.restoreBesideRunningPeers(backups, func() { c.prepareLaterStore(stored[0]) })
			c.assertResult(c.readFirstObject(), resultRefused)
			if c.destroyWitnesses(backups[0].host); !hasTimelineID {
				c.clearLabelHistories()
				holder.restartPeer()
			}
			c.requirePlan().requireFinish()
			c.assertLostStoreIsKept(stored)
		})
	}
}

func TestHolderThatAsksOnlyTheRebuiltGroupKeepsItsForeignCopy(t *testing.T) {
	t.Parallel()
	for _, isListedFirst := range []bool{true, false} {
		runScript(t, restoreShape, func(c *cluster) {
			backups, stored := c.storeAfterBackup()
			holder := c.hostsByID[stored[0].GetHolder()]
			holder.cutPower()
			c.restoreBesideRunningPeers(backups, func() { c.prepareLaterStore(stored[0]) })
			c.destroyWitnesses(backups[0].host)
			c.requirePlan().requireThrough(recovery.StepFinish)
			c.holdMessages(func(from, to *host, message protocol.Message) bool {
				return isListedFirst && isGroupRequest[*protocol.CheckCopies](from, to, message)
			})
			if holder.startPeer(); isListedFirst {
				c.RunFor(10 * time.Second)
				c.requirePlan().requireFinish()
				c.assertTrue(c.isListingIncomplete(), "a complete listing omits the lost store")
			}
			c.passMessages()
			c.assertLostStoreIsKept(stored)
		})
	}
}

func TestRebuiltGroupWipesADeletedCopyOfTheSurvivingHistory(t *testing.T) {
	t.Parallel()
	runScript(t, restoreShape, func(c *cluster) {
		_, stored := c.storeAfterBackup()
		holder := c.hostsByID[stored[0].GetHolder()]
		holder.cutPower()
		c.assertResult(c.deleteFirstObject(), resultOK)
		c.RunFor(5 * time.Second)
		c.destroyWitnesses(c.getLeader())
		c.requirePlan().requireThrough(recovery.StepFinish)
		holder.startPeer()
		c.RunFor(time.Minute)
		c.requirePlan().requireFinish()
		c.assertTrue(len(holder.disk.copies) == 0, "the holder has %d copies, expected 0", len(holder.disk.copies))
		c.assertResult(c.readFirstObject(), resultNotFound)
	})
}

// deleteBeforeMajorityLoss deletes a document whose holder is off, and leaves one survivor, which has no history IDs.
// dropsWipe replaces the copy in the list of unconfirmed wipes, as an overflow of that list does.
func (c *cluster) deleteBeforeMajorityLoss(dropsWipe bool) (holder *host) {
	_, stored := c.storeAfterBackup()
	holder = c.hostsByID[stored[0].GetHolder()]
	holder.cutPower()
	c.assertResult(c.deleteFirstObject(), resultOK)
	c.RunFor(5 * time.Second)
	state := c.getLeader().node.Witness.GetLedger(0)
	c.destroyWitnesses(c.getLeader())
	if state.GetTimeline().Reset(state.GetApplied()); dropsWipe {
		state.GetUnconfirmedWipes()[0].Copy.Object = protocol.ObjectID{15: 0xff}
	}
	return holder
}

func (c *cluster) recoverDeleteWithUnknownHistory(isListedFirst, dropsWipe bool) (holder *host) {
	holder = c.deleteBeforeMajorityLoss(dropsWipe)
	c.requirePlan().requireThrough(recovery.StepFinish)
	c.holdMessages(func(from, to *host, message protocol.Message) bool {
		return isListedFirst && isGroupRequest[*protocol.CheckCopies](from, to, message)
	})
	holder.startPeer()
	c.RunFor(time.Minute)
	c.requirePlan().requireFinish()
	c.passMessages()
	c.RunFor(time.Minute)
	return holder
}

func TestSurvivorWithUnknownHistoryWipesACopyThatItHasDeleted(t *testing.T) {
	t.Parallel()
	for _, isListedFirst := range []bool{true, false} {
		runScript(t, restoreShape, func(c *cluster) {
			c.assertDeleteIsComplete(c.recoverDeleteWithUnknownHistory(isListedFirst, false))
		})
	}
}

func (c *cluster) assertDeleteIsComplete(holder *host) {
	c.assertTrue(len(holder.disk.copies) == 0, "the holder has %d copies, expected 0", len(holder.disk.copies))
	c.assertResult(c.readFirstObject(), resultNotFound)
	c.assertTrue(!c.isListingIncomplete(), "the listing is incomplete after an acknowledged delete")
}

func TestCopyThatIsWipedBetweenItsListingAndItsAdoptionShowsNoFork(t *testing.T) {
	t.Parallel()
	runScript(t, restoreShape, func(c *cluster) {
		holder := c.deleteBeforeMajorityLoss(false)
		c.holdMessages(isGroupRequest[*protocol.CheckCopies])
		holder.startPeer()
		c.RunFor(10 * time.Second)
		run := c.requirePlan()
		run.requireThrough(recovery.StepList)
		c.passMessages()
		c.RunFor(time.Minute)
		c.assertTrue(len(holder.disk.copies) == 0, "the holder has not wiped its copy before the adoption")
		run.requireFinish()
		c.RunFor(time.Minute)
		c.assertDeleteIsComplete(holder)
		c.assertTrue(len(c.getLeader().node.Witness.GetLedger(0).GetUnconfirmedWipes()) == 0, "the wipe is unconfirmed after the recovery")
	})
}

func TestSurvivorWithUnknownHistoryKeepsAForeignCopy(t *testing.T) {
	t.Parallel()
	runScript(t, restoreShape, func(c *cluster) {
		backups, stored := c.storeAfterBackup()
		holder := c.hostsByID[stored[0].GetHolder()]
		holder.cutPower()
		c.restoreBesideRunningPeers(backups, func() { c.prepareLaterStore(stored[0]) })
		c.destroyWitnesses(backups[0].host)
		backups[0].host.node.Witness.GetLedger(0).GetTimeline().Reset(backups[0].host.node.Witness.GetLedger(0).GetApplied())
		c.requirePlan().requireThrough(recovery.StepFinish)
		holder.startPeer()
		c.assertLostStoreIsKept(stored)
	})
}

func TestKnownIssueSurvivorWithUnknownHistoryKeepsAnUnlistedObsoleteCopy(t *testing.T) {
	t.Parallel()
	var violation error
	runScript(t, restoreShape, func(c *cluster) {
		violation = cmp.Or(violation, catchViolation("is kept, although", func() { c.recoverDeleteWithUnknownHistory(false, true) }))
	})
	testassert.ExpectKnownIssue(t, violation)
}

func TestRestoredGroupWipesACopyThatItHasRecordedAndDeleted(t *testing.T) {
	t.Parallel()
	for _, checksBeforeDelete := range []bool{true, false} {
		runScript(t, restoreShape, func(c *cluster) {
			_, stored := c.storeAfterBackup()
			c.RunFor(5 * time.Second)
			holder, backups := c.hostsByID[stored[0].GetHolder()], c.backUpWitnesses()
			c.proposeEntry(c.getLeader())
			holder.restartPeer()
			c.RunFor(10 * time.Second)
			c.restoreBesideRunningPeers(backups, func() {
				c.cuts = nil
				c.holdMessages(isGroupRequest[*protocol.CheckCopies])
			})
			if c.RunFor(11 * time.Minute); checksBeforeDelete {
				c.passMessages()
				c.RunFor(5 * time.Minute)
			}
			c.assertResult(c.deleteFirstObject(), resultOK)
			c.passMessages()
			c.RunFor(5 * time.Minute)
			c.assertTrue(len(holder.disk.copies) == 0, "the holder has %d copies, expected 0", len(holder.disk.copies))
		})
	}
}

func TestDeleteOfVersionZeroIsRefusedBesideAKeptLostStore(t *testing.T) {
	t.Parallel()
	runScript(t, restoreShape, func(c *cluster) {
		c.recoverAfterLaterStore()
		var outcome *protocol.Outcome
		command := &protocol.Delete{
			Token:  protocol.WriteToken{Request: protocol.RequestID{2}, Since: c.getLeader().node.Witness.GetLedger(0).GetApplied()},
			Object: c.objects[0], Precondition: protocol.Precondition{Condition: protocol.ConditionVersion},
		}
		writer := c.startClient(protocol.RoleWriter)
		writer.process.Run(func() {
			routing.Call(writer.router, 0, command, operationTimeout, func(reply *protocol.Outcome, err error) {
				c.assertNoError(err)
				outcome = reply
			})
		})
		c.waitForCondition(time.Minute, "the delete is answered", func() bool { return outcome != nil })
		c.assertTrue(outcome.Codes[0] == protocol.CodeUnrecovered, "the delete gets %s, expected a refusal", outcome.Codes[0])
		c.assertResult(c.readFirstObject(), resultRefused)
	})
}

// The replacement itself reuses the position of the lost store.
func TestForeignCopyOutlastsAnImmediateReplacementOfRestoredWitnesses(t *testing.T) {
	t.Parallel()
	runScript(t, restoreShape, func(c *cluster) {
		c.setRotationPaused(true)
		c.assertResult(c.readFirstObject(), resultNotFound)
		backups := c.backUpWitnesses()
		c.assertResult(c.storeFirstObject(), resultOK)
		stored := c.listOracleRecords()
		c.clearLabelHistories()
		c.restoreAfterPowerFailure(backups, 0)
		for _, backup := range backups {
			backup.host.setState(protocol.PeerDanger)
			c.waitForCondition(time.Minute, "the restored witness is replaced", backup.host.node.Witness.IsEmpty)
		}
		c.RunFor(time.Minute)
		c.assertCopiesExist(stored)
	})
}

// In this seed, the survivors know the end of one version in a pending handoff, but not the later Commit of the others.
func TestRecoveryWipesTheCancelledCopyOfAPartlyCommittedHandoff(t *testing.T) {
	t.Parallel()
	testassert.RequireNoError(t, runScenario(6213, getTraceOutput(), drawRecoveryShape, runRecoveryScenario).Err)
}

// loseCommitOfPartlyCancelledStore stores two objects in one transfer, and overwrites and deletes the first before its Commit.
// It then destroys the witnesses that have that Commit. The holder's checks stay withheld, so it still has the cancelled copy.
func (c *cluster) loseCommitOfPartlyCancelledStore() (holder *host) {
	c.setRotationPaused(true)
	c.assertResult(c.readFirstObject(), resultNotFound)
	var transfer protocol.TransferID
	deliverCommit := c.holdMessages(func(from, to *host, message protocol.Message) bool {
		if !isGroupRequest[*protocol.Commit](from, to, message) {
			return false
		}
		commit := message.(*protocol.GroupRequest).Body.Message.(*protocol.Commit)
		holder, transfer = cmp.Or(holder, from), cmp.Or(transfer, commit.Transfer)
		return commit.Transfer == transfer
	})
	writer := c.startClient(protocol.RoleWriter)
	waitForStore := c.startOperation(writer, func(done func()) *operation { return writer.storeObjects(c.objects, smallObjectSize, false, done)[1] })
	c.waitForCondition(time.Minute, "the Commit of both objects is sent", func() bool { return holder != nil })
	c.assertResult(c.storeFirstObject(), resultOK)
	c.assertResult(c.deleteFirstObject(), resultOK)
	leader, followers := c.getRoles()
	deletedAt := leader.node.Witness.GetLedger(0).GetApplied()
	c.waitForCondition(time.Minute, "the survivor has applied the delete", func() bool { return followers[0].node.Witness.GetLedger(0).GetApplied() >= deletedAt })
	removeCut := c.isolateHosts(followers[0])
	c.holdMessages(func(from, to *host, message protocol.Message) bool {
		// The writer would otherwise repeat the store of the refused object.
		return isGroupRequest[*protocol.CheckCopies](from, to, message) || isGroupRequest[*protocol.PrepareStore](from, to, message)
	})
	deliverCommit()
	c.assertResult(waitForStore(), resultOK)
	origin := holder.node.Holder.Inventory.GetOrigin(0, transfer)
	c.assertTrue(slices.Equal(origin.RefusedObjects, c.objects[:1]), "the holder's refused objects are %v, expected %v", origin.RefusedObjects, c.objects[:1])
	c.destroyWitnesses(followers[0])
	removeCut()
	c.assertTrue(len(holder.disk.copies) == 2, "the holder has %d copies before the recovery, expected 2", len(holder.disk.copies))
	return holder
}

func TestRecoveryWipesOnlyTheCancelledCopyOfAPartlyCommittedStore(t *testing.T) {
	t.Parallel()
	twoObjectShape := restoreShape
	twoObjectShape.objectCount = 2
	for _, isListedFirst := range []bool{true, false} {
		runScript(t, twoObjectShape, func(c *cluster) {
			holder := c.loseCommitOfPartlyCancelledStore()
			if !isListedFirst {
				c.holdMessages(func(from, _ *host, message protocol.Message) bool {
					_, isListing := message.(*protocol.CopyPage)
					return isListing && from == holder
				})
			}
			c.requirePlan().requireThrough(recovery.StepFinish)
			c.passMessages()
			c.RunFor(time.Minute)
			c.requirePlan().requireFinish()
			c.RunFor(time.Minute)
			copyCount := 0
			for _, h := range c.hosts {
				copyCount += len(h.disk.copies)
			}
			c.assertTrue(copyCount == 1, "the peers have %d copies, expected 1", copyCount)
			c.assertResult(c.startOperation(c.clients[0], func(done func()) *operation { return c.clients[0].readObject(c.objects[1], done) })(), resultOK)
			c.assertResult(c.readFirstObject(), resultNotFound)
			c.assertTrue(!c.isListingIncomplete(), "the listing is incomplete after an acknowledged delete")
		})
	}
}
