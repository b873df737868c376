package simulator

import (
	"fmt"
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

// releaseTimeout covers a start check and the 3 minutes that follow it.
const releaseTimeout = 5 * time.Minute

// TestChecksumSeeds runs other scenarios with peers that restart with bytes without a label, and with or without a matching checksum.
func TestChecksumSeeds(t *testing.T) {
	t.Parallel()
	const seedDivisor = 8
	scenarios := []struct {
		drawShape func(*simnet.World) shape
		script    func(*cluster)
	}{{drawShape, runRandomFaults}, {drawRecoveryShape, runRecoveryScenario}, {drawRecoveryShape, runPowerFailure}}
	runSeeds(t, func(seed uint64) Result {
		if seed%seedDivisor >= uint64(len(scenarios)) {
			return Result{}
		}
		selected := scenarios[seed%seedDivisor]
		return runScenario(seed, getTraceOutput(), func(world *simnet.World) shape {
			size := selected.drawShape(world)
			size.modelsChecksum, size.unusedGroupCount = true, 0
			return size
		}, func(c *cluster) {
			selected.script(c)
			c.waitUntil(releaseTimeout, c.checkGapsReleased)
		})
	})
}

// checkGapsReleased returns an error if a running peer has bytes without a label, although it lacks no document.
func (c *cluster) checkGapsReleased() error {
	for _, h := range c.listRunningHosts() {
		if status := h.node.Holder.GetStatus(); h.disk.hasGaps && len(status.Damaged) == 0 && !c.mayLackUnrecoveredCopy(h) {
			return fmt.Errorf("peer %s keeps its bytes without a label; lacksChecksum is %t, status %+v", h, h.disk.lacksChecksum, status)
		}
	}
	return nil
}

func (c *cluster) mayLackUnrecoveredCopy(h *host) bool {
	for _, state := range c.oracle.groups {
		if h.disk.lacksChecksum && state.ledger.GetRecovery().MayHoldUnservedCopy(h.record.ID) {
			return true
		}
	}
	return false
}

func TestPeerWithAMatchingChecksumIsSafeBesideAnUnavailableGroup(t *testing.T) {
	t.Parallel()
	size := spareShape
	size.modelsChecksum, size.unusedGroupCount = true, 1
	runPausedScript(t, size, func(c *cluster) {
		sender := c.getHolder(c.objects[0])
		c.waitForCondition(time.Second, "the disk is idle", func() bool { return len(sender.disk.writes) == 0 })
		sender.restartPeer()
		c.assertTrue(sender.disk.HasUnlabelledBytes() && !sender.disk.MayLackLabels(), "the peer has no gaps, or no checksum")
		sender.setState(protocol.PeerDanger)
		c.waitForCondition(20*time.Second, "the peer is safe", func() bool { return sender.node.IsEmpty() && !sender.disk.HasUnlabelledBytes() })
	})
}
