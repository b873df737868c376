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
