package recovery

import (
	"slices"
	"testing"

	"custody/test/e2e/harness"
	"custody/test/testcluster"
)

func TestRecoverGroupMarksAKeptVersionThatNoDiskHas(t *testing.T) {
	t.Parallel()
	cluster, _ := startPausedGroup(t, 1)
	survivor := cluster.GetWitnesses(0)[0]
	waitForAppliedWrites(t, cluster)
	waitForAppliedWrites(t, cluster) // The first entry is now durable on the survivor.
	survivor.Kill()
	cluster.PutDocuments(testcluster.Documents{"papers/0": []byte("second version")})
	cluster.WaitForSingleCopies(1, survivor)
	harness.DestroyPeers(cluster, slices.DeleteFunc(cluster.GetWitnesses(0), func(peer *testcluster.Peer) bool { return peer == survivor })...)
	cluster.StartPeer(survivor)

	arguments := []string{"recover-group", "0", "--accept-lost-writes", "--accept-loss"}
	if kept := harness.RunReportCommand[recoveryOutput](t, cluster, 0, arguments...).KeptCopies; len(kept) != 1 || kept[0].Damage != "unrecovered" {
		t.Errorf("the kept copies are %+v, expected one with the damage unrecovered", kept)
	}
	harness.ExpectOutputText(t, cluster.RunCommand(arguments...).ExpectExitCode(0).Stdout, "no readable copy was found")
}
