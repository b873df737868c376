package clients

import (
	"context"
	"math"
	"strings"
	"testing"
	"time"

	"custody/client"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestBulkWriterRetainsNoMapOfItsCaller(t *testing.T) {
	t.Parallel()
	cluster, names := harness.StartSmallCluster(t, false), []string{"letters/0", "letters/1"}
	writer, options := cluster.Client.NewBulkWriter(t.Context()), client.PutOptions{Metadata: map[string]string{}, Checksums: map[string]string{}}
	expectOwnMaps := func(info client.Info, err error) {
		if err != nil || info.Metadata["source"] != info.Name || info.Checksums["sha256"] != info.Name {
			t.Errorf("%s has Metadata %v, Checksums %v and the error %v, expected its name in both", info.Name, info.Metadata, info.Checksums, err)
		}
	}
	for _, name := range names {
		options.Metadata["source"], options.Checksums["sha256"] = name, name
		writer.Put(name, strings.NewReader(name), options, expectOwnMaps)
	}
	time.Sleep(2 * time.Second) // The header of a delayed write is sealed again.
	writer.Flush()
	for _, name := range names {
		expectOwnMaps(testassert.RequireValue(cluster.Client.StatRecord(t.Context(), name)).Info, nil)
	}
}

func TestLargestTimeoutDoesNotOverflow(t *testing.T) {
	t.Parallel()
	cluster := harness.StartSmallCluster(t, false)
	archive := cluster.OpenClient(cluster.GetClientProfilePath(), client.Options{Timeout: math.MaxInt64})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	defer time.AfterFunc(testcluster.Timeout, cancel).Stop()
	testassert.RequireValue(archive.Put(ctx, "letters/0", strings.NewReader("text"), client.PutOptions{}))
	testassert.RequireNoError(t, testassert.RequireValue(archive.Get(ctx, "letters/0", client.GetOptions{})).Close())
	testassert.RequireNoError(t, archive.Delete(ctx, "letters/0", client.DeleteOptions{}))
}

func TestOpenAndRunReportsAFailedConnectionThatRunIgnores(t *testing.T) {
	t.Parallel()
	cluster := harness.StartSmallCluster(t, false)
	harness.KillEachPeer(cluster.GetPeers())
	testassert.RequireErrorIs(t, client.OpenAndRun(t.Context(), cluster.GetClientProfilePath(), client.Options{Timeout: time.Second}, func(archive *client.Client) error {
		for range 5 {
			_, _ = archive.Stat(t.Context(), "letters/0")
		}
		return nil
	}), client.ErrRefused)
}
