package simulator

import (
	"errors"
	"testing"
	"time"

	"custody/test/testassert"
)

func TestKnownIssueWriteDuringAShutdownStopsItsGroupAfterTheReboot(t *testing.T) {
	t.Parallel()
	var violation error
	for _, hasWrite := range []bool{false, true} {
		runOneSeed(t, spareShape, func(c *cluster) {
			c.setRotationPaused(true)
			c.loadObjects(smallObjectSize)
			c.waitForTrustedReplicas()
			c.waitForMonitors()
			holder := c.getHolder(c.objects[0])
			c.stopHosts(c.listHosts(func(h *host) bool { return h != holder && !c.isWitness(h, 0) }), time.Minute)
			if hasWrite {
				c.storeFirstObject()
			}
			c.RunFor(6 * time.Second)
			c.cutPowerOfAllHosts()
			c.startPeersExcept(c.listWitnesses()[0])
			c.RunFor(2 * time.Minute)
			if read := c.readFirstObject(); hasWrite && read.result == resultRefused {
				violation = errors.New("every peer but one witness of five has rebooted, and the group refuses a read")
			} else {
				c.assertResult(read, resultOK)
			}
		})
	}
	testassert.ExpectKnownIssue(t, violation)
}
