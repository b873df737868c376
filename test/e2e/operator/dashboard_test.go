package operator

import (
	"bufio"
	"context"
	"fmt"
	"iter"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"custody/client"
	"custody/internal/access/profile"
	"custody/internal/frontend/dashboard"
	"custody/internal/frontend/webserver"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/test/e2e/browser"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestDashboardFollowsALiveArchive(t *testing.T) {
	t.Parallel()
	cluster, page := startDashboard(t, testcluster.Options{})
	page.WaitForExpression(`location.hash === "" && (fetch("api/peers").then((response) => window.anonymousStatus = response.status), window.anonymousStatus === 401)`)
	page.WaitForText("#peer-count", "8")
	page.WaitForText("#object-summary", "custody put")

	const markupName = `demo/<img src="icon.svg"> & <b>bold</b>`
	cluster.PutDocuments(testcluster.Documents{markupName: []byte("hello")})
	page.WaitForText("#object-summary", markupName)
	page.WaitForExpression(`document.querySelector("main img, main b") === null`)
	page.WaitForExpression(`new Set([...document.querySelectorAll("#history code")].map((holder) => holder.textContent)).size >= 2`)
	page.WaitForExpression(`parseFloat(document.getElementById("handoff-rate").textContent) > 0`)

	cluster.PutDocuments(testcluster.Documents{"demo/second": []byte("hello")})
	cluster.WaitForSingleCopies(2)
	holder := cluster.GetHolder("demo/second")
	page.SubmitForm("#object-form", "demo/second")
	page.WaitForText("#object-summary", "demo/second")
	page.WaitForText("#history .current", holder.ID.String())
	page.WaitForText("#settings", "rotation paused")

	holder.Kill()
	page.WaitForText("#stranded tbody", holder.ID.String())
	page.WaitForText("#status", "stranded")
	page.WaitForText("#next-step", "custody ls --stranded")
	page.WaitForText("#history .current.warning", "Stranded")
	page.WaitForText("#peers tbody tr", holder.ID.String())

	cluster.StartPeer(holder)
	cluster.RunCommand("danger", "--data-dir", holder.DataDirectory).ExpectExitCode(0)
	page.WaitForText("#evacuations tbody", holder.ID.String())
	page.WaitForText("#evacuations tbody", "disk empty")
	page.WaitForText("#stranded", "None is known")

	holder.Kill()
	page.WaitForText("#evacuations tbody", "reported empty")
	page.WaitForExpression(`!document.querySelector("#evacuations progress") && !document.body.innerText.includes("evacuating")`)
}

func TestDevPrintsAWorkingDashboardURL(t *testing.T) {
	t.Parallel()
	chromiumPath := harness.FindTool(t, "chromium")
	testcluster.ReservePeers(t, browser.Weight)
	command := testcluster.NewCommand(t, "dev", "--dir", filepath.Join(t.TempDir(), "archive"),
		"--peers", "5", "--witnesses", "3", "--groups", "4", "--base-port", strconv.Itoa(harness.ReservePortBlock(t)+2))
	command.Stdout = nil
	stdout, err := command.StdoutPipe()
	testassert.RequireNoError(t, err)
	testassert.RequireNoError(t, command.Start())
	defer func() {
		testassert.RequireNoError(t, command.Process.Signal(os.Interrupt))
		command.WaitForOutput().ExpectExitCode(0)
	}()
	var pageURL string
	for lines := bufio.NewScanner(stdout); lines.Scan() && !strings.HasPrefix(lines.Text(), "ready"); {
		if rest, found := strings.CutPrefix(lines.Text(), "Dashboard"); found {
			pageURL = strings.TrimSpace(rest)
		}
	}
	browser.OpenPage(t, chromiumPath, pageURL).WaitForText("#status", "The archive is healthy")
}

// largeArchive is a fixed survey of 12,000 peers. A sixth are evacuating, and the last 3 are unreachable witnesses of group 77.
// It lists no objects, and has a record for every name except blockedName.
type largeArchive struct{}

const (
	blockedName    = "demo/blocked"
	dashboardToken = "0123456789abcdef"
)

func (largeArchive) List(context.Context, client.ListOptions) iter.Seq2[client.Record, error] {
	return func(func(client.Record, error) bool) {}
}

func (largeArchive) StatRecord(ctx context.Context, name string) (client.Record, error) {
	if name == blockedName {
		<-ctx.Done()
	}
	record := client.Record{Holder: 1}
	record.Name, record.Size = name, 12
	return record, ctx.Err()
}

func (a largeArchive) Stat(ctx context.Context, name string) (client.Record, error) {
	return a.StatRecord(ctx, name)
}

func (largeArchive) History(context.Context, string) ([]client.Tenure, error) {
	return []client.Tenure{{Epoch: 1, Holder: 1, CommittedAt: time.Now()}}, nil
}

func (largeArchive) RefreshDirectory(context.Context) error { return nil }

func (largeArchive) IsReportCurrent(admin.ReportBasis) bool { return true }

func (largeArchive) SurveyArchive(context.Context) (*admin.Survey, error) {
	survey := &admin.Survey{Status: admin.Status{
		ObjectCount: 40_000_000, StrandedCount: 6, PeerCount: 12_000, UnreachablePeerCount: 3, EvacuatingPeerCount: 2000, GroupCount: 1024, GroupsWithoutMajority: 1,
		IsPartial: true, Time: time.Now(), Settings: admin.Settings{Epoch: profile.Duration(10 * time.Minute), Rotation: admin.RotationOn},
	}}
	for index := range 12_000 {
		peer := admin.Peer{
			ID: protocol.PeerID(index + 1), Address: "<i>" + strconv.Itoa(index), Domain: "town-" + strconv.Itoa(index/10),
			State: admin.StateActive, IsReachable: true, ObjectCount: int64(12_000 - index),
		}
		if index%6 == 0 {
			peer.State = admin.StateDanger
		} else if index >= 11_997 {
			peer.State, peer.IsReachable, peer.StrandedCount = admin.StateUnreachable, false, peer.ObjectCount
		}
		survey.Peers = append(survey.Peers, peer)
	}
	for index := range 1024 {
		survey.Groups = append(survey.Groups, admin.Group{ID: protocol.GroupID(index), HasMajority: index != 77, ReachableVoterCount: 5})
	}
	survey.Groups[77].Witnesses = []protocol.PeerID{1, 2, 11_998, 11_999, 12_000}
	survey.AddVerdict()
	return survey, nil
}

// openLargeArchive opens the page without a token. While link is locked, requests get neither a reply nor an error.
func openLargeArchive(t *testing.T) (page *browser.Page, link *sync.RWMutex) {
	t.Helper()
	chromiumPath := harness.FindTool(t, "chromium")
	testcluster.ReservePeers(t, browser.Weight)
	listener, err := webserver.Listen(webserver.Config{Address: "127.0.0.1:0"})
	testassert.RequireNoError(t, err)
	config := dashboard.Config{Surveyor: largeArchive{}, Catalog: largeArchive{}, Token: dashboardToken, Logger: slog.New(slog.DiscardHandler)}
	result := make(chan error, 1)
	go func() { result <- dashboard.Serve(t.Context(), listener, config) }()
	t.Cleanup(func() { testassert.RequireNoError(t, <-result) })

	link = &sync.RWMutex{}
	forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: listener.Addr().String()})
	forwarder.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		link.RLock()
		defer link.RUnlock()
		forwarder.ServeHTTP(response, request)
	}))
	t.Cleanup(proxy.Close)
	page = browser.OpenPage(t, chromiumPath, proxy.URL)
	page.WaitForText("#status", "access token")
	return page, link
}

func TestDashboardPagesALargeArchiveBehindAToken(t *testing.T) {
	t.Parallel()
	page, _ := openLargeArchive(t)
	page.SubmitForm("#token-form", "пароль")
	page.WaitForText("#token-error", "keyboard layout")
	page.SubmitForm("#token-form", "wrong")
	page.WaitForText("#token-error", "incorrect")
	page.SubmitForm("#token-form", dashboardToken)

	page.WaitForText("#object-count", "≥40,000,000")
	page.WaitForText("#status", "No majority answers in 1 group")
	page.WaitForText("#healthy-count", "1,023")
	page.WaitForText("#groups tbody", "77")
	page.WaitForText("#groups tbody", "Needs 1 of these:"+protocol.PeerID(11_998).String())
	page.WaitForText("#evacuations .pager", "1 of 334")
	page.WaitForText("#peers tbody tr", "<i>11997")
	page.SaveScreenshot("large")
	page.RunActions(chromedp.Click(chromedp.CSS(`#peers button[aria-label="Next page"]`)))
	page.WaitForText("#peers .pager", "2 of 2,000")
	page.WaitForText("#peers tbody tr", "<i>3")
	page.RunActions(chromedp.SendKeys(chromedp.CSS("#peers input"), "Town-777 danger"))
	page.WaitForExpression(`document.querySelectorAll("#peers tbody tr").length === 2`)
	page.WaitForText("#peers tbody tr", "<i>7770town-777")
	page.WaitForExpression(`document.querySelectorAll("*").length < 500`)

	followDocument(page, "demo/two  spaces/تقرير")
	page.WaitForExpression(`document.body.innerText.includes("two  spaces")`)
	page.WaitForExpression(`document.querySelector("#object-summary bdi").getBoundingClientRect().right <=
		document.querySelector("#object-summary span").getBoundingClientRect().left + 1`)

	for _, width := range []int64{1281, 1024, 320} {
		page.RunActions(chromedp.EmulateViewport(width, 640))
		page.WaitForExpression(fmt.Sprintf(`innerWidth === %d && [...document.querySelectorAll("html, .panel, .totals div")].every((box) => box.scrollWidth <= box.clientWidth)`, width))
		page.SaveScreenshot(fmt.Sprint("width-", width))
	}

	page.SubmitForm("#object-form", blockedName)
	page.WaitForExpression(`document.getElementById("object-summary").textContent.includes("Looking up") && !document.querySelector("#history li")`)
}

func TestDashboardLabelsFiguresAsOldBehindASilentLink(t *testing.T) {
	t.Parallel()
	page, link := openLargeArchive(t)
	page.SubmitForm("#token-form", dashboardToken)
	page.WaitForText("#age", "Surveyed")

	link.Lock()
	restoreLink := sync.OnceFunc(link.Unlock)
	defer restoreLink()
	page.WaitForText("#verdict.unknown", "the dashboard server has not answered")
	page.WaitForText("#age", "Old figures")
	page.WaitForText("main.stale #object-count", "40,000,000")

	restoreLink()
	page.WaitForText("#age", "Surveyed")
}

func TestDashboardSharesItsTokenWithATabAndClearsThePageWithoutIt(t *testing.T) {
	t.Parallel()
	page, _ := openLargeArchive(t)
	page.SubmitForm("#token-form", dashboardToken)
	page.WaitForText("#object-count", "40,000,000")
	second := page.OpenTab(browser.Evaluate[string](page, "location.href"))
	second.WaitForText("#object-count", "40,000,000")

	page.RunActions(chromedp.Navigate("about:blank"))
	browser.Evaluate[string](second, `sessionStorage.token = "outdated"`)
	second.WaitForExpression(`document.body.textContent.includes("needs its access token") && !/40,000,000|town-/.test(document.body.textContent)`)
	second.WaitForText("#token-error", "incorrect")
}

func TestDashboardExplainsLookupsAndAPeerThatEmptiedUnobserved(t *testing.T) {
	t.Parallel()
	chromiumPath := harness.FindTool(t, "chromium")
	cluster := testcluster.Start(t, testcluster.Options{Weight: browser.Weight})
	peer := cluster.GetPeers()[0]
	cluster.RunCommand("danger", "--wait", "--data-dir", peer.DataDirectory).ExpectExitCode(0)
	cluster.StopPeer(peer)
	pageURL, _ := harness.StartHTTPServer(t, "dashboard", "--profile", cluster.GetAdminProfilePath())
	page := browser.OpenPage(t, chromiumPath, pageURL)
	page.WaitForText("#status", "1 volunteer reported danger")
	page.WaitForText("#evacuations tbody", "nothing recorded")
	page.SubmitForm("#object-form", "letters/unknown")
	page.WaitForText("#object-summary", "No document has this name")
	page.SubmitForm("#object-form", "letters")
	page.WaitForText("#object-summary", "Not a valid name")
	page.SaveScreenshot("danger")
}

func TestDashboardAcceptsItsURLAsTheToken(t *testing.T) {
	t.Parallel()
	page, _ := openLargeArchive(t)
	page.SubmitForm("#token-form", "http://127.0.0.1:7098/#token="+url.QueryEscape(dashboardToken))
	page.WaitForText("#object-count", "40,000,000")
}

func TestDashboardKeepsTheFocusOnTheLastPage(t *testing.T) {
	t.Parallel()
	page, _ := openLargeArchive(t)
	page.SubmitForm("#token-form", dashboardToken)
	page.WaitForText("#peers .pager", "1 of 2,000")
	page.RunActions(chromedp.SendKeys(chromedp.CSS("#peers input"), "town-777"))
	page.WaitForText("#peers .pager", "1 of 2‹")
	const nextButton = `#peers button[aria-label="Next page"]`
	page.RunActions(chromedp.SendKeys(chromedp.CSS(nextButton), "\r"))
	page.WaitForText("#peers .pager", "2 of 2‹")
	// Chromium removes the focus from a disabled button only when it next renders the page.
	page.WaitForExpression(`(requestAnimationFrame(() => requestAnimationFrame(() => window.hasRendered = true)), window.hasRendered)`)
	page.WaitForExpression(fmt.Sprintf("document.activeElement === document.querySelector(%q)", nextButton))
}

func TestDashboardOmitsBucketMarkersFromTheHandoffRate(t *testing.T) {
	t.Parallel()
	cluster, page := startDashboard(t, testcluster.Options{})
	const bucketCount = 5
	for index := range bucketCount {
		testassert.RequireNoError(t, cluster.Client.CreateBucket(t.Context(), fmt.Sprint("bucket-", index)))
	}
	cluster.WaitForSurvey("each marker has moved three times", func(survey *admin.Survey) bool { return survey.Status.HandoffCount >= 3*bucketCount })
	page.WaitForExpression(`parseFloat(document.getElementById("handoff-rate").textContent) === 0`)
}
