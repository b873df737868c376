package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// requireGrant makes one peer grant the generation that follows replaced.
func (c *cluster) requireGrant(administrator *client, h *host, replaced protocol.Generation) {
	isGranted := false
	administrator.process.Run(func() {
		request := &protocol.ClaimGenerations{Claims: []protocol.GenerationClaim{{Generation: replaced + 1, Replaced: replaced}}}
		reactor.Call(administrator.process.Reactor, h.record.ID, request, time.Second, func(grants *protocol.ClaimGrants, err error) {
			isGranted = err == nil && grants.Codes[0] == protocol.CodeOK
		})
	})
	c.assertTrue(c.RunUntil(time.Second, func() bool { return isGranted }), "peer %s refused the claim", h)
}

// recoverGroup starts the next generation of group 0 on a peer, and returns the administrator once the group answers.
func (c *cluster) recoverGroup(bootstrapMember *host) *client {
	administrator := c.startClient(protocol.RoleAdministrator)
	replaced := c.oracle.groups[0].position.GetGeneration()
	c.requireGrant(administrator, bootstrapMember, replaced)
	administrator.process.Run(func() {
		request := &protocol.RecoverGroup{Generation: replaced + 1, AcceptsLostWrites: true}
		reactor.Call(administrator.process.Reactor, bootstrapMember.record.ID, request, time.Second, func(route *protocol.GroupConfig, err error) {
			c.assertNoError(err)
			administrator.table.Routes.MergeGroupConfig(*route)
		})
	})
	_, err := requestGroup[*protocol.GroupStatus](c, administrator, &protocol.GetGroupStatus{})
	c.assertNoError(err)
	return administrator
}

// adoptCopies offers the copies of every running peer to the recovering group.
func (c *cluster) adoptCopies(administrator *client) {
	for _, h := range c.listRunningHosts() {
		for _, batch := range h.disk.listBatches() {
			command := &protocol.Adopt{Holder: h.record.ID, Labels: batch.Labels, Generation: c.oracle.groups[0].position.GetGeneration()}
			_, err := requestGroup[*protocol.Outcome](c, administrator, command)
			c.assertNoError(err)
		}
	}
}

func (c *cluster) finishRecovery(administrator *client) {
	c.adoptCopies(administrator)
	generation := c.oracle.groups[0].position.GetGeneration()
	_, err := requestGroup[*protocol.RecoveryProgress](c, administrator, &protocol.RecordProgress{Generation: generation, OpensGroup: true})
	c.assertNoError(err)
	_, err = requestGroup[*protocol.Done](c, administrator, &protocol.FinishRecovery{Generation: generation, RetainsEvidence: true})
	c.assertNoError(err)
}

func getRecoveryShape() shape {
	size := spareShape
	size.peerCount = 14
	return size
}

func TestRecoveryFromStaleSurvivorKeepsLastCopy(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		leader, followers := c.getRoles()
		removeCut := c.isolateHosts(followers[2], followers[3])
		sender := c.getHolder(c.objects[0])
		sender.setState(protocol.PeerDanger)
		c.waitForCondition(10*time.Second, "the sender has wiped", func() bool { return len(sender.disk.copies) == 0 })
		receiver := c.getHolder(c.objects[0])
		for _, h := range []*host{leader, followers[0], followers[1]} {
			h.destroyHost()
		}
		removeCut()
		administrator := c.recoverGroup(followers[2])
		receiver.restartPeer()
		c.RunFor(5 * time.Minute)
		// A receiver that has lost the order to pause in its restart hands the copy off.
		c.assertTrue(len(c.listIntactCopies(c.oracle.objects[c.objects[0]].record.Label)) == 1, "the last copy was wiped before its adoption")
		c.assertResult(c.readFirstObject(), resultRefused)
		c.finishRecovery(administrator)
		c.assertFirstObjectIs(1)
	})
}

func TestRecoveryWithoutSurvivorRefusesUntilHolderReturns(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		stale := c.getHolder(c.objects[0])
		stale.crashPeer(false)
		stored := c.assertResult(c.storeFirstObject(), resultOK)
		current := c.getHolder(c.objects[0])
		current.crashPeer(false)
		c.destroyWitnesses()
		administrator := c.recoverGroup(c.listRunningHosts()[0])
		c.adoptCopies(administrator)
		c.assertResult(c.readFirstObject(), resultRefused)
		c.endFaults()
		c.RunFor(5 * time.Second)
		c.finishRecovery(administrator)
		c.assertFirstObjectIs(stored.value)
	})
}

func TestRecoveryDuringRotationKeepsOneCopyOfEveryObject(t *testing.T) {
	t.Parallel()
	size := getRecoveryShape()
	size.objectCount, size.unusedGroupCount, size.epoch = 6, 60, 2*time.Second
	for survivorCount := range 3 {
		for _, staleTime := range []time.Duration{0, time.Second, 5 * time.Second} {
			runScript(t, size, func(c *cluster) {
				c.loadObjects(smallObjectSize)
				witnesses := c.listWitnesses()
				removeCut := c.isolateHosts(witnesses[:survivorCount]...)
				c.RunFor(staleTime)
				c.waitForStep([]step{stepKeysWriting, stepCommitSent, stepEntryApplied, stepWiping}[c.Random.IntN(4)])
				for _, h := range witnesses[survivorCount:] {
					h.destroyHost()
				}
				removeCut()
				c.RunFor(c.DrawDuration(time.Second, 10*time.Second))
				bootstrapMember := c.listRunningHosts()[0]
				if survivorCount > 0 {
					bootstrapMember = witnesses[0]
				}
				c.finishRecovery(c.recoverGroup(bootstrapMember))
				c.checkConvergence()
			})
		}
	}
}

func TestFailedWipeIsNotRepeatedOnAdoptedCopy(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		sender := c.getHolder(c.objects[0])
		sender.disk.isReadOnly = true
		sender.setState(protocol.PeerDanger)
		c.waitForStep(stepWiping)
		receiver := c.getHolder(c.objects[0])
		receiver.crashPeer(false)
		c.destroyWitnesses()
		administrator := c.recoverGroup(c.listHosts(func(h *host) bool { return h.isRunning() && h != sender })[0])
		c.adoptCopies(administrator)
		sender.disk.isReadOnly = false
		receiver.startPeer()
		c.RunFor(10 * time.Second)
		c.finishRecovery(administrator)
		c.assertFirstObjectIs(1)
	})
}

func TestWitnessesOfReplacedGenerationDeleteTheirReplicas(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		leader, followers := c.getRoles()
		for _, h := range []*host{leader, followers[0], followers[1]} {
			h.crashPeer(false)
		}
		c.finishRecovery(c.recoverGroup(followers[2]))
		stored := c.assertResult(c.storeFirstObject(), resultOK)
		c.endFaults()
		c.waitUntil(time.Minute, c.checkGroups)
		c.assertFirstObjectIs(stored.value)
	})
}

func TestRecoveryFromDeposedLeaderIgnoresItsUncommittedEntries(t *testing.T) {
	t.Parallel()
	for _, storesAgain := range []bool{false, true} {
		runPausedScript(t, getRecoveryShape(), func(c *cluster) {
			deposed, followers := c.getRoles()
			c.holdMessages(func(from, to *host, message protocol.Message) bool {
				return (from == deposed || to == deposed) && hasRaftMessage(message)
			})
			// These entries never commit. The majority uses their indexes for a store and a handoff.
			for range 6 {
				c.proposeEntry(deposed)
			}
			c.waitForCondition(20*time.Second, "the majority has a leader", func() bool { return slices.ContainsFunc(followers, isLeader) })
			expected := value(1)
			if storesAgain {
				expected = c.assertResult(c.storeFirstObject(), resultOK).value
			}
			sender := c.getHolder(c.objects[0])
			sender.setState(protocol.PeerDanger)
			c.waitForCondition(20*time.Second, "the sender has wiped", func() bool { return len(sender.disk.copies) == 0 })
			for _, h := range followers {
				h.destroyHost()
			}
			c.passMessages()
			c.finishRecovery(c.recoverGroup(deposed))
			c.assertFirstObjectIs(expected)
		})
	}
}

func TestBootstrapMemberOfAbandonedRecoveryDoesNotFormSecondGroup(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		c.destroyWitnesses()
		bootstrapMembers := slices.DeleteFunc(c.listRunningHosts(), func(h *host) bool { return h == c.getHolder(c.objects[0]) })
		// The first bootstrap member starts generation 1, but neither its reply nor its gossip arrives.
		abandoned := bootstrapMembers[0]
		administrator := c.startClient(protocol.RoleAdministrator)
		c.requireGrant(administrator, abandoned, 0)
		c.holdMessages(func(from, _ *host, _ protocol.Message) bool { return from == abandoned })
		administrator.process.Run(func() {
			administrator.process.Reactor.Notify(abandoned.record.ID, &protocol.RecoverGroup{Generation: 1, AcceptsLostWrites: true})
		})
		c.waitForCondition(5*time.Second, "the first bootstrap member leads", func() bool { return isLeader(abandoned) })
		abandoned.process.Pause()
		// The oracle follows one log per generation, so it must not know of the abandoned one.
		c.oracle.groups[0].position, c.oracle.groups[0].applied = 0, map[protocol.Position]appliedState{}
		clear(c.oracle.groups[0].bootstrapMembers)
		c.finishRecovery(c.recoverGroup(bootstrapMembers[1]))
		stored := c.assertResult(c.storeFirstObject(), resultOK)
		clear(c.oracle.groups[0].bootstrapMembers)
		// The first bootstrap member tries to recruit before a poll tells it that it was replaced.
		// A recruited learner may delete its replica before its promotion, so the test counts the replies to CreateReplica.
		probeCount, createdReplicaCount := 0, 0
		c.holdMessages(func(from, to *host, message protocol.Message) bool {
			if _, isProbe := message.(*protocol.ProbeMembership); isProbe && from == abandoned && to.isRunning() && to.node.Witness.GetReplica(0) == nil {
				probeCount++
			}
			if _, isCreated := message.(*protocol.Member); isCreated && to == abandoned {
				createdReplicaCount++
			}
			_, isPoll := message.(*protocol.PollReplica)
			return from == abandoned && isPoll
		})
		abandoned.process.Resume()
		c.RunFor(20 * time.Second)
		c.assertTrue(probeCount > 0 && createdReplicaCount == 0,
			"the first bootstrap member sent %d probes to peers without a replica and created %d replicas, expected at least 1 and 0", probeCount, createdReplicaCount)
		c.endFaults()
		c.waitForCondition(time.Minute, "the first bootstrap member has deleted its replica", func() bool { return abandoned.node.Witness.GetLedger(0) == nil })
		c.assertFirstObjectIs(stored.value)
	})
}

func TestRepeatedAdoptCommandSharesOneLogEntry(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		holder := c.getHolder(c.objects[0])
		c.destroyWitnesses()
		administrator := c.recoverGroup(c.findRunningHost(holder))
		c.RunFor(5 * time.Second)
		holder.process.Pause() // As a witness it would hand the adopted copy off, which takes further entries.
		leader, _ := c.getRoles()
		getLastIndex := func() uint64 { return leader.node.Witness.GetReplicaState(0).LastIndex }
		// The second round shows that an applied command is proposed again.
		for range 2 {
			const requestCount = 3
			initialIndex, replyCount := getLastIndex(), 0
			deliverRaftMessages := c.holdMessages(func(_, _ *host, message protocol.Message) bool { return hasRaftMessage(message) })
			administrator.process.Run(func() {
				command := &protocol.Adopt{Holder: holder.record.ID, Labels: holder.disk.listBatches()[0].Labels, Generation: 1}
				for range requestCount {
					request := &protocol.GroupRequest{Body: protocol.Operation{Message: command}}
					reactor.Call(administrator.process.Reactor, leader.record.ID, request, 5*time.Second, func(response *protocol.GroupResponse, err error) {
						c.assertNoError(err)
						_, err = protocol.CastReply[*protocol.Outcome](response.Body.Message, nil)
						c.assertNoError(err)
						replyCount++
					})
				}
			})
			c.RunFor(500 * time.Millisecond)
			entryCount := getLastIndex() - initialIndex
			c.assertTrue(entryCount == 1 && replyCount == 0, "%d entries and %d replies before the commit, expected 1 and 0", entryCount, replyCount)
			c.passMessages()
			deliverRaftMessages()
			c.waitForCondition(2*time.Second, "every request has a reply", func() bool { return replyCount == requestCount })
		}
		holder.process.Resume()
		c.finishRecovery(administrator)
		c.assertFirstObjectIs(1)
	})
}
