package release

import (
	"bytes"
	"testing"

	"custody/client"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestArchiveOfThePreviousReleaseStoresNoChunk(t *testing.T) {
	t.Parallel()
	binaryPath := harness.BuildPreviousRelease(t)
	c := testcluster.Start(t, testcluster.Options{
		PeerCount: 6, GroupCount: 1, InitBinary: binaryPath, PausesRotation: true,
		ConfigurePeers: func(peers []*testcluster.Peer) { testcluster.UseBinary(binaryPath, peers...) },
	})
	documents := testcluster.Documents{"films/video": harness.GenerateSeededBytes(1, client.MaxUnchunkedSize+2)}
	harness.PutWithClient(t, c.Client, documents)
	c.WaitForSingleCopies(1)
	oldCommand := c.NewCommand("get", "films/video", "-")
	oldCommand.Path = binaryPath
	if output := oldCommand.WaitForOutput().ExpectExitCode(0).Stdout; output != string(documents["films/video"]) {
		t.Errorf("the previous release has read %d bytes, expected the document", len(output))
	}
	_, err := c.Client.Put(t.Context(), "films/video", bytes.NewReader(nil), client.PutOptions{ExpectedSize: protocol.MaxDocumentSize + 1})
	testassert.RequireErrorIs(t, err, client.ErrTooLarge)
	harness.ExpectOutputText(t, err.Error(), "256 MiB", "custody upgrade finalize")
}
