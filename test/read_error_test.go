package test

import (
	"testing"

	"custody/internal/admin"
	"custody/internal/testassert"
	"custody/test/breakpoint"
	"custody/test/testcluster"
)

func TestAuditDoesNotReportCopyAsMissingDuringReadError(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true, UsesBreakpoints: true})
	documents := storeGeneratedDocuments(cluster, 1)
	testassert.RequireNoError(t, cluster.Breakpoints.Arm(breakpoint.HolderReadsCopy))
	report := runReportCommand[admin.AuditReport](t, cluster, 4, "audit")
	expectFindings(t, report, admin.FindingStranded, cluster.GetHolder("papers/0"), documents.ListNames())
	testassert.RequireNoError(t, cluster.Breakpoints.Disarm(breakpoint.HolderReadsCopy))
	cluster.RunCommand("audit").ExpectExitCode(0)
}

func TestRecoverGroupAdoptsCopyThatIsListedDuringReadError(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 10, GroupCount: 1, PausesRotation: true, UsesBreakpoints: true})
	documents := storeGeneratedDocuments(cluster, 20)
	witnesses := cluster.GetWitnesses(0)
	destroyPeers(cluster, witnesses...)
	testassert.RequireNoError(t, cluster.Breakpoints.Arm(breakpoint.HolderChecksPresence))
	if report := runReportCommand[admin.RecoveryReport](t, cluster, 0, "recover-group", "0"); report.AdoptedCount != len(documents) {
		t.Fatalf("the recovery reported %+v, expected %d adopted objects", report, len(documents))
	}
	testassert.RequireNoError(t, cluster.Breakpoints.Disarm(breakpoint.HolderChecksPresence))
	expectWorkingArchive(t, cluster, documents, witnesses...)
}
