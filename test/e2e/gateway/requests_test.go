package gateway

import (
	"context"
	"fmt"
	"html"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"custody/internal/protocol"
	"custody/test/breakpoint"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

const helloETag = `"5d41402abc4b2a76b9719d911017c592"`

func TestGatewayKeepsETagAndTimeAcrossHandoffs(t *testing.T) {
	t.Parallel()
	cluster, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{Parity: true})
	if etag := gateway.SendRequest(http.MethodPut, "/bucket/key", "hello").Header.Get("ETag"); etag != helloETag {
		t.Fatalf("PUT returned the ETag %s, expected %s", etag, helloETag)
	}
	modifiedAt := cluster.StatDocument("bucket/key").ModifiedAt.Format(http.TimeFormat)
	for range 2 {
		for _, method := range []string{http.MethodHead, http.MethodGet} {
			header := gateway.SendRequest(method, "/bucket/key", "").Header
			if header.Get("ETag") != helloETag || header.Get("Last-Modified") != modifiedAt || header.Get("Access-Control-Allow-Origin") != "" {
				t.Fatalf("%s returned %v, expected the ETag %s, the time %s and no CORS header", method, header, helloETag, modifiedAt)
			}
		}
		for _, path := range []string{"/bucket", "/bucket?list-type=2"} {
			if body := gateway.SendRequest(http.MethodGet, path, "").Body; !strings.Contains(html.UnescapeString(body), "<ETag>"+helloETag) {
				t.Fatalf("%s returned %s, expected the ETag %s", path, body, helloETag)
			}
		}
		cluster.WaitForHandoffs(2, "bucket/key")
	}
}

func TestGatewayStoresNothingFromAnInvalidBody(t *testing.T) {
	t.Parallel()
	_, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{Parity: true})
	uploadPath := gateway.CreateUpload("/bucket/key")
	getTrailerHeaders := func(decodedSize int) []string {
		return []string{
			"X-Amz-Content-Sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER", "Content-Encoding: aws-chunked",
			"X-Amz-Trailer: x-amz-checksum-crc32", fmt.Sprint("X-Amz-Decoded-Content-Length: ", decodedSize),
		}
	}
	const chunkedBody = "5\r\nhello\r\n0\r\nx-amz-checksum-crc32:NhCmhg==\r\n\r\n"
	for _, path := range []string{"/bucket/key", uploadPath + "&partNumber=1"} {
		for _, testCase := range []struct {
			body         string
			headers      []string
			expectedCode string
		}{
			{strings.Replace(chunkedBody, "hello", "hellO", 1), getTrailerHeaders(5), "BadDigest"},
			{"5\r\nhello\r\n", getTrailerHeaders(5), "IncompleteBody"},
			{chunkedBody, getTrailerHeaders(0), "IncompleteBody"},
			{chunkedBody, getTrailerHeaders(64<<30 + 1), "EntityTooLarge"},
			{"hello", []string{"X-Amz-Content-Sha256: " + strings.Repeat("0", 64)}, "XAmzContentSHA256Mismatch"},
			{"hello", []string{"X-Amz-Checksum-Crc32: AAAAAA=="}, "BadDigest"},
		} {
			gateway.SendRequest(http.MethodPut, path, testCase.body, testCase.headers...).ExpectResult(t, http.StatusBadRequest, testCase.expectedCode)
		}
	}
	gateway.SendRequest(http.MethodGet, "/bucket/key", "").ExpectResult(t, http.StatusNotFound, "NoSuchKey")
	if parts := gateway.SendRequest(http.MethodGet, uploadPath, "").ExpectResult(t, http.StatusOK, "").Body; strings.Contains(parts, "<Part>") {
		t.Errorf("ListParts returned %s, expected no part", parts)
	}
	gateway.SendRequest(http.MethodPut, "/bucket/key", chunkedBody, getTrailerHeaders(5)...).ExpectResult(t, http.StatusOK, "")
	gateway.SendRequest(http.MethodGet, "/bucket/key", "").ExpectBody(t, "hello")
}

func TestGatewayAppliesARetriedWriteOnce(t *testing.T) {
	t.Parallel()
	cluster, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{})
	writes := []struct {
		method, body, condition string
		expectedStatus          int
	}{
		{http.MethodPut, "hello", "If-None-Match: *", http.StatusOK},
		{http.MethodPut, "swapped", "If-Match: " + helloETag, http.StatusOK},
		{http.MethodPut, "overwritten", "Content-Type: text/plain", http.StatusOK},
		{http.MethodDelete, "", "Accept: */*", http.StatusNoContent},
	}
	sendWrites := func() {
		for index, write := range writes {
			invocationID := fmt.Sprint("Amz-Sdk-Invocation-Id: write-", index)
			gateway.SendRequest(write.method, "/bucket/key", write.body, write.condition, invocationID).ExpectResult(t, write.expectedStatus, "")
		}
	}
	sendWrites()
	gateway.SendRequest(http.MethodPut, "/bucket/key", "latest", "If-None-Match: *").ExpectResult(t, http.StatusOK, "")

	sendWrites()
	gateway.SendRequest(http.MethodGet, "/bucket/key", "").ExpectBody(t, "latest")

	gateway.Kill()
	gateway = harness.StartGateway(t, cluster.GetClientProfilePath())
	sendWrites()
	gateway.SendRequest(http.MethodGet, "/bucket/key", "").ExpectBody(t, "latest")
}

func TestGatewayAppliesTheRetryOfAnUnappliedWriteInACollection(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true})
	harness.CreateCollection(t, cluster, "letters")
	for _, role := range []protocol.Role{protocol.RoleWriter, protocol.RoleDepositor} {
		gateway, path := harness.StartGateway(t, harness.InviteToCollections(t, cluster, role, "letters").Path), fmt.Sprint("/letters/", role)
		for range 2 { // The second retry follows an applied attempt.
			gateway.RepeatRequest(http.MethodPut, path, "hello", "Amz-Sdk-Invocation-Id: write", "Amz-Sdk-Request: attempt=2").ExpectResult(t, http.StatusOK, "")
		}
		gateway.RepeatRequest(http.MethodPost, path+"?uploadId=absent", helloCompletion).ExpectResult(t, http.StatusNotFound, "NoSuchUpload")
	}
}

func TestGatewayDistinguishesRefusalFromUnknownOutcome(t *testing.T) {
	t.Parallel()
	cluster, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{UsesBreakpoints: true, PausesRotation: true}, "--timeout", "3s")
	gateway.RepeatRequest(http.MethodPut, "/bucket/other", "hello").ExpectResult(t, http.StatusOK, "")
	headers := []string{"If-None-Match: *", "Amz-Sdk-Invocation-Id: interrupted"}

	testassert.RequireNoError(t, cluster.Breakpoints.Arm(breakpoint.LeaderReportsOutcome))
	firstAttempt := make(chan harness.S3Response, 1)
	go func() { firstAttempt <- gateway.SendRequest(http.MethodPut, "/bucket/key", "hello", headers...) }()
	cluster.WaitUntil("the store has committed", func(context.Context) error { return cluster.Breakpoints.CheckStopped() })
	cluster.PausePeers(cluster.GetPeers()...)
	(<-firstAttempt).ExpectResult(t, http.StatusServiceUnavailable, "OutcomeUnknown")
	for _, path := range []string{"/bucket/other", "/bucket/absent", "/bucket?list-type=2"} {
		gateway.SendRequest(http.MethodGet, path, "").ExpectResult(t, http.StatusServiceUnavailable, "ServiceUnavailable")
	}
	gateway.SendRequest(http.MethodDelete, "/bucket/other", "").ExpectResult(t, http.StatusServiceUnavailable, "ServiceUnavailable")

	testassert.RequireNoError(t, cluster.Breakpoints.Release())
	for _, peer := range cluster.GetPeers() {
		cluster.ResumePeer(peer)
	}
	gateway.RepeatRequest(http.MethodPut, "/bucket/key", "hello", headers...).ExpectResult(t, http.StatusOK, "")
	gateway.RepeatRequest(http.MethodGet, "/bucket/key", "").ExpectBody(t, "hello")
	gateway.RepeatRequest(http.MethodGet, "/bucket/other", "").ExpectBody(t, "hello")
}

func TestGatewayWithReaderProfileCannotWrite(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Parity: true})
	cluster.PutDocuments(testcluster.Documents{"bucket/key": []byte("hello")})
	profilePath := filepath.Join(t.TempDir(), "reader.toml")
	cluster.RunCommand("invite", "--role", "reader", "--out", profilePath).ExpectExitCode(0)
	gateway := harness.StartGateway(t, profilePath)
	for _, write := range []string{"PUT /bucket/key", "DELETE /bucket/key", "POST /bucket/key?uploads", "POST /bucket?delete", "PUT /other", "DELETE /bucket"} {
		method, path, _ := strings.Cut(write, " ")
		gateway.SendRequest(method, path, "").ExpectResult(t, http.StatusForbidden, "AccessDenied")
	}
	gateway.SendRequest(http.MethodHead, "/bucket", "").ExpectResult(t, http.StatusOK, "")
	gateway.SendRequest(http.MethodGet, "/bucket/key", "").ExpectBody(t, "hello")
	harness.ReadResponse(http.Get(gateway.Endpoint+"/bucket/key")).ExpectResult(t, http.StatusForbidden, "AccessDenied") //nolint:bodyclose // ReadResponse closes it.
}

func TestHTTPServersRequireTLSOutsideLoopback(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"gateway", "dashboard"} {
		output := testcluster.NewCommand(t, command, "--profile", "unused.toml", "--listen", "0.0.0.0:0").WaitForOutput().ExpectExitCode(2)
		if !strings.Contains(output.Stderr, "--tls-cert") {
			t.Errorf("%s printed %q, expected a message that names --tls-cert", command, output.Stderr)
		}
	}
}
