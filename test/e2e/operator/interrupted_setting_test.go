package operator

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// The interrupted command leaves nothing on the majority's disks. It can thus run last, and stand for an earlier one whose clock is ahead.
func TestInterruptedSettingNeverReplacesALaterConfirmedOne(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 7, GroupCount: 1})
	minority, majority := splitSevenPeers(cluster)
	var paths []string
	for _, peer := range majority {
		paths = append(paths, filepath.Join(peer.DataDirectory, "directory"), filepath.Join(peer.DataDirectory, "orders"))
	}
	saveOrders := func() (restoreOrders func()) {
		saved := map[string][]byte{}
		for _, path := range paths {
			if contents, err := os.ReadFile(path); !errors.Is(err, fs.ErrNotExist) {
				saved[path] = testassert.RequireValue(contents, err)
			}
		}
		return func() {
			for _, path := range paths {
				testassert.RequireNoError(t, os.RemoveAll(path))
			}
			for path, contents := range saved {
				testassert.RequireNoError(t, os.WriteFile(path, contents, 0o600))
			}
		}
	}
	reconnectAdmin := cluster.DisconnectAdmin()
	harness.KillEachPeer(cluster.GetPeers())
	restoreInitialOrders := saveOrders()
	harness.StartEachPeer(cluster, majority)
	setEpoch := func(epoch string) testcluster.Output {
		command := cluster.NewCommand("settings", "set", "epoch="+epoch)
		command.Env = append(command.Environ(), "XDG_CACHE_HOME="+t.TempDir())
		return command.WaitForOutput()
	}
	setEpoch("2h").ExpectExitCode(0)
	harness.KillEachPeer(majority)
	restoreConfirmedOrders := saveOrders()

	// The majority answers the command's first exchange, but saves none of its orders.
	restoreInitialOrders()
	harness.StartEachPeer(cluster, cluster.GetPeers())
	for _, path := range paths {
		for os.Mkdir(path, 0o700) != nil { // The peer may replace the file meanwhile.
			testassert.RequireNoError(t, os.Remove(path))
		}
	}
	setEpoch("3h").ExpectExitCode(4)
	harness.KillEachPeer(majority)
	if actual := harness.ReadSavedTable(t, minority[0]).Orders.GetSettings().Epoch; actual != 3*time.Hour {
		t.Errorf("the minority has the epoch %s, expected 3h", actual)
	}

	restoreConfirmedOrders()
	harness.StartEachPeer(cluster, majority)
	reconnectAdmin()
	if actual := getMergedEpoch(cluster); actual != 2*time.Hour {
		t.Errorf("the epoch is %s after the heal, expected the confirmed 2h", actual)
	}
}
