package gateway

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"custody/test/e2e/harness"
	"custody/test/testcluster"
)

func TestGatewayRefusesPartlyUnderstoodWrites(t *testing.T) {
	t.Parallel()
	_, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{PausesRotation: true})
	gateway.StoreObject(t, "/bucket/key", "original")
	gateway.StoreObject(t, "/bucket/source", "hello")
	gateway.StoreObject(t, "/empty", "")
	uploadPath := gateway.CreateUpload("/bucket/key")
	for number := range 2 {
		gateway.StoreObject(t, fmt.Sprint(uploadPath, "&partNumber=", number+1), "hello")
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
		if response := gateway.RepeatRequest(method, path, testCase.body, headers...); response.GetErrorCode() != testCase.expectedCode {
			t.Errorf("%s: response is %d %s, expected %s", description, response.Status, response.Body, testCase.expectedCode)
		}
	}
	gateway.RepeatRequest(http.MethodGet, "/bucket/key", "").ExpectBody(t, "original")
	gateway.RepeatRequest(http.MethodHead, "/empty", "").ExpectResult(t, http.StatusOK, "")

	gateway.StoreObject(t, "/bucket/key?x-id=PutObject", "other", "X-Amz-Storage-Class: STANDARD", "Host: gateway.localhost")
	const checksum = "NhCmhg=="
	harness.ExpectOutputText(t, gateway.StoreObject(t, "/bucket/key", "", "X-Amz-Copy-Source: bucket/source", "X-Amz-Checksum-Algorithm: CRC32").Body, checksum)
	if actual := gateway.RepeatRequest(http.MethodHead, "/bucket/key", "", "X-Amz-Checksum-Mode: ENABLED").Header.Get("X-Amz-Checksum-Crc32"); actual != checksum {
		t.Errorf("checksum of the copy is %q, expected %s", actual, checksum)
	}
}

func TestGatewayAcceptsItsOwnHostName(t *testing.T) {
	t.Parallel()
	_, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{GroupCount: 1}, "--hostname", "bucket.localhost")
	gateway.StoreObject(t, "/bucket/key", "hello", "Host: bucket.localhost:7099")
	gateway.RepeatRequest(http.MethodGet, "/bucket/key", "", "Host: bucket.bucket.localhost").ExpectResult(t, http.StatusNotImplemented, "NotImplemented")
}

func TestGatewayContinuesOnlyTheRequestedListing(t *testing.T) {
	t.Parallel()
	cluster, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{PausesRotation: true})
	other := harness.StartGateway(t, cluster.GetClientProfilePath())
	cluster.PutDocuments(testcluster.Documents{"bucket/a": nil, "bucket/c": nil})
	const path = "/bucket?list-type=2&max-keys=1"
	other.ListPage(t, path) // Its snapshot stays open.
	gateway.StoreObject(t, "/bucket/b", "")
	_, token := gateway.ListPage(t, path)
	for _, query := range []string{"&continuation-token=" + token, "&marker=&continuation-token=" + token, "&continuation-token=&start-after=a"} {
		if keys, _ := other.ListPage(t, path+query); !slices.Equal(keys, []string{"b"}) {
			t.Errorf("keys for %s are %q, expected b", query, keys)
		}
	}
	invalidToken := base64.URLEncoding.EncodeToString([]byte("zzz"))
	gateway.RepeatRequest(http.MethodGet, path+"&continuation-token="+invalidToken, "").ExpectResult(t, http.StatusBadRequest, "InvalidArgument")
}
