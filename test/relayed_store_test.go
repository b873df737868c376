package test

import (
	"bytes"
	"testing"
	"time"

	"custody/client"
	"custody/internal/bench/homenet"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestStoreContinuesWhileTheRelayDrainsItsBuffer(t *testing.T) {
	t.Parallel()
	options := testcluster.Options{PeerCount: 6, GroupCount: 1, PausesRotation: true, ConfigurePeers: func(peers []*testcluster.Peer) {
		for _, peer := range peers[:5] {
			peer.Arguments = append(peer.Arguments, "--max-upload", "160kbit/s")
		}
	}}
	testcluster.RunInHomes(t, options, homenet.Population{OutboundOnlyShare: 1.0 / 6}, func(c *testcluster.Cluster) {
		waitForRecord(c, c.GetPeers()[5], hasAllRelays)
		evacuateDialableHolders(c)
		writer := c.OpenClient(c.GetClientProfilePath(), client.Options{Timeout: 10 * time.Second})
		testassert.RequireValue(writer.Put(t.Context(), "b/slow", bytes.NewReader(make([]byte, 400_000)), client.PutOptions{}))
	})
}
