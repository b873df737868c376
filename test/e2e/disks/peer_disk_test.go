package disks

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"custody/client"
	"custody/internal/protocol"
	"custody/internal/storage/blobstore"
	"custody/internal/storage/logstore"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestPeerStopsWhenItsDirectoryVanishes(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 9})
	documents := testcluster.GenerateDocuments("b", 60, 100)
	cluster.PutDocuments(documents)
	for index, isReplaced := range []bool{false, true} {
		peer := cluster.GetPeers()[index]
		path, movedPath := peer.DataDirectory, peer.DataDirectory+"-moved"
		testassert.RequireNoError(t, os.Rename(path, movedPath))
		if isReplaced {
			testassert.RequireNoError(t, os.Mkdir(path, 0o700))
		}
		ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
		defer cancel()
		harness.ExpectOutputText(t, fmt.Sprint(peer.Wait(ctx)), "exit status 1", "removed or replaced")
		if entries, err := os.ReadDir(path); len(entries) > 0 || (err == nil) != isReplaced {
			t.Errorf("the stopped peer left %v at its former path (error %v)", entries, err)
		}
		peer.DataDirectory = movedPath
		cluster.StartPeer(peer)
	}
	cluster.ExpectDocuments(documents)
	cluster.WaitForSingleCopies(len(documents))
}

func TestPeerWithACorruptWitnessLogIsReplaced(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	documents := testcluster.GenerateDocuments("b", 40, 100)
	cluster.PutDocuments(documents)
	peer := cluster.GetLeader(0)
	peer.Kill()
	harness.OverwriteFileBytes(t, filepath.Join(peer.DataDirectory, "witness", "witness.log"), 0)
	cluster.StartPeer(peer)
	// A peer writes its log in the background, so the line can follow its report that it is ready.
	cluster.WaitUntil("the log reports the damage", func(context.Context) error {
		if log := string(testassert.RequireValue(os.ReadFile(peer.LogPath))); !strings.Contains(log, "the witness log is damaged") {
			return fmt.Errorf("the log is %q", log)
		}
		return nil
	})
	cluster.WaitForFullStrength()
	cluster.ExpectDocuments(documents)
}

func TestPeerKeepsAnIntactWitnessLogThatItCannotInterpret(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5})
	peer := cluster.GetLeader(0)
	peer.Kill()
	witnessPath := filepath.Join(peer.DataDirectory, "witness")
	log, records, err := logstore.Open(witnessPath)
	testassert.RequireNoError(t, err)
	testassert.RequireNoError(t, errors.Join(log.Append([]byte("a record of another release")), log.Close()))

	output := cluster.RunCommand("peer", "--data-dir", peer.DataDirectory).ExpectExitCode(1)
	harness.ExpectOutputText(t, output.Stderr, "start the release that wrote the log")
	log, remaining, err := logstore.Open(witnessPath)
	testassert.RequireNoError(t, err)
	defer log.Close()
	if len(remaining) != len(records)+1 {
		t.Errorf("the log has %d records, expected %d", len(remaining), len(records)+1)
	}
}

func TestDangerMovesIntactCopiesAndListsTheRest(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 6, PausesRotation: true})
	peer := cluster.JoinPeer()
	_, held := harness.FillPeer(t, cluster, peer, 20, 9000)
	copies := harness.ListPeerCopies(t, peer)
	harness.OverwriteFileBytes(t, copies[3].Path, copies[3].Offset+100)
	testassert.RequireNoError(t, os.Truncate(copies[18].Path, copies[18].Offset))
	expected := map[protocol.ObjectID]string{
		copies[3].Label.Object: "corrupt", copies[18].Label.Object: "missing", copies[19].Label.Object: "missing",
	}

	output := cluster.RunCommand("danger", "--data-dir", peer.DataDirectory, "--wait", "--json").ExpectExitCode(1)
	actual := map[protocol.ObjectID]string{}
	for _, damaged := range testcluster.ParseJSON[harness.VolunteerReport](output).Damaged {
		actual[damaged.ObjectID] = damaged.Damage
	}
	if !maps.Equal(actual, expected) {
		t.Errorf("danger listed %v, expected %v", actual, expected)
	}
	for name, contents := range held {
		record := cluster.StatDocument(name)
		received, err := testcluster.ReadDocument(t.Context(), cluster.Client, name, client.GetOptions{})
		if damage, isDamaged := expected[record.ObjectID]; isDamaged != (record.Holder == peer.ID) {
			t.Errorf("%s has damage %q and holder %s", name, damage, record.Holder)
		} else if isDamaged && protocol.GetCode(err).String() != damage || !isDamaged && !slices.Equal(received, contents) {
			t.Errorf("%s with damage %q read as %d bytes and error %v", name, damage, len(received), err)
		}
	}
	if output := cluster.RunCommand("inspect", "--data-dir", peer.DataDirectory, "--json").ExpectExitCode(0); output.Stdout != "" {
		t.Errorf("inspect lists readable copies:\n%s", output.Stdout)
	}
}

func TestFullPeerStaysWithinItsQuota(t *testing.T) {
	t.Parallel()
	const quota, size = 3 << 19, 50_000
	// With few groups, the evacuations can make the peer a witness of each, so that it receives nothing.
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 6, GroupCount: 16, PausesRotation: true})
	peer := cluster.JoinPeer("--max-storage", strconv.Itoa(quota))
	documents, held := harness.FillPeer(t, cluster, peer, 15, size)
	for _, name := range held.ListNames()[:3] {
		cluster.RunCommand("rm", name).ExpectExitCode(0)
		delete(documents, name)
	}
	more := testcluster.GenerateDocuments("b/more", 300, size)
	cluster.PutDocuments(more)
	maps.Copy(documents, more)

	measureUsage := func() int {
		usage, err := exec.Command("du", "-s", "-B1", filepath.Join(peer.DataDirectory, "copies")).Output()
		testassert.RequireNoError(t, err)
		var usedBytes int
		// du also counts the block of the directory itself.
		if _, err := fmt.Sscan(string(usage), &usedBytes); err != nil || usedBytes > quota+4096 {
			t.Fatalf("the copies occupy %q, expected at most %d bytes", usage, quota)
		}
		return usedBytes
	}
	// Stores and rotation fill two thirds of the quota, and evacuations the rest.
	cluster.ResumeRotation()
	evacuationCount := 0
	cluster.WaitUntil("the quota has no space for two more documents", func(context.Context) error {
		directory := cluster.GetPeers()[evacuationCount%6].DataDirectory
		evacuationCount++
		cluster.RunCommand("danger", "--wait", "--data-dir", directory).ExpectExitCode(0)
		defer func() { cluster.RunCommand("danger", "--clear", "--data-dir", directory).ExpectExitCode(0) }()
		if usedBytes := measureUsage(); usedBytes+2*size <= quota {
			return fmt.Errorf("the copies occupy %d of %d bytes", usedBytes, quota)
		}
		return nil
	})
	for range 3 {
		cluster.WaitForHandoffs(1, documents.ListNames()...)
		measureUsage()
	}
	cluster.ExpectDocuments(documents)
	cluster.WaitForSingleCopies(len(documents))
}

func TestPeerOnAFullFileSystemRestartsServesAndEvacuates(t *testing.T) {
	t.Parallel()
	mountPoint := t.TempDir()
	size := fmt.Sprintf("size=%d", blobstore.DefaultReserveBytes+32<<20)
	if output, err := exec.Command("mount", "-t", "tmpfs", "-o", size, "tmpfs", mountPoint).CombinedOutput(); err != nil {
		testassert.SkipOutsideCI(t, "mounting a tmpfs needs root: %v: %s", err, output)
	}
	t.Cleanup(func() { testassert.RequireNoError(t, exec.Command("umount", mountPoint).Run()) })
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true, ConfigurePeers: func(peers []*testcluster.Peer) {
		path := filepath.Join(mountPoint, "peer")
		testassert.RequireNoError(t, os.CopyFS(path, os.DirFS(peers[0].DataDirectory)))
		peers[0].DataDirectory = path
	}})
	peer := cluster.GetPeers()[0]
	documents, _ := harness.FillPeer(t, cluster, peer, 10, 9000)
	filler, err := os.Create(filepath.Join(mountPoint, "filler"))
	testassert.RequireNoError(t, err)
	defer filler.Close()
	for block := make([]byte, 1<<20); err == nil; {
		_, err = filler.Write(block)
	}

	cluster.RestartPeer(peer)
	more := testcluster.GenerateDocuments("b/more", 100, 9000)
	cluster.PutDocuments(more)
	maps.Copy(documents, more)
	cluster.ExpectDocuments(documents)
	if count := len(harness.ListPeerCopies(t, peer)); count > 10 {
		t.Errorf("the full peer holds %d copies, expected it to refuse more than its 10", count)
	}
	cluster.RunCommand("danger", "--data-dir", peer.DataDirectory, "--wait").ExpectExitCode(0)
	peer.Kill()
	cluster.ExpectDocuments(documents)
}

func TestDangerListsCopiesThatAnEmptiedDiskLost(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 6, PausesRotation: true})
	peer := cluster.JoinPeer()
	_, held := harness.FillPeer(t, cluster, peer, 3, 100)
	cluster.EmptyDisk(peer)
	cluster.StartPeer(peer)
	// The disk has no trace of the copies, so the peer learns of them only from a witness or a reader.
	for name := range held {
		cluster.WaitUntil("the read of "+name+" is refused as missing", func(ctx context.Context) error {
			if _, err := testcluster.ReadDocument(ctx, cluster.Client, name, client.GetOptions{}); protocol.GetCode(err) != protocol.CodeMissing {
				return fmt.Errorf("its error is %w", err)
			}
			return nil
		})
	}
	output := cluster.RunCommand("danger", "--data-dir", peer.DataDirectory, "--wait").ExpectExitCode(1)
	for name := range held {
		harness.ExpectOutputText(t, output.Stdout, cluster.StatDocument(name).ObjectID.String()+"  missing")
	}
}
