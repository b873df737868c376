package disks

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestPeerThatLostPowerIsSafeBesideAStoppedGroupOfWhichItHasNoCopy(t *testing.T) {
	t.Parallel()
	const groupCount = 2
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 8, GroupCount: groupCount, PausesRotation: true})
	peer := cluster.JoinPeer()
	_, held := harness.FillPeer(t, cluster, peer, 1, 1000)
	stored := harness.ListPeerCopies(t, peer)[0]
	peer.Kill()
	harness.KillEachPeer(cluster.GetWitnesses((stored.Group + 1) % groupCount))
	// A power failure during a transfer leaves bytes without a label, and no valid checksum.
	objects := testassert.RequireValue(os.ReadFile(stored.Path))
	testassert.RequireNoError(t, os.WriteFile(stored.Path, append(objects, bytes.Repeat([]byte{1}, 1<<16)...), 0o600))
	testassert.RequireNoError(t, os.Remove(filepath.Join(filepath.Dir(stored.Path), "checksum")))
	cluster.StartPeer(peer)
	harness.ExpectOutputText(t, harness.RunOnPeerDirectory(cluster, peer, "danger", "--wait", "--timeout", "90s").ExpectExitCode(0).Stdout, "SAFE")
	peer.Kill()
	cluster.ExpectDocuments(held)
}
