package operator

import (
	"testing"

	"custody/internal/peer/control"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestDoctorWarnsOfDisqualifiedReplicas(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1})
	peer := cluster.GetWitnesses(0)[0]
	report := testassert.RequireValue(control.GetReport(t.Context(), peer.DataDirectory, control.Request{}))
	peer.Kill()
	report.Status.Witness.DisqualifiedCount = 2
	server := control.NewServer(peer.DataDirectory, func(control.Request) (control.Report, error) { return *report, nil })
	testassert.RequireNoError(t, server.EnsureSocket())
	defer server.Close()
	harness.ExpectOutputText(t, harness.RunOnPeerDirectory(cluster, peer, "doctor").Stdout, "2 replicas no longer vote", "recover-group")
}
