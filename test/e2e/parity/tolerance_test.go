package parity

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"custody/client"
	"custody/internal/network/session"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// startStripedArchive has one group of five witnesses, whose rotation is paused, so that only repair moves a shard.
func startStripedArchive(t *testing.T, peerCount, documentCount int) (*testcluster.Cluster, testcluster.Documents) {
	options := harness.GetParityOptions()
	options.PeerCount, options.WitnessCount, options.Epoch = peerCount, 5, 10*time.Minute
	cluster, documents := testcluster.Start(t, options), testcluster.GenerateDocuments("papers/", documentCount, 2000)
	harness.StoreProtectedDocuments(t, cluster, documents)
	return cluster, documents
}

// findFatalHolders returns the fewest holders whose loss ends a document of a stripe, beginning with its own.
func findFatalHolders(id protocol.ObjectID, layout protocol.StripeLayout) (fatal []protocol.PeerID) {
	counts := map[protocol.PeerID]int{}
	for _, shard := range layout.Shards {
		if counts[shard.Holder]++; shard.Label.Object == id {
			fatal = append(fatal, shard.Holder)
		}
	}
	remainingCount := len(layout.Shards) - counts[fatal[0]]
	for _, holder := range slices.SortedFunc(maps.Keys(counts), func(left, right protocol.PeerID) int { return counts[right] - counts[left] }) {
		if holder != fatal[0] && remainingCount >= layout.ColumnSlots.CountSlots() {
			fatal, remainingCount = append(fatal, holder), remainingCount-counts[holder]
		}
	}
	return fatal
}

// findWorstLoss returns the smallest set of holders whose loss ends one of documents. It counts the shards itself.
func findWorstLoss(ctx context.Context, cluster *testcluster.Cluster, documents testcluster.Documents) (worst []protocol.PeerID, err error) {
	for name := range documents {
		id := cluster.Client.GetObjectID(name)
		reply, err := session.CallGroup[*protocol.ObjectStripes](ctx, cluster.Admin.GetSession(), 0, &protocol.GetStripes{Object: id})
		if err != nil {
			return nil, err
		}
		best := []protocol.PeerID{reply.Record.GetHolder()}
		for _, layout := range reply.Stripes {
			if fatal := findFatalHolders(id, layout); len(fatal) > len(best) {
				best = fatal
			}
		}
		if worst == nil || len(best) < len(worst) {
			worst = best
		}
	}
	return worst, nil
}

// expectTolerance waits until every document survives target holders, and then destroys as many of the worst.
func expectTolerance(t *testing.T, cluster *testcluster.Cluster, documents testcluster.Documents, target int) {
	t.Helper()
	var worst []protocol.PeerID
	cluster.WaitUntil(fmt.Sprintf("every document survives %d holders", target), func(ctx context.Context) (err error) {
		if worst, err = findWorstLoss(ctx, cluster, documents); err == nil && len(worst) <= target {
			return fmt.Errorf("the loss of %v ends a document", worst)
		}
		return err
	})
	for _, holder := range worst[:target] {
		cluster.GetPeer(holder).Kill()
	}
	cluster.ExpectDocuments(documents)
}

func TestStripesAreDispersedAgainAfterAnEvacuationToOneHolder(t *testing.T) {
	t.Parallel()
	for peerCount, target := range map[int]int{12: 1, 20: 2, 40: 3} {
		t.Run(fmt.Sprint(peerCount), func(t *testing.T) {
			t.Parallel()
			cluster, documents := startStripedArchive(t, peerCount, 120)
			endangered := harness.ListNonWitnesses(cluster)[1:]
			for _, peer := range endangered {
				harness.RunOnPeerDirectory(cluster, peer, "danger", "--wait").ExpectExitCode(0)
			}
			if status := harness.RunReportCommand[admin.Status](t, cluster, 0, "status"); status.UnprotectedCount != int64(len(documents)) {
				t.Fatalf("%d documents are unprotected on one holder, expected all %d", status.UnprotectedCount, len(documents))
			}
			for _, peer := range endangered {
				harness.RunOnPeerDirectory(cluster, peer, "danger", "--clear").ExpectExitCode(0)
			}
			expectTolerance(t, cluster, documents, target)
		})
	}
}

func TestBulkDeleteLeavesTheOtherDocumentsTheirTolerance(t *testing.T) {
	t.Parallel()
	cluster, documents := startStripedArchive(t, 20, 30)
	deleted := testcluster.GenerateDocuments("drafts/", 210, 2000)
	kept := testcluster.GenerateDocuments("letters/", 30, 2000)
	mixed := maps.Clone(deleted)
	maps.Copy(mixed, kept)
	maps.Copy(documents, kept)
	harness.StoreProtectedDocuments(t, cluster, mixed)
	stop := cluster.RepeatInBackground(1, 0, func(ctx context.Context, _ int) {
		if worst, err := findWorstLoss(ctx, cluster, kept); err == nil && len(worst) == 1 {
			t.Errorf("during the deletes, the loss of %v ends a protected document", worst)
		}
	})
	cluster.RunCommand("rm", "--recursive", "--yes", "drafts/").ExpectExitCode(0)
	stop()
	expectTolerance(t, cluster, documents, 2)
}

func TestDeletesNeedNoParityOnceItIsOff(t *testing.T) {
	t.Parallel()
	cluster, documents := startStripedArchive(t, 12, 40)
	cluster.RunCommand("settings", "set", "parity=off").ExpectExitCode(0)
	for name := range documents {
		testassert.RequireNoError(t, cluster.Client.Delete(t.Context(), name, client.DeleteOptions{}))
	}
}

// startWithLostHolder stores one document, destroys and revokes its holder, and returns the other holders.
// They are switched off, so the document can be neither decoded nor rebuilt.
func startWithLostHolder(t *testing.T) (cluster *testcluster.Cluster, absent []*testcluster.Peer) {
	cluster, documents := startStripedArchive(t, 12, 1)
	holder := cluster.GetHolder(documents.ListNames()[0])
	absent = slices.DeleteFunc(harness.ListNonWitnesses(cluster), func(peer *testcluster.Peer) bool { return peer == holder })
	harness.KillEachPeer(absent)
	holder.Kill()
	cluster.RunCommand("revoke", "--force", holder.ID.String()).ExpectExitCode(0)
	return cluster, absent
}

func TestParityStaysOnBesideADocumentThatWaitsForItsShards(t *testing.T) {
	t.Parallel()
	cluster, _ := startWithLostHolder(t)
	harness.ExpectOutputText(t, cluster.RunCommand("settings", "set", "parity=off").ExpectExitCode(4).Stderr, "1 documents are unreadable until holders return")
}

func TestRevocationPreviewListsTheDocumentsThatNeedThePeersParity(t *testing.T) {
	t.Parallel()
	cluster, absent := startWithLostHolder(t)
	arguments := []string{"revoke", "--dry-run", "--json"}
	for _, peer := range absent {
		arguments = append(arguments, peer.ID.String())
	}
	var listed []admin.RecordedCopy
	for _, preview := range testcluster.ParseJSONLines[admin.RevocationPreview](cluster.RunCommand(arguments...).ExpectExitCode(0)) {
		listed = append(listed, preview.Documents...)
	}
	if len(listed) != 1 {
		t.Errorf("the dry run lists %+v, expected the document of the revoked holder", listed)
	}
}

func TestStatusClaimsNoMoreLossesThanItsGroupsSurvive(t *testing.T) {
	t.Parallel()
	cluster, _ := startStripedArchive(t, 40, 8)
	cluster.ResumeRotation()
	status := cluster.WaitForSurvey("parity survives three holders", func(survey *admin.Survey) bool {
		return survey.Status.ToleratedLossCount >= 3 && survey.Status.ToleratedFailureCount == 2 && survey.Status.Verdict.Code == "healthy"
	}).Status
	harness.ExpectOutputText(t, status.Verdict.Summary, "also after the loss of any 2 further peers")
}
