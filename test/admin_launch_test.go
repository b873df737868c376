package test

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"custody/internal/operator/admin"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// reservePortBlock returns the first of 8 loopback ports. A listener on the port after them keeps other tests away.
func reservePortBlock(t *testing.T) int {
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

// startLauncherCommand runs dev or host until its ready line. The result interrupts it and expects exit code 0.
func startLauncherCommand(t *testing.T, arguments ...string) (interrupt func()) {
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

func runPlainCommand(t *testing.T, exitCode int, arguments ...string) testcluster.Output {
	t.Helper()
	return testcluster.NewCommand(t, arguments...).WaitForOutput().ExpectExitCode(exitCode)
}

func expectHTTPStatus(t *testing.T, port, expected int) {
	t.Helper()
	response, err := http.Get(fmt.Sprintf("http://127.0.0.1:%d/", port))
	testassert.RequireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != expected {
		body, _ := io.ReadAll(response.Body)
		t.Errorf("port %d answered %s, expected %d: %s", port, response.Status, expected, body)
	}
}

func TestDevCreatesAndReopensAnArchive(t *testing.T) {
	t.Parallel()
	testcluster.ReservePeers(t, 5)
	firstPort, layout := reservePortBlock(t), admin.Layout(filepath.Join(t.TempDir(), "archive"))
	dev := []string{"dev", "--dir", string(layout), "--peers", "5", "--witnesses", "3", "--groups", "4", "--base-port", strconv.Itoa(firstPort + 2)}
	interrupt := startLauncherCommand(t, dev...)
	runPlainCommand(t, 0, "put", "demo/a", writeInputFile(t, "a", "hello"), "--profile", layout.GetClientProfilePath())
	expectHTTPStatus(t, firstPort, http.StatusOK)
	expectHTTPStatus(t, firstPort+1, http.StatusForbidden)
	runPlainCommand(t, 1, dev...)
	interrupt()
	runPlainCommand(t, 4, "status", "--profile", layout.GetAdminProfilePath())

	defer startLauncherCommand(t, append(dev, "--epoch", "1h")...)()
	if contents := runPlainCommand(t, 0, "get", "demo/a", "-", "--profile", layout.GetClientProfilePath()).Stdout; contents != "hello" {
		t.Errorf("the reopened archive returned %q, expected hello", contents)
	}
	if settings := runPlainCommand(t, 0, "settings", "get", "--profile", layout.GetAdminProfilePath()).Stdout; !strings.Contains(settings, "1h0m0s") {
		t.Errorf("settings are %q, expected an epoch of 1h0m0s", settings)
	}
}

func TestHostsRunTheirSharesOfABundle(t *testing.T) {
	t.Parallel()
	testcluster.ReservePeers(t, 6)
	firstPort, layout := reservePortBlock(t), admin.Layout(filepath.Join(t.TempDir(), "archive"))
	var peerList strings.Builder
	for index := range 6 {
		fmt.Fprintf(&peerList, "127.0.0.%d:%d\n", 1+index/3, firstPort+index)
	}
	initialize := []string{"init", "--dir", string(layout), "--peers", writeInputFile(t, "peers.txt", peerList.String()), "--groups", "4"}
	runPlainCommand(t, 2, initialize...)
	initialize = append(initialize, "--witnesses", "3", "--no-peer-directories")
	runPlainCommand(t, 0, initialize...)
	runPlainCommand(t, 1, initialize...)

	createMachine := func(selection ...string) []string {
		arguments := append([]string{"host", "--bundle", layout.GetBundlePath(), "--dir", t.TempDir()}, selection...)
		// The directory may be a replaced disk, so the command that starts peers creates no replica.
		expectOutputText(t, runPlainCommand(t, 1, arguments...).Stderr, "--rejoin")
		runPlainCommand(t, 0, append(arguments, "--create-only")...)
		return append(arguments, "--", "--stop-timeout", "0s")
	}
	defer startLauncherCommand(t, createMachine("--address", "127.0.0.1")...)()
	defer startLauncherCommand(t, createMachine("--first", "3", "--count", "3")...)()
	runPlainCommand(t, 0, "put", "demo/a", writeInputFile(t, "a", "hello"), "--profile", layout.GetClientProfilePath())
	status := testcluster.ParseJSON[admin.Status](runPlainCommand(t, 0, "status", "--json", "--profile", layout.GetAdminProfilePath()))
	if status.PeerCount != 6 || status.UnreachablePeerCount != 0 || status.ObjectCount != 1 {
		t.Errorf("status is %+v, expected 6 reachable peers and 1 object", status)
	}
}
