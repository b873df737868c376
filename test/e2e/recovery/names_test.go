package recovery

import (
	"context"
	"errors"
	"strings"
	"testing"

	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testcluster"
)

func TestListingsNameTheDocumentsOfAHolderThatReturnsAfterARecovery(t *testing.T) {
	t.Parallel()
	cluster, _ := startPausedGroup(t, 1)
	holder := cluster.GetHolder("papers/0")
	holder.Kill()
	harness.DestroyPeers(cluster, cluster.GetWitnesses(0)...)
	cluster.RunCommand("recover-group", "0", "--accept-lost-writes", "--accept-loss", "--accept-stale")
	cluster.PutDocuments(testcluster.GenerateDocuments("other", 1, 100))
	cluster.StartPeer(holder)
	cluster.WaitUntil("the leader adopts the copy", func(ctx context.Context) error {
		_, status, err := cluster.Admin.GetGroupStatus(ctx, 0, protocol.GetGroupStatus{})
		if err == nil && status.NamelessCount == 0 {
			return errors.New("no record is nameless")
		}
		return err
	})
	harness.ExpectOutputText(t, cluster.RunCommand("ls", "papers/").ExpectExitCode(0).Stdout, "papers/0")
	if output := cluster.RunCommand("ls", "other/").ExpectExitCode(0).Stdout; strings.Contains(output, "papers") {
		t.Errorf("ls printed %q, expected only the prefix other/", output)
	}
	cluster.RunCommand("verify", "papers").ExpectExitCode(0)
	gateway := harness.StartGateway(t, cluster.GetClientProfilePath())
	harness.ExpectOutputText(t, gateway.SendRequest("GET", "/", "").Body, "<Name>papers</Name>")
	harness.ExpectOutputText(t, gateway.SendRequest("GET", "/papers?list-type=2&delimiter=/", "").Body, "<Key>0</Key>")
	cluster.RunCommand("recover-group", "0", "--accept-loss").ExpectExitCode(0)
	if _, status, err := cluster.Admin.GetGroupStatus(t.Context(), 0, protocol.GetGroupStatus{}); err != nil || status.NamelessCount != 0 {
		t.Errorf("after another run the status is %+v with error %v, expected no nameless record", status, err)
	}
}
