package operator

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"custody/internal/access/identity"
	"custody/internal/access/profile"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/internal/storage/datadir"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

type invitationRow struct {
	ID                 protocol.PeerID
	Name, Domain, Path string
}

func waitForShare(cluster *testcluster.Cluster, id protocol.PeerID) {
	cluster.WaitForSurvey(fmt.Sprintf("peer %s holds objects", id), func(survey *admin.Survey) bool {
		return harness.FindSurveyedPeer(survey, id).ObjectCount > 0
	})
}

func TestAlertEmptiesPeersUntilItIsCleared(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true})
	documents := harness.StoreGeneratedDocuments(cluster, 200)
	first := cluster.GetHolder("papers/0")
	second := cluster.GetWitnesses(cluster.StatDocument("papers/0").Group)[0]
	listPath := harness.WriteInputFile(t, "peers.txt", fmt.Sprintf("\ufeff%s\r\n\r\n%s\r\n", first.ID, second.Host.Advertise))

	cluster.RunCommand("alert", "--peers", listPath, "--profile", cluster.GetClientProfilePath()).ExpectExitCode(1)
	cluster.RunCommand("alert", "--domain", "nowhere").ExpectExitCode(2)
	cluster.RunCommand("alert", "--peers", listPath, "--wait").ExpectExitCode(0)
	harness.ExpectEmptyDisk(t, first)
	harness.ExpectEmptyDisk(t, second)
	cluster.ExpectDocuments(documents)

	cluster.RestartPeer(first)
	for _, peer := range testcluster.ParseJSONLines[admin.Peer](cluster.RunCommand("peers", "--json").ExpectExitCode(0)) {
		if isAlerted := peer.ID == first.ID || peer.ID == second.ID; isAlerted != (peer.State == admin.StateDanger) {
			t.Errorf("peer %s has state %s, and whether it is alerted is %t", peer.ID, peer.State, isAlerted)
		}
	}
	cluster.RunCommand("alert", "--peers", listPath, "--clear").ExpectExitCode(0)
	cluster.RunCommand("settings", "set", "rotation=on", "epoch=1s").ExpectExitCode(0)
	waitForShare(cluster, first.ID)
}

func TestAlertWaitFailsForUnreachablePeer(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true})
	harness.StoreGeneratedDocuments(cluster, 20)
	holder := cluster.GetHolder("papers/0")
	holder.Kill()
	listPath := harness.WriteInputFile(t, "peers.txt", holder.ID.String())
	harness.ExpectOutputText(t, cluster.RunCommand("alert", "--peers", listPath).ExpectExitCode(4).Stderr, holder.ID.String())
	report := harness.RunReportCommand[struct{ Evacuation admin.Evacuation }](t, cluster, 4, "alert", "--peers", listPath, "--wait", "--timeout", "10s")
	if !slices.Equal(report.Evacuation.RemainingPeers, []protocol.PeerID{holder.ID}) {
		t.Fatalf("the alert reported %+v, expected %s to remain", report, holder.ID)
	}
	cluster.StartPeer(holder)
	cluster.WaitForSurvey("the peer learns of the alert and empties", func(survey *admin.Survey) bool {
		return harness.FindSurveyedPeer(survey, holder.ID).IsEmpty
	})
}

func TestInvitedReaderWorksUntilRevoked(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	harness.StoreGeneratedDocuments(cluster, 1)
	path := filepath.Join(t.TempDir(), "reader.toml")
	id := strings.TrimSpace(cluster.RunCommand("invite", "--role", "reader", "--out", path).ExpectExitCode(0).Stdout)
	cluster.RunCommand("invite", "--role", "writer", "--out", path).ExpectExitCode(1)
	cluster.RunCommand("get", "papers/0", "-", "--profile", path).ExpectExitCode(0)
	cluster.RunCommand("rm", "papers/0", "--profile", path).ExpectExitCode(1)
	cluster.RunCommand("settings", "set", "rotation=paused", "--profile", path).ExpectExitCode(1)
	cluster.RunCommand("revoke", id).ExpectExitCode(0)
	if code := harness.WaitForExitCode(t, cluster, 1, "stat", "papers/0", "--profile", path, "--json").GetErrorCode(); code != "denied" {
		t.Fatalf("error.code for a revoked reader is %q, expected denied", code)
	}
}

func TestRosterPeersTakeTheirShareOfObjectsAndReplicas(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 16, Weight: 8})
	documents := harness.StoreGeneratedDocuments(cluster, 800)
	rosterPath := harness.WriteInputFile(t, "roster.csv", "Name;Failure domain\r\nZoë Roe;North\r\n../../Sam;north\r\n")
	outputDirectory := filepath.Join(t.TempDir(), "invitations")
	output := cluster.RunCommand("invite", "--role", "peer", "--roster", rosterPath, "--out-dir", outputDirectory, "--json").ExpectExitCode(0)
	rows := testcluster.ParseJSONLines[invitationRow](output)
	if len(rows) != 2 || rows[1].Path != filepath.Join(outputDirectory, "0002-sam.toml") {
		t.Fatalf("invitations are %+v, expected 2 inside %s", rows, outputDirectory)
	}
	for _, row := range rows {
		dataDirectory := filepath.Join(t.TempDir(), "data")
		host, err := cluster.AllocateHost()
		testassert.RequireNoError(t, err)
		cluster.RunCommand("join", "--invite", row.Path, "--data-dir", dataDirectory, "--listen", host.Listen.String()).ExpectExitCode(0)
		peer, err := cluster.AddPeer(row.ID, dataDirectory, host)
		testassert.RequireNoError(t, err)
		cluster.StartPeer(peer)
	}
	for _, row := range rows {
		cluster.WaitForSurvey("the new peer has half of a fair share of objects, and a replica", func(survey *admin.Survey) bool {
			peer := harness.FindSurveyedPeer(survey, row.ID)
			return peer.ObjectCount >= int64(len(documents)/7/2) && peer.ReplicaCount > 0
		})
	}
	if report := harness.RunReportCommand[admin.AlertResult](t, cluster, 0, "alert", "--domain", "NORTH", "--wait"); len(report.Peers) != 2 {
		t.Errorf("the alert on the roster's domain covers %v, expected its 2 peers", report.Peers)
	}
	cluster.ExpectDocuments(documents)
}

func TestArchiveOutlivesEveryBootstrapMember(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 6, Weight: 8})
	documents := harness.StoreGeneratedDocuments(cluster, 100)
	cacheDirectory := t.TempDir()
	runWithCache := func(arguments ...string) {
		command := cluster.NewCommand(arguments...)
		command.Env = append(command.Env, "XDG_CACHE_HOME="+cacheDirectory)
		command.WaitForOutput().ExpectExitCode(0)
	}
	bootstrapMembers := cluster.GetPeers()
	for index, bootstrapMember := range bootstrapMembers {
		successor := cluster.JoinPeer()
		waitForShare(cluster, successor.ID)
		// A bootstrap member that held objects when it vanished would take them with it, so each one first hands them off.
		if index%2 == 0 {
			cluster.RunCommand("leave", "--data-dir", bootstrapMember.DataDirectory).ExpectExitCode(0)
		} else {
			cluster.RunCommand("revoke", bootstrapMember.ID.String(), "--drain").ExpectExitCode(0)
		}
		bootstrapMember.Kill()
		cluster.WaitForFullStrength()
		runWithCache("get", "papers/0", "-", "--profile", cluster.GetClientProfilePath())
	}
	for _, successor := range cluster.GetPeers()[len(bootstrapMembers):] {
		cluster.RestartPeer(successor)
	}
	cluster.ExpectDocuments(documents)
	runWithCache("get", "papers/0", "-", "--profile", cluster.GetClientProfilePath())
	cluster.WaitForSingleCopies(len(documents))
	runWithCache("audit")
}

func TestRenewReplacesEveryCertificate(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	documents := harness.StoreGeneratedDocuments(cluster, 20)
	cluster.RunCommand("renew", "--lifetime", "24h").ExpectExitCode(0)
	if warnings := harness.RunReportCommand[admin.Status](t, cluster, 0, "status").Warnings; len(warnings) != 2 {
		t.Fatalf("warnings one day before the expiry are %q, expected one about peers and one about the profile", warnings)
	}

	absent := cluster.GetPeers()[0]
	absent.Kill()
	report := harness.RunReportCommand[struct{ Failures []admin.RenewalFailure }](t, cluster, 4, "renew")
	if len(report.Failures) != 1 || report.Failures[0].Peer != absent.ID {
		t.Fatalf("failures are %+v, expected only %s", report.Failures, absent.ID)
	}
	cluster.RunCommand("renew", absent.DataDirectory).ExpectExitCode(0)
	minExpiry := time.Now().Add(identity.DefaultLifetime / 2)
	for _, peer := range cluster.GetPeers() {
		peer.Kill()
		directory, err := datadir.Open(peer.DataDirectory)
		testassert.RequireNoError(t, err)
		if expiry := directory.Identity.GetExpiry(); expiry.Before(minExpiry) {
			t.Errorf("the stored certificate of peer %d expires on %s", peer.Index, expiry)
		}
	}
	writer, err := profile.Load(cluster.GetClientProfilePath())
	testassert.RequireNoError(t, err)
	if description, err := identity.DescribeCertificate(writer.Credentials.Certificate); err != nil || description.Expiry.Before(minExpiry) {
		t.Errorf("the writer's certificate is %+v with error %v, expected a renewed one", description, err)
	}
	cluster.StartAllPeers()
	cluster.ExpectDocuments(documents)
	if warnings := harness.RunReportCommand[admin.Status](t, cluster, 0, "status").Warnings; len(warnings) != 0 {
		t.Errorf("warnings after the renewal are %q, expected none", warnings)
	}
}

func TestRestoredKeysControlTheArchive(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	documents := harness.StoreGeneratedDocuments(cluster, 1)
	backupPath, restored := filepath.Join(t.TempDir(), "keys.age"), admin.Layout(t.TempDir())
	passphrasePath, wrongPath := harness.WriteInputFile(t, "right", "\ufeffcorrect horse battery\r\n"), harness.WriteInputFile(t, "wrong", "short")
	cluster.RunCommand("keys", "backup", "--out", backupPath, "--passphrase-file", wrongPath).ExpectExitCode(2)
	cluster.RunCommand("keys", "backup", "--out", backupPath, "--passphrase-file", passphrasePath).ExpectExitCode(0)
	testassert.RequireNoError(t, os.Remove(cluster.GetAuthorityPath()))

	restore := []string{"keys", "restore", "--in", backupPath, "--dir", string(restored)}
	output := cluster.RunCommand(append(restore, "--passphrase-file", wrongPath)...).ExpectExitCode(1)
	if !strings.Contains(output.Stderr, "passphrase is wrong") {
		t.Errorf("the error for a wrong passphrase is %q", output.Stderr)
	}
	command := cluster.NewCommand(restore...)
	command.Env = append(command.Env, "CUSTODY_PASSPHRASE=correct horse battery")
	command.WaitForOutput().ExpectExitCode(0)
	cluster.RunCommand(append(restore, "--passphrase-file", passphrasePath)...).ExpectExitCode(1)

	readerPath := filepath.Join(t.TempDir(), "reader.toml")
	cluster.RunCommand("invite", "--role", "reader", "--out", readerPath, "--profile", restored.GetAdminProfilePath()).ExpectExitCode(0)
	cluster.RunCommand("settings", "set", "epoch=1h", "--profile", restored.GetAdminProfilePath()).ExpectExitCode(0)
	for _, path := range []string{readerPath, restored.GetClientProfilePath()} {
		if contents := cluster.RunCommand("get", "papers/0", "-", "--profile", path).ExpectExitCode(0).Stdout; contents != string(documents["papers/0"]) {
			t.Errorf("profile %s read %.40q", path, contents)
		}
	}
}
