package operator

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"custody/client"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestAuditIsExactDuringRotation(t *testing.T) {
	t.Parallel()
	const documentCount = 3000
	cluster := testcluster.Start(t, testcluster.Options{Epoch: time.Second, Weight: 24})
	documents := harness.StoreGeneratedDocuments(cluster, documentCount)
	cluster.WaitForHandoffs(1, "papers/0")
	firstCount := harness.RunReportCommand[admin.Status](t, cluster, 0, "status").HandoffCount
	for handoffCount := firstCount; handoffCount < firstCount+5*documentCount; {
		report, err := cluster.Admin.AuditArchive(t.Context(), admin.AuditOptions{RecheckPeriod: testcluster.Timeout})
		testassert.RequireNoError(t, err)
		if report.CheckedCount != documentCount || len(report.Findings) > 0 || !report.IsComplete() || report.UnreachablePeerCount > 0 {
			t.Fatalf("the audit of %d healthy documents reported %+v", documentCount, report)
		}
		handoffCount = cluster.WaitForSurvey("a survey completes", func(*admin.Survey) bool { return true }).Status.HandoffCount
	}
	// A handoff that was offered before the pause may still run, and its copies can be counted on two disks or on none.
	var recordCount, copyCount int64
	cluster.WaitUntil("no handoff overlaps the audits of all shards", func(context.Context) error {
		before := harness.RunReportCommand[admin.Status](t, cluster, 0, "status").HandoffCount
		cluster.WaitForSingleCopies(len(documents))
		recordCount, copyCount = 0, 0
		for index := range 3 {
			report := harness.RunReportCommand[admin.AuditReport](t, cluster, 0, "audit", "--shard", fmt.Sprintf("%d/3", index))
			recordCount, copyCount = recordCount+report.CheckedCount, copyCount+report.CheckedCopyCount
		}
		if recordCount != documentCount {
			t.Fatalf("three shards checked %d records, expected %d", recordCount, documentCount)
		}
		if after := harness.RunReportCommand[admin.Status](t, cluster, 0, "status"); after.HandoffCount != before || after.PendingTransferCount > 0 {
			return fmt.Errorf("handoff_count was %d, and status is now %+v", before, after)
		}
		return nil
	})
	if copyCount != documentCount {
		t.Errorf("three shards checked %d copies, expected %d", copyCount, documentCount)
	}
	cluster.RunCommand("audit", "--shard", "3/3").ExpectExitCode(2)
	cluster.RunCommand("audit", "--profile", cluster.GetClientProfilePath()).ExpectExitCode(1)
}

func TestAuditSeparatesStrandedFromMissingCopies(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true})
	documents := harness.StoreGeneratedDocuments(cluster, 60)
	holder := cluster.GetHolder("papers/0")
	names := harness.ListNamesOnPeer(cluster, documents, holder)

	holder.Kill()
	cluster.WaitForSurvey("every group has a leader", func(survey *admin.Survey) bool { return survey.Status.GroupsWithoutMajority == 0 })
	report := harness.RunReportCommand[admin.AuditReport](t, cluster, 4, "audit")
	harness.ExpectFindings(t, report, admin.FindingStranded, holder, names)
	status := harness.RunReportCommand[admin.Status](t, cluster, 0, "status")
	if report.UnreachablePeerCount != 1 || status.StrandedCount != int64(len(names)) || status.ObjectCount != 60 {
		t.Errorf("audit is %+v and status is %+v, expected 1 unreachable peer and %d of 60 objects stranded", report, status, len(names))
	}

	testassert.RequireNoError(t, os.RemoveAll(filepath.Join(holder.DataDirectory, "copies")))
	cluster.StartPeer(holder)
	report = harness.RunReportCommand[admin.AuditReport](t, cluster, 1, "audit")
	harness.ExpectFindings(t, report, admin.FindingMissing, holder, names)
	if report.MissingCount != int64(len(names)) {
		t.Errorf("missing_count is %d, expected %d", report.MissingCount, len(names))
	}
}

func TestAuditFindsObsoleteCopyThatIsNotWiped(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true, UsesProxy: true})
	harness.StoreGeneratedDocuments(cluster, 5)
	record := cluster.StatDocument("papers/0")
	cluster.Partition(cluster.GetPeer(record.Holder))
	testassert.RequireNoError(t, cluster.Client.Delete(t.Context(), "papers/0", client.DeleteOptions{}))
	report := harness.RunReportCommand[admin.AuditReport](t, cluster, 1, "audit", "--recheck", "1s")
	expected := admin.Finding{Kind: admin.FindingDuplicate, Object: record.ObjectID, Peer: record.Holder, Transfer: record.TransferID}
	if report.DuplicateCount != 1 || !slices.Equal(report.Findings, []admin.Finding{expected}) {
		t.Fatalf("the audit reported %+v, expected only %+v", report, expected)
	}
	cluster.Heal()
	cluster.RunCommand("audit", "--recheck", testcluster.Timeout.String()).ExpectExitCode(0)
}

func TestAuditFindsCloneOfCurrentCopy(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	documents := harness.StoreGeneratedDocuments(cluster, 5)
	holder := cluster.GetHolder("papers/0")
	other, err := cluster.InvitePeer()
	testassert.RequireNoError(t, err)
	testassert.RequireNoError(t, os.CopyFS(filepath.Join(other.DataDirectory, "copies"), os.DirFS(filepath.Join(holder.DataDirectory, "copies"))))
	cluster.StartPeer(other)
	output := harness.WaitForExitCode(t, cluster, 1, "audit", "--recheck", "1s", "--json")
	harness.ExpectFindings(t, testcluster.ParseJSON[admin.AuditReport](output), admin.FindingDuplicate, other, harness.ListNamesOnPeer(cluster, documents, holder))
}

func TestReportsNameGroupWithoutMajority(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	harness.StoreGeneratedDocuments(cluster, 5)
	for _, witness := range cluster.GetWitnesses(0)[1:] {
		witness.Kill()
	}
	if status := harness.RunReportCommand[admin.Status](t, cluster, 0, "status"); status.GroupsWithoutMajority != 1 || status.UnreachablePeerCount != 2 {
		t.Errorf("status is %+v, expected 1 group without a majority and 2 unreachable peers", status)
	}
	if group := harness.RunReportCommand[admin.Group](t, cluster, 0, "groups"); group.HasMajority || len(group.Witnesses) != 3 {
		t.Errorf("group is %+v, expected 3 witnesses and no majority", group)
	}
	if report := harness.RunReportCommand[admin.AuditReport](t, cluster, 4, "audit"); !slices.Equal(report.IncompleteGroups, []protocol.GroupID{0}) {
		t.Errorf("audit is %+v, expected group 0 to be incomplete", report)
	}
	cluster.RunCommand("transfers").ExpectExitCode(4)
}

func TestEventsReportConsecutiveEpochs(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Epoch: time.Second})
	harness.StoreGeneratedDocuments(cluster, 1)
	record := cluster.StatDocument("papers/0")
	var previous admin.Event
	for previous.Epoch == 0 {
		for _, event := range testcluster.ParseJSONLines[admin.Event](cluster.RunCommand("events", "--json").ExpectExitCode(0)) {
			isSuccessor := previous.Epoch == 0 || event.Epoch == previous.Epoch+1 && event.Holder != previous.Holder
			if !event.IsGap && (event.Object != record.ObjectID || !isSuccessor) {
				t.Fatalf("event %+v follows %+v, expected the next epoch of object %s", event, previous, record.ObjectID)
			}
			previous = event
		}
	}
	cluster.RunCommand("events", "--group", "4").ExpectExitCode(2)
}

func TestAuditShardDialsOnlyThePeersThatItNeeds(t *testing.T) {
	t.Parallel()
	const peerCount = 24
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: peerCount, PausesRotation: true})
	// A comparison of views that outlasts this delay rightly asks every peer, so only a faster run shows the audit's own dials.
	const pollHedgeDelay = 250 * time.Millisecond
	var dialCount uint64
	cluster.WaitUntil("an audit ends before a comparison hedges", func(context.Context) error {
		startedAt := time.Now()
		auditor := openAdmin(t, cluster, admin.Options{})
		defer auditor.Close()
		// The archive is empty, and this shard has no group and almost certainly no peer.
		_, err := auditor.AuditArchive(t.Context(), admin.AuditOptions{Shard: admin.Shard{Index: 999_999, Count: 1_000_000}})
		testassert.RequireNoError(t, err)
		if dialCount = auditor.GetSession().GetStatistics().DialCount; dialCount >= peerCount && time.Since(startedAt) >= pollHedgeDelay {
			return fmt.Errorf("it took %s, and dialled %d times", time.Since(startedAt), dialCount)
		}
		return nil
	})
	if dialCount >= peerCount {
		t.Errorf("the shard dialled %d times, expected fewer than the %d peers", dialCount, peerCount)
	}
}

func TestAuditIsIncompleteBesideASpareOnAStoppedPeer(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	harness.StoreGeneratedDocuments(cluster, 1)
	holder := cluster.GetHolder("papers/0")
	expectIncompleteAudit := func() {
		t.Helper()
		if count := len(harness.ListPeerCopies(t, holder)); count != 1 {
			t.Fatalf("the stopped peer has %d copies, expected 1", count)
		}
		output := cluster.RunCommand("audit").ExpectExitCode(4)
		harness.ExpectOutputText(t, output.Stderr, holder.ID.String())
		harness.ExpectOutputText(t, output.Stderr, "every recorded document is on its holder's disk")
	}
	holder.Kill()
	backupPath := cluster.CopyDataDirectory(holder)
	testassert.RequireNoError(t, cluster.Client.Delete(t.Context(), "papers/0", client.DeleteOptions{}))
	expectIncompleteAudit()

	// After the confirmed wipe, the group has no entry for the restored spare.
	cluster.StartPeer(holder)
	cluster.RunCommand("audit", "--recheck", testcluster.Timeout.String()).ExpectExitCode(0)
	holder.Kill()
	cluster.RestoreDataDirectory(holder, backupPath)
	expectIncompleteAudit()

	cluster.RunCommand("revoke", holder.ID.String(), "--force").ExpectExitCode(0)
	harness.WaitForExitCode(t, cluster, 0, "audit")
}
