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

// Two witnesses resume from snapshots of their machines. The third has the commit, and exposes neither of them before the recovery.
func TestRecoveryKeepsAnAbortedStoreUntilTheOtherSurvivorHasMerged(t *testing.T) {
	t.Parallel()
	runScript(t, restoreShape, func(c *cluster) {
		c.waitForTrustedReplicas()
		witnesses := c.listWitnesses()
		watermarks := []watermarkMap{maps.Clone(witnesses[0].watermarks), maps.Clone(witnesses[1].watermarks)}
		backups, _ := c.storeAfterBackupOfItsTransfer()
		c.RunFor(2 * time.Second)
		stored, intact, receiver := c.listOracleRecords(), witnesses[2], c.getHolder(c.objects[0])
		c.oracle.hasForked = true
		c.cutPowerOfAllHosts()
		for index, backup := range backups[:2] {
			backup.host.disk.restoreImage(backup.image)
			backup.host.watermarks = watermarks[index]
			backup.host.startPeer()
		}
		c.RunFor(time.Minute)
		witnesses[1].destroyHost()
		c.holdMessages(func(from, to *host, message protocol.Message) bool {
			_, isAnswer := message.(*protocol.ReplicaState)
			return from == intact && to == witnesses[0] && isAnswer || to == intact && hasRaftMessage(message) || isGroupRequest[*protocol.MergeSurvivor](from, to, message)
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
