package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/core/recovery"
	"custody/internal/protocol"
)

var leaseShape = shape{peerCount: 13, groupCount: 1, witnessCount: 3, objectCount: 1, clientCount: 1, epoch: time.Hour}

// runBesideRevokedGroup cuts the witnesses and the holder off from the other peers, but not from the clients. It recovers
// the group at once, overwrites the object, and expects a reader to get the new version.
// Gossip keeps succeeding among the revoked peers. The views of the other peers reach the reader last.
func runBesideRevokedGroup(c *cluster, isReaderCutOff bool, selectReader func(running *client) *client) {
	c.loadObjects(smallObjectSize)
	c.RunFor(time.Minute)
	c.assertFirstObjectIs(1)
	reader := c.clients[0]
	s := &revocationScenario{isRevoked: true, absent: append(c.listWitnesses(), c.getHolder(c.objects[0]))}
	s.recoveryScenario = recoveryScenario{injector: &injector{cluster: c}, group: c.oracle.groups[0]}
	isCutOff := func(id protocol.PeerID) bool {
		return s.isAbsent(c.hostsByID[id]) || isReaderCutOff && id == reader.process.Caller.ID
	}
	c.addCut(func(from, to protocol.PeerID) bool {
		return isCutOff(from) != isCutOff(to) && (isReaderCutOff || from != reader.process.Caller.ID && to != reader.process.Caller.ID)
	})
	s.recoverGroup(true)
	c.clients[0] = c.startClientWithCache(protocol.RoleWriter, reader.contacts)
	stored := c.assertResult(c.storeFirstObject(), resultOK)

	isReaderCutOff, reader = false, selectReader(reader)
	c.Intercept = func(from, to protocol.PeerID, envelope protocol.Envelope, deliver func()) bool {
		_, isView := envelope.Body.Message.(*protocol.View)
		isDelayed := isView && to == reader.process.Caller.ID && !isCutOff(from)
		if isDelayed {
			c.Schedule(500*time.Millisecond, deliver)
		}
		return isDelayed
	}
	c.clients[0] = reader
	c.assertFirstObjectIs(stored.value)
}

func TestClientThatWasCutOffWithRevokedPeersComparesViewsAgain(t *testing.T) {
	t.Parallel()
	runScript(t, leaseShape, func(c *cluster) {
		runBesideRevokedGroup(c, true, func(running *client) *client { return running })
	})
}

func TestRunningClientTrustsNoComparisonFromBeforeARecovery(t *testing.T) {
	t.Parallel()
	runScript(t, leaseShape, func(c *cluster) {
		runBesideRevokedGroup(c, false, func(running *client) *client { return running })
	})
}

func TestNoRevokedPeerCountsAsConnectedOnceARebuiltGroupIsOpen(t *testing.T) {
	t.Parallel()
	runScript(t, leaseShape, func(c *cluster) {
		runBesideRevokedGroup(c, false, func(running *client) *client {
			revoked := slices.DeleteFunc(slices.Clone(c.bootstrapMembers), func(record protocol.PeerRecord) bool { return !c.hostsByID[record.ID].isGivenUp })
			return c.startClientWithCache(running.process.Caller.Role, revoked)
		})
	})
}

func TestUploadToRevokedPeersThatOutlastsARecoveryIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	runScript(t, leaseShape, func(c *cluster) {
		const uploadSeconds, downlinkRate = 150, 1 << 20
		c.loadObjects(smallObjectSize)
		c.RunFor(time.Minute)
		writer, hasEnded := c.clients[0], false
		for _, h := range c.hosts {
			h.downlink.rate = downlinkRate
		}
		var stored *operation
		writer.process.Run(func() {
			stored = writer.storeObjects(c.objects, uploadSeconds*downlinkRate, false, func() { hasEnded = true })[0]
		})
		c.RunFor(5 * time.Second)
		s := &revocationScenario{isRevoked: true, absent: c.listWitnesses()}
		s.recoveryScenario = recoveryScenario{injector: &injector{cluster: c}, group: c.oracle.groups[0]}
		for pending := range s.group.ledger.IterateTransfers() {
			s.absent = append(s.absent, c.hostsByID[pending.Receiver])
		}
		isWriterCutOff, writerID := true, writer.process.Caller.ID
		isCutOff := func(id protocol.PeerID) bool { return id == writerID || s.isAbsent(c.hostsByID[id]) }
		c.addCut(func(from, to protocol.PeerID) bool {
			return isCutOff(from) != isCutOff(to) && (isWriterCutOff || from != writerID && to != writerID)
		})
		s.recoverGroup(true)
		c.observeStep = func(reached step, h *host) {
			isWriterCutOff = isWriterCutOff && (reached != stepCommitSent || !s.isAbsent(h))
		}
		c.waitForCondition(5*time.Minute, "the store ends", func() bool { return hasEnded })
		c.assertTrue(!isWriterCutOff, "expected that the revoked receiver commits after the recovery")
		c.assertResult(stored, resultUnknown)
	})
}

func TestRecoveryBesideOutdatedSurvivorConfirmsNoAbsenceUntilTheLossIsAccepted(t *testing.T) {
	t.Parallel()
	size := getRecoveryShape()
	size.epoch = time.Hour
	runScript(t, size, func(c *cluster) {
		leader, followers := c.getRoles()
		c.RunFor(5 * time.Second)
		survivor := followers[0]
		survivor.crashPeer(false)
		c.assertResult(c.storeFirstObject(), resultOK)
		for _, h := range append(followers[1:], leader, c.getHolder(c.objects[0])) {
			h.destroyHost()
		}
		survivor.startPeer()
		c.RunFor(5 * time.Second)
		c.expectRefusalUntilLossIsAccepted()
	})
}

// A witness has copies of its group if it was recruited while it held them, and no remaining peer knows whether it did.
func TestRecoveryBesideRevokedWitnessesConfirmsNoAbsenceUntilTheLossIsAccepted(t *testing.T) {
	t.Parallel()
	runScript(t, getRecoveryShape(), func(c *cluster) {
		c.RunFor(5 * time.Second)
		c.destroyWitnesses()
		c.expectRefusalUntilLossIsAccepted()
	})
}

func (c *cluster) expectRefusalUntilLossIsAccepted() {
	c.startRecovery(c.findRunningHost(), recovery.Options{}).requireThrough(recovery.StepFinish)
	c.assertResult(c.readFirstObject(), resultRefused)
	c.resumeRecovery(c.findRunningHost())
	c.assertResult(c.readFirstObject(), resultNotFound)
}
