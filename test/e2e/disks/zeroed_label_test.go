package disks

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
	"custody/test/testdisk"
)

func TestRecoveryWithoutALedgerWaitsUntilAZeroedLabelIsReadOrCleared(t *testing.T) {
	t.Parallel()
	for _, remedy := range []string{"read", "cleared while running", "cleared while stopped"} {
		t.Run(remedy, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{PeerCount: 8, GroupCount: 1, PausesRotation: true})
			documents := harness.StoreGeneratedDocuments(cluster, 1)
			holder := cluster.GetHolder("papers/0")
			harness.KillAndRevokePeers(cluster, cluster.GetWitnesses(0)...)
			holder.Kill()
			labels := testassert.RequireValue(os.ReadFile(harness.GetLabelsPath(holder)))
			testassert.RequireNoError(t, os.WriteFile(harness.GetLabelsPath(holder), make([]byte, len(labels)), 0o600))
			cluster.StartPeer(holder)
			arguments := []string{"recover-group", "0", "--accept-lost-writes", "--accept-loss"}
			harness.ExpectOutputText(t, cluster.RunCommand(arguments...).ExpectExitCode(4).Stderr, holder.ID.String(), "--clear-damage")
			harness.ExpectOutputText(t, harness.RunOnPeerDirectory(cluster, holder, "doctor").Stdout, "labels read as zeros")
			switch remedy {
			case "read":
				testassert.RequireNoError(t, os.WriteFile(harness.GetLabelsPath(holder), labels, 0o600))
				cluster.RestartPeer(holder)
			case "cleared while running":
				harness.RunOnPeerDirectory(cluster, holder, "doctor", "--clear-damage").ExpectExitCode(0)
			default:
				holder.Kill()
				harness.RunOnPeerDirectory(cluster, holder, "doctor", "--clear-damage").ExpectExitCode(0)
				cluster.StartPeer(holder)
			}
			cluster.RunCommand(arguments...).ExpectExitCode(0)
			if remedy == "read" {
				cluster.ExpectDocuments(documents)
			}
		})
	}
}

func TestRevokedPeerWithTheFreeSlotsOfAnEarlierReleaseIsSafeAfterItsSalvage(t *testing.T) {
	t.Parallel()
	const labelSize = 128
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 7, GroupCount: 40, PausesRotation: true})
	documents := harness.StoreGeneratedDocuments(cluster, 10)
	revoked, _ := harness.FindLargestHolder(cluster, documents)
	harness.KillAndRevokePeers(cluster, revoked)
	labels := testassert.RequireValue(os.ReadFile(harness.GetLabelsPath(revoked)))
	for slot := range slices.Chunk(labels, labelSize) {
		if bytes.Count(slot, []byte{0}) == labelSize-1 {
			clear(slot)
		}
	}
	testassert.RequireNoError(t, os.WriteFile(harness.GetLabelsPath(revoked), labels, 0o600))
	testassert.RequireNoError(t, os.Remove(filepath.Join(filepath.Dir(harness.GetLabelsPath(revoked)), "checksum"))) // An earlier release has none.
	cluster.StartPeer(revoked)
	cluster.RunCommand("salvage", revoked.ID.String()).ExpectExitCode(0)
	harness.RunOnPeerDirectory(cluster, revoked, "danger", "--wait", "--timeout", "90s").ExpectExitCode(0)
	cluster.ExpectDocuments(documents)
}

func TestBytesOfAZeroedLabelStayWhileItsGroupNeedsASpare(t *testing.T) {
	t.Parallel()
	for name, isSenderRevoked := range map[string]bool{"enrolled": false, "revoked": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{PeerCount: 7, GroupCount: 1, PausesRotation: true})
			documents := harness.StoreGeneratedDocuments(cluster, 1)
			sender, backupPath := cluster.GetHolder("papers/0"), t.TempDir()
			copiesPath, labels := filepath.Dir(harness.GetLabelsPath(sender)), testassert.RequireValue(os.ReadFile(harness.GetLabelsPath(sender)))
			testassert.RequireNoError(t, os.CopyFS(backupPath, os.DirFS(copiesPath)))
			harness.RunOnPeerDirectory(cluster, sender, "danger", "--wait").ExpectExitCode(0)
			sender.Kill()
			if harness.KillAndRevokePeers(cluster, cluster.GetHolder("papers/0")); isSenderRevoked {
				harness.KillAndRevokePeers(cluster, sender)
			}
			// The sender has stopped before its wipe.
			testassert.RequireNoError(t, os.RemoveAll(copiesPath))
			testassert.RequireNoError(t, os.CopyFS(copiesPath, os.DirFS(backupPath)))
			testassert.RequireNoError(t, os.WriteFile(harness.GetLabelsPath(sender), make([]byte, len(labels)), 0o600))
			for _, witness := range cluster.GetWitnesses(0) {
				testassert.RequireNoError(t, cluster.Admin.GetSession().Synchronize(t.Context(), witness.ID))
			}
			cluster.StartPeer(sender)
			harness.RunOnPeerDirectory(cluster, sender, "danger", "--wait", "--timeout", "25s").ExpectExitCode(4)

			testassert.RequireNoError(t, os.WriteFile(harness.GetLabelsPath(sender), labels, 0o600))
			if cluster.RestartPeer(sender); isSenderRevoked {
				cluster.RunCommand("salvage", sender.ID.String()).ExpectExitCode(0)
			}
			harness.RunOnPeerDirectory(cluster, sender, "danger", "--wait").ExpectExitCode(0)
			cluster.ExpectDocuments(documents)
		})
	}
}

func TestEmptiedPeerIsSafeAfterItsRevocationAndARecovery(t *testing.T) {
	t.Parallel()
	evacuateEmptiedRevokedPeer(t, func(cluster *testcluster.Cluster) {
		cluster.RunCommand("recover-group", "0", "--accept-lost-writes", "--accept-loss").ExpectExitCode(0)
	})
}

func TestEmptiedPeerIsSafeAfterItsRevocationDuringARecovery(t *testing.T) {
	t.Parallel()
	evacuateEmptiedRevokedPeer(t, func(cluster *testcluster.Cluster) {
		harness.ExpectOutputText(t, cluster.RunCommand("recover-group", "0", "--accept-lost-writes").ExpectExitCode(4).Stderr, "--accept-loss")
	})
}

// A peer has bytes without any label if it is killed after its last wipe, while the space of earlier wipes is still set aside.
func evacuateEmptiedRevokedPeer(t *testing.T, recoverGroup func(*testcluster.Cluster)) {
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 13, GroupCount: 1, PausesRotation: true})
	harness.StoreGeneratedDocuments(cluster, 1)
	holder, witnesses := cluster.GetHolder("papers/0"), cluster.GetWitnesses(0)
	objectsPath := harness.ListPeerCopies(t, holder)[0].Path
	objects, labels := testassert.RequireValue(os.ReadFile(objectsPath)), testassert.RequireValue(os.ReadFile(harness.GetLabelsPath(holder)))
	cluster.RunCommand("rm", "papers/0").ExpectExitCode(0)
	cluster.WaitForSingleCopies(0)
	harness.KillAndRevokePeers(cluster, holder)
	testassert.RequireNoError(t, os.WriteFile(harness.GetLabelsPath(holder), createFreeSlots(labels), 0o600))
	testassert.RequireNoError(t, os.WriteFile(objectsPath, objects, 0o600))
	harness.DestroyPeers(cluster, witnesses...)
	recoverGroup(cluster)
	cluster.StartPeer(holder)
	harness.RunOnPeerDirectory(cluster, holder, "danger", "--wait", "--timeout", "60s").ExpectExitCode(0)
}

// findReleaseOfRecordedBytes replaces one label of a revoked peer by a free slot, as a lost write would, and evacuates that peer.
func findReleaseOfRecordedBytes(t *testing.T, documentCount int) error {
	const labelSize = 128
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 7, GroupCount: 1, WitnessCount: 3, PausesRotation: true})
	revoked, _ := harness.FindLargestHolder(cluster, harness.StoreGeneratedDocuments(cluster, documentCount))
	harness.KillAndRevokePeers(cluster, revoked)
	labels := testassert.RequireValue(os.ReadFile(harness.GetLabelsPath(revoked)))
	copy(labels[:labelSize], labels[len(labels)-labelSize:])
	testassert.RequireNoError(t, os.WriteFile(harness.GetLabelsPath(revoked), labels, 0o600))
	cluster.StartPeer(revoked)
	cluster.RunCommand("salvage", revoked.ID.String()).ExpectExitCode(1)
	output := harness.RunOnPeerDirectory(cluster, revoked, "danger", "--wait", "--timeout", "45s")
	if output.ExitCode == 0 {
		return errors.New("the peer has released the bytes of a copy that a record names")
	}
	harness.ExpectOutputText(t, output.ExpectExitCode(4).Stderr, "without a label")
	return nil
}

func TestRevokedPeerWithOnlyFreeSlotsKeepsTheBytesOfARecordedCopy(t *testing.T) {
	t.Parallel()
	testassert.RequireNoError(t, findReleaseOfRecordedBytes(t, 1))
}

func TestRevokedPeerKeepsTheBytesOfAStaleLabelPage(t *testing.T) {
	t.Parallel()
	testassert.RequireNoError(t, findReleaseOfRecordedBytes(t, 10))
}

// createFreeSlots returns labels, which must have one page and end in a free slot, as they were before their copies were stored.
func createFreeSlots(labels []byte) []byte {
	const labelSize = 128
	return bytes.Repeat(labels[len(labels)-labelSize:], len(labels)/labelSize)
}

func TestRecoveryWithoutALedgerWaitsForAStaleLabelPageAfterACleanStop(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 8, GroupCount: 1, PausesRotation: true})
	documents := harness.StoreGeneratedDocuments(cluster, 1)
	holder := cluster.GetHolder("papers/0")
	harness.KillAndRevokePeers(cluster, cluster.GetWitnesses(0)...)
	cluster.StopPeer(holder)
	labels := testassert.RequireValue(os.ReadFile(harness.GetLabelsPath(holder)))
	testdisk.ReplaceContents(t, harness.GetLabelsPath(holder), createFreeSlots(labels))
	cluster.StartPeer(holder)
	cluster.RestartPeer(holder)
	arguments := []string{"recover-group", "0", "--accept-lost-writes", "--accept-loss"}
	harness.ExpectOutputText(t, cluster.RunCommand(arguments...).ExpectExitCode(4).Stderr, holder.ID.String(), "--clear-damage")
	testdisk.ReplaceContents(t, harness.GetLabelsPath(holder), labels)
	cluster.RestartPeer(holder)
	cluster.RunCommand(arguments...).ExpectExitCode(0)
	cluster.ExpectDocuments(documents)
}

func TestKnownIssueRecoveryWithoutALedgerReleasesTheBytesOfAStaleLabelPage(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 8, GroupCount: 1, PausesRotation: true})
	harness.StoreGeneratedDocuments(cluster, 1)
	holder := cluster.GetHolder("papers/0")
	harness.KillAndRevokePeers(cluster, cluster.GetWitnesses(0)...)
	holder.Kill()
	labels := testassert.RequireValue(os.ReadFile(harness.GetLabelsPath(holder)))
	testassert.RequireNoError(t, os.WriteFile(harness.GetLabelsPath(holder), createFreeSlots(labels), 0o600))
	cluster.StartPeer(holder)
	cluster.RunCommand("recover-group", "0", "--accept-lost-writes", "--accept-loss")
	var violation error
	if harness.RunOnPeerDirectory(cluster, holder, "danger", "--wait", "--timeout", "90s").ExitCode == 0 {
		violation = errors.New("the peer has released the bytes of the only copy")
	}
	testassert.ExpectKnownIssue(t, violation)
}

// Only the recovered group can end the retention of this peer, so the recovery must not wait for that.
func TestRecoveryWithoutALedgerAcceptsAHolderWithoutAChecksum(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 8, GroupCount: 1, PausesRotation: true})
	documents := harness.StoreGeneratedDocuments(cluster, 1)
	holder := cluster.GetHolder("papers/0")
	objectsPath := harness.ListPeerCopies(t, holder)[0].Path
	harness.KillAndRevokePeers(cluster, cluster.GetWitnesses(0)...)
	holder.Kill()
	// A power failure during a transfer leaves bytes without a label, and no valid checksum.
	objects := testassert.RequireValue(os.ReadFile(objectsPath))
	testassert.RequireNoError(t, os.WriteFile(objectsPath, append(objects, bytes.Repeat([]byte{1}, 1<<16)...), 0o600))
	testassert.RequireNoError(t, os.Remove(filepath.Join(filepath.Dir(objectsPath), "checksum")))
	cluster.StartPeer(holder)
	cluster.RunCommand("recover-group", "0", "--accept-lost-writes", "--accept-loss").ExpectExitCode(0)
	cluster.ExpectDocuments(documents)
}
