package simulator

import (
	"fmt"
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

// The reader reaches the resumed revoked peers and reachableCount informed contacts without delay. Its other contacts do not answer.
func TestPendingConfirmationsDoNotStopTheSearchForAnInformedContact(t *testing.T) {
	t.Parallel()
	const seedCount = 40
	size := shape{peerCount: 24, groupCount: 1, witnessCount: 3, objectCount: 1, clientCount: 1, epoch: time.Hour}
	for _, stopsClocks := range []bool{false, true} {
		for _, reachableCount := range []int{1, 2, 4} {
			t.Run(fmt.Sprintf("stopsClocks=%t,reachableCount=%d", stopsClocks, reachableCount), func(t *testing.T) {
				t.Parallel()
				var failures []error
				for seed := range uint64(seedCount) {
					script := func(c *cluster) { readBesideSilentContacts(c, stopsClocks, reachableCount) }
					if result := runScenario(seed, getTraceOutput(), func(*simnet.World) shape { return size }, script); result.Err != nil {
						failures = append(failures, fmt.Errorf("seed %d: %w", seed, result.Err))
					}
				}
				if len(failures) > 0 {
					t.Errorf("%d of %d seeds fail; the first is %v", len(failures), seedCount, failures[0])
				}
			})
		}
	}
}

func readBesideSilentContacts(c *cluster, stopsClocks bool, reachableCount int) {
	paused, cache, pausedAt, removeCut := c.recoverPausedGroup()
	stored := c.assertResult(c.storeFirstObject(), resultOK)
	removeCut()
	for _, h := range paused {
		if stopsClocks {
			h.process.RewindClocks(c.GetNow() - pausedAt)
		}
		h.process.Resume()
	}
	isReachable := map[protocol.PeerID]bool{}
	for _, contact := range c.bootstrapMembers {
		if c.isInformedPeer(contact.ID) && len(isReachable) < reachableCount {
			isReachable[contact.ID] = true
		}
	}
	c.clients[0] = c.startClientWithCache(protocol.RoleReader, cache)
	reader := c.clients[0].process.Caller.ID
	c.addCut(func(from, to protocol.PeerID) bool {
		return c.isInformedPeer(from) != c.isInformedPeer(to) && (from != reader || !isReachable[to]) && (to != reader || !isReachable[from])
	})
	read := c.readFirstObject()
	c.assertTrue(read.result == resultRefused || read.value == stored.value, "the read returned value %v, expected %v or a refusal", read.value, stored.value)
}
