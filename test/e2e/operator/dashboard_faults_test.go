package operator

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"custody/internal/base/health"
	"custody/internal/core/directory"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestDashboardLabelsFiguresOfAFrozenArchiveAsOld(t *testing.T) {
	t.Parallel()
	cluster, page := startDashboard(t, testcluster.Options{PeerCount: 12, GroupCount: 16, Epoch: 4 * time.Second})
	cluster.PutDocuments(testcluster.GenerateDocuments("papers", 60, 10_000))
	page.WaitForExpression(`document.querySelectorAll("#history li").length >= 4`)
	page.WaitForText("#verdict.healthy", "The archive is healthy")
	page.SaveScreenshot("dashboard")

	cluster.PausePeers(cluster.GetPeers()...)
	page.WaitForText("#age", "Old figures")
	page.WaitForText("#verdict", "that the peers are running")
	// A survey that the pause interrupts can end with a failure, which stays. Age alone must not be critical.
	page.WaitForExpression(`!!document.querySelector("#verdict.unknown") || document.querySelector("#verdict.critical")?.textContent.includes("(last known state)") === true`)
	page.WaitForText("main.stale #peer-count", "12")
	page.SaveScreenshot("frozen")

	for _, peer := range cluster.GetPeers() {
		cluster.ResumePeer(peer)
	}
	page.WaitForText("#age", "Surveyed")
	page.WaitForExpression(`document.getElementById("rate-line").getAttribute("d").lastIndexOf("M") > 0`)
}

func TestDashboardLabelsCountsAsPartialInAnOutage(t *testing.T) {
	t.Parallel()
	cluster, page := startDashboard(t, testcluster.Options{PeerCount: 12, WitnessCount: 5, PausesRotation: true})
	cluster.PutDocuments(testcluster.GenerateDocuments("papers", 20, 100))
	page.WaitForText("#object-count", "20")
	for _, peer := range cluster.GetPeers()[2:] {
		peer.Kill()
	}
	page.WaitForText("#verdict.critical", "No majority answers in 4 groups")
	page.WaitForText("#next-step", "switched on")
	for _, selector := range []string{"#object-count", "#lost-count", "#stranded-count", "#overdue-count", "#handoff-rate"} {
		page.WaitForText(selector, "unknown")
	}
	page.WaitForText("#stranded", "Partial")
	page.WaitForText("#groups tbody", "of these:")
	page.RunActions(chromedp.Click(chromedp.CSS("#object-form button"))) // An empty name selects any document.
	page.WaitForText("#object-summary", "The groups that answered listed no document")
	page.SaveScreenshot("outage")
}

func TestDashboardShowsNoProgressForAKilledPeer(t *testing.T) {
	t.Parallel()
	cluster, page := startDashboard(t, testcluster.Options{GroupCount: 8, PausesRotation: true})
	cluster.PutDocuments(testcluster.GenerateDocuments("papers", 1, 100))
	followDocument(page, "papers/0")
	holder := cluster.GetHolder("papers/0")
	holder.Kill()
	cluster.RunCommand("alert", "--peers", harness.WriteInputFile(t, "peers.txt", holder.ID.String()))
	page.WaitForExpression(`document.querySelector('#evacuations [data-label="Replicas"]')?.textContent === "0"`)
	page.WaitForText(`#evacuations [data-label="Progress"] .critical`, "no answer")
	page.WaitForText("#status", "Documents remain on 1 unreachable peer in danger")

	cluster.RunCommand("revoke", holder.ID.String(), "--force").ExpectExitCode(0)
	page.WaitForText("#history .current.critical", "Lost: the holder is revoked")
	page.WaitForText("#status", "1 document lost")
	page.SaveScreenshot("lost")
	if text := cluster.RunCommand("status").ExpectExitCode(0).Stdout; !strings.HasPrefix(text, "FAILED: 1 document lost") || !strings.Contains(text, "Next step: ") {
		t.Errorf("status printed %q, expected it to begin with the lost document and a next step", text)
	}
	if status := harness.RunReportCommand[admin.Status](t, cluster, 0, "status"); status.LostCount != 1 || status.StrandedCount != 0 {
		t.Errorf("status is %+v, expected 1 lost document and no stranded one", status)
	}
	report := testcluster.ParseJSON[struct{ Verdict health.Verdict }](harness.RunOnPeerDirectory(cluster, holder, "doctor", "--json"))
	if verdict := report.Verdict; verdict.Level != health.LevelFailed || verdict.NextStep != "start it with 'custody peer'" {
		t.Errorf("the verdict of doctor is %+v, expected a failure and the advice to start the peer", verdict)
	}
}

func TestDashboardMarksACorruptDocument(t *testing.T) {
	t.Parallel()
	cluster, page := startDashboard(t, testcluster.Options{PausesRotation: true})
	cluster.PutDocuments(testcluster.GenerateDocuments("scans", 1, 100))
	followDocument(page, "scans/0")
	harness.CorruptCurrentCopy(t, cluster, "scans/0", 50)
	page.WaitForText("#history .current.critical", "Lost: the copy is corrupt")

	// The witnesses record damage that a read or a handoff finds.
	cluster.RunCommand("get", "scans/0", "-")
	page.WaitForText("#lost-count.critical", "1")
}

func TestDashboardWithdrawsAnEmptyDiskBesideASilentPeer(t *testing.T) {
	t.Parallel()
	cluster, page := startDashboard(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	endangered, silent := harness.ListNonWitnesses(cluster)[0], harness.ListNonWitnesses(cluster)[1]
	harness.RunOnPeerDirectory(cluster, endangered, "danger", "--wait").ExpectExitCode(0)
	page.WaitForText("#evacuations .healthy", "disk empty")

	// Each survey now waits for the silent peer, and so can miss the whole return to service.
	cluster.PausePeer(silent)
	page.WaitForExpression(`/ [34] s/.test(document.getElementById("age").textContent)`)
	harness.RunOnPeerDirectory(cluster, endangered, "danger", "--clear").ExpectExitCode(0)
	revision := testassert.RequireValue(cluster.Admin.GetPeerStatus(t.Context(), endangered.ID, protocol.GetPeerStatus{})).Record.Revision
	cluster.WaitUntil("other peers know of the return", func(ctx context.Context) error {
		err := cluster.Admin.GetSession().Synchronize(ctx, cluster.GetWitnesses(0)[0].ID)
		cluster.Admin.GetSession().AccessTable(func(table *directory.Table) {
			if record, _ := table.Peers.GetPeer(endangered.ID); record.Revision < revision {
				err = fmt.Errorf("the revision is %d, expected %d", record.Revision, revision)
			}
		})
		return err
	})
	endangered.Kill()
	cluster.RunCommand("alert", "--peers", harness.WriteInputFile(t, "peers.txt", endangered.ID.String())).ExpectExitCode(4)
	page.WaitForText("#status", "n alert has put 1 peer in danger")
	page.WaitForText("#evacuations .unknown", "nothing recorded")
}

func TestDashboardExplainsAnOverlongNameAndARevokedProfile(t *testing.T) {
	t.Parallel()
	cluster, page := startDashboard(t, testcluster.Options{})
	page.SubmitForm("#object-form", strings.Repeat("n", 100_000))
	page.WaitForText("#object-summary", "longer than any document")

	secondAdministrator, first := harness.InviteProfile(t, cluster, "admin"), cluster.Admin.GetSession().GetSelf().ID
	harness.WaitForCredential(cluster, secondAdministrator.Path, first, false)
	cluster.RunCommand("revoke", first.String(), "--profile", secondAdministrator.Path, "--ca-key", cluster.GetAuthorityPath()).ExpectExitCode(0)
	page.WaitForText("#next-step", "neither revoked nor expired")
}
