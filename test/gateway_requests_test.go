package test

import (
	"context"
	"encoding/xml"
	"fmt"
	"html"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"custody/test/breakpoint"
	"custody/test/testassert"
	"custody/test/testcluster"
)

const helloETag = `"5d41402abc4b2a76b9719d911017c592"`

func startGatewayWithBucket(t *testing.T, options testcluster.Options, arguments ...string) (*testcluster.Cluster, *s3Gateway) {
	t.Helper()
	cluster := testcluster.Start(t, options)
	gateway := startGateway(t, cluster.GetClientProfilePath(), arguments...)
	gateway.repeatRequest(http.MethodPut, "/bucket", "").expectResult(t, http.StatusOK, "")
	return cluster, gateway
}

// repeatRequest sends a request until the status is not 503, as an SDK does.
func (g *s3Gateway) repeatRequest(method, path, body string, headers ...string) (response s3Response) {
	g.t.Helper()
	testcluster.WaitUntil(g.t, method+" "+path+" is answered", func(context.Context) error {
		if response = g.sendRequest(method, path, body, headers...); response.status == http.StatusServiceUnavailable {
			return fmt.Errorf("503 %s", response.body)
		}
		return nil
	})
	return response
}

func (g *s3Gateway) createUpload(path string, headers ...string) (uploadPath string) {
	g.t.Helper()
	var result struct {
		UploadID string `xml:"UploadId"`
	}
	response := g.sendRequest(http.MethodPost, path+"?uploads", "", headers...).expectResult(g.t, http.StatusOK, "")
	testassert.RequireNoError(g.t, xml.Unmarshal([]byte(response.body), &result))
	return path + "?uploadId=" + result.UploadID
}

func TestGatewayKeepsETagAndTimeAcrossHandoffs(t *testing.T) {
	t.Parallel()
	cluster, gateway := startGatewayWithBucket(t, testcluster.Options{})
	if etag := gateway.sendRequest(http.MethodPut, "/bucket/key", "hello").header.Get("ETag"); etag != helloETag {
		t.Fatalf("PUT returned the ETag %s, expected %s", etag, helloETag)
	}
	modifiedAt := cluster.StatDocument("bucket/key").ModifiedAt.Format(http.TimeFormat)
	for range 2 {
		for _, method := range []string{http.MethodHead, http.MethodGet} {
			header := gateway.sendRequest(method, "/bucket/key", "").header
			if header.Get("ETag") != helloETag || header.Get("Last-Modified") != modifiedAt || header.Get("Access-Control-Allow-Origin") != "" {
				t.Fatalf("%s returned %v, expected the ETag %s, the time %s and no CORS header", method, header, helloETag, modifiedAt)
			}
		}
		for _, path := range []string{"/bucket", "/bucket?list-type=2"} {
			if body := gateway.sendRequest(http.MethodGet, path, "").body; !strings.Contains(html.UnescapeString(body), "<ETag>"+helloETag) {
				t.Fatalf("%s returned %s, expected the ETag %s", path, body, helloETag)
			}
		}
		cluster.WaitForHandoffs(2, "bucket/key")
	}
}

func TestGatewayStoresNothingFromAnInvalidBody(t *testing.T) {
	t.Parallel()
	_, gateway := startGatewayWithBucket(t, testcluster.Options{})
	uploadPath := gateway.createUpload("/bucket/key")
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
			{chunkedBody, getTrailerHeaders(256<<20 + 1), "EntityTooLarge"},
			{"hello", []string{"X-Amz-Content-Sha256: " + strings.Repeat("0", 64)}, "XAmzContentSHA256Mismatch"},
			{"hello", []string{"X-Amz-Checksum-Crc32: AAAAAA=="}, "BadDigest"},
		} {
			gateway.sendRequest(http.MethodPut, path, testCase.body, testCase.headers...).expectResult(t, http.StatusBadRequest, testCase.expectedCode)
		}
	}
	gateway.sendRequest(http.MethodGet, "/bucket/key", "").expectResult(t, http.StatusNotFound, "NoSuchKey")
	if parts := gateway.sendRequest(http.MethodGet, uploadPath, "").expectResult(t, http.StatusOK, "").body; strings.Contains(parts, "<Part>") {
		t.Errorf("ListParts returned %s, expected no part", parts)
	}
	gateway.sendRequest(http.MethodPut, "/bucket/key", chunkedBody, getTrailerHeaders(5)...).expectResult(t, http.StatusOK, "")
	gateway.sendRequest(http.MethodGet, "/bucket/key", "").expectBody(t, "hello")
}

func TestGatewayAppliesARetriedWriteOnce(t *testing.T) {
	t.Parallel()
	cluster, gateway := startGatewayWithBucket(t, testcluster.Options{})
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
			gateway.sendRequest(write.method, "/bucket/key", write.body, write.condition, invocationID).expectResult(t, write.expectedStatus, "")
		}
	}
	sendWrites()
	gateway.sendRequest(http.MethodPut, "/bucket/key", "latest", "If-None-Match: *").expectResult(t, http.StatusOK, "")

	sendWrites()
	gateway.sendRequest(http.MethodGet, "/bucket/key", "").expectBody(t, "latest")

	gateway.kill()
	gateway = startGateway(t, cluster.GetClientProfilePath())
	sendWrites()
	gateway.sendRequest(http.MethodGet, "/bucket/key", "").expectBody(t, "latest")
}

func TestGatewayDistinguishesRefusalFromUnknownOutcome(t *testing.T) {
	t.Parallel()
	cluster, gateway := startGatewayWithBucket(t, testcluster.Options{UsesBreakpoints: true, PausesRotation: true}, "--timeout", "3s")
	gateway.repeatRequest(http.MethodPut, "/bucket/other", "hello").expectResult(t, http.StatusOK, "")
	headers := []string{"If-None-Match: *", "Amz-Sdk-Invocation-Id: interrupted"}

	testassert.RequireNoError(t, cluster.Breakpoints.Arm(breakpoint.LeaderReportsOutcome))
	firstAttempt := make(chan s3Response, 1)
	go func() { firstAttempt <- gateway.sendRequest(http.MethodPut, "/bucket/key", "hello", headers...) }()
	cluster.WaitUntil("the store has committed", func(context.Context) error { return cluster.Breakpoints.CheckStopped() })
	cluster.PausePeers(cluster.GetPeers()...)
	(<-firstAttempt).expectResult(t, http.StatusServiceUnavailable, "OutcomeUnknown")
	for _, path := range []string{"/bucket/other", "/bucket/absent", "/bucket?list-type=2"} {
		gateway.sendRequest(http.MethodGet, path, "").expectResult(t, http.StatusServiceUnavailable, "ServiceUnavailable")
	}
	gateway.sendRequest(http.MethodDelete, "/bucket/other", "").expectResult(t, http.StatusServiceUnavailable, "ServiceUnavailable")

	testassert.RequireNoError(t, cluster.Breakpoints.Release())
	for _, peer := range cluster.GetPeers() {
		cluster.ResumePeer(peer)
	}
	gateway.repeatRequest(http.MethodPut, "/bucket/key", "hello", headers...).expectResult(t, http.StatusOK, "")
	gateway.repeatRequest(http.MethodGet, "/bucket/key", "").expectBody(t, "hello")
	gateway.repeatRequest(http.MethodGet, "/bucket/other", "").expectBody(t, "hello")
}

func TestGatewayWithReaderProfileCannotWrite(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.PutDocuments(testcluster.Documents{"bucket/key": []byte("hello")})
	profilePath := filepath.Join(t.TempDir(), "reader.toml")
	cluster.RunCommand("invite", "--role", "reader", "--out", profilePath).ExpectExitCode(0)
	gateway := startGateway(t, profilePath)
	for _, write := range []string{"PUT /bucket/key", "DELETE /bucket/key", "POST /bucket/key?uploads", "POST /bucket?delete", "PUT /other", "DELETE /bucket"} {
		method, path, _ := strings.Cut(write, " ")
		gateway.sendRequest(method, path, "").expectResult(t, http.StatusForbidden, "AccessDenied")
	}
	gateway.sendRequest(http.MethodHead, "/bucket", "").expectResult(t, http.StatusOK, "")
	gateway.sendRequest(http.MethodGet, "/bucket/key", "").expectBody(t, "hello")
	readResponse(http.Get(gateway.Endpoint+"/bucket/key")).expectResult(t, http.StatusForbidden, "AccessDenied")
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
