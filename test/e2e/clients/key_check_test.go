package clients

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"custody/internal/access/profile"
	"custody/internal/network/session"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// startUnsignedCluster starts an archive whose certificates have no key check, because an earlier release has issued them.
func startUnsignedCluster(t *testing.T, options testcluster.Options) *testcluster.Cluster {
	options.PeerCount, options.PausesRotation, options.InitBinary = 5, true, harness.BuildRelease(t, "c229af4")
	return testcluster.Start(t, options)
}

func changeSealingKey(changed *profile.Profile) { changed.SealingKey[0]++ }

// writeUncheckedProfile returns the path of a changed copy of a profile, in the format of an earlier release.
func writeUncheckedProfile(t *testing.T, path string, change func(*profile.Profile)) string {
	copied := testassert.RequireValue(profile.Load(path))
	copied.LacksKeyCheck = true
	change(copied)
	return harness.WriteInputFile(t, "released.toml", string(testassert.RequireValue(copied.Encode())))
}

func TestProfileWithoutAKeyCheckIsComparedWithTheArchive(t *testing.T) {
	t.Parallel()
	cluster := startUnsignedCluster(t, testcluster.Options{GroupCount: 8})
	intactPath := writeUncheckedProfile(t, cluster.GetClientProfilePath(), func(*profile.Profile) {})
	cluster.RunCommand("put", "b/0", os.DevNull, "--profile", intactPath).ExpectExitCode(0)
	cluster.RunCommand("get", "b/0", "-", "--profile", intactPath).ExpectExitCode(0)
	cluster.RunCommand("stat", "b/1", "--profile", intactPath).ExpectExitCode(3)
	for cause, change := range map[string]func(*profile.Profile){
		"sealing_key opens none": changeSealingKey,
		"group_count is 7":       func(changed *profile.Profile) { changed.Archive.GroupCount-- },
		"group_count is 9":       func(changed *profile.Profile) { changed.Archive.GroupCount++ },
	} {
		path := writeUncheckedProfile(t, cluster.GetClientProfilePath(), change)
		for _, arguments := range [][]string{{"stat", "b/0"}, {"get", "b/0", "-"}, {"put", "b/1", os.DevNull}, {"ls", "b/"}, {"gateway", "--listen", "127.0.0.1:0"}} {
			harness.ExpectOutputText(t, cluster.RunCommand(append(arguments, "--profile", path)...).ExpectExitCode(2).Stderr, cause)
		}
		cluster.RunCommand("renew", path).ExpectExitCode(2)
	}

	for _, command := range []string{"status", "audit"} {
		path := writeUncheckedProfile(t, cluster.GetAdminProfilePath(), func(changed *profile.Profile) { changed.Archive.GroupCount-- })
		harness.ExpectOutputText(t, cluster.RunCommand(command, "--profile", path).ExpectExitCode(2).Stderr, "group_count is 7")
	}

	// Only an administrator whose own key is confirmed adds the check.
	invitedPath := filepath.Join(t.TempDir(), "reader.toml")
	adminPath := writeUncheckedProfile(t, cluster.GetAdminProfilePath(), changeSealingKey)
	cluster.RunCommand("invite", "--role", "reader", "--out", invitedPath, "--profile", adminPath, "--ca-key", cluster.GetAuthorityPath()).ExpectExitCode(2)
	offlineIssuer := testassert.RequireValue(admin.LoadIssuer(testassert.RequireValue(profile.Load(adminPath)), cluster.GetAuthorityPath()))
	testassert.RequireValue(offlineIssuer.InviteClient(invitedPath, protocol.RoleReader))
	cluster.RunCommand("stat", "b/0", "--profile", invitedPath).ExpectExitCode(2)
	adminPath = writeUncheckedProfile(t, cluster.GetAdminProfilePath(), func(*profile.Profile) {})
	cluster.WaitUntil("renew adds the check", func(context.Context) error {
		output := cluster.RunCommand("renew", intactPath, "--profile", adminPath, "--ca-key", cluster.GetAuthorityPath()).ExpectExitCode(0)
		if !testassert.RequireValue(profile.Load(intactPath)).HasSignedKeyCheck() {
			return errors.New(output.Stderr)
		}
		return nil
	})
}

func TestWrongKeyIsRefusedByTheSignedCheck(t *testing.T) {
	t.Parallel()
	cluster := harness.StartSmallCluster(t, false)
	path := writeUncheckedProfile(t, cluster.GetClientProfilePath(), changeSealingKey)
	harness.ExpectOutputText(t, cluster.RunCommand("put", "b/first", os.DevNull, "--profile", path).ExpectExitCode(2).Stderr, "signed key check")
	cluster.PutDocuments(testcluster.GenerateDocuments("b", 1, 10))
	cluster.RunCommand("stat", "b/0", "--profile", path).ExpectExitCode(2)
}

func TestWrongKeyWithADocumentAnswersNoNotFound(t *testing.T) {
	t.Parallel()
	cluster := startUnsignedCluster(t, testcluster.Options{GroupCount: 8})
	intactPath := writeUncheckedProfile(t, cluster.GetClientProfilePath(), func(*profile.Profile) {})
	wrongPath := writeUncheckedProfile(t, cluster.GetClientProfilePath(), changeSealingKey)
	for range 2 { // The second put finds a name that its key opens.
		cluster.RunCommand("put", "b/first", os.DevNull, "--profile", wrongPath).ExpectExitCode(0)
	}
	cluster.PutDocuments(testcluster.GenerateDocuments("b", 1, 10))
	for _, path := range []string{wrongPath, intactPath} {
		harness.ExpectOutputText(t, cluster.RunCommand("stat", "b/0", "--profile", path).ExpectExitCode(2).Stderr, "two sealing keys", "custody renew")
	}

	// The renewal changes neither profile.
	adminPath := writeUncheckedProfile(t, cluster.GetAdminProfilePath(), func(*profile.Profile) {})
	cluster.RunCommand("renew", "--profile", adminPath, "--ca-key", cluster.GetAuthorityPath()).ExpectExitCode(0)
	cluster.RunCommand("stat", "b/0", "--profile", intactPath).ExpectExitCode(0)
	commented := testassert.RequireValue(profile.Load(wrongPath))
	commented.LacksKeyCheck = false
	for _, path := range []string{wrongPath, harness.WriteInputFile(t, "commented.toml", string(testassert.RequireValue(commented.Encode())))} {
		for _, arguments := range [][]string{{"stat", "b/0"}, {"get", "b/first", "-"}, {"ls"}, {"gateway", "--listen", "127.0.0.1:0"}} {
			harness.ExpectOutputText(t, cluster.RunCommand(append(arguments, "--profile", path)...).ExpectExitCode(2).Stderr, "signed key check of the peers")
		}
	}
}

func TestProfileCheckAsksFewGroupsWhileRepliesAreLate(t *testing.T) {
	t.Parallel()
	cluster := startUnsignedCluster(t, testcluster.Options{GroupCount: 512, UsesProxy: true, Weight: 16})
	cluster.PutDocuments(testcluster.GenerateDocuments("b", 2000, 10))
	unchecked := testassert.RequireValue(profile.Load(writeUncheckedProfile(t, cluster.GetClientProfilePath(), func(*profile.Profile) {})))
	connection := testassert.RequireValue(session.Open(t.Context(), &unchecked.Membership, session.Options{CacheDirectory: t.TempDir()}))
	defer connection.Close()
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	previousByteCount := connection.GetStatistics().ReceivedByteCount
	cluster.CutOffClients()
	time.AfterFunc(time.Second, cluster.Heal)
	testassert.RequireNoError(t, connection.VerifyProfile(ctx, unchecked))
	time.Sleep(time.Second) // The replies to cancelled requests arrive meanwhile.
	if byteCount := connection.GetStatistics().ReceivedByteCount - previousByteCount; byteCount > 60_000 {
		t.Errorf("the check received %d bytes, expected at most 60,000", byteCount)
	}

	unchecked.LacksKeyCheck = true
	cluster.CutOffClients()
	testassert.RequireNoError(t, connection.VerifyProfile(ctx, unchecked))
}

func TestFinalizeSignsTheKeyCheck(t *testing.T) {
	t.Parallel()
	cluster := startUnsignedCluster(t, testcluster.Options{GroupCount: 8})
	wrongPath := writeUncheckedProfile(t, cluster.GetClientProfilePath(), changeSealingKey)
	output := cluster.RunCommand("upgrade", "finalize", "--ca-key", filepath.Join(t.TempDir(), "absent.key")).ExpectExitCode(0)
	harness.ExpectOutputText(t, output.Stderr, "no signed key check", "--ca-key")

	cluster.RunCommand("upgrade", "finalize").ExpectExitCode(0)
	harness.ExpectOutputText(t, cluster.RunCommand("put", "b/first", os.DevNull, "--profile", wrongPath).ExpectExitCode(2).Stderr, "signed key check of the peers")
	cluster.RunCommand("put", "b/first", os.DevNull).ExpectExitCode(0)
}

func TestFinalizeSignsNoKeyBesideTheNamesOfAnother(t *testing.T) {
	t.Parallel()
	cluster := startUnsignedCluster(t, testcluster.Options{GroupCount: 8})
	wrongPath := writeUncheckedProfile(t, cluster.GetAdminProfilePath(), changeSealingKey)
	cluster.RunCommand("put", "b/first", os.DevNull, "--profile", wrongPath).ExpectExitCode(0)
	cluster.PutDocuments(testcluster.GenerateDocuments("b", 1, 10))
	output := cluster.RunCommand("upgrade", "finalize", "--profile", wrongPath, "--ca-key", cluster.GetAuthorityPath()).ExpectExitCode(0)
	harness.ExpectOutputText(t, output.Stderr, "two sealing keys", "custody renew")
	harness.ExpectOutputText(t, cluster.RunCommand("stat", "b/0", "--profile", wrongPath).ExpectExitCode(2).Stderr, "two sealing keys")
}
