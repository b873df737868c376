// Package testcluster runs archives of real peer processes for tests.
//
// A test package calls Main from TestMain. Each test calls t.Parallel and then
// Start, which waits until the machine has capacity for the archive. Methods that
// take no context fail the test on an error, and so must run on its goroutine.
package testcluster

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"custody/internal/storage/datadir"
	"custody/test/breakpoint"
	"custody/test/testassert"
)

var (
	buildDirectory string

	usesRaceDetector = flag.Bool("race-peers", false, "build the custody binary with the race detector")
	keepsDirectories = flag.Bool("keep-failed", false, "keep the directories of archives whose test failed")
)

// Main runs the tests of a package and exits.
func Main(m *testing.M) {
	// Start limits the load. The default of one test per core would leave the machine idle.
	if err := flag.Set("test.parallel", "1000"); err != nil {
		panic(err)
	}
	var err error
	if buildDirectory, err = os.MkdirTemp("", "custody-build-"); err != nil {
		panic(err)
	}
	if err := isolateClientCache(); err != nil {
		panic(err)
	}
	// It serves the peers that tests start without a Cluster.
	if err := os.Setenv(datadir.RuntimeDirectoryVariable, filepath.Join(buildDirectory, "run")); err != nil {
		panic(err)
	}
	code := m.Run()
	_ = os.RemoveAll(buildDirectory)
	os.Exit(code)
}

// isolateClientCache keeps clients from writing to the user's cache directory, but lets builds use it.
func isolateClientCache() error {
	buildCache, err := exec.Command("go", "env", "GOCACHE").Output()
	if err != nil {
		return fmt.Errorf("go env: %w", err)
	}
	return errors.Join(os.Setenv("GOCACHE", strings.TrimSpace(string(buildCache))), os.Setenv("XDG_CACHE_HOME", filepath.Join(buildDirectory, "cache")))
}

var buildShippedBinary = sync.OnceValues(func() (string, error) {
	if path := os.Getenv(binaryVariable); path != "" {
		return path, nil
	}
	return buildBinary("custody")
})

var buildBreakpointBinary = sync.OnceValues(func() (string, error) {
	moduleDirectory, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
	if err != nil {
		return "", fmt.Errorf("go list: %w", err)
	}
	overlayPath, err := breakpoint.WriteOverlay(strings.TrimSpace(string(moduleDirectory)), buildDirectory)
	if err != nil {
		return "", err
	}
	return buildBinary("custody-breakpoints", "-overlay", overlayPath)
})

func buildBinary(name string, flags ...string) (string, error) {
	if buildDirectory == "" {
		return "", fmt.Errorf("cannot build %s: TestMain must call testcluster.Main", name)
	}
	path := filepath.Join(buildDirectory, name)
	arguments := append([]string{"build", "-o", path, fmt.Sprintf("-race=%t", *usesRaceDetector)}, flags...)
	if output, err := exec.Command("go", append(arguments, "custody/cmd/custody")...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return path, nil
}

// GetBinary returns the path of the custody executable, which is built once for all tests of the package.
func GetBinary(t testing.TB) string {
	t.Helper()
	skipIfShort(t)
	path, err := buildShippedBinary()
	testassert.RequireNoError(t, err)
	return path
}

func skipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("-short omits the tests on real processes")
	}
}
