package harness

import (
	"bytes"
	"context"
	"fmt"
	"testing"

	"custody/client"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// CreateCollection returns once every running peer knows the new collection.
func CreateCollection(t *testing.T, cluster *testcluster.Cluster, name string) admin.Collection {
	t.Helper()
	created := RunReportCommand[admin.Collection](t, cluster, 0, "collection", "create", name)
	SpreadOrders(cluster)
	return created
}

// SpreadOrders exchanges the directory with every peer that is not retired, twice, so that all have the orders of any.
func SpreadOrders(cluster *testcluster.Cluster) {
	for range 2 {
		for _, peer := range cluster.Admin.ListKnownPeers() {
			cluster.WaitUntil(fmt.Sprintf("peer %s has every order", peer.ID), func(ctx context.Context) error {
				if !cluster.GetPeer(peer.ID).IsRunning() {
					return nil
				}
				return cluster.Admin.GetSession().Synchronize(ctx, peer.ID)
			})
		}
	}
	cluster.WaitUntil("the administrator has its keys", cluster.Admin.RefreshDirectory)
}

// InviteToCollections returns the profile of a client that is restricted to collections.
func InviteToCollections(t *testing.T, cluster *testcluster.Cluster, role protocol.Role, collections ...string) admin.Invitation {
	t.Helper()
	var flags []string
	for _, name := range collections {
		flags = append(flags, "--collection", name)
	}
	return InviteProfile(t, cluster, role.String(), flags...)
}

// PutWithClient stores documents through one client.
func PutWithClient(t *testing.T, archive *client.Client, documents testcluster.Documents) (stored []client.Info) {
	t.Helper()
	for _, name := range documents.ListNames() {
		info, err := archive.Put(t.Context(), name, bytes.NewReader(documents[name]), client.PutOptions{})
		testassert.RequireNoError(t, err)
		stored = append(stored, info)
	}
	return stored
}

// ExpectWithClient reads documents through one client.
func ExpectWithClient(t *testing.T, archive *client.Client, documents testcluster.Documents) {
	t.Helper()
	for name, expected := range documents {
		if actual, err := testcluster.ReadDocument(t.Context(), archive, name, client.GetOptions{}); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("%s has %d bytes with error %v, expected its %d bytes", name, len(actual), err, len(expected))
		}
	}
}
