package operator

import (
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"custody/internal/operator/admin"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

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
	firstPort, layout := harness.ReservePortBlock(t), admin.Layout(filepath.Join(t.TempDir(), "archive"))
	dev := []string{"dev", "--dir", string(layout), "--peers", "5", "--witnesses", "3", "--groups", "4", "--base-port", strconv.Itoa(firstPort + 2)}
	interrupt := harness.StartLauncherCommand(t, dev...)
	harness.RunPlainCommand(t, 0, "put", "demo/a", harness.WriteInputFile(t, "a", "hello"), "--profile", layout.GetClientProfilePath())
	expectHTTPStatus(t, firstPort, http.StatusOK)
	expectHTTPStatus(t, firstPort+1, http.StatusForbidden)
	harness.RunPlainCommand(t, 1, dev...)
	interrupt()
	harness.RunPlainCommand(t, 4, "status", "--profile", layout.GetAdminProfilePath())

	defer harness.StartLauncherCommand(t, append(dev, "--epoch", "1h")...)()
	if contents := harness.RunPlainCommand(t, 0, "get", "demo/a", "-", "--profile", layout.GetClientProfilePath()).Stdout; contents != "hello" {
		t.Errorf("the reopened archive returned %q, expected hello", contents)
	}
	if settings := harness.RunPlainCommand(t, 0, "settings", "get", "--profile", layout.GetAdminProfilePath()).Stdout; !strings.Contains(settings, "1h0m0s") {
		t.Errorf("settings are %q, expected an epoch of 1h0m0s", settings)
	}
}

func TestHostsRunTheirSharesOfABundle(t *testing.T) {
	t.Parallel()
	testcluster.ReservePeers(t, 6)
	firstPort, layout := harness.ReservePortBlock(t), admin.Layout(filepath.Join(t.TempDir(), "archive"))
	var peerList strings.Builder
	for index := range 6 {
		fmt.Fprintf(&peerList, "127.0.0.%d:%d\n", 1+index/3, firstPort+index)
	}
	initialize := []string{"init", "--dir", string(layout), "--peers", harness.WriteInputFile(t, "peers.txt", peerList.String()), "--groups", "4"}
	harness.RunPlainCommand(t, 2, initialize...)
	initialize = append(initialize, "--witnesses", "3", "--no-peer-directories")
	harness.RunPlainCommand(t, 0, initialize...)
	harness.RunPlainCommand(t, 1, initialize...)

	createMachine := func(selection ...string) []string {
		arguments := append([]string{"host", "--bundle", layout.GetBundlePath(), "--dir", t.TempDir()}, selection...)
		// The directory may be a replaced disk, so the command that starts peers creates no replica.
		harness.ExpectOutputText(t, harness.RunPlainCommand(t, 1, arguments...).Stderr, "--rejoin")
		harness.RunPlainCommand(t, 0, append(arguments, "--create-only")...)
		return append(arguments, "--", "--stop-timeout", "0s")
	}
	defer harness.StartLauncherCommand(t, createMachine("--address", "127.0.0.1")...)()
	defer harness.StartLauncherCommand(t, createMachine("--first", "3", "--count", "3")...)()
	harness.RunPlainCommand(t, 0, "put", "demo/a", harness.WriteInputFile(t, "a", "hello"), "--profile", layout.GetClientProfilePath())
	status := testcluster.ParseJSON[admin.Status](harness.RunPlainCommand(t, 0, "status", "--json", "--profile", layout.GetAdminProfilePath()))
	if status.PeerCount != 6 || status.UnreachablePeerCount != 0 || status.ObjectCount != 1 {
		t.Errorf("status is %+v, expected 6 reachable peers and 1 object", status)
	}
}
