package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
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

func TestListingWithAnotherUserAgentLeavesTheGuardAfterAFailedHead(t *testing.T) {
	t.Parallel()
	_, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	gateway.StoreObject(t, "/bucket/key", "hello")
	gateway.ListPage(t, "/bucket", rcloneUserAgent)
	gateway.RepeatRequest(http.MethodHead, "/bucket/key", "", rcloneUserAgent, "If-Match: other").ExpectResult(t, http.StatusPreconditionFailed, "")
	gateway.ListPage(t, "/bucket", "User-Agent: rclone/second")
	gateway.RepeatRequest(http.MethodDelete, "/bucket/key", "", rcloneUserAgent).ExpectResult(t, http.StatusConflict, "OperationAborted")
}

func TestRcloneDeletesNothingByDefaultAfterARefusedListing(t *testing.T) {
	t.Parallel()
	rclone, directory := harness.FindTool(t, "rclone"), t.TempDir()
	cluster, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	gateway.StoreObject(t, "/bucket/key", "hello")
	harness.WriteFileTree(t, directory, testcluster.Documents{"key": []byte("hello")})
	gateway = harness.StartGateway(t, cluster.GetClientProfilePath(), "--timeout", "3s")
	cluster.PausePeers(cluster.GetPeers()...)
	_, err := gateway.TryTool(nil, rclone, "sync", "custody:bucket", directory, "--retries", "1", "--low-level-retries", "1", "--config", gateway.WriteConfig("rclone"))
	testassert.RequireErrorText(t, err, "ServiceUnavailable")
	harness.ExpectFileTree(t, directory, testcluster.Documents{"key": []byte("hello")})
}
