package clients

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"custody/internal/frontend/filetree"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestTreeJobFailsIfAFileHasNoOutcome(t *testing.T) {
	t.Parallel()
	cluster, source := testcluster.Start(t, testcluster.Options{PeerCount: 6, GroupCount: 1, PausesRotation: true}), t.TempDir()
	for _, name := range []string{"first", "second"} {
		testassert.RequireNoError(t, os.Symlink("absent", filepath.Join(source, name)))
	}

	// The failure of one link cancels an import, which leaves the other without an outcome, as a lost callback would.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	tracker := filetree.NewTracker(func(string, error) { cancel() })
	options := filetree.ImportOptions{Directory: source, Prefix: "papers", NoWait: true}
	testassert.RequireErrorIs(t, filetree.Import(ctx, cluster.Client, options, tracker), context.Canceled)
	if summary := tracker.GetSummary(); summary.FoundCount <= summary.GetProcessedCount() {
		t.Fatalf("the summary is %+v, expected a file without an outcome", summary)
	}
	for index, err := range []error{
		filetree.Import(t.Context(), cluster.Client, options, tracker),
		filetree.Export(t.Context(), cluster.Client, filetree.ExportOptions{Directory: t.TempDir(), Prefix: "papers"}, tracker),
		filetree.Verify(t.Context(), cluster.Client, filetree.VerifyOptions{Prefix: "papers"}, tracker),
	} {
		if err == nil {
			t.Fatalf("job %d has succeeded beside a file without an outcome", index)
		}
		harness.ExpectOutputText(t, err.Error(), "were not processed")
	}
}
