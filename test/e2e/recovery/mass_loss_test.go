package recovery

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"custody/client"
	"custody/internal/core/recovery"
	"custody/internal/network/session"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

var (
	massLossPeerCount   = flag.Int("mass-loss-peers", 18, "peers of TestRecoverAllGroupsAfterMassLoss")
	massLossGroupCount  = flag.Int("mass-loss-groups", 16, "its groups")
	massLossLostCount   = flag.Int("mass-loss-lost", 6, "its peers that vanish")
	massLossAsleepCount = flag.Int("mass-loss-asleep", 4, "its peers that are frozen during the first run")
)

// recoverySummary is the output of recover-group --all.
type recoverySummary struct {
	HealthyCount  int `json:"healthy_count"`
	FinishedCount int `json:"finished_count"`
	BlockedCount  int `json:"blocked_count"`
	Groups        []struct {
		recovery.Report
		State, Reason string
	}
}

// massLoss is an archive of which some peers are gone for good, and others are asleep.
type massLoss struct {
	*testcluster.Cluster
	documents    testcluster.Documents
	records      []client.Record       // From before the loss.
	witnesses    [][]*testcluster.Peer // By group, from before the loss.
	lost, asleep []*testcluster.Peer
}

// startMassLoss chooses the peers at random, except that group 0 loses three witnesses and keeps two awake.
func startMassLoss(t *testing.T) *massLoss {
	loss := &massLoss{Cluster: testcluster.Start(t, testcluster.Options{
		PeerCount: *massLossPeerCount, GroupCount: *massLossGroupCount, WitnessCount: 5, Epoch: 4 * time.Second, PausesRotation: true,
	})}
	loss.documents = harness.StoreGeneratedDocuments(loss.Cluster, 30**massLossGroupCount)
	loss.ResumeRotation()
	loss.WaitForHandoffs(1, "papers/0")
	loss.WaitForSingleCopies(len(loss.documents))
	for record, err := range loss.Client.List(t.Context(), client.ListOptions{RecordsOnly: true}) {
		testassert.RequireNoError(t, err)
		loss.records = append(loss.records, record)
	}
	for group := range protocol.GroupID(*massLossGroupCount) {
		loss.witnesses = append(loss.witnesses, loss.GetWitnesses(group))
	}
	witnesses := loss.witnesses[0]
	others := slices.DeleteFunc(slices.Clone(loss.GetPeers()), func(peer *testcluster.Peer) bool { return slices.Contains(witnesses, peer) })
	rand.Shuffle(len(others), func(left, right int) { others[left], others[right] = others[right], others[left] })
	faultTargets := slices.Concat(witnesses[:3], others)
	loss.lost, loss.asleep = faultTargets[:*massLossLostCount], faultTargets[*massLossLostCount:][:*massLossAsleepCount]
	loss.PausePeers(slices.Concat(loss.lost, loss.asleep)...)
	for _, peer := range loss.lost {
		peer.Kill()
	}
	return loss
}

func (l *massLoss) isMajorityLost(group protocol.GroupID) bool {
	remaining := slices.DeleteFunc(slices.Clone(l.witnesses[group]), func(peer *testcluster.Peer) bool { return slices.Contains(l.lost, peer) })
	return len(remaining) <= len(l.witnesses[group])/2
}

// waitForRotation waits until every document of a rebuilt group has left the holder that was awake during the recovery.
func (l *massLoss) waitForRotation(group protocol.GroupID) {
	transfers := map[protocol.ObjectID]protocol.TransferID{}
	for _, record := range l.records {
		if holder := l.GetPeer(record.Holder); !slices.Contains(l.lost, holder) && !slices.Contains(l.asleep, holder) {
			transfers[record.ObjectID] = record.TransferID
		}
	}
	l.WaitUntil(fmt.Sprintf("group %d rotates", group), func(ctx context.Context) error {
		page, err := session.CallGroup[*protocol.RecordPage](ctx, l.Admin.GetSession(), group, &protocol.ListRecords{OmitDetails: true})
		if err != nil {
			return err
		}
		for _, record := range page.Records {
			if transfers[record.Label.Object] == record.Label.Transfer {
				return fmt.Errorf("object %s has not left peer %s", record.Label.Object, record.GetHolder())
			}
		}
		return nil
	})
}

func TestRecoverAllGroupsAfterMassLoss(t *testing.T) {
	t.Parallel()
	loss := startMassLoss(t)
	startedAt, revocation := time.Now(), []string{"revoke", "--force"}
	logProgress := func(format string, arguments ...any) {
		t.Logf("%.1f s: %s", time.Since(startedAt).Seconds(), fmt.Sprintf(format, arguments...))
	}
	for _, peer := range loss.lost {
		revocation = append(revocation, peer.ID.String())
	}
	loss.RunCommand(revocation...).ExpectExitCode(0)
	logProgress("revoke has ended")
	summary := testcluster.ParseJSON[recoverySummary](loss.RunCommand("recover-group", "--all", "--accept-lost-writes", "--json"))
	logProgress("recover-group has ended: %d groups healthy, %d rebuilt, %d of them finished, %d blocked",
		summary.HealthyCount, len(summary.Groups)-summary.BlockedCount, summary.FinishedCount, summary.BlockedCount)
	if first := summary.Groups[0]; first.Group != 0 || first.State == "blocked" {
		t.Fatalf("the first group is %+v, expected group 0 to be rebuilt", first)
	}
	loss.RunCommand("settings", "set", "rotation=on").ExpectExitCode(0)
	for _, group := range summary.Groups {
		if group.IsOpen == (len(loss.asleep) > 0) || (group.State == "blocked") == loss.isMajorityLost(group.Group) || group.IsFinished != (group.Reason == "") {
			t.Fatalf("with %d peers asleep, the recovery reported %+v", len(loss.asleep), group)
		}
		if group.State != "blocked" {
			loss.waitForRotation(group.Group)
		} else if len(group.UnreachableWitnesses) == 0 {
			t.Fatalf("the recovery reported %+v, expected a blocked group to name its unreachable witnesses", group)
		}
	}
	logProgress("every reachable document of the rebuilt groups has moved")

	for _, peer := range loss.asleep {
		loss.ResumePeer(peer)
	}
	harness.WaitForExitCode(t, loss.Cluster, 0, "recover-group", "--all", "--accept-lost-writes", "--accept-loss")
	for _, record := range loss.records {
		if slices.Contains(loss.lost, loss.GetPeer(record.Holder)) {
			delete(loss.documents, record.Name)
		}
	}
	loss.ExpectDocuments(loss.documents)
	logProgress("all %d documents of the remaining peers were read", len(loss.documents))
}

func TestRecoverAllGroupsRebuildsNothingInASplit(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 10, GroupCount: 8})
	documents := harness.StoreGeneratedDocuments(cluster, 100)
	cutOff := cluster.GetWitnesses(0)
	cluster.PausePeers(cutOff...)
	summary := harness.RunReportCommand[recoverySummary](t, cluster, 4, "recover-group", "--all", "--accept-lost-writes", "--accept-loss")
	if summary.BlockedCount == 0 || summary.BlockedCount != len(summary.Groups) {
		t.Fatalf("the recovery reported %+v, expected only healthy and blocked groups", summary)
	}
	for _, peer := range cutOff {
		cluster.ResumePeer(peer)
	}
	cluster.ExpectDocuments(documents)
	if summary = testcluster.ParseJSON[recoverySummary](harness.WaitForExitCode(t, cluster, 0, "recover-group", "--all", "--accept-lost-writes", "--json")); summary.HealthyCount != 8 {
		t.Fatalf("the recovery reported %+v, expected 8 healthy groups", summary)
	}
	cluster.RunCommand("recover-group").ExpectExitCode(2)
	cluster.RunCommand("recover-group", "0", "--all").ExpectExitCode(2)
}
