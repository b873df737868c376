package clients

import (
	"context"
	"io"
	"slices"
	"testing"
	"time"

	"custody/client"
	"custody/test/e2e/harness"
	"custody/test/testassert"
)

func TestFetchedChunkYieldsItsBytesAsTheyArrive(t *testing.T) {
	t.Parallel()
	const firstSize, bytesPerSecond = 1000, 20_000 // The second chunk needs over three minutes.
	cluster := harness.StartSmallCluster(t, true)
	contents := storeInParts(t, cluster.Client, firstSize, chunkSize)
	limitUplinks(cluster, bytesPerSecond)
	reader := testassert.RequireValue(cluster.Client.Get(t.Context(), videoName, client.GetOptions{}))
	defer reader.Close()
	startedAt, start := time.Now(), make([]byte, firstSize+1)
	testassert.RequireValue(io.ReadFull(reader, start))
	if duration := time.Since(startedAt); duration > chunkSize/bytesPerSecond*time.Second/2 {
		t.Errorf("the first byte of the second chunk took %s, expected it long before the last", duration)
	}
	limitUplinks(cluster, 0)
	if rest := testassert.RequireValue(io.ReadAll(reader)); !slices.Equal(append(start, rest...), contents) {
		t.Errorf("the %d bytes differ from the document", len(start)+len(rest))
	}
}

func TestVerifyOfManyChunksStopsOnADeadLink(t *testing.T) {
	t.Parallel()
	cluster := harness.StartSmallCluster(t, true)
	storeInParts(t, cluster.Client, slices.Repeat([]int64{1000}, 400)...)
	archive := cluster.OpenClient(cluster.GetClientProfilePath(), client.Options{Timeout: 2 * time.Second})
	var reader *client.Reader
	cluster.WaitUntil("the manifest is read", func(context.Context) (err error) {
		reader, err = archive.Get(t.Context(), videoName, client.GetOptions{})
		return err
	})
	defer reader.Close()
	cluster.CutOffClients()
	err := reader.Verify()
	expectClientError(t, err, client.ErrRefused)
	testassert.RequireErrorText(t, err, "chunks are unchecked")
}
