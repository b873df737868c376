package test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"custody/internal/operator/admin"
	"custody/test/testcluster"
)

// waitForListedPeer waits until isExpected accepts the row of a peer in "custody peers".
func waitForListedPeer(c *testcluster.Cluster, peer *testcluster.Peer, condition string, isExpected func(admin.Peer) bool) {
	c.WaitUntil(condition, func(ctx context.Context) error {
		survey, err := c.Admin.SurveyArchive(ctx)
		if err == nil && !slices.ContainsFunc(survey.Peers, func(row admin.Peer) bool { return row.ID == peer.ID && isExpected(row) }) {
			return fmt.Errorf("peer %s is not as expected in %+v", peer.ID, survey.Peers)
		}
		return err
	})
}

func TestAbsentPeersReturnOrAreRevokedTogether(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{PeerCount: 7, GroupCount: 1, WitnessCount: 3})
	c.PauseRotation()
	documents := testcluster.GenerateDocuments("absent", 1, 100)
	c.PutDocuments(documents)
	holder, witnesses, peers := c.GetHolder("absent/0"), c.GetWitnesses(0), c.GetPeers()
	empty := peers[slices.IndexFunc(peers, func(peer *testcluster.Peer) bool { return peer != holder && !slices.Contains(witnesses, peer) })]
	c.PausePeers(holder, empty)
	for _, peer := range []*testcluster.Peer{holder, empty} {
		waitForListedPeer(c, peer, "the peer is absent", func(row admin.Peer) bool {
			return row.State == admin.StateAbsent && !row.IsAccepting && row.Reason == "absent" && !row.AbsentSince.IsZero()
		})
	}
	c.RunCommand("revoke", "--absent-for", "1h").ExpectExitCode(0)
	if code := c.RunCommand("revoke", "--absent-for", "1ms", "--json").ExpectExitCode(4).GetErrorCode(); code != "peer_in_use" {
		t.Errorf("revoking an absent holder failed with %q, expected peer_in_use", code)
	}

	c.ResumePeer(holder)
	waitForListedPeer(c, holder, "the holder accepts again", func(row admin.Peer) bool { return row.State == admin.StateActive && row.IsAccepting })
	c.RunCommand("revoke", "--absent-for", "1ms").ExpectExitCode(0)
	c.WaitForSurvey("only the absent peer is gone", func(survey *admin.Survey) bool {
		return len(survey.Peers) == len(peers)-1 && survey.Status.PeerCount == len(peers)-1 && survey.Status.UnreachablePeerCount == 0
	})
	c.ExpectDocuments(documents)
}
