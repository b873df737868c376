package operator

import (
	"fmt"
	"slices"
	"testing"

	"custody/internal/core/directory"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func getPeerDomain(t *testing.T, cluster *testcluster.Cluster, peer *testcluster.Peer) string {
	return testassert.RequireValue(cluster.Admin.GetPeerStatus(t.Context(), peer.ID, protocol.GetPeerStatus{})).Record.Domain
}

func TestAlertWaitNamesARevokedHolder(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	harness.StoreGeneratedDocuments(cluster, 1)
	holder := cluster.GetHolder("papers/0")
	other := slices.DeleteFunc(harness.ListNonWitnesses(cluster), func(peer *testcluster.Peer) bool { return peer == holder })[0]
	domain := getPeerDomain(t, cluster, holder)
	cluster.RunCommand("revoke", holder.ID.String(), "--force").ExpectExitCode(0)
	for _, scope := range [][]string{{"--peers", harness.WriteInputFile(t, "both", fmt.Sprintln(holder.ID)+other.ID.String())},
		{"--domain", domain, "--peers", harness.WriteInputFile(t, "other", other.ID.String())}} {
		output := cluster.RunCommand(append([]string{"alert", "--wait"}, scope...)...).ExpectExitCode(4)
		harness.ExpectOutputText(t, output.Stderr, holder.ID.String(), "1 recorded documents", "salvage")
	}
}

func TestDomainAlertWaitNeedsEveryGroup(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1})
	domain, witnesses := getPeerDomain(t, cluster, harness.ListNonWitnesses(cluster)[0]), cluster.GetWitnesses(0)
	harness.KillEachPeer(witnesses)
	report := harness.RunReportCommand[struct{ Evacuation admin.Evacuation }](t, cluster, 4, "alert", "--domain", domain, "--wait", "--reply-timeout", "2s", "--timeout", "12s")
	if report.Evacuation.UncheckedGroupCount != 1 {
		t.Errorf("the evacuation is %+v, expected 1 unchecked group", report.Evacuation)
	}
	harness.StartEachPeer(cluster, witnesses)
	cluster.RunCommand("alert", "--domain", domain, "--wait").ExpectExitCode(0)
}

func TestDomainAlertWaitAndRenewNameExpiredPeers(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	unused := harness.ListNonWitnesses(cluster)
	domain := getPeerDomain(t, cluster, unused[1])
	expired := testassert.RequireValue(cluster.Admin.GetPeerStatus(t.Context(), unused[0].ID, protocol.GetPeerStatus{})).Record
	harness.KillEachPeer(cluster.GetPeers())
	for _, peer := range cluster.GetPeers() {
		if peer != unused[0] {
			saveLongAbsence(t, peer, expired)
			cluster.StartPeer(peer)
		}
	}
	runWithoutCache := func(arguments ...string) testcluster.Output {
		command := cluster.NewCommand(arguments...)
		command.Env = append(command.Environ(), "XDG_CACHE_HOME="+t.TempDir())
		return command.WaitForOutput()
	}
	harness.ExpectOutputText(t, runWithoutCache("alert", "--domain", domain, "--wait").ExpectExitCode(4).Stderr, "1 long-absent peers")
	harness.ExpectOutputText(t, runWithoutCache("renew").ExpectExitCode(4).Stderr, expired.ID.String())
	runWithoutCache("revoke", "--absent-for", "24h").ExpectExitCode(0)
	harness.WaitForExitCode(t, cluster, 0, "alert", "--domain", domain, "--wait")
}

func TestAlertWaitFailsIfAnEmptiedPeerIsCleared(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1})
	emptied, stopped := harness.ListNonWitnesses(cluster)[0], harness.ListNonWitnesses(cluster)[1]
	stopped.Kill()
	scope := admin.AlertScope{Peers: []protocol.PeerID{emptied.ID, stopped.ID}}
	testassert.RequireValue(cluster.Admin.RaiseAlert(t.Context(), scope))
	isCleared := false
	_, err := cluster.Admin.WaitUntilEmpty(t.Context(), scope, func(progress admin.Evacuation) {
		if len(progress.RemainingPeers) == 1 && !isCleared {
			isCleared = true
			cluster.RunCommand("alert", "--clear", "--peers", harness.WriteInputFile(t, "emptied", emptied.ID.String())).ExpectExitCode(0)
			cluster.StartPeer(stopped)
		}
	})
	testassert.RequireErrorText(t, err, "was cleared")
}

func TestDomainAlertNamesItsPeersByID(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1})
	peer := harness.ListNonWitnesses(cluster)[0]
	testassert.RequireValue(cluster.Admin.RaiseAlert(t.Context(), admin.AlertScope{Domain: getPeerDomain(t, cluster, peer)}))
	cluster.Admin.GetSession().AccessTable(func(table *directory.Table) {
		if table.Peers.MergePeer(protocol.PeerRecord{ID: peer.ID, Revision: 1 << 62, Domain: "another host"}); !table.Peers.IsAlerted(peer.ID) {
			t.Errorf("peer %s is not alerted after a change of its domain", peer.ID)
		}
	})
}
