package parity

import (
	"bytes"
	"context"
	"errors"
	"testing"

	"custody/client"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// No peer has space for the parity of a chunk, but each has for that of the manifest.
func TestVerifyAgainstOriginalsRefusesUnprotectedChunks(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 12, GroupCount: 1, PausesRotation: true, ConfigurePeers: func(peers []*testcluster.Peer) {
		for _, peer := range peers {
			peer.Arguments = append(peer.Arguments, "--max-storage=12MB")
		}
	}})
	contents, directory := harness.GenerateSeededBytes(1, 2*protocol.MaxChunkSize), t.TempDir()
	harness.WriteFileTree(t, directory, testcluster.Documents{"video": contents})
	testassert.RequireValue(cluster.Client.Put(t.Context(), "films/video", bytes.NewReader(contents), client.PutOptions{ExpectedSize: client.MaxUnchunkedSize + 1}))
	cluster.RunCommand("settings", "set", "parity=on").ExpectExitCode(0)
	cluster.WaitUntil("the manifest has parity", func(context.Context) error {
		if _, status := cluster.WaitForGroup(0); status.Parity.ObjectCount == 0 {
			return errors.New("the group has no parity object")
		}
		return nil
	})
	output := cluster.RunCommand("verify", "films", "--against", directory)
	if output.ExitCode == 0 {
		t.Fatal("verify has succeeded, expected a refusal")
	}
	harness.ExpectOutputText(t, output.Stderr, "keep the originals")
}
