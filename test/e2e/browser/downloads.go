package browser

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	cdpbrowser "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"

	"custody/test/testassert"
	"custody/test/testcluster"
)

// ExpectDownload evaluates trigger, and waits until the browser has saved a file with that name and contents.
func (p *Page) ExpectDownload(trigger, fileName, expected string) {
	p.t.Helper()
	directory := p.t.TempDir()
	behavior := cdpbrowser.SetDownloadBehaviorParams{Behavior: cdpbrowser.SetDownloadBehaviorBehaviorAllow, DownloadPath: directory}
	testassert.RequireValue(chromedp.CallBrowser(p.ctx, cdpbrowser.SetDownloadBehavior, behavior))
	Evaluate[bool](p, "("+trigger+", true)")
	testcluster.WaitUntil(p.t, "the browser saves "+fileName, func(context.Context) error {
		if contents, err := os.ReadFile(filepath.Join(directory, fileName)); err != nil || string(contents) != expected {
			return fmt.Errorf("the file has %q, expected %q; the directory has %v", contents, expected, testassert.RequireValue(os.ReadDir(directory)))
		}
		return nil
	})
}
