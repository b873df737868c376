package peers

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// restartWithSlowUpload restarts a peer with an upload limit of 50 KB/s.
func restartWithSlowUpload(cluster *testcluster.Cluster, sender *testcluster.Peer) {
	sender.Kill()
	sender.Arguments = append(sender.Arguments, "--max-upload", "400kbit/s")
	cluster.StartPeer(sender)
}

// waitForStreamedBytes returns once the sender has sent at least byteCount bytes.
func waitForStreamedBytes(cluster *testcluster.Cluster, sender *testcluster.Peer, byteCount uint64) {
	cluster.WaitUntil("the sender streams", func(ctx context.Context) error {
		status, err := cluster.Admin.GetPeerStatus(ctx, sender.ID, protocol.GetPeerStatus{})
		if err == nil && (status.Holder.ActiveHandoffCount == 0 || status.Process.NetworkSentByteCount < byteCount) {
			return fmt.Errorf("it has sent %d bytes, expected %d", status.Process.NetworkSentByteCount, byteCount)
		}
		return err
	})
}

func TestReceiverInDangerDoesNotWaitForItsStream(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1, PausesRotation: true})
	// The stream would need over 5 minutes, which exceeds the command's timeout.
	documents := testcluster.GenerateDocuments("b", 1, 16<<20)
	cluster.PutDocuments(documents)
	sender, witnesses := cluster.GetHolder(documents.ListNames()[0]), cluster.GetWitnesses(0)
	receiver := slices.DeleteFunc(cluster.GetPeers(), func(peer *testcluster.Peer) bool { return peer == sender || slices.Contains(witnesses, peer) })[0]
	restartWithSlowUpload(cluster, sender)
	cluster.ResumeRotation()
	waitForStreamedBytes(cluster, sender, 300_000)

	harness.ExpectOutputText(t, cluster.RunCommand("danger", "--data-dir", receiver.DataDirectory, "--wait").ExpectExitCode(0).Stdout, "SAFE")
	sender.Kill()
	sender.Arguments = nil
	cluster.StartPeer(sender)
	cluster.ExpectDocuments(documents)
}

func TestBrokenStreamCommitsTheDocumentsThatArrived(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1, PausesRotation: true})
	documents := testcluster.GenerateDocuments("b", 900, 6000)
	cluster.PutDocuments(documents)
	// The other holder then stays below the load limit of a stop for several attempts.
	sender, _ := harness.FindLargestHolder(cluster, documents)
	hasCommittedPart := func(peer *testcluster.Peer) bool {
		return strings.Contains(string(testassert.RequireValue(os.ReadFile(peer.LogPath))), "committing the objects that arrived")
	}
	// A kill may come before any stream's first document has arrived. The killed sender's reservations count against
	// the load limit of its next stop, so retryDelay exceeds their lifetime.
	// Each attempt kills at another offset, because a fixed one can always fall between two batches.
	const retryDelay = 12 * time.Second
	killOffset := uint64(100_000)
	cluster.WaitUntil("a receiver has committed a part of a stream", func(context.Context) error {
		restartWithSlowUpload(cluster, sender)
		testassert.RequireNoError(t, sender.SendSignal(os.Interrupt))
		waitForStreamedBytes(cluster, sender, killOffset)
		killOffset += 35_000
		sender.Kill()
		for killedAt := time.Now(); time.Since(killedAt) < retryDelay; time.Sleep(100 * time.Millisecond) {
			if slices.ContainsFunc(cluster.GetPeers(), hasCommittedPart) {
				return nil
			}
		}
		return errors.New("no peer has logged it")
	})
	sender.Arguments = nil
	cluster.StartPeer(sender)
	cluster.WaitForSingleCopies(len(documents))
	cluster.ExpectDocuments(documents)
}
