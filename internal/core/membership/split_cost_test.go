package membership

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/simulator/simnet"
	"custody/test/testassert"
)

var (
	splitPeerCount = flag.Int("split-peer-count", 1200, "peers of TestLongSplitCausesBoundedReports")
	splitDuration  = flag.Duration("split-duration", 20*time.Minute, "duration of the split in TestLongSplitCausesBoundedReports")
	minorityShare  = flag.Float64("minority-share", 0.4, "share of the peers on the smaller side in TestLongSplitCausesBoundedReports")
)

func (c *testCluster) haveEqualTables() bool {
	return !slices.ContainsFunc(c.peers, func(peer *testPeer) bool { return peer.table.GetDigest() != c.peers[0].table.GetDigest() })
}

// Without the budget of reports, the heal costs each of 1,200 peers about 600 kB.
func TestLongSplitCausesBoundedReports(t *testing.T) {
	t.Parallel()
	const maxHealByteCount = 150_000
	c, byteCount, messageCount := startCluster(t, testassert.ChooseSize(*splitPeerCount, 200)), 0, 0
	c.ObserveSend = func(_ *simnet.Process, _ protocol.PeerID, _ protocol.Envelope, size int) {
		byteCount, messageCount = byteCount+size, messageCount+1
	}
	c.splitNetwork(int(*minorityShare * float64(len(c.peers))))
	c.RunFor(*splitDuration)
	t.Logf("split: %d and %d reports; %d bytes and %d messages per peer", len(c.peers)-c.peers[0].table.Peers.GetEligibleCount(),
		len(c.peers)-c.peers[len(c.peers)-1].table.Peers.GetEligibleCount(), byteCount/len(c.peers), messageCount/len(c.peers))
	byteCount, messageCount = 0, 0
	c.splitNetwork(0)
	duration := c.waitUntil(2*time.Minute, "all peers are eligible in equal tables", func() bool {
		return c.haveEqualTables() && c.peers[0].table.Peers.GetEligibleCount() == len(c.peers)
	})
	t.Logf("heal: %s; %d bytes and %d messages per peer", duration, byteCount/len(c.peers), messageCount/len(c.peers))
	if byteCount/len(c.peers) > maxHealByteCount {
		t.Errorf("expected at most %d bytes per peer in the heal", maxHealByteCount)
	}
}

func TestChurnIsReportedBesideDeferredAbsences(t *testing.T) {
	testassert.SkipIfShort(t)
	t.Parallel()
	c := startCluster(t, 600)
	crashPeers(c.peers[300:])
	c.RunFor(5 * time.Minute)
	table := c.peers[0].table
	if count := table.Peers.GetEligibleCount(); count < 350 {
		t.Fatalf("%d peers are eligible after 300 of 600 failed together, expected at least 50 deferred reports", count)
	}
	crashPeers(c.peers[280:300])
	c.waitUntil(2*time.Minute, "the later absences are reported", func() bool {
		return !slices.ContainsFunc(c.peers[280:300], func(peer *testPeer) bool { return !table.Peers.IsAbsent(peer.reactor.Self) })
	})
	for range (reportDeferral * 5 / 4) / time.Hour {
		for _, peer := range c.peers[:280] {
			peer.process.Run(func() { peer.process.RewindClocks(-time.Hour) })
		}
		c.RunFor(time.Minute)
	}
	c.waitForEligiblePeers(time.Minute, c.peers[:280])
}

func TestKnownIssueAbsencesOfAMassLossAreListedLate(t *testing.T) {
	testassert.SkipIfShort(t)
	t.Parallel()
	c := startCluster(t, 600)
	crashPeers(c.peers[300:])
	c.RunFor(10 * time.Minute)
	var violation error
	if count := c.peers[0].table.Peers.GetEligibleCount(); count > 300 {
		violation = fmt.Errorf("%d peers are eligible after 10 minutes, expected 300", count)
	}
	testassert.ExpectKnownIssue(t, violation)
}
