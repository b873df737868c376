package clients

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestPutAndImportStoreMetadata(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, PausesRotation: true})
	path := harness.WriteInputFile(t, "june.txt", "Dear Ada")
	expectMetadata := func(name, expected string) {
		t.Helper()
		record := cluster.StatDocument(name)
		delete(record.Metadata, "mtime")
		if actual := fmt.Sprint(record.ContentType, record.Metadata); actual != expected {
			t.Errorf("%s has %s, expected %s", name, actual, expected)
		}
	}
	cluster.RunCommand("put", "box/one", path, "--meta", "author").ExpectExitCode(2)
	cluster.RunCommand("put", "box/one", path, "--meta", "a=1", "--meta", "A=2").ExpectExitCode(2)
	cluster.RunCommand("put", "box/one", path, "--meta", "Author=Zoë, a=b", "--meta", "date created=1921").ExpectExitCode(0)
	expectMetadata("box/one", "map[author:Zoë, a=b date-created:1921]")
	harness.ExpectOutputText(t, cluster.RunCommand("stat", "box/one").ExpectExitCode(0).Stdout, "author=Zoë, a=b; date-created=1921")

	directory := filepath.Dir(path)
	testassert.RequireNoError(t, os.WriteFile(filepath.Join(directory, "unlisted"), nil, 0o600))
	importTree := func(table string, flags ...string) testcluster.Output {
		return cluster.RunCommand(append([]string{"import", directory, "tree", "--metadata", harness.WriteInputFile(t, "metadata.csv", table)}, flags...)...)
	}
	harness.ExpectOutputText(t, importTree("path,title\njune.txt,June\nJULY.txt,July\n").ExpectExitCode(1).Stderr, `line 3: "JULY.txt"`, "nothing is stored")
	cluster.RunCommand("stat", "tree/june.txt").ExpectExitCode(3)
	const table = "path,title,content-type\njune.txt,June,text/plain\n"
	importTree(table).ExpectExitCode(0)
	expectMetadata("tree/june.txt", "text/plainmap[title:June]")
	expectMetadata("tree/unlisted", "map[]")
	harness.ExpectOutputText(t, importTree(table).ExpectExitCode(0).Stdout, "2 unchanged")
	harness.ExpectOutputText(t, importTree("path,title\njune.txt,Corrected\n").ExpectExitCode(1).Stderr, "metadata.csv", "--overwrite")
	importTree("path,title\njune.txt,Corrected\n", "--overwrite").ExpectExitCode(0)
	expectMetadata("tree/june.txt", "text/plainmap[title:Corrected]")
}

func TestOneLevelListingAndRecursiveRemoval(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true})
	removed := testcluster.GenerateDocuments("box/1921/scans", 100, 10)
	removed["box/1921/"] = nil
	kept := testcluster.Documents{"box/1921": []byte("a"), "box/19210/b": []byte("b"), "box/0": []byte("c"), "other/1921/d": []byte("d")}
	cluster.PutDocuments(removed)
	cluster.PutDocuments(kept)
	expectLevel := func(prefix string, expected ...string) {
		t.Helper()
		var names []string
		for _, row := range testcluster.ParseJSONLines[map[string]any](cluster.RunCommand("ls", "--one-level", prefix, "--json").ExpectExitCode(0)) {
			names = append(names, fmt.Sprint(row["name"], " ", row["is_directory"], " ", row["size"]))
		}
		if !slices.Equal(names, expected) {
			t.Errorf("the level %q is %q, expected %q", prefix, names, expected)
		}
	}
	expectLevel("", "box/ true <nil>", "other/ true <nil>")
	expectLevel("box", "box/1921/ true <nil>", "box/19210/ true <nil>", "box/0 false 1", "box/1921 false 1")
	harness.ExpectOutputText(t, cluster.RunCommand("ls", "--one-level", "box/").ExpectExitCode(0).Stdout, "box/19210/\n", "1 B")

	for _, prefix := range []string{"", "/"} {
		cluster.RunCommand("rm", "-r", "--yes", prefix).ExpectExitCode(2)
	}
	cluster.RunCommand("rm", "-r", "--yes", "box/19").ExpectExitCode(3)
	harness.ExpectOutputText(t, cluster.RunCommand("rm", "-r", "box/1921").ExpectExitCode(2).Stderr, "101 documents", "--yes")
	denied := cluster.RunCommand("rm", "-r", "--yes", "box/1921", "--profile", harness.InviteProfile(t, cluster, "reader").Path).ExpectExitCode(1)
	harness.ExpectOutputText(t, denied.Stdout, "Deleted 0 of 101")
	cluster.ExpectDocuments(removed)

	witnesses := cluster.GetWitnesses(0)
	harness.KillEachPeer(witnesses)
	cluster.RunCommand("rm", "-r", "--yes", "box/1921", "--timeout", "2s").ExpectExitCode(4)
	cluster.RunCommand("ls", "--one-level", "box", "--timeout", "2s").ExpectExitCode(4)
	cluster.StartAllPeers()
	harness.ExpectOutputText(t, cluster.RunCommand("rm", "-r", "--yes", "box/1921").ExpectExitCode(0).Stdout, "Deleted 101 of 101")
	expectLevel("box", "box/19210/ true <nil>", "box/0 false 1", "box/1921 false 1")
	cluster.ExpectDocuments(kept)
}
