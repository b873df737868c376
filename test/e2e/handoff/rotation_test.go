package handoff

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"custody/client"
	"custody/internal/protocol"
	"custody/test/history"
	"custody/test/testassert"
	"custody/test/testcluster"
)

var (
	rotationPeerCount   = flag.Int("rotation-peers", 12, "peers in TestRotationSurvivesRandomKills")
	rotationObjectCount = flag.Int("rotation-objects", 2000, "objects in TestRotationSurvivesRandomKills")
	rotationEpoch       = flag.Duration("rotation-epoch", 2*time.Second, "epoch in TestRotationSurvivesRandomKills")
	rotationSeed        = flag.Uint64("rotation-seed", 1, "seed of the kills and operations in TestRotationSurvivesRandomKills")
)

// plaintextMarker occurs in every segment of every name, and in every document, of the rotation test.
const plaintextMarker = "archive-plaintext"

func TestRotationSurvivesRandomKills(t *testing.T) {
	t.Parallel()
	const epochCount, documentSize, hotCount = 10, 4096, 16
	c := testcluster.Start(t, testcluster.Options{
		Parity: true, PeerCount: *rotationPeerCount, GroupCount: *rotationPeerCount, WitnessCount: 5, Epoch: *rotationEpoch, Weight: 3 * *rotationPeerCount,
	})
	documents := testcluster.GenerateDocuments(plaintextMarker+"/cold-"+plaintextMarker, *rotationObjectCount, documentSize)
	c.PutDocuments(documents)
	recorder := history.NewRecorder()
	hotNames := testcluster.GenerateDocuments(plaintextMarker+"/hot-"+plaintextMarker, hotCount, 0).ListNames()

	stopWrites := startMixedOperations(c, recorder, hotNames)
	stopReads := startCheckedReads(t, c, documents)
	stopKills, killCount := startRandomKills(t, c)
	for epoch := range uint64(epochCount) {
		waitForEpoch(c, plaintextMarker+"/cold-", len(documents), epoch+2)
	}
	stopKills()
	stopReads()
	stopWrites()
	t.Logf("%d kills, %d operations on the overwritten names", killCount.Load(), recorder.CountOperations())

	c.PauseRotation()
	c.ExpectDocuments(documents)
	for _, name := range hotNames {
		waitForAnswer(c, recorder, name)
		c.WaitUntil("a put is acknowledged", func(ctx context.Context) error { return recorder.Put(ctx, c.Client, name, plaintextMarker) })
	}
	testassert.RequireNoError(t, recorder.Check())
	c.WaitForProtection()
	c.WaitForSingleCopies(len(documents) + hotCount)
	expectInspectMatchesListing(t, c, len(documents)+hotCount)
	c.RunCommand("audit").ExpectExitCode(0)
	for _, peer := range c.GetPeers() {
		peer.Kill()
	}
	expectNoPlaintext(t, c, int64(len(documents))*documentSize)
}

// startMixedOperations reads, overwrites and deletes names from several goroutines.
func startMixedOperations(c *testcluster.Cluster, recorder *history.Recorder, names []string) (stop func()) {
	// A short timeout keeps the workers from waiting out each outage, and so produces unknown outcomes.
	writer, generators := c.OpenClient(c.GetClientProfilePath(), client.Options{Timeout: time.Second}), newGenerators(8)
	return c.RepeatInBackground(len(generators), 10*time.Millisecond, func(ctx context.Context, worker int) {
		// The recorder evaluates the errors.
		switch name, draw := names[generators[worker].IntN(len(names))], generators[worker].IntN(10); {
		case draw < 6:
			_ = recorder.Get(ctx, writer, name, client.GetOptions{})
		case draw < 9:
			_ = recorder.Put(ctx, writer, name, fmt.Sprintf("%x %s", generators[worker].Uint64(), plaintextMarker))
		default:
			_ = recorder.Delete(ctx, writer, name)
		}
	})
}

// startCheckedReads reads documents that never change. Only a refusal that reports no damaged copy is acceptable.
func startCheckedReads(t *testing.T, c *testcluster.Cluster, documents testcluster.Documents) (stop func()) {
	names, generators := documents.ListNames(), newGenerators(4)
	return c.RepeatInBackground(len(generators), 5*time.Millisecond, func(ctx context.Context, worker int) {
		name := names[generators[worker].IntN(len(names))]
		contents, err := testcluster.ReadDocument(ctx, c.Client, name, client.GetOptions{})
		if ctx.Err() == nil && !isTransientRefusal(err) && !bytes.Equal(contents, documents[name]) {
			t.Errorf("read of %s returned %.40q and error %v", name, contents, err)
		}
	})
}

// startRandomKills keeps up to three peers down, each for up to an epoch. All are running once stop has returned.
func startRandomKills(t *testing.T, c *testcluster.Cluster) (stop func(), killCount *atomic.Int64) {
	peers, generators, killCount := c.GetPeers(), newGenerators(3), new(atomic.Int64)
	return c.RepeatInBackground(len(generators), *rotationEpoch/2, func(ctx context.Context, worker int) {
		// The workers choose from disjoint sets of peers.
		peer := peers[worker+len(generators)*generators[worker].IntN(len(peers)/len(generators))]
		peer.Kill()
		killCount.Add(1)
		time.Sleep(time.Duration(generators[worker].Int64N(int64(*rotationEpoch))))
		if err := peer.Start(ctx); err != nil && ctx.Err() == nil {
			t.Errorf("restart of peer %d: %v", peer.Index, err)
		}
	}), killCount
}

func newGenerators(count int) (generators []*rand.Rand) {
	for index := range count {
		generators = append(generators, rand.New(rand.NewPCG(*rotationSeed, uint64(count<<8|index))))
	}
	return generators
}

// waitForEpoch waits until every document with a prefix has reached an epoch.
func waitForEpoch(c *testcluster.Cluster, prefix string, expectedCount int, epoch uint64) {
	c.WaitUntil(fmt.Sprintf("every document reaches epoch %d", epoch), func(ctx context.Context) error {
		count := 0
		for record, err := range c.Client.List(ctx, client.ListOptions{Prefix: prefix, RecordsOnly: true}) {
			if err != nil {
				return err
			}
			if count++; record.Epoch < epoch {
				return fmt.Errorf("%s has epoch %d on peer %s since %s", record.Name, record.Epoch, record.Holder, record.HeldSince)
			}
		}
		if count != expectedCount {
			return fmt.Errorf("the listing has %d documents, expected %d", count, expectedCount)
		}
		return nil
	})
}

// expectInspectMatchesListing compares the disks with the records as a user does, with "inspect" and "ls".
func expectInspectMatchesListing(t *testing.T, c *testcluster.Cluster, expectedCount int) {
	type copyRow struct {
		Object   protocol.ObjectID   `json:"object_id"`
		Transfer protocol.TransferID `json:"transfer_id"`
		Holder   protocol.PeerID     `json:"holder"`
	}
	listed, inspected := map[copyRow]int{}, map[copyRow]int{}
	for _, row := range testcluster.ParseJSONLines[copyRow](c.RunCommand("ls", "--json").ExpectExitCode(0)) {
		listed[row]++
	}
	for _, peer := range c.GetPeers() {
		for _, row := range testcluster.ParseJSONLines[copyRow](c.RunCommand("inspect", "--json", "--data-dir", peer.DataDirectory).ExpectExitCode(0)) {
			if !row.Object.IsParity() { // "ls" omits parity, which WaitForSingleCopies compares with its records.
				row.Holder = peer.ID
				inspected[row]++
			}
		}
	}
	if len(listed) != expectedCount || !maps.Equal(listed, inspected) {
		t.Fatalf("ls names %d copies and inspect finds %d, expected the same %d", len(listed), len(inspected), expectedCount)
	}
}

// expectNoPlaintext searches the data directories and logs, which must have at least minSize bytes.
func expectNoPlaintext(t *testing.T, c *testcluster.Cluster, minSize int64) {
	var scannedSize int64
	scanFile := func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		contents, err := os.ReadFile(path)
		if scannedSize += int64(len(contents)); bytes.Contains(append(contents, path...), []byte(plaintextMarker)) {
			t.Errorf("%s contains a plaintext document or name", path)
		}
		return err
	}
	for _, peer := range c.GetPeers() {
		testassert.RequireNoError(t, filepath.WalkDir(peer.DataDirectory, scanFile))
		testassert.RequireNoError(t, filepath.WalkDir(peer.LogPath, scanFile))
	}
	if scannedSize < minSize {
		t.Errorf("the peers' files have %d bytes, expected at least %d", scannedSize, minSize)
	}
}

func TestDangerWaitLeavesNoCopy(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Parity: true, PeerCount: 11, WitnessCount: 5, Epoch: time.Hour})
	documents := testcluster.GenerateDocuments("danger", 1000, 4096)
	c.PutDocuments(documents)
	waiter := c.Client.NewProtectionWaiter() // At this epoch, the leaders would otherwise wait a minute for further stores.
	for name := range documents {
		waiter.Add(c.StatDocument(name).Info)
	}
	testassert.RequireValue(waiter.Wait(t.Context()))
	c.WaitForProtection()
	peer := c.GetHolder("danger/0")

	c.RunCommand("danger", "--wait", "--data-dir", peer.DataDirectory).ExpectExitCode(0)
	peer.Kill()

	if listing := c.RunCommand("inspect", "--json", "--data-dir", peer.DataDirectory).ExpectExitCode(0).Stdout; listing != "" {
		t.Errorf("inspect lists copies after danger --wait:\n%.1000s", listing)
	}
	c.ExpectDocuments(documents)
	c.WaitForSingleCopies(len(documents))
}
