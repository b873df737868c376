package membership

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"custody/internal/protocol"
)

var comparesDesigns = flag.Bool("compare-designs", false, "run TestCompareDesigns")

func TestCompareDesigns(t *testing.T) {
	if !*comparesDesigns {
		t.Skip("needs -compare-designs")
	}
	for _, peerCount := range []int{376, 2000} {
		for _, ageTimeout := range []time.Duration{0, 60 * time.Second, 120 * time.Second} {
			t.Run(fmt.Sprintf("peers=%d,age_timeout=%s", peerCount, ageTimeout), func(t *testing.T) {
				t.Parallel()
				measureDesign(t, peerCount, ageTimeout)
			})
		}
	}
}

// measureDesign runs the detector if ageTimeout is zero. It judges by the views of the first 40 peers.
func measureDesign(t *testing.T, peerCount int, ageTimeout time.Duration) {
	const observerCount = 40
	isAbsentAt := map[protocol.PeerID]func(index int) bool{}
	c := startCluster(t, peerCount, func(p peerContext) {
		if ageTimeout != 0 {
			isAbsentAt[p.reactor.Self] = StartAgeGossip(p.reactor, p.table, p.gossip, ageTimeout).IsAbsentAt
			return
		}
		startShippedDesign(p)
		isAbsentAt[p.reactor.Self] = func(index int) bool { return p.table.IsAbsent(p.table.GetPeerIDAt(index)) }
	})
	peersByID := map[protocol.PeerID]*testPeer{}
	for _, peer := range c.peers {
		peersByID[peer.reactor.Self] = peer
	}
	measurePhase := func(name string, minDuration time.Duration) {
		c.messageCount, c.byteCount = 0, 0
		start, worstCount, lastErrorAt := c.GetNow(), 0, c.GetNow()
		elapsed := c.waitUntil(time.Hour, "the phase ends", func() bool {
			falseCount, missedCount := 0, 0
			for _, observer := range c.peers[:observerCount] {
				for index := range peerCount {
					switch isAbsent, isCrashed := isAbsentAt[observer.reactor.Self](index), peersByID[observer.table.GetPeerIDAt(index)].process.IsCrashed(); {
					case isAbsent && !isCrashed:
						falseCount++
					case !isAbsent && isCrashed:
						missedCount++
					}
				}
			}
			if worstCount = max(worstCount, falseCount); falseCount+missedCount > 0 {
				lastErrorAt = c.GetNow()
			}
			return c.GetNow()-start >= minDuration
		})
		peerSeconds := float64(peerCount) * elapsed.Seconds()
		t.Logf("%-14s last wrong view at %s, worst share of live peers taken for absent %.1f%%, %.2f messages and %.0f bytes per peer and second", name,
			lastErrorAt-start, 100*float64(worstCount)/float64(observerCount*peerCount), float64(c.messageCount)/peerSeconds, float64(c.byteCount)/peerSeconds)
	}
	measurePhase("idle", 3*time.Minute)
	crashPeers(c.peers[peerCount-max(1, peerCount/400):])
	measurePhase("5% an hour", 3*time.Minute)
	c.splitNetwork(peerCount * 4 / 10)
	measurePhase("split", 3*time.Minute)
	c.splitNetwork(0)
	measurePhase("heal", 3*time.Minute)
	crashPeers(c.peers[peerCount*40/376:])
	measurePhase("89% vanish", 5*time.Minute)
}
