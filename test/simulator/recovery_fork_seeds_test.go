package simulator

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"custody/internal/core/recovery"
	"custody/internal/core/routing"
	"custody/internal/protocol"
	"custody/test/simulator/simnet"
	"custody/test/testassert"
)

// runEveryFifthSeed is runSeeds for a scenario that has few variants.
func runEveryFifthSeed(t *testing.T, drawShape func(*simnet.World) shape, scenario func(*cluster)) {
	runSeeds(t, func(seed uint64) Result {
		if (seed-*firstSeed)%5 != 0 {
			return Result{}
		}
		return runScenario(seed, getTraceOutput(), drawShape, scenario)
	})
}

func TestDivergedHistorySeeds(t *testing.T) {
	t.Parallel()
	runEveryFifthSeed(t, func(world *simnet.World) shape {
		size := unmonitoredShape
		size.peerCount, size.objectCount = 20, 2+world.Random.IntN(10)
		return size
	}, func(c *cluster) {
		stored := runDivergedHistories(c, false, func() {})
		c.assertCopiesExist(stored)
		c.setRotationPaused(false)
		c.RunFor(30 * time.Second)
		c.assertCopiesExist(stored)
	})
}

// With one object, some seeds end both histories with a store at the same position.
func TestEqualVersionsOfTwoHistoriesKeepOneCopyEach(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	runEqualVersions(t, (*cluster).checkEqualVersions)
}

func (c *cluster) getFirstKeptRecord() protocol.Record {
	return c.listHosts(isLeader)[0].node.Witness.GetLedger(0).GetRecovery().ListQuarantinedRecords()[0]
}

func TestCheckThatOutlastsTheHandoffOfAnAliasOrdersNoWipe(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	runEqualVersions(t, func(c *cluster, stored []protocol.Record) {
		c.setRotationPaused(false) // A handoff verifies the served copy, which makes the others of its version obsolete.
		c.RunFor(time.Minute)
		c.setRotationPaused(true)
		c.RunFor(2 * time.Minute)
		kept := c.getFirstKeptRecord()
		c.hostsByID[kept.GetHolder()].setState(protocol.PeerDanger)
		receiver, ref := c.waitForStep(stepBytesReceived), kept.Label.GetRef()
		ref.Version = stored[0].Label.Version // As on the disk.
		ref.Transfer = protocol.TransferID(c.listHosts(isLeader)[0].node.Witness.GetLedger(0).GetApplied())
		query := &protocol.CheckCopies{Copies: []protocol.CopyRef{ref}, AwaitedTransfer: ref.Transfer}
		var statuses []protocol.CopyStatus
		receiver.process.Run(func() {
			routing.Call(receiver.node.Router, 0, query, operationTimeout, func(reply *protocol.CopyStatuses, err error) {
				c.assertNoError(err)
				statuses = reply.CopyStatuses
			})
		})
		c.waitForCondition(time.Minute, "the check is answered", func() bool { return statuses != nil })
		kept = c.getFirstKeptRecord()
		c.assertTrue(kept.Label.Transfer == ref.Transfer, "the kept record is %+v, expected transfer %d", kept, ref.Transfer)
		c.assertTrue(statuses[0] != protocol.CopyStatusObsolete, "the receiver's copy is obsolete")
	})
}

// runEqualVersions runs check in six archives whose two histories have stored one version each.
func runEqualVersions(t *testing.T, check func(c *cluster, stored []protocol.Record)) {
	size := unmonitoredShape
	size.peerCount, size.objectCount = 20, 1
	caseCount := 0
	for seed := uint64(0); caseCount < 6; seed++ {
		if seed == 500 {
			t.Fatalf("%d seeds had equal versions, expected 6", caseCount)
		}
		result := runScenario(seed, getTraceOutput(), func(*simnet.World) shape { return size }, func(c *cluster) {
			if stored := runDivergedHistories(c, false, func() {}); len(stored) == 2 && stored[0].Label.Version == stored[1].Label.Version {
				caseCount++
				check(c, stored)
			}
		})
		if result.Err != nil {
			t.Fatalf("seed %d: %v", seed, result.Err)
		}
	}
}

// checkEqualVersions evacuates and rotates both copies of stored, and then discards the kept one.
func (c *cluster) checkEqualVersions(stored []protocol.Record) {
	awaitCopyCount := func(expected int) {
		c.setRotationPaused(true)
		c.RunFor(4 * time.Minute)
		actual := c.listIntactCopies(stored[0].Label)
		c.assertTrue(len(actual) == expected, "the copies are %+v, expected %d", actual, expected)
	}
	evacuated := c.hostsByID[stored[c.Random.IntN(2)].GetHolder()]
	evacuated.setState(protocol.PeerDanger)
	c.waitForCondition(time.Minute, "the holder is empty", evacuated.node.Holder.IsEmpty)
	c.setRotationPaused(false)
	c.RunFor(time.Minute)
	awaitCopyCount(2)
	c.assertCopiesExist(stored)
	kept := c.getFirstKeptRecord()
	_, err := requestGroup[*protocol.Outcome](c, c.startClient(protocol.RoleAdministrator), &protocol.DiscardVersions{Versions: []protocol.CopyRef{kept.Label.GetRef()}})
	c.assertNoError(err)
	awaitCopyCount(1)
	c.assertCopiesExist(slices.DeleteFunc(stored, func(record protocol.Record) bool { return record.Label.Digest == kept.Label.Digest }))
}

func TestRecoveryKeepsCopiesWithAHistoryIDAfterTheIntactWitnessIsReplaced(t *testing.T) {
	t.Parallel()
	size := unmonitoredShape
	size.peerCount, size.objectCount = 20, 10
	runScript(t, size, func(c *cluster) { c.assertCopiesExist(runDivergedHistories(c, true, func() {})) })
}

// The intact witness cannot tell its replacement by the second history from one during an ordinary absence, and deletes its log.
func TestKnownIssueResumedWitnessesReplaceTheOnlyIntactOne(t *testing.T) {
	t.Parallel()
	size := unmonitoredShape
	size.peerCount, size.objectCount = 20, 10
	var violation error
	runScript(t, size, func(c *cluster) {
		stored := runDivergedHistories(c, true, c.clearLabelHistories)
		violation = cmp.Or(violation, catchViolation("has no copy", func() { c.assertCopiesExist(stored) }))
	})
	testassert.ExpectKnownIssue(t, violation)
}

// runDivergedHistories resumes two of three witnesses from snapshots of their machines, and lets them acknowledge a second history.
// It recovers the group, and returns each version that one history has stored and has not ended.
func runDivergedHistories(c *cluster, replacesIntactWitness bool, changeDisks func()) []protocol.Record {
	c.setRotationPaused(true)
	c.loadObjects(smallObjectSize)
	c.RunFor(2 * time.Second)
	c.waitForTrustedReplicas()
	backups := c.backUpWitnesses()
	c.Random.Shuffle(len(backups), func(left, right int) { backups[left], backups[right] = backups[right], backups[left] })
	intact, restored := backups[0].host, backups[1:]
	watermarks := []watermarkMap{maps.Clone(restored[0].host.watermarks), maps.Clone(restored[1].host.watermarks)}
	fork := c.oracle.groups[0].position
	stored := c.writeHistory(intact, fork)

	c.oracle.hasForked = true
	intact.cutPower()
	c.holdMessages(func(_, _ *host, message protocol.Message) bool {
		_, isRecruitment := message.(*protocol.ProbeMembership)
		return isRecruitment && !replacesIntactWitness
	})
	for _, record := range stored {
		c.hostsByID[record.GetHolder()].cutPower() // The second history would call its copy obsolete.
	}
	for _, backup := range restored {
		backup.host.cutPower()
	}
	c.clients[0].process.Crash(true)
	c.RunFor(time.Minute)
	for index, backup := range restored {
		backup.host.disk.restoreImage(backup.image)
		backup.host.watermarks = watermarks[index]
		backup.host.startPeer()
	}
	c.clients[0] = c.startClient(protocol.RoleWriter)
	c.RunFor(10 * time.Second)
	if second := c.writeHistory(restored[0].host, fork); len(second) > 0 && len(stored) > 0 {
		c.recordEvent("stores in two histories")
		stored = append(stored, second...)
	}
	if c.passMessages(); replacesIntactWitness {
		c.RunFor(time.Minute)
	}

	for _, h := range c.hosts {
		h.cutPower()
	}
	restored[1].host.disk.restoreImage(diskImage{})
	changeDisks()
	c.startPeersExcept()
	c.RunFor(c.DrawDuration(0, 10*time.Second))
	for deadline := c.GetNow() + recoveryTimeout; !c.startRecovery(intact, recovery.Options{}).finishRun(); c.RunFor(time.Second) {
		c.assertTrue(c.GetNow() < deadline, "the recovery has not finished after %s", recoveryTimeout)
	}
	c.RunFor(4 * time.Minute) // Every holder sweeps its copies.
	return stored
}

func (c *cluster) assertCopiesExist(stored []protocol.Record) {
	for _, record := range stored {
		isCopy := func(found storedCopy) bool {
			return found.label.Object == record.Label.Object && found.label.Digest == record.Label.Digest
		}
		holders := c.listHosts(func(h *host) bool { return slices.ContainsFunc(slices.Collect(maps.Values(h.disk.copies)), isCopy) })
		c.assertTrue(len(holders) > 0, "the acknowledged store %+v has no copy", record.Label.GetRef())
	}
}

// writeHistory runs random stores and deletes, and returns the records of witness that were created after start.
func (c *cluster) writeHistory(witness *host, start protocol.Position) (stored []protocol.Record) {
	for range 1 + c.Random.IntN(8) {
		object := c.objects[c.Random.IntN(len(c.objects))]
		c.runOperations(1, func(cl *client, _ int, done func()) {
			if c.DrawChance(0.2) {
				cl.deleteObject(object, false, done)
			} else {
				cl.storeObjects([]protocol.ObjectID{object}, smallObjectSize, false, done)
			}
		})
	}
	c.RunFor(2 * time.Second)
	for record := range witness.node.Witness.GetLedger(0).IterateRecords() {
		if protocol.Position(record.Label.Version) > start {
			stored = append(stored, *record)
		}
	}
	return stored
}

// TestUnpreparedStreamSeeds runs interrupted recoveries beside clients that send labels which no group has prepared.
func TestUnpreparedStreamSeeds(t *testing.T) {
	t.Parallel()
	runEveryFifthSeed(t, drawSleepingWitnessShape, func(c *cluster) {
		for range 10 {
			sender := c.startClient([]protocol.Role{protocol.RoleWriter, protocol.RoleDepositor}[c.Random.IntN(2)])
			c.Schedule(c.DrawDuration(0, 30*time.Second), func() { c.sendUnpreparedStream(sender) })
		}
		runInterruptedScenario(c)
	})
}

func (c *cluster) sendUnpreparedStream(sender *client) {
	object, receiver := c.oracle.objects[c.objects[c.Random.IntN(len(c.objects))]], c.hosts[c.Random.IntN(len(c.hosts))]
	if object == nil {
		return
	}
	label := object.record.Label
	label.Transfer, label.Digest = label.Transfer+1<<c.Random.IntN(39), value(1<<30).getDigest()
	if c.DrawChance(0.5) {
		label.Version = protocol.Version(label.Transfer)
	}
	c.recordEvent("unprepared stream", "copy", label.GetRef(), "receiver", receiver)
	sender.table.Peers.MergePeer(receiver.record)
	header := protocol.StreamHeader{Transfer: label.Transfer, Purpose: protocol.PurposeStore, Labels: []protocol.Label{label}}
	sender.process.Run(func() {
		c.openStream(sender.process, receiver.record.ID, header, func(int) bool { return true }, func(protocol.Message, error) {})
	})
}
