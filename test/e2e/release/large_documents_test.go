package release

import (
	"bytes"
	"path/filepath"
	"strings"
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

func TestClientOfThePreviousReleaseIsToldToUpgradeInsteadOfMisreadingADocument(t *testing.T) {
	t.Parallel()
	binaryPath := harness.BuildPreviousRelease(t)
	c := testcluster.Start(t, testcluster.Options{PeerCount: 8, GroupCount: 2, PausesRotation: true})
	runOldClient := func(arguments ...string) testcluster.Output {
		command := c.NewCommand(arguments...)
		command.Path = binaryPath
		return command.WaitForOutput()
	}
	expectRefusals := func(commands ...[]string) {
		t.Helper()
		for _, arguments := range commands {
			stderr := runOldClient(arguments...).ExpectExitCode(4).Stderr
			if !strings.Contains(stderr, "upgrade custody") || strings.Contains(stderr, "custody rm") || strings.Contains(stderr, "store the document again") {
				t.Errorf("%q prints %q, expected only the advice to upgrade", arguments, stderr)
			}
		}
	}
	harness.PutWithClient(t, c.Client, testcluster.Documents{"films/video": make([]byte, client.MaxUnchunkedSize+1), "notes/a": []byte("contents")})
	expectRefusals([]string{"get", "films/video", filepath.Join(t.TempDir(), "video")},
		[]string{"stat", "films/video"}, []string{"ls"}, []string{"verify", "films"}, []string{"export", "films", t.TempDir()})
	harness.ExpectOutputText(t, runOldClient("get", "notes/a", "-").ExpectExitCode(0).Stdout, "contents")
	harness.ExpectOutputText(t, runOldClient("ls", "notes/").ExpectExitCode(0).Stdout, "notes/a")

	harness.CreateCollection(t, c, "letters")
	input := harness.WriteInputFile(t, "letter", "contents")
	c.RunCommand("put", "letters/a", input).ExpectExitCode(0)
	expectRefusals([]string{"get", "letters/a", "-"}, []string{"stat", "letters/a"}, []string{"ls", "letters/"}, []string{"put", "letters/b", input})
}
