package harness

import (
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"custody/test/testassert"
)

// previousReleaseCommit speaks protocol.FormatBase. It is the oldest release that can run beside this one.
const previousReleaseCommit = "c229af4"

// BuildPreviousRelease is BuildRelease for previousReleaseCommit.
func BuildPreviousRelease(t *testing.T) (binaryPath string) {
	t.Helper()
	return BuildRelease(t, previousReleaseCommit)
}

// releaseBuildMutex serializes BuildRelease. With an empty build cache, ten concurrent builds would each compile every dependency.
var releaseBuildMutex sync.Mutex

// BuildRelease builds the executable of a commit of this repository.
func BuildRelease(t *testing.T, commit string) (binaryPath string) {
	t.Helper()
	releaseBuildMutex.Lock()
	defer releaseBuildMutex.Unlock()
	directory := t.TempDir()
	if output, err := exec.Command("git", "-C", RepositoryRoot, "archive", "-o", filepath.Join(directory, "source.tar"), commit).CombinedOutput(); err != nil {
		testassert.SkipOutsideCI(t, "commit %s is unavailable: %v: %s", commit, err, output)
	}
	build := exec.Command("sh", "-c", "tar xf source.tar && go build -trimpath -o previous ./cmd/custody")
	build.Dir = directory
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("build commit %s: %v\n%s", commit, err, output)
	}
	return filepath.Join(directory, "previous")
}

// RepositoryRoot is relative to the directory of an end-to-end test package.
const RepositoryRoot = "../../.."
