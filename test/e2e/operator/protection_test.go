package operator

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"custody/client"
	"custody/internal/base/health"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// startWithOneStripe stores one document, whose stripe has 4 columns and 12 shards. With its long epoch, no leader notices a killed holder by itself.
func startWithOneStripe(t *testing.T, options testcluster.Options, size int64) *testcluster.Cluster {
	options.Parity, options.GroupCount, options.Epoch = true, 1, time.Hour
	cluster := testcluster.Start(t, options)
	cluster.RunCommand("put", "papers/a", harness.WriteInputFile(t, "a", string(harness.GenerateSeededBytes(1, size))), "--wait-protected").ExpectExitCode(0)
	cluster.WaitForDispersal()
	cluster.WaitUntil("each shard has one copy", func(context.Context) error {
		if copyCount := sumCounts(countShardsOnDisks(t, cluster)); copyCount != 12 {
			return fmt.Errorf("the disks have %d copies", copyCount)
		}
		return nil
	})
	return cluster
}

// countShardsOnDisks returns the number of intact copies of each peer that has one.
func countShardsOnDisks(t *testing.T, cluster *testcluster.Cluster) map[*testcluster.Peer]int {
	counts := map[*testcluster.Peer]int{}
	for _, peer := range cluster.GetPeers() {
		if copies := harness.ListPeerCopies(t, peer); len(copies) > 0 {
			counts[peer] = len(copies)
		}
	}
	return counts
}

func sumCounts(counts map[*testcluster.Peer]int) (sum int) {
	for _, count := range counts {
		sum += count
	}
	return sum
}

// listWorstLosses returns the fewest peers whose loss leaves below 4 shards, beginning with the document's holder.
func listWorstLosses(counts map[*testcluster.Peer]int, holder *testcluster.Peer) []*testcluster.Peer {
	others := slices.DeleteFunc(slices.Collect(maps.Keys(counts)), func(peer *testcluster.Peer) bool { return peer == holder })
	slices.SortFunc(others, func(left, right *testcluster.Peer) int { return counts[right] - counts[left] })
	lost := []*testcluster.Peer{holder}
	for remainingCount := sumCounts(counts) - counts[holder]; remainingCount >= protocol.MinColumnCount; others = others[1:] {
		lost, remainingCount = append(lost, others[0]), remainingCount-counts[others[0]]
	}
	return lost
}

func TestStatusAgreesWithTheShardsOnTheDisks(t *testing.T) {
	t.Parallel()
	cluster := startWithOneStripe(t, testcluster.Options{PeerCount: 12}, 1000)
	kindCounts := map[string]int{}
	for _, peer := range cluster.GetPeers() {
		for _, row := range testcluster.ParseJSONLines[struct{ Kind string }](harness.RunOnPeerDirectory(cluster, peer, "inspect", "--json").ExpectExitCode(0)) {
			kindCounts[row.Kind]++
		}
	}
	if !maps.Equal(kindCounts, map[string]int{"document": 1, "parity": 11}) {
		t.Fatalf("inspect lists the kinds %v, expected 1 document and 11 parity objects", kindCounts)
	}
	lost := listWorstLosses(countShardsOnDisks(t, cluster), cluster.GetHolder("papers/a"))
	for lostCount, next := range lost {
		status := harness.RunReportCommand[admin.Status](t, cluster, 0, "status")
		if status.ObjectCount != 1 || status.HandoffCount != 0 || status.ParityCount != 11 || status.StrandedCount+status.LostCount != 0 ||
			(status.UnprotectedCount == 1) != (lostCount == len(lost)-1) ||
			status.DecodableCount != int64(min(lostCount, 1)) || status.ToleratedLossCount != len(lost)-1-lostCount {
			t.Fatalf("after %d of the %d losses that end the document, the status is %+v", lostCount, len(lost), status)
		}
		if expected := fmt.Sprintf("any %d further holders", status.ToleratedLossCount); status.ToleratedLossCount > 0 && !strings.Contains(status.Verdict.Summary, expected) {
			t.Errorf("the verdict is %+v, expected %q", status.Verdict, expected)
		}
		next.Kill()
	}
	status := harness.RunReportCommand[admin.Status](t, cluster, 0, "status")
	if status.StrandedCount != 1 || status.DecodableCount != 0 || status.Verdict.Level != health.LevelFailed {
		t.Errorf("with fewer than 4 shards the status is %+v, expected a failure and a stranded document", status)
	}
	if report := harness.RunReportCommand[admin.AuditReport](t, cluster, 4, "audit", "--timeout", "4s"); report.StrandedCount != 1 || report.DecodableCount != 0 {
		t.Errorf("the audit is %+v, expected only the document as stranded", report)
	}
}

func TestTruncatedParityIsReportedAndNoLongerCounted(t *testing.T) {
	t.Parallel()
	cluster := startWithOneStripe(t, testcluster.Options{PeerCount: 9}, 1000)
	counts, holder := countShardsOnDisks(t, cluster), cluster.GetHolder("papers/a")
	damaged := listWorstLosses(counts, holder)[1]
	testassert.RequireNoError(t, os.Truncate(harness.ListPeerCopies(t, damaged)[0].Path, 0))
	report := harness.RunReportCommand[admin.AuditReport](t, cluster, 1, "audit")
	isExpected := func(finding admin.Finding) bool {
		return finding.ObjectKind == protocol.KindParity && finding.Peer == damaged.ID
	}
	if report.CheckedCount != 1 || report.CheckedParityCount != 11 || len(report.Findings) == 0 ||
		slices.ContainsFunc(report.Findings, func(finding admin.Finding) bool { return !isExpected(finding) }) {
		t.Fatalf("the audit is %+v, expected findings only for the parity on peer %s", report, damaged.ID)
	}
	cluster.WaitUntil("the status agrees with the intact shards", func(ctx context.Context) error {
		status, err := cluster.Admin.GetStatus(ctx, admin.NoPollLimit)
		if expected := len(listWorstLosses(countShardsOnDisks(t, cluster), holder)) - 1; err == nil && status.ToleratedLossCount != expected {
			return fmt.Errorf("it tolerates %d losses, expected %d", status.ToleratedLossCount, expected)
		}
		return err
	})
}

func TestRevocationGivesUpOnlyWhatCannotBeDecoded(t *testing.T) {
	t.Parallel()
	cluster := startWithOneStripe(t, testcluster.Options{PeerCount: 12}, 1000)
	holder := cluster.GetHolder("papers/a")
	previewHolder := func(peers ...*testcluster.Peer) admin.RevocationPreview {
		arguments := []string{"revoke", "--dry-run", "--json"}
		for _, peer := range peers {
			arguments = append(arguments, peer.ID.String())
		}
		previews := testcluster.ParseJSONLines[admin.RevocationPreview](cluster.RunCommand(arguments...).ExpectExitCode(0))
		return previews[slices.IndexFunc(previews, func(preview admin.RevocationPreview) bool { return preview.ID == holder.ID })]
	}
	lost := listWorstLosses(countShardsOnDisks(t, cluster), holder)
	if preview := previewHolder(lost[:len(lost)-1]...); preview.DocumentCount != 0 || preview.DecodableCount != 1 {
		t.Errorf("the preview that leaves 4 shards is %+v, expected a decodable document", preview)
	}
	if preview := previewHolder(lost...); preview.DocumentCount != 1 || preview.Documents[0].Name != "papers/a" {
		t.Errorf("the preview that leaves fewer shards is %+v, expected the document", preview)
	}

	holder.Kill()
	harness.ExpectOutputText(t, cluster.RunCommand("settings", "set", "parity=off").ExpectExitCode(4).Stderr, "1 documents can be read only through it")
	cluster.RunCommand("settings", "set", "rebuild_after=1s").ExpectExitCode(0)
	cluster.RunCommand("get", "papers/a", os.DevNull) // The reader reports the holder.
	cluster.WaitForSurvey("the document is rebuilt", func(survey *admin.Survey) bool { return survey.Status.RebuiltCount == 1 })
	if preview := previewHolder(holder); preview.DocumentCount+preview.DecodableCount != 0 || preview.RebuiltCopyCount != 1 {
		t.Errorf("the preview after the rebuild is %+v, expected only a former copy", preview)
	}
	alerted := harness.WriteInputFile(t, "peers", holder.ID.String())
	cluster.RunCommand("alert", "--peers", alerted, "--wait", "--timeout", "8s").ExpectExitCode(4)
	if status := harness.RunReportCommand[admin.Status](t, cluster, 0, "status"); status.Verdict.Code != "evacuation_blocked" {
		t.Errorf("the verdict is %+v, expected that the alerted disk is not safe", status.Verdict)
	}
	report := harness.RunReportCommand[admin.AuditReport](t, cluster, 4, "audit", "--timeout", "4s")
	if !slices.Equal(report.UnsafePeers, []protocol.PeerID{holder.ID}) || report.RebuiltCopyCount != 1 || len(report.Findings) != 0 {
		t.Errorf("the audit is %+v, expected no finding, and peer %s as unsafe", report, holder.ID)
	}
	cluster.StartPeer(holder)
	cluster.RunCommand("alert", "--peers", alerted, "--wait").ExpectExitCode(0)
	harness.ExpectEmptyDisk(t, holder)
}

func TestAuditReportsNoFindingUnderRotationFillsAndDeletes(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Parity: true, PeerCount: 10, GroupCount: 2, Epoch: time.Second})
	documents := testcluster.GenerateDocuments("papers/", 100, 1000)
	cluster.PutDocuments(documents)
	cluster.WaitForSurvey("every document is protected", func(survey *admin.Survey) bool {
		return survey.Status.UnprotectedCount+survey.Status.UndispersedCount == 0
	})
	names, writeCount := documents.ListNames(), 0
	stopWrites := cluster.RepeatInBackground(1, 20*time.Millisecond, func(ctx context.Context, _ int) {
		// A refused write changes nothing, and the audit is under test.
		name := names[writeCount/2%len(names)]
		if writeCount++; writeCount%3 == 0 {
			_ = cluster.Client.Delete(ctx, name, client.DeleteOptions{})
		} else {
			_, _ = harness.PutText(ctx, cluster.Client, name, fmt.Sprint(writeCount), client.PutOptions{})
		}
	})
	defer stopWrites()
	for startedAt := time.Now(); time.Since(startedAt) < 15*time.Second; {
		if report := harness.RunReportCommand[admin.AuditReport](t, cluster, 0, "audit"); report.CheckedParityCount == 0 {
			t.Fatalf("the audit is %+v, expected that it checks parity", report)
		}
	}
}

func TestVolunteerIsToldWhenOnlyParityRemains(t *testing.T) {
	t.Parallel()
	const size = 1 << 20
	cluster := startWithOneStripe(t, testcluster.Options{PeerCount: 9, UsesProxy: true}, size)
	evacuating := listWorstLosses(countShardsOnDisks(t, cluster), cluster.GetHolder("papers/a"))[1]
	cluster.LimitUplink(evacuating, size/2)
	output := harness.RunOnPeerDirectory(cluster, evacuating, "danger", "--wait").ExpectExitCode(0).Stdout
	if index := strings.Index(output, "NO DOCUMENT remains"); index < 0 || !strings.Contains(output[index:], "parity object") || !strings.Contains(output[index:], "SAFE") {
		t.Errorf("the output is %q, expected that no document remains, then the parity, and then SAFE", output)
	}
	harness.ExpectEmptyDisk(t, evacuating)
}
