package access

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"custody/client"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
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

func TestACollectionRotatesByItsOwnEpochUntilItsHolderIsInDanger(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, Epoch: time.Second})
	harness.CreateCollection(t, cluster, "video")
	cluster.RunCommand("collection", "set", "video", "epoch=24h").ExpectExitCode(0)
	harness.SpreadOrders(cluster)
	archive, documents := cluster.OpenClient(cluster.GetAdminProfilePath(), client.Options{}), testcluster.GenerateDocuments("video/", 8, 100)
	harness.PutWithClient(t, archive, documents)
	cluster.PutDocuments(testcluster.Documents{"papers/a": []byte("contents")})
	getRecords := func() (records []client.Record) {
		for _, name := range documents.ListNames() {
			records = append(records, testassert.RequireValue(archive.StatRecord(t.Context(), name)))
		}
		return records
	}
	// The first hold of a store is uniform over its epoch, so a document may move once.
	before := getRecords()
	cluster.WaitForHandoffs(5, "papers/a")
	for index, record := range getRecords() {
		if record.Epoch > before[index].Epoch+1 {
			t.Errorf("%s has moved %d times", record.Name, record.Epoch-before[index].Epoch)
		}
	}

	holder := cluster.GetPeer(getRecords()[0].Holder)
	harness.RunOnPeerDirectory(cluster, holder, "danger", "--wait").ExpectExitCode(0)
	if slices.ContainsFunc(getRecords(), func(record client.Record) bool { return record.Holder == holder.ID }) {
		t.Error("a peer in danger still holds a document")
	}

	cluster.RunCommand("collection", "set", "video", "epoch=default").ExpectExitCode(0)
	before = getRecords()
	cluster.WaitUntil("every document rotates again", func(context.Context) error {
		for index, record := range getRecords() {
			if record.Epoch < before[index].Epoch+2 {
				return fmt.Errorf("%s is in epoch %d", record.Name, record.Epoch)
			}
		}
		return nil
	})
	harness.ExpectWithClient(t, archive, documents)
}
