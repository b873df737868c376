package disks

import (
	"os"
	"path/filepath"
	"testing"

	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
	"custody/test/testdisk"
)

// exfatSize exceeds the free space that a peer leaves on its file system.
const exfatSize = 600 << 20

func TestPeerOnAFileSystemWithoutSocketsBecomesSafe(t *testing.T) {
	t.Parallel()
	cluster, peer := startWithFirstPeerOn(t, testdisk.MountExfat(t, exfatSize, 0o077))
	documents, _ := harness.FillPeer(t, cluster, peer, 2, 1000)
	peer.Kill()
	cluster.StartPeer(peer)
	harness.ExpectOutputText(t, harness.RunOnPeerDirectory(cluster, peer, "danger", "--wait", "--json").ExpectExitCode(0).Stdout, `"running":true`)
	peer.Kill()
	cluster.ExpectDocuments(documents)
}

func TestJoinRefusesAFileSystemThatExposesTheKey(t *testing.T) {
	t.Parallel()
	exposed, private := testdisk.MountExfat(t, exfatSize, 0o022), testdisk.MountExfat(t, exfatSize, 0o077)
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1})
	invitationPath := filepath.Join(t.TempDir(), "invitation.toml")
	cluster.RunCommand("invite", "--role", "peer", "--out", invitationPath).ExpectExitCode(0)
	refusal := cluster.RunCommand("join", "--invite", invitationPath, "--data-dir", exposed.Path).ExpectExitCode(1)
	harness.ExpectOutputText(t, refusal.Stderr, "file system", "umask=077")
	if entries := testassert.RequireValue(os.ReadDir(exposed.Path)); len(entries) > 0 {
		t.Errorf("the refused directory has the entries %v, expected none", entries)
	}
	cluster.RunCommand("join", "--invite", invitationPath, "--data-dir", private.Path).ExpectExitCode(0)
}
