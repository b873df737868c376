package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/testassert"
)

// countSupersededVersions returns the number of versions that an encoder has received, and that have not committed.
func (c *cluster) countSupersededVersions() (count int) {
	for _, store := range c.oracle.staging.stores {
		for _, version := range store.stripes {
			if version != store.committedVersion {
				count++
			}
		}
	}
	return count
}

// writeHotName lets one client for each size overwrite the first object without a pause. Every write must succeed within its timeout.
func (c *cluster) writeHotName(sizes ...int64) {
	end, activeCount, writeCounts := c.GetNow()+operationTimeout+10*time.Second, len(sizes), make([]int, len(sizes))
	for index, size := range sizes {
		cl := c.startClient(protocol.RoleWriter)
		var startWrite func()
		startWrite = func() {
			var op *operation
			op = cl.storeObjects(c.objects[:1], size, false, func() {
				c.assertTrue(op.result == resultOK, "a write of %d bytes has the result %q after the writers' %v successes", size, op.result, writeCounts)
				if writeCounts[index]++; c.GetNow() < end {
					startWrite()
				} else {
					activeCount--
				}
			})[0]
		}
		cl.process.Post(c.DrawDuration(0, time.Second), startWrite)
	}
	c.waitForCondition(3*time.Minute, "every writer has ended", func() bool { return activeCount == 0 })
	// A Stage can cross the Commit of a higher version.
	supersededCount := c.countSupersededVersions()
	c.assertTrue(supersededCount <= len(c.history.operations)/10, "%d versions were superseded after their encoding began, beside the writers' %v successes", supersededCount, writeCounts)
	c.readFirstObject()
	c.assertNoError(c.history.checkLinearizable(c.objects))
}

func TestHotNameStarvesNoWriter(t *testing.T) {
	t.Parallel()
	runScript(t, getStagedRecoveryShape(), func(c *cluster) {
		c.Conditions.MaxLatency = 160 * time.Millisecond
		newStagedScenario(c, writeOverwrite).writeHotName(slices.Repeat([]int64{smallObjectSize}, 6)...)
	})
}

// The parity of the large version takes longest, so each small one that is prepared later is protected first.
func TestHotNameStarvesNoWriterOfALargerVersion(t *testing.T) {
	t.Parallel()
	runScript(t, getStagedRecoveryShape(), func(c *cluster) {
		newStagedScenario(c, writeOverwrite).writeHotName(smallObjectSize, smallObjectSize, smallObjectSize, 500_000)
	})
}

// The leader orders only the stores whose bytes have arrived. Each upload of the large version takes over 3 s.
func TestKnownIssueHotNameStarvesASlowUpload(t *testing.T) {
	t.Parallel()
	var violation error
	runOneSeed(t, getStagedRecoveryShape(), func(c *cluster) {
		s := newStagedScenario(c, writeOverwrite)
		for _, h := range c.hosts {
			h.downlink.rate = defaultLinkRate
		}
		violation = catchViolation(`8000000 bytes has the result "refused"`, func() { s.writeHotName(smallObjectSize, smallObjectSize, 8_000_000) })
	})
	testassert.ExpectKnownIssue(t, violation)
}
