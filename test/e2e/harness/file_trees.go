package harness

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"custody/test/testassert"
	"custody/test/testcluster"
)

// TreeSummary is the JSON output of import and export.
type TreeSummary struct {
	CopiedCount     int `json:"copied_count"`
	UnchangedCount  int `json:"unchanged_count"`
	ConflictCount   int `json:"conflict_count"`
	UnreadableCount int `json:"unreadable_count"`
	FailedCount     int `json:"failed_count"`
}

// ExpectTreeSummary expects the exit code and the JSON output of an import or export.
func ExpectTreeSummary(t *testing.T, output testcluster.Output, exitCode int, expected TreeSummary) {
	t.Helper()
	if actual := testcluster.ParseJSON[TreeSummary](output.ExpectExitCode(exitCode)); actual != expected {
		t.Fatalf("summary is %+v, expected %+v; stderr: %s", actual, expected, output.Stderr)
	}
}

// WriteFileTree writes each of files to its relative path below directory.
func WriteFileTree(t *testing.T, directory string, files testcluster.Documents) {
	t.Helper()
	for relative, contents := range files {
		path := filepath.Join(directory, relative)
		testassert.RequireNoError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, contents, 0o600)))
	}
}

// ExpectFileTree compares the regular files below directory.
func ExpectFileTree(t *testing.T, directory string, expected testcluster.Documents) {
	t.Helper()
	actual := testcluster.Documents{}
	testassert.RequireNoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			actual[path], err = os.ReadFile(filepath.Join(directory, path))
		}
		return err
	}))
	ExpectSameNames(t, actual.ListNames(), expected.ListNames())
	if !maps.EqualFunc(actual, expected, bytes.Equal) {
		t.Errorf("the files in %s differ from the expected files", directory)
	}
}

// StartSmallCluster starts five peers with one group, and pauses rotation.
func StartSmallCluster(t *testing.T, usesProxy bool) *testcluster.Cluster {
	return testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1, PausesRotation: true, UsesProxy: usesProxy})
}
