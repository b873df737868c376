package simulator

import (
	"testing"

	"custody/internal/protocol"
)

// An earlier release of recover-group sends no RecordProgress, and restores no name while the group is closed.
func TestClosedGroupRefusesToFinishItsRecovery(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		c.destroyWitnesses()
		administrator := c.recoverGroup(c.findRunningHost(c.getHolder(c.objects[0])))
		c.adoptCopies(administrator)
		_, err := requestGroup[*protocol.Done](c, administrator, &protocol.FinishRecovery{Generation: 1})
		c.assertTrue(protocol.GetCode(err) == protocol.CodeInvalid, "FinishRecovery returned %v, expected invalid", err)
		c.finishRecovery(administrator)
	})
}
