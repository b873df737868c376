package clients

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestEmptyInputReplacesADocumentOnlyWithForce(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	documents := testcluster.Documents{"b/full": []byte("contents")}
	cluster.PutDocuments(documents)
	if code := cluster.RunCommand("put", "b/full", "-", "--json").ExpectExitCode(1).GetErrorCode(); code != "precondition_failed" {
		t.Errorf("error code is %q, expected precondition_failed", code)
	}
	cluster.ExpectDocuments(documents)
	for range 2 {
		cluster.RunCommand("put", "b/empty", "-").ExpectExitCode(0)
	}
	cluster.RunCommand("put", "b/full", "-", "--force").ExpectExitCode(0)
	cluster.ExpectDocuments(testcluster.Documents{"b/full": nil, "b/empty": nil})
}

func TestImportAndExportReplaceOnlyWithOverwrite(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	firstBox, secondBox := t.TempDir(), t.TempDir()
	secondFiles := testcluster.Documents{"0001.tif": []byte("box 2"), "0002.tif": []byte("added")}
	harness.WriteFileTree(t, firstBox, testcluster.Documents{"0001.tif": []byte("box 1")})
	harness.WriteFileTree(t, secondBox, secondFiles)
	cluster.RunCommand("import", firstBox, "b").ExpectExitCode(0)
	refused, replaced := harness.TreeSummary{CopiedCount: 1, ConflictCount: 1}, harness.TreeSummary{CopiedCount: 1, UnchangedCount: 1}

	harness.ExpectTreeSummary(t, cluster.RunCommand("import", secondBox, "b", "--json"), 1, refused)
	cluster.ExpectDocuments(testcluster.Documents{"b/0001.tif": []byte("box 1")})
	harness.ExpectTreeSummary(t, cluster.RunCommand("import", secondBox, "b", "--overwrite", "--json"), 0, replaced)

	harness.ExpectTreeSummary(t, cluster.RunCommand("export", "b", firstBox, "--json"), 1, refused)
	harness.ExpectFileTree(t, firstBox, testcluster.Documents{"0001.tif": []byte("box 1"), "0002.tif": []byte("added")})
	harness.ExpectTreeSummary(t, cluster.RunCommand("export", "b", firstBox, "--overwrite", "--json"), 0, replaced)
	harness.ExpectFileTree(t, firstBox, secondFiles)
}

func TestConcurrentImportsStoreEachNameOnce(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	const fileCount, importCount = 200, 3
	var commands []*testcluster.Command
	for index := range importCount {
		source := t.TempDir()
		harness.WriteFileTree(t, source, testcluster.GenerateDocuments("box", fileCount, 100+index))
		commands = append(commands, cluster.NewCommand("import", source, "b", "--json"))
	}
	for _, command := range commands {
		testassert.RequireNoError(t, command.Start())
	}
	var total harness.TreeSummary
	for _, command := range commands {
		summary := testcluster.ParseJSON[harness.TreeSummary](command.WaitForOutput())
		total.CopiedCount += summary.CopiedCount
		total.ConflictCount += summary.ConflictCount
	}
	if expected := (harness.TreeSummary{CopiedCount: fileCount, ConflictCount: (importCount - 1) * fileCount}); total != expected {
		t.Errorf("the imports total %+v, expected %+v", total, expected)
	}
}

func TestImportSkipsLinksAndExportRestoresModificationTimes(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	source, destination := t.TempDir(), t.TempDir()
	times := map[string]time.Time{"1974": time.Unix(130_000_000, 1_234_000), "1969": time.Unix(-1, 500_000_000)}
	for name, modifiedAt := range times {
		harness.WriteFileTree(t, source, testcluster.Documents{name: nil})
		testassert.RequireNoError(t, os.Chtimes(filepath.Join(source, name), modifiedAt, modifiedAt))
	}
	testassert.RequireNoError(t, os.Symlink("1974", filepath.Join(source, "link")))
	harness.ExpectTreeSummary(t, cluster.RunCommand("import", source, "b", "--skip-links", "--json"), 0, harness.TreeSummary{CopiedCount: len(times)})
	cluster.RunCommand("export", "b", destination).ExpectExitCode(0)
	for name, expected := range times {
		if actual := testassert.RequireValue(os.Stat(filepath.Join(destination, name))).ModTime(); !actual.Equal(expected) {
			t.Errorf("%s has the modification time %s, expected %s", name, actual, expected)
		}
	}
}

func TestNotFoundErrorsCiteTheName(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	const composedName, decomposedName = "b/caf\u00e9", "b/cafe\u0301"
	cluster.PutDocuments(testcluster.Documents{decomposedName: nil})
	for _, arguments := range [][]string{{"get", composedName, "-"}, {"stat", composedName}, {"rm", composedName}, {"history", composedName}} {
		harness.ExpectOutputText(t, cluster.RunCommand(arguments...).ExpectExitCode(3).Stderr, composedName+`" does not exist`, "NFD", decomposedName)
	}
	harness.ExpectOutputText(t, cluster.RunCommand("export", "b/mistyped", t.TempDir()).ExpectExitCode(3).Stderr, "b/mistyped")
}

func TestExportSynchronizesFilesAndDirectories(t *testing.T) {
	t.Parallel()
	strace := harness.FindTool(t, "strace")
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.PutDocuments(testcluster.Documents{"b/box/0001.tif": []byte("contents")})
	parent, tracePath := t.TempDir(), filepath.Join(t.TempDir(), "trace")
	command := cluster.NewCommand("export", "b", filepath.Join(parent, "output"))
	command.Path, command.Args = strace, append([]string{strace, "-f", "-y", "-o", tracePath, "-e", "trace=fsync,/^rename"}, command.Args...)
	command.WaitForOutput().ExpectExitCode(0)
	trace := testassert.RequireValue(os.ReadFile(tracePath))
	const rename = `rename[^\n]*"0001.tif"`
	patterns := []string{`fsync\(\d+<[^>]*\.partial>.*` + rename}
	for _, directory := range []string{"/output/box", "/output"} {
		patterns = append(patterns, rename+`.*fsync\(\d+<`+regexp.QuoteMeta(parent+directory)+">")
	}
	for _, pattern := range append(patterns, `fsync\(\d+<`+regexp.QuoteMeta(parent)+">") {
		if !regexp.MustCompile("(?s)" + pattern).Match(trace) {
			t.Errorf("the system calls do not match %s:\n%s", pattern, trace)
		}
	}
}
