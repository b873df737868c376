package clients

import (
	"context"
	"fmt"
	"testing"
	"time"

	"custody/client"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// A read decodes only until its holder's header has arrived. The body takes over 100 s at this upload limit.
func TestKnownIssueSlowHolderDelaysADecodableRead(t *testing.T) {
	t.Parallel()
	const timeout = 15 * time.Second
	cluster, documents := testcluster.Start(t, harness.GetParityOptions()), testcluster.GenerateDocuments("slow", 1, 3<<20)
	harness.StoreProtectedDocuments(t, cluster, documents)
	name := documents.ListNames()[0]
	holder := cluster.GetHolder(name)
	harness.RestartWithArguments(cluster, holder, "--max-upload", "200kbit/s")
	// A read through the holder alone shows that it serves again.
	cluster.WaitUntil("the holder serves a read", func(ctx context.Context) error {
		_, err := testcluster.ReadDocument(ctx, cluster.Client, name, client.GetOptions{Length: 1, ViaPeer: holder.ID})
		return err
	})

	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	var violation error
	if _, err := testcluster.ReadDocument(ctx, cluster.Client, name, client.GetOptions{}); ctx.Err() != nil {
		violation = fmt.Errorf("the read has waited %s for the slow holder: %w", timeout, err)
	}
	holder.Kill()
	expectContents(t, cluster.Client, name, client.GetOptions{}, documents[name])
	testassert.ExpectKnownIssue(t, violation)
}
