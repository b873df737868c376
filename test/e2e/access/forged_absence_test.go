package access

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"custody/internal/core/directory"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
)

func TestRevokeAbsentForIgnoresTheReportsThatOnePeerHasForged(t *testing.T) {
	t.Parallel()
	c := startAccessCluster(t)
	stopped, forger := c.nonWitnesses[0], c.loadPeerCaller(c.nonWitnesses[1])
	backdated := testassert.RequireValue(c.Admin.GetPeerStatus(t.Context(), stopped.ID, protocol.GetPeerStatus{})).Record
	stopped.Kill()
	backdated.Revision += 100
	backdated.AbsentSince = protocol.NewTimestamp(time.Now().Add(-1000 * time.Hour))
	ofClient := backdated
	ofClient.ID = harness.InviteProfile(t, c.Cluster, "reader").ID
	for _, peer := range c.GetPeers() {
		if peer != stopped {
			forger.expectCode(peer, controlPath, &protocol.DirectoryEntries{Peers: []protocol.PeerRecord{backdated, ofClient}}, protocol.CodeOK)
		}
	}
	if ids := testassert.RequireValue(c.Admin.ListAbsentPeers(t.Context(), 720*time.Hour)); len(ids) > 0 {
		t.Fatalf("the peers absent for 720 h are %v, expected none", ids)
	}
	c.Admin.GetSession().AccessTable(func(table *directory.Table) {
		if ids := table.Peers.ListAbsentPeers(backdated.AbsentSince); len(ids) != 2 {
			t.Errorf("the directory has forged reports about %v, so the test shows nothing", ids)
		}
	})
	c.WaitUntil("only the stopped peer is absent", func(ctx context.Context) error {
		ids, err := c.Admin.ListAbsentPeers(ctx, time.Millisecond)
		if err == nil && !slices.Equal(ids, []protocol.PeerID{stopped.ID}) {
			err = fmt.Errorf("the absent peers are %v, expected %s", ids, stopped.ID)
		}
		return err
	})
}
