package clients

import (
	"bytes"
	"io"
	"testing"

	"custody/client"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// Two stores of one file share their upload, which the first commit ends.
func TestUploadThatAnotherStoreHasEndedReportsNoLoss(t *testing.T) {
	t.Parallel()
	cluster := harness.StartSmallCluster(t, false)
	contents, options := harness.GenerateSeededBytes(1, 2*chunkSize), client.PutOptions{ResumeKey: "video"}
	source, sink := io.Pipe()
	defer sink.Close()
	results := make(chan error, 1)
	go func() {
		_, err := putChunked(t.Context(), cluster.Client, source, options)
		source.CloseWithError(err)
		results <- err
	}()
	testassert.RequireValue(sink.Write(contents[:chunkSize]))
	harness.WaitForChunkCount(cluster, 1)
	testassert.RequireValue(putChunked(t.Context(), cluster.Client, bytes.NewReader(contents), options))
	testassert.RequireValue(sink.Write(contents[chunkSize:]))
	testassert.RequireNoError(t, sink.Close())
	testassert.RequireCode(t, <-results, client.CodeSuperseded)
	expectContents(t, cluster.Client, videoName, client.GetOptions{}, contents)
}

func TestUploadThatDoesNotFitLeavesNoChunk(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1, PausesRotation: true, ConfigurePeers: func(peers []*testcluster.Peer) {
		for _, peer := range peers {
			peer.Arguments = append(peer.Arguments, "--max-storage", "12MB")
		}
	}})
	_, err := putChunked(t.Context(), cluster.Client, harness.NewSeededReader(1, 20*chunkSize), client.PutOptions{ResumeKey: "video"})
	testassert.RequireCode(t, err, client.CodeNoReceiver)
	harness.WaitForChunkCount(cluster, 0)
	cluster.WaitForSingleCopies(0)
}

func TestDepositorSendsNoChunkOfADocumentThatExists(t *testing.T) {
	t.Parallel()
	const name = "reports/video"
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	harness.CreateCollection(t, cluster, "reports")
	depositor := cluster.OpenClient(harness.InviteToCollections(t, cluster, protocol.RoleDepositor, "reports").Path, client.Options{})
	writer := cluster.OpenClient(harness.InviteToCollections(t, cluster, protocol.RoleWriter, "reports").Path, client.Options{})
	options := client.PutOptions{ExpectedSize: videoSize}
	stored := testassert.RequireValue(depositor.Put(t.Context(), name, harness.NewSeededReader(1, chunkSize+1), options))
	options.OnSent = func(byteCount int64) {
		t.Errorf("the repetition has sent %d bytes of chunks, expected none", byteCount)
	}
	if repeated, err := depositor.Put(t.Context(), name, harness.NewSeededReader(1, chunkSize+1), options); err != nil || repeated.Version != stored.Version {
		t.Errorf("the repetition has version %d and error %v, expected version %d", repeated.Version, err, stored.Version)
	}
	_, err := depositor.Put(t.Context(), name, harness.NewSeededReader(2, chunkSize+1), options)
	testassert.RequireCode(t, err, client.CodeDenied)
	expectContents(t, writer, name, client.GetOptions{}, harness.GenerateSeededBytes(1, chunkSize+1))

	options.Finalize = func(*client.Attributes) error { return writer.Delete(t.Context(), name, client.DeleteOptions{}) }
	_, err = depositor.Put(t.Context(), name, harness.NewSeededReader(1, chunkSize+1), options)
	testassert.RequireCode(t, err, client.CodeSuperseded)
	_, err = writer.StatRecord(t.Context(), name)
	testassert.RequireCode(t, err, client.CodeNotFound)
}
