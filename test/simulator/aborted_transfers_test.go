package simulator

import (
	"fmt"
	"testing"
	"time"

	"custody/internal/protocol"
)

// storeAfterBackupOfItsTransfer stores the first object. The backups have its transfer as pending.
func (c *cluster) storeAfterBackupOfItsTransfer() (backups []hostBackup, stored *operation) {
	c.setRotationPaused(true)
	c.assertResult(c.readFirstObject(), resultNotFound)
	c.holdMessages(func(from, to *host, message protocol.Message) bool {
		if backups == nil && isGroupRequest[*protocol.Commit](from, to, message) {
			backups = c.backUpWitnesses()
		}
		return false
	})
	stored = c.assertResult(c.storeFirstObject(), resultOK)
	return backups, stored
}

func TestRestartedReceiverCommitsAStoreThatRestoredWitnessesHaveAsPending(t *testing.T) {
	t.Parallel()
	// With 8 s, the receiver starts at about the time of the leader's first probe.
	for _, absence := range []time.Duration{0, 8 * time.Second, 12 * time.Second, 14 * time.Minute} {
		t.Run(fmt.Sprint(absence), func(t *testing.T) {
			runScript(t, restoreShape, func(c *cluster) {
				backups, stored := c.storeAfterBackupOfItsTransfer()
				receiver := c.getHolder(c.objects[0])
				c.oracle.hasForked = true
				c.cutPowerOfAllHosts()
				c.startPeersExcept(append(c.restoreWitnesses(backups), receiver)...)
				c.RunFor(absence)
				receiver.disk.rereadDuration = 10 * time.Second // The leader probes the receiver during its read-back.
				receiver.startPeer()
				c.RunFor(time.Minute)
				c.assertFirstObjectIs(stored.value)
			})
		})
	}
}

func TestRestartedReceiverCommitsNoCorruptStore(t *testing.T) {
	t.Parallel()
	runScript(t, restoreShape, func(c *cluster) {
		backups, _ := c.storeAfterBackupOfItsTransfer()
		c.cutPowerOfAllHosts()
		c.getHolder(c.objects[0]).disk.corruptCopy(c.oracle.objects[c.objects[0]].getCopyKey())
		c.restoreAfterPowerFailure(backups, 0)
		c.assertResult(c.readFirstObject(), resultNotFound)
	})
}
