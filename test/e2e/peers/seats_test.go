package peers

import (
	"flag"
	"slices"
	"sync"
	"testing"
	"time"

	"custody/internal/operator/admin"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

var stopGroupCount = flag.Int("stop-groups", 64, "number of groups in TestThirdOfThePeersStopsWithoutLosingAMajority")

// extendStopTimeouts replaces the few seconds that a local archive allows.
func extendStopTimeouts(peers []*testcluster.Peer) {
	for _, peer := range peers {
		peer.Arguments = append(peer.Arguments, "--stop-timeout", testcluster.Timeout.String())
	}
}

// stopPeers sends SIGTERM to all peers at once, and returns the time until the last has exited.
func stopPeers(t *testing.T, peers []*testcluster.Peer) time.Duration {
	startedAt := time.Now()
	var stops sync.WaitGroup
	for _, peer := range peers {
		stops.Go(func() {
			if err := peer.Stop(t.Context()); err != nil {
				t.Error(err)
			}
		})
	}
	stops.Wait()
	return time.Since(startedAt)
}

func TestThirdOfThePeersStopsWithoutLosingAMajority(t *testing.T) {
	t.Parallel()
	const voterCount = 5
	cluster := testcluster.Start(t, testcluster.Options{
		PeerCount: 60, GroupCount: *stopGroupCount, WitnessCount: voterCount, Epoch: 10 * time.Minute, Parity: true, ConfigurePeers: extendStopTimeouts,
	})
	documents := harness.StoreGeneratedDocuments(cluster, 200)
	stopped, staying := cluster.GetPeers()[:20], cluster.GetPeers()[20:]
	t.Logf("20 of 60 peers stopped in %s", stopPeers(t, stopped))

	for _, group := range testassert.RequireValue(cluster.Admin.ListGroups(t.Context())) {
		hasStoppedVoter := slices.ContainsFunc(stopped, func(peer *testcluster.Peer) bool { return slices.Contains(group.Witnesses, peer.ID) })
		if !group.HasMajority || hasStoppedVoter || len(group.Witnesses) < voterCount {
			t.Errorf("group %d has the voters %v (majority: %t), expected %d running ones", group.ID, group.Witnesses, group.HasMajority, voterCount)
		}
	}
	cluster.ExpectDocuments(documents)

	// A peer that waited for receivers or successors would exit only after a minute without progress.
	duration := stopPeers(t, staying)
	t.Logf("the other 40 stopped in %s", duration)
	if duration >= time.Minute {
		t.Errorf("the general shutdown took %s, expected less than a minute", duration)
	}
	harness.StartEachPeer(cluster, cluster.GetPeers())
	cluster.WaitForSurvey("every group has a majority", func(survey *admin.Survey) bool { return survey.Status.GroupsWithoutMajority == 0 })
	cluster.ExpectDocuments(documents)
}
