package access

import (
	"context"
	"fmt"
	"testing"
	"time"

	"custody/internal/network/session"
	"custody/internal/protocol"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestOnlyAPeerWithoutAReplicaEvictsIdleClients(t *testing.T) {
	t.Parallel()
	const maxHolderConnectionCount, clientCount = 200, 220
	c := startAccessCluster(t)
	holder, witness := c.nonWitnesses[0], c.witnesses[0]
	var opened *session.Session
	countConnections := func(peer *testcluster.Peer) int {
		status, err := session.Call[*protocol.PeerStatus](t.Context(), opened, peer.ID, &protocol.GetPeerStatus{})
		testassert.RequireNoError(t, err)
		return status.Process.ConnectionCount
	}
	membership, options := &c.loadAdministratorProfile().Membership, session.Options{CacheDirectory: t.TempDir()}
	options.Transport.IdleTimeout = time.Hour // On a slow machine, the first clients would otherwise close their own connections before the last has opened.
	for range clientCount {
		var err error
		opened, err = session.Open(t.Context(), membership, options)
		testassert.RequireNoError(t, err)
		defer opened.Close()
		countConnections(holder)
		countConnections(witness)
	}
	c.WaitUntil("the holder has evicted idle connections", func(context.Context) error {
		if count := countConnections(holder); count > maxHolderConnectionCount {
			return fmt.Errorf("connection count is %d, expected at most %d", count, maxHolderConnectionCount)
		}
		return nil
	})
	if count := countConnections(witness); count < clientCount {
		t.Errorf("the witness has %d connections, expected at least %d", count, clientCount)
	}
}
