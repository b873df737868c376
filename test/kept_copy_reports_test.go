package test

import (
	"testing"

	"custody/test/testassert"
)

func TestAuditAndStatusReportAKeptCopyOnARevokedHolder(t *testing.T) {
	t.Parallel()
	cluster, documents := startPausedGroup(t, 1)
	expectOrphanedCopy(t, cluster, recoverWithUnmountedHolder(t, cluster, cluster.GetWitnesses(0)), documents["papers/0"])
	kept := testassert.RequireValue(cluster.Admin.ListKeptCopies(t.Context(), 0))[0]
	destroyPeers(cluster, cluster.GetPeer(kept.Holder))
	expectOutputText(t, cluster.RunCommand("audit", "--recheck", "1s").ExpectExitCode(4).Stderr, "1 undecided copies")
	expectOutputText(t, cluster.RunCommand("status", "--json").Stdout, "copies_kept")
	expectOutputText(t, cluster.RunCommand("recover-group", "0").Stdout, kept.ID)
	cluster.RunCommand("recover-group", "0", "--discard", kept.ID).ExpectExitCode(0)
	cluster.RunCommand("audit").ExpectExitCode(0)
}
