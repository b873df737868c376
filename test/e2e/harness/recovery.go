package harness

import (
	"slices"
	"testing"

	"custody/client"
	"custody/internal/core/recovery"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// StartRecoveryCluster has one group, so that its witnesses hold no objects, and enough peers to replace all of them.
func StartRecoveryCluster(t *testing.T) (*testcluster.Cluster, testcluster.Documents) {
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 10, GroupCount: 1})
	documents := StoreGeneratedDocuments(cluster, 300)
	cluster.WaitForHandoffs(1, "papers/0")
	cluster.WaitForSingleCopies(len(documents))
	return cluster, documents
}

// DestroyPeers kills all peers before it revokes any, so that no repair completes in between.
func DestroyPeers(cluster *testcluster.Cluster, peers ...*testcluster.Peer) {
	for _, peer := range peers {
		peer.Kill()
	}
	for _, peer := range peers {
		cluster.RunCommand("revoke", peer.ID.String(), "--force").ExpectExitCode(0)
	}
}

// ExpectAdoption expects that a first run has found and adopted count documents, and that group 0 now has exactly that many with an intact copy.
// A later run races with the leader, which resumes the recovery by itself, and so may count fewer.
func ExpectAdoption(t *testing.T, cluster *testcluster.Cluster, report recovery.Report, count int) {
	t.Helper()
	_, status := cluster.WaitForGroup(0)
	isExact := report.FoundObjectCount == count && report.AdoptedCount == count
	if !isExact && !report.IsResumed || report.AdoptedCount > count || status.ObjectCount-status.DamagedCount != int64(count) {
		t.Fatalf("the recovery reported %+v, and the group has %d documents of which %d are damaged, expected %d found and intact ones",
			report, status.ObjectCount, status.DamagedCount, count)
	}
}

// ExpectWorkingArchive expects exactly the documents, readable, listed by name, and moving.
func ExpectWorkingArchive(t *testing.T, cluster *testcluster.Cluster, documents testcluster.Documents, destroyed ...*testcluster.Peer) {
	t.Helper()
	cluster.ExpectDocuments(documents)
	var names []string
	for record, err := range cluster.Client.List(t.Context(), client.ListOptions{}) {
		testassert.RequireNoError(t, err)
		names = append(names, record.Name)
	}
	if slices.Sort(names); !slices.Equal(names, documents.ListNames()) {
		t.Fatalf("the listing has %d names, expected the %d stored ones", len(names), len(documents))
	}
	cluster.RunCommand("stat", "papers/absent").ExpectExitCode(3)
	cluster.ResumeRotation()
	cluster.WaitForHandoffs(1, documents.ListNames()...)
	cluster.WaitForSingleCopies(len(documents), destroyed...)
	cluster.RunCommand("audit").ExpectExitCode(0)
}

// LoseGroupAfterOverwrite destroys every witness while two stopped peers have the old and the new version of papers/0.
func LoseGroupAfterOverwrite(cluster *testcluster.Cluster, documents testcluster.Documents) (stale, current *testcluster.Peer, destroyed []*testcluster.Peer) {
	stale = cluster.GetHolder("papers/0")
	stale.Kill()
	documents["papers/0"] = []byte("second version")
	cluster.PutDocuments(testcluster.Documents{"papers/0": documents["papers/0"]})
	current, destroyed = cluster.GetHolder("papers/0"), cluster.GetWitnesses(0)
	current.Kill()
	DestroyPeers(cluster, destroyed...)
	return stale, current, destroyed
}
