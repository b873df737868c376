package disks

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/internal/storage/blobstore"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
	"custody/test/testdisk"
)

func TestPeerStartsOnAReadOnlyFileSystemAndHandsOff(t *testing.T) {
	t.Parallel()
	disk := testdisk.MountTmpfs(t, 2*blobstore.DefaultReserveBytes)
	cluster, peer := startWithFirstPeerOn(t, disk)
	documents, held := harness.FillPeer(t, cluster, peer, 5, 1000)
	peer.Kill()
	testassert.RequireNoError(t, exec.Command("mount", "-o", "remount,ro", disk.Path).Run())
	cluster.StartPeer(peer)
	cluster.ExpectDocuments(held)
	harness.WaitForListedPeer(cluster, peer, "the peer reports its fault", func(row admin.Peer) bool { return row.Reason == protocol.RefusalUnwritableDisk })
	verdict, _, _ := strings.Cut(harness.RunOnPeerDirectory(cluster, peer, "doctor").ExpectExitCode(1).Stdout, "\n")
	harness.ExpectOutputText(t, verdict, "read-only")
	cluster.ResumeRotation()
	for name := range held {
		cluster.WaitForHandoffs(1, name)
	}
	peer.Kill()
	cluster.ExpectDocuments(documents)
}

func TestDoctorThroughAReadOnlyMountUsesTheReportOfTheRunningPeer(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1})
	harness.WaitForExitCode(t, cluster, 0, "doctor", "--data-dir", testdisk.MountReadOnlyView(t, cluster.GetPeers()[0].DataDirectory).Path)
}

func TestPeerWithoutAFreeInodeReportsItAndBecomesSafe(t *testing.T) {
	t.Parallel()
	disk := testdisk.MountExt4(t, 2*blobstore.DefaultReserveBytes)
	cluster, peer := startWithFirstPeerOn(t, disk)
	cluster.StopPeer(peer)
	disk.ExhaustInodes()
	cluster.StartPeer(peer)
	harness.ExpectOutputText(t, harness.RunOnPeerDirectory(cluster, peer, "doctor").Stdout, "no free inode")
	documents, _ := harness.FillPeer(t, cluster, peer, 5, 1000)
	harness.ExpectOutputText(t, harness.RunOnPeerDirectory(cluster, peer, "danger", "--wait").ExpectExitCode(0).Stdout, "SAFE")
	peer.Kill()
	cluster.ExpectDocuments(documents)
}

func TestPeerWithADamagedStateFileStartsInDanger(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true})
	peer := cluster.GetPeers()[0]
	documents, _ := harness.FillPeer(t, cluster, peer, 5, 1000)
	harness.RunOnPeerDirectory(cluster, peer, "danger", "--clear").ExpectExitCode(0)
	peer.Kill()
	harness.FlipFileBit(t, filepath.Join(peer.DataDirectory, "state"), 0)
	cluster.StartPeer(peer)
	harness.WaitForListedPeer(cluster, peer, "the peer accepts nothing", func(row admin.Peer) bool { return !row.IsAccepting })
	harness.RunOnPeerDirectory(cluster, peer, "danger", "--wait").ExpectExitCode(0)
	peer.Kill()
	cluster.ExpectDocuments(documents)
}
