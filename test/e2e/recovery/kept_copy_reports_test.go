package recovery

import (
	"testing"

	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestAuditAndStatusReportAKeptCopyOnARevokedHolder(t *testing.T) {
	t.Parallel()
	cluster, documents := startPausedGroup(t, 1)
	expectOrphanedCopy(t, cluster, recoverWithUnmountedHolder(t, cluster, cluster.GetWitnesses(0)), documents["papers/0"])
	kept := testassert.RequireValue(cluster.Admin.ListKeptCopies(t.Context(), 0))[0]
	harness.DestroyPeers(cluster, cluster.GetPeer(kept.Holder))
	harness.ExpectOutputText(t, cluster.RunCommand("audit", "--recheck", "1s").ExpectExitCode(4).Stderr, "1 undecided copies")
	harness.ExpectOutputText(t, cluster.RunCommand("status", "--json").Stdout, "copies_kept")
	harness.ExpectOutputText(t, cluster.RunCommand("recover-group", "0").Stdout, kept.ID)
	cluster.RunCommand("recover-group", "0", "--discard", kept.ID).ExpectExitCode(0)
	cluster.RunCommand("audit").ExpectExitCode(0)
}

func TestDrainNamesTheKeptVersionThatAnEmptyPeerLacks(t *testing.T) {
	t.Parallel()
	cluster, _ := startPausedGroup(t, 1)
	waitForAppliedWrites(t, cluster)
	witnesses, holder := cluster.GetWitnesses(0), cluster.GetHolder("papers/0")
	witnesses[0].Kill()
	cluster.PutDocuments(testcluster.Documents{"papers/0": []byte("second version")})
	cluster.WaitForSingleCopies(1)
	harness.DestroyPeers(cluster, witnesses[1:]...)
	cluster.StartPeer(witnesses[0])
	cluster.RunCommand("recover-group", "0", "--accept-lost-writes", "--accept-loss").ExpectExitCode(0)
	harness.ExpectOutputText(t, cluster.RunCommand("revoke", "--drain", holder.ID.String(), "--timeout", "90s").ExpectExitCode(4).Stderr, "recover-group")
	cluster.RunCommand("recover-group", "0", "--discard-all").ExpectExitCode(0)
	cluster.RunCommand("revoke", "--drain", holder.ID.String()).ExpectExitCode(0)
}
