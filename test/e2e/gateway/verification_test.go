package gateway

import (
	"context"
	"crypto/md5"
	"encoding/xml"
	"fmt"
	"hash/crc32"
	"net/http"
	"slices"
	"strings"
	"testing"

	"custody/client"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

const s3fsUserAgent = "User-Agent: s3fs/1.90"

func TestGatewayRefusesADeleteThatItsPlaceholderCaused(t *testing.T) {
	t.Parallel()
	cluster, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	verifyAndDelete := func(path string, hasTrueETag bool, expectedStatus int, expectedCode string) {
		t.Helper()
		header := gateway.RepeatRequest(http.MethodHead, path, "", rcloneUserAgent).ExpectResult(t, http.StatusOK, "").Header
		if etag := header.Get("ETag"); (etag == helloETag) != hasTrueETag {
			t.Errorf("ETag of %s is %s, and the true one is %s; expected equal: %t", path, etag, helloETag, hasTrueETag)
		}
		gateway.RepeatRequest(http.MethodDelete, path, "", rcloneUserAgent).ExpectResult(t, expectedStatus, expectedCode)
	}
	copyObject := func(path string) {
		t.Helper()
		gateway.StoreObject(t, path, "", rcloneUserAgent, "X-Amz-Copy-Source: /bucket/source")
	}
	gateway.StoreObject(t, "/bucket/source", "hello")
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

	gateway.StoreObject(t, "/bucket/late", "hello", rcloneUserAgent)
	verifyAndDelete("/bucket/late", true, http.StatusNoContent, "")
}

func TestGatewayLetsS3fsTakeNoStoredFileForAbsent(t *testing.T) {
	t.Parallel()
	_, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{Parity: true, GroupCount: 1})
	gateway.StoreObject(t, "/bucket/log", "hello")
	for _, suffix := range []string{"/", "_$folder$"} {
		gateway.RepeatRequest(http.MethodHead, "/bucket/log"+suffix, "", s3fsUserAgent).ExpectResult(t, http.StatusConflict, "")
		gateway.RepeatRequest(http.MethodHead, "/bucket/log"+suffix, "").ExpectResult(t, http.StatusNotFound, "")
		gateway.RepeatRequest(http.MethodHead, "/bucket/absent"+suffix, "", s3fsUserAgent).ExpectResult(t, http.StatusNotFound, "")
	}
	gateway.StoreObject(t, "/bucket/empty", "")
	gateway.RepeatRequest(http.MethodGet, "/bucket?prefix=empty%2F", "", s3fsUserAgent).ExpectResult(t, http.StatusOK, "")
	gateway.StoreObject(t, "/bucket/log/annex", "hello")
	gateway.RepeatRequest(http.MethodHead, "/bucket/log/", "", s3fsUserAgent).ExpectResult(t, http.StatusConflict, "")
	gateway.RepeatRequest(http.MethodGet, "/bucket?prefix=log%2F", "", s3fsUserAgent).ExpectResult(t, http.StatusConflict, "OperationAborted")
}

// After a 404 for this key, s3fs would take a failed listing for the absence of the directory.
func TestGatewayLetsS3fsTakeNoDirectoryForAbsent(t *testing.T) {
	t.Parallel()
	_, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{Parity: true, GroupCount: 1})
	gateway.StoreObject(t, "/bucket/scans/inner/key", "hello")
	gateway.RepeatRequest(http.MethodHead, "/bucket/scans_$folder$", "", s3fsUserAgent).ExpectResult(t, http.StatusConflict, "")
	gateway.RepeatRequest(http.MethodHead, "/bucket/scans_$folder$", "").ExpectResult(t, http.StatusNotFound, "")
	gateway.RepeatRequest(http.MethodHead, "/bucket/scan_$folder$", "", s3fsUserAgent).ExpectResult(t, http.StatusNotFound, "")
	gateway.ListPage(t, "/bucket?delimiter=%2F&max-keys=2&prefix=scans%2F", s3fsUserAgent)
}

// startGatewayWithSlowSubtree returns a gateway whose timeout is shorter than the download of the records below "bucket/scans/".
func startGatewayWithSlowSubtree(t *testing.T) *harness.S3Gateway {
	t.Helper()
	cluster, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{GroupCount: 1, PausesRotation: true, UsesProxy: true}, "--timeout", "10s")
	cluster.PutDocuments(testcluster.GenerateDocuments("bucket/scans/"+strings.Repeat("a", 900), 250, 1))
	gateway.ListPage(t, "/bucket?delimiter=%2F")
	for _, peer := range cluster.GetWitnesses(0) {
		cluster.LimitUplink(peer, 12_000)
	}
	return gateway
}

func TestS3fsLookupOfADirectoryDownloadsNoSubtree(t *testing.T) {
	t.Parallel()
	startGatewayWithSlowSubtree(t).SendRequest(http.MethodHead, "/bucket/scans_$folder$", "", s3fsUserAgent).ExpectResult(t, http.StatusConflict, "")
}

// s3fs checks its bucket with this request, and uses only the status.
func TestKnownIssueS3fsMountGathersTheWholeBucket(t *testing.T) {
	t.Parallel()
	var violation error
	if status := startGatewayWithSlowSubtree(t).SendRequest(http.MethodGet, "/bucket/", "", s3fsUserAgent).Status; status != http.StatusOK {
		violation = fmt.Errorf("the check of the bucket gets %d, expected 200", status)
	}
	testassert.ExpectKnownIssue(t, violation)
}

func TestKnownIssueS3fsCannotOpenADirectoryWithTheNameOfAFile(t *testing.T) {
	t.Parallel()
	_, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{Parity: true, GroupCount: 1})
	gateway.StoreObject(t, "/bucket/log", "hello")
	gateway.StoreObject(t, "/bucket/log/annex", "hello")
	var violation error
	if status := gateway.RepeatRequest(http.MethodHead, "/bucket/log/", "", s3fsUserAgent).Status; status != http.StatusNotFound {
		violation = fmt.Errorf("a healthy archive answers %d for the directory, expected 404", status)
	}
	testassert.ExpectKnownIssue(t, violation)
}

// s3fs checks that the destination of a rename is no directory with entries.
func TestGatewayLetsS3fsRenameOntoAFile(t *testing.T) {
	t.Parallel()
	_, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{Parity: true, GroupCount: 1})
	gateway.StoreObject(t, "/bucket/log", "hello")
	gateway.RepeatRequest(http.MethodGet, "/bucket?delimiter=%2F&max-keys=2&prefix=log%2F", "", s3fsUserAgent).ExpectResult(t, http.StatusOK, "")
}

func TestGatewayLetsS3fsZeroNoDocument(t *testing.T) {
	t.Parallel()
	_, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{Parity: true, GroupCount: 1, PausesRotation: true})
	const zeros = "\x00\x00\x00\x00\x00"
	gateway.StoreObject(t, "/bucket/log", "hello")
	for _, contents := range []string{zeros[:2], zeros, zeros + zeros, zeros + "line"} {
		gateway.RepeatRequest(http.MethodPut, "/bucket/log", contents, s3fsUserAgent).ExpectResult(t, http.StatusConflict, "OperationAborted")
	}
	gateway.RepeatRequest(http.MethodGet, "/bucket/log", "").ExpectBody(t, "hello")
	for _, contents := range []string{"hello" + zeros, "\x00\x00llo", "", zeros, zeros + "line"} {
		gateway.StoreObject(t, "/bucket/log", contents, s3fsUserAgent)
	}
	gateway.StoreObject(t, "/bucket/new", zeros, s3fsUserAgent)
	gateway.StoreObject(t, "/bucket/log", zeros)

	// s3fs renames a large file by a copy in parts.
	gateway.StoreObject(t, "/bucket/log", "hello")
	uploadPath := gateway.CreateUpload("/bucket/log")
	gateway.StoreObject(t, uploadPath+"&partNumber=1", "", s3fsUserAgent, "X-Amz-Copy-Source: bucket/new")
	completion := strings.Replace(helloCompletion, strings.Trim(helloETag, `"`), fmt.Sprintf("%x", md5.Sum([]byte(zeros))), 1)
	gateway.RepeatRequest(http.MethodPost, uploadPath, completion, s3fsUserAgent).ExpectResult(t, http.StatusOK, "")
}

func TestGatewayPagesPastAKeyInTheFormOfAMarker(t *testing.T) {
	t.Parallel()
	_, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{Parity: true, GroupCount: 1})
	similarKey := "a-custody-page-" + strings.Repeat("A", 26)
	keys := []string{similarKey, fmt.Sprintf("%s-%08x", similarKey, crc32.ChecksumIEEE([]byte(similarKey))), "b"}
	for _, key := range keys {
		gateway.StoreObject(t, "/bucket/"+key, "hello")
	}
	expectPage := func(query, expectedKey string) (nextMarker string) {
		t.Helper()
		var page struct {
			NextMarker string
			Keys       []string `xml:"Contents>Key"`
		}
		testassert.RequireNoError(t, xml.Unmarshal([]byte(gateway.RepeatRequest(http.MethodGet, "/bucket?max-keys=1&"+query, "").Body), &page))
		if !slices.Equal(page.Keys, []string{expectedKey}) {
			t.Fatalf("page for %s has %q, expected %s", query, page.Keys, expectedKey)
		}
		return page.NextMarker
	}
	expectPage("marker="+expectPage("marker="+keys[0], keys[1]), keys[2])
	expectPage("list-type=2&start-after="+keys[1], keys[2])
}

func TestGatewayListsAPrefixWithAControlCharacter(t *testing.T) {
	t.Parallel()
	cluster, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{Parity: true, GroupCount: 1})
	testassert.RequireValue(harness.PutText(t.Context(), cluster.Client, "bucket/a\x01b", "hello", client.PutOptions{}))
	for _, listType := range []string{"", "&list-type=2"} {
		body := gateway.RepeatRequest(http.MethodGet, "/bucket?encoding-type=url&prefix=a%01"+listType, "").ExpectResult(t, http.StatusOK, "").Body
		if !strings.Contains(body, "<Key>a%01b</Key>") || !strings.Contains(body, "<Prefix>a%01</Prefix>") {
			t.Errorf("the listing is %s, expected the encoded key and prefix", body)
		}
	}
}

func TestGatewayListsNoLockOfResticWhoseHolderReachesNoWitness(t *testing.T) {
	t.Parallel()
	cluster, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{GroupCount: 1, PausesRotation: true, UsesProxy: true})
	const listingPath = "/bucket?list-type=2&prefix=locks%2F"
	lockName := "bucket/locks/" + strings.Repeat("0a", 32)
	gateway.StoreObject(t, "/"+lockName, "hello")
	gateway = harness.StartGateway(t, cluster.GetClientProfilePath(), "--timeout", "5s")
	cluster.Partition(cluster.GetHolder(lockName))
	gateway.SendRequest(http.MethodGet, listingPath, "").ExpectResult(t, http.StatusServiceUnavailable, "ServiceUnavailable")
	cluster.Heal()
	gateway.ListPage(t, listingPath)
}

func TestKnownIssueStatReportsNoDamageOfAHolderThatReachesNoWitness(t *testing.T) {
	t.Parallel()
	cluster := harness.StartSmallCluster(t, true)
	cluster.PutDocuments(testcluster.Documents{"b/key": []byte("hello")})
	cluster.Partition(cluster.GetHolder("b/key"))
	cluster.RunCommand("get", "b/key", "-", "--timeout", "3s").ExpectExitCode(4)
	var violation error
	if record := testassert.RequireValue(cluster.Client.Stat(t.Context(), "b/key")); record.CheckDamage() == nil {
		violation = fmt.Errorf("%s has no damage, although its read is refused", record.Name)
	}
	testassert.ExpectKnownIssue(t, violation)
}

func TestGatewayListsNoUnreadableLockOfRestic(t *testing.T) {
	t.Parallel()
	cluster, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	const listingPath = "/bucket?list-type=2&delimiter=%2F&prefix=repository%2Flocks%2F"
	lockName := "bucket/repository/locks/" + strings.Repeat("0a", 32)
	gateway.StoreObject(t, "/"+lockName, "hello")
	gateway.RepeatRequest(http.MethodGet, listingPath, "").ExpectResult(t, http.StatusOK, "")
	cluster.GetHolder(lockName).Kill()
	gateway.RepeatRequest(http.MethodGet, "/bucket", "").ExpectResult(t, http.StatusOK, "")
	gateway.SendRequest(http.MethodGet, listingPath, "").ExpectResult(t, http.StatusServiceUnavailable, "ServiceUnavailable")
	gateway.RepeatRequest(http.MethodDelete, "/"+lockName, "").ExpectResult(t, http.StatusNoContent, "")
	gateway.RepeatRequest(http.MethodGet, listingPath, "").ExpectResult(t, http.StatusOK, "")
}

func TestGatewayQueuesTheRangesThatASlowHolderRefuses(t *testing.T) {
	t.Parallel()
	cluster, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{Parity: true, GroupCount: 1, PausesRotation: true})
	const rangeCount, rangeSize = 6, 256 << 10
	gateway.StoreObject(t, "/bucket/key", strings.Repeat("a", rangeCount*rangeSize))
	harness.RestartWithArguments(cluster, cluster.GetHolder("bucket/key"), "--max-upload", "2Mbit/s")
	gateway.RepeatRequest(http.MethodGet, "/bucket/key", "", "Range: bytes=0-0").ExpectResult(t, http.StatusPartialContent, "")
	responses := make(chan harness.S3Response, rangeCount)
	for index := range rangeCount {
		go func() {
			responses <- gateway.SendRequest(http.MethodGet, "/bucket/key", "", fmt.Sprintf("Range: bytes=%d-%d", index*rangeSize, (index+1)*rangeSize-1))
		}()
	}
	for range rangeCount {
		(<-responses).ExpectResult(t, http.StatusPartialContent, "")
	}
}
