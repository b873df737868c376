package pages

import (
	"bytes"
	"context"
	"errors"
	"image"
	"image/png"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"custody/client"
	"custody/test/e2e/browser"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

const isSignedOut = `document.querySelector("#sign-in")?.hidden === false && !document.body.textContent.includes("Dear Ada")`

// gatewayProxy keeps the page's origin while its gateway is replaced, and can end each document after half of its bytes.
type gatewayProxy struct {
	*harness.S3Gateway // With the proxy's endpoint.
	target             atomic.Pointer[harness.S3Gateway]
	isTruncating       atomic.Bool
}

func startGatewayProxy(t *testing.T, target *harness.S3Gateway) *gatewayProxy {
	proxy := &gatewayProxy{}
	proxy.target.Store(target)
	server := httptest.NewServer(&httputil.ReverseProxy{
		FlushInterval: -1,
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(testassert.RequireValue(url.Parse(proxy.target.Load().Endpoint)))
		},
		ModifyResponse: func(response *http.Response) error {
			if proxy.isTruncating.Load() && strings.Contains(response.Request.URL.Path, "/contents/") && response.StatusCode == http.StatusOK {
				body := testassert.RequireValue(io.ReadAll(response.Body))
				response.Body = io.NopCloser(io.MultiReader(bytes.NewReader(body[:len(body)/2]), iotest.ErrReader(io.ErrUnexpectedEOF)))
			}
			return nil
		},
	})
	t.Cleanup(server.Close)
	proxy.S3Gateway = &harness.S3Gateway{Endpoint: server.URL, AccessKey: target.AccessKey, SecretKey: target.SecretKey}
	return proxy
}

func TestSignOutEndsEverySessionOfTheBrowser(t *testing.T) {
	t.Parallel()
	harness.FindTool(t, "chromium")
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true, Weight: browser.Weight})
	putDocument(t, cluster, "box/a.txt", "Dear Ada", client.PutOptions{})
	proxy := startGatewayProxy(t, harness.StartGateway(t, cluster.GetClientProfilePath()))
	staleTab := openReadingPage(t, proxy.S3Gateway)
	tabs := []*browser.Page{staleTab.OpenTab(proxy.Endpoint), staleTab.OpenTab(proxy.Endpoint)}
	for _, tab := range tabs {
		waitForRows(tab, "box/")
	}

	proxy.target.Store(harness.StartGateway(t, cluster.GetClientProfilePath()))
	otherBrowser := startReadingSession(t, proxy.S3Gateway)
	var addresses []string
	for _, tab := range tabs {
		visitRoute(tab, "document", "box/a.txt")
		tab.WaitForText("#sign-in-error", "Your session has ended.")
		signIn(tab, proxy.AccessKey, proxy.SecretKey)
		tab.WaitForText("#viewer", "Dear Ada")
		addresses = append(addresses, browser.Evaluate[string](tab, `document.querySelector("#download").href`))
	}
	// This tab is away from the page during the sign-out.
	browser.Evaluate[bool](tabs[0], `(location.assign("shared/base.css"), true)`)
	tabs[0].WaitForText("pre", "--healthy")

	browser.Evaluate[bool](staleTab, `(document.querySelector("#sign-out").click(), true)`)
	staleTab.WaitForExpression(isSignedOut)
	tabs[1].WaitForExpression(isSignedOut)
	for _, address := range addresses {
		harness.ReadResponse(http.Get(address)).ExpectResult(t, http.StatusForbidden, "") //nolint:bodyclose // ReadResponse closes it.
	}
	browser.Evaluate[bool](tabs[0], `(history.back(), true)`)
	tabs[0].WaitForExpression(isSignedOut)
	otherBrowser.sendRequest(otherBrowser.getContentsURL("box/a.txt"), "").ExpectBody(t, "Dear Ada")
}

func TestSearchIsCurrentAndRefusesARevokedReader(t *testing.T) {
	t.Parallel()
	harness.FindTool(t, "chromium")
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true, Weight: browser.Weight})
	putDocument(t, cluster, "box/old letter", "x", client.PutOptions{})
	reader := harness.InviteProfile(t, cluster, "reader")
	gateway := harness.StartGateway(t, reader.Path)
	page, session := openReadingPage(t, gateway), startReadingSession(t, gateway)
	page.SubmitForm("#search", "letter")
	waitForRows(page, "box/old letter")
	putDocument(t, cluster, "box/new letter", "x", client.PutOptions{})
	testassert.RequireNoError(t, cluster.Client.Delete(t.Context(), "box/old letter", client.DeleteOptions{}))
	page.SubmitForm("#search", "letter")
	waitForRows(page, "box/new letter")

	for _, name := range []string{"Łódź", "कुल", "कल", "ปู", "ปี", "がき", "かき"} {
		putDocument(t, cluster, "box/"+name, "x", client.PutOptions{})
	}
	for search, expected := range map[string]string{"lodz": "Łódź", "कुल": "कुल", "कल": "कल", "ปู": "ปู", "かき": "かき"} {
		page.SubmitForm("#search", search)
		waitForRows(page, "box/"+expected)
	}

	cluster.RunCommand("revoke", reader.ID.String()).ExpectExitCode(0)
	cluster.WaitUntil("the revocation has reached the gateway's peers", func(context.Context) error {
		if listing := session.sendRequest("api/listing?search=letter", "").Body; !strings.Contains(listing, `"listed_count":0,"state":"failed"`) {
			return errors.New(listing)
		}
		return nil
	})
	harness.KillEachPeer(cluster.GetPeers())
	page.SubmitForm("#search", "letter")
	page.WaitForText("#status", "Incomplete")
	page.WaitForText("#status", "0 matches among 0 documents")
}

func TestViewerShowsOnlyWholeDocumentsAndExplainsARefusedDownload(t *testing.T) {
	t.Parallel()
	harness.FindTool(t, "chromium")
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true, Weight: browser.Weight})
	var photo bytes.Buffer
	testassert.RequireNoError(t, png.Encode(&photo, image.NewGray(image.Rect(0, 0, 640, 400))))
	putDocument(t, cluster, "box/photo.png", photo.String(), client.PutOptions{})
	putDocument(t, cluster, "box/latin2.txt", "\xa3\xf3d\xbc", client.PutOptions{ContentType: "text/plain; charset=ISO-8859-2"})
	putDocument(t, cluster, "box/utf16.txt", "\xff\xfeA\x01\xf3\x00d\x00z\x01", client.PutOptions{})
	putDocument(t, cluster, "box/a%20b +c.txt", "Łódź", client.PutOptions{})
	proxy := startGatewayProxy(t, harness.StartGateway(t, cluster.GetClientProfilePath()))
	page := openReadingPage(t, proxy.S3Gateway)

	proxy.isTruncating.Store(true)
	for _, name := range []string{"box/latin2.txt", "box/photo.png"} {
		visitRoute(page, "document", name)
		page.WaitForText("#status", "the read broke off")
		page.WaitForExpression(`!document.querySelector("#viewer > *")`)
	}
	proxy.isTruncating.Store(false)
	for _, name := range []string{"box/latin2.txt", "box/utf16.txt", "box/a%20b +c.txt"} {
		visitRoute(page, "document", name)
		page.WaitForText("#viewer", "Łódź")
	}
	page.SaveScreenshot("reading-text")
	page.ExpectDownload(clickDownload, "a%20b +c.txt", "Łódź")

	putDocument(t, cluster, "box/a%20b +c.txt", "replaced", client.PutOptions{})
	page.PressByKeyboard("#download")
	page.WaitForText("#status", "cannot be downloaded: the document has been replaced")
}
