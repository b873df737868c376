package operator

import (
	"context"
	"errors"
	"testing"

	"custody/internal/access/profile"
	"custody/internal/operator/admin"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// openAdmin returns an Admin with its own connections, which is closed when the test ends.
func openAdmin(t *testing.T, cluster *testcluster.Cluster, options admin.Options) *admin.Admin {
	t.Helper()
	operator, err := profile.Load(cluster.GetAdminProfilePath())
	testassert.RequireNoError(t, err)
	options.CacheDirectory = t.TempDir()
	opened, err := admin.Open(t.Context(), operator, options)
	testassert.RequireNoError(t, err)
	t.Cleanup(opened.Close)
	return opened
}

// startAudit runs an audit in the background. The returned function waits for its report.
func startAudit(t *testing.T, auditor *admin.Admin) (waitForReport func() *admin.AuditReport) {
	var report *admin.AuditReport
	result := make(chan error, 1)
	go func() {
		var err error
		report, err = auditor.AuditArchive(t.Context(), admin.AuditOptions{})
		result <- err
	}()
	return func() *admin.AuditReport {
		t.Helper()
		testassert.RequireNoError(t, <-result)
		return report
	}
}

func expectCompleteAudit(t *testing.T, report *admin.AuditReport, documentCount int64) {
	t.Helper()
	if !report.IsComplete() || report.UnreachablePeerCount > 0 || report.HasViolation() || report.CheckedCount != documentCount || report.CheckedCopyCount != documentCount {
		t.Fatalf("the audit reported %+v, expected a complete one of %d records and copies", report, documentCount)
	}
}

func TestAuditWaitsForRestartingHolder(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	harness.StoreGeneratedDocuments(cluster, 20)
	holder := cluster.GetHolder("papers/0")
	auditor := openAdmin(t, cluster, admin.Options{})
	holder.Kill()

	waitForReport := startAudit(t, auditor)
	cluster.WaitUntil("the audit has failed to reach the holder", func(context.Context) error {
		if auditor.GetSession().GetStatistics().FailedDialCount == 0 {
			return errors.New("no dial has failed")
		}
		return nil
	})
	cluster.StartPeer(holder)
	expectCompleteAudit(t, waitForReport(), 20)
}

func TestAuditWaitsForGroupAndPeersThatMissTheReplyTimeout(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true, UsesProxy: true})
	harness.StoreGeneratedDocuments(cluster, 20)
	witnesses := cluster.GetWitnesses(0)
	auditor := openAdmin(t, cluster, admin.Options{})
	cluster.CutOff(witnesses...)

	waitForReport := startAudit(t, auditor)
	// Two surveys in sequence outlast one reply timeout of the audit.
	for range 2 {
		cluster.WaitForSurvey("the group is unresponsive", func(survey *admin.Survey) bool { return survey.Status.GroupsWithoutMajority == 1 })
	}
	cluster.Heal()
	expectCompleteAudit(t, waitForReport(), 20)
}

func TestAuditReportsDeadPeersWithinItsTimeout(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	documents := harness.StoreGeneratedDocuments(cluster, 20)
	holder := cluster.GetHolder("papers/0")
	names := harness.ListNamesOnPeer(cluster, documents, holder)
	holder.Kill()
	// The retry period, which is five times the reply timeout, exceeds --timeout.
	report := harness.RunReportCommand[admin.AuditReport](t, cluster, 4, "audit", "--timeout", "20s")
	harness.ExpectFindings(t, report, admin.FindingStranded, holder, names)
}

func TestStatusCountsUnpolledPeersSeparately(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	harness.StoreGeneratedDocuments(cluster, 20)
	cluster.GetHolder("papers/0").Kill()

	status, err := cluster.Admin.GetStatus(t.Context(), 0)
	testassert.RequireNoError(t, err)
	if status.ObjectCount != 20 || status.UnpolledPeerCount != 8 || status.UnreachablePeerCount != 0 || status.StrandedCount != 0 || len(status.Warnings) != 1 {
		t.Errorf("status is %+v, expected 20 objects, 8 unpolled peers, one warning, and nothing unreachable or stranded", status)
	}
	status = harness.RunReportCommand[admin.Status](t, cluster, 0, "status", "--all-peers")
	if status.UnpolledPeerCount != 0 || status.UnreachablePeerCount != 1 || status.StrandedCount == 0 || len(status.Warnings) != 0 {
		t.Errorf("status is %+v, expected 1 unreachable peer with stranded objects, and no unpolled peer or warning", status)
	}
}

func TestAuditFollowsDocumentsThatLeaveASilentHolder(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	documents := harness.StoreGeneratedDocuments(cluster, 20)
	holder := cluster.GetHolder("papers/0")
	auditor := openAdmin(t, cluster, admin.Options{ReplyTimeout: 2 * admin.DefaultReplyTimeout})
	holder.Kill()

	// The audit lists the records, and then pings the holder for five reply timeouts.
	waitForReport := startAudit(t, auditor)
	cluster.WaitUntil("the audit has repeated its ping of the holder", func(context.Context) error {
		if auditor.GetSession().GetStatistics().FailedDialCount < 2 {
			return errors.New("fewer than 2 dials have failed")
		}
		return nil
	})
	cluster.PutDocuments(documents)
	cluster.RunCommand("revoke", holder.ID.String(), "--force").ExpectExitCode(0)
	for _, peer := range cluster.GetPeers() {
		if peer != holder {
			testassert.RequireNoError(t, auditor.GetSession().Synchronize(t.Context(), peer.ID))
		}
	}
	if report := waitForReport(); len(report.Findings) > 0 || report.CheckedCount != 20 || !report.IsComplete() {
		t.Errorf("the audit reported %+v, expected a complete one of 20 records without a finding", report)
	}
}
