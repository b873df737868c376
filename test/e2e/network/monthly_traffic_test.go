package network

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"custody/client"
	"custody/internal/bench/homenet"
	"custody/internal/peer/control"
	"custody/test/e2e/harness"
	"custody/test/testcluster"
)

// The limited peer starts with seats and documents, beside outbound-only peers. Readers use up its month, and it is killed on the way.
func TestMonthlyLimitHoldsAtTheNetworkInterface(t *testing.T) {
	t.Parallel()
	const limit = 12_000_000
	options := testcluster.Options{PeerCount: 12, GroupCount: 16, PausesRotation: true}
	testcluster.RunInHomes(t, options, homenet.Population{OutboundOnlyShare: 0.25}, func(c *testcluster.Cluster) {
		documents := testcluster.GenerateDocuments("b/document", 120, 50_000)
		c.PutDocuments(documents)
		var limited *testcluster.Peer
		var heldNames []string
		for _, name := range documents.ListNames() {
			if holder := c.GetHolder(name); holder == limited || limited == nil && holder.Index < 9 {
				limited, heldNames = holder, append(heldNames, name)
			}
		}
		limited.Kill()
		start := limited.Host.Home.GetTraffic()
		getByteCount := func() uint64 {
			traffic := limited.Host.Home.GetTraffic()
			return traffic.SentByteCount + traffic.ReceivedByteCount - start.SentByteCount - start.ReceivedByteCount
		}
		harness.RestartWithArguments(c, limited, "--max-monthly-traffic", "12 MB")
		stopReads := c.RepeatInBackground(len(heldNames), 10*time.Millisecond, func(ctx context.Context, index int) {
			name := heldNames[index%len(heldNames)]
			if contents, err := testcluster.ReadDocument(ctx, c.Client, name, client.GetOptions{}); err == nil && !bytes.Equal(contents, documents[name]) {
				t.Errorf("the read of %s returned other contents", name)
			}
		})
		c.WaitUntil("the peer has used a third of its limit", func(context.Context) error {
			if count := getByteCount(); count < limit/3 {
				return fmt.Errorf("it has used %d bytes", count)
			}
			return nil
		})
		harness.ExpectOutputText(t, harness.RunOnPeerDirectory(c, limited, "doctor").Stdout, "of 12 MB used this month")
		c.RestartPeer(limited)
		c.WaitUntil("the peer has paused", func(ctx context.Context) error {
			report, err := control.GetReport(ctx, limited.DataDirectory, control.Request{})
			if err == nil && report.Pause == "" {
				return fmt.Errorf("it runs, and has used %d bytes", getByteCount())
			}
			return err
		})
		pausedCount := getByteCount()
		time.Sleep(20 * time.Second)
		stopReads()
		t.Logf("the interface has carried %d bytes until the pause, and %d in its first 20 s", pausedCount, getByteCount()-pausedCount)
		if count := getByteCount(); count > limit || count < limit/2 {
			t.Errorf("the interface has carried %d bytes, expected %d to %d", count, limit/2, limit)
		}
		if count := len(harness.ListPeerCopies(t, limited)); count != 0 {
			t.Errorf("the peer has paused with %d copies, expected none", count)
		}
		c.ExpectDocuments(documents)
	})
}
