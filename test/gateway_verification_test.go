package test

import (
	"context"
	"fmt"
	"net/http"
	"testing"

	"custody/test/testassert"
	"custody/test/testcluster"
)

const s3fsUserAgent = "User-Agent: s3fs/1.90"

func TestGatewayRefusesADeleteThatItsPlaceholderCaused(t *testing.T) {
	t.Parallel()
	cluster, gateway := startGatewayWithBucket(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	verifyAndDelete := func(path string, hasTrueETag bool, expectedStatus int, expectedCode string) {
		t.Helper()
		header := gateway.repeatRequest(http.MethodHead, path, "", rcloneUserAgent).expectResult(t, http.StatusOK, "").header
		if etag := header.Get("ETag"); (etag == helloETag) != hasTrueETag {
			t.Errorf("ETag of %s is %s, and the true one is %s; expected equal: %t", path, etag, helloETag, hasTrueETag)
		}
		gateway.repeatRequest(http.MethodDelete, path, "", rcloneUserAgent).expectResult(t, expectedStatus, expectedCode)
	}
	copyObject := func(path string) {
		t.Helper()
		gateway.storeObject(t, path, "", rcloneUserAgent, "X-Amz-Copy-Source: /bucket/source")
	}
	gateway.storeObject(t, "/bucket/source", "hello")
	copyObject("/bucket/early")
	verifyAndDelete("/bucket/early", true, http.StatusNoContent, "")

	holder := cluster.GetHolder("bucket/source")
	holder.Kill()
	verifyAndDelete("/bucket/source", false, http.StatusConflict, "OperationAborted")
	cluster.StartPeer(holder)
	cluster.WaitUntil("the source is readable", func(ctx context.Context) error {
		record, err := cluster.Client.Stat(ctx, "bucket/source")
		if err != nil {
			return err
		}
		return record.CheckDamage()
	})

	// rclone may have cached the source's placeholder, and compares it with the true ETag of the copy.
	copyObject("/bucket/late")
	verifyAndDelete("/bucket/late", true, http.StatusConflict, "OperationAborted")
	cluster.ExpectDocuments(testcluster.Documents{"bucket/source": []byte("hello"), "bucket/late": []byte("hello")})

	gateway.storeObject(t, "/bucket/late", "hello", rcloneUserAgent)
	verifyAndDelete("/bucket/late", true, http.StatusNoContent, "")
}

func TestGatewayLetsS3fsTakeNoStoredFileForAbsent(t *testing.T) {
	t.Parallel()
	_, gateway := startGatewayWithBucket(t, testcluster.Options{GroupCount: 1})
	gateway.storeObject(t, "/bucket/log", "hello")
	for _, suffix := range []string{"/", "_$folder$"} {
		gateway.sendRequest(http.MethodHead, "/bucket/log"+suffix, "", s3fsUserAgent).expectResult(t, http.StatusServiceUnavailable, "")
		gateway.repeatRequest(http.MethodHead, "/bucket/log"+suffix, "").expectResult(t, http.StatusNotFound, "")
		gateway.repeatRequest(http.MethodHead, "/bucket/absent"+suffix, "", s3fsUserAgent).expectResult(t, http.StatusNotFound, "")
	}
	gateway.storeObject(t, "/bucket/empty", "")
	gateway.repeatRequest(http.MethodGet, "/bucket?prefix=empty%2F", "", s3fsUserAgent).expectResult(t, http.StatusOK, "")
	gateway.storeObject(t, "/bucket/log/annex", "hello")
	gateway.sendRequest(http.MethodHead, "/bucket/log/", "", s3fsUserAgent).expectResult(t, http.StatusServiceUnavailable, "")
	gateway.sendRequest(http.MethodGet, "/bucket?prefix=log%2F", "", s3fsUserAgent).expectResult(t, http.StatusServiceUnavailable, "ServiceUnavailable")
}

func TestKnownIssueS3fsRetriesADirectoryWithTheNameOfAFile(t *testing.T) {
	t.Parallel()
	_, gateway := startGatewayWithBucket(t, testcluster.Options{GroupCount: 1})
	gateway.storeObject(t, "/bucket/log", "hello")
	gateway.storeObject(t, "/bucket/log/annex", "hello")
	var violation error
	if status := gateway.sendRequest(http.MethodHead, "/bucket/log/", "", s3fsUserAgent).status; status != http.StatusNotFound {
		violation = fmt.Errorf("a healthy archive answers %d for the directory, expected 404", status)
	}
	testassert.ExpectKnownIssue(t, violation)
}
