package peers

import (
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"custody/internal/operator/admin"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestRootLeavesNothingUnusableInTheArchiveOfAnotherUser(t *testing.T) {
	t.Parallel()
	const ownerID = 1000
	testcluster.ReservePeers(t, 5)
	directory := filepath.Join(t.TempDir(), "archive")
	layout := admin.Layout(directory)
	dev := []string{"dev", "--dir", directory, "--peers", "5", "--witnesses", "3", "--groups", "1", "--base-port", strconv.Itoa(harness.ReservePortBlock(t) + 2)}
	interrupt := harness.StartLauncherCommand(t, dev...)

	// A further administrator has neither a register nor a cache at first.
	homeDirectory := t.TempDir()
	profilePath := filepath.Join(homeDirectory, "admin.toml")
	testassert.RequireNoError(t, os.WriteFile(profilePath, testassert.RequireValue(os.ReadFile(layout.GetAdminProfilePath())), 0o600))
	changeOwners := func(root string) {
		if err := filepath.Walk(root, func(path string, _ fs.FileInfo, _ error) error { return os.Chown(path, ownerID, ownerID) }); err != nil {
			testassert.SkipOutsideCI(t, "changing the owner needs root: %v", err)
		}
	}
	expectOwners := func(root string) {
		testassert.RequireNoError(t, filepath.Walk(root, func(path string, information fs.FileInfo, err error) error {
			if err == nil && information.Sys().(*syscall.Stat_t).Uid != ownerID {
				t.Errorf("%s does not belong to user %d", path, ownerID)
			}
			return err
		}))
	}
	changeOwners(homeDirectory)
	for _, arguments := range [][]string{{"status"}, {"invite", "--role", "reader", "--out", filepath.Join(t.TempDir(), "reader.toml"), "--ca-key", layout.GetAuthorityPath()}} {
		command := testcluster.NewCommand(t, append(arguments, "--profile", profilePath)...)
		command.Env = append(command.Environ(), "XDG_CACHE_HOME="+filepath.Join(homeDirectory, ".cache"))
		command.WaitForOutput().ExpectExitCode(0)
	}
	expectOwners(homeDirectory)

	interrupt()
	testassert.RequireNoError(t, os.RemoveAll(layout.GetLogDirectory()))
	changeOwners(directory)
	for _, arguments := range [][]string{{"host", "--dir", directory}, dev, {"peer", "--data-dir", layout.GetPeerDirectory(0)}} {
		command := testcluster.NewCommand(t, arguments...)
		testassert.RequireNoError(t, command.Start())
		timer := time.AfterFunc(testcluster.Timeout, func() { _ = command.Process.Kill() })
		output := command.WaitForOutput()
		timer.Stop()
		expectOwners(directory)
		harness.ExpectOutputText(t, output.ExpectExitCode(1).Stderr, "sudo -u '#1000'")
	}
}
