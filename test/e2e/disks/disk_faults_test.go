package disks

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"custody/client"
	"custody/internal/core/recovery"
	"custody/internal/storage/blobstore"
	"custody/test/breakpoint"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
	"custody/test/testdisk"
)

func getWitnessLogPath(peer *testcluster.Peer) string {
	return filepath.Join(peer.DataDirectory, "witness", "witness.log")
}

// getWitnessLogEnd returns the offset after the last byte of a peer's witness log that is not zero.
func getWitnessLogEnd(peer *testcluster.Peer) int64 {
	return int64(len(bytes.TrimRight(testassert.RequireValue(os.ReadFile(getWitnessLogPath(peer))), "\x00")))
}

// startWithFirstPeerOn starts a cluster whose first peer has its data directory on disk.
func startWithFirstPeerOn(t *testing.T, disk *testdisk.Disk) (*testcluster.Cluster, *testcluster.Peer) {
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true, ConfigurePeers: func(peers []*testcluster.Peer) {
		path := filepath.Join(disk.Path, "peer")
		testassert.RequireNoError(t, os.CopyFS(path, os.DirFS(peers[0].DataDirectory)))
		peers[0].DataDirectory = path
	}})
	return cluster, cluster.GetPeers()[0]
}

func TestPeerWhoseDiskDamagedACopyAcceptsNothingUntilCleared(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 6, GroupCount: 1, PausesRotation: true})
	peer := cluster.JoinPeer()
	_, held := harness.FillPeer(t, cluster, peer, 5, 1000)
	damaged := harness.ListPeerCopies(t, peer)[0]
	harness.FlipFileBit(t, damaged.Path, damaged.Offset+50)
	readHeld := func() {
		for name := range held {
			_, _ = testcluster.ReadDocument(t.Context(), cluster.Client, name, client.GetOptions{}) // One of them finds the damage.
		}
	}
	checkCopyCount := func(context.Context) error {
		if count := len(harness.ListPeerCopies(t, peer)); count != 1 {
			return fmt.Errorf("the peer has %d copies, expected only the damaged one", count)
		}
		return nil
	}
	readHeld()
	cluster.WaitUntil("the intact copies have left", checkCopyCount)

	cluster.RestartPeer(peer)
	for index := range 20 {
		cluster.PutDocuments(testcluster.GenerateDocuments(fmt.Sprintf("later/%d", index), 1, 100))
	}
	testassert.RequireNoError(t, checkCopyCount(t.Context()))
	harness.ExpectOutputText(t, harness.RunOnPeerDirectory(cluster, peer, "doctor").ExpectExitCode(1).Stdout, "--clear-damage")

	harness.RunOnPeerDirectory(cluster, peer, "doctor", "--clear-damage").ExpectExitCode(0)
	cluster.RestartPeer(peer)
	readHeld()
	cluster.ResumeRotation()
	cluster.WaitUntil("the peer accepts a copy", func(ctx context.Context) error {
		if checkCopyCount(ctx) == nil {
			return errors.New("it has only the damaged one")
		}
		return nil
	})
}

func TestCopiesWithAFlippedLabelBitAreServedAndEvacuated(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 6, GroupCount: 1, PausesRotation: true})
	peer := cluster.JoinPeer()
	fieldOffsets := []int64{0, 32, 76, 100} // Object ID, size, arrival time and key.
	documents, _ := harness.FillPeer(t, cluster, peer, len(fieldOffsets), 1000)
	peer.Kill()
	for index, offset := range fieldOffsets {
		harness.FlipFileBit(t, harness.GetLabelsPath(peer), 128*int64(index)+offset)
	}
	cluster.StartPeer(peer)
	cluster.ExpectDocuments(documents)
	harness.RunOnPeerDirectory(cluster, peer, "danger", "--wait").ExpectExitCode(0)
	peer.Kill()
	cluster.ExpectDocuments(documents)
}

func TestDamageStaysUntilTheVolunteerDiscardsIt(t *testing.T) {
	t.Parallel()
	for _, isRunning := range []bool{false, true} {
		t.Run(fmt.Sprintf("running=%t", isRunning), func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{PeerCount: 6, GroupCount: 1, PausesRotation: true})
			peer := cluster.JoinPeer()
			harness.FillPeer(t, cluster, peer, 3, 1000)
			peer.Kill()
			corrupt := harness.ListPeerCopies(t, peer)[1]
			harness.FlipFileBit(t, corrupt.Path, corrupt.Offset+50)
			harness.OverwriteFileBytes(t, harness.GetLabelsPath(peer), 0)
			damagedSlot := testassert.RequireValue(os.ReadFile(harness.GetLabelsPath(peer)))[:128]
			expectedLines := []string{corrupt.Label.Object.String() + "  corrupt", "1 damaged label"}

			cluster.StartPeer(peer)
			harness.ExpectOutputText(t, harness.RunOnPeerDirectory(cluster, peer, "danger", "--wait").ExpectExitCode(1).Stdout, expectedLines...)
			if !bytes.HasPrefix(testassert.RequireValue(os.ReadFile(harness.GetLabelsPath(peer))), damagedSlot) {
				t.Error("the peer erased the damaged label")
			}
			if !isRunning {
				peer.Kill()
			}
			output := harness.RunOnPeerDirectory(cluster, peer, "danger", "--discard-damaged").ExpectExitCode(0)
			harness.ExpectOutputText(t, output.Stdout, append(expectedLines, "SAFE")...)
			for _, path := range []string{harness.GetLabelsPath(peer), corrupt.Path} {
				if size := testassert.RequireValue(os.Stat(path)).Size(); size > 0 {
					t.Errorf("%s has %d bytes, expected 0", path, size)
				}
			}
			harness.ExpectOutputText(t, harness.RunOnPeerDirectory(cluster, peer, "doctor").Stdout, "--clear-damage")
			harness.RunOnPeerDirectory(cluster, peer, "doctor", "--clear-damage").ExpectExitCode(0)
			if checks := harness.RunOnPeerDirectory(cluster, peer, "doctor").Stdout; strings.Contains(checks, "--clear-damage") {
				t.Errorf("doctor still reports the damage:\n%s", checks)
			}
		})
	}
}

func TestStoppedPeerWithADamagedLabelIsNotSafe(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 6, GroupCount: 1, PausesRotation: true})
	harness.StoreGeneratedDocuments(cluster, 1)
	holder := cluster.GetHolder("papers/0")
	holder.Kill()
	harness.FlipFileBit(t, harness.GetLabelsPath(holder), 76)
	harness.ExpectOutputText(t, harness.RunOnPeerDirectory(cluster, holder, "danger", "--wait").ExpectExitCode(4).Stderr, "1 document", "NOT RUNNING")
	harness.OverwriteFileBytes(t, harness.GetLabelsPath(holder), 0)
	harness.ExpectOutputText(t, harness.RunOnPeerDirectory(cluster, holder, "danger", "--wait").ExpectExitCode(1).Stdout, "1 damaged label")
}

// waitForObstacle fails the test if "danger --wait" ends before its timeout meanwhile.
func waitForObstacle(cluster *testcluster.Cluster, peer *testcluster.Peer, expected string) {
	cluster.WaitUntil("danger names the obstacle "+expected, func(context.Context) error {
		output := harness.RunOnPeerDirectory(cluster, peer, "danger", "--wait", "--timeout", "1s", "--json").ExpectExitCode(4)
		if actual := testcluster.ParseJSON[harness.VolunteerReport](output).Obstacle; actual != expected {
			return fmt.Errorf("it names %q", actual)
		}
		return nil
	})
}

func TestDangerWaitsOutReadErrors(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true, UsesBreakpoints: true})
	documents := harness.StoreGeneratedDocuments(cluster, 1)
	holder := cluster.GetHolder("papers/0")
	testassert.RequireNoError(t, cluster.Breakpoints.Arm(breakpoint.HolderReadsCopy))
	waitForObstacle(cluster, holder, "read_error")
	testassert.RequireNoError(t, cluster.Breakpoints.Disarm(breakpoint.HolderReadsCopy))
	harness.RunOnPeerDirectory(cluster, holder, "danger", "--wait").ExpectExitCode(0)
	if checks := harness.RunOnPeerDirectory(cluster, holder, "doctor").Stdout; strings.Contains(checks, "--clear-damage") {
		t.Errorf("doctor reports damage although every copy was intact:\n%s", checks)
	}
	holder.Kill()
	cluster.ExpectDocuments(documents)
}

func TestDangerDoesNotTakeAPeerWithoutItsSocketForStopped(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1, PausesRotation: true})
	peer := cluster.JoinPeer()
	cluster.PausePeer(peer)
	testassert.RequireNoError(t, os.Remove(filepath.Join(peer.DataDirectory, "control.sock")))
	waitForObstacle(cluster, peer, "peer_unresponsive")
	cluster.ResumePeer(peer)
	harness.ExpectOutputText(t, harness.RunOnPeerDirectory(cluster, peer, "danger", "--wait", "--json").ExpectExitCode(0).Stdout, `"running":true`)
}

// cutPowerAndDamage kills every peer, passes each witness of group 0 to damageLog, and starts every peer again.
func cutPowerAndDamage(cluster *testcluster.Cluster, damageLog func(witness *testcluster.Peer)) {
	witnesses := cluster.GetWitnesses(0)
	var kills sync.WaitGroup
	for _, peer := range cluster.GetPeers() {
		kills.Go(peer.Kill)
	}
	kills.Wait()
	for _, witness := range witnesses {
		damageLog(witness)
	}
	for _, peer := range cluster.GetPeers() {
		cluster.StartPeer(peer)
	}
}

func TestPowerFailureThatDestroysTheSectorOfTheNextAppendLosesNothing(t *testing.T) {
	t.Parallel()
	const physicalSectorSize = 4096
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 8, WitnessCount: 5, GroupCount: 1, PausesRotation: true})
	documents := harness.StoreGeneratedDocuments(cluster, 1)
	harness.RunOnPeerDirectory(cluster, cluster.GetHolder("papers/0"), "danger", "--wait").ExpectExitCode(0)
	cutPowerAndDamage(cluster, func(witness *testcluster.Peer) {
		testassert.RequireNoError(t, os.Truncate(getWitnessLogPath(witness), getWitnessLogEnd(witness)/physicalSectorSize*physicalSectorSize))
	})
	cluster.WaitForGroup(0)
	cluster.ExpectDocuments(documents)
}

func TestFlippedBitInEachWitnessLogLeavesSurvivors(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 9, WitnessCount: 5, GroupCount: 1, PausesRotation: true})
	documents := harness.StoreGeneratedDocuments(cluster, 5)
	cluster.PutDocuments(testcluster.GenerateDocuments("later", 1, 100))
	object := cluster.StatDocument("later/0").ObjectID
	findEntry := func(witness *testcluster.Peer) int {
		return bytes.LastIndex(testassert.RequireValue(os.ReadFile(getWitnessLogPath(witness))), object[:])
	}
	cluster.WaitUntil("every witness has logged the last store", func(context.Context) error {
		if slices.ContainsFunc(cluster.GetWitnesses(0), func(witness *testcluster.Peer) bool { return findEntry(witness) < 0 }) {
			return errors.New("a log lacks its object ID")
		}
		return nil
	})
	cutPowerAndDamage(cluster, func(witness *testcluster.Peer) {
		harness.FlipFileBit(t, getWitnessLogPath(witness), int64(findEntry(witness)))
	})
	if report := harness.RunReportCommand[recovery.Report](t, cluster, 0, "recover-group", "0", "--accept-lost-writes"); len(report.Survivors) != 5 {
		t.Errorf("the recovery had the survivors %v, expected 5", report.Survivors)
	}
	cluster.ExpectDocuments(documents)
}

func TestWitnessOnAFullFileSystemGivesUpItsLog(t *testing.T) {
	t.Parallel()
	disk := testdisk.MountTmpfs(t, 8<<20)
	cluster, peer := startWithFirstPeerOn(t, disk)
	disk.FillSpace()
	cluster.WaitUntil("a write of the witness log fails", func(context.Context) error {
		harness.StoreGeneratedDocuments(cluster, 200)
		if !bytes.Contains(testassert.RequireValue(os.ReadFile(peer.LogPath)), []byte("witness log write failed")) {
			return errors.New("the peer has logged no failure")
		}
		return nil
	})
	harness.RunOnPeerDirectory(cluster, peer, "danger", "--wait", "--timeout", "80s").ExpectExitCode(0)
	_, err := os.Stat(getWitnessLogPath(peer))
	testassert.RequireErrorIs(t, err, os.ErrNotExist)
}

func TestPeerOnAFullBtrfsWipesStartsServesAndEvacuates(t *testing.T) {
	t.Parallel()
	disk := testdisk.MountBtrfs(t, 2*blobstore.DefaultReserveBytes)
	cluster, peer := startWithFirstPeerOn(t, disk)
	documents, held := harness.FillPeer(t, cluster, peer, 10, 9000)
	disk.FillSpace()
	cluster.RunCommand("rm", held.ListNames()[0]).ExpectExitCode(0)
	delete(documents, held.ListNames()[0])
	cluster.WaitForSingleCopies(len(documents))

	peer.Kill()
	disk.FillSpace()
	cluster.StartPeer(peer)
	cluster.ExpectDocuments(documents)
	disk.FillSpace()
	harness.RunOnPeerDirectory(cluster, peer, "danger", "--wait").ExpectExitCode(0)
	peer.Kill()
	harness.ExpectOutputText(t, harness.RunOnPeerDirectory(cluster, peer, "doctor", "--json").Stdout, `"state":"danger"`)
	cluster.ExpectDocuments(documents)
}

func TestDangerEndsAfterARecoveryFindsALabelWithoutBytes(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 12, GroupCount: 1, PausesRotation: true})
	harness.StoreGeneratedDocuments(cluster, 1)
	holder := cluster.GetHolder("papers/0")
	lost := harness.ListPeerCopies(t, holder)[0]
	testassert.RequireNoError(t, os.Truncate(lost.Path, 0))
	harness.DestroyPeers(cluster, cluster.GetWitnesses(0)...)
	cluster.RunCommand("recover-group", "0", "--accept-lost-writes", "--accept-loss").ExpectExitCode(0)
	harness.ExpectOutputText(t, harness.RunOnPeerDirectory(cluster, holder, "danger", "--wait").ExpectExitCode(1).Stdout, lost.Label.Object.String())
	harness.RunOnPeerDirectory(cluster, holder, "danger", "--discard-damaged").ExpectExitCode(0)
}

func TestRecoveryWaitsForAPeerWithADamagedLabel(t *testing.T) {
	t.Parallel()
	cluster, documents := harness.StartRecoveryCluster(t)
	stale, current, _ := harness.LoseGroupAfterOverwrite(cluster, documents)
	labels := testassert.RequireValue(os.ReadFile(harness.GetLabelsPath(current)))
	testassert.RequireNoError(t, os.WriteFile(harness.GetLabelsPath(current), bytes.Repeat([]byte{0xff}, len(labels)), 0o600))
	cluster.StartPeer(stale)
	cluster.StartPeer(current)
	harness.ExpectOutputText(t, cluster.RunCommand("recover-group", "0", "--accept-lost-writes").ExpectExitCode(4).Stderr, current.ID.String(), "damaged labels")
	cluster.RunCommand("get", "papers/0", "-", "--timeout", "2s").ExpectExitCode(4)

	current.Kill()
	testassert.RequireNoError(t, os.WriteFile(harness.GetLabelsPath(current), labels, 0o600))
	cluster.StartPeer(current)
	cluster.RunCommand("recover-group", "0", "--accept-lost-writes", "--accept-loss").ExpectExitCode(0)
	cluster.ExpectDocuments(documents)
}

func TestClearDamageReplacesADamagedStateFileByDanger(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 7, GroupCount: 1, PausesRotation: true})
	peer := cluster.GetWitnesses(0)[0]
	peer.Kill()
	for _, isRunning := range []bool{false, true} {
		testassert.RequireNoError(t, os.WriteFile(filepath.Join(peer.DataDirectory, "state"), []byte("damaged"), 0o600))
		if isRunning {
			cluster.StartPeer(peer)
		}
		harness.ExpectOutputText(t, harness.RunOnPeerDirectory(cluster, peer, "doctor", "--clear-damage").ExpectExitCode(0).Stderr, "danger --clear")
		harness.ExpectOutputText(t, harness.RunOnPeerDirectory(cluster, peer, "doctor", "--json").Stdout, `"state":"danger"`)
	}
}
