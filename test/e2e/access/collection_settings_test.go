package access

import (
	"net/http"
	"slices"
	"testing"

	"custody/client"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testcluster"
)

func TestAHoldRefusesEveryDeleteAndOverwriteAlsoAfterTheLossOfItsGroup(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 9, GroupCount: 1, PausesRotation: true})
	harness.CreateCollection(t, cluster, "letters")
	writer, file := harness.InviteToCollections(t, cluster, protocol.RoleWriter, "letters").Path, harness.WriteInputFile(t, "file", "other")
	documents := testcluster.GenerateDocuments("letters/", 3, 100)
	stored := harness.PutWithClient(t, cluster.OpenClient(writer, client.Options{}), documents)
	name := stored[0].Name
	cluster.RunCommand("collection", "set", "letters", "hold=maybe").ExpectExitCode(2)
	expectDenial(t, cluster, writer, "collection", "set", "letters", "hold=on")
	if changed := harness.RunReportCommand[admin.Collection](t, cluster, 0, "collection", "set", "letters", "Hold = On"); !changed.IsHeld {
		t.Fatalf("the collection is %+v", changed)
	}
	expectHold := func() {
		t.Helper()
		for _, profilePath := range []string{writer, cluster.GetAdminProfilePath()} {
			expectDenial(t, cluster, profilePath, "rm", name)
			expectDenial(t, cluster, profilePath, "rm", "--object-id", stored[0].ObjectID.String())
			expectDenial(t, cluster, profilePath, "put", name, file)
		}
		harness.ExpectWithClient(t, cluster.OpenClient(writer, client.Options{}), documents)
	}
	expectHold()
	gateway := harness.StartGateway(t, writer)
	gateway.SendRequest("DELETE", "/"+name, "").ExpectResult(t, http.StatusForbidden, "AccessDenied")
	gateway.StoreObject(t, "/letters/added", "added")
	documents["letters/added"] = []byte("added")

	harness.DestroyPeers(cluster, slices.Clone(cluster.GetWitnesses(0))...)
	harness.WaitForExitCode(t, cluster, 0, "recover-group", "0", "--accept-lost-writes", "--accept-stale", "--accept-loss")
	expectHold()
	cluster.RunCommand("collection", "set", "letters", "hold=off").ExpectExitCode(0)
	cluster.RunCommand("rm", name, "--profile", writer).ExpectExitCode(0)
}
