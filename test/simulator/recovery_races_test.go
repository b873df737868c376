package simulator

import (
	"errors"
	"slices"
	"testing"
	"time"

	"custody/internal/core/directory"
	"custody/internal/core/reactor"
	"custody/internal/core/recovery"
	"custody/internal/core/routing"
	"custody/internal/protocol"
)

// getRepeatedRecoveryShape has enough peers to lose every witness twice.
func getRepeatedRecoveryShape() shape {
	size := spareShape
	size.peerCount = 19
	return size
}

func (c *cluster) destroyWitnesses(survivors ...*host) {
	for _, h := range c.listWitnesses() {
		if !slices.Contains(survivors, h) {
			h.destroyHost()
		}
	}
}

func (c *cluster) findRunningHost(excluded ...*host) *host {
	return c.listHosts(func(h *host) bool { return h.isRunning() && !slices.Contains(excluded, h) })[0]
}

// recoverFullGroup recovers group 0 on a peer that is not excluded, and waits until it has all its witnesses.
func (c *cluster) recoverFullGroup(excluded ...*host) {
	c.recoverGroup(c.findRunningHost(excluded...))
	c.waitForCondition(time.Minute, "the group has all its voters", func() bool { return c.oracle.groups[0].route.CountVoters() == c.witnessCount })
}

func TestCommandsOfEarlierRecoveryAreRefused(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRepeatedRecoveryShape(), func(c *cluster) {
		holder := c.getHolder(c.objects[0])
		holder.crashPeer(false)
		c.destroyWitnesses()
		c.recoverFullGroup()
		holder.startPeer()
		suspended := c.listCandidates(holder)
		c.destroyWitnesses()
		c.recoverGroup(c.findRunningHost(holder))
		suspended.table.Routes.MergeGroupConfig(c.oracle.groups[0].route)
		for _, command := range []protocol.Command{
			&protocol.FinishRecovery{Generation: 1}, &protocol.RecordProgress{Generation: 1, OpensGroup: true},
			&protocol.Adopt{Holder: holder.record.ID, Labels: holder.disk.listBatches()[0].Labels, Generation: 1},
		} {
			_, err := requestGroup[protocol.Message](c, suspended.client, command)
			c.assertTrue(protocol.GetCode(err) == protocol.CodeSuperseded, "%+v returned %v, expected superseded", command, err)
		}
		for _, command := range []protocol.Command{
			&protocol.FinishRecovery{}, &protocol.RecordProgress{OpensGroup: true},
			&protocol.Adopt{Holder: holder.record.ID, Labels: holder.disk.listBatches()[0].Labels},
		} {
			_, err := requestGroup[protocol.Message](c, suspended.client, command)
			c.assertTrue(protocol.GetCode(err) == protocol.CodeInvalid, "%+v returned %v, expected invalid", command, err)
		}
		c.assertTrue(!suspended.finishRun(), "the run of generation 1 finished generation 2")
		c.resumeRecovery(holder)
		c.assertFirstObjectIs(1)
	})
}

// startTwoGenerations returns the bootstrap member of generation 1. That of generation 2 is cut off.
func (c *cluster) startTwoGenerations() (replaced *host) {
	first := c.requirePlan().requireThrough(recovery.StepClaim)
	deliverBootstrap := c.holdMessages(func(_, to *host, message protocol.Message) bool {
		_, isBootstrap := message.(*protocol.RecoverGroup)
		if isBootstrap {
			replaced = to
		}
		return isBootstrap
	})
	first.runThrough(recovery.StepBootstrap)
	c.holdMessages(func(from, to *host, _ protocol.Message) bool {
		return from != nil && to != nil && from.table.Routes.GetGroupConfig(0).Position.GetGeneration() == 2
	})
	removeCut := c.isolateHosts(replaced)
	second := c.startRecovery(c.findRunningHost(replaced), recovery.Options{}).requireThrough(recovery.StepBootstrap)
	second.process.Crash(true)
	c.isolateHosts(c.hostsByID[second.table.Routes.GetGroupConfig(0).Members[0].Peer])
	c.passMessages()
	removeCut()
	deliverBootstrap()
	c.RunFor(15 * time.Second)
	return replaced
}

func TestHandoffInAReplacedGenerationHidesNoCopyFromItsSuccessor(t *testing.T) {
	t.Parallel()
	for _, isReceiverFenced := range []bool{false, true} {
		runPausedScript(t, getRepeatedRecoveryShape(), func(c *cluster) {
			sender := c.getHolder(c.objects[0])
			c.destroyWitnesses()
			sender.crashPeer(true)
			replaced := c.startTwoGenerations()
			sender.startPeer()
			c.listCandidates(replaced).requireThrough(recovery.StepAdopt)
			sender.setState(protocol.PeerDanger)
			receiver := c.waitForStep(stepBytesReceived)
			if isReceiverFenced {
				// A listing would miss this copy. The receiver tells no other peer of its fence.
				c.holdMessages(func(from, to *host, message protocol.Message) bool {
					return from == receiver && !isGroupRequest[*protocol.Commit](from, to, message)
				})
				receiver.process.Run(func() { receiver.node.Holder.Reconciler.FenceGroup(c.oracle.groups[0].route) })
			}
			c.RunFor(5 * time.Second)
			hasCopy := len(sender.disk.copies) > 0
			c.assertTrue(hasCopy == isReceiverFenced, "the sender has its copy: %t, expected %t", hasCopy, isReceiverFenced)
			c.endFaults()
			c.RunFor(time.Minute)
			c.resumeRecovery(receiver)
			c.assertFirstObjectIs(1)
		})
	}
}

func TestRecoveryAcrossSkippedGenerationKeepsAdoptedCopy(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRepeatedRecoveryShape(), func(c *cluster) {
		// Generation 0 aborts a handoff, and its receiver keeps the copy because it is off.
		sender := c.getHolder(c.objects[0])
		c.holdMessages(isGroupRequest[*protocol.Commit])
		sender.setState(protocol.PeerDanger)
		receiver := c.waitForStep(stepCommitSent)
		receiver.crashPeer(false)
		sender.crashPeer(false)
		sender.record.State = protocol.PeerActive
		c.RunFor(25 * time.Second)
		c.passMessages()
		survivor, _ := c.getRoles()
		survivor.process.Pause()
		c.destroyWitnesses(survivor)

		// Generation 1 starts without the survivor, adopts that copy, and has the sender's wiped.
		c.recoverFullGroup()
		sender.startPeer()
		receiver.startPeer()
		c.listCandidates(receiver).finishRun()
		c.waitForCondition(10*time.Second, "the sender has wiped", func() bool { return len(sender.disk.copies) == 0 })
		c.destroyWitnesses()

		survivor.process.Resume()
		c.waitForCondition(time.Minute, "the survivor knows generation 1", func() bool { return survivor.table.Routes.GetGroupConfig(0).Position.GetGeneration() == 1 })
		c.recoverGroup(survivor)
		// Generation 1 could also have adopted the copy of an aborted store, which no record makes a spare one.
		aborted := protocol.CopyRef{Object: protocol.ObjectID{1}, Transfer: 2, Version: 2}
		c.assertTrue(!isObsolete(c.oracle.groups[0].ledger, aborted), "generation 2 orders the wipe of %+v on the knowledge of generation 0", aborted)
		c.resumeRecovery(receiver)
		c.assertFirstObjectIs(1)
	})
}

func TestRecoveryDoesNotAdoptCopyWhoseWipeHasBegun(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		const wipeTime = 8 * time.Minute
		sender := c.getHolder(c.objects[0])
		sender.disk.maxWriteTime = wipeTime
		sender.setState(protocol.PeerDanger)
		c.waitForStep(stepWiping)
		sender.disk.maxWriteTime = defaultWriteTime
		receiver := c.getHolder(c.objects[0])
		receiver.crashPeer(false)
		c.destroyWitnesses()
		c.recoverGroup(c.findRunningHost(sender))
		result := c.listCandidates(sender).requireThrough(recovery.StepFinish).getResult()
		c.assertTrue(result.AdoptedCount == 0, "the recovery adopted a copy whose wipe has begun")
		receiver.startPeer()
		c.resumeRecovery(receiver)
		c.RunFor(wipeTime)
		c.assertFirstObjectIs(1)
	})
}

func TestLateCopyStatusOfLostGenerationDoesNotWipeAdoptedCopy(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		sender := c.getHolder(c.objects[0])
		sender.setState(protocol.PeerDanger)
		receiver := c.waitForStep(stepCommitSent)
		isCopyStatusSent := false
		deliverCopyStatuses := c.holdMessages(func(_, to *host, message protocol.Message) bool {
			if response, isResponse := message.(*protocol.GroupResponse); isResponse && to == sender {
				statuses, isCopyStatus := response.Body.Message.(*protocol.CopyStatuses)
				isCopyStatusSent = isCopyStatusSent || isCopyStatus && statuses.CopyStatuses[0] == protocol.CopyStatusObsolete
				return true
			}
			return false
		})
		c.assertTrue(c.RunUntil(time.Minute, func() bool { return isCopyStatusSent }), "the group never ordered the wipe")
		// Only the listing tells the sender of the new generation, within the timeout of its check.
		fence := protocol.GroupConfig{Position: protocol.NewPosition(1, 1), Members: []protocol.Member{{Peer: receiver.record.ID, Replica: 1}}}
		receiver.crashPeer(false)
		c.destroyWitnesses()
		removeCut := c.addCut(func(from, _ protocol.PeerID) bool { return from == sender.record.ID })
		sender.process.Run(func() { sender.node.Holder.Reconciler.FenceGroup(fence) })
		deliverCopyStatuses()
		c.RunFor(time.Second)
		c.assertTrue(len(sender.disk.copies) == 1, "a copy status of generation 0 wiped a copy that was listed for generation 1")
		sender.process.Crash(false)
		removeCut()
		c.passMessages()
		c.recoverGroup(c.findRunningHost())
		c.endFaults()
		c.resumeRecovery(receiver)
		c.assertFirstObjectIs(1)
	})
}

func TestAdoptedCorruptCopyIsReportedAgain(t *testing.T) {
	t.Parallel()
	for _, holdsChecks := range []bool{false, true} {
		runPausedScript(t, getRecoveryShape(), func(c *cluster) {
			holder := c.getHolder(c.objects[0])
			holder.disk.corruptCopy(holder.disk.listCopyKeys()[0])
			c.assertResult(c.readFirstObject(), resultRefused)
			c.waitUntil(10*time.Second, c.checkDamageReports)
			c.RunFor(time.Second)
			c.destroyWitnesses()
			if holdsChecks {
				c.holdMessages(isGroupRequest[*protocol.CheckCopies])
			}
			c.recoverGroup(c.findRunningHost(holder))
			run := c.listCandidates(holder).requireThrough(recovery.StepAdopt)
			c.passMessages()
			run.requireFinish()
			c.waitUntil(10*time.Second, c.checkDamageReports)
		})
	}
}

func TestHolderOfUnrecoveredLostCopyCanEvacuate(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		holder := c.getHolder(c.objects[0])
		holder.restartOnImage(diskImage{})
		c.waitUntil(time.Minute, c.checkDamageReports)
		c.RunFor(time.Second)
		survivor, _ := c.getRoles()
		c.destroyWitnesses(survivor)
		c.recoverGroup(survivor)
		c.resumeRecovery(holder)
		holder.setState(protocol.PeerDanger)
		c.waitForCondition(time.Minute, "the holder is empty", holder.node.IsEmpty)
		c.assertResult(c.readFirstObject(), resultRefused)
	})
}

func TestRecoveryAsksHolderThatItsContactDoesNotKnow(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		sender := c.getHolder(c.objects[0])
		contact := c.listHosts(func(h *host) bool { return h != sender && !h.hasFixedAddress && !c.isWitness(h, 0) })[0]
		c.addCut(func(from, to protocol.PeerID) bool {
			return c.hostsByID[from] != nil && c.hostsByID[to] != nil && (from == contact.record.ID || to == contact.record.ID)
		})
		joiner := c.joinPeer()
		c.RunFor(10 * time.Second)
		// The joiner is the only receiver that the sender can reach.
		removeCut := c.addCut(func(from, to protocol.PeerID) bool {
			return from == sender.record.ID && c.hostsByID[to] != nil && to != joiner.record.ID && !c.isWitness(c.hostsByID[to], 0)
		})
		sender.setState(protocol.PeerDanger)
		c.waitForCondition(2*time.Minute, "the joiner has the only copy", func() bool { return len(sender.disk.copies) == 0 })
		removeCut()
		c.destroyWitnesses()
		c.recoverGroup(c.findRunningHost(contact, sender, joiner))
		c.assertTrue(!isKnownPeer(contact.table, joiner), "peer %s knows the joiner", contact)
		// This router refreshes nothing, so only the run itself pulls the directory from other peers than contact.
		table := c.createTable(c.bootstrapMembers)
		process := c.startProcess(protocol.Caller{ID: firstClientID, Role: protocol.RoleAdministrator}, "", table)
		administrator := &client{cluster: c, process: process, table: table, router: routing.New(process.Reactor, table)}
		run := c.startRecoveryOn(administrator, contact, recovery.Options{AcceptsLoss: true, AcceptsLostWrites: true})
		run.requireFinish()
		c.assertTrue(run.getResult().AdoptedCount == 1, "the result is %+v, expected that the run itself asks the joiner", run.getResult())
		c.assertFirstObjectIs(1)
	})
}

func isKnownPeer(table *directory.Table, h *host) bool {
	_, isKnown := table.Peers.GetPeer(h.record.ID)
	return isKnown
}

func TestStoreThatStreamsAcrossARecoveryLeavesNoCopy(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRepeatedRecoveryShape(), func(c *cluster) {
		writer := c.startClient(protocol.RoleWriter)
		writer.process.Run(func() {
			_, write := writer.createWrite(c.objects[0], 200<<20, func() {})
			writer.operations.SubmitWrite(write)
		})
		c.RunFor(3 * time.Second)
		receivers := c.listHosts(func(h *host) bool { return len(h.disk.copies) == 0 && !h.node.Holder.IsEmpty() })
		c.assertTrue(len(receivers) == 1, "%d peers are receiving, expected 1", len(receivers))
		c.destroyWitnesses()
		c.requirePlan().requireFinish()
		c.RunFor(3 * time.Minute)
		for _, key := range receivers[0].disk.listCopyKeys() {
			c.assertTrue(protocol.Position(key.transfer).GetGeneration() == 1, "the receiver wrote transfer %d of generation 0 after its listing", key.transfer)
		}
	})
}

// After an offer the receiver of a short store does not ask the group, so only the fence refuses this stream.
func TestStoreThatStartsAfterARecoveryLeavesNoCopy(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRepeatedRecoveryShape(), func(c *cluster) {
		label := c.oracle.objects[c.objects[0]].record.Label
		label.Transfer += 1000
		label.Version = protocol.Version(label.Transfer)
		c.destroyWitnesses()
		c.requirePlan().requireFinish()
		c.waitUntil(repairTimeout, c.checkGroups)
		leader, _ := c.getRoles()
		receiver := c.listHosts(func(h *host) bool { return h.isRunning() && !c.isWitness(h, 0) })[0]
		writer := c.startClient(protocol.RoleWriter)
		var offerErr, streamErr error = errors.New("no reply"), nil
		leader.process.Run(func() {
			offer := &protocol.Offer{Purpose: protocol.PurposeStore, ObjectCount: 1, ByteCount: label.Size}
			reactor.Call(leader.process.Reactor, receiver.record.ID, offer, time.Second, func(_ *protocol.LoadReport, err error) { offerErr = err })
		})
		c.RunFor(time.Second)
		c.assertNoError(offerErr)
		c.observeStep = func(reached step, h *host) {
			c.assertTrue(reached != stepKeysWriting || h != receiver, "the receiver writes transfer %d of generation 0 after its listing", label.Transfer)
		}
		writer.table.Peers.MergePeer(receiver.record)
		writer.process.Run(func() {
			header := protocol.StreamHeader{Transfer: label.Transfer, Purpose: protocol.PurposeStore, Labels: []protocol.Label{label}}
			c.openStream(writer.process, receiver.record.ID, header, func(int) bool { return true }, func(reply protocol.Message, err error) {
				_, streamErr = protocol.CastReply[*protocol.Outcome](reply, err)
			})
		})
		c.RunFor(2 * time.Second)
		c.assertTrue(protocol.GetCode(streamErr) == protocol.CodeIneligible, "the stream ended with %v, expected the code ineligible", streamErr)
		c.observeStep = func(step, *host) {}
	})
}

func TestListingWaitsForKeysThatAreBeingWritten(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		writer := c.startClient(protocol.RoleWriter)
		var receiver *host
		c.observeStep = func(name step, h *host) {
			if name == stepKeysWriting && receiver == nil {
				receiver, h.disk.maxWriteTime = h, time.Hour
			}
		}
		writer.process.Run(func() { writer.storeObjects(c.objects, smallObjectSize, false, func() {}) })
		c.assertTrue(c.RunUntil(time.Minute, func() bool { return receiver != nil }), "no peer writes the keys")
		receiver.disk.maxWriteTime = defaultWriteTime
		writer.process.Crash(true)
		c.destroyWitnesses()
		result := c.requirePlan().requireThrough(recovery.StepRecord).getResult()
		c.assertTrue(len(result.UnreachablePeers) == 1 || len(receiver.disk.copies) == 1, "peer %s counts as asked before its copy is durable", receiver)
		receiver.restartPeer()
		c.resumeRecovery(receiver)
	})
}
