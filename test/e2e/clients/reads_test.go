package clients

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"custody/client"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestNotModifiedNeedsNoHolder(t *testing.T) {
	t.Parallel()
	const name = "bucket/key"
	cluster, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{PausesRotation: true})
	cluster.PutDocuments(testcluster.Documents{name: []byte("first")})
	first := cluster.StatDocument(name)
	cluster.PutDocuments(testcluster.Documents{name: []byte("second")})
	second := cluster.StatDocument(name)
	if contents, err := testcluster.ReadDocument(t.Context(), cluster.Client, name, client.GetOptions{UnlessVersion: first.Version}); string(contents) != "second" {
		t.Errorf("a read unless the replaced version returned %q and error %v, expected the current contents", contents, err)
	}
	gateway.RepeatRequest(http.MethodGet, "/"+name, "", fmt.Sprintf("If-None-Match: %q", first.GetETag())).ExpectBody(t, "second")

	cluster.PausePeer(cluster.GetHolder(name))
	if _, err := cluster.Client.Get(t.Context(), name, client.GetOptions{UnlessVersion: second.Version}); !errors.Is(err, client.ErrNotModified) {
		t.Errorf("a read unless the current version returned error %v, expected ErrNotModified", err)
	}
	// An S3 client takes a 304 for proof that the document is intact.
	gateway.SendRequest(http.MethodGet, "/"+name, "", fmt.Sprintf("If-None-Match: %q", second.GetETag())).ExpectResult(t, http.StatusServiceUnavailable, "ServiceUnavailable")
	if code := cluster.RunCommand("get", "--no-wait", "--json", name, t.TempDir()+"/copy").GetErrorCode(); code != "holder_unreachable" {
		t.Errorf("get --no-wait failed with %q, expected holder_unreachable", code)
	}

	testassert.RequireNoError(t, cluster.Client.Delete(t.Context(), name, client.DeleteOptions{}))
	if _, err := cluster.Client.Get(t.Context(), name, client.GetOptions{UnlessVersion: second.Version}); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("a read unless the deleted version returned error %v, expected ErrNotFound", err)
	}
}

func TestConcurrentReadsShareTheBytesOfAVersion(t *testing.T) {
	t.Parallel()
	const readerCount = 64
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true})
	documents := testcluster.GenerateDocuments("hot", 1, 1<<20)
	cluster.PutDocuments(documents)
	holder := cluster.GetHolder("hot/0")
	var previousCount uint64
	// A busy machine may run the calls of one attempt in turn.
	cluster.WaitUntil("concurrent reads share a download", func(ctx context.Context) error {
		var readers sync.WaitGroup
		for range readerCount {
			readers.Go(func() {
				if contents, err := testcluster.ReadDocument(t.Context(), cluster.Client, "hot/0", client.GetOptions{}); !bytes.Equal(contents, documents["hot/0"]) {
					t.Errorf("a read returned %d bytes and error %v, expected the document", len(contents), err)
				}
			})
		}
		readers.Wait()
		status, err := cluster.Admin.GetPeerStatus(ctx, holder.ID, protocol.GetPeerStatus{})
		if err != nil {
			return err
		}
		servedCount := status.Holder.ReadCount - previousCount
		if previousCount += servedCount; servedCount > readerCount/2 {
			return fmt.Errorf("the holder served %d of %d reads, expected at most half", servedCount, readerCount)
		}
		return nil
	})
}

func TestReadDoesNotShareAVersionThatWasReplacedBeforeItBegan(t *testing.T) {
	t.Parallel()
	const overwriteCount, size = 30, 2 << 20
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true})
	cluster.PutDocuments(testcluster.Documents{"hot/0": make([]byte, size)})
	reader := cluster.OpenClient(cluster.GetClientProfilePath(), client.Options{})
	var acknowledged atomic.Uint32
	stopReading := cluster.RepeatInBackground(8, 0, func(ctx context.Context, _ int) {
		floor := byte(acknowledged.Load())
		contents, err := testcluster.ReadDocument(ctx, reader, "hot/0", client.GetOptions{})
		if err == nil && (contents[0] < floor || bytes.Count(contents, contents[:1]) != size) {
			t.Errorf("a read that began after write %d returned %d bytes from write %d", floor, len(contents), contents[0])
		}
	})
	defer stopReading()
	for number := range byte(overwriteCount) {
		cluster.PutDocuments(testcluster.Documents{"hot/0": bytes.Repeat([]byte{number}, size)})
		acknowledged.Store(uint32(number))
	}
}
