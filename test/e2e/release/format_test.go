package release

import (
	"archive/zip"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"custody/client"
	"custody/internal/access/profile"
	"custody/internal/access/sealing"
	"custody/internal/bench/testbed"
	"custody/internal/operator/admin"
	"custody/internal/operator/roster"
	"custody/internal/protocol"
	"custody/internal/storage/datadir"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// The fixture is the directory of an archive whose peers were killed while its rotation was paused. Its keys protect nothing.
const (
	archiveFixturePath = "testdata/archive_v1.zip"
	fixturePeerCount   = 5
	fixturePassphrase  = "the passphrase of the fixture"
	keyBackupName      = "keys.backup"
	invitationName     = "peer.invitation"
	describedName      = "bucket/described"
	deletedName        = "bucket/deleted"
)

var writesFixtures = flag.Bool("write-fixtures", false, "replace the archive fixture, which is an error once its format is released")

func getFixtureDocuments() testcluster.Documents {
	documents := testcluster.GenerateDocuments("bucket/small", 8, 100)
	documents["bucket/empty"] = nil
	documents["bucket/two chunks/é"] = make([]byte, sealing.ChunkSize+1)
	return documents
}

func loadIssuer(t *testing.T, layout admin.Layout) *admin.Issuer {
	operator, err := profile.Load(layout.GetAdminProfilePath())
	testassert.RequireNoError(t, err)
	issuer, err := admin.LoadIssuer(operator, layout.GetAuthorityPath())
	testassert.RequireNoError(t, err)
	return issuer
}

func writeArchiveFixture(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: fixturePeerCount, GroupCount: 2})
	documents := getFixtureDocuments()
	cluster.PutDocuments(testcluster.Documents{deletedName: []byte("deleted"), "bucket/small/0": []byte("overwritten")})
	cluster.PutDocuments(documents)
	cluster.RunCommand("rm", deletedName).ExpectExitCode(0)
	cluster.WaitForHandoffs(1, documents.ListNames()...)
	cluster.WaitForSingleCopies(len(documents))
	for _, peer := range cluster.GetPeers() {
		directory, err := datadir.Open(peer.DataDirectory)
		testassert.RequireNoError(t, err)
		cluster.WaitUntil("the peer has saved the order to pause", func(context.Context) error {
			table, err := directory.ReadTable()
			if err == nil && !table.Orders.GetSettings().RotationPaused {
				return errors.New("its directory file lacks the order")
			}
			return err
		})
	}
	for _, peer := range cluster.GetPeers() {
		peer.Kill()
		testassert.RequireNoError(t, os.Remove(filepath.Join(peer.DataDirectory, "control.sock")))
	}
	directory, issuer := string(cluster.Layout), loadIssuer(t, cluster.Layout)
	_, invitationErr := issuer.InvitePeer(filepath.Join(directory, invitationName), "north")
	bundled := admin.Layout(t.TempDir())
	_, bundleErr := admin.CreateArchive(t.Context(), bundled, admin.ArchiveSpec{GroupCount: 1, WitnessCount: 3, WritesBundle: true, BootstrapMembers: []roster.BootstrapMember{
		{Address: "a.invalid:1"}, {Address: "b.invalid:1"}, {Address: "c.invalid:1"}, {Address: "d.invalid:1"}, {Address: "e.invalid:1"},
	}})
	file, err := os.Create(archiveFixturePath)
	testassert.RequireNoError(t, err)
	writer := zip.NewWriter(file)
	testassert.RequireNoError(t, errors.Join(
		invitationErr, bundleErr, issuer.WriteKeyBackup(filepath.Join(directory, keyBackupName), fixturePassphrase),
		os.Rename(bundled.GetBundlePath(), cluster.GetBundlePath()), os.RemoveAll(cluster.GetLogDirectory()), os.RemoveAll(cluster.GetCacheDirectory()),
		os.Rename(filepath.Join(string(bundled), "founders.keys"), filepath.Join(directory, "founders.keys")),
		writer.AddFS(os.DirFS(directory)), writer.Close(), file.Close()))
}

func listDataDirectories(layout admin.Layout) []string {
	return testassert.RequireValue(filepath.Glob(filepath.Join(filepath.Dir(layout.GetPeerDirectory(0)), "*")))
}

// extractArchiveFixture also renews every certificate, so that the fixture lasts as long as its authority: 100 years.
func extractArchiveFixture(t *testing.T, path string) admin.Layout {
	reader, err := zip.OpenReader(path)
	testassert.RequireNoError(t, err)
	defer reader.Close()
	layout := admin.Layout(t.TempDir())
	testassert.RequireNoError(t, os.CopyFS(string(layout), reader))
	issuer := loadIssuer(t, layout)
	testassert.RequireNoError(t, errors.Join(issuer.RenewPath(layout.GetAdminProfilePath()), issuer.RenewPath(layout.GetClientProfilePath())))
	for _, dataDirectory := range listDataDirectories(layout) {
		testassert.RequireNoError(t, issuer.RenewPath(dataDirectory))
	}
	return layout
}

// moveToNewHosts replaces every address that the peers and clients of layout would dial, because the old ones may belong to others.
func moveToNewHosts(t *testing.T, layout admin.Layout, hosts *testbed.Archive) (peers []*testbed.Peer) {
	var contacts []profile.Contact
	var directories []*datadir.Directory
	for _, path := range listDataDirectories(layout) {
		directory, err := datadir.Open(path)
		testassert.RequireNoError(t, err)
		host, err := hosts.AllocateHost()
		testassert.RequireNoError(t, err)
		peer, err := hosts.AddPeer(directory.Identity.ID, directory.Path, host)
		testassert.RequireNoError(t, err)
		peers, directories = append(peers, peer), append(directories, directory)
		contacts = append(contacts, profile.Contact{ID: peer.ID, Address: host.Advertise.String()})
	}
	for _, directory := range directories {
		table, err := directory.ReadTable()
		testassert.RequireNoError(t, err)
		for _, contact := range contacts {
			record, _ := table.Peers.GetPeer(contact.ID)
			record.Revision, record.Address = record.Revision+1, contact.Address
			table.Peers.MergePeer(record)
		}
		locked, err := directory.Lock()
		testassert.RequireNoError(t, err)
		testassert.RequireNoError(t, errors.Join(locked.SaveTable(directory.EncodeTable(table, datadir.RetainAll)), locked.Close()))
	}
	for _, path := range []string{layout.GetAdminProfilePath(), layout.GetClientProfilePath()} {
		moved, err := profile.Load(path)
		testassert.RequireNoError(t, err)
		moved.Contacts = contacts
		testassert.RequireNoError(t, moved.Save(path))
	}
	return peers
}

type commandRunner func(profilePath string, arguments ...string) testcluster.Output

// startArchiveFixture starts every peer of the archive in the file at path.
func startArchiveFixture(t *testing.T, path string) (layout admin.Layout, runCommand commandRunner) {
	layout = extractArchiveFixture(t, path)
	testcluster.ReservePeers(t, len(listDataDirectories(layout)))
	// This archive supplies addresses and a launcher. Its own bootstrap members never start.
	hosts, err := testbed.Create(t.Context(), testbed.Config{
		Binary: testcluster.GetBinary(t), Directory: t.TempDir(), PeerCount: fixturePeerCount, GroupCount: 1, WitnessCount: 3,
	})
	testassert.RequireNoError(t, err)
	t.Cleanup(func() { hosts.Close() })
	for _, peer := range moveToNewHosts(t, layout, hosts) {
		testassert.RequireNoError(t, peer.Start(t.Context()))
	}
	cacheDirectory := t.TempDir()
	return layout, func(profilePath string, arguments ...string) testcluster.Output {
		command := testcluster.NewCommand(t, append(arguments, "--profile", profilePath)...)
		command.Env = append(command.Env, "XDG_CACHE_HOME="+cacheDirectory)
		return command.WaitForOutput()
	}
}

// releaseCommits have fixtures, which scripts/write-archive-fixture.sh wrote with the executable of each.
var releaseCommits = []string{"ebe09b5", "84893f1", "71a83a0", "c229af4"}

func TestArchiveOfEachReleaseOpensWholeAndRisesToTheNewestFormat(t *testing.T) {
	t.Parallel()
	for _, commit := range releaseCommits {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			layout, runCommand := startArchiveFixture(t, "testdata/archive_"+commit+".zip")
			profilePath := layout.GetAdminProfilePath()
			reader, err := client.Open(t.Context(), layout.GetClientProfilePath(), client.Options{})
			testassert.RequireNoError(t, err)
			defer reader.Close()
			expectWholeArchive := func() {
				expectFixtureDocuments(t, profilePath, runCommand, 9)
				described, err := reader.Stat(t.Context(), describedName)
				if err != nil || described.ContentType != "text/plain" || !maps.Equal(described.Metadata, map[string]string{"source": "fixture"}) {
					t.Errorf("%s has the attributes %+v and the error %v, expected text/plain and source=fixture", describedName, described, err)
				}
			}
			expectWholeArchive()
			runCommand(profilePath, "upgrade", "finalize").ExpectExitCode(0)
			getHandoffCount := func() uint64 {
				return testcluster.ParseJSON[admin.Status](runCommand(profilePath, "status", "--json").ExpectExitCode(0)).HandoffCount
			}
			expectedCount := getHandoffCount() + 20
			runCommand(profilePath, "settings", "set", "rotation=on").ExpectExitCode(0)
			testcluster.WaitUntil(t, "the documents rotate", func(context.Context) error {
				if count := getHandoffCount(); count < expectedCount {
					return fmt.Errorf("there were %d handoffs, expected %d", count, expectedCount)
				}
				return nil
			})
			runCommand(profilePath, "settings", "set", "rotation=paused").ExpectExitCode(0)
			expectWholeArchive()
		})
	}
}

// expectFixtureDocuments checks the documents that scripts/write-archive-fixture.sh stores, overwrites and deletes in every fixture.
func expectFixtureDocuments(t *testing.T, profilePath string, runCommand commandRunner, recordCount int64) {
	t.Helper()
	for index := range 8 {
		name := fmt.Sprintf("bucket/%d", index)
		if actual := runCommand(profilePath, "get", name, "-").ExpectExitCode(0).Stdout; actual != name {
			t.Errorf("%s is %q, expected its name", name, actual)
		}
	}
	runCommand(profilePath, "stat", deletedName).ExpectExitCode(3)
	if report := testcluster.ParseJSON[admin.AuditReport](runCommand(profilePath, "audit", "--json").ExpectExitCode(0)); report.CheckedCount != recordCount {
		t.Errorf("the archive has %d records, expected %d", report.CheckedCount, recordCount)
	}
}

func TestArchivesOpenInTheMiddleOfARecovery(t *testing.T) {
	t.Parallel()
	for _, commit := range releaseCommits {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			layout, runCommand := startArchiveFixture(t, "testdata/recovering_"+commit+".zip")
			profilePath := layout.GetAdminProfilePath()
			testcluster.WaitUntil(t, "the recovery has finished", func(context.Context) error {
				if output := runCommand(profilePath, "recover-group", "0", "--accept-loss"); output.ExitCode != 0 {
					return errors.New(output.Stderr)
				}
				return nil
			})
			expectFixtureDocuments(t, profilePath, runCommand, 8)
			if group := testcluster.ParseJSON[admin.Group](runCommand(profilePath, "groups", "--json").ExpectExitCode(0)); group.Generation != 1 {
				t.Errorf("the group has generation %d, expected 1", group.Generation)
			}
		})
	}
}

func TestVersion1ArchiveOpens(t *testing.T) {
	if *writesFixtures {
		t.Run("write", writeArchiveFixture)
	}
	t.Parallel()
	layout, runCommand := startArchiveFixture(t, archiveFixturePath)
	documents := getFixtureDocuments()
	for name, expected := range documents {
		if actual := runCommand(layout.GetClientProfilePath(), "get", name, "-").ExpectExitCode(0).Stdout; actual != string(expected) {
			t.Errorf("%s is %.40q, expected %.40q", name, actual, expected)
		}
	}
	if code := runCommand(layout.GetClientProfilePath(), "stat", deletedName, "--json").GetErrorCode(); code != protocol.CodeNotFound.String() {
		t.Errorf("stat of a deleted document has the error code %q, expected not_found", code)
	}
	report := testcluster.ParseJSON[admin.AuditReport](runCommand(layout.GetAdminProfilePath(), "audit", "--json").ExpectExitCode(0))
	status := testcluster.ParseJSON[admin.Status](runCommand(layout.GetAdminProfilePath(), "status", "--json").ExpectExitCode(0))
	if report.CheckedCount != int64(len(documents)) || status.Rotation != admin.RotationPaused {
		t.Errorf("the archive has %d records and rotation is %s, expected %d and paused", report.CheckedCount, status.Rotation, len(documents))
	}
}

func TestVersion1OperatorFilesOpen(t *testing.T) {
	t.Parallel()
	layout, restored := extractArchiveFixture(t, archiveFixturePath), admin.Layout(t.TempDir())
	testassert.RequireValue(admin.RestoreKeyBackup(t.Context(), filepath.Join(string(layout), keyBackupName), fixturePassphrase, restored, admin.RestoreOptions{}))
	testassert.RequireNoError(t, loadIssuer(t, restored).RenewPath(layout.GetClientProfilePath()))
	invitation, _, err := datadir.ReadInvitation(filepath.Join(string(layout), invitationName))
	testassert.RequireNoError(t, err)
	bundle, err := admin.ReadBundle(layout.GetBundlePath())
	testassert.RequireNoError(t, err)
	testassert.RequireNoError(t, bundle.ProvideDataDirectories(t.Context(), admin.Layout(t.TempDir()), bundle.ListIndexes(), admin.CreateWithoutReplicas))
	if bootstrapMemberCount := len(bundle.ListIndexes()); invitation.Domain != "north" || bootstrapMemberCount != fixturePeerCount {
		t.Errorf("the invitation has domain %q and the bundle has %d bootstrap members, expected north and %d", invitation.Domain, bootstrapMemberCount, fixturePeerCount)
	}
}
