package network

import (
	"bytes"
	"context"
	"testing"
	"time"

	"custody/client"
	"custody/internal/bench/homenet"
	"custody/test/e2e/harness"
	"custody/test/testcluster"
)

// The limited peer starts as a witness of a quarter of the groups, so its consensus and gossip alone could exceed the limit.
func TestUploadLimitCoversAllTrafficAtTheNetworkInterface(t *testing.T) {
	t.Parallel()
	const byteRate, burstSize, windowDuration, windowCount = 80e3 / 8, 128 << 10, 10 * time.Second, 8
	options := testcluster.Options{PeerCount: 12, GroupCount: 96, Epoch: time.Minute}
	testcluster.RunInHomes(t, options, homenet.Population{}, func(c *testcluster.Cluster) {
		documents, limited := testcluster.GenerateDocuments("b/document", 300, 4096), c.GetPeers()[0]
		c.PutDocuments(documents)
		harness.RestartWithArguments(c, limited, "--max-upload", "80kbit/s")
		stopRestarts := c.RepeatInBackground(1, windowDuration, func(ctx context.Context, _ int) {
			for _, peer := range c.GetPeers()[8:] {
				peer.Kill()
				if err := peer.Start(ctx); err != nil && ctx.Err() == nil {
					t.Errorf("restart of peer %d: %v", peer.Index, err)
				}
			}
		})
		names, readCount := documents.ListNames(), 0
		stopReads := c.RepeatInBackground(1, 20*time.Millisecond, func(ctx context.Context, _ int) {
			name := names[readCount%len(names)]
			readCount++
			if contents, err := testcluster.ReadDocument(ctx, c.Client, name, client.GetOptions{}); err == nil && !bytes.Equal(contents, documents[name]) {
				t.Errorf("the read of %s returned other contents", name)
			}
		})
		start, startedAt := limited.Host.Home.GetTraffic(), time.Now()
		for index := range windowCount {
			if index == windowCount/2 {
				stopRestarts()
			}
			time.Sleep(windowDuration)
			sentCount, seconds := float64(limited.Host.Home.GetTraffic().SentByteCount-start.SentByteCount), time.Since(startedAt).Seconds()
			t.Logf("the peer has sent %.0f kbit/s so far", sentCount*8/seconds/1e3)
			if limit := byteRate*seconds + burstSize; sentCount > limit {
				t.Errorf("the peer sent %.0f bytes in %.1f s, expected at most %.0f", sentCount, seconds, limit)
			}
		}
		stopReads()
		c.ExpectDocuments(documents)
	})
}

// The handshakes of the reads alone need several seconds of the limit, and the client pings a holder that is silent for less.
func TestConcurrentReadsFromAPeerWithALowUploadLimitSucceed(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1, PausesRotation: true})
	documents := testcluster.GenerateDocuments("b/document", 40, 4096)
	c.PutDocuments(documents)
	harness.RestartWithArguments(c, c.GetHolder(documents.ListNames()[0]), "--max-upload", "80kbit/s")
	c.ExpectDocuments(documents)
}
