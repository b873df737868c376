package peers

import (
	"testing"

	"custody/internal/operator/admin"
	"custody/test/e2e/harness"
	"custody/test/testcluster"
)

func TestSlowWitnessIsReportedUntilAFasterPeerTakesItsSeat(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 7, GroupCount: 1, WitnessCount: 5})
	documents := harness.StoreGeneratedDocuments(cluster, 10)
	slow := cluster.GetWitnesses(0)[0]
	harness.RestartWithArguments(cluster, slow, "--max-upload", "200kbit/s")
	cluster.WaitForSurvey("the status names the slow witness", func(survey *admin.Survey) bool { return survey.Status.Verdict.Code == "witnesses_slow" })
	harness.ExpectOutputText(t, cluster.RunCommand("status").Stdout, "WARNING", slow.ID.String())
	harness.ExpectOutputText(t, harness.RunOnPeerDirectory(cluster, slow, "doctor").Stdout, "below 400 kbit/s")

	cluster.JoinPeer()
	harness.WaitForListedPeer(cluster, slow, "the slow peer has no seat", func(row admin.Peer) bool { return row.IsAccepting && row.ReplicaCount == 0 })
	cluster.WaitForSurvey("the archive is healthy", func(survey *admin.Survey) bool { return survey.Status.Verdict.Code == "healthy" })
	cluster.ExpectDocuments(documents)
}
