package test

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

	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestRcloneNeitherDeletesNorReadsAfterAFailedHead(t *testing.T) {
	t.Parallel()
	_, gateway := startGatewayWithBucket(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	const listingPath = "/bucket?list-type=2&max-keys=1"
	gateway.storeObject(t, "/bucket/last", "hello")
	sendHead := func(invocationID, condition string, expectedStatus int) {
		t.Helper()
		gateway.repeatRequest(http.MethodHead, "/bucket/key", "", rcloneUserAgent, "Amz-Sdk-Invocation-Id: "+invocationID, condition).expectResult(t, expectedStatus, "")
	}
	for method, status := range map[string]int{http.MethodGet: http.StatusOK, http.MethodDelete: http.StatusNoContent} {
		for _, endGuard := range []func(){
			func() { gateway.listPage(t, listingPath, rcloneUserAgent) },
			func() { sendHead("failed", "If-Match: *", http.StatusOK) },
			func() {
				sendHead("later", "If-Match: *", http.StatusOK)
				for range 2 { // The first refusal may be lost.
					gateway.repeatRequest(method, "/bucket/key", "", rcloneUserAgent).expectResult(t, http.StatusConflict, "OperationAborted")
				}
				sendHead("repeated", "If-Match: *", http.StatusOK)
			},
		} {
			gateway.storeObject(t, "/bucket/key", "hello")
			_, token := gateway.listPage(t, listingPath, rcloneUserAgent)
			sendHead("failed", "If-Match: other", http.StatusPreconditionFailed)
			gateway.listPage(t, listingPath+"&continuation-token="+token, rcloneUserAgent)
			endGuard()
			response := gateway.repeatRequest(method, "/bucket/key", "", rcloneUserAgent)
			if response.expectResult(t, status, ""); method == http.MethodGet && response.body != "hello" {
				t.Errorf("the body is %q, expected \"hello\"", response.body)
			}
		}
	}
}

func TestLaterPageAdmitsNoOverwriteAfterAFailedHead(t *testing.T) {
	t.Parallel()
	_, gateway := startGatewayWithBucket(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	const listingPath = "/bucket?list-type=2&max-keys=1"
	gateway.storeObject(t, "/bucket/key", "hello")
	gateway.storeObject(t, "/bucket/last", "hello")
	_, token := gateway.listPage(t, listingPath, rcloneUserAgent)
	gateway.repeatRequest(http.MethodHead, "/bucket/key", "", rcloneUserAgent, "If-Match: other").expectResult(t, http.StatusPreconditionFailed, "")
	gateway.listPage(t, listingPath+"&continuation-token="+token, rcloneUserAgent)
	gateway.repeatRequest(http.MethodPut, "/bucket/key", "draft", rcloneUserAgent).expectResult(t, http.StatusConflict, "OperationAborted")
	gateway.listPage(t, listingPath, rcloneUserAgent)
	gateway.storeObject(t, "/bucket/key", "draft", rcloneUserAgent)
}

func TestFailedHeadOfADestinationRefusesTheDeleteOfItsSource(t *testing.T) {
	t.Parallel()
	_, gateway := startGatewayWithBucket(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	gateway.storeObject(t, "/bucket/inbox/key", "newer")
	gateway.storeObject(t, "/bucket/final/key", "older")
	gateway.listPage(t, "/bucket?list-type=2", rcloneUserAgent)
	gateway.repeatRequest(http.MethodHead, "/bucket/final/key", "", rcloneUserAgent, "If-Match: other").expectResult(t, http.StatusPreconditionFailed, "")
	gateway.repeatRequest(http.MethodDelete, "/bucket/inbox/key", "", rcloneUserAgent).expectResult(t, http.StatusConflict, "OperationAborted")
	gateway.listPage(t, "/bucket?list-type=2", rcloneUserAgent)
	gateway.repeatRequest(http.MethodDelete, "/bucket/inbox/key", "", rcloneUserAgent).expectResult(t, http.StatusNoContent, "")
}

// The gateway may have missed the HeadObject after whose failure rclone 1.60 sends this listing.
func TestRcloneListsNoObjectAsAnEmptyDirectory(t *testing.T) {
	t.Parallel()
	_, gateway := startGatewayWithBucket(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	const listingPath = "/bucket?list-type=2&delimiter=%2F&prefix=key%2F"
	gateway.listPage(t, listingPath, rcloneUserAgent)
	gateway.storeObject(t, "/bucket/key", "")
	gateway.repeatRequest(http.MethodGet, listingPath, "", rcloneUserAgent).expectResult(t, http.StatusConflict, "OperationAborted")
	gateway.listPage(t, listingPath)
	const invocationID = "Amz-Sdk-Invocation-Id: listing"
	gateway.listPage(t, listingPath, rcloneUserAgent, invocationID)
	gateway.repeatRequest(http.MethodHead, "/bucket/key", "", rcloneUserAgent, "If-Match: other").expectResult(t, http.StatusPreconditionFailed, "")
	gateway.repeatRequest(http.MethodGet, listingPath, "", rcloneUserAgent, invocationID).expectResult(t, http.StatusConflict, "OperationAborted")
	gateway.storeObject(t, "/bucket/key/inner", "hello", rcloneUserAgent)
	gateway.listPage(t, listingPath, rcloneUserAgent)
}

// With a final slash in its argument, rclone sends this listing without any fault.
func TestKnownIssueOldRcloneFillsNoDirectoryWithTheNameOfADocument(t *testing.T) {
	t.Parallel()
	_, gateway := startGatewayWithBucket(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	gateway.storeObject(t, "/bucket/key", "")
	var violation error
	if status := gateway.repeatRequest(http.MethodGet, "/bucket?prefix=key%2F", "", rcloneUserAgent).status; status != http.StatusOK {
		violation = fmt.Errorf("a healthy archive answers %d, expected 200", status)
	}
	testassert.ExpectKnownIssue(t, violation)
}

// startGatewayAfterCancelledHead returns a gateway to which rclone has closed its connection during a HeadObject of "/bucket/key".
func startGatewayAfterCancelledHead(t *testing.T) *s3Gateway {
	t.Helper()
	cluster, gateway := startGatewayWithBucket(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	gateway.storeObject(t, "/bucket/key", "hello")
	gateway.listPage(t, "/bucket?list-type=2", rcloneUserAgent)
	cluster.PausePeers(cluster.GetPeers()...)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if response, err := gateway.openResponse(ctx, http.MethodHead, "/bucket/key", "", rcloneUserAgent); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("the HeadObject returns %+v, expected a timeout", readResponse(response, err))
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
	gateway.repeatRequest(http.MethodDelete, "/bucket/key", "", rcloneUserAgent).expectResult(t, http.StatusConflict, "OperationAborted")
	gateway.repeatRequest(http.MethodHead, "/bucket/key", "", rcloneUserAgent, "Amz-Sdk-Invocation-Id: repeated").expectResult(t, http.StatusOK, "")
	gateway.repeatRequest(http.MethodDelete, "/bucket/key", "", rcloneUserAgent).expectResult(t, http.StatusNoContent, "")
}

func TestKnownIssueInterruptedRcloneFailsOneReadOfAnother(t *testing.T) {
	t.Parallel()
	var violation error
	gateway := startGatewayAfterCancelledHead(t)
	if response := gateway.repeatRequest(http.MethodGet, "/bucket/key", "", rcloneUserAgent); response.status == http.StatusConflict {
		violation = fmt.Errorf("the read of an intact document gets %s", response.body)
	}
	time.Sleep(31 * time.Second) // A mount repeats no lookup.
	gateway.repeatRequest(http.MethodGet, "/bucket/key", "", rcloneUserAgent).expectBody(t, "hello")
	testassert.ExpectKnownIssue(t, violation)
}

func TestKnownIssueSecondRcloneEndsTheGuardAfterAFailedHead(t *testing.T) {
	t.Parallel()
	_, gateway := startGatewayWithBucket(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	deleteAfterListing := func(key, listingAgent string) s3Response {
		gateway.storeObject(t, "/bucket/"+key, "hello")
		gateway.listPage(t, "/bucket", rcloneUserAgent)
		gateway.repeatRequest(http.MethodHead, "/bucket/"+key, "", rcloneUserAgent, "If-Match: other").expectResult(t, http.StatusPreconditionFailed, "")
		gateway.listPage(t, "/bucket", listingAgent)
		return gateway.repeatRequest(http.MethodDelete, "/bucket/"+key, "", rcloneUserAgent)
	}
	deleteAfterListing("guarded", "User-Agent: rclone/second").expectResult(t, http.StatusConflict, "OperationAborted")
	var violation error
	if deleteAfterListing("key", rcloneUserAgent).status == http.StatusNoContent {
		violation = errors.New("after the listing of another process, a client whose HeadObject has failed deleted the document")
	}
	testassert.ExpectKnownIssue(t, violation)
}

func TestKnownIssueRcloneDeletesDuringARefusedListing(t *testing.T) {
	t.Parallel()
	rclone, directory := findTool(t, "rclone"), t.TempDir()
	cluster, gateway := startGatewayWithBucket(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	gateway.storeObject(t, "/bucket/key", "hello")
	writeFileTree(t, directory, testcluster.Documents{"key": []byte("hello")})
	gateway = startGateway(t, cluster.GetClientProfilePath(), "--timeout", "3s")
	cluster.PausePeers(cluster.GetPeers()...)
	syncOriginals := func(deleteFlag string) error {
		_, err := gateway.tryTool(nil, rclone, "sync", deleteFlag, "custody:bucket", directory,
			"--retries", "1", "--low-level-retries", "1", "--config", gateway.writeConfig("rclone"))
		testassert.RequireErrorText(t, err, "ServiceUnavailable")
		_, err = os.Stat(filepath.Join(directory, "key"))
		return err
	}
	testassert.RequireNoError(t, syncOriginals("--delete-after"))
	testassert.ExpectKnownIssue(t, syncOriginals("--delete-during"))
}

func TestKnownIssueRcloneDiscardsANewerFileAfterAFailedHead(t *testing.T) {
	t.Parallel()
	rclone, source := findTool(t, "rclone"), t.TempDir()
	_, gateway := startGatewayWithBucket(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	gateway.storeObject(t, "/bucket/key", "hello", "X-Amz-Meta-Mtime: 1000000000")
	writeFileTree(t, source, testcluster.Documents{"key": []byte("edited")})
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
	proxy.runTool(nil, rclone, "move", "--update", source, "custody:bucket", "--config", proxy.writeConfig("rclone"))
	var violation error
	if contents := gateway.repeatRequest(http.MethodGet, "/bucket/key", "").body; contents != "edited" {
		violation = fmt.Errorf("contents after the move are %q, expected those of the newer file", contents)
	}
	testassert.ExpectKnownIssue(t, violation)
}
