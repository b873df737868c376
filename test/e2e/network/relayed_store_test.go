package network

import (
	"bytes"
	"testing"
	"time"

	"custody/client"
	"custody/internal/bench/homenet"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestStoreContinuesWhileTheRelayDrainsItsBuffer(t *testing.T) {
	t.Parallel()
	// The quota keeps the document off the dialable peers. Danger would do so too, but lifts the upload limit of a relay.
	options := testcluster.Options{PeerCount: 6, GroupCount: 1, PausesRotation: true, ConfigurePeers: func(peers []*testcluster.Peer) {
		for _, peer := range peers[:5] {
			peer.Arguments = append(peer.Arguments, "--max-upload", "160kbit/s", "--max-storage", "300kB")
		}
	}}
	testcluster.RunInHomes(t, options, homenet.Population{OutboundOnlyShare: 1.0 / 6}, func(c *testcluster.Cluster) {
		harness.WaitForRecord(c, c.GetPeers()[5], hasAllRelays)
		const timeout = 10 * time.Second
		writer := c.OpenClient(c.GetClientProfilePath(), client.Options{Timeout: timeout})
		startedAt := time.Now()
		testassert.RequireValue(writer.Put(t.Context(), "b/slow", bytes.NewReader(make([]byte, 400_000)), client.PutOptions{}))
		if duration := time.Since(startedAt); duration < timeout {
			t.Errorf("the store took %s, expected the relay to delay it beyond its timeout of %s", duration, timeout)
		}
	})
}
