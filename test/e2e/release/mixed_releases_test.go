package release

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"custody/client"
	"custody/internal/network/session"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// compareReplicas returns an error unless each witness of group 0 reports the same position, and the same holder and copy of each object.
func compareReplicas(ctx context.Context, c *testcluster.Cluster, witnesses []*testcluster.Peer, objects []protocol.ObjectID) error {
	var states []string
	for _, witness := range witnesses {
		request := &protocol.GroupRequest{Body: protocol.Operation{Message: &protocol.ReadReplica{Objects: objects}}}
		response, err := session.Call[*protocol.GroupResponse](ctx, c.Admin.GetSession(), witness.ID, request)
		if err != nil {
			return err
		}
		report, err := protocol.CastReply[*protocol.ReplicaReport](response.Body.Message, nil)
		if err != nil {
			return err
		}
		state := fmt.Sprint(report.Applied, report.Voters)
		for index := range objects {
			state += fmt.Sprint(report.Objects[index].Location.Holder, report.Objects[index].Location.Copy)
		}
		states = append(states, state)
	}
	if distinct := slices.Compact(states); len(distinct) != 1 {
		return fmt.Errorf("the replicas report %q", distinct)
	}
	return nil
}

func TestHalfOfThePeersRunThePreviousRelease(t *testing.T) {
	t.Parallel()
	binaryPath := harness.BuildPreviousRelease(t)
	c := testcluster.Start(t, testcluster.Options{PeerCount: 12, GroupCount: 1, WitnessCount: 5, InitBinary: binaryPath})
	// Half of the witnesses and half of the others restart with the previous release.
	witnesses := c.GetWitnesses(0)
	peers := slices.Concat(witnesses, slices.DeleteFunc(slices.Clone(c.GetPeers()), func(peer *testcluster.Peer) bool { return slices.Contains(witnesses, peer) }))
	for index := 0; index < len(peers); index += 2 {
		c.StopPeer(peers[index])
		testcluster.UseBinary(binaryPath, peers[index])
		c.StartPeer(peers[index])
	}
	documents := testcluster.GenerateDocuments("mixed", 40, 1000)
	c.PutDocuments(documents)
	var objects []protocol.ObjectID
	for name := range documents {
		objects = append(objects, c.StatDocument(name).ObjectID)
	}
	testassert.RequireNoError(t, c.Client.Delete(t.Context(), "mixed/0", client.DeleteOptions{}))
	delete(documents, "mixed/0")
	documents["mixed/1"] = []byte("overwritten")
	c.PutDocuments(testcluster.Documents{"mixed/1": documents["mixed/1"]})
	c.WaitForHandoffs(3, documents.ListNames()...)

	// One witness of each release evacuates, and at least one of each remains.
	for _, peer := range slices.Concat(witnesses[:2], peers[10:]) {
		harness.RunOnPeerDirectory(c, peer, "danger", "--wait").ExpectExitCode(0)
	}
	c.WaitForFullStrength()
	c.WaitForHandoffs(1, documents.ListNames()...)
	c.ExpectDocuments(documents)
	c.PauseRotation()
	c.WaitForSingleCopies(len(documents))
	c.WaitUntil("the replicas are equal", func(ctx context.Context) error { return compareReplicas(ctx, c, c.GetWitnesses(0), objects) })
}

// Such a holder asks every group about its unlabelled bytes, which the two releases do with different messages.
func TestHolderBecomesSafeAfterAPowerFailureBesideWitnessesOfTheOtherRelease(t *testing.T) {
	t.Parallel()
	binaryPath := harness.BuildPreviousRelease(t)
	for name, binaries := range map[string]struct{ witness, holder string }{"upgraded holder": {witness: binaryPath}, "upgraded witnesses": {holder: binaryPath}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{PeerCount: 7, GroupCount: 1, InitBinary: binaryPath, PausesRotation: true})
			restartWithBinary(c, binaries.witness, c.GetWitnesses(0)...)
			restartWithBinary(c, binaries.holder, harness.ListNonWitnesses(c)...)
			documents := harness.StoreGeneratedDocuments(c, 20)
			holder, _ := harness.FindLargestHolder(c, documents)
			c.CutPower(holder)
			testassert.RequireNoError(t, os.Remove(filepath.Join(filepath.Dir(harness.GetLabelsPath(holder)), "checksum")))
			c.StartPeer(holder)
			harness.RunOnPeerDirectory(c, holder, "danger", "--wait").ExpectExitCode(0)
			harness.ExpectEmptyDisk(t, holder)
			c.ExpectDocuments(documents)
		})
	}
}
