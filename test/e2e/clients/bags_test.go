package clients

import (
	"context"
	"crypto/md5"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"custody/client"
	"custody/internal/frontend/filetree"
	"custody/internal/protocol"
	"custody/test/breakpoint"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// createBag returns the files of a bag at the path prefix, with a manifest of "md5" or "sha256". payload is relative to data/.
func createBag(prefix, algorithm string, payload map[string]string) testcluster.Documents {
	files := testcluster.Documents{prefix + "bagit.txt": []byte("BagIt-Version: 1.0\nTag-File-Character-Encoding: UTF-8\n")}
	for name, contents := range payload {
		files[prefix+"data/"+name] = []byte(contents)
	}
	var manifest []byte
	for _, path := range files.ListNames()[1:] { // bagit.txt is the first.
		digest := map[string]any{"md5": md5.Sum(files[path]), "sha256": sha256.Sum256(files[path])}[algorithm]
		manifest = fmt.Appendf(manifest, "%x  %s\n", digest, strings.TrimPrefix(path, prefix))
	}
	files[prefix+"manifest-"+algorithm+".txt"] = manifest
	return files
}

func writeTemporaryTree(t *testing.T, trees ...testcluster.Documents) (directory string) {
	directory = t.TempDir()
	for _, files := range trees {
		harness.WriteFileTree(t, directory, files)
	}
	return directory
}

func TestBagKeepsItsPayloadAndItsMetadataInAnExport(t *testing.T) {
	t.Parallel()
	cluster, exported := harness.StartSmallCluster(t, false), t.TempDir()
	files := createBag("box/", "sha256", map[string]string{
		"letter": "letter", "inner/scan": "scan", "plain/note": "note", "plain/bagit.txt": "no declaration",
		filetree.AttributeFileName:                  `{"name":"letter","metadata":{"title":"Bagged"}}`,
		"inner/" + filetree.AttributeFileName:       "no JSON",
		".custody-0123456789abcdef01234567.partial": "listed",
	})
	source := writeTemporaryTree(t, files)
	cluster.RunCommand("import", source, "b/old").ExpectExitCode(0)
	cluster.RunCommand("verify", "b/old/box", "--manifest", filepath.Join(source, "box/manifest-sha256.txt")).ExpectExitCode(0)
	cluster.RunCommand("verify", "b/old", "--against", source).ExpectExitCode(0)
	expectAttributes(t, cluster, "b/old/box/data/letter", "", map[string]string{"title": "Bagged"})

	titles := map[string]string{"letter": "Changed", "inner/scan": "Scan", "plain/note": "Note"}
	for name, title := range titles {
		putWithAttributes(t, cluster, "b/old/box/data/"+name, string(files["box/data/"+name]), "text/plain", map[string]string{"title": title})
	}
	// An export that has not seen bagit.txt leaves such a file.
	harness.WriteFileTree(t, exported, testcluster.Documents{"box/data/plain/" + filetree.AttributeFileName: []byte(`{"name":"note","content_type":"text/old"}`)})
	for range 2 {
		cluster.RunCommand("export", "b/old", exported).ExpectExitCode(0)
		expected, attributePath := maps.Clone(files), "box/"+filetree.AttributeFileName
		expected[attributePath] = testassert.RequireValue(os.ReadFile(filepath.Join(exported, attributePath)))
		harness.ExpectFileTree(t, exported, expected)
	}
	cluster.RunCommand("import", filepath.Join(exported, "box"), "b/new").ExpectExitCode(0)
	cluster.RunCommand("import", filepath.Join(exported, "box/data/plain"), "b/part", "--skip-bag-check").ExpectExitCode(0)
	expectAttributes(t, cluster, "b/part/note", "text/plain", map[string]string{"title": "Note"})
	for name, title := range titles {
		expectAttributes(t, cluster, "b/new/data/"+name, "text/plain", map[string]string{"title": title})
	}

	attributes := testassert.RequireValue(os.ReadFile(filepath.Join(exported, "box", filetree.AttributeFileName)))
	harness.WriteFileTree(t, exported, testcluster.Documents{"box/tagmanifest-md5.txt": fmt.Appendf(nil, "%x %s\n", md5.Sum(attributes), filetree.AttributeFileName)})
	harness.ExpectOutputText(t, cluster.RunCommand("import", filepath.Join(exported, "box"), "b/listed").ExpectExitCode(1).Stderr, "remove that line")
	harness.ExpectListedNames(t, cluster.Client, client.ListOptions{Prefix: "b/listed/"})
}

func TestImportStoresOnlyTheCompleteBagsOfADirectory(t *testing.T) {
	t.Parallel()
	cluster := harness.StartSmallCluster(t, false)
	source := writeTemporaryTree(t, createBag("valid/", "md5", map[string]string{"a": "a"}), createBag("shelf/corrupt/", "md5", map[string]string{"a": "a", "b": "b"}),
		createBag("linked/", "md5", map[string]string{"a": "a"}), testcluster.Documents{"shelf/corrupt/data/b": []byte("x"), "shelf/index": nil})
	testassert.RequireNoError(t, os.Symlink("a", filepath.Join(source, "linked/data/link")))
	output := cluster.RunCommand("import", source, "b", "--json")
	harness.ExpectTreeSummary(t, output, 1, harness.TreeSummary{CopiedCount: 4, FailedCount: 4})
	harness.ExpectOutputText(t, output.Stderr, "corrupt/data/b", "the bag is not stored")
	harness.ExpectListedNames(t, cluster.Client, client.ListOptions{}, "b/shelf/index", "b/valid/bagit.txt", "b/valid/data/a", "b/valid/manifest-md5.txt")
	harness.ExpectTreeSummary(t, cluster.RunCommand("import", source, "b", "--json", "--skip-bag-check", "--skip-links"), 0, harness.TreeSummary{CopiedCount: 7, UnchangedCount: 4})
}

func TestOverwrittenBagCanRegainItsManifest(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true})
	cluster.RunCommand("import", writeTemporaryTree(t, createBag("", "sha256", map[string]string{"letter": "letter"})), "box/bag").ExpectExitCode(0)
	amended := writeTemporaryTree(t, createBag("", "sha256", map[string]string{"letter": "letter", "photo": "photo"}))
	cluster.RunCommand("import", amended, "box/bag", "--overwrite").ExpectExitCode(0)
	cluster.RunCommand("rm", "box/bag/manifest-sha256.txt").ExpectExitCode(0)
	cluster.RunCommand("import", amended, "box/bag").ExpectExitCode(0)
}

func TestRefusedBagLeavesTheStoredOneValid(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true})
	harness.CreateCollection(t, cluster, "reports")
	depositor, writer := harness.InviteToCollections(t, cluster, protocol.RoleDepositor, "reports"), harness.InviteToCollections(t, cluster, protocol.RoleWriter, "reports")
	first := createBag("", "sha256", map[string]string{"letter": "letter"})
	firstSource := writeTemporaryTree(t, first)
	cluster.RunCommand("import", firstSource, "reports/box", "--profile", depositor.Path).ExpectExitCode(0)
	for _, flags := range [][]string{{"--profile", depositor.Path}, {"--profile", writer.Path}, {"--profile", writer.Path, "--overwrite"}} {
		for _, algorithm := range []string{"sha256", "md5"} {
			// The equal file has the same modification time, which a depositor compares too.
			second := writeTemporaryTree(t, createBag("box/", algorithm, map[string]string{"photo": "photo"}), testcluster.Documents{"box/notes.txt": nil})
			testassert.RequireNoError(t, os.Remove(filepath.Join(second, "box/bagit.txt")))
			testassert.RequireNoError(t, os.Link(filepath.Join(firstSource, "bagit.txt"), filepath.Join(second, "box/bagit.txt")))
			harness.ExpectOutputText(t, cluster.RunCommand(append([]string{"import", second, "reports"}, flags...)...).ExpectExitCode(1).Stderr, "bag", "is not stored")
		}
		cluster.RunCommand(append([]string{"import", firstSource, "reports/box"}, flags...)...).ExpectExitCode(0)
	}
	exported := t.TempDir()
	cluster.RunCommand("export", "reports/box", exported, "--profile", writer.Path).ExpectExitCode(0)
	harness.ExpectFileTree(t, exported, first)

	extended := createBag("", "sha256", map[string]string{"letter": "letter", "photo": "photo"})
	cluster.RunCommand("import", writeTemporaryTree(t, extended), "reports/box", "--profile", writer.Path, "--overwrite").ExpectExitCode(0)
	cluster.RunCommand("export", "reports/box", exported, "--profile", writer.Path, "--overwrite").ExpectExitCode(0)
	harness.ExpectFileTree(t, exported, extended)

	amended := writeTemporaryTree(t, createBag("", "sha256", map[string]string{"letter": "amended", "photo": "photo"}))
	cluster.RunCommand("import", amended, "reports/box", "--profile", writer.Path, "--overwrite", "--skip-bag-check").ExpectExitCode(0)
	cluster.RunCommand("import", amended, "reports/box", "--profile", writer.Path).ExpectExitCode(0)
}

func TestImportReportsABagThatAConcurrentOneHasInvalidated(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{UsesBreakpoints: true, PausesRotation: true})
	cluster.PutDocuments(testcluster.Documents{"b/first": nil}) // The marker of the bucket must not reach the breakpoint.
	command := cluster.NewCommand("import", writeTemporaryTree(t, createBag("", "sha256", map[string]string{"letter": "letter"})), "b/box")
	testassert.RequireNoError(t, cluster.Breakpoints.Arm(breakpoint.ReceiverWritesKeys))
	testassert.RequireNoError(t, command.Start())
	cluster.WaitUntil("a receiver has a tag file", func(context.Context) error { return cluster.Breakpoints.CheckStopped() })
	testassert.RequireNoError(t, command.Process.Signal(syscall.SIGSTOP))
	cluster.WaitForStoppedProcess(command.Process.Pid)
	testassert.RequireNoError(t, cluster.Breakpoints.Release())
	cluster.PutDocuments(testcluster.Documents{"b/box/manifest-md5.txt": []byte("of another bag")})
	testassert.RequireNoError(t, command.Process.Signal(syscall.SIGCONT))
	harness.ExpectOutputText(t, command.WaitForOutput().ExpectExitCode(1).Stderr, "manifest-md5.txt")
	harness.ExpectListedNames(t, cluster.Client, client.ListOptions{Prefix: "b/box/data/"})
}

func TestFirstTagFileReservesThePrefixOfItsBag(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true})
	harness.CreateCollection(t, cluster, "reports")
	administrator := cluster.OpenClient(cluster.GetAdminProfilePath(), client.Options{})
	first, second := createBag("", "sha256", map[string]string{"letter": "letter"}), createBag("", "md5", map[string]string{"letter": "LETTER"})
	for _, role := range []protocol.Role{protocol.RoleDepositor, protocol.RoleWriter} {
		profilePath := harness.InviteToCollections(t, cluster, role, "reports").Path
		newImport := func(files testcluster.Documents, prefix string) *testcluster.Command {
			return cluster.NewCommand("import", writeTemporaryTree(t, files), prefix, "--profile", profilePath)
		}
		expectExportedBag := func(prefix string, files testcluster.Documents) {
			exported := t.TempDir()
			cluster.RunCommand("export", prefix, exported, "--profile", cluster.GetAdminProfilePath()).ExpectExitCode(0)
			harness.ExpectFileTree(t, exported, files)
		}

		// This is the state of an import that is interrupted or slow after its first store.
		prefix := fmt.Sprintf("reports/%s/", role)
		cluster.RunCommand("import", writeTemporaryTree(t, first), prefix, "--profile", profilePath).ExpectExitCode(0)
		for _, path := range first.ListNames()[1:] {
			testassert.RequireNoError(t, administrator.Delete(t.Context(), prefix+path, client.DeleteOptions{}))
		}
		cluster.RunCommand("import", writeTemporaryTree(t, second), prefix, "--profile", profilePath).ExpectExitCode(1)
		cluster.RunCommand("import", writeTemporaryTree(t, first), prefix, "--profile", profilePath).ExpectExitCode(0)
		expectExportedBag(prefix, first)

		for attempt := range 3 {
			prefix := fmt.Sprintf("reports/%s-%d/", role, attempt)
			firstImport, secondImport := newImport(first, prefix), newImport(second, prefix)
			testassert.RequireNoError(t, errors.Join(firstImport.Start(), secondImport.Start()))
			if firstImport.WaitForOutput().ExitCode == 0 {
				secondImport.WaitForOutput().ExpectExitCode(1)
				expectExportedBag(prefix, first)
			} else {
				secondImport.WaitForOutput().ExpectExitCode(0)
				expectExportedBag(prefix, second)
			}
		}
	}
}
