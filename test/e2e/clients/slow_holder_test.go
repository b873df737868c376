package clients

import (
	"bytes"
	"context"
	"testing"
	"time"

	"custody/client"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// startSlowHolder protects one document, whose holder then needs over 100 s for its body.
func startSlowHolder(t *testing.T) (cluster *testcluster.Cluster, name string, contents []byte) {
	t.Helper()
	cluster, documents := testcluster.Start(t, harness.GetParityOptions()), testcluster.GenerateDocuments("slow", 1, 3<<20)
	harness.StoreProtectedDocuments(t, cluster, documents)
	name = documents.ListNames()[0]
	holder := cluster.GetHolder(name)
	harness.RestartWithArguments(cluster, holder, "--max-upload", "200kbit/s")
	// A read through the holder alone shows that it serves again.
	cluster.WaitUntil("the holder serves a read", func(ctx context.Context) error {
		_, err := testcluster.ReadDocument(ctx, cluster.Client, name, client.GetOptions{Length: 1, ViaPeer: holder.ID})
		return err
	})
	return cluster, name, documents[name]
}

func TestReadDecodesBesideASlowHolder(t *testing.T) {
	t.Parallel()
	const timeout = 40 * time.Second
	cluster, name, expected := startSlowHolder(t)
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	startedAt := time.Now()
	actual, err := testcluster.ReadDocument(ctx, cluster.Client, name, client.GetOptions{})
	testassert.RequireNoError(t, err)
	t.Logf("the read took %s", time.Since(startedAt))
	if !bytes.Equal(actual, expected) {
		t.Errorf("the read has returned %d bytes that differ from the %d stored ones", len(actual), len(expected))
	}
}
