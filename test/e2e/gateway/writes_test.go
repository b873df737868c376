package gateway

import (
	"html"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"custody/client"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestGatewayAndTokensReportWhatWasStored(t *testing.T) {
	t.Parallel()
	cluster, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{Parity: true, PausesRotation: true})
	putObject := func(t *testing.T, path, body string, headers ...string) {
		t.Helper()
		gateway.RepeatRequest(http.MethodPut, path, body, headers...).ExpectResult(t, http.StatusOK, "")
	}
	t.Run("upload without a bucket", func(t *testing.T) {
		gateway.SendRequest(http.MethodPut, "/letter.txt", "hello").ExpectResult(t, http.StatusBadRequest, "MalformedXML")
	})
	t.Run("bucket with short labels", func(t *testing.T) { putObject(t, "/example.co.uk", "") })
	t.Run("negative max-keys", func(t *testing.T) {
		putObject(t, "/bucket/listed", "hello")
		gateway.SendRequest(http.MethodGet, "/bucket?max-keys=-1", "").ExpectResult(t, http.StatusBadRequest, "InvalidArgument")
		gateway.RepeatRequest(http.MethodPut, "/bucket/listed", "other").ExpectResult(t, http.StatusConflict, "OperationAborted")
		gateway.RepeatRequest(http.MethodGet, "/bucket", "").ExpectResult(t, http.StatusOK, "")
		putObject(t, "/bucket/listed", "other")
	})
	t.Run("ignored headers", func(t *testing.T) {
		putObject(t, "/bucket/headers", "hello")
		for _, header := range []string{"If-Match: ", "X-Amz-Copy-Source: ", "If-Unmodified-Since: Thu, 01 Jan 1998 00:00:00 GMT", "X-Amz-Write-Offset-Bytes: 5"} {
			if status := gateway.SendRequest(http.MethodPut, "/bucket/headers", "", header).Status; status != http.StatusBadRequest && status != http.StatusNotImplemented {
				t.Errorf("status with %q is %d, expected 400 or 501", header, status)
			}
		}
		gateway.RepeatRequest(http.MethodGet, "/bucket/headers", "").ExpectBody(t, "hello")
	})
	t.Run("condition before range", func(t *testing.T) {
		putObject(t, "/bucket/range", "hello")
		gateway.RepeatRequest(http.MethodGet, "/bucket/range", "", "Range: bytes=9-", `If-Match: "00"`).ExpectResult(t, http.StatusPreconditionFailed, "PreconditionFailed")
	})
	t.Run("retry with other contents", func(t *testing.T) {
		const invocation = "Amz-Sdk-Invocation-Id: put"
		putObject(t, "/bucket/retry", "hello", invocation)
		restarted := harness.StartGateway(t, cluster.GetClientProfilePath())
		restarted.RepeatRequest(http.MethodPut, "/bucket/retry", "other", invocation).ExpectResult(t, http.StatusBadRequest, "InvalidRequest")
	})
	t.Run("retry of a copy", func(t *testing.T) {
		headers := []string{"Amz-Sdk-Invocation-Id: copy", "X-Amz-Copy-Source: /bucket/source", "X-Amz-Copy-Source-If-Match: " + helloETag}
		for _, contents := range []string{"hello", "other"} {
			putObject(t, "/bucket/source", contents)
			putObject(t, "/bucket/copy", "", headers...)
		}
		gateway.RepeatRequest(http.MethodGet, "/bucket/copy", "").ExpectBody(t, "hello")
	})
	t.Run("root element of a new upload", func(t *testing.T) {
		harness.ExpectOutputText(t, gateway.RepeatRequest(http.MethodPost, "/bucket/root?uploads", "").Body, "</InitiateMultipartUploadResult>")
	})
	t.Run("repeated completion", func(t *testing.T) {
		const parts = "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + helloETag + "</ETag></Part></CompleteMultipartUpload>"
		path := gateway.CreateUpload("/bucket/parts")
		putObject(t, path+"&partNumber=1", "hello")
		for range 2 {
			harness.ExpectOutputText(t, html.UnescapeString(gateway.RepeatRequest(http.MethodPost, path, parts).ExpectResult(t, http.StatusOK, "").Body), `-1"`)
		}
		gateway.RepeatRequest(http.MethodPost, path, strings.Replace(parts, ">1<", ">2<", 1)).ExpectResult(t, http.StatusNotFound, "NoSuchUpload")
	})
	t.Run("metadata of a depositor", func(t *testing.T) {
		profilePath := filepath.Join(t.TempDir(), "depositor.toml")
		cluster.RunCommand("invite", "--role", "depositor", "--out", profilePath).ExpectExitCode(0)
		depositor := harness.StartGateway(t, profilePath)
		depositor.RepeatRequest(http.MethodPut, "/bucket/deposit", "hello").ExpectResult(t, http.StatusOK, "")
		depositor.RepeatRequest(http.MethodPut, "/bucket/deposit", "hello", "X-Amz-Meta-Box: 7").ExpectResult(t, http.StatusForbidden, "AccessDenied")
	})
	t.Run("keyed put", func(t *testing.T) {
		for _, contents := range []string{"hello", "other contents"} {
			info, err := harness.PutText(t.Context(), cluster.Client, "bucket/keyed", contents, client.PutOptions{Token: client.NewKeyedToken("put")})
			if err != nil || info.Size != 5 {
				t.Errorf("size is %d with error %v, expected 5", info.Size, err)
			}
		}
	})
	t.Run("keyed delete after a failure", func(t *testing.T) {
		deleteObject := func() error {
			return cluster.Client.Delete(t.Context(), "bucket/deleted", client.DeleteOptions{Token: client.NewKeyedToken("delete")})
		}
		testassert.RequireErrorIs(t, deleteObject(), client.ErrNotFound)
		for range 2 {
			putObject(t, "/bucket/deleted", "hello")
			testassert.RequireNoError(t, deleteObject())
		}
		gateway.RepeatRequest(http.MethodGet, "/bucket/deleted", "").ExpectBody(t, "hello")
	})
}
