package release

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// runShellScript runs script in directory, with the binary under test as "custody", and expects every command to succeed.
func runShellScript(t *testing.T, directory, script string) {
	t.Helper()
	if !strings.Contains(script, "custody ") {
		t.Fatalf("script %q has no custody command", script)
	}
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	shell := exec.CommandContext(ctx, "sh", "-exc", script)
	shell.Dir = directory
	shell.Env = append(os.Environ(), "PATH="+filepath.Dir(testcluster.GetBinary(t))+string(os.PathListSeparator)+os.Getenv("PATH"))
	if output, err := shell.CombinedOutput(); err != nil {
		t.Errorf("the script failed with %v:\n%s", err, output)
	}
}

func TestCommandsThatDevPrintsSucceed(t *testing.T) {
	t.Parallel()
	testcluster.ReservePeers(t, 5)
	command := testcluster.NewCommand(t, "dev", "--dir", filepath.Join(t.TempDir(), "an archive"),
		"--peers", "5", "--witnesses", "3", "--groups", "4", "--base-port", strconv.Itoa(harness.ReservePortBlock(t)+2))
	command.Stdout = nil
	stdout, err := command.StdoutPipe()
	testassert.RequireNoError(t, err)
	testassert.RequireNoError(t, command.Start())
	defer func() {
		testassert.RequireNoError(t, command.Process.Signal(os.Interrupt))
		command.WaitForOutput().ExpectExitCode(0)
	}()
	var script strings.Builder
	for lines := bufio.NewScanner(stdout); lines.Scan() && !strings.HasPrefix(lines.Text(), "ready"); {
		if strings.HasPrefix(lines.Text(), "  ") {
			script.WriteString(lines.Text() + "\n")
		}
	}
	runShellScript(t, t.TempDir(), script.String())
}

func TestCommandsOfTheResearcherGuideSucceed(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5})
	directory := t.TempDir()
	cluster.RunCommand("invite", "--role", "writer", "--out", filepath.Join(directory, "profile.toml")).ExpectExitCode(0)
	guide, err := os.ReadFile(harness.RepositoryRoot + "/docs/researcher-guide.md")
	testassert.RequireNoError(t, err)
	var script strings.Builder
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(guide, -1) {
		script.Write(block[1])
	}
	runShellScript(t, directory, script.String())
}

func TestPeerLogOmitsTheAddressOfARefusedCaller(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5})
	peer := cluster.GetPeers()[0]
	connection, err := net.Dial("tcp", peer.Host.Listen.String())
	testassert.RequireNoError(t, err)
	defer connection.Close()
	versionOneClient := tls.Client(connection, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"custody-control/1"}})
	testassert.RequireErrorText(t, versionOneClient.HandshakeContext(t.Context()), "protocol version not supported")

	var log []byte
	cluster.WaitUntil("the peer logs the refusal", func(context.Context) (err error) {
		if log, err = os.ReadFile(peer.LogPath); err == nil && !strings.Contains(string(log), "refused a caller of another release") {
			return fmt.Errorf("the log is %q", log)
		}
		return err
	})
	if address := connection.LocalAddr().String(); strings.Contains(string(log), address) {
		t.Errorf("the log has the caller's address %s:\n%s", address, log)
	}
}

func TestDoctorOfAStoppedPeerAppliesItsStorageLimit(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5})
	invitationPath, dataDirectory := filepath.Join(t.TempDir(), "invitation.toml"), filepath.Join(t.TempDir(), "peer")
	cluster.RunCommand("invite", "--role", "peer", "--out", invitationPath).ExpectExitCode(0)
	cluster.RunCommand("join", "--invite", invitationPath, "--data-dir", dataDirectory, "--max-storage", "50MB").ExpectExitCode(0)
	if output := cluster.RunCommand("doctor", "--data-dir", dataDirectory).ExpectExitCode(1).Stdout; !strings.Contains(output, "50 MB of space") {
		t.Errorf("doctor printed %q, expected 50 MB of space", output)
	}
}

func TestDoctorOfARevokedPeerReportsNoNetworkFault(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 6})
	peer := cluster.GetPeers()[0]
	cluster.RunCommand("revoke", peer.ID.String(), "--force").ExpectExitCode(0)
	var output string
	cluster.WaitUntil("doctor reports the revocation", func(context.Context) error {
		if output = cluster.RunCommand("doctor", "--data-dir", peer.DataDirectory).Stdout; !strings.Contains(output, "revoked by the administrator") {
			return fmt.Errorf("doctor printed %q", output)
		}
		return nil
	})
	if strings.Contains(output, "no other peer answers") {
		t.Errorf("doctor printed %q, expected no finding about the network or the clock", output)
	}
}
