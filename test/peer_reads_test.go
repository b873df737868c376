package test

import (
	"bytes"
	"io"
	"testing"

	"custody/client"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestStalledReadersBlockNeitherReadsNorEvacuation(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true})
	documents := testcluster.GenerateDocuments("b", 1, 24<<20)
	cluster.PutDocuments(documents)
	holder := cluster.GetHolder("b/0")
	var stalled []io.Reader
	for range 8 {
		reader, err := cluster.Client.Get(t.Context(), "b/0", client.GetOptions{})
		testassert.RequireNoError(t, err)
		defer reader.Close()
		stalled = append(stalled, reader)
	}
	cluster.ExpectDocuments(documents)
	cluster.RunCommand("danger", "--data-dir", holder.DataDirectory, "--wait").ExpectExitCode(0)
	expectEmptyDisk(t, holder)
	if contents, err := io.ReadAll(stalled[0]); err != nil || !bytes.Equal(contents, documents["b/0"]) {
		t.Errorf("the resumed read returned %d bytes and error %v, expected the whole document", len(contents), err)
	}
}
