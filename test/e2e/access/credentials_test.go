package access

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"custody/internal/access/profile"
	"custody/internal/core/directory"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// synchronizeOrders gives every peer the orders that any peer has.
func synchronizeOrders(t *testing.T, cluster *testcluster.Cluster) {
	for _, peer := range slices.Repeat(cluster.GetPeers(), 2) {
		testassert.RequireNoError(t, cluster.Admin.GetSession().Synchronize(t.Context(), peer.ID))
	}
}

func TestAdministratorThatWasRestoredOfflineBecomesListed(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1})
	backupPath, restored := filepath.Join(t.TempDir(), "keys.age"), admin.Layout(t.TempDir())
	passphrasePath := harness.WriteInputFile(t, "passphrase", "correct horse battery")
	cluster.RunCommand("keys", "backup", "--out", backupPath, "--passphrase-file", passphrasePath).ExpectExitCode(0)
	harness.KillEachPeer(cluster.GetPeers())
	cluster.RunCommand("keys", "restore", "--in", backupPath, "--dir", string(restored), "--passphrase-file", passphrasePath).ExpectExitCode(0)
	cluster.StartAllPeers()
	id := harness.RunReportCommand[admin.Credential](t, cluster, 0, "whoami", "--profile", restored.GetAdminProfilePath()).ID
	cluster.WaitUntil("the first administrator lists the restored one", func(context.Context) error {
		cluster.RunCommand("settings", "get", "--profile", restored.GetAdminProfilePath())
		if output := cluster.RunCommand("credentials"); !strings.Contains(output.Stdout, id.String()) {
			return fmt.Errorf("the credentials are %s", output.Stdout)
		}
		return nil
	})
}

func TestRestoredAdministratorFindsAndRevokesEveryLostProfile(t *testing.T) {
	t.Parallel()
	c := startAccessCluster(t)
	backupPath, restored := filepath.Join(t.TempDir(), "keys.age"), admin.Layout(t.TempDir())
	passphrasePath := harness.WriteInputFile(t, "passphrase", "correct horse battery")
	c.RunCommand("keys", "backup", "--out", backupPath, "--passphrase-file", passphrasePath).ExpectExitCode(0)
	depositor := harness.InviteProfile(t, c.Cluster, "depositor", "--name", "Zoë Roe", "--lifetime", "48h")
	c.RunCommand("settings", "set", "epoch=2h").ExpectExitCode(0)
	c.RunCommand("keys", "restore", "--in", backupPath, "--dir", string(restored), "--passphrase-file", passphrasePath).ExpectExitCode(0)
	synchronizeOrders(t, c.Cluster)

	restoredPath := restored.GetAdminProfilePath()
	listed := harness.WaitForCredential(c.Cluster, restoredPath, depositor.ID, false)
	if listed.Name != "Zoë Roe" || listed.Role != "depositor" || time.Until(listed.Expiry).Round(time.Hour) != 48*time.Hour {
		t.Errorf("the depositor that was invited after the backup is %+v", listed)
	}
	paths, ids := []string{c.GetAdminProfilePath(), c.GetClientProfilePath(), depositor.Path}, []string{}
	for _, path := range paths {
		ids = append(ids, harness.RunReportCommand[admin.Credential](t, c.Cluster, 0, "whoami", "--profile", path).ID.String())
	}
	c.RunCommand("revoke", ids[0], "--peers", harness.WriteInputFile(t, "ids.txt", strings.Join(ids[1:], "\r\n")), "--profile", restoredPath).ExpectExitCode(0)
	for index, path := range paths {
		harness.WaitForCredential(c.Cluster, restoredPath, testassert.RequireValue(protocol.ParsePeerID(ids[index])), true)
		harness.ExpectOutputText(t, harness.WaitForExitCode(t, c.Cluster, 1, "ls", "--profile", path).Stderr, "is revoked")
	}

	// The orders of the lost profile arrive through a peer, because its own connections are refused.
	lost, relay, successor := c.loadAdministratorProfile(), c.loadPeerCaller(c.witnesses[0]), c.loadProfileCaller(restoredPath)
	target, revoked := c.nonWitnesses[0], c.loadProfileCaller(c.GetAdminProfilePath())
	c.WaitUntil("the peer knows of the revocation", func(context.Context) error {
		if reply, err := revoked.callPeer(target, &protocol.GetPeerStatus{}); getReplyCode(reply) != protocol.CodeDenied {
			return fmt.Errorf("the reply is %T and the error is %v", reply, fmt.Sprint(err))
		}
		return nil
	})
	certificate, key, err := lost.Credentials.ParseKeyPair()
	testassert.RequireNoError(t, err)
	for _, signer := range []directory.Signer{
		{Kind: protocol.SignerOrderKey, Key: testassert.RequireValue(lost.GetOrderSigningKey())},
		{Kind: protocol.SignerAdministrator, Key: key, Administrator: revoked.ID, Certificate: certificate},
	} {
		alert := signer.SignOrder(protocol.Order{Serial: 1, Kind: protocol.OrderAlert, Peers: []protocol.PeerID{target.ID}})
		relay.getReply(target, controlPath, &protocol.DirectoryEntries{Orders: []protocol.SignedOrder{alert}})
	}
	if successor.getReply(target, controlPath, &protocol.GetPeerStatus{}).(*protocol.PeerStatus).IsEvacuating {
		t.Error("an order of the revoked administrator took effect")
	}
	if settings := harness.RunReportCommand[admin.Settings](t, c.Cluster, 0, "settings", "get", "--profile", restoredPath); settings.GetEpoch() != 2*time.Hour {
		t.Errorf("settings are %+v, expected the earlier order of the revoked administrator to stand", settings)
	}
}

func TestRevokeRefusesUnknownIDsAndAdministratorsWithoutTheCAKey(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5})
	secondAdministrator, reader := harness.InviteProfile(t, cluster, "admin"), harness.InviteProfile(t, cluster, "reader")
	first, mistyped := cluster.Admin.GetSession().GetSelf().ID, (reader.ID ^ 1).String()
	synchronizeOrders(t, cluster)
	harness.ExpectOutputText(t, cluster.RunCommand("revoke", reader.ID.String(), mistyped).ExpectExitCode(2).Stderr, mistyped)
	harness.ExpectOutputText(t, cluster.RunCommand("revoke", first.String(), "--profile", secondAdministrator.Path).ExpectExitCode(1).Stderr, "needs the CA key")
	cluster.RunCommand("invite", "--role", "admin", "--out", filepath.Join(t.TempDir(), "third.toml"), "--profile", secondAdministrator.Path).ExpectExitCode(1)
	cluster.RunCommand("revoke", mistyped, "--force").ExpectExitCode(0)
	synchronizeOrders(t, cluster)
	cluster.RunCommand("ls", "--profile", reader.Path).ExpectExitCode(0)
	cluster.RunCommand("credentials", "--profile", reader.Path).ExpectExitCode(1)

	cluster.RunCommand("revoke", reader.ID.String(), "--profile", secondAdministrator.Path).ExpectExitCode(0)
	cluster.RunCommand("revoke", first.String(), "--profile", secondAdministrator.Path, "--ca-key", cluster.GetAuthorityPath()).ExpectExitCode(0)
	harness.WaitForCredential(cluster, secondAdministrator.Path, reader.ID, true)
	harness.WaitForCredential(cluster, secondAdministrator.Path, first, true)
}

func TestInitWritesTheCAKeyElsewhere(t *testing.T) {
	t.Parallel()
	layout, keyPath := admin.Layout(t.TempDir()), filepath.Join(t.TempDir(), "removable.key")
	listPath := harness.WriteInputFile(t, "peers.txt", "127.0.0.1:1\n127.0.0.1:2\n127.0.0.1:3\n127.0.0.1:4\n127.0.0.1:5\n")
	runInit := func(layout admin.Layout) testcluster.Output {
		return testcluster.NewCommand(t, "init", "--dir", string(layout), "--peers", listPath, "--groups", "1", "--witnesses", "3", "--ca-key", keyPath).WaitForOutput()
	}
	runInit(layout).ExpectExitCode(0)
	harness.ExpectOutputText(t, runInit(admin.Layout(t.TempDir())).ExpectExitCode(1).Stderr, "already exists")
	testassert.RequireValue(admin.LoadIssuer(testassert.RequireValue(profile.Load(layout.GetAdminProfilePath())), keyPath))
	if admin.IsPathUsed(layout.GetAuthorityPath()) {
		t.Error("the CA key is also beside the profile")
	}
}

func TestRestoreFindsTheArchiveThroughAContact(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5})
	departed, running := cluster.GetPeers()[0], cluster.GetPeers()[1]
	departed.Kill()
	issuer := testassert.RequireValue(admin.LoadIssuer(testassert.RequireValue(profile.Load(cluster.GetAdminProfilePath())), cluster.GetAuthorityPath()))
	issuer.Contacts = []profile.Contact{{ID: departed.ID, Address: departed.Host.Listen.String()}}
	backupPath, restored := filepath.Join(t.TempDir(), "keys.age"), admin.Layout(t.TempDir())
	testassert.RequireNoError(t, issuer.WriteKeyBackup(backupPath, "correct horse battery"))
	runWithoutCache := func(arguments ...string) testcluster.Output {
		command := cluster.NewCommand(arguments...)
		command.Env = append(command.Env, "CUSTODY_PASSPHRASE=correct horse battery", "XDG_CACHE_HOME="+t.TempDir())
		return command.WaitForOutput()
	}
	runWithoutCache("keys", "restore", "--in", backupPath, "--dir", string(restored), "--contact", departed.Host.Listen.String()).ExpectExitCode(4)
	runWithoutCache("keys", "restore", "--in", backupPath, "--dir", string(restored), "--contact", running.Host.Listen.String()).ExpectExitCode(0)
	runWithoutCache("settings", "set", "epoch=1h", "--profile", restored.GetAdminProfilePath()).ExpectExitCode(0)
}

func TestConcurrentSettingsCommandsBothApply(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5})
	for round := range 10 {
		expected := admin.Settings{Epoch: profile.Duration(time.Duration(round+1) * time.Hour), Rotation: []admin.Rotation{admin.RotationPaused, admin.RotationOn}[round%2]}
		first := cluster.NewCommand("settings", "set", "epoch="+expected.Epoch.String())
		testassert.RequireNoError(t, first.Start())
		cluster.RunCommand("settings", "set", "rotation="+string(expected.Rotation)).ExpectExitCode(0)
		first.WaitForOutput().ExpectExitCode(0)
		synchronizeOrders(t, cluster)
		if actual := cluster.Admin.GetSettings(); actual.Epoch != expected.Epoch || actual.Rotation != expected.Rotation {
			t.Fatalf("settings after round %d are %+v, expected %+v", round, actual, expected)
		}
	}
}

func TestRepeatedRosterInvitesOnlyNewRows(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5})
	runInvite := func(text, outputDirectory string, flags ...string) testcluster.Output {
		arguments := []string{"invite", "--role", "peer", "--roster", harness.WriteInputFile(t, "roster.csv", text), "--out-dir", outputDirectory, "--json"}
		return cluster.RunCommand(append(arguments, flags...)...)
	}
	outputDirectory := t.TempDir()
	harness.ExpectOutputText(t, runInvite("Name,Region\nZoë,north\n", outputDirectory).ExpectExitCode(2).Stdout, "Region")
	first := testcluster.ParseJSONLines[admin.Invitation](runInvite("Name,Phone\nZoë,1\n", outputDirectory, "--ignore-column", "phone").ExpectExitCode(0))
	const extended = "name\nSam\nZOE\u0308\n"
	second := testcluster.ParseJSONLines[admin.Invitation](runInvite(extended, outputDirectory).ExpectExitCode(0))
	if len(second) != 2 || !second[0].IsNew || second[1].IsNew || second[1].ID != first[0].ID || second[1].Path != first[0].Path {
		t.Fatalf("invitations are %+v after %+v, expected only the added row to be new", second, first)
	}
	expectSameIDs := func(outputDirectory string) {
		t.Helper()
		repeated := testcluster.ParseJSONLines[admin.Invitation](runInvite(extended, outputDirectory).ExpectExitCode(0))
		if !slices.EqualFunc(repeated, second, func(actual, expected admin.Invitation) bool { return actual.ID == expected.ID && !actual.IsNew }) {
			t.Errorf("invitations are %+v, expected the IDs of %+v", repeated, second)
		}
	}
	expectSameIDs(t.TempDir())
	// A release of wire version 1 left only the invitation files.
	testassert.RequireNoError(t, os.Remove(filepath.Join(filepath.Dir(cluster.GetAdminProfilePath()), "credentials.jsonl")))
	expectSameIDs(outputDirectory)
}
