package test

import (
	"context"
	"flag"
	"fmt"
	"iter"
	"log/slog"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"custody/client"
	"custody/internal/core/directory"
	"custody/internal/frontend/dashboard"
	"custody/internal/frontend/webserver"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/test/testassert"
	"custody/test/testcluster"
)

var screenshotPath = flag.String("dashboard-screenshot", "", "write a PNG of the page to this `file` at the end of a dashboard test")

// browserWeight accounts for the CPU time of Chromium.
const browserWeight = 24

// browserPage is one tab of headless Chromium.
type browserPage struct {
	t   *testing.T
	ctx context.Context
}

func openPage(t *testing.T, chromiumPath, url string) *browserPage {
	t.Helper()
	options := []chromedp.ExecAllocatorOption{chromedp.ExecPath(chromiumPath), chromedp.Flag("no-sandbox", os.Geteuid() == 0)}
	for _, name := range []string{
		"headless", "hide-scrollbars", "disable-gpu", "disable-quic", "no-first-run", "disable-background-networking", "disable-component-update", "disable-sync",
	} {
		options = append(options, chromedp.Flag(name, true))
	}
	options = append(options, chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	ctx, stopAllocator := chromedp.NewExecAllocator(context.WithoutCancel(t.Context()), options...)
	t.Cleanup(stopAllocator)
	ctx, stopBrowser := chromedp.NewContext(ctx)
	t.Cleanup(stopBrowser)
	page := &browserPage{t: t, ctx: ctx}
	page.runActions(chromedp.EmulateViewport(1320, 900), chromedp.Navigate(url))
	return page
}

func (p *browserPage) runActions(actions ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	testassert.RequireNoError(p.t, chromedp.Do(p.ctx, actions...))
}

// waitForExpression waits until a JavaScript expression is true.
func (p *browserPage) waitForExpression(expression string) {
	p.t.Helper()
	testcluster.WaitUntil(p.t, expression, func(context.Context) error {
		text, err := chromedp.Run(p.ctx, chromedp.Evaluate[string]("("+expression+") ? '' : document.body.innerText"))
		if err == nil && text != "" {
			return fmt.Errorf("the page shows:\n%s", text)
		}
		return err
	})
}

func (p *browserPage) waitForText(selector, expected string) {
	p.t.Helper()
	p.waitForExpression(fmt.Sprintf("document.querySelector(%q)?.textContent.includes(%q)", selector, expected))
}

func (p *browserPage) submitForm(selector, value string) {
	p.t.Helper()
	p.runActions(chromedp.SetValue(chromedp.CSS(selector+" input"), value), chromedp.Click(chromedp.CSS(selector+" button")))
}

func (p *browserPage) saveScreenshot() {
	if *screenshotPath != "" {
		image, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
		testassert.RequireNoError(p.t, err)
		testassert.RequireNoError(p.t, os.WriteFile(*screenshotPath, image, 0o644))
	}
}

func TestDashboardFollowsALiveArchive(t *testing.T) {
	t.Parallel()
	chromiumPath := findTool(t, "chromium")
	cluster := testcluster.Start(t, testcluster.Options{Weight: browserWeight})
	url, _ := startHTTPServer(t, "dashboard", "--profile", cluster.GetAdminProfilePath())
	page := openPage(t, chromiumPath, url)
	page.waitForText("#peer-count", "8")
	page.waitForText("#object-summary", "custody put")

	const markupName = `demo/<img src="icon.svg"> & <b>bold</b>`
	cluster.PutDocuments(testcluster.Documents{markupName: []byte("hello")})
	page.waitForText("#object-summary", markupName)
	page.waitForExpression(`document.querySelector("main img, main b") === null`)
	page.waitForExpression(`new Set([...document.querySelectorAll("#history code")].map((holder) => holder.textContent)).size >= 2`)
	page.waitForExpression(`parseFloat(document.getElementById("handoff-rate").textContent) > 0`)

	cluster.PutDocuments(testcluster.Documents{"demo/second": []byte("hello")})
	cluster.WaitForSingleCopies(2)
	holder := cluster.GetHolder("demo/second")
	page.submitForm("#object-form", "demo/second")
	page.waitForText("#object-summary", "demo/second")
	page.waitForText("#history .current", holder.ID.String())
	page.waitForText("#settings", "rotation paused")

	holder.Kill()
	page.waitForText("#stranded tbody", holder.ID.String())
	page.waitForText("#status", "Stranded objects")

	cluster.StartPeer(holder)
	cluster.RunCommand("danger", "--data-dir", holder.DataDirectory).ExpectExitCode(0)
	page.waitForText("#evacuations tbody", holder.ID.String())
	page.waitForText("#evacuations tbody", "disk empty")
	page.waitForText("#stranded", "Every holder is reachable")
	page.saveScreenshot()
}

// largeArchive is a fixed survey of 12,000 peers, of which a sixth are evacuating. It lists no objects.
type largeArchive struct{ dashboard.Catalog }

func (largeArchive) GetArchive() directory.Archive { return directory.Archive{WitnessCount: 5} }

func (largeArchive) List(context.Context, client.ListOptions) iter.Seq2[client.Record, error] {
	return func(func(client.Record, error) bool) {}
}

func (largeArchive) SurveyArchive(context.Context) (*admin.Survey, error) {
	survey := &admin.Survey{Status: admin.Status{
		ObjectCount: 40_000_000, PeerCount: 12_000, EvacuatingPeerCount: 2000, GroupsWithoutMajority: 1, Time: time.Now(),
	}}
	for index := range 12_000 {
		peer := admin.Peer{
			ID: protocol.PeerID(index + 1), Address: "<i>" + strconv.Itoa(index), State: admin.StateActive, IsReachable: true, ObjectCount: int64(12_000 - index),
		}
		if index%6 == 0 {
			peer.State = admin.StateDanger
		}
		survey.Peers = append(survey.Peers, peer)
	}
	for index := range 1024 {
		survey.Groups = append(survey.Groups, admin.Group{ID: protocol.GroupID(index), HasMajority: index != 77, ReachableVoterCount: 5})
	}
	return survey, nil
}

func TestDashboardPagesALargeArchiveBehindAToken(t *testing.T) {
	t.Parallel()
	chromiumPath := findTool(t, "chromium")
	testcluster.ReservePeers(t, browserWeight)
	listener, err := webserver.Listen(webserver.Config{Address: "127.0.0.1:0"})
	testassert.RequireNoError(t, err)
	config := dashboard.Config{Surveyor: largeArchive{}, Catalog: largeArchive{}, Token: "0123456789abcdef", Logger: slog.New(slog.DiscardHandler)}
	result := make(chan error, 1)
	go func() { result <- dashboard.Serve(t.Context(), listener, config) }()
	t.Cleanup(func() { testassert.RequireNoError(t, <-result) })

	page := openPage(t, chromiumPath, listener.GetURL())
	page.waitForText("#status", "access token")
	page.submitForm("#token-form", config.Token)
	page.waitForText("#object-count", "40,000,000")
	page.waitForText("#status", "Groups without a majority: 1")
	page.waitForText("#healthy-count", "1,023")
	page.waitForText("#groups tbody", "77")
	page.waitForText("#evacuations .pager", "1 of 334")
	page.runActions(chromedp.Click(chromedp.CSS(`#peers button[aria-label="Next page"]`)))
	page.waitForText("#peers .pager", "2 of 2,000")
	page.waitForText("#peers tbody tr", "<i>6")
	page.waitForExpression(`document.querySelectorAll("*").length < 500`)
	page.saveScreenshot()
}
