package pages

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"custody/client"
	"custody/test/e2e/browser"
	"custody/test/e2e/harness"
	"custody/test/testcluster"
)

const clickDownload = `document.querySelector("#download").click()`

// startOtherSite returns the URL of a server on loopback, and the count of its connections.
func startOtherSite(t *testing.T) (string, *atomic.Int32) {
	var connectionCount atomic.Int32
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connectionCount.Add(1)
		}
	}
	server.Start()
	t.Cleanup(server.Close)
	return strings.Replace(server.URL, "127.0.0.1", browser.OtherSite, 1), &connectionCount
}

func TestNoDocumentContactsAnotherSiteOrRunsItsScript(t *testing.T) {
	t.Parallel()
	harness.FindTool(t, "chromium")
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true, Weight: browser.Weight})
	otherSite, connectionCount := startOtherSite(t)
	html := fmt.Sprintf(`<html xmlns="http://www.w3.org/1999/xhtml"><link rel="preconnect" href="%[1]s"/><iframe src="%[1]s/frame"></iframe><script>alert(1)</script></html>`, otherSite)
	svg := `<svg xmlns="http://www.w3.org/2000/svg" width="90" height="90"><foreignObject width="90" height="90">` + html + "</foreignObject></svg>"
	pdf := strings.Replace(minimalPDF, "/Catalog", `/Catalog/OpenAction<</S/JavaScript/JS(app.response\("Secret key"\))>>`, 1)
	const isText, isAbsent = `document.querySelector("#viewer pre")?.textContent.includes("preconnect")`, `document.querySelector("#viewer").textContent.includes("no preview")`
	documents := []struct{ name, contentType, contents, isViewed string }{
		{"page.html", "text/html", html, isText},
		{"page.xhtml", "application/xhtml+xml", html, isAbsent},
		{"page.xml", "text/xml", html, isText},
		{"types.html", "text/plain;a=b, text/html", html, isText},
		{"drawing.svg", "image/svg+xml", svg, `document.querySelector("#viewer img")?.naturalWidth === 90`},
		{"letter.pdf", "Application/PDF", pdf, isAbsent},
	}
	headers := map[string]string{
		":Content-Disposition": "inline", ":Content-Security-Policy": "default-src * 'unsafe-inline'", ":Link": "<" + otherSite + ">; rel=preconnect", ":refresh": "0; url=" + otherSite,
	}
	for _, document := range documents {
		putDocument(t, cluster, "box/"+document.name, document.contents, client.PutOptions{ContentType: document.contentType, Metadata: headers})
	}
	putDocument(t, cluster, "box/plain.txt", html, client.PutOptions{ContentType: "text/plain", Metadata: headers})
	playlist := "#EXTM3U\n#EXT-X-TARGETDURATION:9\n#EXTINF:9,\n" + otherSite + "/segment.ts\n#EXT-X-ENDLIST\n"
	putDocument(t, cluster, "box/playlist.m3u8", playlist, client.PutOptions{ContentType: "video/mp4"})
	gateway := harness.StartGateway(t, cluster.GetClientProfilePath())
	page := openReadingPage(t, gateway)

	for _, document := range documents {
		visitRoute(page, "document", "box/"+document.name)
		page.WaitForExpression(document.isViewed)
		page.ExpectDownload(clickDownload, document.name, document.contents)
		page.ExpectDownload(fmt.Sprintf("location.assign(%q)", presignDownload(t, gateway, "box/"+document.name)), document.name, document.contents)
	}
	visitRoute(page, "document", "box/drawing.svg")
	page.WaitForExpression(`document.querySelector("#viewer img")`)
	page.ExpectDownload(`location.assign(document.querySelector("#viewer img").src)`, "drawing.svg", svg)
	visitRoute(page, "document", "box/playlist.m3u8")
	page.WaitForText("#status", "cannot be shown")
	page.OpenTab(presignDownload(t, gateway, "box/playlist.m3u8")).WaitForExpression(`document.querySelector("video")?.error`)
	page.OpenTab(presignDownload(t, gateway, "box/plain.txt")).WaitForText("pre", html)
	if header := gateway.SendRequest(http.MethodGet, "/box/plain.txt", "").Header; header.Get("Link")+header.Get("Refresh") != "" {
		t.Errorf("the header is %v, expected neither Link nor Refresh", header)
	}
	if count := connectionCount.Load(); count != 0 {
		t.Errorf("the other site has had %d connections, expected 0", count)
	}
	if page.OpenTab(otherSite + "/control"); connectionCount.Load() == 0 {
		t.Error("the other site has not counted a visit")
	}
}
