package pages

import (
	"flag"
	"fmt"
	"strings"
	"testing"

	"github.com/dustin/go-humanize"

	"custody/client"
	"custody/test/e2e/browser"
	"custody/test/e2e/harness"
	"custody/test/testcluster"
)

var (
	readingDocumentCount = flag.Int("reading-documents", 0, "run TestReadingPageAnswersWithinASecond with this many documents, such as 100000")
	readingDirectorySize = flag.Int("reading-directory-size", 1000, "documents in each directory of that test")
	readingGroupCount    = flag.Int("reading-groups", 64, "witness groups of that test")
)

// measureRoute is the script that returns the milliseconds until the page first shows an answer, and until that is complete.
const measureRoute = `new Promise((resolve) => {
	const [start, status, times] = [performance.now(), document.querySelector("#status"), []];
	const observer = new MutationObserver(() => {
		if (status.textContent === "Loading.") return;
		times[0] ??= performance.now() - start;
		if (status.classList.contains("warning")) return;
		observer.disconnect();
		resolve([times[0], performance.now() - start]);
	});
	observer.observe(status, { childList: true });
	location.hash = %q;
})`

// The test asserts on speed, and so runs only on request.
func TestReadingPageAnswersWithinASecond(t *testing.T) {
	if *readingDocumentCount == 0 {
		t.Skip("pass -reading-documents 100000")
	}
	count, directorySize := *readingDocumentCount, *readingDirectorySize
	directorySizeText := humanize.Comma(int64(directorySize))
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 12, GroupCount: *readingGroupCount, WitnessCount: 5, PausesRotation: true})
	writer := cluster.Client.NewBulkWriter(t.Context())
	for index := range count {
		options := client.PutOptions{Metadata: map[string]string{"author": fmt.Sprintf("Author %d", index%977), "title": fmt.Sprintf("Letter no%dx of the archive", index)}}
		writer.Put(fmt.Sprintf("letters/box-%d/scan-%06d.pdf", index/directorySize, index), strings.NewReader("contents"), options, func(_ client.Info, err error) {
			if err != nil {
				t.Error(err)
			}
		})
	}
	writer.Flush()
	for round := range 3 {
		gateway := harness.StartGateway(t, cluster.GetClientProfilePath())
		page := openReadingPage(t, gateway)
		waitForRows(page, "letters/")
		for _, step := range []struct{ route, expected string }{
			{"directory=letters/", fmt.Sprint(count/directorySize, " entr")},
			{"directory=letters/box-0/", directorySizeText + " entries"},
			{"directory=letters/box-0/&page=9", directorySizeText + " entries"},
			{"search=no777x", "1 match among"},
			{"search=box-0/ letter", directorySizeText + " matches"},
			{"search=scan", "matches among"},
		} {
			times := browser.Evaluate[[]float64](page, fmt.Sprintf(measureRoute, step.route))
			status := browser.Evaluate[string](page, `document.querySelector("#status").textContent`)
			t.Logf("round %d, %s: answered after %.0f ms, complete after %.0f ms: %s", round, step.route, times[0], times[1], status)
			if times[0] > 1000 || !strings.Contains(status, step.expected) || strings.Contains(status, "Incomplete") {
				t.Errorf("expected an answer within 1,000 ms, and in the end %q", step.expected)
			}
		}
		gateway.Kill()
	}
}
