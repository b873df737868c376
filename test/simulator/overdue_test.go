package simulator

import (
	"fmt"
	"testing"
	"time"

	"custody/internal/protocol"
)

func TestFastClockOfAFormerLeaderHidesNoOverdueObject(t *testing.T) {
	t.Parallel()
	for _, crashesLeader := range []bool{false, true} {
		t.Run(fmt.Sprintf("crashesLeader=%t", crashesLeader), func(t *testing.T) {
			runScript(t, spareShape, func(c *cluster) {
				for _, h := range c.listWitnesses() {
					h.stepClock(3 * time.Hour)
				}
				c.loadObjects(smallObjectSize)
				for _, h := range c.listWitnesses() {
					h.stepClock(-3 * time.Hour)
				}
				c.isolateHosts(c.getHolder(c.objects[0]))
				administrator := c.startClient(protocol.RoleAdministrator)
				expectOverdueCount := func(expected int64) {
					status, err := requestGroup[*protocol.GroupStatus](c, administrator, &protocol.GetGroupStatus{})
					c.assertNoError(err)
					c.assertTrue(status.OverdueCount == expected, "%d objects are overdue, expected %d", status.OverdueCount, expected)
				}
				c.RunFor(c.epoch + protocol.GracePeriod - 20*time.Second)
				expectOverdueCount(0)
				if leader, _ := c.getRoles(); crashesLeader {
					leader.crashPeer(true)
				}
				c.RunFor(21 * time.Second)
				expectOverdueCount(1)
			})
		})
	}
}
