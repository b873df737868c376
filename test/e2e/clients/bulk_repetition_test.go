package clients

import (
	"context"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"custody/client"
	"custody/internal/frontend/filetree"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// startClusterWithKilledHolder stores 20 documents. The returned directory has a file that differs from one on another holder.
func startClusterWithKilledHolder(t *testing.T) (*testcluster.Cluster, string, *testcluster.Peer) {
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true})
	harness.StoreGeneratedDocuments(cluster, 20)
	holder, directory, otherIndex := cluster.GetHolder("papers/0"), t.TempDir(), 1
	for cluster.GetHolder("papers/"+strconv.Itoa(otherIndex)) == holder {
		otherIndex++
	}
	testassert.RequireNoError(t, os.WriteFile(filepath.Join(directory, strconv.Itoa(otherIndex)), []byte("different"), 0o600))
	holder.Kill()
	return cluster, directory, holder
}

// The holder is away only while the other reads run, as it seems to be on a link that they fill.
func TestVerifyRepeatsTheReadsThatFailedBesideOthers(t *testing.T) {
	t.Parallel()
	cluster, directory, holder := startClusterWithKilledHolder(t)
	holderReturned, result := make(chan struct{}), make(chan error, 1)
	resumeVerification := sync.OnceFunc(func() { close(holderReturned) })
	defer resumeVerification()
	tracker := filetree.NewTracker(func(string, error) { <-holderReturned })
	go func() {
		result <- filetree.Verify(t.Context(), cluster.Client, filetree.VerifyOptions{Prefix: "papers", Directory: directory}, tracker)
	}()
	time.Sleep(8 * time.Second) // An election, and the refusal of the holder's documents.
	cluster.StartPeer(holder)
	cluster.WaitUntil("the holder answers", func(ctx context.Context) error {
		reader, err := cluster.Client.Get(ctx, "papers/0", client.GetOptions{})
		if err != nil {
			return err
		}
		return reader.Close()
	})
	resumeVerification()
	testassert.RequireNoError(t, <-result)
	if counts := tracker.GetSummary().Counts; counts[filetree.OutcomeExtra] != 19 || counts[filetree.OutcomeDifferent] != 1 {
		t.Errorf("the outcome counts are %v, expected 19 extra documents and 1 different one", counts)
	}
}

func TestInterruptedVerifyReportsTheReadsThatHadFailed(t *testing.T) {
	t.Parallel()
	cluster, directory, _ := startClusterWithKilledHolder(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	interrupt := sync.OnceFunc(func() {
		time.Sleep(20 * time.Second) // An election, and the refusal of the holder's documents.
		cancel()
	})
	tracker := filetree.NewTracker(func(string, error) { interrupt() })
	testassert.RequireErrorIs(t, filetree.Verify(ctx, cluster.Client, filetree.VerifyOptions{Prefix: "papers", Directory: directory}, tracker), context.Canceled)
	if counts := tracker.GetSummary().Counts; counts[filetree.OutcomeUnreadable] == 0 {
		t.Errorf("the outcome counts are %v, expected an unreadable document", counts)
	}
}
