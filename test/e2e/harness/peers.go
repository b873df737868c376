package harness

import (
	"context"
	"fmt"
	"os"
	"slices"
	"testing"

	"custody/internal/operator/admin"
	"custody/internal/peer/control"
	"custody/internal/protocol"
	"custody/internal/storage/datadir"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// WaitForListedPeer waits until isExpected accepts the row of a peer in "custody peers".
func WaitForListedPeer(c *testcluster.Cluster, peer *testcluster.Peer, condition string, isExpected func(admin.Peer) bool) {
	c.WaitUntil(condition, func(ctx context.Context) error {
		survey, err := c.Admin.SurveyArchive(ctx)
		if err == nil && !slices.ContainsFunc(survey.Peers, func(row admin.Peer) bool { return row.ID == peer.ID && isExpected(row) }) {
			return fmt.Errorf("peer %s is not as expected in %+v", peer.ID, survey.Peers)
		}
		return err
	})
}

// ExpectFindings expects that a report has exactly one finding per name, all of one kind and on one peer.
func ExpectFindings(t *testing.T, report admin.AuditReport, kind admin.FindingKind, peer *testcluster.Peer, names []string) {
	t.Helper()
	var actualNames []string
	for _, finding := range report.Findings {
		if finding.Kind != kind || finding.Peer != peer.ID {
			t.Fatalf("the audit found %+v, expected only kind %s on peer %s", finding, kind, peer.ID)
		}
		actualNames = append(actualNames, finding.Name)
	}
	if len(names) == 0 || !slices.Equal(actualNames, names) {
		t.Fatalf("the audit listed %q, expected %q, which must not be empty", actualNames, names)
	}
}

// FindSurveyedPeer returns the row of id, or the zero value if survey has none.
func FindSurveyedPeer(survey *admin.Survey, id protocol.PeerID) admin.Peer {
	if index := slices.IndexFunc(survey.Peers, func(peer admin.Peer) bool { return peer.ID == id }); index >= 0 {
		return survey.Peers[index]
	}
	return admin.Peer{}
}

// ListNonWitnesses returns the peers that are no witness of group 0.
func ListNonWitnesses(cluster *testcluster.Cluster) []*testcluster.Peer {
	witnesses := cluster.GetWitnesses(0)
	return slices.DeleteFunc(slices.Clone(cluster.GetPeers()), func(peer *testcluster.Peer) bool { return slices.Contains(witnesses, peer) })
}

// EraseMonitorRecords removes the witness log of each peer outside the only group, and restarts those that ran.
// A test needs that to run restored witnesses, which their monitors would stop at once.
func EraseMonitorRecords(t *testing.T, cluster *testcluster.Cluster, witnesses []*testcluster.Peer) {
	t.Helper()
	for _, peer := range cluster.GetPeers() {
		if slices.Contains(witnesses, peer) {
			continue
		}
		wasRunning := peer.IsRunning()
		peer.Kill()
		directory, err := datadir.Open(peer.DataDirectory)
		testassert.RequireNoError(t, err)
		testassert.RequireNoError(t, os.RemoveAll(directory.GetWitnessPath()))
		if wasRunning {
			cluster.StartPeer(peer)
		}
	}
}

// KillEachPeer sends SIGKILL to each of peers.
func KillEachPeer(peers []*testcluster.Peer) {
	for _, peer := range peers {
		peer.Kill()
	}
}

// StartEachPeer starts peers one after another.
func StartEachPeer(cluster *testcluster.Cluster, peers []*testcluster.Peer) {
	for _, peer := range peers {
		cluster.StartPeer(peer)
	}
}

// SmallBenchArguments run a benchmark with a light load.
var SmallBenchArguments = []string{"bench", "--json", "--seed", "7", "--objects", "600", "--reads", "100", "--writes", "10", "--interval", "1s", "--warmup", "0s"}

// RestartWithArguments kills peer, and starts it with additional arguments.
func RestartWithArguments(cluster *testcluster.Cluster, peer *testcluster.Peer, arguments ...string) {
	peer.Kill()
	peer.Arguments = append(peer.Arguments, arguments...)
	cluster.StartPeer(peer)
}

// WaitForRecord waits until the record that a peer announces satisfies isExpected.
func WaitForRecord(c *testcluster.Cluster, peer *testcluster.Peer, isExpected func(protocol.Reachability) bool) (record protocol.PeerRecord) {
	c.WaitUntil(fmt.Sprintf("peer %d announces the expected reachability", peer.Index), func(ctx context.Context) error {
		report, err := control.GetReport(ctx, peer.DataDirectory, control.Request{})
		if err != nil {
			return err
		}
		if record = report.Status.Record; !isExpected(record.Reachability) {
			return fmt.Errorf("its record is %+v", record)
		}
		return nil
	})
	return record
}

// IsDialable is a condition for WaitForRecord.
func IsDialable(reachability protocol.Reachability) bool { return !reachability.IsOutboundOnly }

// StartWithEmptyPeer returns a peer that has no copy and no replica.
func StartWithEmptyPeer(t *testing.T) (*testcluster.Cluster, *testcluster.Peer) {
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 6, GroupCount: 1, UsesProxy: true})
	return cluster, ListNonWitnesses(cluster)[0]
}

// KillAndRevokePeers kills all of peers, and then revokes each by force.
func KillAndRevokePeers(cluster *testcluster.Cluster, peers ...*testcluster.Peer) {
	for _, peer := range peers {
		peer.Kill()
	}
	for _, peer := range peers {
		cluster.RunCommand("revoke", "--force", peer.ID.String()).ExpectExitCode(0)
	}
}

// FindLargestHolder returns the peer with the most documents, and their names.
func FindLargestHolder(cluster *testcluster.Cluster, documents testcluster.Documents) (largest *testcluster.Peer, names []string) {
	byHolder := map[*testcluster.Peer][]string{}
	for _, name := range documents.ListNames() {
		holder := cluster.GetHolder(name)
		byHolder[holder] = append(byHolder[holder], name)
		if len(byHolder[holder]) > len(names) {
			largest, names = holder, byHolder[holder]
		}
	}
	return largest, names
}
