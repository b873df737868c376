package simulator

import (
	"fmt"
	"testing"
	"time"

	"custody/internal/core/recovery"
	"custody/internal/protocol"
)

// The holder hands its copy off between the listing and the Adopt that names it.
func TestRecoveryCountsACopyThatHasMovedBeforeItsAdoption(t *testing.T) {
	t.Parallel()
	for _, isOpen := range []bool{true, false} {
		t.Run(fmt.Sprintf("open %t", isOpen), func(t *testing.T) {
			t.Parallel()
			runPausedScript(t, getRecoveryShape(), func(c *cluster) {
				sender := c.getHolder(c.objects[0])
				absent := c.listHosts(func(h *host) bool { return len(h.disk.copies) == 0 && !c.isWitness(h, 0) })[0]
				if !isOpen {
					absent.crashPeer(false)
				}
				c.destroyWitnesses(c.listWitnesses()[0])
				run := c.requirePlan().requireThrough(recovery.StepList)
				sender.setState(protocol.PeerDanger)
				c.waitForCondition(2*time.Minute, "the copy has moved", func() bool { return c.getHolder(c.objects[0]) != sender })
				result := run.requireThrough(recovery.StepReport).getResult()
				c.assertTrue(result.IsOpen == isOpen && result.AdoptedCount == len(c.objects), "the result is %+v, expected %d adopted documents", result, len(c.objects))
				if !isOpen {
					absent.startPeer()
					c.resumeRecovery(absent)
				}
			})
		})
	}
}

// The leader cannot reach the returning holder, so it adopts nothing by itself.
func TestResumedRecoveryCountsTheCopiesOfAReturningHolder(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		absent := c.getHolder(c.objects[0])
		absentCount := len(absent.disk.copies)
		absent.crashPeer(false)
		c.destroyWitnesses()
		first := c.requirePlan().requireThrough(recovery.StepReport).getResult()
		removeCut := c.addCut(func(from, to protocol.PeerID) bool {
			return c.hostsByID[from] != nil && c.hostsByID[to] != nil && (from == absent.record.ID || to == absent.record.ID)
		})
		absent.startPeer()
		run := c.listCandidates(c.findRunningHost(absent)).requireThrough(recovery.StepAdopt)
		removeCut()
		second := run.requireThrough(recovery.StepReport).getResult()
		c.assertTrue(first.AdoptedCount == len(c.objects)-absentCount && second.IsResumed && second.AdoptedCount == absentCount,
			"the results are %+v and %+v, expected that the second adopts the %d copies of the returning holder", first, second, absentCount)
	})
}
