package recovery

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"custody/client"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// salvageChunksLate stores a large document, and salvages a holder of its chunks after a recovery has given that peer up.
func salvageChunksLate(t *testing.T, initBinary string) (*testcluster.Cluster, testcluster.Documents) {
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 10, GroupCount: 1, PausesRotation: true, Epoch: testcluster.Timeout, InitBinary: initBinary})
	cluster.RunCommand("settings", "set", "parity=off").ExpectExitCode(0)
	harness.SpreadOrders(cluster)
	documents := testcluster.Documents{"films/video": harness.GenerateSeededBytes(1, 2*protocol.MaxChunkSize+1)}
	var holder *testcluster.Peer
	cluster.WaitUntil("a chunk has another holder than its manifest", func(ctx context.Context) error {
		if _, err := cluster.Client.Put(ctx, "films/video", bytes.NewReader(documents["films/video"]), client.PutOptions{ExpectedSize: client.MaxUnchunkedSize + 1}); err != nil {
			return err
		}
		for _, chunk := range harness.WaitForChunkCount(cluster, 3) {
			if holder = cluster.GetPeer(chunk.GetHolder()); holder != cluster.GetHolder("films/video") {
				return nil
			}
		}
		return errors.New("one peer has every part")
	})
	cluster.WaitForSingleCopies(4)
	harness.DestroyPeers(cluster, append(cluster.GetWitnesses(0), holder)...)
	cluster.RunCommand("recover-group", "0", "--accept-lost-writes", "--accept-loss").ExpectExitCode(0)
	cluster.RunCommand("get", "films/video", filepath.Join(t.TempDir(), "video")).ExpectExitCode(4)
	cluster.StartPeer(holder)
	cluster.RunCommand("salvage", holder.ID.String()).ExpectExitCode(0)
	return cluster, documents
}

func TestLateSalvageMakesALargeDocumentReadable(t *testing.T) {
	t.Parallel()
	cluster, documents := salvageChunksLate(t, "")
	cluster.ExpectDocuments(documents)
}

// An archive of format version 1 only keeps such chunks.
func TestSaveOfAKeptChunkWritesTheWholeDocument(t *testing.T) {
	t.Parallel()
	cluster, documents := salvageChunksLate(t, harness.BuildRelease(t, "ba9d0474"))
	kept := harness.RunReportCommand[recoveryOutput](t, cluster, 0, "recover-group", "0").KeptCopies
	if len(kept) == 0 || !kept[0].IsChunk {
		t.Fatalf("the kept copies are %+v, expected chunks", kept)
	}
	path := filepath.Join(t.TempDir(), "video")
	cluster.RunCommand("recover-group", "0", "--save", kept[0].ID, "--output", path).ExpectExitCode(0)
	if saved := testassert.RequireValue(os.ReadFile(path)); !bytes.Equal(saved, documents["films/video"]) {
		t.Errorf("the file has %d bytes, expected the %d of the document", len(saved), len(documents["films/video"]))
	}

	cluster.RunCommand("rm", "films/video").ExpectExitCode(0)
	harness.ExpectOutputText(t, cluster.RunCommand("recover-group", "0", "--save", kept[0].ID, "--output", path).ExpectExitCode(4).Stderr, "one chunk")
}

func TestRecoveryRemovesAChunkThatItsUploadHadDiscarded(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 10, GroupCount: 1, PausesRotation: true, Epoch: testcluster.Timeout})
	upload := testassert.RequireValue(cluster.Client.BeginUpload(t.Context(), "films/video"))
	testassert.RequireValue(upload.PutPart(t.Context(), strings.NewReader("discarded")))
	discarded := harness.WaitForChunkCount(cluster, 1)[0]
	holder := cluster.GetPeer(discarded.GetHolder())
	holder.Kill() // It misses the wipe.
	part := testassert.RequireValue(upload.PutPart(t.Context(), strings.NewReader("frames")))
	testassert.RequireNoError(t, upload.AppendParts(t.Context(), []client.Part{part}, io.Discard, func() {}))
	testassert.RequireValue(upload.Complete(t.Context(), client.PutOptions{}))
	harness.DestroyPeers(cluster, cluster.GetWitnesses(0)...)
	cluster.StartPeer(holder)
	harness.WaitForExitCode(t, cluster, 0, "recover-group", "0", "--accept-lost-writes", "--accept-loss")
	if chunks := harness.ListChunkRecords(cluster); len(chunks) != 1 || chunks[0].Label.Object == discarded.Label.Object {
		t.Errorf("the chunks are %+v, expected only the listed one", chunks)
	}
	cluster.ExpectDocuments(testcluster.Documents{"films/video": []byte("frames")})
}
