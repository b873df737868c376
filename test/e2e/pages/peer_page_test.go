package pages

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"custody/internal/peer/control"
	"custody/internal/protocol"
	"custody/internal/storage/datadir"
	"custody/test/e2e/browser"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func getPageURL(cluster *testcluster.Cluster, peer *testcluster.Peer, arguments ...string) *url.URL {
	output := harness.RunOnPeerDirectory(cluster, peer, append([]string{"page"}, arguments...)...).ExpectExitCode(0)
	return testassert.RequireValue(url.Parse(strings.TrimSpace(output.Stdout)))
}

// sendPageRequest sends the token of page, and then applies header, which may replace that.
func sendPageRequest(t *testing.T, page *url.URL, method, path string, header map[string]string) int {
	t.Helper()
	request := testassert.RequireValue(http.NewRequestWithContext(t.Context(), method, "http://"+page.Host+path, nil))
	request.Header.Set("Authorization", "Bearer "+strings.TrimPrefix(page.Fragment, "token="))
	for name, value := range header {
		request.Header.Set(name, value)
	}
	request.Host, request.Close = header["Host"], true
	response, err := http.DefaultClient.Do(request)
	testassert.RequireNoError(t, err)
	defer response.Body.Close()
	return response.StatusCode
}

func expectState(t *testing.T, peer *testcluster.Peer, expected protocol.PeerState) {
	t.Helper()
	directory := datadir.Directory{Path: peer.DataDirectory}
	if state := testassert.RequireValue(directory.ReadState()); state != expected {
		t.Fatalf("the recorded state is %s, expected %s", state, expected)
	}
}

func TestVolunteerEvacuatesAndPausesByKeyboardOnAPhone(t *testing.T) {
	t.Parallel()
	chromiumPath := harness.FindTool(t, "chromium")
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true, Weight: browser.Weight})
	peer := cluster.GetPeers()[0]
	documents, _ := harness.FillPeer(t, cluster, peer, 5, 100_000)
	page := browser.OpenPage(t, chromiumPath, getPageURL(cluster, peer).String())
	page.WaitForText("#headline", "All is well")
	page.WaitForText("#document-count", "5")
	page.WaitForExpression(`/^[0-9.]+ [kM]B$/.test(document.querySelector("#traffic").textContent)`)
	page.SaveScreenshot("peer-healthy")
	page.UsePhoneViewport()
	page.PressByKeyboard("#check-panel summary")
	page.ExpectNoSidewaysScrolling()
	page.SaveScreenshot("peer-healthy-phone")

	others := cluster.GetPeers()[1:]
	cluster.PausePeers(others...)
	page.PressByKeyboard("#danger")
	page.WaitForText("#headline", "NOT SAFE yet: 5 documents")
	page.WaitForExpression(`document.querySelector("#unconfirmed").checkVisibility() && document.querySelector("#sent-share").value === 0`)
	page.ExpectNoSidewaysScrolling()
	page.SaveScreenshot("peer-evacuating-phone")
	for _, other := range others {
		cluster.ResumePeer(other)
	}
	page.WaitForText("#headline", "SAFE: the disk is empty")
	page.SaveScreenshot("peer-safe-phone")
	peer.Kill()
	harness.ExpectEmptyDisk(t, peer)
	cluster.ExpectDocuments(documents)
	page.WaitForText("#headline", "does not answer")

	cluster.StartPeer(peer)
	page.RunActions(chromedp.Navigate("about:blank"), chromedp.Navigate(getPageURL(cluster, peer).String()))
	page.PressByKeyboard("#clear-panel summary")
	page.PressByKeyboard("#clear-danger")
	page.PressByKeyboard("#pause")
	page.WaitForText("#headline", "Paused until you resume it")
	page.SaveScreenshot("peer-paused-phone")
	page.PressByKeyboard("#pause")
	page.WaitForText("#headline", "All is well")
	page.PressByKeyboard("#pause")
	page.WaitForText("#headline", "Paused until you resume it")
	page.PressByKeyboard("#danger")
	page.WaitForText("#headline", "SAFE: the disk is empty")

	checkOtherSite(t, page, getPageURL(cluster, peer))
	expectState(t, peer, protocol.PeerDanger)
}

// checkOtherSite lets a page of another site, which even knows the token, try to use the peer's page.
func checkOtherSite(t *testing.T, page *browser.Page, peerPage *url.URL) {
	site := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(response, "<p>another site")
	}))
	defer site.Close()
	tab := page.OpenTab(strings.Replace(site.URL, "127.0.0.1", browser.OtherSite, 1))
	outcomes := browser.Evaluate[[]string](tab, fmt.Sprintf(`(async (origin, token) => {
		const image = Object.assign(new Image(), { src: origin + "/shared/icon.svg" });
		const post = fetch(origin + "/api/clear-danger", { method: "POST", headers: { Authorization: "Bearer " + token } });
		return (await Promise.allSettled([image.decode(), post])).map((outcome) => outcome.status);
	})(%q, %q)`, "http://"+peerPage.Host, strings.TrimPrefix(peerPage.Fragment, "token=")))
	if fmt.Sprint(outcomes) != "[rejected rejected]" {
		t.Errorf("the other site's image and POST were %v, expected both to be rejected", outcomes)
	}
	tab.RunActions(chromedp.Navigate(strings.Replace(peerPage.String(), "127.0.0.1", browser.OtherSite, 1)))
	tab.WaitForText("body", "no loopback address")
}

func TestPeerPageRefusesOtherCallersAndYieldsABusyPort(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1})
	peer := harness.ListNonWitnesses(cluster)[0]
	report := testassert.RequireValue(control.GetReport(t.Context(), peer.DataDirectory, control.Request{}))
	if status := sendPageRequest(t, &url.URL{Host: fmt.Sprintf("127.0.0.1:%d", report.PagePort)}, http.MethodPost, "/api/danger", nil); status != http.StatusUnauthorized {
		t.Errorf("before any token exists, the status of an empty one is %d, expected 401", status)
	}
	page := getPageURL(cluster, peer)
	for _, test := range []struct {
		method   string
		header   map[string]string
		expected int
	}{
		{http.MethodPost, map[string]string{"Authorization": "Bearer " + strings.Repeat("A", 26)}, http.StatusUnauthorized},
		{http.MethodPost, map[string]string{"Origin": "http://" + browser.OtherSite}, http.StatusForbidden},
		{http.MethodPost, map[string]string{"Sec-Fetch-Site": "same-site"}, http.StatusForbidden},
		{http.MethodPost, map[string]string{"Host": browser.OtherSite + ":" + page.Port()}, http.StatusMisdirectedRequest},
		{http.MethodGet, nil, http.StatusMethodNotAllowed},
	} {
		if status := sendPageRequest(t, page, test.method, "/api/danger", test.header); status != test.expected {
			t.Errorf("%+v: the status is %d", test, status)
		}
	}
	expectState(t, peer, protocol.PeerActive)
	if repeated := getPageURL(cluster, peer); *repeated != *page {
		t.Errorf("the second address is %s, expected %s again", repeated, page)
	}
	renewed := getPageURL(cluster, peer, "--new-token")
	if old, current := sendPageRequest(t, page, http.MethodGet, "/api/status", nil), sendPageRequest(t, renewed, http.MethodGet, "/api/status", map[string]string{"Host": "localhost:8000"}); old != http.StatusUnauthorized || current != http.StatusOK {
		t.Errorf("the statuses of the old and the new token are %d and %d, expected 401 and 200", old, current)
	}

	// The system never assigns a port of this block, so no other test can take it between two starts.
	directory, bookmark := testassert.RequireValue(datadir.Open(peer.DataDirectory)), *renewed
	port := harness.ReservePortBlock(t)
	bookmark.Host = fmt.Sprintf("127.0.0.1:%d", port)
	testassert.RequireNoError(t, directory.WritePageAccess(datadir.PageAccess{Port: uint16(port), Token: strings.TrimPrefix(renewed.Fragment, "token=")}))
	cluster.RestartPeer(peer)
	if status := sendPageRequest(t, &bookmark, http.MethodGet, "/api/status", nil); status != http.StatusOK {
		t.Errorf("after a restart the status of the bookmark is %d, expected 200", status)
	}
	peer.Kill()
	harness.ExpectOutputText(t, harness.RunOnPeerDirectory(cluster, peer, "page").ExpectExitCode(4).Stderr, "not running")
	defer testassert.RequireValue(net.Listen("tcp", bookmark.Host)).Close()
	cluster.StartPeer(peer)
	moved := getPageURL(cluster, peer)
	if moved.Fragment == bookmark.Fragment || sendPageRequest(t, moved, http.MethodGet, "/api/status", nil) != http.StatusOK {
		t.Errorf("with its port taken the page is at %s, expected it to answer with another token than %s", moved, &bookmark)
	}
	if log := string(testassert.RequireValue(os.ReadFile(peer.LogPath))); strings.Contains(log, strings.TrimPrefix(renewed.Fragment, "token=")) {
		t.Error("the peer's log has the token")
	}

	config := testassert.RequireValue(directory.ReadConfig())
	config.DisablePage = true
	testassert.RequireNoError(t, directory.WriteConfig(config))
	cluster.RestartPeer(peer)
	harness.ExpectOutputText(t, harness.RunOnPeerDirectory(cluster, peer, "page").ExpectExitCode(1).Stderr, "disable_page")
}

func TestPauseHandsOffAndOutlastsARestart(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true})
	peer := cluster.GetPeers()[0]
	documents, _ := harness.FillPeer(t, cluster, peer, 5, 100_000)
	waitForPause := func(isPaused bool) (report *control.Report) {
		cluster.WaitUntil(fmt.Sprintf("the peer's pause is %t", isPaused), func(ctx context.Context) (err error) {
			if report, err = control.GetReport(ctx, peer.DataDirectory, control.Request{}); err == nil && (report.Pause != "") != isPaused {
				return fmt.Errorf("its pause is %q", report.Pause)
			}
			return err
		})
		return report
	}
	harness.RunOnPeerDirectory(cluster, peer, "pause").ExpectExitCode(0)
	used := waitForPause(true).Traffic.Used
	if count := len(harness.ListPeerCopies(t, peer)); count != 0 || used < 2*500_000 {
		t.Errorf("the paused peer has %d copies and counts %s, expected none, and the traffic of 500 kB in each direction", count, used)
	}
	cluster.ExpectDocuments(documents)

	peer.Kill()
	command := cluster.NewCommand(append([]string{"peer", "--data-dir", peer.DataDirectory}, peer.Arguments...)...)
	testassert.RequireNoError(t, command.Start())
	waitForPause(true)
	if conn, err := net.Dial("tcp", peer.Host.Listen.String()); err == nil {
		conn.Close()
		t.Error("the paused peer accepts connections")
	}
	harness.RunOnPeerDirectory(cluster, peer, "resume").ExpectExitCode(0)
	if resumed := waitForPause(false).Traffic.Used; resumed < used {
		t.Errorf("after the restart the peer counts %s, expected at least %s", resumed, used)
	}
	testassert.RequireNoError(t, command.Process.Kill())
	command.WaitForOutput()
}
