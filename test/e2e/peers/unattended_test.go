package peers

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"custody/client"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

var unattendedDayCount = flag.Int("unattended-days", 1, "compressed days of TestArchiveNeedsNoOperator")

// A day lasts about 100 s. A third of the peers stop together for its night. Before and in the night one other peer loses power,
// and the second one never returns. The administrator's profile only reads.
func TestArchiveNeedsNoOperator(t *testing.T) {
	t.Parallel()
	const peerCount, laptopCount = 30, 10
	const phaseDuration = 45 * time.Second // It includes the replacement of an unreachable witness.
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: peerCount, GroupCount: 8, WitnessCount: 5, Epoch: 20 * time.Second, Parity: true, ConfigurePeers: extendStopTimeouts})
	documents := testcluster.GenerateDocuments("b", 256, 4096)
	cluster.PutDocuments(documents)
	for _, name := range documents.ListNames() {
		cluster.WaitUntil("parity protects "+name, func(ctx context.Context) error {
			record, err := cluster.Client.Stat(ctx, name)
			if err == nil && !record.IsProtected {
				return errors.New("it is in no complete stripe")
			}
			return err
		})
	}

	var readCount, failedCount atomic.Int64
	names := documents.ListNames()
	stopReads := cluster.RepeatInBackground(2, 50*time.Millisecond, func(ctx context.Context, _ int) {
		name := names[rand.IntN(len(names))]
		readCount.Add(1)
		if contents, err := testcluster.ReadDocument(ctx, cluster.Client, name, client.GetOptions{}); err != nil {
			failedCount.Add(1)
			t.Logf("the read of %s failed: %v", name, err)
		} else if !bytes.Equal(contents, documents[name]) {
			t.Errorf("the read of %s returned other contents", name)
		}
	})
	expectMajorities := func(day int) {
		for _, group := range testassert.RequireValue(cluster.Admin.ListGroups(t.Context())) {
			if !group.HasMajority {
				t.Errorf("group %d has no majority on day %d", group.ID, day)
			}
		}
	}
	laptops, servers := cluster.GetPeers()[:laptopCount], slices.Clone(cluster.GetPeers()[laptopCount:])
	for day := 1; day <= *unattendedDayCount; day++ {
		rand.Shuffle(len(servers), func(left, right int) { servers[left], servers[right] = servers[right], servers[left] })
		servers[0].Kill()
		stopDuration := stopPeers(t, laptops)
		expectMajorities(day)
		servers[1].Kill()
		time.Sleep(phaseDuration)
		expectMajorities(day)
		harness.StartEachPeer(cluster, append(slices.Clone(laptops), servers[0]))
		servers[1] = cluster.JoinPeer()
		time.Sleep(phaseDuration)
		expectMajorities(day)
		t.Logf("day %d: the laptops stopped in %s, and %d of %d reads have failed so far", day, stopDuration, failedCount.Load(), readCount.Load())
	}
	stopReads()
	if 200*failedCount.Load() > readCount.Load() {
		t.Errorf("%d of %d reads have failed, expected at most 0.5%%", failedCount.Load(), readCount.Load())
	}
	cluster.ExpectDocuments(documents)
}
