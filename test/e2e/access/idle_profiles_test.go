package access

import (
	"net"
	"os"
	"strings"
	"testing"

	"custody/internal/access/profile"
	"custody/internal/operator/admin"
	"custody/internal/storage/datadir"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// createDepartedContacts returns the contact of a peer that has left. Its address refuses connections, or else accepts them and stays silent.
func createDepartedContacts(t *testing.T, isSilent bool) []profile.Contact {
	listener := testassert.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	if !isSilent {
		testassert.RequireNoError(t, listener.Close())
	}
	return []profile.Contact{{ID: 1, Address: listener.Addr().String()}}
}

func writeIdleProfile(t *testing.T, path string, isSilent bool) (idlePath string) {
	idle := testassert.RequireValue(profile.Load(path))
	idle.Contacts = createDepartedContacts(t, isSilent)
	return harness.WriteInputFile(t, "idle.toml", string(testassert.RequireValue(idle.Encode())))
}

// runWithoutCache runs a command that knows no other peers than those of its profile.
func runWithoutCache(t *testing.T, cluster *testcluster.Cluster, profilePath string, arguments ...string) testcluster.Output {
	command := cluster.NewCommand(append(arguments, "--profile", profilePath)...)
	command.Env = append(command.Env, "XDG_CACHE_HOME="+t.TempDir())
	return command.WaitForOutput()
}

func TestErrorOfAnIdleProfileNamesARenewalThatWorks(t *testing.T) {
	t.Parallel()
	cluster := harness.StartSmallCluster(t, false)
	cluster.PutDocuments(testcluster.Documents{"b/a": nil})
	clientPath, adminPath := writeIdleProfile(t, cluster.GetClientProfilePath(), false), writeIdleProfile(t, cluster.GetAdminProfilePath(), false)
	for _, arguments := range [][]string{{"get", "b/a", os.DevNull}, {"ls"}} {
		harness.ExpectOutputText(t, runWithoutCache(t, cluster, clientPath, append(arguments, "--timeout", "2s")...).ExpectExitCode(4).Stderr, "'custody renew FILE'")
	}
	harness.ExpectOutputText(t, runWithoutCache(t, cluster, adminPath, "status").ExpectExitCode(4).Stderr, "'custody renew --contact HOST:PORT'")

	runWithoutCache(t, cluster, adminPath, "renew", "--contact", cluster.GetPeers()[0].Host.Listen.String(), "--ca-key", cluster.GetAuthorityPath()).ExpectExitCode(0)
	runWithoutCache(t, cluster, adminPath, "renew", clientPath, "--ca-key", cluster.GetAuthorityPath()).ExpectExitCode(0)
	runWithoutCache(t, cluster, clientPath, "get", "b/a", os.DevNull).ExpectExitCode(0)
}

func TestStableContactOutlivesItsPeer(t *testing.T) {
	t.Parallel()
	cluster := harness.StartSmallCluster(t, false)
	cluster.PutDocuments(testcluster.Documents{"b/a": nil})
	first := cluster.JoinPeer()
	address := first.Host.Listen.String()
	harness.ExpectOutputText(t, cluster.RunCommand("renew", "--stable-contacts", address).ExpectExitCode(0).Stderr, "runs with --stable-contact")
	readerPath, invitation := harness.InviteProfile(t, cluster, "reader").Path, harness.InviteProfile(t, cluster, "peer")
	// A peer that has not opted in answers nobody who lacks its ID.
	runWithoutCache(t, cluster, writeIdleProfile(t, readerPath, false), "stat", "b/a", "--timeout", "3s").ExpectExitCode(4)

	harness.RunOnPeerDirectory(cluster, first, "leave").ExpectExitCode(0)
	first.Kill()
	successor := testassert.RequireValue(cluster.InvitePeer())
	testassert.RequireNoError(t, successor.MoveTo(first.Host))
	successor.Arguments = []string{"--stable-contact"}
	cluster.StartPeer(successor)
	harness.WaitForListedPeer(cluster, successor, "the successor has joined", func(listed admin.Peer) bool { return listed.IsReachable })
	for _, isSilent := range []bool{false, true} {
		runWithoutCache(t, cluster, writeIdleProfile(t, readerPath, isSilent), "get", "b/a", os.DevNull).ExpectExitCode(0)
		runWithoutCache(t, cluster, writeIdleProfile(t, cluster.GetAdminProfilePath(), isSilent), "peers").ExpectExitCode(0)
	}

	outdated, _, err := datadir.ReadInvitation(invitation.Path)
	testassert.RequireNoError(t, err)
	outdated.Contacts = createDepartedContacts(t, false)
	testassert.RequireNoError(t, datadir.WriteInvitation(invitation.Path, outdated))
	joiner := harness.JoinWithInvitation(t, cluster, invitation)
	cluster.StartPeer(joiner)
	harness.WaitForListedPeer(cluster, joiner, "the outdated invitation has joined", func(listed admin.Peer) bool { return listed.IsReachable })
	harness.RunOnPeerDirectory(cluster, joiner, "leave").ExpectExitCode(0)
	if count := harness.CountAddressesInFiles(t, cluster, joiner, joiner.DataDirectory); count > 0 {
		t.Errorf("the disk has %d addresses after leave, expected none", count)
	}

	cluster.RunCommand("renew", readerPath, "--stable-contacts", "").ExpectExitCode(0)
	if text := string(testassert.RequireValue(os.ReadFile(readerPath))); strings.Contains(text, "stable_contacts") {
		t.Error("the profile still has stable contacts")
	}
}
