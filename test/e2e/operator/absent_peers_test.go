package operator

import (
	"slices"
	"testing"

	"custody/internal/operator/admin"
	"custody/test/e2e/harness"
	"custody/test/testcluster"
)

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
		harness.WaitForListedPeer(c, peer, "the peer is absent", func(row admin.Peer) bool {
			return row.State == admin.StateAbsent && !row.IsAccepting && row.Reason == "absent" && !row.AbsentSince.IsZero()
		})
	}
	c.RunCommand("revoke", "--absent-for", "1h").ExpectExitCode(0)
	if code := c.RunCommand("revoke", "--absent-for", "1ms", "--json").ExpectExitCode(4).GetErrorCode(); code != "peer_in_use" {
		t.Errorf("revoking an absent holder failed with %q, expected peer_in_use", code)
	}

	c.ResumePeer(holder)
	harness.WaitForListedPeer(c, holder, "the holder accepts again", func(row admin.Peer) bool { return row.State == admin.StateActive && row.IsAccepting })
	c.RunCommand("revoke", "--absent-for", "1ms").ExpectExitCode(0)
	c.WaitForSurvey("only the absent peer is gone", func(survey *admin.Survey) bool {
		return len(survey.Peers) == len(peers)-1 && survey.Status.PeerCount == len(peers)-1 && survey.Status.UnreachablePeerCount == 0
	})
	c.ExpectDocuments(documents)
}
