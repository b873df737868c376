package disks

import (
	"slices"
	"testing"

	"custody/internal/core/recovery"
	"custody/internal/operator/admin"
	"custody/test/breakpoint"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestAuditDoesNotReportCopyAsMissingDuringReadError(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true, UsesBreakpoints: true})
	documents := harness.StoreGeneratedDocuments(cluster, 1)
	testassert.RequireNoError(t, cluster.Breakpoints.Arm(breakpoint.HolderReadsCopy))
	report := harness.RunReportCommand[admin.AuditReport](t, cluster, 4, "audit")
	harness.ExpectFindings(t, report, admin.FindingStranded, cluster.GetHolder("papers/0"), documents.ListNames())
	testassert.RequireNoError(t, cluster.Breakpoints.Disarm(breakpoint.HolderReadsCopy))
	cluster.RunCommand("audit").ExpectExitCode(0)
}

func TestRecoverGroupAdoptsCopyThatIsListedDuringReadError(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 10, GroupCount: 1, PausesRotation: true, UsesBreakpoints: true})
	documents := harness.StoreGeneratedDocuments(cluster, 20)
	witnesses := cluster.GetWitnesses(0)
	harness.DestroyPeers(cluster, witnesses...)
	testassert.RequireNoError(t, cluster.Breakpoints.Arm(breakpoint.HolderChecksPresence))
	if report := harness.RunReportCommand[recovery.Report](t, cluster, 0, "recover-group", "0", "--accept-lost-writes", "--accept-loss"); report.AdoptedCount != len(documents) {
		t.Fatalf("the recovery reported %+v, expected %d adopted objects", report, len(documents))
	}
	testassert.RequireNoError(t, cluster.Breakpoints.Disarm(breakpoint.HolderChecksPresence))
	harness.ExpectWorkingArchive(t, cluster, documents, witnesses...)
}

func TestRecoverGroupPostponesCopyWithReadErrorWhileAPeerIsUnresponsive(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 12, GroupCount: 1, PausesRotation: true, UsesBreakpoints: true})
	documents := harness.StoreGeneratedDocuments(cluster, 20)
	witnesses, peers := cluster.GetWitnesses(0), cluster.GetPeers()
	unresponsive := peers[slices.IndexFunc(peers, func(peer *testcluster.Peer) bool {
		return !slices.Contains(witnesses, peer) && len(harness.ListNamesOnPeer(cluster, documents, peer)) == 0
	})]
	unresponsive.Kill()
	harness.DestroyPeers(cluster, witnesses...)
	testassert.RequireNoError(t, cluster.Breakpoints.Arm(breakpoint.HolderChecksPresence))
	if report := harness.RunReportCommand[recovery.Report](t, cluster, 4, "recover-group", "0", "--accept-lost-writes"); report.AdoptedCount != 0 || len(report.UnreachablePeers) < 2 {
		t.Fatalf("the recovery reported %+v, expected no adopted object, and the holders as not asked", report)
	}
	testassert.RequireNoError(t, cluster.Breakpoints.Disarm(breakpoint.HolderChecksPresence))
	cluster.StartPeer(unresponsive)
	report := harness.RunReportCommand[recovery.Report](t, cluster, 0, "recover-group", "0", "--accept-lost-writes", "--accept-loss")
	harness.ExpectAdoption(t, cluster, report, len(documents))
	harness.ExpectWorkingArchive(t, cluster, documents, witnesses...)
}
