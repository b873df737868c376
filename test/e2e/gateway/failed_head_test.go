package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestRcloneNeitherDeletesNorReadsAfterAFailedHead(t *testing.T) {
	t.Parallel()
	_, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	const listingPath = "/bucket?list-type=2&max-keys=1"
	gateway.StoreObject(t, "/bucket/last", "hello")
	sendHead := func(invocationID, condition string, expectedStatus int) {
		t.Helper()
		gateway.RepeatRequest(http.MethodHead, "/bucket/key", "", rcloneUserAgent, "Amz-Sdk-Invocation-Id: "+invocationID, condition).ExpectResult(t, expectedStatus, "")
	}
	for method, status := range map[string]int{http.MethodGet: http.StatusOK, http.MethodDelete: http.StatusNoContent} {
		for _, endGuard := range []func(){
			func() { gateway.ListPage(t, listingPath, rcloneUserAgent) },
			func() { sendHead("failed", "If-Match: *", http.StatusOK) },
			func() {
				sendHead("later", "If-Match: *", http.StatusOK)
				for range 2 { // The first refusal may be lost.
					gateway.RepeatRequest(method, "/bucket/key", "", rcloneUserAgent).ExpectResult(t, http.StatusConflict, "OperationAborted")
				}
				sendHead("repeated", "If-Match: *", http.StatusOK)
			},
		} {
			gateway.StoreObject(t, "/bucket/key", "hello")
			_, token := gateway.ListPage(t, listingPath, rcloneUserAgent)
			sendHead("failed", "If-Match: other", http.StatusPreconditionFailed)
			gateway.ListPage(t, listingPath+"&continuation-token="+token, rcloneUserAgent)
			endGuard()
			response := gateway.RepeatRequest(method, "/bucket/key", "", rcloneUserAgent)
			if response.ExpectResult(t, status, ""); method == http.MethodGet && response.Body != "hello" {
				t.Errorf("the body is %q, expected \"hello\"", response.Body)
			}
		}
	}
}

func TestLaterPageAdmitsNoOverwriteAfterAFailedHead(t *testing.T) {
	t.Parallel()
	_, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	const listingPath = "/bucket?list-type=2&max-keys=1"
	gateway.StoreObject(t, "/bucket/key", "hello")
	gateway.StoreObject(t, "/bucket/last", "hello")
	_, token := gateway.ListPage(t, listingPath, rcloneUserAgent)
	gateway.RepeatRequest(http.MethodHead, "/bucket/key", "", rcloneUserAgent, "If-Match: other").ExpectResult(t, http.StatusPreconditionFailed, "")
	gateway.ListPage(t, listingPath+"&continuation-token="+token, rcloneUserAgent)
	gateway.RepeatRequest(http.MethodPut, "/bucket/key", "draft", rcloneUserAgent).ExpectResult(t, http.StatusConflict, "OperationAborted")
	gateway.ListPage(t, listingPath, rcloneUserAgent)
	gateway.StoreObject(t, "/bucket/key", "draft", rcloneUserAgent)
}

func TestFailedHeadOfADestinationRefusesTheDeleteOfItsSource(t *testing.T) {
	t.Parallel()
	_, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	gateway.StoreObject(t, "/bucket/inbox/key", "newer")
	gateway.StoreObject(t, "/bucket/final/key", "older")
	gateway.ListPage(t, "/bucket?list-type=2", rcloneUserAgent)
	gateway.RepeatRequest(http.MethodHead, "/bucket/final/key", "", rcloneUserAgent, "If-Match: other").ExpectResult(t, http.StatusPreconditionFailed, "")
	gateway.RepeatRequest(http.MethodDelete, "/bucket/inbox/key", "", rcloneUserAgent).ExpectResult(t, http.StatusConflict, "OperationAborted")
	gateway.ListPage(t, "/bucket?list-type=2", rcloneUserAgent)
	gateway.RepeatRequest(http.MethodDelete, "/bucket/inbox/key", "", rcloneUserAgent).ExpectResult(t, http.StatusNoContent, "")
}

// The gateway may have missed the HeadObject after whose failure rclone 1.60 sends this listing.
func TestRcloneListsNoObjectAsAnEmptyDirectory(t *testing.T) {
	t.Parallel()
	_, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	const listingPath = "/bucket?list-type=2&delimiter=%2F&prefix=key%2F"
	gateway.ListPage(t, listingPath, rcloneUserAgent)
	gateway.StoreObject(t, "/bucket/key", "")
	gateway.RepeatRequest(http.MethodGet, listingPath, "", rcloneUserAgent).ExpectResult(t, http.StatusConflict, "OperationAborted")
	gateway.ListPage(t, listingPath)
	const invocationID = "Amz-Sdk-Invocation-Id: listing"
	gateway.ListPage(t, listingPath, rcloneUserAgent, invocationID)
	gateway.RepeatRequest(http.MethodHead, "/bucket/key", "", rcloneUserAgent, "If-Match: other").ExpectResult(t, http.StatusPreconditionFailed, "")
	gateway.RepeatRequest(http.MethodGet, listingPath, "", rcloneUserAgent, invocationID).ExpectResult(t, http.StatusConflict, "OperationAborted")
	gateway.StoreObject(t, "/bucket/key/inner", "hello", rcloneUserAgent)
	gateway.ListPage(t, listingPath, rcloneUserAgent)
}

// With a final slash in its argument, rclone sends this listing without any fault.
func TestKnownIssueOldRcloneFillsNoDirectoryWithTheNameOfADocument(t *testing.T) {
	t.Parallel()
	_, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	gateway.StoreObject(t, "/bucket/key", "")
	var violation error
	if status := gateway.RepeatRequest(http.MethodGet, "/bucket?prefix=key%2F", "", rcloneUserAgent).Status; status != http.StatusOK {
		violation = fmt.Errorf("a healthy archive answers %d, expected 200", status)
	}
	testassert.ExpectKnownIssue(t, violation)
}

// startGatewayAfterCancelledHead returns a gateway to which rclone has closed its connection during a HeadObject of "/bucket/key".
func startGatewayAfterCancelledHead(t *testing.T) *harness.S3Gateway {
	t.Helper()
	cluster, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	gateway.StoreObject(t, "/bucket/key", "hello")
	gateway.ListPage(t, "/bucket?list-type=2", rcloneUserAgent)
	cluster.PausePeers(cluster.GetPeers()...)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if response, err := gateway.OpenResponse(ctx, http.MethodHead, "/bucket/key", "", rcloneUserAgent); !errors.Is(err, context.DeadlineExceeded) { //nolint:bodyclose // ReadResponse closes it.
		t.Fatalf("the HeadObject returns %+v, expected a timeout", harness.ReadResponse(response, err))
	}
	time.Sleep(2 * time.Second) // The gateway must notice the closed connection before it gets an answer.
	for _, peer := range cluster.GetPeers() {
		cluster.ResumePeer(peer)
	}
	return gateway
}

func TestHeadThatEndsAtTheTimeoutOfRcloneRefusesADeleteUntilALookup(t *testing.T) {
	t.Parallel()
	gateway := startGatewayAfterCancelledHead(t)
	gateway.RepeatRequest(http.MethodDelete, "/bucket/key", "", rcloneUserAgent).ExpectResult(t, http.StatusConflict, "OperationAborted")
	gateway.RepeatRequest(http.MethodHead, "/bucket/key", "", rcloneUserAgent, "Amz-Sdk-Invocation-Id: repeated").ExpectResult(t, http.StatusOK, "")
	gateway.RepeatRequest(http.MethodDelete, "/bucket/key", "", rcloneUserAgent).ExpectResult(t, http.StatusNoContent, "")
}

func TestKnownIssueInterruptedRcloneFailsOneReadOfAnother(t *testing.T) {
	t.Parallel()
	var violation error
	gateway := startGatewayAfterCancelledHead(t)
	if response := gateway.RepeatRequest(http.MethodGet, "/bucket/key", "", rcloneUserAgent); response.Status == http.StatusConflict {
		violation = fmt.Errorf("the read of an intact document gets %s", response.Body)
	}
	time.Sleep(31 * time.Second) // A mount repeats no lookup.
	gateway.RepeatRequest(http.MethodGet, "/bucket/key", "", rcloneUserAgent).ExpectBody(t, "hello")
	testassert.ExpectKnownIssue(t, violation)
}

func TestKnownIssueSecondRcloneEndsTheGuardAfterAFailedHead(t *testing.T) {
	t.Parallel()
	_, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	deleteAfterListing := func(key, listingAgent string) harness.S3Response {
		gateway.StoreObject(t, "/bucket/"+key, "hello")
		gateway.ListPage(t, "/bucket", rcloneUserAgent)
		gateway.RepeatRequest(http.MethodHead, "/bucket/"+key, "", rcloneUserAgent, "If-Match: other").ExpectResult(t, http.StatusPreconditionFailed, "")
		gateway.ListPage(t, "/bucket", listingAgent)
		return gateway.RepeatRequest(http.MethodDelete, "/bucket/"+key, "", rcloneUserAgent)
	}
	deleteAfterListing("guarded", "User-Agent: rclone/second").ExpectResult(t, http.StatusConflict, "OperationAborted")
	var violation error
	if deleteAfterListing("key", rcloneUserAgent).Status == http.StatusNoContent {
		violation = errors.New("after the listing of another process, a client whose HeadObject has failed deleted the document")
	}
	testassert.ExpectKnownIssue(t, violation)
}

func TestKnownIssueRcloneDeletesDuringARefusedListing(t *testing.T) {
	t.Parallel()
	rclone, directory := harness.FindTool(t, "rclone"), t.TempDir()
	cluster, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	gateway.StoreObject(t, "/bucket/key", "hello")
	harness.WriteFileTree(t, directory, testcluster.Documents{"key": []byte("hello")})
	gateway = harness.StartGateway(t, cluster.GetClientProfilePath(), "--timeout", "3s")
	cluster.PausePeers(cluster.GetPeers()...)
	syncOriginals := func(deleteFlag string) error {
		_, err := gateway.TryTool(nil, rclone, "sync", deleteFlag, "custody:bucket", directory,
			"--retries", "1", "--low-level-retries", "1", "--config", gateway.WriteConfig("rclone"))
		testassert.RequireErrorText(t, err, "ServiceUnavailable")
		_, err = os.Stat(filepath.Join(directory, "key"))
		return err
	}
	testassert.RequireNoError(t, syncOriginals("--delete-after"))
	testassert.ExpectKnownIssue(t, syncOriginals("--delete-during"))
}

func TestKnownIssueRcloneDiscardsANewerFileAfterAFailedHead(t *testing.T) {
	t.Parallel()
	rclone, source := harness.FindTool(t, "rclone"), t.TempDir()
	_, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	gateway.StoreObject(t, "/bucket/key", "hello", "X-Amz-Meta-Mtime: 1000000000")
	harness.WriteFileTree(t, source, testcluster.Documents{"key": []byte("edited")})
	testassert.RequireNoError(t, os.Chtimes(filepath.Join(source, "key"), time.Time{}, time.Now().Add(-time.Hour)))
	forwarder := httputil.NewSingleHostReverseProxy(testassert.RequireValue(url.Parse(gateway.Endpoint)))
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodHead {
			writer.WriteHeader(http.StatusBadRequest) // rclone would repeat a 503 for minutes.
			return
		}
		forwarder.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	proxy := *gateway
	proxy.Endpoint = server.URL
	proxy.RunTool(nil, rclone, "move", "--update", source, "custody:bucket", "--config", proxy.WriteConfig("rclone"))
	var violation error
	if contents := gateway.RepeatRequest(http.MethodGet, "/bucket/key", "").Body; contents != "edited" {
		violation = fmt.Errorf("contents after the move are %q, expected those of the newer file", contents)
	}
	testassert.ExpectKnownIssue(t, violation)
}
