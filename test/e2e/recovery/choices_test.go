package recovery

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"custody/internal/core/recovery"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// recoveryOutput is the output of recover-group for one group.
type recoveryOutput struct {
	recovery.Report
	State      string               `json:"state"`
	Reason     string               `json:"reason"`
	KeptCopies []admin.RecordedCopy `json:"kept_copies"`
	Choices    []struct {
		Command       string            `json:"command"`
		Effect        string            `json:"effect"`
		Peers         []protocol.PeerID `json:"peers"`
		DocumentCount int               `json:"document_count"`
	} `json:"choices"`
}

func TestRevokeAbsentForRefusesPeerThatAClosedGroupAwaits(t *testing.T) {
	t.Parallel()
	cluster, documents := startPausedGroup(t, 1)
	stale, current, _ := harness.LoseGroupAfterOverwrite(cluster, documents)
	cluster.StartPeer(stale)
	cluster.RunCommand("recover-group", "0", "--accept-lost-writes").ExpectExitCode(4)
	harness.WaitForListedPeer(cluster, current, "the holder is absent", func(row admin.Peer) bool { return row.State == admin.StateAbsent && !row.AbsentSince.IsZero() })
	harness.ExpectOutputText(t, cluster.RunCommand("revoke", "--absent-for", "1ms").ExpectExitCode(4).Stderr, "recovering")
	previews := testcluster.ParseJSONLines[admin.RevocationPreview](cluster.RunCommand("revoke", "--absent-for", "1ms", "--force", "--dry-run", "--json").ExpectExitCode(0))
	if len(previews) != 1 || previews[0].ID != current.ID || len(previews[0].IncompleteGroups) != 1 {
		t.Fatalf("the dry run lists %+v, expected peer %s and one incomplete group", previews, current.ID)
	}
	cluster.StartPeer(current)
	harness.WaitForExitCode(t, cluster, 0, "get", "papers/0", "-")
	cluster.ExpectDocuments(documents)
}

func TestRecoverGroupPrintsChoicesAndWorksWithoutAnAbsentHolder(t *testing.T) {
	t.Parallel()
	cluster, documents := startPausedGroup(t, 1)
	waitForAppliedWrites(t, cluster)
	holder := cluster.GetHolder("papers/0")
	holder.Kill()
	harness.DestroyPeers(cluster, cluster.GetWitnesses(0)[1:]...)
	choices := harness.RunReportCommand[recoveryOutput](t, cluster, 4, "recover-group", "0", "--accept-lost-writes").Choices
	if len(choices) != 3 {
		t.Fatalf("the choices are %+v, expected 3", choices)
	}
	for _, choice := range choices {
		if !slices.Contains(choice.Peers, holder.ID) || choice.DocumentCount != 1 {
			t.Errorf("a choice is %+v, expected peer %s and 1 document", choice, holder.ID)
		}
	}
	harness.ExpectOutputText(t, cluster.RunCommand("revoke", holder.ID.String(), "--dry-run").ExpectExitCode(0).Stdout, "papers/0")

	cluster.RunCommand("recover-group", "0", "--accept-lost-writes", "--accept-stale", "--accept-loss").ExpectExitCode(4)
	if response := harness.StartGateway(t, cluster.GetClientProfilePath()).SendRequest("GET", "/papers?list-type=2", ""); response.Status != 200 {
		t.Errorf("ListObjects has status %d: %s", response.Status, response.Body)
	}
	inputDirectory := t.TempDir()
	documents["papers/added"] = []byte("added")
	testassert.RequireNoError(t, os.WriteFile(filepath.Join(inputDirectory, "added"), documents["papers/added"], 0o600))
	cluster.RunCommand("import", inputDirectory, "papers").ExpectExitCode(0)
	cluster.StartPeer(holder)
	cluster.WaitForSurvey("the recovery has finished", func(survey *admin.Survey) bool { return !survey.Status.IsPartial })
	cluster.ExpectDocuments(documents)
}

func TestRecoverGroupWithSurvivorKeepsTheLastReadableVersion(t *testing.T) {
	t.Parallel()
	cluster, documents := startPausedGroup(t, 1)
	waitForAppliedWrites(t, cluster)
	waitForAppliedWrites(t, cluster) // The first entry is now durable on the survivor.
	stale, witnesses := cluster.GetHolder("papers/0"), cluster.GetWitnesses(0)
	stale.Kill()
	witnesses[0].Kill()
	cluster.PutDocuments(testcluster.Documents{"papers/0": []byte("second version")})
	current := cluster.GetHolder("papers/0")
	current.Kill()
	harness.DestroyPeers(cluster, witnesses[1:]...)
	testassert.RequireNoError(t, os.Truncate(harness.ListPeerCopies(t, current)[0].Path, 0))
	for _, peer := range []*testcluster.Peer{witnesses[0], stale, current} {
		cluster.StartPeer(peer)
	}
	cluster.RunCommand("recover-group", "0", "--accept-lost-writes", "--accept-loss").ExpectExitCode(0)
	cluster.RunCommand("get", "papers/0", "-").ExpectExitCode(4)
	expectOrphanedCopy(t, cluster, stale, documents["papers/0"])
}

func TestSalvageOfUnreadableCopyKeepsTheLastReadableVersion(t *testing.T) {
	t.Parallel()
	cluster, documents := startPausedGroup(t, 1)
	first := documents["papers/0"]
	stale, current, _ := harness.LoseGroupAfterOverwrite(cluster, documents)
	harness.DestroyPeers(cluster, current)
	testassert.RequireNoError(t, os.Truncate(harness.ListPeerCopies(t, current)[0].Path, 0))
	cluster.StartPeer(stale)
	cluster.RunCommand("recover-group", "0", "--accept-lost-writes").ExpectExitCode(4)
	cluster.StartPeer(current)
	cluster.RunCommand("salvage", current.ID.String()).ExpectExitCode(1)
	cluster.RunCommand("get", "papers/0", "-").ExpectExitCode(4)
	expectOrphanedCopy(t, cluster, stale, first)
}

func TestRecoverGroupCountsTheDocumentsOfEveryGroupForARevocation(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 16, GroupCount: 4, PausesRotation: true})
	documents := testcluster.GenerateDocuments("papers", 40, 1000)
	cluster.PutDocuments(documents)
	witnesses := cluster.GetWitnesses(0)
	var holder *testcluster.Peer
	for _, name := range documents.ListNames() {
		if record := cluster.StatDocument(name); record.Group != 0 && !slices.Contains(witnesses, cluster.GetPeer(record.Holder)) {
			holder = cluster.GetPeer(record.Holder)
		}
	}
	holder.Kill()
	harness.DestroyPeers(cluster, witnesses[1:]...)
	choice := harness.RunReportCommand[recoveryOutput](t, cluster, 4, "recover-group", "0", "--accept-lost-writes").Choices[0]
	preview := harness.RunReportCommand[admin.RevocationPreview](t, cluster, 0, "revoke", holder.ID.String(), "--dry-run")
	if expected := len(preview.Documents); expected == 0 || choice.DocumentCount != expected {
		t.Errorf("%q gives up %d documents, expected the %d of the dry run", choice.Command, choice.DocumentCount, expected)
	}
}
