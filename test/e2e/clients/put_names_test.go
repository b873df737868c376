package clients

import (
	"os"
	"path/filepath"
	"testing"

	"custody/client"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestPutToADirectoryNameReplacesNoOtherDocument(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartSmallCluster(t, false), t.TempDir()
	harness.WriteFileTree(t, source, testcluster.Documents{"a.pdf": []byte("first"), "b.pdf": []byte("second")})
	cluster.RunCommand("put", "letters/1974/", filepath.Join(source, "a.pdf")).ExpectExitCode(0)
	cluster.RunCommand("put", "letters/1974/", filepath.Join(source, "b.pdf")).ExpectExitCode(0)
	cluster.RunCommand("put", "letters/.", filepath.Join(source, "b.pdf")).ExpectExitCode(0)
	cluster.RunCommand("put", "letters/", filepath.Join(source, "a.pdf")).ExpectExitCode(0)
	for _, input := range []string{"-", "/dev/stdin"} {
		command, stdin := cluster.NewCommand("put", "letters/1974/", input), testassert.RequireValue(os.Open(filepath.Join(source, "a.pdf")))
		command.Stdin = stdin
		harness.ExpectOutputText(t, command.WaitForOutput().ExpectExitCode(2).Stderr, "names a directory")
		testassert.RequireNoError(t, stdin.Close())
	}
	cluster.RunCommand("put", "letters/1975/", os.DevNull).ExpectExitCode(0)
	expected := testcluster.Documents{"letters/1974/a.pdf": []byte("first"), "letters/1974/b.pdf": []byte("second"), "letters/1975/": nil}
	expected["letters/a.pdf"], expected["letters/b.pdf"] = []byte("first"), []byte("second")
	harness.ExpectListedNames(t, cluster.Client, client.ListOptions{}, expected.ListNames()...)
	cluster.ExpectDocuments(expected)
}
