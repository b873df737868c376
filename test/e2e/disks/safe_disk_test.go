package disks

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"custody/internal/base/fsutil"
	"custody/internal/storage/blobstore"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
	"custody/test/testdisk"
)

func TestSafePeerOnAFullDiskKeepsFewAddresses(t *testing.T) {
	t.Parallel()
	const retainedContactCount = 8
	for _, isRunning := range []bool{false, true} {
		t.Run(fmt.Sprintf("running=%t", isRunning), func(t *testing.T) {
			t.Parallel()
			disk := testdisk.MountTmpfs(t, 16<<20)
			cluster := testcluster.Start(t, testcluster.Options{PeerCount: 14, GroupCount: 1, PausesRotation: true})
			peer := cluster.JoinPeer()
			cluster.StopPeer(peer)
			path := filepath.Join(disk.Path, "peer")
			testassert.RequireNoError(t, os.Rename(peer.DataDirectory, peer.DataDirectory+".old"))
			testassert.RequireNoError(t, os.CopyFS(path, os.DirFS(peer.DataDirectory+".old")))
			peer.DataDirectory = path
			harness.RunOnPeerDirectory(cluster, peer, "danger", "--clear").ExpectExitCode(0)
			tablePath := filepath.Join(path, "directory")
			if count := harness.CountAddressesInFiles(t, cluster, peer, tablePath); count <= retainedContactCount {
				t.Fatalf("the directory file has %d addresses before the danger, expected more than %d", count, retainedContactCount)
			}
			if isRunning {
				cluster.StartPeer(peer)
			}
			disk.FillSpace()
			harness.RunOnPeerDirectory(cluster, peer, "danger", "--wait").ExpectExitCode(0)
			peer.Kill()
			if _, err := os.Stat(tablePath); err == nil && harness.CountAddressesInFiles(t, cluster, peer, tablePath) > retainedContactCount {
				t.Errorf("the directory file of a safe disk has more than %d addresses", retainedContactCount)
			}
		})
	}
}

func TestDiskWhoseLabelsReadAsZerosIsNotSafe(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 6, GroupCount: 1, PausesRotation: true})
	documents := harness.StoreGeneratedDocuments(cluster, 1)
	holder := cluster.GetHolder("papers/0")
	holder.Kill()
	labels := testassert.RequireValue(os.ReadFile(harness.GetLabelsPath(holder)))
	testassert.RequireNoError(t, os.WriteFile(harness.GetLabelsPath(holder), make([]byte, len(labels)), 0o600))
	harness.ExpectOutputText(t, harness.RunOnPeerDirectory(cluster, holder, "danger", "--wait").ExpectExitCode(4).Stderr, "without a label", "NOT RUNNING")
	cluster.StartPeer(holder)
	harness.ExpectOutputText(t, harness.RunOnPeerDirectory(cluster, holder, "danger", "--wait").ExpectExitCode(1).Stdout, "missing")

	testassert.RequireNoError(t, os.WriteFile(harness.GetLabelsPath(holder), labels, 0o600))
	cluster.WaitUntil("the copy has left", func(context.Context) error {
		if output := harness.RunOnPeerDirectory(cluster, holder, "danger", "--wait"); output.ExitCode != 0 {
			return errors.New(output.Stderr)
		}
		return nil
	})
	holder.Kill()
	cluster.ExpectDocuments(documents)
}

func TestDiscardOnAStoppedPeerKeepsTheDiskMarkedAsDamaging(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 6, GroupCount: 1, PausesRotation: true})
	harness.StoreGeneratedDocuments(cluster, 1)
	holder := cluster.GetHolder("papers/0")
	holder.Kill()
	harness.OverwriteFileBytes(t, harness.GetLabelsPath(holder), 0)
	harness.RunOnPeerDirectory(cluster, holder, "danger", "--discard-damaged").ExpectExitCode(0)
	harness.ExpectOutputText(t, harness.RunOnPeerDirectory(cluster, holder, "doctor").Stdout, "--clear-damage")
}

func TestDiscardDoesNotLockAnIntactStoppedDisk(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 6, GroupCount: 1, PausesRotation: true})
	cluster.PutDocuments(testcluster.GenerateDocuments("papers", 1, blobstore.DefaultReserveBytes/16))
	holder := cluster.GetHolder("papers/0")
	holder.Kill()
	command := cluster.NewCommand("danger", "--discard-damaged", "--timeout", "3s", "--data-dir", holder.DataDirectory)
	testassert.RequireNoError(t, command.Start())
	for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		// The command's own test of the lock lasts microseconds, and a read of the copy many milliseconds.
		lockedCount := 0
		for lockedCount < 10 && testassert.RequireValue(fsutil.IsDirectoryLocked(holder.DataDirectory)) {
			lockedCount++
			time.Sleep(time.Millisecond)
		}
		if lockedCount == 10 {
			t.Fatal("the command holds the lock that a starting peer needs")
		}
	}
	if output := command.WaitForOutput().ExpectExitCode(4); strings.Contains(output.Stdout, "Erasing") {
		t.Errorf("the command erased an intact copy:\n%s", output.Stdout)
	}
}

func TestOfflineStartKeepsBytesWhoseLabelsReadAsZeros(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 6, GroupCount: 1, PausesRotation: true})
	documents := harness.StoreGeneratedDocuments(cluster, 1)
	holder, witnesses := cluster.GetHolder("papers/0"), cluster.GetWitnesses(0)
	holder.Kill()
	labels := testassert.RequireValue(os.ReadFile(harness.GetLabelsPath(holder)))
	testassert.RequireNoError(t, os.WriteFile(harness.GetLabelsPath(holder), make([]byte, len(labels)), 0o600))
	cluster.PausePeers(witnesses...)
	cluster.StartPeer(holder)
	harness.RunOnPeerDirectory(cluster, holder, "danger", "--wait", "--timeout", "15s").ExpectExitCode(4)
	holder.Kill()
	testassert.RequireNoError(t, os.WriteFile(harness.GetLabelsPath(holder), labels, 0o600))
	for _, witness := range witnesses {
		cluster.ResumePeer(witness)
	}
	cluster.StartPeer(holder)
	harness.RunOnPeerDirectory(cluster, holder, "danger", "--wait").ExpectExitCode(0)
	cluster.ExpectDocuments(documents)
}

func TestRevokedPeerKeepsBytesWhoseLabelsReadAsZeros(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 6, GroupCount: 1, PausesRotation: true})
	harness.StoreGeneratedDocuments(cluster, 1)
	holder := cluster.GetHolder("papers/0")
	holder.Kill()
	cluster.RunCommand("revoke", holder.ID.String(), "--force").ExpectExitCode(0)
	labels := testassert.RequireValue(os.ReadFile(harness.GetLabelsPath(holder)))
	testassert.RequireNoError(t, os.WriteFile(harness.GetLabelsPath(holder), make([]byte, len(labels)), 0o600))
	cluster.StartPeer(holder)
	harness.RunOnPeerDirectory(cluster, holder, "danger", "--wait", "--timeout", "15s").ExpectExitCode(4)
}

func TestDiscardErasesUnlabelledBytesThatNoGroupCanClassify(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 6, GroupCount: 1, PausesRotation: true})
	peer := harness.ListNonWitnesses(cluster)[0]
	harness.KillEachPeer(append(cluster.GetWitnesses(0), peer))
	// A kill during the first transfer leaves these bytes.
	testassert.RequireNoError(t, os.WriteFile(filepath.Join(filepath.Dir(harness.GetLabelsPath(peer)), "objects.v1"), bytes.Repeat([]byte{1}, 1<<16), 0o600))
	cluster.StartPeer(peer)
	harness.ExpectOutputText(t, harness.RunOnPeerDirectory(cluster, peer, "danger", "--wait", "--timeout", "25s").ExpectExitCode(4).Stderr, "without a label", "--discard-damaged")
	harness.ExpectOutputText(t, harness.RunOnPeerDirectory(cluster, peer, "danger", "--discard-damaged").ExpectExitCode(0).Stdout, "Erasing encrypted bytes", "SAFE")
}
