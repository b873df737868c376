package recovery

import (
	"testing"

	"custody/internal/core/recovery"
	"custody/test/e2e/harness"
)

func TestRecoveryStartsOnlyIfLostWritesAreAccepted(t *testing.T) {
	t.Parallel()
	cluster, documents := harness.StartRecoveryCluster(t)
	destroyed := cluster.GetWitnesses(0)[1:]
	harness.DestroyPeers(cluster, destroyed...)
	refusal := cluster.RunCommand("recover-group", "0", "--accept-stale", "--accept-loss", "--json").ExpectExitCode(4)
	if code := refusal.GetErrorCode(); code != "writes_may_be_lost" {
		t.Fatalf("error.code is %q, expected writes_may_be_lost", code)
	}
	harness.ExpectOutputText(t, cluster.RunCommand("recover-group", "--all").ExpectExitCode(4).Stdout, "--accept-lost-writes", "switched off")
	if plan := harness.RunReportCommand[recovery.Report](t, cluster, 0, "recover-group", "0", "--dry-run"); plan.IsResumed || len(plan.LostWitnesses) != len(destroyed) {
		t.Fatalf("the dry run reported %+v, expected no recovery yet and %d lost witnesses", plan, len(destroyed))
	}
	if report := harness.RunReportCommand[recovery.Report](t, cluster, 4, "recover-group", "0", "--accept-lost-writes"); !report.IsOpen || report.ConfirmsAbsence {
		t.Fatalf("the recovery reported %+v, expected an open group that waits for --accept-loss", report)
	}
	cluster.RunCommand("recover-group", "0", "--accept-loss").ExpectExitCode(0)
	cluster.ExpectDocuments(documents)
}
