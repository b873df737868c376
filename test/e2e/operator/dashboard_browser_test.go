package operator

import (
	"testing"

	"custody/test/e2e/browser"
	"custody/test/e2e/harness"
	"custody/test/testcluster"
)

// followDocument waits until the page shows the holder of name.
func followDocument(p *browser.Page, name string) {
	p.SubmitForm("#object-form", name)
	p.WaitForText("#object-summary", name)
	p.WaitForText("#history .current", "holder for")
}

// startDashboard starts an archive and "custody dashboard", and opens the URL that it prints.
func startDashboard(t *testing.T, options testcluster.Options) (*testcluster.Cluster, *browser.Page) {
	t.Helper()
	chromiumPath := harness.FindTool(t, "chromium")
	options.Weight = browser.Weight
	cluster := testcluster.Start(t, options)
	url, _ := harness.StartHTTPServer(t, "dashboard", "--profile", cluster.GetAdminProfilePath())
	page := browser.OpenPage(t, chromiumPath, url)
	page.WaitForText("#age", "Surveyed")
	return cluster, page
}
