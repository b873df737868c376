package gateway

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"

	"custody/client"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

const helloCompletion = "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + helloETag + "</ETag></Part></CompleteMultipartUpload>"

// TestGatewayIgnoresNoPartOfARequest covers the request fields that gofakes3 would drop silently.
func TestGatewayIgnoresNoPartOfARequest(t *testing.T) {
	t.Parallel()
	_, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{Parity: true})
	storeHello := func(t *testing.T, path string, headers ...string) {
		t.Helper()
		gateway.RepeatRequest(http.MethodPut, path, "hello", headers...).ExpectResult(t, http.StatusOK, "")
	}
	storeHello(t, "/bucket/source")

	t.Run("headers in the query", func(t *testing.T) {
		gateway.RepeatRequest(http.MethodPut, "/bucket/copy?x-amz-copy-source=bucket%2Fsource", "").ExpectResult(t, http.StatusOK, "")
		gateway.RepeatRequest(http.MethodGet, "/bucket/copy", "").ExpectBody(t, "hello")
		gateway.SendRequest(http.MethodPut, "/bucket/copy?x-amz-object-lock-mode=COMPLIANCE", "").ExpectResult(t, http.StatusNotImplemented, "NotImplemented")
		storeHello(t, "/bucket/presigned?x-amz-checksum-crc32=AAAAAA%3D%3D&x-amz-sdk-checksum-algorithm=CRC32")
	})
	t.Run("copy source with an encoded slash", func(t *testing.T) {
		for _, source := range []string{"bucket%2Fsource", "%2Fbucket%2Fsource", "/bucket/source"} {
			gateway.RepeatRequest(http.MethodPut, "/bucket/copy", "", "X-Amz-Copy-Source: "+source).ExpectResult(t, http.StatusOK, "")
		}
		gateway.RepeatRequest(http.MethodPut, "/bucket/copy", "", "X-Amz-Copy-Source: bucket%2Fsourc%2565").ExpectResult(t, http.StatusNotFound, "NoSuchKey")
	})
	t.Run("repeated header", func(t *testing.T) {
		storeHello(t, "/bucket/repeated", "X-Amz-Meta-Author: a", "X-Amz-Meta-Author: b", "Content-Encoding: aws-chunked", "Content-Encoding: gzip")
		header := gateway.RepeatRequest(http.MethodHead, "/bucket/repeated", "").Header
		if header.Get("X-Amz-Meta-Author") != "a,b" || header.Get("Content-Encoding") != "gzip" {
			t.Errorf("header is %v, expected the author a,b and the encoding gzip", header)
		}
	})
	t.Run("version in DeleteObjects", func(t *testing.T) {
		storeHello(t, "/bucket/versioned")
		const body = "<Delete><Object><Key>versioned</Key><VersionId>%s</VersionId></Object></Delete>"
		gateway.RepeatRequest(http.MethodPost, "/bucket?delete", fmt.Sprintf(body, "old")).ExpectResult(t, http.StatusNotImplemented, "NotImplemented")
		gateway.RepeatRequest(http.MethodGet, "/bucket/versioned", "").ExpectBody(t, "hello")
		gateway.RepeatRequest(http.MethodPost, "/bucket?delete", fmt.Sprintf(body, "null")).ExpectResult(t, http.StatusOK, "")
		gateway.RepeatRequest(http.MethodGet, "/bucket/versioned", "").ExpectResult(t, http.StatusNotFound, "NoSuchKey")
	})
	t.Run("If-Range", func(t *testing.T) {
		for _, byteRange := range []string{"Range: bytes=3-", "Range: bytes=30-"} {
			gateway.RepeatRequest(http.MethodGet, "/bucket/source", "", byteRange, `If-Range: "0123"`).ExpectBody(t, "hello")
		}
		response := gateway.RepeatRequest(http.MethodGet, "/bucket/source", "", "Range: bytes=3-", "If-Range: "+helloETag)
		if response.Status != http.StatusPartialContent || response.Body != "lo" {
			t.Errorf("response is %d %q, expected 206 and the range", response.Status, response.Body)
		}
	})
	t.Run("listing of zero keys", func(t *testing.T) {
		gateway.RepeatRequest(http.MethodGet, "/absent?max-keys=0", "").ExpectResult(t, http.StatusNotFound, "NoSuchBucket")
		gateway.RepeatRequest(http.MethodGet, "/bucket?max-keys=0", "").ExpectResult(t, http.StatusOK, "")
	})
	for header, expectedCode := range map[string]string{"X-Amz-Checksum-Crc32: AAAAAA==": "BadDigest", "X-Amz-Mp-Object-Size: 6": "InvalidRequest"} {
		t.Run("completion with "+header, func(t *testing.T) {
			uploadPath := gateway.CreateUpload("/bucket/parts", "X-Amz-Checksum-Algorithm: CRC32", "X-Amz-Checksum-Type: FULL_OBJECT")
			storeHello(t, uploadPath+"&partNumber=1")
			gateway.RepeatRequest(http.MethodPost, uploadPath, helloCompletion, header).ExpectResult(t, http.StatusBadRequest, expectedCode)
			gateway.RepeatRequest(http.MethodPost, uploadPath, helloCompletion, "X-Amz-Checksum-Crc32: NhCmhg==", "X-Amz-Mp-Object-Size: 5").
				ExpectResult(t, http.StatusOK, "")
		})
	}
}

func TestGatewayComparesWholeETags(t *testing.T) {
	t.Parallel()
	cluster, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{Parity: true})
	writer := cluster.OpenClient(cluster.GetClientProfilePath(), client.Options{})
	for etag, otherETag := range map[string]string{"draft": "5d41402abc4b2a76b9719d911017c592", "0123-2": "0123-3"} {
		_, err := writer.Put(t.Context(), "bucket/key", strings.NewReader("hello"), client.PutOptions{CustomETag: etag})
		testassert.RequireNoError(t, err)
		for header, expectedStatus := range map[string]int{
			fmt.Sprintf("If-Match: %q", etag):                       http.StatusOK,
			fmt.Sprintf("If-Match: %q", otherETag):                  http.StatusPreconditionFailed,
			"If-Match: *":                                           http.StatusOK,
			fmt.Sprintf("If-None-Match: %q, W/%q", otherETag, etag): http.StatusNotModified,
		} {
			response := gateway.RepeatRequest(http.MethodGet, "/bucket/key", "", header)
			if response.Status != expectedStatus || response.Header.Get("ETag") != strconv.Quote(etag) {
				t.Errorf("response to %s is %d %v, expected %d with the ETag %s", header, response.Status, response.Header, expectedStatus, etag)
			}
		}
		gateway.RepeatRequest(http.MethodPut, "/bucket/copy", "", "X-Amz-Copy-Source: bucket/key", "X-Amz-Copy-Source-If-Match: "+etag).
			ExpectResult(t, http.StatusOK, "")
	}
}

func TestGatewayAnswersOverlappingAttemptsOfACompletionAlike(t *testing.T) {
	t.Parallel()
	_, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{Parity: true})
	uploadPath := gateway.CreateUpload("/bucket/key")
	gateway.SendRequest(http.MethodPut, uploadPath+"&partNumber=1", "hello").ExpectResult(t, http.StatusOK, "")
	responses := make([]harness.S3Response, 8)
	var attempts sync.WaitGroup
	for index := range responses {
		attempts.Go(func() {
			responses[index] = gateway.SendRequest(http.MethodPost, uploadPath, helloCompletion, "Amz-Sdk-Invocation-Id: completion")
		})
	}
	attempts.Wait()
	for _, response := range responses {
		response.ExpectResult(t, http.StatusOK, "")
	}
	gateway.SendRequest(http.MethodGet, uploadPath, "").ExpectResult(t, http.StatusNotFound, "NoSuchUpload")
}
