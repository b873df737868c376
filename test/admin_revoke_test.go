package test

import (
	"context"
	"errors"
	"testing"

	"custody/internal/access/profile"
	"custody/internal/operator/admin"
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
		if len(listNamesOnPeer(cluster, storeGeneratedDocuments(cluster, 50), joiner)) == 0 {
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
	leaving, stopped := listNonWitnesses(cluster)[0], listNonWitnesses(cluster)[1]
	stopped.Kill()
	command := cluster.NewCommand("revoke", "--drain", leaving.ID.String(), stopped.ID.String())
	testassert.RequireNoError(t, command.Start())
	waitForListedPeer(cluster, leaving, "the drain has begun", func(row admin.Peer) bool { return row.State == admin.StateLeaving })
	runOnPeerDirectory(cluster, leaving, "leave").ExpectExitCode(0)
	cluster.StartPeer(stopped)
	command.WaitForOutput().ExpectExitCode(0)
}
