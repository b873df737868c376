package clients

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"custody/client"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestResearcherCommandsOnOneDocument(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	const name = "letters/june \x1b[2J.txt"
	directory := t.TempDir()
	input, output := filepath.Join(directory, "input"), filepath.Join(directory, "output")
	harness.WriteFileTree(t, directory, testcluster.Documents{"input": []byte("hello")})
	type report map[string]any

	cluster.RunCommand("get", name, output).ExpectExitCode(3)
	stored := testcluster.ParseJSON[report](cluster.RunCommand("put", name, input, "--if-version", "0", "--json").ExpectExitCode(0))
	if code := cluster.RunCommand("put", name, input, "--if-version", "0", "--json").ExpectExitCode(1).GetErrorCode(); code != "precondition_failed" {
		t.Errorf("error code is %q, expected precondition_failed", code)
	}
	cluster.RunCommand("get", name, output).ExpectExitCode(0)
	if stdout := cluster.RunCommand("get", name, "-", "--json").ExpectExitCode(0).Stdout; stdout != "hello" {
		t.Errorf("stdout is %q, expected the document only", stdout)
	}
	for _, command := range []string{"stat", "ls"} {
		record := testcluster.ParseJSON[report](cluster.RunCommand(command, name, "--json").ExpectExitCode(0))
		for _, field := range []string{"name", "object_id", "size", "version", "epoch", "holder", "transfer_id", "held_since", "group"} {
			if value, isKnown := stored[field]; record[field] == nil || isKnown && record[field] != value {
				t.Errorf("%s: field %s is %v after put reported %v", command, field, record[field], stored)
			}
		}
		if stdout := cluster.RunCommand(command, name).ExpectExitCode(0).Stdout; strings.Contains(stdout, "\x1b") {
			t.Errorf("%s printed a control character: %q", command, stdout)
		}
	}
	if rows := testcluster.ParseJSONLines[report](cluster.RunCommand("history", name, "--json").ExpectExitCode(0)); len(rows) == 0 || rows[0]["committed_at"] == nil {
		t.Errorf("history is %v, expected an epoch with committed_at", rows)
	}
	cluster.RunCommand("rm", name).ExpectExitCode(0)
	for _, arguments := range [][]string{{"rm", name}, {"stat", name}, {"history", name}, {"get", name, output}} {
		cluster.RunCommand(arguments...).ExpectExitCode(3)
	}
	harness.ExpectFileTree(t, directory, testcluster.Documents{"input": []byte("hello"), "output": []byte("hello")})
}

func TestResearcherCommandsRefuseOversizedInputWithoutArchive(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "large")
	testassert.RequireNoError(t, errors.Join(os.WriteFile(path, nil, 0o600), os.Truncate(path, client.MaxDocumentSize+1)))
	for expected, arguments := range map[string][]string{
		"64 GiB":     {"put", "b/large", path},
		"1025 bytes": {"put", "b/" + strings.Repeat("k", client.MaxKeySize+1), "-"},
		"bucket/key": {"get", "no-key", "-"},
	} {
		if stderr := testcluster.NewCommand(t, arguments...).WaitForOutput().ExpectExitCode(2).Stderr; !strings.Contains(stderr, expected) {
			t.Errorf("stderr is %q, expected it to contain %q", stderr, expected)
		}
	}
}

func TestLargeDocumentStreamsInBoundedMemory(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true})
	expectBoundedMemory(t, cluster, client.MaxUnchunkedSize, 32)
	expectBoundedMemory(t, cluster, 256<<20, 200)
}

func expectBoundedMemory(t *testing.T, cluster *testcluster.Cluster, size int64, maxHeapMegabytes int) {
	t.Helper()
	const name = "large/document"
	expected := sha256.New()
	put := cluster.NewCommand("put", name, "-")
	put.Stdin = io.TeeReader(harness.NewSeededReader(1, size), expected)
	runInBoundedMemory(t, put, maxHeapMegabytes)

	path := filepath.Join(t.TempDir(), "output")
	runInBoundedMemory(t, cluster.NewCommand("get", name, path), maxHeapMegabytes)
	file, err := os.Open(path)
	testassert.RequireNoError(t, err)
	defer file.Close()
	actual := sha256.New()
	if _, err := io.Copy(actual, file); err != nil || !bytes.Equal(actual.Sum(nil), expected.Sum(nil)) {
		t.Errorf("SHA-256 is %x with error %v, expected %x", actual.Sum(nil), err, expected.Sum(nil))
	}
}

// runInBoundedMemory reads the heap sizes from the collector's trace, because the
// peak resident size of a child process includes that of the test before the exec.
func runInBoundedMemory(t *testing.T, command *testcluster.Command, maxHeapMegabytes int) {
	t.Helper()
	command.Env = append(command.Environ(), "GODEBUG=gctrace=1")
	stderr := command.WaitForOutput().ExpectExitCode(0).Stderr
	for _, match := range regexp.MustCompile(`->(\d+)->`).FindAllStringSubmatch(stderr, -1) {
		if size, _ := strconv.Atoi(match[1]); size > maxHeapMegabytes {
			t.Errorf("the heap of %v reached %d MB, expected at most %d", command.Args, size, maxHeapMegabytes)
		}
	}
}

func TestFailedGetLeavesFileUnchanged(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true, UsesProxy: true})
	const name = "partial/document"
	cluster.PutDocuments(testcluster.Documents{name: harness.GenerateSeededBytes(1, 16<<20)})
	directory, files := t.TempDir(), testcluster.Documents{"output": []byte("previous")}
	harness.WriteFileTree(t, directory, files)
	holder := cluster.GetHolder(name)
	cluster.LimitUplink(holder, 200_000)
	get := cluster.NewCommand("get", name, filepath.Join(directory, "output"))
	testassert.RequireNoError(t, get.Start())
	cluster.WaitUntil("the download has begun", func(context.Context) error {
		if entries, _ := os.ReadDir(directory); len(entries) < 2 {
			return errors.New("there is no temporary file")
		}
		return nil
	})
	holder.Kill()
	cluster.LimitUplink(holder, 0)
	get.WaitForOutput().ExpectExitCode(4)
	harness.ExpectFileTree(t, directory, files)
}

func TestGetAppendsToTheFileThatIsItsStdout(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	put := cluster.NewCommand("put", "bucket/key", "-")
	put.Stdin = strings.NewReader("hello")
	put.WaitForOutput().ExpectExitCode(0)
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	testassert.RequireNoError(t, err)
	defer output.Close()
	for range 2 {
		get := cluster.NewCommand("get", "bucket/key", output.Name()) // The path to which /dev/stdout resolves.
		get.Stdout = output
		get.WaitForOutput().ExpectExitCode(0)
	}
	if contents, err := os.ReadFile(output.Name()); err != nil || string(contents) != "hellohello" {
		t.Errorf("stdout has %q with error %v, expected the document twice", contents, err)
	}
}

func TestImportAndExportCopyOnlyChangedFiles(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	files := testcluster.GenerateDocuments("scans/1921", 600, 1000)
	files["empty"], files["large"], files["Größe\n.txt"] = nil, harness.GenerateSeededBytes(1, 20<<20), []byte("text")
	source, destination := t.TempDir(), filepath.Join(t.TempDir(), "new")
	harness.WriteFileTree(t, source, files)
	cluster.PutDocuments(testcluster.Documents{"b/tree2/outside": nil})
	expectCopies := func(expected harness.TreeSummary) {
		t.Helper()
		harness.ExpectTreeSummary(t, cluster.RunCommand("import", source, "b/tree", "--overwrite", "--json"), 0, expected)
		harness.ExpectTreeSummary(t, cluster.RunCommand("export", "b/tree", destination, "--overwrite", "--json"), 0, expected)
		harness.ExpectFileTree(t, destination, files)
	}
	expectCopies(harness.TreeSummary{CopiedCount: len(files)})

	// The change keeps the size and the modification time.
	const changed = "scans/1921/7"
	status, err := os.Stat(filepath.Join(source, changed))
	testassert.RequireNoError(t, err)
	files[changed][0]++
	harness.WriteFileTree(t, source, testcluster.Documents{changed: files[changed]})
	testassert.RequireNoError(t, os.Chtimes(filepath.Join(source, changed), status.ModTime(), status.ModTime()))
	expectCopies(harness.TreeSummary{CopiedCount: 1, UnchangedCount: len(files) - 1})
	harness.ExpectTreeSummary(t, cluster.RunCommand("import", source, "b/tree/", "--force", "--json"), 0, harness.TreeSummary{CopiedCount: len(files)})
}

func TestImportResumesAfterInterruption(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 12, GroupCount: 8, PausesRotation: true})
	files, source := testcluster.GenerateDocuments("files", 200, 100), t.TempDir()
	harness.WriteFileTree(t, source, files)
	// Without its witnesses one group cannot finish, so the interruption comes before the end.
	for _, witness := range cluster.GetWitnesses(0)[:2] {
		witness.Kill()
	}
	command := cluster.NewCommand("import", source, "b", "--timeout", "10m")
	testassert.RequireNoError(t, command.Start())
	cluster.WaitUntil("a document is stored", func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		for _, err := range cluster.Client.List(ctx, client.ListOptions{ContinueOnError: true}) {
			return err
		}
		return errors.New("the archive is empty")
	})
	testassert.RequireNoError(t, command.Process.Signal(syscall.SIGINT))
	command.WaitForOutput().ExpectExitCode(1)

	cluster.StartAllPeers()
	summary := testcluster.ParseJSON[harness.TreeSummary](cluster.RunCommand("import", source, "b", "--json").ExpectExitCode(0))
	if summary.CopiedCount == 0 || summary.UnchangedCount == 0 || summary.CopiedCount+summary.UnchangedCount != len(files) {
		t.Errorf("summary is %+v, expected both copied and unchanged files, %d in total", summary, len(files))
	}
}

func TestImportReplacesTheDocumentsOfARevokedHolder(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true})
	files, source, destination := testcluster.GenerateDocuments("files", 50, 100), t.TempDir(), t.TempDir()
	harness.WriteFileTree(t, source, files)
	harness.ExpectTreeSummary(t, cluster.RunCommand("import", source, "b", "--json"), 0, harness.TreeSummary{CopiedCount: len(files)})
	holder := cluster.GetHolder("b/files/0")
	holder.Kill()
	cluster.RunCommand("revoke", holder.ID.String(), "--force").ExpectExitCode(0)
	cluster.WaitUntil("the imported tree can be exported", func(context.Context) error {
		cluster.RunCommand("import", source, "b").ExpectExitCode(0)
		if output := cluster.RunCommand("export", "b", destination); output.ExitCode != 0 {
			return errors.New(output.Stderr)
		}
		return nil
	})
	harness.ExpectFileTree(t, destination, files)
}

func TestImportListsEachFailure(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	source := t.TempDir()
	longPath := strings.Repeat(strings.Repeat("d", 200)+"/", 6) + "long-name"
	harness.WriteFileTree(t, source, testcluster.Documents{"valid": nil, "oversized": nil, "latin1-\xe9": nil, longPath: nil})
	testassert.RequireNoError(t, os.Truncate(filepath.Join(source, "oversized"), client.MaxDocumentSize+1))
	testassert.RequireNoError(t, os.Symlink("valid", filepath.Join(source, "link")))
	output := cluster.RunCommand("import", source, "b", "--json")
	harness.ExpectTreeSummary(t, output, 1, harness.TreeSummary{CopiedCount: 1, FailedCount: 4})
	for _, name := range []string{"oversized", "latin1-", "long-name", "link"} {
		if !strings.Contains(output.Stderr, "/"+name) {
			t.Errorf("stderr does not list %s: %s", name, output.Stderr)
		}
	}
	harness.ExpectListedNames(t, cluster.Client, client.ListOptions{}, "b/valid")
}

func TestExportStaysInsideItsDirectory(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	parent := t.TempDir()
	outside, destination := filepath.Join(parent, "outside"), filepath.Join(parent, "destination")
	original := []byte("original")
	harness.WriteFileTree(t, parent, testcluster.Documents{"outside/file": original})
	testassert.RequireNoError(t, errors.Join(
		os.Mkdir(destination, 0o700),
		os.Symlink(outside, filepath.Join(destination, "absolute")),
		os.Symlink("../outside", filepath.Join(destination, "relative")),
		os.Symlink("../outside/file", filepath.Join(destination, "symbolic")),
		os.Link(filepath.Join(outside, "file"), filepath.Join(destination, "hard")),
	))
	exported := []byte("exported")
	refused := []string{"../outside/file", "../new", outside + "/file", "absolute/file", "relative/new/file", "a//b", "nul\x00"}
	documents := testcluster.Documents{"b/directory/": nil, "b/symbolic": exported, "b/hard": exported}
	for _, key := range refused {
		documents[fmt.Sprintf("b/%s", key)] = exported
	}
	cluster.PutDocuments(documents)

	harness.ExpectTreeSummary(t, cluster.RunCommand("export", "b", destination, "--overwrite", "--json"), 1, harness.TreeSummary{CopiedCount: 3, FailedCount: len(refused)})
	harness.ExpectFileTree(t, parent, testcluster.Documents{"outside/file": original, "destination/symbolic": exported, "destination/hard": exported})
}
