package pages

import (
	"testing"

	"github.com/chromedp/chromedp"

	"custody/internal/protocol"
	"custody/test/e2e/browser"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestVolunteerSeesTheAdministratorsOrderThenProgressThenSafe(t *testing.T) {
	t.Parallel()
	chromiumPath := harness.FindTool(t, "chromium")
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true, UsesProxy: true, Weight: browser.Weight})
	peers := harness.ListNonWitnesses(cluster)
	page := browser.OpenPage(t, chromiumPath, getPageURL(cluster, peers[0]).String())
	expectEvacuation := func(peer *testcluster.Peer, order string, arguments ...string) {
		harness.FillPeer(t, cluster, peer, 2, 300_000)
		page.RunActions(chromedp.Navigate(getPageURL(cluster, peer).String()))
		page.WaitForExpression(`document.querySelector("#document-count").textContent >= 2`)
		cluster.LimitUplink(peer, 10_000)
		command := cluster.NewCommand(arguments...)
		testassert.RequireNoError(t, command.Start())
		page.WaitForText("#order", order)
		page.WaitForText("#headline", "NOT SAFE yet")
		page.WaitForExpression(`document.querySelector("#sent-share").checkVisibility() && !document.querySelector("#pause").checkVisibility()`)
		page.SaveScreenshot("peer-" + arguments[0])
		cluster.LimitUplink(peer, 0)
		page.WaitForText("#headline", "SAFE: the disk is empty")
		command.WaitForOutput()
		harness.ExpectEmptyDisk(t, peer)
	}

	page.WaitForExpression(`document.querySelector("#pause").checkVisibility()`)
	cluster.RunCommand("revoke", peers[0].ID.String()).ExpectExitCode(0)
	page.WaitForText("#order", "revoked")
	page.WaitForText("#headline", "SAFE: the disk is empty")
	expectEvacuation(peers[1], "alert", "alert", "--peers", harness.WriteInputFile(t, "peers.txt", peers[1].ID.String()))
	expectEvacuation(peers[2], "retiring", "revoke", "--drain", peers[2].ID.String())
}

func TestPeerPageIgnoresADoubleClickAndWithdrawsNotRecorded(t *testing.T) {
	t.Parallel()
	chromiumPath := harness.FindTool(t, "chromium")
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true, Weight: browser.Weight})
	peer := harness.ListNonWitnesses(cluster)[0]
	page := browser.OpenPage(t, chromiumPath, getPageURL(cluster, peer).String())
	page.WaitForText("#headline", "All is well")
	page.PressByKeyboard("#pause")
	page.WaitForText("#headline", "Paused until you resume it")
	browser.Evaluate[bool](page, `((send) => { window.postCount = 0; fetch = (url, options) => (postCount += options.method === "POST", send(url, options)); return true })(fetch)`)
	position := browser.Evaluate[[]float64](page, `((box) => [box.x + 5, box.y + 5])(document.querySelector("#pause").getBoundingClientRect())`)
	browser.Evaluate[bool](page, `(document.querySelector("#pause").addEventListener("click", (event) => window.clickCount = event.detail), true)`)
	page.RunActions(chromedp.MouseClickXY(position[0], position[1], chromedp.ClickCount(2)))
	page.WaitForExpression("window.clickCount === 2")
	if count := browser.Evaluate[int](page, "postCount"); count != 0 {
		t.Errorf("the second click of a double click has sent %d actions, expected 0", count)
	}

	cluster.PausePeer(peer)
	page.PressByKeyboard("#danger")
	page.WaitForText("#action-error", "NOT RECORDED, as far as this page knows")
	cluster.ResumePeer(peer)
	page.WaitForText("#headline", "SAFE: the disk is empty")
	page.WaitForExpression(`document.querySelector("#action-error").hidden`)
	expectState(t, peer, protocol.PeerDanger)
}
