package operator

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"

	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

var screenshotDirectory = flag.String("dashboard-screenshots", "", "write PNG files of the page to this `directory`")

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

func (p *browserPage) saveScreenshot(name string) {
	if *screenshotDirectory != "" {
		image, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
		testassert.RequireNoError(p.t, err)
		testassert.RequireNoError(p.t, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), image, 0o644))
	}
}

// followDocument waits until the page shows the holder of name.
func (p *browserPage) followDocument(name string) {
	p.t.Helper()
	p.submitForm("#object-form", name)
	p.waitForText("#object-summary", name)
	p.waitForText("#history .current", "holder for")
}

// startDashboard starts an archive and "custody dashboard", and opens the URL that it prints.
func startDashboard(t *testing.T, options testcluster.Options) (*testcluster.Cluster, *browserPage) {
	t.Helper()
	chromiumPath := harness.FindTool(t, "chromium")
	options.Weight = browserWeight
	cluster := testcluster.Start(t, options)
	url, _ := harness.StartHTTPServer(t, "dashboard", "--profile", cluster.GetAdminProfilePath())
	page := openPage(t, chromiumPath, url)
	page.waitForText("#age", "Surveyed")
	return cluster, page
}
