package simulator

import (
	"testing"
	"time"

	"custody/internal/core/holder"
	"custody/internal/protocol"
)

func TestIntactCopyLosesItsDamageMarkWhileRotationIsPaused(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		failing := c.getHolder(c.objects[0])
		failing.disk.readErrorProbability = 1
		c.assertResult(c.readFirstObject(), resultRefused)
		getDamage := func() protocol.Code { return c.oracle.objects[c.objects[0]].record.Damage }
		c.waitForCondition(time.Minute, "the record shows the damage", func() bool { return getDamage() == protocol.CodeCorrupt })
		failing.crashPeer(false)
		failing.disk.readErrorProbability, failing.disk.damageRecord = 0, holder.DamageRecord{} // The failed disk saved nothing.
		failing.startPeer()
		c.waitForCondition(time.Minute, "the record shows no damage", func() bool { return getDamage() == protocol.CodeOK })
		c.assertFirstObjectIs(1)
	})
}
