package clients

import (
	"os"
	"path/filepath"
	"testing"

	"custody/internal/frontend/filetree"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
	"custody/test/testdisk"
)

// A CIFS or FAT mount whose files belong to another user refuses the same system calls.
func TestFilesAreWrittenWhereTimesAndModesCannotBeSet(t *testing.T) {
	t.Parallel()
	strace, cluster, directory := harness.FindTool(t, "strace"), harness.StartSmallCluster(t, false), t.TempDir()
	runRestricted := func(arguments ...string) testcluster.Output {
		const calls = "utimensat,fchmod,fchmodat"
		command := cluster.NewCommand(arguments...)
		command.Path, command.Args = strace, append([]string{strace, "-f", "-o", os.DevNull, "-e", "trace=" + calls, "-e", "inject=" + calls + ":error=EPERM"}, command.Args...)
		return command.WaitForOutput().ExpectExitCode(0)
	}
	metadata := map[string]string{"mtime": "123456789.5"}
	putWithAttributes(t, cluster, "b/old/letter", "letter", "", metadata)
	harness.ExpectOutputText(t, runRestricted("export", "b/old", directory).Stderr, "cannot hold some modification times")
	cluster.RunCommand("import", directory, "b/new").ExpectExitCode(0)
	expectAttributes(t, cluster, "b/new/letter", "", metadata)

	runRestricted("get", "b/old/letter", filepath.Join(directory, "copy"))
	testassert.RequireNoError(t, os.Remove(filepath.Join(directory, filetree.AttributeFileName)))
	harness.ExpectFileTree(t, directory, testcluster.Documents{"letter": []byte("letter"), "copy": []byte("letter")})
}

func TestExportStopsOnAFullDisk(t *testing.T) {
	t.Parallel()
	const documentCount = 2000
	cluster, disk := harness.StartSmallCluster(t, false), testdisk.MountTmpfs(t, 1<<20)
	cluster.PutDocuments(testcluster.GenerateDocuments("b", documentCount, 20<<10))
	output := cluster.RunCommand("export", "b", disk.Path, "--json").ExpectExitCode(1)
	harness.ExpectOutputText(t, output.Stderr, "a disk is full")
	if summary := testcluster.ParseJSON[harness.TreeSummary](output); summary.FailedCount > documentCount/10 {
		t.Errorf("%d of %d files failed, expected only those that were being written", summary.FailedCount, documentCount)
	}
	if leftovers := testassert.RequireValue(filepath.Glob(filepath.Join(disk.Path, "*.partial"))); len(leftovers) > 0 {
		t.Errorf("the temporary files %q remain", leftovers)
	}
}
