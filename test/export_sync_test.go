package test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"custody/internal/base/fsutil"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestExportNamesNoFileWhoseSharedSyncFailed(t *testing.T) {
	t.Parallel()
	const fileCount = 300
	strace, source, output := findTool(t, "strace"), t.TempDir(), t.TempDir()
	system, err := fsutil.OpenFileSystem(output)
	if errors.Is(err, errors.ErrUnsupported) {
		t.Skip(err)
	}
	testassert.RequireNoError(t, testassert.RequireValue(system, err).Close())
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true})
	writeFileTree(t, source, testcluster.GenerateDocuments("box", fileCount, 100))
	cluster.RunCommand("import", source, "scans").ExpectExitCode(0)

	command := cluster.NewCommand("export", "scans", output, "--json")
	command.Path, command.Args = strace, append([]string{
		strace, "-f", "--seccomp-bpf", "-o", filepath.Join(t.TempDir(), "trace"), "-e", "trace=syncfs", "-e", "inject=syncfs:error=EIO",
	}, command.Args...)
	summary := testcluster.ParseJSON[treeSummary](command.WaitForOutput().ExpectExitCode(1))
	entryCount := len(testassert.RequireValue(os.ReadDir(filepath.Join(output, "box"))))
	if expected := (treeSummary{CopiedCount: entryCount, FailedCount: fileCount - entryCount}); summary != expected {
		t.Errorf("summary is %+v, expected %+v", summary, expected)
	}

	output = t.TempDir()
	expectTreeSummary(t, cluster.RunCommand("export", "scans", output, "--json"), 0, treeSummary{CopiedCount: fileCount})
	expectVerification(t, cluster.RunCommand("verify", "scans", "--against", output, "--json"), 0, verificationSummary{CheckedCount: fileCount})
}
