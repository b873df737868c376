package access

import (
	"context"
	"errors"
	"testing"

	"custody/internal/access/profile"
	"custody/internal/operator/admin"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestRevokeRefusesHolderThatItsDirectoryLacks(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true})
	operator, err := profile.Load(cluster.GetAdminProfilePath())
	testassert.RequireNoError(t, err)
	outdated, err := admin.Open(t.Context(), operator, admin.Options{CacheDirectory: t.TempDir()})
	testassert.RequireNoError(t, err)
	defer outdated.Close()

	joiner := cluster.JoinPeer()
	testcluster.WaitUntil(t, "the new peer holds objects", func(context.Context) error {
		if len(harness.ListNamesOnPeer(cluster, harness.StoreGeneratedDocuments(cluster, 50), joiner)) == 0 {
			return errors.New("no store chose the new peer")
		}
		return nil
	})
	_, err = outdated.RevokeIDs(t.Context(), admin.RevokeOptions{}, joiner.ID)
	testassert.RequireErrorIs(t, err, admin.ErrPeerInUse)
}

func TestDrainDoesNotWaitForAPeerThatHasLeftMeanwhile(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 7, GroupCount: 1})
	leaving, stopped := harness.ListNonWitnesses(cluster)[0], harness.ListNonWitnesses(cluster)[1]
	stopped.Kill()
	command := cluster.NewCommand("revoke", "--drain", leaving.ID.String(), stopped.ID.String())
	testassert.RequireNoError(t, command.Start())
	harness.WaitForListedPeer(cluster, leaving, "the drain has begun", func(row admin.Peer) bool { return row.State == admin.StateLeaving })
	harness.RunOnPeerDirectory(cluster, leaving, "leave").ExpectExitCode(0)
	cluster.StartPeer(stopped)
	command.WaitForOutput().ExpectExitCode(0)
}

func TestRevokePeer(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true})
	documents := harness.StoreGeneratedDocuments(cluster, 200)
	drained := cluster.GetHolder("papers/0")
	if code := cluster.RunCommand("revoke", drained.ID.String(), "--json").ExpectExitCode(4).GetErrorCode(); code != "peer_in_use" {
		t.Fatalf("error.code is %q, expected peer_in_use", code)
	}
	cluster.RunCommand("revoke", drained.ID.String(), "--drain").ExpectExitCode(0)
	harness.ExpectEmptyDisk(t, drained)
	cluster.ExpectDocuments(documents)

	seized := cluster.GetHolder("papers/0")
	names := harness.ListNamesOnPeer(cluster, documents, seized)
	cluster.RunCommand("revoke", seized.ID.String(), "--force").ExpectExitCode(0)
	cluster.WaitForSurvey("the revoked peer has lost its replicas, and its objects are lost", func(survey *admin.Survey) bool {
		peer := harness.FindSurveyedPeer(survey, seized.ID)
		return peer.State == admin.StateRevoked && peer.ReplicaCount == 0 && survey.Status.LostCount == int64(len(names)) && survey.Status.StrandedCount == 0
	})
	cluster.RunCommand("get", "papers/0", "-", "--timeout", "5s").ExpectExitCode(4)
	listed := testcluster.ParseJSONLines[struct{ Name string }](cluster.RunCommand("ls", "--holder", seized.ID.String(), "--json").ExpectExitCode(0))
	if len(listed) != len(names) {
		t.Errorf("ls --holder lists %d documents of the revoked peer, expected %d", len(listed), len(names))
	}

	unused := cluster.JoinPeer()
	cluster.WaitForSurvey("the new peer is known", func(survey *admin.Survey) bool { return harness.FindSurveyedPeer(survey, unused.ID).IsReachable })
	cluster.RunCommand("revoke", unused.ID.String()).ExpectExitCode(0)
}
