package peers

import (
	"fmt"
	"net"
	"testing"

	"custody/internal/peer/control"
	"custody/internal/protocol"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestConnectionsLeaveDescriptorsForTheStateFile(t *testing.T) {
	t.Parallel()
	const descriptorLimit = 256
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true})
	peer := cluster.GetPeers()[0]
	peer.CommandPrefix = []string{"sh", "-c", fmt.Sprintf(`ulimit -n %d; exec "$0" "$@"`, descriptorLimit)}
	cluster.RestartPeer(peer)

	for range 2 * descriptorLimit {
		conn, err := net.Dial("tcp", peer.Host.Listen.String())
		testassert.RequireNoError(t, err)
		defer conn.Close()
	}
	// The request makes the peer read its state file.
	report, err := control.GetReport(t.Context(), peer.DataDirectory, control.Request{})
	testassert.RequireNoError(t, err)
	if record := report.Status.Record; record.State != protocol.PeerActive || record.Fault != protocol.RefusalNone {
		t.Errorf("the peer announces the state %s and the fault %q, expected active and none", record.State, record.Fault)
	}
}
