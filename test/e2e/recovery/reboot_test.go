package recovery

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"custody/test/e2e/harness"
	"custody/test/testcluster"
)

func TestKilledWitnessVotesAndRebootedOneNamesTheAbsentVoter(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	documents := testcluster.GenerateDocuments("reboot", 4, 100)
	cluster.PutDocuments(documents)
	witnesses := cluster.GetWitnesses(0)
	absent, restarted := witnesses[0], witnesses[1]
	// Without a candidate, the group cannot replace the absent witness.
	for _, peer := range cluster.GetPeers() {
		peer.Kill()
	}
	cluster.StartPeer(restarted)
	cluster.StartPeer(witnesses[2])
	cluster.WaitForGroup(0)

	cluster.CutPower(restarted)
	cluster.StartPeer(restarted)
	cluster.WaitUntil("doctor names the absent witness", func(context.Context) error {
		if output := harness.RunOnPeerDirectory(cluster, restarted, "doctor").Stdout; !strings.Contains(output, "until the peers ["+absent.ID.String()+"]") {
			return fmt.Errorf("doctor prints %q", output)
		}
		return nil
	})

	for _, peer := range cluster.GetPeers() {
		cluster.CutPower(peer)
	}
	cluster.StartAllPeers()
	cluster.ExpectDocuments(documents)
}
