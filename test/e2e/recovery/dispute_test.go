package recovery

import (
	"slices"
	"testing"

	"custody/test/e2e/harness"
	"custody/test/testcluster"
)

// The restored witnesses are replaced before the holder returns, so its report no longer stops the group.
func TestStatusNamesTheWayOutOfALostStoreThatALateHolderReports(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 12, GroupCount: 1, PausesRotation: true})
	restored := cluster.GetWitnesses(0)
	harness.KillEachPeer(restored)
	var backupPaths []string
	for _, witness := range restored {
		backupPaths = append(backupPaths, cluster.CopyDataDirectory(witness))
	}
	harness.StartEachPeer(cluster, restored)
	cluster.WaitForGroup(0)
	documents := testcluster.GenerateDocuments("papers", 1, 1000)
	cluster.PutDocuments(documents)
	holder := cluster.GetHolder("papers/0")
	holder.Kill()
	for index, witness := range restored {
		cluster.CutPower(witness)
		cluster.RestoreDataDirectory(witness, backupPaths[index])
	}
	harness.EraseMonitorRecords(t, cluster, restored)
	harness.StartEachPeer(cluster, restored)
	for _, witness := range restored {
		harness.RunOnPeerDirectory(cluster, witness, "danger", "--wait").ExpectExitCode(0)
		harness.RunOnPeerDirectory(cluster, witness, "danger", "--clear").ExpectExitCode(0)
		witness.Kill()
	}

	cluster.StartPeer(holder)
	harness.ExpectOutputText(t, harness.WaitForExitCode(t, cluster, 4, "stat", "papers/0").Stderr, "may have been restored", holder.ID.String())
	cluster.RunCommand("ls").ExpectExitCode(4)
	harness.ExpectOutputText(t, cluster.RunCommand("status", "--json").Stdout, "groups_disputed", "recover-group 0 --accept-lost-writes", holder.ID.String())
	harness.ExpectOutputText(t, cluster.RunCommand("put", "--force", "papers/0", "-").ExpectExitCode(4).Stderr, "cannot yet confirm")
	harness.ExpectOutputText(t, cluster.RunCommand("revoke", holder.ID.String(), "--force", "--dry-run").ExpectExitCode(0).Stdout, "0 documents and 1 kept copies")
	harness.ExpectOutputText(t, cluster.RunCommand("revoke", holder.ID.String()).ExpectExitCode(4).Stderr, "holds 1 objects")

	destroyed := slices.Concat(restored, cluster.GetWitnesses(0))
	harness.DestroyPeers(cluster, destroyed...)
	cluster.RunCommand("recover-group", "0", "--accept-lost-writes", "--accept-loss").ExpectExitCode(0)
	harness.ExpectWorkingArchive(t, cluster, documents, destroyed...)
}
