package clients

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"custody/client"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// limitUplinks makes a download of megabytes last for seconds. Zero removes the limits.
func limitUplinks(cluster *testcluster.Cluster, bytesPerSecond int64) {
	for _, peer := range cluster.GetPeers() {
		cluster.LimitUplink(peer, bytesPerSecond)
	}
}

// listDownloadArguments returns a get and an export, which both write videoName to directory.
func listDownloadArguments(directory string) [][]string {
	return [][]string{{"get", videoName, filepath.Join(directory, "video")}, {"export", "films", directory}}
}

// startStoppedDownload returns a command that has received SIGSTOP during its download, and its temporary file.
func startStoppedDownload(t *testing.T, cluster *testcluster.Cluster, directory string, arguments []string) (*testcluster.Command, string) {
	t.Helper()
	limitUplinks(cluster, 200_000)
	command := cluster.NewCommand(arguments...)
	path := filepath.Join(directory, startSlowCommand(t, command, filepath.Join(directory, "*")).Name())
	testassert.RequireNoError(t, command.Process.Signal(syscall.SIGSTOP))
	cluster.WaitForStoppedProcess(command.Process.Pid)
	limitUplinks(cluster, 0)
	return command, path
}

func killDownload(t *testing.T, cluster *testcluster.Cluster, directory string, arguments []string) {
	t.Helper()
	command, _ := startStoppedDownload(t, cluster, directory, arguments)
	testassert.RequireNoError(t, command.Process.Kill())
	command.WaitForOutput()
}

func TestExportKeepsTheOldPartialFileOfARunningDownload(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartSmallCluster(t, true), t.TempDir()
	contents := storeInParts(t, cluster.Client, chunkSize, chunkSize)
	cluster.PutDocuments(testcluster.Documents{"other/index": []byte("index")})
	command, path := startStoppedDownload(t, cluster, directory, listDownloadArguments(directory)[1])
	testassert.RequireNoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-48*time.Hour)))
	cluster.RunCommand("export", "other", directory).ExpectExitCode(0)
	testassert.RequireNoError(t, command.Process.Signal(syscall.SIGCONT))
	command.WaitForOutput().ExpectExitCode(0)
	harness.ExpectFileTree(t, directory, testcluster.Documents{"video": contents, "index": []byte("index")})
}

func TestDownloadPublishesNoFileThatHasReplacedItsPartialFile(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartSmallCluster(t, true), t.TempDir()
	storeInParts(t, cluster.Client, chunkSize, chunkSize)
	for _, arguments := range listDownloadArguments(directory) {
		command, path := startStoppedDownload(t, cluster, directory, arguments)
		other := testcluster.Documents{filepath.Base(path): []byte("the start of another download")}
		testassert.RequireNoError(t, os.Remove(path))
		harness.WriteFileTree(t, directory, other)
		testassert.RequireNoError(t, command.Process.Signal(syscall.SIGCONT))
		harness.ExpectOutputText(t, command.WaitForOutput().ExpectExitCode(1).Stderr, "removed during the download")
		harness.ExpectFileTree(t, directory, other)
		testassert.RequireNoError(t, os.Remove(path))
	}
}

func TestCompletedDownloadLeavesNoPlaintextOfAnInterruptedOne(t *testing.T) {
	t.Parallel()
	cluster := harness.StartSmallCluster(t, true)
	redacted := testcluster.Documents{"video": []byte("redacted")}
	for _, testCase := range []struct {
		commandIndex           int
		isChunked, isUnchanged bool
	}{{0, true, false}, {0, false, false}, {1, true, false}, {1, true, true}} {
		directory := t.TempDir()
		arguments := listDownloadArguments(directory)[testCase.commandIndex]
		if testCase.isChunked {
			storeInParts(t, cluster.Client, chunkSize, chunkSize)
		} else {
			cluster.PutDocuments(testcluster.Documents{videoName: harness.GenerateSeededBytes(1, 2*chunkSize)})
		}
		killDownload(t, cluster, directory, arguments)
		cluster.PutDocuments(testcluster.Documents{videoName: redacted["video"]})
		if testCase.isUnchanged {
			harness.WriteFileTree(t, directory, redacted)
		}
		cluster.RunCommand(arguments...).ExpectExitCode(0)
		harness.ExpectFileTree(t, directory, redacted)
	}
}

func TestImportSkipsThePlaintextOfAnInterruptedDownload(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartSmallCluster(t, true), t.TempDir()
	storeInParts(t, cluster.Client, chunkSize, chunkSize)
	getArguments, notes := listDownloadArguments(directory)[0], testcluster.Documents{"notes": []byte("notes")}
	killDownload(t, cluster, directory, getArguments)
	harness.WriteFileTree(t, directory, notes)
	for _, arguments := range [][]string{{"import", directory, "public"}, {"verify", "public", "--against", directory}} {
		harness.ExpectOutputText(t, cluster.RunCommand(arguments...).ExpectExitCode(0).Stderr, ".partial", "skipped")
	}
	harness.ExpectListedNames(t, cluster.Client, client.ListOptions{Prefix: "public/"}, "public/notes")

	cluster.RunCommand("rm", videoName).ExpectExitCode(0)
	cluster.RunCommand(getArguments...).ExpectExitCode(3)
	harness.ExpectFileTree(t, directory, notes)
}
