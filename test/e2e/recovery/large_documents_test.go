package recovery

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"custody/client"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestRecoveryKeepsLargeDocumentsAndAwaitsConsentForOrphanedChunks(t *testing.T) {
	t.Parallel()
	for _, lostCount := range []int{2, 3} {
		t.Run(fmt.Sprint(lostCount, " witnesses"), func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{PeerCount: 10, GroupCount: 1})
			documents := testcluster.Documents{"films/video": harness.GenerateSeededBytes(1, protocol.MaxChunkSize+1)}
			options := client.PutOptions{ExpectedSize: client.MaxUnchunkedSize + 1, ResumeKey: "video.mp4"}
			testassert.RequireValue(cluster.Client.Put(t.Context(), "films/video", bytes.NewReader(documents["films/video"]), options))
			options.Finalize = func(*client.Attributes) error { return io.ErrClosedPipe }
			_, err := cluster.Client.Put(t.Context(), "films/video", harness.NewSeededReader(2, 1000), options)
			testassert.RequireErrorIs(t, err, io.ErrClosedPipe)
			cluster.WaitForSingleCopies(4)

			destroyed := cluster.GetWitnesses(0)[:lostCount]
			harness.DestroyPeers(cluster, destroyed...)
			cluster.RunCommand("recover-group", "0", "--accept-lost-writes", "--accept-loss").ExpectExitCode(0)
			cluster.ExpectDocuments(documents)
			harness.WaitForChunkCount(cluster, 3)
			status := cluster.RunCommand("status", "--json").ExpectExitCode(0)
			harness.ExpectOutputText(t, status.Stdout, "chunks_orphaned", "recover-group 0 --discard-chunks")
			if totals := testcluster.ParseJSON[admin.Status](status); totals.ObjectCount != 1 || totals.ChunkCount != 3 || totals.UnprotectedCount != 1 {
				t.Errorf("the status is %+v, expected 1 unprotected document and 3 chunks", totals)
			}

			harness.ExpectOutputText(t, cluster.RunCommand("recover-group", "0", "--discard-chunks", "--json").ExpectExitCode(0).Stdout, `"chunk_count":1`)
			cluster.WaitForSingleCopies(3, destroyed...)
			cluster.ExpectDocuments(documents)
			holder := harness.ListChunkRecords(cluster)[0].GetHolder()
			harness.ExpectListedNames(t, cluster.Client, client.ListOptions{Holder: holder}, "films/video")
			harness.ExpectOutputText(t, cluster.RunCommand("revoke", holder.String(), "--dry-run").Stdout, "films/video")
			cluster.RunCommand("rm", "films/video").ExpectExitCode(0)
			cluster.WaitForSingleCopies(0, destroyed...)
		})
	}
}
