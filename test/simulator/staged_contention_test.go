package simulator

import (
	"testing"
	"time"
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

// runHotName lets one client for each size overwrite the first object without a pause. Every write must succeed within its timeout.
func runHotName(t *testing.T, maxLatency time.Duration, sizes ...int64) {
	t.Helper()
	runScript(t, getStagedRecoveryShape(), func(c *cluster) {
		c.Conditions.MaxLatency = maxLatency
		s := newStagedScenario(c, writeOverwrite)
		end, activeCount, writeCounts := c.GetNow()+operationTimeout+10*time.Second, len(sizes), make([]int, len(sizes))
		for index, size := range sizes {
			cl := c.startClient(s.writer.process.Caller.Role)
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
	})
}

func TestHotNameStarvesNoWriter(t *testing.T) {
	t.Parallel()
	runHotName(t, 160*time.Millisecond, smallObjectSize, smallObjectSize, smallObjectSize, smallObjectSize, smallObjectSize, smallObjectSize)
}

// The parity of the large version takes longest, so each small one that is prepared later is protected first.
func TestHotNameStarvesNoWriterOfALargerVersion(t *testing.T) {
	t.Parallel()
	runHotName(t, 40*time.Millisecond, smallObjectSize, smallObjectSize, smallObjectSize, 500_000)
}
