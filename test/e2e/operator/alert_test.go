package operator

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"custody/internal/core/directory"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/internal/storage/datadir"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// saveLongAbsence writes an expired record with an absence of 8 days to the directory file of a stopped peer.
func saveLongAbsence(t *testing.T, peer *testcluster.Peer, absent protocol.PeerRecord) {
	t.Helper()
	table := harness.ReadSavedTable(t, peer)
	absent.AbsentSince = protocol.NewTimestamp(time.Now().Add(-8 * 24 * time.Hour))
	table.Peers.MergePeer(absent)
	table.Peers.ExpirePeer(absent.ID)
	locked, err := testassert.RequireValue(datadir.Open(peer.DataDirectory)).Lock()
	testassert.RequireNoError(t, err)
	testassert.RequireNoError(t, errors.Join(locked.SaveTable(locked.EncodeTable(table, datadir.RetainAll)), locked.Close()))
}

func TestAlertWaitsForAnExpiredHolder(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	documents := testcluster.GenerateDocuments("a", 1, 100)
	cluster.PutDocuments(documents)
	holder, witnesses := cluster.GetHolder(documents.ListNames()[0]), cluster.GetWitnesses(0)
	unused := slices.DeleteFunc(slices.Clone(cluster.GetPeers()), func(peer *testcluster.Peer) bool { return peer == holder || slices.Contains(witnesses, peer) })
	records := map[*testcluster.Peer]protocol.PeerRecord{}
	for _, peer := range cluster.GetPeers() {
		records[peer] = testassert.RequireValue(cluster.Admin.GetPeerStatus(t.Context(), peer.ID, protocol.GetPeerStatus{})).Record
		peer.Kill()
	}
	for _, peer := range cluster.GetPeers() {
		if peer != holder && peer != unused[0] {
			saveLongAbsence(t, peer, records[holder])
			saveLongAbsence(t, peer, records[unused[0]])
			cluster.StartPeer(peer)
		}
	}
	cluster.WaitForGroup(0)

	command := cluster.NewCommand("alert", "--json", "--wait", "--timeout", "20s", "--domain", records[unused[1]].Domain)
	command.Env = append(command.Environ(), "XDG_CACHE_HOME="+t.TempDir())
	evacuation := testcluster.ParseJSON[struct {
		Evacuation struct {
			RemainingPeers   []protocol.PeerID `json:"remaining_peers"`
			CopyCount        int               `json:"copy_count"`
			ExpiredPeerCount int               `json:"expired_peer_count"`
		}
	}](command.WaitForOutput().ExpectExitCode(4)).Evacuation
	if !slices.Equal(evacuation.RemainingPeers, []protocol.PeerID{holder.ID}) || evacuation.CopyCount != 1 || evacuation.ExpiredPeerCount != 1 {
		t.Errorf("evacuation = %+v, expected the holder %s with 1 copy, and 1 other expired peer", evacuation, holder.ID)
	}
}

func TestDomainAlertNamesAnExpiredHolder(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	harness.StoreGeneratedDocuments(cluster, 1)
	holder, witnesses := cluster.GetHolder("papers/0"), cluster.GetWitnesses(0)
	other := slices.DeleteFunc(harness.ListNonWitnesses(cluster), func(peer *testcluster.Peer) bool { return peer == holder })[0]
	domain, otherDomain := getPeerDomain(t, cluster, holder), getPeerDomain(t, cluster, other)
	holder.Kill()
	harness.WaitForListedPeer(cluster, holder, "the holder is absent", func(row admin.Peer) bool { return row.State == admin.StateAbsent })
	cluster.WaitUntil("the group reports the holder's domain", func(ctx context.Context) error {
		_, status, err := cluster.Admin.GetGroupStatus(ctx, 0, protocol.GetGroupStatus{IncludeHolders: true})
		if err == nil && status.Holders[0].Domain != domain {
			return errors.New("it has another")
		}
		return err
	})
	// Only the witnesses keep the record of a holder.
	cluster.Admin.GetSession().AccessTable(func(table *directory.Table) { table.Peers.ExpirePeer(holder.ID) })
	scope := admin.AlertScope{Domain: domain}
	for _, scope.Peers = range [][]protocol.PeerID{nil, {other.ID}} {
		result := testassert.RequireValue(cluster.Admin.RaiseAlert(t.Context(), scope))
		if !slices.Equal(result.UnreachablePeers, []protocol.PeerID{holder.ID}) || len(result.Peers) != 1+len(scope.Peers) {
			t.Fatalf("the result is %+v, expected the unreachable holder %s", result, holder.ID)
		}
		harness.WaitForListedPeer(cluster, holder, "the holder is alerted", func(row admin.Peer) bool { return row.IsAlerted && row.StrandedCount == 1 })
		testassert.RequireValue(cluster.Admin.ClearAlert(t.Context(), scope))
		harness.WaitForListedPeer(cluster, holder, "its alert has ended", func(row admin.Peer) bool { return !row.IsAlerted })
	}
	testassert.RequireValue(cluster.Admin.RaiseAlert(t.Context(), admin.AlertScope{Domain: domain}))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	roundCount := 0
	progress, err := cluster.Admin.WaitUntilEmpty(ctx, admin.AlertScope{Domain: domain}, func(admin.Evacuation) {
		if roundCount++; roundCount > 1 {
			cancel()
			return
		}
		cluster.Admin.GetSession().AccessTable(func(table *directory.Table) {
			record, _ := table.Peers.GetPeer(holder.ID)
			table.Peers.MergePeer(protocol.PeerRecord{ID: holder.ID, Revision: record.Revision + 2, Address: holder.Host.Listen.String(), Domain: "moved", AbsentSince: record.AbsentSince})
		})
	})
	if err == nil || !slices.Equal(progress.RemainingPeers, []protocol.PeerID{holder.ID}) {
		t.Errorf("the evacuation is %+v with error %v, expected the holder although its domain has changed", progress, err)
	}

	cluster.Admin.GetSession().AccessTable(func(table *directory.Table) { table.Peers.ExpirePeer(holder.ID) })
	harness.KillEachPeer(witnesses)
	for _, alertedDomain := range []string{otherDomain, "unlisted"} {
		if result := testassert.RequireValue(cluster.Admin.RaiseAlert(t.Context(), admin.AlertScope{Domain: alertedDomain})); !result.MayLackExpiredHolders {
			t.Errorf("the result for %q is %+v, expected it to be incomplete without the group", alertedDomain, result)
		}
	}
}
