package clients

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestGetWritesOnlyTheDocumentToADescriptor(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartSmallCluster(t, false), t.TempDir()
	cluster.PutDocuments(testcluster.Documents{"b/a": []byte("document")})
	if output := cluster.RunCommand("get", "b/a", "/dev/stdout", "--json").ExpectExitCode(0); output.Stdout != "document" {
		t.Errorf("the pipe got %q, expected only the document", output.Stdout)
	}
	file := testassert.RequireValue(os.Create(filepath.Join(directory, "log")))
	defer file.Close()
	testassert.RequireValue(file.WriteString("before "))
	command := cluster.NewCommand("get", "b/a", "/dev/fd/3")
	command.ExtraFiles = []*os.File{file}
	command.WaitForOutput().ExpectExitCode(0)
	testassert.RequireValue(file.WriteString(" after"))
	harness.ExpectFileTree(t, directory, testcluster.Documents{"log": []byte("before document after")})
	cluster.RunCommand("get", "b/a", "/dev/fd/4").ExpectExitCode(1) // The process may use that descriptor itself.
}

func TestGetThatReplacedItsFileSucceeds(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartSmallCluster(t, false), t.TempDir()
	cluster.PutDocuments(testcluster.Documents{"b/a": []byte("document")})
	command := cluster.NewCommand("get", "b/a", filepath.Join(directory, "a"), "--json")
	command.Path, command.Args = "/bin/sh", append([]string{"sh", "-c", `exec "$0" "$@" >/dev/full`}, command.Args...)
	harness.ExpectOutputText(t, command.WaitForOutput().ExpectExitCode(0).Stderr, "report")
	harness.ExpectFileTree(t, directory, testcluster.Documents{"a": []byte("document")})
}

func TestGetLeavesNoFileAfterAHangup(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartSmallCluster(t, true), t.TempDir()
	cluster.PutDocuments(testcluster.GenerateDocuments("b", 1, 32<<20))
	cluster.LimitUplink(cluster.GetHolder("b/0"), 1e6)
	command := cluster.NewCommand("get", "b/0", filepath.Join(directory, "scan"))
	command.Path, command.Args = "/usr/bin/env", append([]string{"env", "--default-signal=HUP"}, command.Args...)
	startSlowCommand(t, command, filepath.Join(directory, "*"))
	for range 2 { // The shell and the terminal each send one.
		_ = command.Process.Signal(syscall.SIGHUP)
	}
	command.WaitForOutput()
	harness.ExpectFileTree(t, directory, testcluster.Documents{})
}

func TestFIFOWithoutACounterpartTimesOut(t *testing.T) {
	t.Parallel()
	cluster, path := harness.StartSmallCluster(t, false), filepath.Join(t.TempDir(), "fifo")
	cluster.PutDocuments(testcluster.Documents{"b/a": []byte("document")})
	testassert.RequireNoError(t, syscall.Mkfifo(path, 0o600))
	for _, verb := range []string{"get", "put"} {
		harness.ExpectOutputText(t, cluster.RunCommand(verb, "b/a", path, "--timeout", "5s").ExpectExitCode(4).Stderr, "other end")
	}
}

func TestGetWritesNoErrorIntoTheStreamOfTheDocument(t *testing.T) {
	t.Parallel()
	for _, path := range []string{"-", "/dev/stdout"} {
		output := testcluster.NewCommand(t, "get", "b/a", path, "--json", "--profile", os.DevNull).WaitForOutput()
		if harness.ExpectOutputText(t, output.Stderr, `{"error":`); output.Stdout != "" || output.ExitCode == 0 {
			t.Errorf("get to %s exited with %d and wrote %q, expected a failure and no byte", path, output.ExitCode, output.Stdout)
		}
	}
}
