package simulator

import (
	"errors"
	"slices"
	"testing"
	"time"

	"custody/internal/core/recovery"
	"custody/internal/protocol"
	"custody/test/simulator/simnet"
	"custody/test/testassert"
)

// misreadCase is one combination of a label fault, a state of its holder, and a recovery that one witness survives.
type misreadCase struct {
	fault, state, recovery string
	objectCount            int  // With 1, the holder finds no label at all.
	changesStateFirst      bool // Otherwise the state changes after the recovery.
	restartIndex           int  // Of the step after which the holder restarts. It may be out of range.
}

func listMisreadCases(fault string) (cases []misreadCase) {
	for _, state := range []string{"active", "danger", "leaving", "revoked"} {
		for _, phase := range []string{"none", "running", "finished"} {
			for variant := range 16 {
				cases = append(cases, misreadCase{fault, state, phase, 1 + variant%2, variant/2%2 == 0, variant / 4})
			}
		}
	}
	return cases
}

func TestUnlabelledBytesStayExactlyWhileAGroupListsTheirCopy(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"stale", "zeroed", "unreadable"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			for index, selected := range listMisreadCases(fault) {
				size, seed := getRecoveryShape(), *firstSeed+uint64(index)
				size.objectCount = selected.objectCount
				if result := runScenario(seed, getTraceOutput(), func(*simnet.World) shape { return size }, selected.runScript); result.Err != nil {
					t.Errorf("%+v, seed %d: %v", selected, seed, result.Err)
				}
			}
		})
	}
}

func (m misreadCase) runScript(c *cluster) {
	c.setRotationPaused(true)
	c.loadObjects(smallObjectSize)
	c.RunFor(2 * time.Second)
	c.waitForTrustedReplicas()
	faultTarget, keys := c.getHolder(c.objects[0]), []copyKey{c.oracle.objects[c.objects[0]].getCopyKey()}
	faultTarget.crashPeer(false)
	if m.fault == "unreadable" {
		faultTarget.disk.unreadableLabels = keys
	} else {
		faultTarget.disk.zeroedLabels, faultTarget.disk.readsStalePage, faultTarget.disk.requiresRetention = keys, m.fault == "stale", true
	}
	faultTarget.disk.lacksChecksum = true
	for key := range faultTarget.disk.copies {
		c.oracle.lostCopies[key] = m.state == "revoked" // A recovery asks no revoked peer.
	}
	changeState := func() {
		if m.state == "revoked" {
			c.findRunningHost(faultTarget).saveOrder(c.signOrder(protocol.Order{Kind: protocol.OrderRevoke, Peers: []protocol.PeerID{faultTarget.record.ID}}))
			c.RunFor(5 * time.Second)
		}
		faultTarget.startPeer()
		if state, found := map[string]protocol.PeerState{"danger": protocol.PeerDanger, "leaving": protocol.PeerLeaving}[m.state]; found {
			faultTarget.setState(state)
		}
	}
	recoverGroup := func() {
		if faultTarget.startPeer(); m.recovery == "none" {
			return
		}
		c.RunFor(c.DrawDuration(0, 10*time.Second))
		c.destroyWitnesses(c.listWitnesses()[0])
		if m.recovery == "finished" {
			faultTarget.process.Run(faultTarget.node.Holder.ClearDamage) // Otherwise the recovery waits for an unreadable label.
		}
		if run := c.startRecovery(c.findRunningHost(faultTarget), recovery.Options{AcceptsLoss: true}).requireThrough(recovery.StepOpen); m.recovery == "finished" {
			run.requireFinish()
		}
	}
	steps := []func(){recoverGroup, changeState}
	if m.changesStateFirst {
		slices.Reverse(steps)
	}
	for index, runStep := range append(steps, func() { c.RunFor(30 * time.Second) }) {
		runStep()
		if c.RunFor(15 * time.Second); index == m.restartIndex {
			faultTarget.restartPeer()
		}
		c.RunFor(15 * time.Second)
		c.assertTrue(!faultTarget.node.Holder.IsEmpty() || faultTarget.disk.retainsUnlabelledSpace, "the holder is safe after step %d", index)
	}

	faultTarget.disk.zeroedLabels, faultTarget.disk.unreadableLabels, faultTarget.disk.requiresRetention = nil, nil, false
	switch m.state {
	case "revoked":
		receiver := c.findRunningHost(append(c.listWitnesses(), faultTarget)...)
		receiver.saveOrder(c.signOrder(protocol.Order{Kind: protocol.OrderSalvage, Peers: []protocol.PeerID{faultTarget.record.ID, receiver.record.ID}}))
	case "active":
		faultTarget.setState(protocol.PeerDanger)
	}
	c.waitUntilEmpty(faultTarget)
	if m.recovery == "running" {
		c.resumeRecovery(c.findRunningHost(faultTarget))
	}
	c.waitForCondition(time.Minute, "the emptied holder is safe", func() bool { return faultTarget.node.Holder.IsEmpty() && !faultTarget.disk.retainsUnlabelledSpace })
	c.assertFirstObjectIs(1)
}

func TestDeposedLeaderReleasesNoUnlabelledBytes(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		leader, _ := c.getRoles()
		leader.process.Pause()
		removeLeaderCut := c.isolateHosts(leader)
		c.RunFor(10 * time.Second)
		_, receiver := c.handOffWithoutWipe()
		removeCut := c.isolateHosts(leader, receiver)
		removeLeaderCut()
		receiver.disk.readsStalePage, receiver.disk.requiresRetention = true, true
		receiver.restartWithZeroedLabel(c.oracle.objects[c.objects[0]].record.Label.GetRef())
		c.RunFor(time.Second)
		leader.process.Resume()
		c.RunFor(c.DrawDuration(0, time.Second))
		receiver.restartPeer() // Its query arrives before the leader steps down.
		c.RunFor(time.Minute)
		receiver.disk.zeroedLabels, receiver.disk.requiresRetention = nil, false
		removeCut()
	})
}

func TestRebootedPeerIsSafeBesideAnUnavailableGroup(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		emptied := c.findRunningHost(append(c.listWitnesses(), c.getHolder(c.objects[0]))...)
		emptied.cutPower()
		emptied.disk.lacksChecksum = true
		c.isolateHosts(c.listWitnesses()...)
		emptied.startPeer()
		emptied.setState(protocol.PeerDanger)
		c.waitForCondition(time.Minute, "the peer is safe", func() bool { return !emptied.disk.retainsUnlabelledSpace })
	})
}

func TestBytesOfAStaleLabelPageStayWhileItsGroupIsUnavailable(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		faultTarget := c.getHolder(c.objects[0])
		faultTarget.cutPower()
		c.isolateHosts(c.listWitnesses()...)
		faultTarget.disk.readsStalePage, faultTarget.disk.requiresRetention = true, true
		faultTarget.restartWithZeroedLabel(c.oracle.objects[c.objects[0]].record.Label.GetRef())
		faultTarget.setState(protocol.PeerDanger)
		c.RunFor(5 * time.Minute)
		faultTarget.disk.zeroedLabels, faultTarget.disk.requiresRetention = nil, false
	})
}

func TestAbsentKeptVersionRetainsNoBytesOfAPeerThatLostPowerWithoutACopyOfItsGroup(t *testing.T) {
	t.Parallel()
	testassert.RequireNoError(t, findRetentionBesideAbsentKeptVersion(t, nil))
}

// The peer lost power while it had another copy of that group.
func TestKnownIssueAbsentKeptVersionRetainsTheBytesOfARebootedPeer(t *testing.T) {
	t.Parallel()
	testassert.ExpectKnownIssue(t, findRetentionBesideAbsentKeptVersion(t, []protocol.GroupID{0}))
}

// The surviving witness misses an overwrite, so the recovery keeps the record of a version whose copy is already wiped.
func findRetentionBesideAbsentKeptVersion(t *testing.T, indexedGroups []protocol.GroupID) (violation error) {
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		survivor, emptied := c.listWitnesses()[0], c.getHolder(c.objects[0])
		overwritten := c.oracle.objects[c.objects[0]].record.Label.GetRef()
		survivor.crashPeer(false)
		c.assertResult(c.storeFirstObject(), resultOK)
		c.waitForCondition(time.Minute, "the overwritten copy is wiped", func() bool { return emptied.disk.checkCopy(overwritten) != protocol.CodeOK })
		c.destroyWitnesses(survivor)
		c.endFaults()
		c.requirePlan().requireFinish()
		kept := c.getFirstKeptRecord()
		c.assertTrue(kept.Label.GetRef() == overwritten && kept.Damage == protocol.CodeUnrecovered, "the kept record is %+v, expected the unrecovered copy %+v", kept, overwritten)
		emptied.cutPower()
		emptied.disk.lacksChecksum, emptied.disk.indexedGroups = true, append(emptied.disk.indexedGroups, indexedGroups...)
		emptied.startPeer()
		emptied.setState(protocol.PeerDanger)
		c.waitUntilEmpty(emptied)
		if c.RunFor(5 * time.Minute); emptied.disk.retainsUnlabelledSpace {
			violation = errors.New("a peer without copies is not safe, although the recovery has finished")
		}
		c.discardKeptVersions()
		c.waitForCondition(time.Minute, "the peer is safe after the discard", func() bool { return !emptied.disk.retainsUnlabelledSpace })
	})
	return violation
}

func TestIncompleteNotificationReleasesNoUnlabelledBytes(t *testing.T) {
	t.Parallel()
	size := spareShape
	size.objectCount = 2
	runPausedScript(t, size, func(c *cluster) {
		faultTarget, ref := c.getHolder(c.objects[0]), c.oracle.objects[c.objects[0]].record.Label.GetRef()
		c.RewriteMessage = func(message protocol.Message) protocol.Message {
			if notification, isNotification := message.(*protocol.CopyNotification); isNotification {
				others := slices.DeleteFunc(slices.Clone(notification.Copies), func(other protocol.CopyRef) bool { return other == ref })
				return &protocol.CopyNotification{Group: notification.Group, Copies: others}
			}
			return message
		}
		faultTarget.disk.readsStalePage, faultTarget.disk.requiresRetention = true, true
		faultTarget.restartWithZeroedLabel(ref)
		c.RunFor(time.Minute)
		c.RewriteMessage, faultTarget.disk.zeroedLabels, faultTarget.disk.requiresRetention = nil, nil, false
	})
}

func TestEvacuationGetsTheRetainedSpaceOfRebootedReceivers(t *testing.T) {
	t.Parallel()
	testassert.SkipIfShort(t)
	size := spareShape
	size.groupCount = 200
	runPausedScript(t, size, func(c *cluster) {
		sender := c.getHolder(c.objects[0])
		for _, h := range c.hosts {
			h.cutPower()
			h.disk.lacksChecksum, h.disk.quota, h.disk.unlabelledByteCount = true, 1<<30, 1<<30
		}
		for _, h := range c.hosts {
			h.startPeer()
		}
		sender.setState(protocol.PeerDanger)
		c.waitForCondition(time.Minute, "the sender has no copy", func() bool { return len(sender.disk.copies) == 0 })
	})
}

// revokeReceiverBeforeWipe returns the stopped peer whose spare is the last copy of the first object.
func (c *cluster) revokeReceiverBeforeWipe() *host {
	sender, receiver := c.handOffWithoutWipe()
	receiver.destroyHost()
	c.issueOrder(protocol.Order{Kind: protocol.OrderRevoke, Peers: []protocol.PeerID{receiver.record.ID}})
	c.RunFor(15 * time.Second)
	return sender
}

func TestKnownIssueStaleLabelPageLosesASpare(t *testing.T) {
	t.Parallel()
	testassert.ExpectKnownIssue(t, findReleaseOfASpare(t, false))
}

func TestStaleLabelPageAfterACleanStopKeepsASpare(t *testing.T) {
	t.Parallel()
	testassert.RequireNoError(t, findReleaseOfASpare(t, true))
}

// findReleaseOfASpare starts the peer with the last copy of a document on a stale label page.
func findReleaseOfASpare(t *testing.T, wasClosed bool) (violation error) {
	runPausedScript(t, spareShape, func(c *cluster) {
		sender := c.revokeReceiverBeforeWipe()
		for key := range sender.disk.copies {
			sender.disk.zeroedLabels = append(sender.disk.zeroedLabels, key)
		}
		sender.disk.readsStalePage, sender.disk.permitsRelease, sender.disk.wasClosed = true, true, wasClosed
		sender.startPeer()
		if c.RunFor(time.Minute); !sender.disk.retainsUnlabelledSpace {
			violation = errors.New("the peer has released the bytes of the last copy")
		}
		sender.disk.zeroedLabels = nil
		sender.restartPeer()
		c.waitUntilEmpty(sender)
	})
	return violation
}

// This peer and its group observe the same as those of TestKnownIssueStaleLabelPageLosesASpare.
func TestRebootedPeerIsSafeBesideALostDocument(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		sender := c.revokeReceiverBeforeWipe()
		rebooted := c.findRunningHost(sender)
		rebooted.cutPower()
		rebooted.disk.lacksChecksum = true
		rebooted.startPeer()
		c.RunFor(time.Minute)
		c.assertTrue(!rebooted.disk.retainsUnlabelledSpace, "a healthy peer retains the bytes of its wiped copies")
		sender.startPeer()
		c.waitUntilEmpty(sender)
	})
}
