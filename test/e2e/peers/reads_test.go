package peers

import (
	"bytes"
	"io"
	"testing"
	"time"

	"custody/client"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestStalledReadersBlockNeitherReadsNorEvacuation(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true})
	documents := testcluster.GenerateDocuments("b", 1, 24<<20)
	cluster.PutDocuments(documents)
	holder := cluster.GetHolder("b/0")
	var stalled []io.Reader
	for range 8 {
		reader, err := cluster.Client.Get(t.Context(), "b/0", client.GetOptions{})
		testassert.RequireNoError(t, err)
		defer reader.Close()
		stalled = append(stalled, reader)
	}
	cluster.ExpectDocuments(documents)
	cluster.RunCommand("danger", "--data-dir", holder.DataDirectory, "--wait").ExpectExitCode(0)
	harness.ExpectEmptyDisk(t, holder)
	if contents, err := io.ReadAll(stalled[0]); err != nil || !bytes.Equal(contents, documents["b/0"]) {
		t.Errorf("the resumed read returned %d bytes and error %v, expected the whole document", len(contents), err)
	}
}

// A holder sends 128 large bodies at a time, and its usual stall timeout is at least 30 s.
func TestManyStalledDownloadsDoNotBlockLargeReads(t *testing.T) {
	t.Parallel()
	const stalledCount, maxOpenDuration = 150, 20 * time.Second
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true})
	documents := testcluster.GenerateDocuments("b", 1, 24<<20)
	cluster.PutDocuments(documents)
	var stalled []io.Reader
	for index := range stalledCount {
		start := time.Now()
		reader, err := cluster.Client.Get(t.Context(), "b/0", client.GetOptions{})
		if duration := time.Since(start); err != nil || duration > maxOpenDuration {
			t.Fatalf("read %d began after %s with error %v, expected at most %s and no error", index, duration, err, maxOpenDuration)
		}
		defer reader.Close()
		stalled = append(stalled, reader)
	}
	// The holder has closed this connection, which was the first to get a reserved slot.
	if contents, err := io.ReadAll(stalled[96]); err != nil || !bytes.Equal(contents, documents["b/0"]) {
		t.Errorf("the resumed read returned %d bytes and error %v, expected the whole document", len(contents), err)
	}
}
