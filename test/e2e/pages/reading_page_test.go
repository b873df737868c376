package pages

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"image"
	"image/png"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/chromedp/chromedp"

	"custody/client"
	"custody/test/e2e/browser"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// minimalPDF has no cross-reference table, which viewers rebuild.
const minimalPDF = `%PDF-1.4
1 0 obj <</Type/Catalog/Pages 2 0 R>> endobj
2 0 obj <</Type/Pages/Kids[3 0 R]/Count 1>> endobj
3 0 obj <</Type/Page/Parent 2 0 R/MediaBox[0 0 300 200]/Contents 4 0 R/Resources<</Font<</F<</Type/Font/Subtype/Type1/BaseFont/Times-Roman>>>>>>>> endobj
4 0 obj <</Length 60>> stream
0 1 0 rg 0 0 300 100 re f 0 g BT /F 24 Tf 40 140 Td (Dear Ada) Tj ET
endstream endobj
trailer <</Root 1 0 R>>
`

func putDocument(t *testing.T, cluster *testcluster.Cluster, name, contents string, options client.PutOptions) {
	t.Helper()
	testassert.RequireValue(cluster.Client.Put(t.Context(), name, strings.NewReader(contents), options))
}

// createVideo puts 16 MiB of padding before the index of a small video, so that a browser needs ranges to play it.
func createVideo() string {
	const paddingSize = 16 << 20
	video := testassert.RequireValue(os.ReadFile("testdata/red_then_blue.mp4"))
	indexOffset := bytes.Index(video, []byte("moov")) - 4
	padding := append(binary.BigEndian.AppendUint32(nil, paddingSize+8), "free"...)
	return string(slices.Concat(video[:indexOffset], padding, make([]byte, paddingSize), video[indexOffset:]))
}

func signIn(page *browser.Page, accessKey, secretKey string) {
	page.RunActions(chromedp.SetValue(chromedp.CSS("[name=access_key]"), accessKey), chromedp.SetValue(chromedp.CSS("[name=secret_key]"), secretKey))
	page.PressByKeyboard("#sign-in button")
}

func openReadingPage(t *testing.T, gateway *harness.S3Gateway) *browser.Page {
	t.Helper()
	page := browser.OpenPage(t, harness.FindTool(t, "chromium"), gateway.Endpoint)
	signIn(page, gateway.AccessKey, gateway.SecretKey)
	page.WaitForText("#location", "All")
	return page
}

// visitRoute takes the keys and values of a route in turn.
func visitRoute(page *browser.Page, pairs ...string) {
	route := url.Values{}
	for pair := range slices.Chunk(pairs, 2) {
		route.Set(pair[0], pair[1])
	}
	browser.Evaluate[bool](page, fmt.Sprintf(`new Promise((resolve) => { addEventListener("hashchange", () => resolve(true)); location.hash = %q })`, route.Encode()))
}

// waitForRows waits for a complete listing with exactly these labels.
func waitForRows(page *browser.Page, labels ...string) {
	page.WaitForExpression(fmt.Sprintf(`document.querySelector("#status").className === "message " &&
		[...document.querySelectorAll("#rows a")].map((link) => link.textContent).join("|") === %q`, strings.Join(labels, "|")))
}

func TestReaderBrowsesSearchesAndViews(t *testing.T) {
	t.Parallel()
	harness.FindTool(t, "chromium")
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true, Weight: browser.Weight})
	var photo bytes.Buffer
	testassert.RequireNoError(t, png.Encode(&photo, image.NewGray(image.Rect(0, 0, 640, 400))))
	putDocument(t, cluster, "letters/1921/june.pdf", minimalPDF, client.PutOptions{Metadata: map[string]string{"author": "Zoë Müller", "mtime": "12345"}})
	putDocument(t, cluster, "letters/1921/Cafe\u0301 #1?.png", photo.String(), client.PutOptions{})
	putDocument(t, cluster, "letters/interview.mp4", createVideo(), client.PutOptions{})
	cluster.PutDocuments(testcluster.GenerateDocuments("scans", 101, 10))
	logPath := filepath.Join(t.TempDir(), "access.jsonl")
	gateway := harness.StartGateway(t, harness.InviteProfile(t, cluster, "reader").Path, "--access-log", logPath)

	page := browser.OpenPage(t, harness.FindTool(t, "chromium"), gateway.Endpoint)
	signIn(page, gateway.AccessKey, "incorrect")
	page.WaitForText("#sign-in-error", "incorrect")
	page.SaveScreenshot("reading-sign-in")
	signIn(page, gateway.AccessKey, gateway.SecretKey+" ")
	waitForRows(page, "letters/", "scans/")
	page.PressByKeyboard("#rows li:first-child a")
	waitForRows(page, "1921/", "interview.mp4")
	putDocument(t, cluster, "letters/new.txt", "new", client.PutOptions{})
	page.PressByKeyboard("#refresh")
	waitForRows(page, "1921/", "interview.mp4", "new.txt")
	visitRoute(page, "directory", "scans/")
	page.PressByKeyboard("#next-page[href]")
	waitForRows(page, "99")

	visitRoute(page, "directory", "")
	for _, search := range [][]string{{"12345"}, {"CAFÉ 1921", "letters/1921/Cafe\u0301 #1?.png"}, {"author=zoe muller", "letters/1921/june.pdf"}} {
		page.SubmitForm("#search", search[0])
		waitForRows(page, search[1:]...)
		page.WaitForText("#status", "among 105 documents")
	}
	page.SaveScreenshot("reading-search")
	page.PressByKeyboard("#rows a")
	page.WaitForText("#attributes", "Zoë Müller")
	page.WaitForText("#viewer", "no preview")
	harness.ReadResponse(http.Get(browser.Evaluate[string](page, `document.querySelector("#download").href`))).ExpectBody(t, minimalPDF) //nolint:bodyclose // ReadResponse closes it.

	page.UsePhoneViewport()
	page.PressByKeyboard("#location a:last-of-type")
	waitForRows(page, "Cafe\u0301 #1?.png", "june.pdf")
	page.ExpectNoSidewaysScrolling()
	page.SaveScreenshot("reading-directory-phone")
	page.PressByKeyboard("#rows li:first-child a")
	page.WaitForExpression(`document.querySelector("#viewer img")?.naturalWidth === 640`)
	page.ExpectNoSidewaysScrolling()
	page.SaveScreenshot("reading-image-phone")

	visitRoute(page, "document", "letters/interview.mp4")
	page.WaitForExpression(`document.querySelector("video")?.duration === 60`)
	browser.Evaluate[int](page, `document.querySelector("video").currentTime = 50`)
	// After so early a seek, Chromium sometimes leaves the first frame on the screen, so this reads the decoded frame.
	page.WaitForExpression(`(() => {
		const [video, canvas] = [document.querySelector("video"), document.createElement("canvas").getContext("2d")];
		canvas.drawImage(video, 0, 0);
		const [red, green, blue] = canvas.getImageData(5, 5, 1, 1).data;
		return video.checkVisibility() && !video.seeking && red < 40 && green < 40 && blue > 215;
	})()`)
	page.SaveScreenshot("reading-video-phone")

	videoURL := browser.Evaluate[string](page, `document.querySelector("video").src`)
	secondTab := page.OpenTab(gateway.Endpoint)
	waitForRows(secondTab, "letters/", "scans/")
	secondTab.PressByKeyboard("#sign-out")
	page.WaitForExpression(`!document.querySelector("#sign-in").hidden && !document.body.textContent.includes("interview") && !location.hash`)
	harness.ReadResponse(http.Get(videoURL)).ExpectResult(t, http.StatusForbidden, "") //nolint:bodyclose // ReadResponse closes it.
	gateway.SendRequest(http.MethodGet, "/letters/new.txt", "").ExpectBody(t, "new")
	var log string
	cluster.WaitUntil("the access log has the last request", func(context.Context) error {
		if log = string(testassert.RequireValue(os.ReadFile(logPath))); !strings.Contains(log, `"path":"/letters/new.txt","status":200,"byte_count":3`) {
			return errors.New(log)
		}
		return nil
	})
	harness.ExpectOutputText(t, log, `"path":"/-/api/sign-in","status":401`, `"search":"CAFÉ 1921"`, `{"name":"letters/interview.mp4"},"range":"bytes=167`)
	if ticket := testassert.RequireValue(url.Parse(videoURL)).Query().Get("ticket"); strings.Contains(log, ticket) || strings.Contains(log, gateway.SecretKey) {
		t.Error("the access log has a ticket or the secret key")
	}
}

func presignDownload(t *testing.T, gateway *harness.S3Gateway, name string) string {
	request := testassert.RequireValue(http.NewRequest(http.MethodGet, gateway.Endpoint+"/"+name+"?X-Amz-Expires=3600", nil))
	credentials := aws.Credentials{AccessKeyID: gateway.AccessKey, SecretAccessKey: gateway.SecretKey}
	signed, _, err := v4.NewSigner().PresignHTTP(t.Context(), credentials, request, "UNSIGNED-PAYLOAD", "s3", "us-east-1", time.Now())
	testassert.RequireNoError(t, err)
	return signed
}

func TestDocumentsAndNamesStayTextAndAnIncompleteListingSaysSo(t *testing.T) {
	t.Parallel()
	harness.FindTool(t, "chromium")
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true, Weight: browser.Weight})
	const markup = `<img src=x onerror="document.documentElement.setAttribute('ran','')">`
	putDocument(t, cluster, "box/page.html", markup, client.PutOptions{ContentType: "text/html"})
	putDocument(t, cluster, "box/"+markup+"\u202efdp.exe", "x", client.PutOptions{ContentType: markup, Metadata: map[string]string{markup: markup}})
	gateway := harness.StartGateway(t, cluster.GetClientProfilePath())
	page := openReadingPage(t, gateway)
	const isInert = `!document.documentElement.hasAttribute("ran")`

	visitRoute(page, "directory", "box/")
	waitForRows(page, markup+`\u202efdp.exe`, "page.html")
	page.PressByKeyboard("#rows li:first-child a")
	page.WaitForText("#attributes", markup+markup)
	page.WaitForExpression(isInert + ` && !document.querySelector("main img")`)
	visitRoute(page, "document", "box/page.html")
	page.WaitForText("#viewer", markup)
	page.WaitForExpression(isInert + ` && !document.querySelector("main img")`)

	visitRoute(page, "directory", "box/")
	page.WaitForText("#status", "2 entries.")
	harness.KillEachPeer(cluster.GetWitnesses(cluster.Client.GetGroup("box/page.html")))
	page.PressByKeyboard("#refresh")
	page.WaitForText("#status", "others may be missing")
	page.WaitForExpression(`!document.querySelector("#rows").textContent.includes("page.html")`)
	page.SaveScreenshot("reading-incomplete")
}
