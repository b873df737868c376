package gateway

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"net/http/httputil"
	"net/textproto"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"custody/client"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

const (
	rcloneUserAgent = "User-Agent: rclone/v1.73.3"
	// unbufferedSize exceeds the bytes that the sockets from a holder to an S3 client can buffer.
	unbufferedSize = 48 << 20
)

func TestGatewayCopyOntoItselfUndoesNoWrite(t *testing.T) {
	t.Parallel()
	cluster, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{UsesBreakpoints: true, PausesRotation: true})
	const source = "X-Amz-Copy-Source: bucket/key"
	gateway.StoreObject(t, "/bucket/key", "hello")
	uploadPath := gateway.CreateUpload("/bucket/key")
	gateway.StoreObject(t, uploadPath+"&partNumber=1", "", source)
	finishCopy := gateway.SendDelayedWrite(cluster, http.MethodPut, "/bucket/key", "", source, "X-Amz-Metadata-Directive: REPLACE")
	gateway.RepeatRequest(http.MethodDelete, "/bucket/key", "").ExpectResult(t, http.StatusNoContent, "")
	finishCopy()
	gateway.RepeatRequest(http.MethodGet, "/bucket/key", "").ExpectResult(t, http.StatusNotFound, "NoSuchKey")

	gateway.StoreObject(t, "/bucket/key", "later")
	gateway.RepeatRequest(http.MethodPost, uploadPath, helloCompletion).ExpectResult(t, http.StatusConflict, "ConditionalRequestConflict")
	gateway.RepeatRequest(http.MethodGet, "/bucket/key", "").ExpectBody(t, "later")
}

func TestGatewayAppliesEitherTheAbortOrTheCompletion(t *testing.T) {
	t.Parallel()
	cluster, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{UsesBreakpoints: true, PausesRotation: true})
	uploadPath := gateway.CreateUpload("/bucket/key")
	gateway.StoreObject(t, uploadPath+"&partNumber=1", "hello")
	finishCompletion := gateway.SendDelayedWrite(cluster, http.MethodPost, uploadPath, helloCompletion)
	aborts := make(chan harness.S3Response, 1)
	go func() { aborts <- gateway.SendRequest(http.MethodDelete, uploadPath, "") }()
	gateway.RepeatRequest(http.MethodGet, "/bucket", "") // The abort reaches the gateway during this round trip to the groups.
	finishCompletion().ExpectResult(t, http.StatusOK, "")
	(<-aborts).ExpectResult(t, http.StatusNotFound, "NoSuchUpload")
	gateway.RepeatRequest(http.MethodGet, "/bucket/key", "").ExpectBody(t, "hello")
}

func TestGatewayRefusesNoRetryOfAnAppliedWrite(t *testing.T) {
	t.Parallel()
	cluster, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{Parity: true, PausesRotation: true})
	other := harness.StartGateway(t, cluster.GetClientProfilePath(), "--timeout", "3s")
	gateway.StoreObject(t, "/bucket/key", "hello")
	headers := []string{"If-Match: " + helloETag, "Amz-Sdk-Invocation-Id: swap"}
	etag := gateway.StoreObject(t, "/bucket/key", "other", append(headers, "Amz-Sdk-Request: attempt=1; max=3")...).Header.Get("ETag")
	cluster.PausePeers(cluster.GetPeers()...)
	headers = append(headers, "Amz-Sdk-Request: attempt=2; max=3")
	if actual := gateway.SendRequest(http.MethodPut, "/bucket/key", "other", headers...).ExpectResult(t, http.StatusOK, "").Header.Get("ETag"); actual != etag {
		t.Errorf("ETag of the retry is %s, expected %s", actual, etag)
	}
	other.SendRequest(http.MethodPut, "/bucket/key", "other", headers...).ExpectResult(t, http.StatusServiceUnavailable, "OutcomeUnknown")
}

func TestGatewayKeepsBotocoreWaitingForASlowWrite(t *testing.T) {
	t.Parallel()
	cluster, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{Parity: true, GroupCount: 1, PausesRotation: true}, "--timeout", "2m")
	gateway.StoreObject(t, "/bucket/key", "first")
	cluster.PausePeers(cluster.GetPeers()...)
	interimStatuses := make(chan int, 16)
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{Got1xxResponse: func(status int, _ textproto.MIMEHeader) error {
		interimStatuses <- status
		return nil
	}})
	responses := make(chan harness.S3Response, 1)
	go func() {
		responses <- harness.ReadResponse(gateway.OpenResponse(ctx, http.MethodPut, "/bucket/key", "hello", "User-Agent: Boto3/1.43.0")) //nolint:bodyclose // ReadResponse closes it.
	}()
	select {
	case <-interimStatuses:
	case response := <-responses:
		t.Fatalf("response is %d %s, expected 100 Continue before it", response.Status, response.Body)
	}
	for _, peer := range cluster.GetPeers() {
		cluster.ResumePeer(peer)
	}
	if etag := (<-responses).ExpectResult(t, http.StatusOK, "").Header.Get("ETag"); etag != helloETag {
		t.Errorf("ETag is %s, expected %s", etag, helloETag)
	}
}

func TestGatewayFinishesTheDownloadOfAReplacedVersion(t *testing.T) {
	t.Parallel()
	cluster, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{Parity: true, GroupCount: 1, PausesRotation: true, Weight: s3ClientWeight})
	first := strings.Repeat("a", unbufferedSize)
	gateway.StoreObject(t, "/bucket/key", first)
	response, err := gateway.OpenResponse(t.Context(), http.MethodGet, "/bucket/key", "")
	testassert.RequireNoError(t, err)
	defer response.Body.Close()
	gateway.StoreObject(t, "/bucket/key", "second")
	cluster.WaitForSingleCopies(2) // With the marker of the bucket.
	harness.ReadResponse(response, nil).ExpectBody(t, first)
}

func TestGatewayRefusesRcloneTheRestOfAnotherVersion(t *testing.T) {
	t.Parallel()
	cluster, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{Parity: true, GroupCount: 1, PausesRotation: true, Weight: s3ClientWeight})
	expectRange := func(gateway *harness.S3Gateway, key string, expectedStatus int, headers ...string) {
		t.Helper()
		if response := gateway.RepeatRequest(http.MethodGet, "/bucket/"+key, "", append(headers, "Range: bytes=3-")...); response.Status != expectedStatus {
			t.Errorf("response for %s with %q is %d %s, expected %d", key, headers, response.Status, response.Body, expectedStatus)
		}
	}
	for key, request := range map[string]string{"head": "HEAD /bucket/head", "get": "GET /bucket/get", "list": "GET /bucket?prefix=list"} {
		method, path, _ := strings.Cut(request, " ")
		for _, contents := range []string{"hello", "other"} {
			gateway.StoreObject(t, "/bucket/"+key, contents)
			expectRange(gateway, key, http.StatusPreconditionFailed, rcloneUserAgent)
			expectRange(gateway, key, http.StatusPartialContent, rcloneUserAgent, "If-Match: *")
			gateway.RepeatRequest(method, path, "", rcloneUserAgent).ExpectResult(t, http.StatusOK, "")
			expectRange(gateway, key, http.StatusPartialContent, rcloneUserAgent)
		}
	}
	restarted := harness.StartGateway(t, cluster.GetClientProfilePath())
	expectRange(restarted, "get", http.StatusPreconditionFailed, rcloneUserAgent)
	expectRange(restarted, "get", http.StatusPartialContent)

	// A second rclone at the same address replaces the object after the connection of the first has broken.
	gateway.StoreObject(t, "/bucket/broken", strings.Repeat("a", unbufferedSize))
	response, err := gateway.OpenResponse(t.Context(), http.MethodGet, "/bucket/broken", "", rcloneUserAgent)
	testassert.RequireNoError(t, err)
	testassert.RequireNoError(t, response.Body.Close())
	gateway.StoreObject(t, "/bucket/broken", "second", rcloneUserAgent)
	gateway.RepeatRequest(http.MethodHead, "/bucket/broken", "", rcloneUserAgent).ExpectResult(t, http.StatusOK, "")
	cluster.WaitUntil("the gateway has seen the break", func(context.Context) error {
		if status := gateway.SendRequest(http.MethodGet, "/bucket/broken", "", rcloneUserAgent, "Range: bytes=3-").Status; status != http.StatusPreconditionFailed {
			return fmt.Errorf("status is %d, expected 412", status)
		}
		return nil
	})
}

// startInterruptingProxy returns the settings of a proxy for gateway. After half of the first large response, the proxy
// calls interrupt, closes the connection, and forwards all later requests to the gateway that interrupt returns.
func startInterruptingProxy(t *testing.T, gateway *harness.S3Gateway, size int64, interrupt func() *harness.S3Gateway) *harness.S3Gateway {
	t.Helper()
	var mutex sync.Mutex
	target, isInterrupted := gateway, false
	server := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			mutex.Lock()
			defer mutex.Unlock()
			request.Out.URL.Scheme, request.Out.URL.Host = "http", strings.TrimPrefix(target.Endpoint, "http://")
		},
		ModifyResponse: func(response *http.Response) error {
			mutex.Lock()
			defer mutex.Unlock()
			if isInterrupted || response.Request.Method != http.MethodGet || response.ContentLength != size {
				return nil
			}
			start := make([]byte, size/2)
			_, err := io.ReadFull(response.Body, start)
			target, isInterrupted = interrupt(), true
			_ = response.Body.Close()
			response.Body = io.NopCloser(io.MultiReader(bytes.NewReader(start), iotest.ErrReader(io.ErrUnexpectedEOF)))
			return err
		},
		ErrorLog: log.New(t.Output(), "", 0),
	})
	t.Cleanup(server.Close)
	proxy := *gateway
	proxy.Endpoint = server.URL
	return &proxy
}

// startReplacedDownload returns a proxy at which the download of bucket/key meets an overwrite and a restart of the gateway.
func startReplacedDownload(t *testing.T, first, second string) *harness.S3Gateway {
	t.Helper()
	cluster, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{Parity: true, GroupCount: 1, PausesRotation: true})
	restarted := harness.StartGateway(t, cluster.GetClientProfilePath())
	gateway.StoreObject(t, "/bucket/key", first)
	return startInterruptingProxy(t, gateway, int64(len(first)), func() *harness.S3Gateway {
		if _, err := harness.PutText(t.Context(), cluster.Client, "bucket/key", second, client.PutOptions{}); err != nil {
			t.Error(err)
		}
		return restarted
	})
}

func TestRcloneJoinsNoVersionsAfterAGatewayRestart(t *testing.T) {
	t.Parallel()
	rclone := harness.FindTool(t, "rclone")
	proxy := startReplacedDownload(t, strings.Repeat("a", 4<<20), strings.Repeat("b", 4<<20))
	output, err := proxy.TryTool(nil, rclone, "cat", "custody:bucket/key", "--config", proxy.WriteConfig("rclone"))
	if err == nil || !strings.HasPrefix(output, "a") || strings.Contains(output, "b") {
		t.Errorf("rclone printed %d and %d bytes of the two versions, and succeeded: %t; expected only the first and a failure",
			strings.Count(output, "a"), strings.Count(output, "b"), err == nil)
	}
}

// findJoinedDownload returns an error if boto3 reports success for a broken download, and its file is not the second version.
func findJoinedDownload(t *testing.T) error {
	t.Helper()
	python, path := harness.FindTool(t, "python3"), filepath.Join(t.TempDir(), "download")
	proxy := startReplacedDownload(t, strings.Repeat("a", 4<<20), "second")
	const program = `import boto3, sys; boto3.client("s3").download_file("bucket", "key", sys.argv[1])`
	arguments := []string{"-c", `. "$0" && exec "$@"`, proxy.WriteConfig("env"), python, "-c", program, path}
	if _, err := proxy.TryTool(nil, "sh", arguments...); err != nil {
		testassert.RequireErrorText(t, err, "did not match expected ETag") // The message of s3transfer for a 412.
		proxy.RunTool(nil, "sh", arguments...)
	}
	if contents := testassert.RequireValue(os.ReadFile(path)); string(contents) != "second" {
		return fmt.Errorf("the file has %d bytes and begins with %.10q", len(contents), contents)
	}
	return nil
}

func TestBoto3JoinsNoVersionsAfterAGatewayRestart(t *testing.T) {
	t.Parallel()
	testassert.RequireNoError(t, findJoinedDownload(t))
}

func TestGatewayRefusesARepeatedTransferAnotherVersion(t *testing.T) {
	t.Parallel()
	_, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{Parity: true, GroupCount: 1, PausesRotation: true})
	const transferAgent, plainAgent = "User-Agent: Boto3/1.43.0 m/Z,G,b cfg/retry-mode#legacy", "User-Agent: Boto3/1.43.0 m/Z,AG,b"
	for _, request := range []string{"HEAD /bucket/key", "GET /bucket"} {
		method, path, _ := strings.Cut(request, " ")
		gateway.StoreObject(t, "/bucket/key", method+" first")
		gateway.RepeatRequest(method, path, "", "User-Agent: Boto3/1.43.0 m/C,G").ExpectResult(t, http.StatusOK, "")
		gateway.StoreObject(t, "/bucket/key", method+" second")
		for range 2 {
			gateway.RepeatRequest(http.MethodGet, "/bucket/key", "", transferAgent).ExpectBody(t, method+" second")
		}
		gateway.StoreObject(t, "/bucket/key", method+" third")
		gateway.RepeatRequest(http.MethodGet, "/bucket/key", "", plainAgent).ExpectBody(t, method+" third")
		gateway.RepeatRequest(http.MethodGet, "/bucket/key", "", transferAgent).ExpectResult(t, http.StatusPreconditionFailed, "PreconditionFailed")
	}
}

func TestRcloneOverwritesNothingAfterALookupThatTheGatewayMissed(t *testing.T) {
	t.Parallel()
	rclone, source := harness.FindTool(t, "rclone"), t.TempDir()
	cluster, _ := harness.StartGatewayWithBucket(t, testcluster.Options{Parity: true, GroupCount: 1, PausesRotation: true})
	documents := testcluster.Documents{"bucket/small": []byte("hello"), "bucket/multipart": []byte("hello")}
	cluster.PutDocuments(documents)
	harness.WriteFileTree(t, source, testcluster.Documents{"bucket/small": []byte("draft"), "bucket/multipart": make([]byte, 2048)})
	for name := range documents {
		testassert.RequireNoError(t, os.Chtimes(filepath.Join(source, name), time.Time{}, time.Now().Add(-time.Hour)))
	}
	for _, flags := range [][]string{{"--ignore-existing"}, {"--update", "--no-traverse"}} {
		gateway := harness.StartGateway(t, cluster.GetClientProfilePath())
		forwarder := httputil.NewSingleHostReverseProxy(testassert.RequireValue(url.Parse(gateway.Endpoint)))
		var hasWritten atomic.Bool
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodPut || request.Method == http.MethodPost {
				hasWritten.Store(true)
			}
			if !hasWritten.Load() {
				writer.WriteHeader(http.StatusBadRequest) // rclone would repeat a refused connection for minutes.
				return
			}
			forwarder.ServeHTTP(writer, request)
		}))
		t.Cleanup(server.Close)
		gateway.Endpoint = server.URL
		gateway.RunTool(nil, rclone, append(flags, "copy", filepath.Join(source, "bucket"), "custody:bucket", "--config", gateway.WriteConfig("rclone"))...)
		cluster.ExpectDocuments(documents)
	}
}

func TestNewGatewayLetsRcloneDestroyOnlyWhatItHasLookedUp(t *testing.T) {
	t.Parallel()
	_, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	for index, testCase := range []struct {
		request   string // DIR stands for the directory of the case, which has the key DIR/inner/key.
		isRefused bool
	}{
		{"HEAD /bucket/DIR/inner/key", false},
		{"GET /bucket/DIR/inner/key", false},
		{"HEAD /bucket/DIR", false},
		{"GET /bucket?prefix=DIR%2F", false},
		{"GET /bucket?prefix=DIR%2Finner%2F&delimiter=%2F", false},
		{"GET /bucket?prefix=DIR%2F&delimiter=%2F", true},
		{"HEAD /bucket/DIR/inner/ke", true},
	} {
		for writeMethod, status := range map[string]int{http.MethodPut: http.StatusOK, http.MethodDelete: http.StatusNoContent} {
			directory := fmt.Sprint(writeMethod, index)
			keyPath := "/bucket/" + directory + "/inner/key"
			gateway.StoreObject(t, keyPath, "hello")
			method, path, _ := strings.Cut(strings.ReplaceAll(testCase.request, "DIR", directory), " ")
			gateway.RepeatRequest(method, path, "", rcloneUserAgent)
			if testCase.isRefused {
				gateway.RepeatRequest(writeMethod, keyPath, "", rcloneUserAgent).ExpectResult(t, http.StatusConflict, "OperationAborted")
				gateway.RepeatRequest(http.MethodGet, keyPath, "").ExpectBody(t, "hello")
				gateway.RepeatRequest(writeMethod, keyPath+"-absent", "", rcloneUserAgent).ExpectResult(t, status, "")
			}
			gateway.RepeatRequest(writeMethod, keyPath, "", rcloneUserAgent).ExpectResult(t, status, "")
		}
	}
}

func TestRcloneOverwritesWithoutALookupOnANewGateway(t *testing.T) {
	t.Parallel()
	rclone, source := harness.FindTool(t, "rclone"), t.TempDir()
	_, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{Parity: true, GroupCount: 1, PausesRotation: true})
	harness.WriteFileTree(t, source, testcluster.Documents{"key": []byte("draft")})
	testassert.RequireNoError(t, os.Chtimes(filepath.Join(source, "key"), time.Time{}, time.Now().Add(-time.Hour)))
	for path, arguments := range map[string]string{
		"/bucket/stream":    `rcat custody:bucket/stream < "$1/key"`,
		"/bucket/key":       `copy --no-check-dest "$1" custody:bucket`,
		"/bucket/inner/key": `copy --no-check-dest --retries 1 "$1" custody:bucket/inner`,
	} {
		gateway.StoreObject(t, path, "hello")
		gateway.RunTool([]string{"RCLONE_CONFIG=" + gateway.WriteConfig("rclone")}, "sh", "-c", `"$0" `+arguments, rclone, source)
		gateway.RepeatRequest(http.MethodGet, path, "").ExpectBody(t, "draft")
	}
}

func TestFailedListingRefusesAnOverwriteUntilTheNextListing(t *testing.T) {
	t.Parallel()
	_, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{Parity: true, GroupCount: 1, PausesRotation: true})
	gateway.StoreObject(t, "/bucket/key", "hello")
	gateway.SendRequest(http.MethodGet, "/bucket?max-keys=-1", "", rcloneUserAgent).ExpectResult(t, http.StatusBadRequest, "InvalidArgument")
	gateway.RepeatRequest(http.MethodPut, "/bucket/key", "draft", rcloneUserAgent).ExpectResult(t, http.StatusConflict, "OperationAborted")
	gateway.ListPage(t, "/bucket", rcloneUserAgent)
	gateway.StoreObject(t, "/bucket/key", "draft", rcloneUserAgent)
}

func TestKnownIssueConcurrentTransferIsRefusedAfterAnOverwrite(t *testing.T) {
	t.Parallel()
	_, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{Parity: true, GroupCount: 1, PausesRotation: true})
	const transferAgent = "User-Agent: Boto3/1.43.0 m/G"
	gateway.StoreObject(t, "/bucket/key", "hello")
	for range 2 {
		gateway.RepeatRequest(http.MethodHead, "/bucket/key", "", transferAgent).ExpectResult(t, http.StatusOK, "")
	}
	gateway.StoreObject(t, "/bucket/key", "first")
	gateway.RepeatRequest(http.MethodGet, "/bucket/key", "", transferAgent).ExpectBody(t, "first")
	gateway.StoreObject(t, "/bucket/key", "second")
	var violation error
	if status := gateway.RepeatRequest(http.MethodGet, "/bucket/key", "", transferAgent).Status; status == http.StatusPreconditionFailed {
		violation = fmt.Errorf("the first GET of the second transfer got %d, expected 200", status)
	}
	testassert.ExpectKnownIssue(t, violation)
	gateway.StoreObject(t, "/bucket/key", "third")
	gateway.RepeatRequest(http.MethodGet, "/bucket/key", "", transferAgent).ExpectResult(t, http.StatusPreconditionFailed, "PreconditionFailed")
}

func TestRestoredContentsAdmitNoRetryOfADownload(t *testing.T) {
	t.Parallel()
	cluster, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{Parity: true, GroupCount: 1, PausesRotation: true})
	for _, retryHeaders := range [][]string{{"User-Agent: Boto3/1.43.0 m/G"}, {rcloneUserAgent, "Range: bytes=3-"}} {
		for _, secondAge := range []time.Duration{0, 2 * time.Hour} {
			storeAndDownload := func(contents string, age time.Duration) {
				testassert.RequireValue(harness.PutText(t.Context(), cluster.Client, "bucket/key", contents, client.PutOptions{ModifiedAt: time.Now().Add(-age)}))
				gateway.RepeatRequest(http.MethodHead, "/bucket/key", "", retryHeaders[0]).ExpectResult(t, http.StatusOK, "")
				gateway.RepeatRequest(http.MethodGet, "/bucket/key", "", retryHeaders[0]).ExpectBody(t, contents)
			}
			storeAndDownload("first", 0)
			storeAndDownload("second", secondAge)
			gateway.StoreObject(t, "/bucket/key", "first")
			gateway.RepeatRequest(http.MethodGet, "/bucket/key", "", retryHeaders...).ExpectResult(t, http.StatusPreconditionFailed, "PreconditionFailed")
		}
	}
}

func TestDescriptionOutlastsAStalePageAndAnIdenticalStore(t *testing.T) {
	t.Parallel()
	_, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{Parity: true, GroupCount: 1, PausesRotation: true})
	const listingPath = "/bucket?list-type=2&max-keys=1"
	gateway.StoreObject(t, "/bucket/a", "hello")
	gateway.StoreObject(t, "/bucket/key", "first")
	_, token := gateway.ListPage(t, listingPath, rcloneUserAgent)
	gateway.StoreObject(t, "/bucket/key", "second")
	gateway.RepeatRequest(http.MethodHead, "/bucket/key", "", rcloneUserAgent).ExpectResult(t, http.StatusOK, "")
	gateway.ListPage(t, listingPath+"&continuation-token="+token, rcloneUserAgent)
	gateway.StoreObject(t, "/bucket/key", "second")
	gateway.RepeatRequest(http.MethodGet, "/bucket/key", "", rcloneUserAgent, "Range: bytes=3-").ExpectResult(t, http.StatusPartialContent, "")
}

// With --copy-dest, rclone uploads a file whose copy was refused.
func TestRefusedCopyAdmitsNoUpload(t *testing.T) {
	t.Parallel()
	_, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{Parity: true, GroupCount: 1, PausesRotation: true})
	gateway.StoreObject(t, "/bucket/key", "hello")
	gateway.StoreObject(t, "/bucket/source", "draft")
	gateway.RepeatRequest(http.MethodPut, "/bucket/key", "", rcloneUserAgent, "X-Amz-Copy-Source: bucket/source").ExpectResult(t, http.StatusConflict, "OperationAborted")
	gateway.RepeatRequest(http.MethodPut, "/bucket/key", "draft", rcloneUserAgent).ExpectResult(t, http.StatusConflict, "OperationAborted")
}

// An rcat that began before the gateway, and a copy with --no-check-dest, send the same request as an rclone that has compared a placeholder.
func TestKnownIssueNewGatewayRefusesAnUploadWithoutALookup(t *testing.T) {
	t.Parallel()
	modificationTime := fmt.Sprint("X-Amz-Meta-Mtime: ", time.Now().Add(-time.Hour).Unix())
	_, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{Parity: true, GroupCount: 1, PausesRotation: true})
	gateway.StoreObject(t, "/bucket/key", "hello")
	var violation error
	if status := gateway.RepeatRequest(http.MethodPut, "/bucket/key", "draft", rcloneUserAgent, modificationTime).Status; status != http.StatusOK {
		violation = fmt.Errorf("a healthy archive answers %d, expected 200", status)
	}
	testassert.ExpectKnownIssue(t, violation)
}

func TestDownloadCountsAsALookupBeforeItEnds(t *testing.T) {
	t.Parallel()
	_, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{Parity: true, GroupCount: 1, PausesRotation: true, Weight: s3ClientWeight})
	gateway.StoreObject(t, "/bucket/key", strings.Repeat("a", unbufferedSize))
	response, err := gateway.OpenResponse(t.Context(), http.MethodGet, "/bucket/key", "", rcloneUserAgent)
	testassert.RequireNoError(t, err)
	defer response.Body.Close()
	gateway.StoreObject(t, "/bucket/key", "second", rcloneUserAgent)
}

func TestEarlierLookupAdmitsNoRetryOfATransfer(t *testing.T) {
	t.Parallel()
	_, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{Parity: true, GroupCount: 1, PausesRotation: true})
	const plainAgent, transferAgent = "User-Agent: Boto3/1.43.0", "User-Agent: Boto3/1.43.0 m/G"
	for _, sendLookup := range []func(){
		func() { gateway.ListPage(t, "/bucket", plainAgent) },
		func() { gateway.RepeatRequest(http.MethodHead, "/bucket/key", "", plainAgent) },
		func() { gateway.RepeatRequest(http.MethodHead, "/bucket/key", "", transferAgent) }, // A copy, or a download that failed.
	} {
		gateway.StoreObject(t, "/bucket/key", "hello")
		sendLookup()
		gateway.RepeatRequest(http.MethodHead, "/bucket/key", "", transferAgent).ExpectResult(t, http.StatusOK, "")
		gateway.RepeatRequest(http.MethodGet, "/bucket/key", "", transferAgent).ExpectBody(t, "hello")
		gateway.StoreObject(t, "/bucket/key", "new")
		gateway.RepeatRequest(http.MethodGet, "/bucket/key", "", transferAgent).ExpectResult(t, http.StatusPreconditionFailed, "PreconditionFailed")
	}
}

// The time of a version is its writer's, and a client can resume after any delay.
func TestVersionWithAnOldTimeAdmitsNoRetryOfADownload(t *testing.T) {
	t.Parallel()
	cluster, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{Parity: true, GroupCount: 1, PausesRotation: true})
	options := client.PutOptions{ModifiedAt: time.Now().Add(-2 * time.Hour)}
	for _, retryHeaders := range [][]string{{"User-Agent: Boto3/1.43.0 m/G"}, {rcloneUserAgent, "Range: bytes=3-"}} {
		testassert.RequireValue(harness.PutText(t.Context(), cluster.Client, "bucket/key", "first", options))
		gateway.ListPage(t, "/bucket", retryHeaders[0])
		gateway.RepeatRequest(http.MethodGet, "/bucket/key", "", retryHeaders[0]).ExpectBody(t, "first")
		testassert.RequireValue(harness.PutText(t.Context(), cluster.Client, "bucket/key", "second", options))
		gateway.RepeatRequest(http.MethodGet, "/bucket/key", "", retryHeaders...).ExpectResult(t, http.StatusPreconditionFailed, "PreconditionFailed")
		gateway.ListPage(t, "/bucket", retryHeaders[0])
		if response := gateway.RepeatRequest(http.MethodGet, "/bucket/key", "", retryHeaders...); !strings.HasSuffix(response.Body, "ond") {
			t.Errorf("response after a listing is %d %s, expected the second version", response.Status, response.Body)
		}
	}
}

func TestS3fsGetsNoRangeOfAnotherVersion(t *testing.T) {
	t.Parallel()
	_, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{Parity: true, GroupCount: 1, PausesRotation: true})
	expectRanges := func(status int, code string) {
		t.Helper()
		for _, header := range []string{"Range: bytes=0-2", "Range: bytes=3-4"} {
			gateway.RepeatRequest(http.MethodGet, "/bucket/key", "", s3fsUserAgent, header).ExpectResult(t, status, code)
		}
	}
	gateway.StoreObject(t, "/bucket/key", "first")
	gateway.RepeatRequest(http.MethodHead, "/bucket/key", "", s3fsUserAgent).ExpectResult(t, http.StatusOK, "")
	expectRanges(http.StatusPartialContent, "")
	gateway.StoreObject(t, "/bucket/key", "flushed", s3fsUserAgent)
	expectRanges(http.StatusPartialContent, "")
	gateway.StoreObject(t, "/bucket/key", "other")
	expectRanges(http.StatusPreconditionFailed, "PreconditionFailed")
	gateway.RepeatRequest(http.MethodDelete, "/bucket/key", "").ExpectResult(t, http.StatusNoContent, "")
	expectRanges(http.StatusPreconditionFailed, "PreconditionFailed")
}

func TestResticInitAddsNoKeyAfterAFailedLookup(t *testing.T) {
	t.Parallel()
	_, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{Parity: true, GroupCount: 1, PausesRotation: true})
	const resticAgent = "User-Agent: MinIO (linux; amd64) minio-go/v7.0.46"
	keyPath := "/bucket/keys/" + strings.Repeat("0", 64)
	gateway.StoreObject(t, "/bucket/config", "hello")
	gateway.RepeatRequest(http.MethodHead, "/bucket/config", "", resticAgent, "If-Match: other").ExpectResult(t, http.StatusPreconditionFailed, "")
	gateway.RepeatRequest(http.MethodPut, keyPath, "key", resticAgent).ExpectResult(t, http.StatusConflict, "OperationAborted")
	gateway.RepeatRequest(http.MethodHead, "/bucket/config", "", resticAgent).ExpectResult(t, http.StatusOK, "")
	gateway.StoreObject(t, keyPath, "key", resticAgent)
}

func TestS3fsKeepsTheVersionThatItFirstReadsFromANewGateway(t *testing.T) {
	t.Parallel()
	_, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{Parity: true, GroupCount: 1, PausesRotation: true})
	const source = "X-Amz-Copy-Source: bucket/key"
	gateway.StoreObject(t, "/bucket/key", "first")
	gateway.RepeatRequest(http.MethodGet, "/bucket/key", "", s3fsUserAgent).ExpectBody(t, "first")
	partPath := gateway.CreateUpload("/bucket/key") + "&partNumber=1"
	gateway.StoreObject(t, partPath, "", s3fsUserAgent, source)
	gateway.StoreObject(t, "/bucket/key", "other")
	gateway.RepeatRequest(http.MethodPut, partPath, "", s3fsUserAgent, source).ExpectResult(t, http.StatusPreconditionFailed, "PreconditionFailed")
}

func TestMultipartCopyJoinsNoVersionsOfItsSource(t *testing.T) {
	t.Parallel()
	_, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	copyPart := func(uploadPath string, number int, headers ...string) harness.S3Response {
		headers = append(headers, "X-Amz-Copy-Source: /bucket/source", fmt.Sprintf("X-Amz-Copy-Source-Range: bytes=%d-%[1]d", number))
		return gateway.RepeatRequest(http.MethodPut, fmt.Sprint(uploadPath, "&partNumber=", number), "", headers...)
	}
	gateway.StoreObject(t, "/bucket/source", "older")
	gateway.RepeatRequest(http.MethodHead, "/bucket/source", "", rcloneUserAgent).ExpectResult(t, http.StatusOK, "")
	uploadPath := gateway.CreateUpload("/bucket/copy")
	copyPart(uploadPath, 1).ExpectResult(t, http.StatusOK, "")
	copyPart(gateway.CreateUpload("/bucket/copy"), 1, rcloneUserAgent).ExpectResult(t, http.StatusOK, "")

	gateway.StoreObject(t, "/bucket/source", "older", "Content-Type: text/plain")
	copyPart(uploadPath, 3).ExpectResult(t, http.StatusOK, "")
	gateway.StoreObject(t, "/bucket/source", "hello")
	copyPart(uploadPath, 2).ExpectResult(t, http.StatusPreconditionFailed, "PreconditionFailed")
	copyPart(uploadPath, 2, "X-Amz-Copy-Source-If-Match: "+helloETag).ExpectResult(t, http.StatusOK, "")
	// rclone has taken the size and the metadata of the copy from the older version.
	copyPart(gateway.CreateUpload("/bucket/copy"), 1, rcloneUserAgent).ExpectResult(t, http.StatusPreconditionFailed, "PreconditionFailed")
}
