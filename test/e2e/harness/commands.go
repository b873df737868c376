package harness

import (
	"bufio"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"custody/internal/protocol"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// WriteInputFile returns the path of a temporary file with the given contents.
func WriteInputFile(t *testing.T, name, contents string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	testassert.RequireNoError(t, os.WriteFile(path, []byte(contents), 0o600))
	return path
}

// RunReportCommand runs a command with --json, expects an exit code, and decodes the one object that it prints.
func RunReportCommand[Report any](t *testing.T, cluster *testcluster.Cluster, exitCode int, arguments ...string) Report {
	t.Helper()
	return testcluster.ParseJSON[Report](cluster.RunCommand(append(arguments, "--json")...).ExpectExitCode(exitCode))
}

// WaitForExitCode repeats a command until it has the expected exit code.
func WaitForExitCode(t *testing.T, cluster *testcluster.Cluster, expected int, arguments ...string) (output testcluster.Output) {
	t.Helper()
	cluster.WaitUntil(fmt.Sprintf("custody %q exits with %d", arguments, expected), func(context.Context) error {
		if output = cluster.RunCommand(arguments...); output.ExitCode != expected {
			return fmt.Errorf("exit code is %d: %s%s", output.ExitCode, output.Stdout, output.Stderr)
		}
		return nil
	})
	return output
}

// ReservePortBlock returns the first of 8 loopback ports. A listener on the port after them keeps other tests away.
func ReservePortBlock(t *testing.T) int {
	const firstPort, blockSize, blockCount = 24500, 10, 50
	for _, block := range rand.Perm(blockCount) {
		port := firstPort + block*blockSize
		if listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port+8)); err == nil {
			t.Cleanup(func() { listener.Close() })
			return port
		}
	}
	t.Fatalf("no block of ports from %d is free", firstPort)
	return 0
}

// StartLauncherCommand runs dev or host until its ready line. The result interrupts it and expects exit code 0.
func StartLauncherCommand(t *testing.T, arguments ...string) (interrupt func()) {
	t.Helper()
	command := testcluster.NewCommand(t, arguments...)
	command.Stdout = nil
	stdout, err := command.StdoutPipe()
	testassert.RequireNoError(t, err)
	testassert.RequireNoError(t, command.Start())
	for lines := bufio.NewScanner(stdout); lines.Scan(); {
		if strings.HasPrefix(lines.Text(), "ready") {
			return func() {
				testassert.RequireNoError(t, command.Process.Signal(os.Interrupt))
				command.WaitForOutput().ExpectExitCode(0)
			}
		}
	}
	t.Fatalf("custody %q printed no ready line: %s", arguments, command.WaitForOutput().Stderr)
	return nil
}

// RunPlainCommand runs a command without a profile, and expects exitCode.
func RunPlainCommand(t *testing.T, exitCode int, arguments ...string) testcluster.Output {
	t.Helper()
	return testcluster.NewCommand(t, arguments...).WaitForOutput().ExpectExitCode(exitCode)
}

// RunOnPeerDirectory runs a volunteer's command with the data directory of peer.
func RunOnPeerDirectory(cluster *testcluster.Cluster, peer *testcluster.Peer, arguments ...string) testcluster.Output {
	return cluster.RunCommand(append(arguments, "--data-dir", peer.DataDirectory)...)
}

// SkipForMissingTool skips the test, or fails it if CI is true.
func SkipForMissingTool(t *testing.T, name string, cause error) {
	t.Helper()
	testassert.SkipOutsideCI(t, "install %s and put it on PATH to run this test: %v", name, cause)
}

// FindTool returns the path of the executable name, or calls SkipForMissingTool.
func FindTool(t *testing.T, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		SkipForMissingTool(t, name, err)
	}
	return path
}

// ExpectOutputText expects that output contains each of expected.
func ExpectOutputText(t *testing.T, output string, expected ...string) {
	t.Helper()
	for _, text := range expected {
		if !strings.Contains(output, text) {
			t.Errorf("output lacks %q:\n%s", text, output)
		}
	}
}

// VolunteerReport is the JSON output of danger, leave and doctor.
type VolunteerReport struct {
	State       string
	Running     bool
	Empty       bool
	ObjectCount int `json:"object_count"`
	Obstacle    string
	Damaged     []struct {
		ObjectID protocol.ObjectID `json:"object_id"`
		Damage   string
	}
	Checks []struct{ Name, Verdict string }
}
