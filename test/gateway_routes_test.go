package test

import (
	"encoding/base64"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"custody/test/testassert"
	"custody/test/testcluster"
)

func (g *s3Gateway) storeObject(t *testing.T, path, body string, headers ...string) s3Response {
	t.Helper()
	return g.repeatRequest(http.MethodPut, path, body, headers...).expectResult(t, http.StatusOK, "")
}

// listPage returns the keys and the continuation token of one page.
func (g *s3Gateway) listPage(t *testing.T, path string, headers ...string) (keys []string, token string) {
	t.Helper()
	var page struct {
		Keys                  []string `xml:"Contents>Key"`
		NextContinuationToken string
	}
	testassert.RequireNoError(t, xml.Unmarshal([]byte(g.repeatRequest(http.MethodGet, path, "", headers...).expectResult(t, http.StatusOK, "").body), &page))
	return page.Keys, url.QueryEscape(page.NextContinuationToken)
}

func TestGatewayRefusesPartlyUnderstoodWrites(t *testing.T) {
	t.Parallel()
	_, gateway := startGatewayWithBucket(t, testcluster.Options{PausesRotation: true})
	gateway.storeObject(t, "/bucket/key", "original")
	gateway.storeObject(t, "/bucket/source", "hello")
	gateway.storeObject(t, "/empty", "")
	uploadPath := gateway.createUpload("/bucket/key")
	for number := range 2 {
		gateway.storeObject(t, fmt.Sprint(uploadPath, "&partNumber=", number+1), "hello")
	}
	const (
		firstPart, secondPart = "<PartNumber>1</PartNumber><ETag>" + helloETag + "</ETag>", "<PartNumber>2</PartNumber><ETag>" + helloETag + "</ETag>"
		completion            = "<CompleteMultipartUpload>%s</CompleteMultipartUpload>"
		deletion              = "<Delete><Object><Key>key</Key></Object>%s</Delete>"
	)
	for description, testCase := range map[string]struct {
		request, body, header, expectedCode string
	}{
		"expected owner":           {"DELETE /bucket/key", "", "X-Amz-Expected-Bucket-Owner: 123456789012", "NotImplemented"},
		"expected owner of source": {"PUT /bucket/key?x-amz-copy-source=bucket%2Fsource", "", "X-Amz-Source-Expected-Bucket-Owner: 1", "NotImplemented"},
		"unknown header":           {"PUT /bucket/key", "other", "X-Amz-Append-Mode: true", "NotImplemented"},
		"storage class":            {"PUT /bucket/key", "other", "X-Amz-Storage-Class: GLACIER", "NotImplemented"},
		"checksum type":            {"POST /bucket/key?uploads", "", "X-Amz-Checksum-Type: PARTIAL", "NotImplemented"},
		"checksum of a copy":       {"PUT /bucket/key?x-amz-copy-source=bucket%2Fsource", "", "X-Amz-Checksum-Algorithm: XXHASH3", "InvalidRequest"},
		"undeclared chunks":        {"PUT /bucket/key", "5\r\nhello\r\n0\r\n\r\n", "X-Amz-Decoded-Content-Length: 5", "IncompleteBody"},
		"copy without a source":    {"PUT /bucket/key?x-id=CopyObject", "", "", "InvalidRequest"},
		"delete without a bucket":  {"DELETE /empty?x-id=DeleteObject", "", "", "InvalidRequest"},
		"upload without a bucket":  {"PUT /letter?x-id=PutObject", "", "", "InvalidRequest"},
		"bucket in the host":       {"PUT /bucket/key", "other", "Host: empty.localhost", "NotImplemented"},
		"bucket with tags":         {"PUT /tagged", "<CreateBucketConfiguration><Tags/></CreateBucketConfiguration>", "", "MalformedXML"},
		"two parts in one element": {"POST " + uploadPath, fmt.Sprintf(completion, "<Part>"+firstPart+secondPart+"</Part>"), "", "MalformedXML"},
		"misspelled part":          {"POST " + uploadPath, fmt.Sprintf(completion, "<Part>"+firstPart+"</Part><part>"+secondPart+"</part>"), "", "MalformedXML"},
		"second completion":        {"POST " + uploadPath, helloCompletion + fmt.Sprintf(completion, "<Part>"+secondPart+"</Part>"), "", "MalformedXML"},
		"unknown delete option":    {"POST /bucket?delete", fmt.Sprintf(deletion, "<DryRun>true</DryRun>"), "", "MalformedXML"},
		"element inside a key":     {"POST /bucket?delete", strings.Replace(fmt.Sprintf(deletion, ""), "key", "k<b>x</b>ey", 1), "", "MalformedXML"},
	} {
		method, path, _ := strings.Cut(testCase.request, " ")
		headers := slices.DeleteFunc([]string{testCase.header}, func(header string) bool { return header == "" })
		if response := gateway.repeatRequest(method, path, testCase.body, headers...); response.getErrorCode() != testCase.expectedCode {
			t.Errorf("%s: response is %d %s, expected %s", description, response.status, response.body, testCase.expectedCode)
		}
	}
	gateway.repeatRequest(http.MethodGet, "/bucket/key", "").expectBody(t, "original")
	gateway.repeatRequest(http.MethodHead, "/empty", "").expectResult(t, http.StatusOK, "")

	gateway.storeObject(t, "/bucket/key?x-id=PutObject", "other", "X-Amz-Storage-Class: STANDARD", "Host: gateway.localhost")
	const checksum = "NhCmhg=="
	expectOutputText(t, gateway.storeObject(t, "/bucket/key", "", "X-Amz-Copy-Source: bucket/source", "X-Amz-Checksum-Algorithm: CRC32").body, checksum)
	if actual := gateway.repeatRequest(http.MethodHead, "/bucket/key", "", "X-Amz-Checksum-Mode: ENABLED").header.Get("X-Amz-Checksum-Crc32"); actual != checksum {
		t.Errorf("checksum of the copy is %q, expected %s", actual, checksum)
	}
}

func TestGatewayAcceptsItsOwnHostName(t *testing.T) {
	t.Parallel()
	_, gateway := startGatewayWithBucket(t, testcluster.Options{GroupCount: 1}, "--hostname", "bucket.localhost")
	gateway.storeObject(t, "/bucket/key", "hello", "Host: bucket.localhost:7099")
	gateway.repeatRequest(http.MethodGet, "/bucket/key", "", "Host: bucket.bucket.localhost").expectResult(t, http.StatusNotImplemented, "NotImplemented")
}

func TestGatewayContinuesOnlyTheRequestedListing(t *testing.T) {
	t.Parallel()
	cluster, gateway := startGatewayWithBucket(t, testcluster.Options{PausesRotation: true})
	other := startGateway(t, cluster.GetClientProfilePath())
	cluster.PutDocuments(testcluster.Documents{"bucket/a": nil, "bucket/c": nil})
	const path = "/bucket?list-type=2&max-keys=1"
	other.listPage(t, path) // Its snapshot stays open.
	gateway.storeObject(t, "/bucket/b", "")
	_, token := gateway.listPage(t, path)
	for _, query := range []string{"&continuation-token=" + token, "&marker=&continuation-token=" + token, "&continuation-token=&start-after=a"} {
		if keys, _ := other.listPage(t, path+query); !slices.Equal(keys, []string{"b"}) {
			t.Errorf("keys for %s are %q, expected b", query, keys)
		}
	}
	invalidToken := base64.URLEncoding.EncodeToString([]byte("zzz"))
	gateway.repeatRequest(http.MethodGet, path+"&continuation-token="+invalidToken, "").expectResult(t, http.StatusBadRequest, "InvalidArgument")
}
