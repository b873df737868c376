package clients

import (
	"testing"

	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testcluster"
)

func TestDeleteOfAChunkIsADefiniteRefusal(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 6, GroupCount: 1, PausesRotation: true})
	chunk := protocol.NewChunkID(protocol.ObjectID{}, 1, 1, 0)
	harness.ExpectOutputText(t, cluster.RunCommand("rm", "--object-id", chunk.String()).ExpectExitCode(2).Stderr, "is a chunk")
}
