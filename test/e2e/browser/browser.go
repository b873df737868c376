// Package browser drives headless Chromium for the tests of the three pages.
package browser

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"custody/test/testassert"
	"custody/test/testcluster"
)

var screenshotDirectory = flag.String("screenshots", "", "write PNG files of the pages to this `directory`")

// Weight accounts for the CPU time of Chromium.
const Weight = 24

// OtherSite is a DNS name that the browser resolves to 127.0.0.1.
const OtherSite = "other-site.test"

// Page is one tab of headless Chromium.
type Page struct {
	t   *testing.T
	ctx context.Context
}

// OpenPage starts Chromium, which can reach only 127.0.0.1 and OtherSite.
func OpenPage(t *testing.T, chromiumPath, url string) *Page {
	t.Helper()
	t.TempDir() // The first call registers the removal of all, which must follow the end of the browser: it writes into those of downloads.
	options := []chromedp.ExecAllocatorOption{chromedp.ExecPath(chromiumPath), chromedp.Flag("no-sandbox", os.Geteuid() == 0)}
	for _, name := range []string{
		"headless", "hide-scrollbars", "disable-gpu", "disable-quic", "no-first-run", "disable-background-networking", "disable-component-update", "disable-sync",
	} {
		options = append(options, chromedp.Flag(name, true))
	}
	options = append(options, chromedp.Flag("host-resolver-rules", "MAP "+OtherSite+" 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	ctx, stopAllocator := chromedp.NewExecAllocator(context.WithoutCancel(t.Context()), options...)
	t.Cleanup(stopAllocator)
	ctx, stopBrowser := chromedp.NewContext(ctx)
	t.Cleanup(stopBrowser)
	page := &Page{t: t, ctx: ctx}
	page.RunActions(chromedp.EmulateViewport(1320, 900), chromedp.Navigate(url))
	return page
}

// OpenTab opens url in another tab of the same browser.
func (p *Page) OpenTab(url string) *Page {
	p.t.Helper()
	ctx, closeTab := chromedp.NewContext(p.ctx)
	p.t.Cleanup(closeTab)
	tab := &Page{t: p.t, ctx: ctx}
	tab.RunActions(chromedp.Navigate(url))
	return tab
}

// CloseTab closes a result of OpenTab, so that the earlier tab is visible again.
func (p *Page) CloseTab() {
	p.t.Helper()
	testassert.RequireNoError(p.t, chromedp.Cancel(p.ctx))
}

// Evaluate returns the value of a JavaScript expression, and awaits a promise.
func Evaluate[Value any](p *Page, expression string) Value {
	p.t.Helper()
	value, err := chromedp.Run(p.ctx, chromedp.Evaluate[Value](expression, chromedp.EvalAwaitPromise))
	testassert.RequireNoError(p.t, err)
	return value
}

// UsePhoneViewport narrows the page to 320 pixels.
func (p *Page) UsePhoneViewport() {
	p.t.Helper()
	p.RunActions(chromedp.EmulateViewport(320, 640))
}

// ExpectNoSidewaysScrolling fails the test if the page is wider than its viewport.
func (p *Page) ExpectNoSidewaysScrolling() {
	p.t.Helper()
	if excess := Evaluate[int](p, "document.documentElement.scrollWidth - innerWidth"); excess > 0 {
		p.t.Errorf("the page is %d pixels wider than the viewport, expected 0", excess)
	}
}

// PressByKeyboard presses Tab until the element that matches selector has the focus, and then Enter.
func (p *Page) PressByKeyboard(selector string) {
	p.t.Helper()
	const maxTabCount = 50
	for range maxTabCount {
		p.WaitForExpression(fmt.Sprintf("document.querySelector(%q)?.checkVisibility()", selector))
		if Evaluate[bool](p, fmt.Sprintf("document.activeElement.matches(%q)", selector)) {
			p.RunActions(chromedp.KeyEvent(kb.Enter))
			return
		}
		p.RunActions(chromedp.KeyEvent(kb.Tab))
	}
	p.t.Fatalf("%d presses of Tab have not reached %s", maxTabCount, selector)
}

// RunActions ends the test if one fails.
func (p *Page) RunActions(actions ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	testassert.RequireNoError(p.t, chromedp.Do(p.ctx, actions...))
}

// WaitForExpression waits until a JavaScript expression is true.
func (p *Page) WaitForExpression(expression string) {
	p.t.Helper()
	testcluster.WaitUntil(p.t, expression, func(context.Context) error {
		text, err := chromedp.Run(p.ctx, chromedp.Evaluate[string]("("+expression+") ? '' : document.body.innerText"))
		if err == nil && text != "" {
			return fmt.Errorf("the page shows:\n%s", text)
		}
		return err
	})
}

// WaitForText waits until the first element that matches selector contains expected.
func (p *Page) WaitForText(selector, expected string) {
	p.t.Helper()
	p.WaitForExpression(fmt.Sprintf("document.querySelector(%q)?.textContent.includes(%q)", selector, expected))
}

// SubmitForm fills the first input of a form, and clicks its first button.
func (p *Page) SubmitForm(selector, value string) {
	p.t.Helper()
	p.RunActions(chromedp.SetValue(chromedp.CSS(selector+" input"), value), chromedp.Click(chromedp.CSS(selector+" button")))
}

// SaveScreenshot does nothing without the flag -screenshots.
func (p *Page) SaveScreenshot(name string) {
	if *screenshotDirectory != "" {
		image, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
		testassert.RequireNoError(p.t, err)
		testassert.RequireNoError(p.t, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), image, 0o644))
	}
}
