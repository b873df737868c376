package operator

import (
	"testing"

	"custody/test/e2e/harness"
	"custody/test/testcluster"
)

func TestEvacuationWaitsForTheRebuildOfADamagedDocument(t *testing.T) {
	t.Parallel()
	const size = 1 << 20
	cluster := startWithOneStripe(t, testcluster.Options{PeerCount: 9, UsesProxy: true}, size)
	holder := cluster.GetHolder("papers/a")
	for _, peer := range harness.ListNonWitnesses(cluster) {
		if peer != holder {
			cluster.LimitUplink(peer, size/4) // The rebuild takes several seconds.
		}
	}
	harness.CorruptCurrentCopy(t, cluster, "papers/a", 200)
	harness.ExpectOutputText(t, harness.RunOnPeerDirectory(cluster, holder, "danger", "--wait").ExpectExitCode(0).Stdout, "from parity", "SAFE")
	harness.ExpectEmptyDisk(t, holder)
}

func TestEvacuationEndsAtADamagedDocumentThatCannotBeDecoded(t *testing.T) {
	t.Parallel()
	cluster := startWithOneStripe(t, testcluster.Options{PeerCount: 9}, 1000)
	holder := cluster.GetHolder("papers/a")
	var others []*testcluster.Peer
	for peer := range countShardsOnDisks(t, cluster) {
		if peer != holder {
			others = append(others, peer)
		}
	}
	harness.DestroyPeers(cluster, others...)
	cluster.JoinPeer() // A receiver must exist before a handoff reads the copy.
	harness.CorruptCurrentCopy(t, cluster, "papers/a", 200)
	harness.ExpectOutputText(t, harness.RunOnPeerDirectory(cluster, holder, "danger", "--wait").ExpectExitCode(1).Stderr, "Waiting will not help")
}
