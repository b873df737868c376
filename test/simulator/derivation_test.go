package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/core/repairplan"
	"custody/internal/protocol"
)

// encodingShape has one stripe of 8 documents, and enough holders to disperse it.
var encodingShape = shape{Parity: true, peerCount: 23, groupCount: 1, witnessCount: 3, objectCount: 8, clientCount: 1, epoch: time.Minute}

func (c *cluster) waitForEncodedDocuments(timeout time.Duration) {
	c.waitUntil(timeout, func() error {
		for _, id := range c.objects {
			if object := c.oracle.objects[id]; object.exists && (!c.isProtected(id) || !c.isEstablished(id)) {
				return fmt.Errorf("object %s is not protected by an established stripe", id)
			}
		}
		return nil
	})
}

// runEncodedScript runs script on protected documents that do not rotate, and then checks convergence.
func runEncodedScript(t *testing.T, documentSize int64, script func(*cluster)) {
	t.Helper()
	runScript(t, encodingShape, func(c *cluster) {
		c.setRotationPaused(true)
		c.loadLargeObjects(documentSize)
		c.waitForEncodedDocuments(10 * time.Minute)
		c.RunFor(10 * time.Second)
		script(c)
		c.endFaults()
		c.setRotationPaused(false)
		c.checkConvergence()
	})
}

// listRows returns the parity objects of the first document's newest stripe.
func (c *cluster) listRows() []protocol.ShardLocation {
	shards := c.getStripeTable().ListLayouts(c.objects[0])[0].Shards
	return slices.DeleteFunc(shards, func(shard protocol.ShardLocation) bool { return !shard.Label.Object.IsParity() })
}

// startRebuild damages the copy of the first document, and has a client find that.
func (c *cluster) startRebuild() (damaged protocol.Label) {
	damaged = c.oracle.objects[c.objects[0]].record.Label
	c.getHolder(damaged.Object).disk.corruptCopy(getCopyKey(damaged.GetRef()))
	cl := c.clients[0]
	cl.process.Run(func() { cl.readObject(damaged.Object, func() {}) })
	return damaged
}

func (c *cluster) waitForRebuiltCopy(timeout time.Duration, damaged protocol.Label) {
	c.waitForCondition(timeout, "the document is rebuilt", func() bool { return c.oracle.objects[damaged.Object].record.Label.Transfer != damaged.Transfer })
	c.assertFirstObjectIs(getValue(damaged.Digest))
}

// waitForEncoderStep returns directly after the encoder of the next derivation has reached a step. Handoffs have the same later steps.
func (c *cluster) waitForEncoderStep(expected step) (encoder *host, transfer protocol.TransferID) {
	encoder = c.waitForStep(stepDerivationStarted)
	transfer = encoder.disk.incomingStreams[len(encoder.disk.incomingStreams)-1].header.Transfer
	for actor := (*host)(nil); expected != stepDerivationStarted && actor != encoder; {
		actor = c.waitForStep(expected)
	}
	return encoder, transfer
}

// collectReports gathers, from now on, what encoders report to their groups.
func (c *cluster) collectReports() (all *protocol.ReportSources) {
	all = &protocol.ReportSources{}
	c.holdMessages(func(from, to *host, message protocol.Message) bool {
		if from != nil && isGroupRequest[*protocol.ReportSources](from, to, message) && !c.isWitness(from, 0) {
			report := message.(*protocol.GroupRequest).Body.Message.(*protocol.ReportSources)
			all.FailedHolders, all.WrongStripes = append(all.FailedHolders, report.FailedHolders...), append(all.WrongStripes, report.WrongStripes...)
		}
		return false
	})
	return all
}

func TestDerivationInterruptedAtEachStepLeavesOneCopy(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*cluster, *host){
		"kill":    func(_ *cluster, h *host) { h.crashPeer(false) },
		"restart": func(_ *cluster, h *host) { h.restartPeer() },
		"pause":   func(_ *cluster, h *host) { h.process.Pause() },
		"isolate": func(c *cluster, h *host) { c.isolateHosts(h) },
		"danger":  func(_ *cluster, h *host) { h.setState(protocol.PeerDanger) },
	}
	for _, point := range []step{stepDerivationStarted, stepColumnsRequested, stepRangesComputed, stepBytesReceived, stepKeysWriting, stepCommitSent} {
		for _, party := range []string{"source", "encoder", "leader"} {
			for name, injectFault := range faults {
				t.Run(fmt.Sprintf("%s %s at %s", name, party, point), func(t *testing.T) {
					t.Parallel()
					runEncodedScript(t, smallObjectSize, func(c *cluster) {
						leader, _ := c.getRoles()
						source, damaged := c.hostsByID[c.listRows()[0].Holder], c.startRebuild()
						encoder, _ := c.waitForEncoderStep(point)
						injectFault(c, map[string]*host{"source": source, "encoder": encoder, "leader": leader}[party])
						c.waitForRebuiltCopy(5*time.Minute, damaged)
					})
				})
			}
		}
	}
}

func TestResumedEncoderUndoesNoOverwriteOrDelete(t *testing.T) {
	t.Parallel()
	for _, point := range []step{stepDerivationStarted, stepRangesComputed, stepBytesReceived, stepKeysWriting} {
		for _, pauseDuration := range []time.Duration{0, 2 * time.Minute} {
			for _, deletes := range []bool{false, true} {
				runEncodedScript(t, smallObjectSize, func(c *cluster) {
					c.startRebuild()
					encoder, _ := c.waitForEncoderStep(point)
					encoder.process.Pause()
					c.RunFor(pauseDuration)
					write, expected := c.storeFirstObject, resultOK
					if deletes {
						write, expected = c.deleteFirstObject, resultNotFound
					}
					written := c.assertResult(write(), resultOK)
					encoder.process.Resume()
					c.RunFor(time.Minute)
					read := c.assertResult(c.readFirstObject(), expected)
					c.assertTrue(read.value == written.value, "read value %d, expected %d", read.value, written.value)
				})
			}
		}
	}
}

func TestOneDerivationOutlastsBadSources(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		injectFault func(*host, copyKey)
		isReported  bool
	}{
		"dead":    {func(h *host, _ copyKey) { h.crashPeer(false) }, true},
		"damaged": {func(h *host, key copyKey) { h.disk.corruptCopy(key) }, false},
		"leaving": {func(h *host, _ copyKey) { h.setState(protocol.PeerDanger) }, false},
		"lying":   {func(h *host, _ copyKey) { h.disk.sendsWrongColumns = true }, true},
	} {
		t.Run(name, func(t *testing.T) {
			runEncodedScript(t, smallObjectSize, func(c *cluster) {
				reports, damaged := c.collectReports(), c.startRebuild()
				encoder, transfer := c.waitForEncoderStep(stepDerivationStarted)
				rows := slices.DeleteFunc(c.listRows(), func(row protocol.ShardLocation) bool { return row.Holder == encoder.record.ID })
				source := c.hostsByID[rows[0].Holder]
				test.injectFault(source, getCopyKey(rows[0].Label.GetRef()))
				c.waitForCondition(time.Minute, "the first derivation commits", func() bool { return c.oracle.durableCopies[copyKey{damaged.Object, transfer}] != nil })
				c.waitForRebuiltCopy(time.Second, damaged)
				c.assertTrue(slices.Contains(reports.FailedHolders, source.record.ID) == test.isReported, "the reported holders are %v; the source is %s", reports.FailedHolders, source)
				source.disk.sendsWrongColumns = false
			})
		})
	}
}

// plantedSlots has the first slot without a member.
const plantedSlots protocol.SlotSet = 1 << 8

// injectWrongRow encodes the documents with one row that has a valid digest of its own, and returns its stripe.
func (c *cluster) injectWrongRow() protocol.StripeID {
	for _, h := range c.hosts {
		h.disk.miscomputedSlots = plantedSlots
	}
	c.setRotationPaused(true)
	c.loadLargeObjects(smallObjectSize)
	c.waitForEncodedDocuments(10 * time.Minute)
	for _, h := range c.hosts {
		h.disk.miscomputedSlots = 0
	}
	return c.listRows()[0].Label.Object.GetStripe()
}

// listWrongSlots returns the slots of the wrong rows on all disks.
func (c *cluster) listWrongSlots() (slots protocol.SlotSet) {
	for _, h := range c.hosts {
		for key, stored := range h.disk.copies {
			if key.object.IsParity() && stored.label.Digest != getParityDigest(key.object) {
				slots.AddSlot(key.object.GetSlot())
			}
		}
	}
	return slots
}

// waitForCorrectParity also fails the run if a further row is computed from the planted one.
func (c *cluster) waitForCorrectParity(timeout time.Duration) {
	c.waitForCondition(timeout, "no disk has a wrong row", func() bool {
		slots := c.listWrongSlots()
		c.assertTrue(slots&^plantedSlots == 0, "the slots with wrong rows are %016b, expected only %016b", slots, plantedSlots)
		return slots == 0
	})
}

func TestRebuildFindsAndAvoidsAWrongRow(t *testing.T) {
	t.Parallel()
	runScript(t, encodingShape, func(c *cluster) {
		wrong := c.injectWrongRow()
		reports, derivationCount, damaged := c.collectReports(), c.countDerivations(), c.startRebuild()
		// The report starts a replacement within milliseconds, so the count is read at the same event.
		c.assertTrue(c.RunUntil(time.Minute, func() bool { return slices.Contains(reports.WrongStripes, wrong) }), "stripe %s is not reported", wrong)
		c.assertTrue(*derivationCount == 1, "the report came from derivation %d, expected the first", *derivationCount)
		c.waitForRebuiltCopy(time.Second, damaged)
		c.waitForCorrectParity(10 * time.Minute)
	})
}

func TestFillSpreadsNoWrongRow(t *testing.T) {
	t.Parallel()
	size := encodingShape
	size.peerCount = 48 // With fewer, the deletes would wait until their slots have been filled from the members.
	runScript(t, size, func(c *cluster) {
		wrong, reports := c.injectWrongRow(), c.collectReports()
		// The rows for their slots have no recorded digest, so only the decoded members can show that a source is wrong.
		c.runOperations(repairplan.LazyMissingCount, func(cl *client, index int, done func()) { cl.deleteObject(c.objects[index], false, done) })
		c.waitForCorrectParity(time.Hour)
		c.assertTrue(slices.Contains(reports.WrongStripes, wrong), "the reported stripes are %v, expected %s", reports.WrongStripes, wrong)
	})
}

func TestRepeatedHintDoesNotReplaceTheOutputs(t *testing.T) {
	t.Parallel()
	runEncodedScript(t, smallObjectSize, func(c *cluster) {
		leader, _ := c.getRoles()
		deliverCommit, damaged := c.holdMessages(isGroupRequest[*protocol.Commit]), c.startRebuild()
		encoder, transfer := c.waitForEncoderStep(stepCommitSent)
		hint, derivationCount := &protocol.StartDerivation{Transfer: transfer}, c.countDerivations()
		leader.process.Run(func() {
			reactor.Call(leader.process.Reactor, encoder.record.ID, hint, time.Second, func(*protocol.Done, error) {})
		})
		c.RunFor(time.Second)
		c.assertTrue(*derivationCount == 0, "the hint started %d derivations, expected 0", *derivationCount)
		c.passMessages()
		deliverCommit()
		c.waitForRebuiltCopy(time.Second, damaged)
	})
}

func TestLongStripeStartsAgainWithoutALostSource(t *testing.T) {
	t.Parallel()
	runEncodedScript(t, 5<<20, func(c *cluster) {
		damaged := c.startRebuild()
		encoder, _ := c.waitForEncoderStep(stepRangesComputed)
		derivationCount := c.countDerivations()
		rows := slices.DeleteFunc(c.listRows(), func(row protocol.ShardLocation) bool { return row.Holder == encoder.record.ID })
		c.hostsByID[rows[0].Holder].crashPeer(true)
		c.waitForRebuiltCopy(5*time.Minute, damaged)
		c.assertTrue(c.getHolder(damaged.Object) == encoder, "the first encoder has given up, and %d further derivations have started", *derivationCount)
	})
}

func TestEncoderInDangerStopsReading(t *testing.T) {
	t.Parallel()
	runScript(t, encodingShape, func(c *cluster) {
		c.loadLargeObjects(32 << 20)
		encoder, _ := c.waitForEncoderStep(stepRangesComputed)
		encoder.setState(protocol.PeerDanger)
		c.RunFor(time.Second)
		c.assertTrue(len(encoder.disk.incomingStreams) == 0, "the encoder still has the space of %d transfers", len(encoder.disk.incomingStreams))
	})
}

// Each source needs several epochs for its column, so every one of them moves while it is read.
func TestLongStripeFollowsItsRotatingSources(t *testing.T) {
	t.Parallel()
	runScript(t, encodingShape, func(c *cluster) {
		c.loadLargeObjects(64 << 20)
		for _, h := range c.hosts {
			h.downlink.rate = defaultLinkRate
		}
		encoder, transfer := c.waitForEncoderStep(stepDerivationStarted)
		startedAt := c.GetNow()
		c.waitForCondition(time.Hour, "the first derivation commits", func() bool {
			return slices.ContainsFunc(encoder.disk.listCopyKeys(), func(key copyKey) bool { return key.transfer == transfer })
		})
		c.assertTrue(c.GetNow()-startedAt > 2*c.epoch, "the derivation took only %s", c.GetNow()-startedAt)
	})
}

func TestBulkLoadGoesBeforeItsEncodingForHalfAnEpoch(t *testing.T) {
	t.Parallel()
	size := encodingShape
	size.objectCount = 300 // Up to 256 waiting documents may get early stripes.
	runScript(t, size, func(c *cluster) {
		c.setRotationPaused(true)
		c.RunFor(5 * time.Second)
		c.loadObjectsByClass(smallObjectSize)
		derivationCount, startedAt := c.countDerivations(), c.GetNow()
		for *derivationCount == 0 && c.GetNow()-startedAt < c.epoch {
			c.reimportFirstObject()
		}
		delay := c.GetNow() - startedAt
		c.assertTrue(delay > c.epoch/3 && delay < 2*c.epoch/3, "the first derivation starts after %s of stores, expected half of the epoch of %s", delay, c.epoch)
	})
}

func TestEncoderAbandonsASlowSource(t *testing.T) {
	t.Parallel()
	runEncodedScript(t, 1<<20, func(c *cluster) {
		reports, damaged := c.collectReports(), c.startRebuild()
		encoder, _ := c.waitForEncoderStep(stepDerivationStarted)
		rows := slices.DeleteFunc(c.listRows(), func(row protocol.ShardLocation) bool { return row.Holder == encoder.record.ID })
		source := c.hostsByID[rows[0].Holder]
		source.pace = 100
		c.waitForRebuiltCopy(6*time.Minute, damaged)
		c.assertTrue(slices.Contains(reports.FailedHolders, source.record.ID), "the reported holders are %v, expected %s", reports.FailedHolders, source)
		source.pace = 0
	})
}
