package clients

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"custody/internal/base/fsutil"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestExportNamesNoFileWhoseSharedSyncFailed(t *testing.T) {
	t.Parallel()
	const fileCount = 1100
	strace, source, output := harness.FindTool(t, "strace"), t.TempDir(), t.TempDir()
	system, err := fsutil.OpenFileSystem(output)
	if errors.Is(err, errors.ErrUnsupported) {
		testassert.SkipOutsideCI(t, "the test needs TMPDIR on ext4, XFS or Btrfs, and Linux 5.17: %v", err)
	}
	testassert.RequireNoError(t, testassert.RequireValue(system, err).Close())
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true})
	harness.WriteFileTree(t, source, testcluster.GenerateDocuments("box", fileCount, 100))
	cluster.RunCommand("import", source, "scans").ExpectExitCode(0)

	// A real syncfs would wait for the writes of all other tests.
	for injection, expectedExitCode := range map[string]int{"error=EIO": 1, "retval=0": 0} {
		directory, tracePath := filepath.Join(output, injection), filepath.Join(t.TempDir(), "trace")
		command := cluster.NewCommand("export", "scans", directory, "--json")
		command.Path, command.Args = strace, append([]string{
			strace, "-f", "--seccomp-bpf", "-o", tracePath, "-e", "trace=syncfs", "-e", "inject=syncfs:" + injection,
		}, command.Args...)
		result := command.WaitForOutput()
		if !bytes.Contains(testassert.RequireValue(os.ReadFile(tracePath)), []byte("syncfs(")) {
			t.Log("the system has a backlog of writes, so each file had its own fsync")
			expectedExitCode = 0
		}
		entryCount := len(testassert.RequireValue(os.ReadDir(filepath.Join(directory, "box"))))
		harness.ExpectTreeSummary(t, result, expectedExitCode, harness.TreeSummary{CopiedCount: entryCount, FailedCount: fileCount - entryCount})
	}
}

func TestExportFailsIfTheSyncOfADirectoryFails(t *testing.T) {
	t.Parallel()
	strace, cluster := harness.FindTool(t, "strace"), harness.StartSmallCluster(t, false)
	cluster.PutDocuments(testcluster.Documents{"b/box/0001.tif": []byte("contents")})
	for _, failingPath := range []string{".", "output", "output/box"} {
		parent := testassert.RequireValue(filepath.EvalSymlinks(t.TempDir()))
		command := cluster.NewCommand("export", "b", filepath.Join(parent, "output"))
		command.Path, command.Args = strace, append([]string{
			strace, "-f", "-o", os.DevNull, "-P", filepath.Join(parent, failingPath), "-e", "trace=fsync", "-e", "inject=fsync:error=EIO",
		}, command.Args...)
		harness.ExpectOutputText(t, command.WaitForOutput().ExpectExitCode(1).Stderr, "input/output error")
	}
}

func TestExportKeepsTheFileOfAnUnreadableDocumentThatIsNamedLikeATemporaryFile(t *testing.T) {
	t.Parallel()
	cluster, destination := harness.StartSmallCluster(t, false), t.TempDir()
	const name = ".custody-ca978112ca1bbdcafac231b3.partial"
	files := testcluster.Documents{name: []byte("last copy")}
	cluster.PutDocuments(testcluster.Documents{"b/" + name: files[name]})
	harness.WriteFileTree(t, destination, files)
	cluster.PausePeers(cluster.GetHolder("b/" + name))
	cluster.RunCommand("export", "b", destination, "--timeout", "5s").ExpectExitCode(4)
	harness.ExpectFileTree(t, destination, files)
	cluster.PausePeers(cluster.GetWitnesses(0)[:2]...)
	cluster.RunCommand("export", "b", destination, "--timeout", "2s").ExpectExitCode(4)
	harness.ExpectFileTree(t, destination, files)
}
