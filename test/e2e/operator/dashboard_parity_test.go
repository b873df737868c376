package operator

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/chromedp/chromedp"

	"custody/internal/operator/admin"
	"custody/test/e2e/harness"
	"custody/test/testcluster"
)

func TestDashboardShowsToleranceADecodedDocumentAndTheEvacuationOfParity(t *testing.T) {
	t.Parallel()
	cluster, page := startDashboard(t, testcluster.Options{PeerCount: 14, GroupCount: 1, Parity: true, PausesRotation: true, UsesProxy: true})
	cluster.PutDocuments(testcluster.GenerateDocuments("papers", 1, 6_000_000))
	cluster.WaitForProtection()
	survey := cluster.WaitForSurvey("holders tolerate more losses than witnesses", func(survey *admin.Survey) bool {
		return survey.Status.ToleratedLossCount > 1 && survey.Status.ToleratedFailureCount == 1 && survey.Status.PendingTransferCount == 0
	})
	page.WaitForExpression(`/^holders: [2-9] · witnesses: 1\n0 unprotected/.test(document.querySelector("#parity-detail").innerText)`)
	page.WaitForExpression(`document.querySelector("#tolerated-count").textContent === "1"`)
	for _, width := range []int64{320, 1024, 1320} {
		page.RunActions(chromedp.EmulateViewport(width, 900))
		page.WaitForExpression(fmt.Sprintf(`innerWidth === %d && [...document.querySelectorAll("html, .totals div")].every((box) => box.scrollWidth <= box.clientWidth)`, width))
		page.SaveScreenshot(fmt.Sprint("tolerance-", width))
	}

	parityHolders := slices.DeleteFunc(survey.Peers, func(peer admin.Peer) bool { return peer.ObjectCount > 0 })
	endangered := cluster.GetPeer(slices.MaxFunc(parityHolders, func(a, b admin.Peer) int { return cmp.Compare(a.ParityByteCount, b.ParityByteCount) }).ID)
	name := fmt.Sprint("peers/", slices.Index(cluster.GetPeers(), endangered)) // As init has registered it.
	cluster.LimitUplink(endangered, 100_000)
	harness.RunOnPeerDirectory(cluster, endangered, "danger").ExpectExitCode(0)
	page.WaitForText("#status", name)
	page.WaitForText(`#evacuations [data-label="Peer"]`, name)
	page.WaitForExpression(`document.querySelector("#evacuations progress")?.value < 1 && document.querySelector('#evacuations [data-label="Parity"]').textContent >= 1`)
	page.SaveScreenshot("parity-evacuation")
	cluster.LimitUplink(endangered, 0)
	page.WaitForText("#evacuations tbody", "disk empty")

	followDocument(page, "papers/0")
	cluster.GetHolder("papers/0").Kill()
	page.WaitForText("#history .current.warning", "Read from parity: the holder has not confirmed its copy")
}

func TestDashboardKeepsAFailureWhileItsNextSurveyIsLate(t *testing.T) {
	t.Parallel()
	cluster, page := startDashboard(t, testcluster.Options{WitnessCount: 5, PausesRotation: true})
	harness.KillEachPeer(cluster.GetPeers()[1:])
	page.WaitForText("#verdict.critical", "No majority answers in 4 groups")
	cluster.PausePeer(cluster.GetPeers()[0])
	page.WaitForText("#findings", "No current figures")
	page.WaitForText("#age", "Old figures")
	page.WaitForText("#verdict.critical #status", "(last known state)")
	page.SaveScreenshot("late-outage")
}
