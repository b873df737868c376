package operator

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"custody/internal/operator/admin"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestAlertFollowsAStoppedPeerIntoAClearedDomain(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1})
	moving, resident := harness.JoinWithInvitation(t, cluster, harness.InviteProfile(t, cluster, "peer")), harness.JoinWithInvitation(t, cluster, harness.InviteProfile(t, cluster, "peer"))
	domain := resident.Host.Advertise.Addr().String()
	for _, peer := range []*testcluster.Peer{moving, resident} {
		cluster.StartPeer(peer)
		harness.WaitForListedPeer(cluster, peer, "the peer accepts", func(row admin.Peer) bool { return row.IsAccepting })
	}
	moving.Kill()
	listPath := filepath.Join(t.TempDir(), "peers.txt")
	testassert.RequireNoError(t, os.WriteFile(listPath, fmt.Appendf(nil, "%s\n%s\n", moving.ID, resident.ID), 0o600))
	harness.WaitForExitCode(t, cluster, 4, "alert", "--peers", listPath)
	cluster.RunCommand("alert", "--domain", domain, "--clear").ExpectExitCode(0)
	harness.WaitForListedPeer(cluster, resident, "the cleared peer accepts", func(row admin.Peer) bool { return row.IsAccepting })

	resident.Kill()
	testassert.RequireNoError(t, moving.MoveTo(resident.Host))
	cluster.StartPeer(moving)
	harness.WaitForListedPeer(cluster, moving, "the peer answers in the domain", func(row admin.Peer) bool {
		if row.Domain == domain && !row.IsAlerted {
			t.Fatalf("the peer is listed as %+v, expected its alert", row)
		}
		return row.Domain == domain && row.IsReachable && !row.IsAccepting
	})
}
