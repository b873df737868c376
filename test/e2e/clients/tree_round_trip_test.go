package clients

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/unicode/norm"

	"custody/client"
	"custody/internal/frontend/filetree"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func putWithAttributes(t *testing.T, cluster *testcluster.Cluster, name, text, contentType string, metadata map[string]string) {
	t.Helper()
	testassert.RequireValue(harness.PutText(t.Context(), cluster.Client, name, text, client.PutOptions{ContentType: contentType, Metadata: metadata}))
}

// expectAttributes compares the modification time only if metadata has one.
func expectAttributes(t *testing.T, cluster *testcluster.Cluster, name, contentType string, metadata map[string]string) {
	t.Helper()
	actual := cluster.StatDocument(name)
	if metadata["mtime"] == "" {
		delete(actual.Metadata, "mtime")
	}
	if actual.ContentType != contentType || !maps.Equal(actual.Metadata, metadata) {
		t.Errorf("%s has the type %q and the metadata %v, expected %q and %v", name, actual.ContentType, actual.Metadata, contentType, metadata)
	}
}

func TestTreeSurvivesExportCopyAndImport(t *testing.T) {
	t.Parallel()
	cluster, root := harness.StartSmallCluster(t, false), t.TempDir()
	exported, copied := filepath.Join(root, "exported"), filepath.Join(root, "copied")
	fileMetadata := map[string]string{"origin": "box \"7\"\n", ":Cache-Control": "no-store", "mtime": "123456789.5", "md5chksum": "digest"}
	directoryMetadata := map[string]string{"mode": "493"}
	putWithAttributes(t, cluster, "b/old/box/statement", "statement", "text/x-testimony", fileMetadata)
	putWithAttributes(t, cluster, "b/old/box/plain", "plain", "", nil)
	putWithAttributes(t, cluster, "b/old/box/", "", "application/x-directory", directoryMetadata)
	putWithAttributes(t, cluster, "b/old/", "", "application/x-root", nil)
	putWithAttributes(t, cluster, "b/old/withdrawn/empty/", "", "", nil)
	harness.ExpectTreeSummary(t, cluster.RunCommand("export", "b/old", exported, "--json"), 0, harness.TreeSummary{CopiedCount: 5})
	testassert.RequireNoError(t, exec.Command("cp", "-r", exported, copied).Run()) // It keeps neither times nor extended attributes.

	harness.ExpectTreeSummary(t, cluster.RunCommand("import", copied, "b/new", "--json"), 0, harness.TreeSummary{CopiedCount: 5})
	harness.ExpectListedNames(t, cluster.Client, client.ListOptions{Prefix: "b/new/"}, "b/new/", "b/new/box/", "b/new/box/plain", "b/new/box/statement", "b/new/withdrawn/empty/")
	expectAttributes(t, cluster, "b/new/box/statement", "text/x-testimony", fileMetadata)
	expectAttributes(t, cluster, "b/new/box/plain", "", nil)
	expectAttributes(t, cluster, "b/new/box/", "application/x-directory", directoryMetadata)
	expectAttributes(t, cluster, "b/new/", "application/x-root", nil)
	harness.ExpectTreeSummary(t, cluster.RunCommand("import", copied, "b/old", "--json"), 0, harness.TreeSummary{UnchangedCount: 5})
	harness.ExpectOutputText(t, cluster.RunCommand("verify", "b/new", "--against", copied).ExpectExitCode(0).Stdout, "0 extra")

	// An edited file keeps what does not describe its former contents, also if only its directory is imported.
	harness.WriteFileTree(t, copied, testcluster.Documents{"box/statement": []byte("edited")})
	cluster.RunCommand("import", filepath.Join(copied, "box"), "b/edited").ExpectExitCode(0)
	expectAttributes(t, cluster, "b/edited/statement", "text/x-testimony", map[string]string{"origin": fileMetadata["origin"], ":Cache-Control": "no-store"})
	if actual := cluster.StatDocument("b/edited/statement").Metadata["mtime"]; actual == fileMetadata["mtime"] {
		t.Errorf("mtime is %s, expected the time of the edit", actual)
	}

	testassert.RequireNoError(t, os.Mkdir(filepath.Join(exported, "unstored"), 0o700))
	harness.ExpectOutputText(t, cluster.RunCommand("verify", "b/old", "--against", exported).ExpectExitCode(1).Stdout, "1 absent")
}

func TestRepeatedExportUpdatesTheAttributeFile(t *testing.T) {
	t.Parallel()
	cluster, destination := harness.StartSmallCluster(t, false), t.TempDir()
	attributePath := filepath.Join(destination, filetree.AttributeFileName)
	putWithAttributes(t, cluster, "b/first/a", "a", "text/a", nil)
	putWithAttributes(t, cluster, "b/second/b", "b", "text/b", nil)
	harness.WriteFileTree(t, destination, testcluster.Documents{"a": []byte("a")}) // A killed export has left it without its line.
	harness.ExpectTreeSummary(t, cluster.RunCommand("export", "b/first", destination, "--json"), 0, harness.TreeSummary{UnchangedCount: 1})
	cluster.RunCommand("export", "b/second", destination).ExpectExitCode(0)
	harness.ExpectOutputText(t, string(testassert.RequireValue(os.ReadFile(attributePath))), "text/a", "text/b")

	cluster.PutDocuments(testcluster.Documents{"b/first/a": []byte("a"), "b/first/b": []byte("other")})
	cluster.RunCommand("export", "b/first", destination, "--overwrite").ExpectExitCode(0)
	harness.ExpectFileTree(t, destination, testcluster.Documents{"a": []byte("a"), "b": []byte("other")})
}

func TestImportErasesNoAttributes(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartSmallCluster(t, false), t.TempDir()
	putWithAttributes(t, cluster, "b/a", "first", "text/x-testimony", map[string]string{"origin": "box", "md5chksum": "digest"})
	for _, flag := range []string{"--overwrite", "--force"} {
		harness.WriteFileTree(t, source, testcluster.Documents{"a": []byte(flag)})
		harness.ExpectTreeSummary(t, cluster.RunCommand("import", source, "b", flag, "--json"), 0, harness.TreeSummary{CopiedCount: 1})
		expectAttributes(t, cluster, "b/a", "text/x-testimony", map[string]string{"origin": "box"})
	}
	harness.WriteFileTree(t, source, testcluster.Documents{filetree.AttributeFileName: []byte(`{"name": "a", "content_type": "text/plain"}`)})
	harness.ExpectOutputText(t, cluster.RunCommand("import", source, "b").ExpectExitCode(1).Stderr, "another content type")
	cluster.RunCommand("import", source, "b", "--overwrite").ExpectExitCode(0)
	expectAttributes(t, cluster, "b/a", "text/plain", map[string]string{"origin": "box"})
}

func TestTreeCommandsReportTheAttributesThatTheyOmit(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartSmallCluster(t, false), t.TempDir()
	putWithAttributes(t, cluster, "b/old/typed", "typed", "text/plain", nil)
	putWithAttributes(t, cluster, "b/old/latin1", "latin1", "", map[string]string{"origin": "K\xf6ln"})
	putWithAttributes(t, cluster, "b/old/"+filetree.AttributeFileName, "document", "", nil)
	output := cluster.RunCommand("export", "b/old", directory, "--json")
	harness.ExpectTreeSummary(t, output, 1, harness.TreeSummary{CopiedCount: 1, FailedCount: 2})
	harness.ExpectOutputText(t, output.Stderr, "not valid UTF-8", "the name is that of the file")

	testassert.RequireNoError(t, os.Rename(filepath.Join(directory, "typed"), filepath.Join(directory, "renamed")))
	harness.ExpectOutputText(t, cluster.RunCommand("import", directory, "b/renamed").ExpectExitCode(0).Stderr, "a renamed file", `"typed"`)
	harness.WriteFileTree(t, directory, testcluster.Documents{filetree.AttributeFileName: []byte("\n{\"name\": \"ren")})
	harness.ExpectOutputText(t, cluster.RunCommand("import", directory, "b/truncated").ExpectExitCode(1).Stderr, "line 2")
	harness.ExpectListedNames(t, cluster.Client, client.ListOptions{Prefix: "b/truncated/"})
}

func writeNormalizedTree(t *testing.T, form norm.Form, files testcluster.Documents) (directory string) {
	directory = t.TempDir()
	for path, contents := range files {
		harness.WriteFileTree(t, directory, testcluster.Documents{form.String(path): contents})
	}
	return directory
}

func TestImportStoresOneDocumentForEverySpellingOfAFile(t *testing.T) {
	t.Parallel()
	cluster, source := testcluster.Start(t, testcluster.Options{GroupCount: 8, PausesRotation: true}), t.TempDir()
	const prefix, mixedPath = "b/M\u00fcller", "K\u00f6hler/r\u00e9sume\u0301.txt"
	files := testcluster.GenerateDocuments("Zo\u00eb", 60, 10)
	files[mixedPath], files["index.txt"] = []byte("mixed"), []byte("index")
	harness.WriteFileTree(t, source, files)
	cluster.RunCommand("import", source, prefix).ExpectExitCode(0)
	for _, form := range []norm.Form{norm.NFD, norm.NFC} {
		copied := writeNormalizedTree(t, form, files)
		harness.ExpectTreeSummary(t, cluster.RunCommand("import", copied, form.String(prefix), "--json"), 0, harness.TreeSummary{UnchangedCount: len(files)})
		harness.ExpectOutputText(t, cluster.RunCommand("verify", prefix, "--against", copied).ExpectExitCode(0).Stdout, "Checked 62", "0 extra")
		harness.ExpectOutputText(t, cluster.RunCommand("verify", form.String(prefix), "--against", copied).ExpectExitCode(0).Stdout, "Checked 62", "0 extra")
	}

	edited := writeNormalizedTree(t, norm.NFD, testcluster.Documents{mixedPath: []byte("edited")})
	harness.ExpectOutputText(t, cluster.RunCommand("import", edited, prefix).ExpectExitCode(1).Stderr, "Unicode normalization")
	harness.ExpectOutputText(t, cluster.RunCommand("verify", prefix, "--against", edited).ExpectExitCode(1).Stdout, "1 different, 0 absent, 61 extra")
	cluster.RunCommand("import", edited, prefix, "--overwrite").ExpectExitCode(0)
	cluster.ExpectDocuments(testcluster.Documents{prefix + "/" + mixedPath: []byte("edited")})

	// Two files of one tree are two documents.
	harness.WriteFileTree(t, edited, testcluster.Documents{mixedPath: []byte("edited"), norm.NFD.String(mixedPath): []byte("twin")})
	harness.ExpectTreeSummary(t, cluster.RunCommand("import", edited, prefix, "--overwrite", "--json"), 0, harness.TreeSummary{CopiedCount: 1, UnchangedCount: 1})
	cluster.ExpectDocuments(testcluster.Documents{prefix + "/" + mixedPath: []byte("edited"), prefix + "/" + norm.NFD.String(mixedPath): []byte("twin")})
	harness.ExpectTreeSummary(t, cluster.RunCommand("import", writeNormalizedTree(t, norm.NFC, testcluster.Documents{mixedPath: nil}), prefix, "--overwrite", "--json"),
		1, harness.TreeSummary{ConflictCount: 1})
}

func TestImportStoresNoSecondSpellingBesideAnUnavailableGroup(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 12, GroupCount: 8, PausesRotation: true})
	files := testcluster.GenerateDocuments("Zo\u00eb", 100, 10)
	cluster.RunCommand("import", writeNormalizedTree(t, norm.NFC, files), "b").ExpectExitCode(0)
	stopped := cluster.GetWitnesses(0)[:2]
	cluster.PausePeers(stopped...)
	output := cluster.RunCommand("import", writeNormalizedTree(t, norm.NFD, files), "b", "--timeout", "4s", "--json")
	if summary := testcluster.ParseJSON[harness.TreeSummary](output); summary.CopiedCount > 0 || output.ExitCode == 0 || !strings.Contains(output.Stderr, "group") {
		t.Errorf("summary is %+v with exit code %d, expected refusals and no store: %s", summary, output.ExitCode, output.Stderr)
	}
}

func TestRepeatedExportKeepsAnEditedAttributeLine(t *testing.T) {
	t.Parallel()
	cluster, destination := harness.StartSmallCluster(t, false), t.TempDir()
	attributePath := filepath.Join(destination, filetree.AttributeFileName)
	expectLine := func(expected string) {
		t.Helper()
		harness.ExpectOutputText(t, string(testassert.RequireValue(os.ReadFile(attributePath))), expected)
	}
	for _, metadata := range []map[string]string{{"title": "stored"}, {"title": "stored", "year": "1921"}} {
		putWithAttributes(t, cluster, "b/a", "a", "", metadata)
		cluster.RunCommand("export", "b", destination).ExpectExitCode(0)
	}
	expectLine("1921")
	harness.WriteFileTree(t, destination, testcluster.Documents{filetree.AttributeFileName: []byte(`{"name":"a","metadata":{"title":"edited"}}`)})
	for _, metadata := range []map[string]string{nil, {"title": "stored"}} {
		putWithAttributes(t, cluster, "b/a", "a", "", metadata)
		harness.ExpectOutputText(t, cluster.RunCommand("export", "b", destination).ExpectExitCode(1).Stderr, "other values", "--overwrite")
		expectLine("edited")
	}
	cluster.RunCommand("export", "b", destination, "--overwrite").ExpectExitCode(0)
	expectLine("stored")
}

func TestVerifyComparesAFileThatIsNamedLikeAnAttributeFile(t *testing.T) {
	t.Parallel()
	cluster, name := harness.StartSmallCluster(t, false), strings.ToUpper(filetree.AttributeFileName)
	cluster.PutDocuments(testcluster.Documents{"b/" + name: []byte("stored")})
	directory := writeTemporaryTree(t, testcluster.Documents{name: []byte("edited")})
	harness.ExpectOutputText(t, cluster.RunCommand("verify", "b", "--against", directory).ExpectExitCode(1).Stdout, "1 different")
}

func TestDepositorStoresNoSecondSpellingOfAName(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true})
	harness.CreateCollection(t, cluster, "reports")
	depositor, reader := harness.InviteToCollections(t, cluster, protocol.RoleDepositor, "reports"), harness.InviteToCollections(t, cluster, protocol.RoleReader, "reports")
	directory, composed := t.TempDir(), "caf\u00e9"
	harness.WriteFileTree(t, directory, testcluster.Documents{composed + "/menu": []byte("menu")})
	cluster.RunCommand("import", directory, "reports/box", "--profile", depositor.Path).ExpectExitCode(0)
	testassert.RequireNoError(t, os.Rename(filepath.Join(directory, composed), filepath.Join(directory, norm.NFD.String(composed))))
	cluster.RunCommand("import", directory, "reports/box", "--profile", depositor.Path).ExpectExitCode(0)
	harness.ExpectListedNames(t, cluster.OpenClient(reader.Path, client.Options{}), client.ListOptions{Prefix: "reports/"}, "reports/box/"+composed+"/menu")
}

func TestExportFindsItsFilesInADirectoryThatHasBothSpellingsInTheArchive(t *testing.T) {
	t.Parallel()
	cluster, directory := testcluster.Start(t, testcluster.Options{PausesRotation: true}), t.TempDir()
	converted := norm.NFD.String("B\u00f6ll/")
	cluster.PutDocuments(testcluster.Documents{"b/B\u00f6ll/old": []byte("old"), "b/" + converted + "new": []byte("new")})
	files := testcluster.Documents{converted + "old": []byte("old"), converted + "new": []byte("new")}
	harness.WriteFileTree(t, directory, files)
	harness.ExpectTreeSummary(t, cluster.RunCommand("export", "b", directory, "--json"), 0, harness.TreeSummary{UnchangedCount: len(files)})
	harness.ExpectFileTree(t, directory, files)
}

func TestExportKeepsTwinNamesApartInAConvertedDirectory(t *testing.T) {
	t.Parallel()
	cluster, directory := testcluster.Start(t, testcluster.Options{PausesRotation: true}), t.TempDir()
	documents, files := testcluster.Documents{}, testcluster.Documents{}
	for index := range 10 {
		for _, form := range []norm.Form{norm.NFC, norm.NFD} {
			for _, suffix := range []string{"", ".d/file"} {
				name := form.String(fmt.Sprint(index, "\u00e9", suffix))
				documents["b/B\u00f6ll/"+name], files[norm.NFD.String("B\u00f6ll/")+name] = []byte(name), []byte(name)
			}
		}
	}
	cluster.PutDocuments(documents)
	harness.WriteFileTree(t, directory, files)
	harness.ExpectTreeSummary(t, cluster.RunCommand("export", "b", directory, "--overwrite", "--json"), 0, harness.TreeSummary{UnchangedCount: len(files)})
	harness.ExpectFileTree(t, directory, files)
}

func TestExportWritesNoSecondFileBesideAnotherSpelling(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true})
	const composedPath = "K\u00f6hler/caf\u00e9"
	decomposedPath, files := norm.NFD.String(composedPath), testcluster.Documents{composedPath: []byte("first")}
	cluster.PutDocuments(testcluster.Documents{"b/" + composedPath: []byte("first")})
	directory := writeNormalizedTree(t, norm.NFD, files)
	harness.ExpectTreeSummary(t, cluster.RunCommand("export", "b", directory, "--json"), 0, harness.TreeSummary{UnchangedCount: 1})

	cluster.PutDocuments(testcluster.Documents{"b/" + composedPath: []byte("second")})
	harness.ExpectTreeSummary(t, cluster.RunCommand("export", "b", directory, "--json"), 1, harness.TreeSummary{ConflictCount: 1})
	cluster.RunCommand("export", "b", directory, "--overwrite").ExpectExitCode(0)
	harness.ExpectFileTree(t, directory, testcluster.Documents{decomposedPath: []byte("second")})

	// A further document joins the converted directory.
	cluster.PutDocuments(testcluster.Documents{"b/K\u00f6hler/new/file": nil})
	cluster.RunCommand("export", "b", directory).ExpectExitCode(0)
	addedPath := norm.NFD.String("K\u00f6hler/new/file")
	harness.ExpectFileTree(t, directory, testcluster.Documents{decomposedPath: []byte("second"), addedPath: {}})
	cluster.RunCommand("rm", "b/K\u00f6hler/new/file").ExpectExitCode(0)
	testassert.RequireNoError(t, os.RemoveAll(filepath.Join(directory, filepath.Dir(addedPath))))

	// The line of the attribute file has not been converted, and has an edit.
	attributePath := filepath.Join(directory, filepath.Dir(decomposedPath), filetree.AttributeFileName)
	testassert.RequireNoError(t, os.WriteFile(attributePath, []byte(`{"name":"caf\u00e9","content_type":"text/edited"}`), 0o600))
	harness.ExpectOutputText(t, cluster.RunCommand("export", "b", directory).ExpectExitCode(1).Stderr, "other values than the archive")

	// Two documents are two files.
	cluster.PutDocuments(testcluster.Documents{"b/" + decomposedPath: []byte("twin")})
	cluster.RunCommand("export", "b", directory, "--overwrite").ExpectExitCode(0)
	harness.ExpectFileTree(t, directory, testcluster.Documents{composedPath: []byte("second"), decomposedPath: []byte("twin")})
}
