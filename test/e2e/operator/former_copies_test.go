package operator

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testcluster"
)

// startWithFormerHolder stores papers/a, kills its holder, and returns that peer once the document is rebuilt elsewhere.
func startWithFormerHolder(t *testing.T) (*testcluster.Cluster, *testcluster.Peer) {
	cluster := testcluster.Start(t, testcluster.Options{Parity: true, PeerCount: 12, GroupCount: 1, PausesRotation: true})
	harness.StoreProtectedDocuments(t, cluster, testcluster.Documents{"papers/a": harness.GenerateSeededBytes(1, 1000)})
	holder := cluster.GetHolder("papers/a")
	holder.Kill()
	cluster.RunCommand("settings", "set", "rebuild_after=1s").ExpectExitCode(0)
	cluster.WaitForSurvey("the document is rebuilt", func(survey *admin.Survey) bool { return survey.Status.RebuiltCount == 1 })
	harness.WaitForListedPeer(cluster, holder, "the absent peer has only a former copy", func(row admin.Peer) bool {
		return row.State == admin.StateAbsent && row.ObjectCount == 0 && row.RebuiltCopyCount == 1
	})
	return cluster, holder
}

func TestRevokeAbsentForKeepsTheRecordOfAFormerHolder(t *testing.T) {
	t.Parallel()
	cluster, former := startWithFormerHolder(t)
	harness.ExpectOutputText(t, cluster.RunCommand("revoke", "--absent-for", "1ms", "--force").ExpectExitCode(0).Stdout, former.ID.String())
	harness.WaitForListedPeer(cluster, former, "the revoked peer has its former copy", func(row admin.Peer) bool {
		return row.State == admin.StateRevoked && row.RebuiltCopyCount == 1
	})
	if report := testcluster.ParseJSON[admin.AuditReport](cluster.RunCommand("audit", "--json")); !slices.Equal(report.UnsafePeers, []protocol.PeerID{former.ID}) {
		t.Errorf("the audit is %+v, expected peer %s as unsafe", report, former.ID)
	}
}

func TestListingOfAFormerHolderCountsWhatItOmits(t *testing.T) {
	t.Parallel()
	cluster, former := startWithFormerHolder(t)
	harness.ExpectOutputText(t, cluster.RunCommand("ls", "--holder", former.ID.String()).ExpectExitCode(4).Stderr, "omits 1 documents that were rebuilt")
	harness.ExpectOutputText(t, cluster.RunCommand("ls", "--holder", cluster.GetHolder("papers/a").ID.String()).ExpectExitCode(0).Stdout, "papers/a")
}

func TestDocumentWithAFormerCopyWaitsForThatPeer(t *testing.T) {
	t.Parallel()
	cluster, former := startWithFormerHolder(t)
	var seizedIDs []string
	for _, peer := range harness.ListNonWitnesses(cluster) {
		if peer != former {
			peer.Kill()
			seizedIDs = append(seizedIDs, peer.ID.String())
		}
	}
	losses := harness.RunReportCommand[admin.Losses](t, cluster, 0, "recover", "--seized", harness.WriteInputFile(t, "seized", strings.Join(seizedIDs, "\n")))
	if len(losses.Waiting) != 1 || len(losses.Lost) != 0 {
		t.Errorf("the losses are %+v, expected only a waiting document", losses)
	}
	expectAgreedDamage(t, cluster, 0, 1)
	cluster.RunCommand("verify", "papers/", "--timeout", "3s").ExpectExitCode(4)
	harness.ExpectOutputText(t, cluster.RunCommand("stat", "papers/a", "--json").Stdout, "holder_unreachable")
	harness.ExpectOutputText(t, cluster.RunCommand("status").Stdout, "Former copies are on 1 of the absent peers")

	cluster.RunCommand("revoke", "--force", former.ID.String()).ExpectExitCode(0)
	cluster.WaitForSurvey("the document is lost", func(survey *admin.Survey) bool { return survey.Status.LostCount == 1 })
	expectAgreedDamage(t, cluster, 1, 0)
	cluster.RunCommand("verify", "papers/", "--timeout", "3s").ExpectExitCode(1)
}

func TestSalvageRefusesAReceiverWithoutSpaceForParity(t *testing.T) {
	t.Parallel()
	cluster := startWithOneStripe(t, testcluster.Options{PeerCount: 9}, 2<<20)
	counts := countShardsOnDisks(t, cluster)
	source := listWorstLosses(counts, cluster.GetHolder("papers/a"))[1]
	harness.KillEachPeer(slices.Collect(maps.Keys(counts))) // No fill can replace the parity of source.
	cluster.RunCommand("revoke", "--force", source.ID.String()).ExpectExitCode(0)
	small := cluster.JoinPeer("--max-storage=1MB")
	harness.WaitForListedPeer(cluster, small, "the new peer accepts", func(row admin.Peer) bool { return row.IsAccepting })
	var output testcluster.Output
	cluster.WaitUntil("the command's contact has heard of the new peer", func(context.Context) error {
		output = cluster.RunCommand("salvage", source.ID.String(), "--receiver", small.ID.String(), "--timeout", "30s")
		if strings.Contains(output.Stderr, "is not a dialable peer") {
			return errors.New(output.Stderr)
		}
		return nil
	})
	harness.ExpectOutputText(t, output.ExpectExitCode(4).Stderr, "omit --receiver")
}

func TestRevocationPreviewPromisesNoRebuildOnceParityIsOff(t *testing.T) {
	t.Parallel()
	cluster := startWithOneStripe(t, testcluster.Options{PeerCount: 12}, 1000)
	cluster.RunCommand("settings", "set", "parity=off").ExpectExitCode(0)
	preview := harness.RunReportCommand[admin.RevocationPreview](t, cluster, 0, "revoke", "--dry-run", cluster.GetHolder("papers/a").ID.String())
	if preview.DocumentCount != 1 || preview.DecodableCount != 0 {
		t.Errorf("the preview is %+v, expected that the document is given up", preview)
	}
}
