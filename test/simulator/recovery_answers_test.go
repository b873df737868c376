package simulator

import (
	"encoding/binary"
	"hash/crc32"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"custody/internal/core/recovery"
	"custody/internal/protocol"
)

func (c *cluster) assertFirstObjectIsRefused() {
	c.assertResult(c.readFirstObject(), resultRefused)
	c.assertResult(c.storeFirstObject(), resultRefused)
	c.assertResult(c.deleteFirstObject(), resultRefused)
}

func TestRecoveryRefusesUntilEachPeerHasAnsweredOneRun(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		stale := c.getHolder(c.objects[0])
		stale.crashPeer(false)
		stored := c.assertResult(c.storeFirstObject(), resultOK)
		current := c.getHolder(c.objects[0])
		current.crashPeer(false)
		c.destroyWitnesses()
		stale.startPeer()
		c.assertTrue(!c.requirePlan().finishRun(), "the recovery finished without peer %s", current)
		c.assertFirstObjectIsRefused()

		stale.setState(protocol.PeerDanger)
		c.waitForCondition(time.Minute, "the adopted copy has left the peer in danger", stale.node.IsEmpty)
		stale.crashPeer(false)
		current.startPeer()
		c.resumeRecovery(current)
		c.assertFirstObjectIs(stored.value)
	})
}

func TestRecoveryDoesNotStartWhileWitnessesAreCutOff(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		witnesses := c.listWitnesses()
		c.isolateHosts(witnesses...)
		run := c.startRecovery(c.findRunningHost(witnesses...), recovery.Options{})
		c.assertTrue(!run.runThrough(recovery.StepPlan), "the administrator may replace a living majority")
	})
}

func TestConcurrentRecoveriesFoundOneGeneration(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		c.destroyWitnesses()
		first, second := c.requirePlan(), c.requirePlan()
		first.requireThrough(recovery.StepClaim)
		for _, h := range c.listRunningHosts() {
			h.restartWithoutDirectory()
		}
		c.RunFor(time.Second)
		c.assertTrue(!second.runThrough(recovery.StepClaim), "two claims for one generation were granted")
		first.requireFinish()
		c.assertFirstObjectIs(1)
	})
}

func TestDelayedRecoveryDoesNotReplaceGenerationThatItMissed(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		c.destroyWitnesses()
		first := c.requirePlan()
		first.requireThrough(recovery.StepClaim)
		delayed := c.requirePlan()
		first.requireFinish()
		c.assertTrue(!delayed.runThrough(recovery.StepClaim), "a claim was granted after generation 1 had opened")
		c.assertFirstObjectIs(1)
	})
}

func TestInterruptedRecoveryFromSurvivorSkipsNoGeneration(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		_, followers := c.getRoles()
		c.destroyWitnesses(followers[:2]...)
		c.requirePlan().requireThrough(recovery.StepClaim)
		repeated := c.requirePlan()
		repeated.requireFinish()
		c.assertTrue(repeated.getResult().Generation == 1, "the repeated run has the result %+v, expected generation 1", repeated.getResult())
	})
}

func TestRecoveryKeepsDeleteThatSurvivorHasNotApplied(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		holder := c.getHolder(c.objects[0])
		holder.crashPeer(false)
		_, followers := c.getRoles()
		survivor := followers[0]
		isAppended := false
		c.holdMessages(func(_, to *host, message protocol.Message) bool {
			isHeld := isAppended && to == survivor
			isAppended = isAppended || to == survivor && hasRaftMessage(message, raftpb.MsgApp)
			return isHeld
		})
		c.assertResult(c.deleteFirstObject(), resultOK)
		c.RunFor(time.Second)
		c.assertTrue(survivor.node.Witness.GetLedger(0).GetRecords().GetObjectCount() == 1, "the survivor has applied the delete")
		c.destroyWitnesses(survivor)
		c.endFaults()
		c.requirePlan().requireFinish()
		c.assertResult(c.readFirstObject(), resultNotFound)
	})
}

func TestRecoveryKeepsUnappliedDeleteOfUnappliedStore(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		_, followers := c.getRoles()
		survivor := followers[0]
		firstRecordIndex, overwritten := len(survivor.disk.records), c.oracle.objects[c.objects[0]].record.Label.GetRef()
		c.assertResult(c.storeFirstObject(), resultOK)
		c.getHolder(c.objects[0]).crashPeer(false)
		c.assertResult(c.deleteFirstObject(), resultOK)
		c.RunFor(time.Second)
		c.destroyWitnesses(survivor)
		survivor.eraseCommitIndexes(firstRecordIndex)
		c.endFaults()
		c.requirePlan().requireFinish()
		c.assertResult(c.readFirstObject(), resultNotFound)
		c.assertTrue(isObsolete(c.oracle.groups[0].ledger, overwritten), "copy %+v is not obsolete, although the delete proves its successor committed", overwritten)
	})
}

// eraseCommitIndexes stops a witness, whose disk then has the entries, but none of the commit indexes from firstRecordIndex on.
func (h *host) eraseCommitIndexes(firstRecordIndex int) {
	h.crashPeer(false)
	for index, encoded := range h.disk.records[firstRecordIndex:] {
		var record protocol.WitnessRecord
		h.cluster.assertNoError(protocol.Decode(encoded, &record))
		for writeIndex := range record.Writes {
			record.Writes[writeIndex].Commit = 0
		}
		h.disk.records[firstRecordIndex+index] = protocol.Encode(&record)
	}
}

func (h *host) restartWithoutDirectory() {
	h.crashPeer(true)
	h.tableFile = nil
	h.startPeer()
}

func TestListedPeerKeepsItsFenceWithoutDirectoryOrGossip(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		holder := c.getHolder(c.objects[0])
		c.addCut(func(from, to protocol.PeerID) bool {
			return c.hostsByID[from] != nil && c.hostsByID[to] != nil && (from == holder.record.ID || to == holder.record.ID)
		})
		c.destroyWitnesses(c.listWitnesses()[0])
		c.requirePlan().requireFinish()
		holder.restartWithoutDirectory()
		route := holder.table.Routes.GetGroupConfig(0)
		c.assertTrue(route.Position.GetGeneration() == 1, "the holder has the route %+v, so it accepts the copy statuses of generation 0", route)
	})
}

func TestPeerThatCannotSaveItsFenceIsNotAsked(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		holder := c.getHolder(c.objects[0])
		holder.setState(protocol.PeerLeaving)
		holder.disk.isReadOnly = true
		c.destroyWitnesses(c.listWitnesses()[0])
		result := c.requirePlan().requireThrough(recovery.StepFinish).getResult()
		c.assertTrue(!result.IsOpen && len(result.UnreachablePeers) == 1, "the result is %+v, expected a group that waits for peer %s", result, holder)
		holder.disk.isReadOnly = false
		c.resumeRecovery(holder)
		c.assertFirstObjectIs(1)
	})
}

func TestClosedGroupRefusesToFinishItsRecovery(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		c.destroyWitnesses()
		run := c.requirePlan().requireThrough(recovery.StepAdopt)
		_, err := requestGroup[*protocol.Done](c, run.client, &protocol.FinishRecovery{Generation: 1})
		c.assertTrue(protocol.GetCode(err) == protocol.CodeInvalid, "FinishRecovery returned %v, expected invalid", err)
		run.requireFinish()
	})
}

func TestHolderThatMissedTheRecoveryEvacuatesWithoutAnotherRun(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		holder := c.getHolder(c.objects[0])
		holder.crashPeer(false)
		c.destroyWitnesses(c.listWitnesses()[0])
		c.requirePlan().requireThrough(recovery.StepFinish)
		holder.startPeer()
		holder.setState(protocol.PeerDanger)
		c.waitForCondition(time.Minute, "the holder is empty", holder.node.IsEmpty)
		c.assertFirstObjectIsRefused()
		c.resumeRecovery(holder)
		c.assertFirstObjectIs(1)
	})
}

func TestGroupGivesNoStatusOnAnObjectOfAnotherGroup(t *testing.T) {
	t.Parallel()
	size := spareShape
	size.groupCount, size.objectCount = 2, 2
	runPausedScript(t, size, func(c *cluster) {
		query := &protocol.CheckCopies{Copies: []protocol.CopyRef{{Object: c.objects[1], Transfer: 1, Version: 1}}}
		reply, err := requestGroup[*protocol.CopyStatuses](c, c.startClient(protocol.RoleAdministrator), query)
		c.assertNoError(err)
		c.assertTrue(reply.CopyStatuses[0] == protocol.CopyStatusUnknown, "the copy status is %d, expected unknown", reply.CopyStatuses[0])
	})
}

func TestClaimInADirectoryFileMigratesDespiteACrash(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		body := protocol.Encode(&protocol.DirectorySnapshot{OrderKey: c.archive.OrderKey, Claims: []protocol.GenerationClaim{{Generation: 1, Claimant: 1}}})
		migrated := c.findRunningHost(c.listWitnesses()...)
		migrated.crashPeer(false)
		migrated.tableFile = append(binary.BigEndian.AppendUint32([]byte("CDIR\x01"), crc32.ChecksumIEEE(body)), body...)
		migrated.startPeer()
		migrated.restartPeer() // The first save is not yet durable.
		c.RunFor(time.Second)
		migrated.restartWithoutDirectory()
		c.destroyWitnesses()
		run := c.requirePlan()
		run.requireFinish()
		c.assertTrue(run.getResult().Generation == 2, "the result is %+v, expected generation 2", run.getResult())
	})
}
