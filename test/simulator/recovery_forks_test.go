package simulator

import (
	"maps"
	"slices"
	"testing"
	"time"

	"custody/internal/core/recovery"
	"custody/internal/protocol"
)

// Restored witnesses can abort a store that had committed. Its label then has a timeline ID that their ledger includes,
// so only other evidence of the fork keeps a recovery from wiping the only copy.

// abortAcknowledgedStore runs continueFirst after the store. It then restores the witnesses, which reach no other peer and abort the store.
func (c *cluster) abortAcknowledgedStore(continueFirst func(backups []hostBackup)) (restored []*host, stored []protocol.Record) {
	backups, _ := c.storeAfterBackupOfItsTransfer()
	stored = c.listOracleRecords()
	c.getHolder(c.objects[0]).cutPower()
	continueFirst(backups)
	c.oracle.hasForked = true
	restored = c.restoreWitnesses(backups)
	c.cutOffFromPeers(restored)
	c.RunFor(2 * time.Minute)
	c.assertTrue(!c.getLeader().node.Witness.GetLedger(0).IsPending(stored[0].Label.Transfer), "the store is still pending")
	return restored, stored
}

func TestRecoveryKeepsAnAbortedStoreOfADisqualifiedSurvivor(t *testing.T) {
	t.Parallel()
	runScript(t, threeVoterShape, func(c *cluster) {
		c.waitForMonitors()
		restored, stored := c.abortAcknowledgedStore(func([]hostBackup) {})
		c.cuts = nil
		c.waitForCondition(time.Minute, "the monitors have stopped the group", func() bool { return !slices.ContainsFunc(restored, isLeader) })
		c.RunFor(time.Second)
		restored[1].destroyHost()
		restored[2].destroyHost()
		c.startPeersExcept()
		c.requirePlan().requireFinish()
		c.assertLostStoreIsKept(stored)
	})
}

func TestRecoveryKeepsAnAbortedStoreOfASurvivorThatLacksTheRoute(t *testing.T) {
	t.Parallel()
	for name, entryCount := range map[string]int{"before the route's position": 0, "beyond it": 60} {
		t.Run(name, func(t *testing.T) {
			runScript(t, restoreShape, func(c *cluster) {
				restored, stored := c.abortAcknowledgedStore(func(backups []hostBackup) {
					for range 20 {
						c.proposeEntry(c.getLeader())
					}
					backups[0].host.setState(protocol.PeerDanger)
					c.waitForCondition(time.Minute, "the former witness is empty", backups[0].host.node.IsEmpty)
					c.RunFor(5 * time.Second)
					c.destroyWitnesses(backups[1].host, backups[2].host)
				})
				for range entryCount {
					c.proposeEntry(c.getLeader())
				}
				restored[0].destroyHost()
				restored[1].destroyHost()
				c.cuts = nil
				c.RunFor(40 * time.Second)
				c.startPeersExcept()
				c.requirePlan().requireFinish()
				c.assertLostStoreIsKept(stored)
			})
		})
	}
}

// abortOnResumedMajority resumes a majority from snapshots of their machines, while every other peer is off. The intact witnesses have the commit.
func (c *cluster) abortOnResumedMajority() (resumed, intact []*host, stored []protocol.Record) {
	c.waitForTrustedReplicas()
	witnesses := c.listWitnesses()
	resumed, intact = witnesses[:c.witnessCount/2+1], witnesses[c.witnessCount/2+1:]
	var watermarks []watermarkMap
	for _, h := range resumed {
		watermarks = append(watermarks, maps.Clone(h.watermarks))
	}
	backups, _ := c.storeAfterBackupOfItsTransfer()
	c.RunFor(2 * time.Second)
	c.oracle.hasForked = true
	c.cutPowerOfAllHosts()
	for index, h := range resumed {
		h.disk.restoreImage(backups[index].image)
		h.watermarks = watermarks[index]
		h.startPeer()
	}
	c.RunFor(time.Minute)
	return resumed, intact, c.listOracleRecords()
}

// A real snapshot keeps the ID of its boot, so the intact witness has only a higher watermark, and no proof of a rollback.
func TestRecoveryKeepsAnAbortedStoreOfAMajorityThatHasLostWrites(t *testing.T) {
	t.Parallel()
	runScript(t, restoreShape, func(c *cluster) {
		resumed, intact, stored := c.abortOnResumedMajority()
		for index, h := range resumed {
			sender, mark := resumed[1-index].process, protocol.Watermark{Replica: h.node.Witness.GetReplicaState(0).Replica, Sequence: 1 << 20}
			sender.Run(func() {
				sender.Reactor.Notify(h.record.ID, &protocol.RecordWatermarks{Watermarks: []protocol.Watermark{mark}})
			})
		}
		c.RunFor(time.Second)
		intact[0].destroyHost()
		c.startPeersExcept()
		c.requirePlan().requireFinish()
		c.assertLostStoreIsKept(stored)
	})
}

// The two survivors cannot reach each other, so neither has evidence of the fork before the merge.
func TestRecoveryKeepsAnAbortedStoreUntilTheOtherSurvivorHasMerged(t *testing.T) {
	t.Parallel()
	size := restoreShape
	size.peerCount, size.witnessCount = 12, 5
	runScript(t, size, func(c *cluster) {
		resumed, intact, stored := c.abortOnResumedMajority()
		receiver, survivors := c.getHolder(c.objects[0]), []*host{resumed[0], intact[0]}
		c.destroyWitnesses(survivors...)
		c.holdMessages(func(from, to *host, message protocol.Message) bool {
			return slices.Contains(survivors, from) && slices.Contains(survivors, to) || isGroupRequest[*protocol.MergeSurvivor](from, to, message)
		})
		c.startPeersExcept()
		c.RunFor(10 * time.Second)
		c.startRecovery(receiver, recovery.Options{AcceptsLoss: true}).requireThrough(recovery.StepBootstrap)
		c.RunFor(30 * time.Second)
		c.assertCopiesExist(stored)
		c.passMessages()
		c.resumeRecovery(receiver)
		c.RunFor(time.Minute)
		c.assertCopiesExist(stored)
	})
}
