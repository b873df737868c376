package simulator

import (
	"bytes"
	"cmp"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"custody/internal/core/recovery"
	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

// baseShape has enough peers to replace every witness of its group.
var baseShape = shape{startsAtBaseFormat: true, peerCount: 16, groupCount: 1, witnessCount: 5, objectCount: 1, clientCount: 1, epoch: 10 * time.Second}

var formatOrder = protocol.Order{Kind: protocol.OrderFormat, Format: protocol.NewestFormat}

// restartWithFormat restarts h as a release that supports at most format.
func (h *host) restartWithFormat(format protocol.FormatVersion) {
	h.record.SoftwareVersion = protocol.DescribeSoftware("", format)
	h.restartPeer()
}

func (h *host) isOutdated() bool { return h.record.GetSupportedFormat() < protocol.NewestFormat }

// downgradeHosts restarts hosts one at a time, and returns once every peer knows their records.
func (c *cluster) downgradeHosts(hosts ...*host) {
	for _, h := range hosts {
		h.restartWithFormat(protocol.FormatBase)
		c.RunFor(5 * time.Second)
	}
	c.waitForCondition(2*time.Minute, "every peer knows the downgrades", func() bool {
		return !slices.ContainsFunc(c.hosts, func(observer *host) bool {
			return slices.ContainsFunc(hosts, func(h *host) bool { return observer.table.Peers.GetSupportedFormat(h.record.ID) != protocol.FormatBase })
		})
	})
}

// orderFormatEverywhere does without gossip.
func (c *cluster) orderFormatEverywhere() {
	order := c.signOrder(formatOrder)
	for _, h := range c.listRunningHosts() {
		h.saveOrder(order)
	}
}

func (c *cluster) getGroupFormat() protocol.FormatVersion {
	return c.oracle.groups[0].ledger.GetFormat()
}

func (c *cluster) waitForRaise() {
	c.waitForCondition(5*time.Minute, "the group has the newest format", func() bool { return c.getGroupFormat() == protocol.NewestFormat })
}

func isGossip(_, _ *host, message protocol.Message) bool {
	switch message.(type) {
	case *protocol.DirectoryEntries, *protocol.DirectoryPage:
		return true
	default:
		return false
	}
}

func hasRaiseEntry(message protocol.Message) bool {
	batch, isBatch := message.(*protocol.RaftBatch)
	return isBatch && slices.ContainsFunc(batch.Packets, func(packet protocol.RaftPacket) bool {
		return slices.ContainsFunc(decodeRaftMessage(packet).GetEntries(), func(entry *raftpb.Entry) bool {
			var decoded protocol.LogEntry
			_ = protocol.Decode(entry.GetData(), &decoded) // Any other entry has no command.
			_, isRaise := decoded.Command.Message.(*protocol.RaiseFormat)
			return isRaise
		})
	})
}

// forbidRaiseOnOutdatedHosts fails the run if the raise is sent to a witness that could not decode it. It replaces any message filter.
func (c *cluster) forbidRaiseOnOutdatedHosts() {
	c.holdMessages(func(_, to *host, message protocol.Message) bool {
		c.assertTrue(to == nil || !to.isOutdated() || !hasRaiseEntry(message), "the outdated peer %s is sent the raise", to)
		return false
	})
}

func TestGroupReplacesItsOutdatedWitnessesBeforeTheRaise(t *testing.T) {
	t.Parallel()
	runScript(t, baseShape, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		leader, followers := c.getRoles()
		holder := c.findRunningHost(c.listWitnesses()...)
		c.downgradeHosts(leader, followers[0], followers[1], holder, c.findRunningHost(append(c.listWitnesses(), holder)...))
		c.RunFor(time.Minute)
		c.assertTrue(c.getGroupFormat() == protocol.FormatBase, "the group has format %d without an order", c.getGroupFormat())

		c.forbidRaiseOnOutdatedHosts()
		c.orderFormatEverywhere()
		c.waitForRaise()
		c.assertTrue(!slices.ContainsFunc(c.listWitnesses(), (*host).isOutdated), "the witnesses %v include an outdated one", c.listWitnesses())
		c.RunFor(2 * c.epoch)
		c.dropMessages(func(_, to *host, message protocol.Message) bool {
			_, isOffer := message.(*protocol.Offer)
			c.assertTrue(!isOffer || !to.isOutdated(), "the outdated peer %s is offered a copy", to)
			return false
		})
		c.RunFor(10 * c.epoch)
		c.assertTrue(!c.getHolder(c.objects[0]).isOutdated(), "an outdated peer holds the object")
		c.checkConvergence()
	})
}

func TestRaiseWaitsForAWitnessWhoseDowngradeIsNotGossiped(t *testing.T) {
	t.Parallel()
	runPausedScript(t, baseShape, func(c *cluster) {
		_, followers := c.getRoles()
		c.forbidRaiseOnOutdatedHosts()
		c.dropMessages(isGossip)
		followers[0].restartWithFormat(protocol.FormatBase)
		c.orderFormatEverywhere()
		c.RunFor(time.Minute)
		c.assertTrue(c.getGroupFormat() == protocol.FormatBase, "the group has format %d beside an outdated witness", c.getGroupFormat())
		c.assertResult(c.storeFirstObject(), resultOK)
		c.forbidRaiseOnOutdatedHosts()
		c.waitForRaise()
	})
}

func TestRaisedGroupRecruitsNoPeerWhoseDowngradeIsNotGossiped(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		_, followers := c.getRoles()
		c.holdMessages(func(from, to *host, message protocol.Message) bool {
			_, isRecruitment := message.(*protocol.CreateReplica)
			c.assertTrue(!isRecruitment || !to.isOutdated(), "the outdated peer %s is recruited", to)
			return isGossip(from, to, message)
		})
		candidates := c.listHosts(func(h *host) bool { return !c.isWitness(h, 0) && h != c.getHolder(c.objects[0]) })
		for _, h := range candidates[1:] {
			h.restartWithFormat(protocol.FormatBase)
		}
		followers[0].destroyHost()
		c.waitForCondition(repairTimeout, "the witness is replaced", func() bool { return !c.isWitness(followers[0], 0) })
		for _, h := range candidates[1:] {
			h.restartWithFormat(protocol.NewestFormat)
		}
	})
}

func TestLearnerThatWasRecruitedBeforeTheOrderIsNotPromoted(t *testing.T) {
	t.Parallel()
	runPausedScript(t, baseShape, func(c *cluster) {
		candidates := c.listHosts(func(h *host) bool { return !c.isWitness(h, 0) })
		c.downgradeHosts(candidates...)
		_, followers := c.getRoles()
		deliverSnapshot := c.holdMessages(func(_, _ *host, message protocol.Message) bool {
			_, isChunk := message.(*protocol.SnapshotChunk)
			return isChunk
		})
		followers[0].setState(protocol.PeerLeaving)
		c.waitForCondition(time.Minute, "the group has a learner", func() bool { return len(c.listWitnesses()) > c.witnessCount })
		learner := c.listHosts(func(h *host) bool { return h.isOutdated() && c.isWitness(h, 0) })[0]
		c.orderFormatEverywhere()
		c.forbidRaiseOnOutdatedHosts()
		deliverSnapshot()
		c.waitForCondition(time.Minute, "the learner is removed", func() bool {
			member, isMember := c.oracle.groups[0].route.FindPeer(learner.record.ID)
			c.assertTrue(!isMember || member.IsLearner, "the outdated learner %s is promoted", learner)
			return !isMember
		})
		for _, h := range candidates {
			h.restartWithFormat(protocol.NewestFormat)
		}
		c.waitForRaise()
	})
}

// An older release refuses a log whose committed entries include the raise. It would start on one that has the entry as uncommitted.
func TestEveryWitnessWritesTheCommitOfTheRaise(t *testing.T) {
	t.Parallel()
	size := baseShape
	size.lacksMonitors = true // The entry that names them would follow the raise, and carry its commit along.
	runPausedScript(t, size, func(c *cluster) {
		c.orderFormatEverywhere()
		c.waitForRaise()
		c.RunFor(3 * time.Second)
		for _, h := range c.listWitnesses() {
			h.restartPeer()
			c.assertTrue(h.node.Witness.GetLedger(0).GetFormat() == protocol.NewestFormat, "the log of peer %s replays to the base format", h)
			c.RunFor(time.Millisecond)
		}
	})
}

func TestLeaderRefusesAHandoffToAnOutdatedPeerExceptInAnEvacuation(t *testing.T) {
	t.Parallel()
	runPausedScript(t, baseShape, func(c *cluster) {
		holder := c.getHolder(c.objects[0])
		others := c.listHosts(func(h *host) bool { return h != holder && !c.isWitness(h, 0) })
		c.downgradeHosts(others...)
		// Like a peer of the base format, the holder does not know the target.
		c.holdMessages(func(from, to *host, message protocol.Message) bool {
			return to == holder && isGossip(from, to, message)
		})
		orders := []protocol.SignedOrder{c.signOrder(formatOrder), c.signOrder(protocol.Order{Kind: protocol.OrderSettings, Epoch: c.epoch})}
		for _, h := range c.listHosts(func(h *host) bool { return h != holder }) {
			h.saveOrder(orders[0])
		}
		holder.saveOrder(orders[1])
		c.RunFor(4 * c.epoch)
		c.assertTrue(holder.node.Holder.GetStatus().FailedHandoffCount > 0, "the holder has attempted no handoff")
		c.assertTrue(c.getHolder(c.objects[0]) == holder, "an outdated peer has received the object")
		holder.setState(protocol.PeerDanger)
		c.waitForCondition(time.Minute, "the holder has handed the object on", func() bool { return c.getHolder(c.objects[0]) != holder })
		for _, h := range others {
			h.restartWithFormat(protocol.NewestFormat)
		}
	})
}

// raiseOnLeaderOnly leaves a leader that has applied the raise, and followers that know neither its commit nor the order.
// The order spreads once c.RewriteMessage is nil.
// The followers are sorted by their replica IDs, by which a recovery chooses among equal logs.
func (c *cluster) raiseOnLeaderOnly() (leader *host, followers []*host) {
	leader, followers = c.getRoles()
	c.holdMessages(func(from, _ *host, message protocol.Message) bool {
		return from == leader && leader.node.Witness.GetLedger(0).GetFormat() > protocol.FormatBase && hasRaftMessage(message)
	})
	order := c.signOrder(formatOrder)
	omitOrder := func(entries protocol.DirectoryEntries) protocol.DirectoryEntries {
		entries.Orders = slices.DeleteFunc(slices.Clone(entries.Orders), func(other protocol.SignedOrder) bool { return bytes.Equal(other.Body, order.Body) })
		return entries
	}
	c.RewriteMessage = func(message protocol.Message) protocol.Message {
		switch message := message.(type) {
		case *protocol.DirectoryEntries:
			return new(omitOrder(*message))
		case *protocol.DirectoryPage:
			page := *message
			page.Entries = omitOrder(page.Entries)
			return &page
		default:
			return message
		}
	}
	leader.saveOrder(order)
	c.waitForRaise()
	c.RunFor(200 * time.Millisecond)
	getReplicaID := func(h *host) protocol.ReplicaID { return h.node.Witness.GetReplicaState(0).Replica }
	slices.SortFunc(followers, func(left, right *host) int { return cmp.Compare(getReplicaID(left), getReplicaID(right)) })
	return leader, followers
}

func TestRebuiltGroupHasTheHighestFormatOfAnySurvivor(t *testing.T) {
	t.Parallel()
	size := baseShape
	size.lacksMonitors = true // The entry that names them would follow the raise, and carry its commit along.
	runPausedScript(t, size, func(c *cluster) {
		leader, followers := c.raiseOnLeaderOnly()
		for _, h := range followers[1:] {
			h.destroyHost()
		}
		c.RunFor(time.Minute)
		run := c.startRecovery(followers[0], recovery.Options{AcceptsLoss: true}).requireThrough(recovery.StepBootstrap)
		first := c.hostsByID[run.getResult().Survivors[0]]
		c.assertTrue(first.node.Witness.GetLedger(0).GetFormat() == protocol.NewestFormat, "peer %s starts the generation below the format of %s", first, leader)
		c.passMessages()
		c.RewriteMessage = nil
		run.requireFinish()
	})
}

func TestOutdatedSurvivorStartsNoGenerationBesideANewerLedger(t *testing.T) {
	t.Parallel()
	runPausedScript(t, baseShape, func(c *cluster) {
		leader, followers := c.raiseOnLeaderOnly()
		for _, h := range followers[1:] {
			h.destroyHost()
		}
		followers[0].restartWithFormat(protocol.FormatBase)
		c.RunFor(time.Minute)
		run := c.startRecovery(followers[0], recovery.Options{AcceptsLoss: true})
		run.runThrough(recovery.StepBootstrap)
		result := run.getResult()
		c.assertTrue(result.Survivors[0] == leader.record.ID || protocol.GetCode(result.Err) == protocol.CodeIneligible, "the result is %+v, expected a refusal", result)
		followers[0].restartWithFormat(protocol.NewestFormat)
		c.passMessages()
		c.RewriteMessage = nil
		c.RunFor(time.Minute)
		c.startRecovery(followers[0], recovery.Options{AcceptsLoss: true}).requireFinish()
	})
}

func TestLateSurvivorMergesOnlyIntoAGroupOfItsFormat(t *testing.T) {
	t.Parallel()
	runPausedScript(t, baseShape, func(c *cluster) {
		leader, followers := c.raiseOnLeaderOnly()
		leader.crashPeer(false)
		for _, h := range followers[1:] {
			h.destroyHost()
		}
		c.RunFor(time.Minute)
		c.startRecovery(followers[0], recovery.Options{AcceptsLoss: true}).runThrough(recovery.StepFinish)
		c.passMessages()
		leader.startPeer()
		c.RunFor(2 * time.Minute)
		c.assertTrue(c.getGroupFormat() == protocol.FormatBase && c.oracle.groups[0].ledger.GetRecovery().IsAwaitingWitness(), "the group of the base format has merged a newer ledger")
		c.RewriteMessage = nil
		c.waitForRaise()
		c.waitForCondition(time.Minute, "the survivor has merged", func() bool { return !c.oracle.groups[0].ledger.GetRecovery().IsAwaitingWitness() })
		c.resumeRecovery(followers[0])
	})
}

func TestGroupThatIsRebuiltWithoutASurvivorStartsAtTheTarget(t *testing.T) {
	t.Parallel()
	size := baseShape
	size.startsAtBaseFormat = false
	runPausedScript(t, size, func(c *cluster) {
		c.destroyWitnesses()
		run := c.requirePlan().requireThrough(recovery.StepBootstrap)
		for _, h := range c.listRunningHosts() {
			if state := h.node.Witness.GetLedger(0); state != nil {
				c.assertTrue(state.GetFormat() == protocol.NewestFormat, "peer %s has a ledger of format %d", h, state.GetFormat())
			}
		}
		run.requireFinish()
	})
}

// Such a group logs the evidence in the combined form that release c229af4 applies.
func TestGroupOfTheBaseFormatRecordsAFork(t *testing.T) {
	t.Parallel()
	size := restoreShape
	size.startsAtBaseFormat = true
	runScript(t, size, func(c *cluster) {
		backups, stored := c.storeAfterBackup()
		c.clearLabelHistories()
		c.restoreAfterPowerFailure(backups, 0)
		c.replaceRestoredWitnesses(backups)
		c.hostsByID[stored[0].GetHolder()].restartPeer()
		c.RunFor(time.Minute)
		c.assertCopiesExist(stored)
	})
}

func drawBaseShape(world *simnet.World) shape {
	size := drawShape(world)
	size.startsAtBaseFormat = true
	return size
}

// runRaiseScenario issues the order at any time of the random faults, or after them.
func runRaiseScenario(c *cluster) {
	c.Schedule(c.DrawDuration(0, 90*time.Second), func() { c.issueOrder(formatOrder) })
	runRandomFaults(c)
	c.issueOrder(formatOrder) // The first one may have been lost with its peer.
	c.waitForRaise()
}

func TestRaiseSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(seed uint64) Result { return runScenario(seed, getTraceOutput(), drawBaseShape, runRaiseScenario) })
}
