package test

import (
	"html"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"custody/client"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestGatewayAndTokensReportWhatWasStored(t *testing.T) {
	t.Parallel()
	cluster, gateway := startGatewayWithBucket(t, testcluster.Options{PausesRotation: true})
	putObject := func(t *testing.T, path, body string, headers ...string) {
		t.Helper()
		gateway.repeatRequest(http.MethodPut, path, body, headers...).expectResult(t, http.StatusOK, "")
	}
	t.Run("upload without a bucket", func(t *testing.T) {
		gateway.sendRequest(http.MethodPut, "/letter.txt", "hello").expectResult(t, http.StatusBadRequest, "MalformedXML")
	})
	t.Run("bucket with short labels", func(t *testing.T) { putObject(t, "/example.co.uk", "") })
	t.Run("negative max-keys", func(t *testing.T) {
		putObject(t, "/bucket/listed", "hello")
		gateway.sendRequest(http.MethodGet, "/bucket?max-keys=-1", "").expectResult(t, http.StatusBadRequest, "InvalidArgument")
		gateway.repeatRequest(http.MethodPut, "/bucket/listed", "other").expectResult(t, http.StatusConflict, "OperationAborted")
		gateway.repeatRequest(http.MethodGet, "/bucket", "").expectResult(t, http.StatusOK, "")
		putObject(t, "/bucket/listed", "other")
	})
	t.Run("ignored headers", func(t *testing.T) {
		putObject(t, "/bucket/headers", "hello")
		for _, header := range []string{"If-Match: ", "X-Amz-Copy-Source: ", "If-Unmodified-Since: Thu, 01 Jan 1998 00:00:00 GMT", "X-Amz-Write-Offset-Bytes: 5"} {
			if status := gateway.sendRequest(http.MethodPut, "/bucket/headers", "", header).status; status != http.StatusBadRequest && status != http.StatusNotImplemented {
				t.Errorf("status with %q is %d, expected 400 or 501", header, status)
			}
		}
		gateway.repeatRequest(http.MethodGet, "/bucket/headers", "").expectBody(t, "hello")
	})
	t.Run("condition before range", func(t *testing.T) {
		putObject(t, "/bucket/range", "hello")
		gateway.repeatRequest(http.MethodGet, "/bucket/range", "", "Range: bytes=9-", `If-Match: "00"`).expectResult(t, http.StatusPreconditionFailed, "PreconditionFailed")
	})
	t.Run("retry with other contents", func(t *testing.T) {
		const invocation = "Amz-Sdk-Invocation-Id: put"
		putObject(t, "/bucket/retry", "hello", invocation)
		restarted := startGateway(t, cluster.GetClientProfilePath())
		restarted.repeatRequest(http.MethodPut, "/bucket/retry", "other", invocation).expectResult(t, http.StatusBadRequest, "InvalidRequest")
	})
	t.Run("retry of a copy", func(t *testing.T) {
		headers := []string{"Amz-Sdk-Invocation-Id: copy", "X-Amz-Copy-Source: /bucket/source", "X-Amz-Copy-Source-If-Match: " + helloETag}
		for _, contents := range []string{"hello", "other"} {
			putObject(t, "/bucket/source", contents)
			putObject(t, "/bucket/copy", "", headers...)
		}
		gateway.repeatRequest(http.MethodGet, "/bucket/copy", "").expectBody(t, "hello")
	})
	t.Run("root element of a new upload", func(t *testing.T) {
		expectOutputText(t, gateway.repeatRequest(http.MethodPost, "/bucket/root?uploads", "").body, "</InitiateMultipartUploadResult>")
	})
	t.Run("repeated completion", func(t *testing.T) {
		const parts = "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + helloETag + "</ETag></Part></CompleteMultipartUpload>"
		path := gateway.createUpload("/bucket/parts")
		putObject(t, path+"&partNumber=1", "hello")
		for range 2 {
			expectOutputText(t, html.UnescapeString(gateway.repeatRequest(http.MethodPost, path, parts).expectResult(t, http.StatusOK, "").body), `-1"`)
		}
		gateway.repeatRequest(http.MethodPost, path, strings.Replace(parts, ">1<", ">2<", 1)).expectResult(t, http.StatusNotFound, "NoSuchUpload")
	})
	t.Run("metadata of a depositor", func(t *testing.T) {
		profilePath := filepath.Join(t.TempDir(), "depositor.toml")
		cluster.RunCommand("invite", "--role", "depositor", "--out", profilePath).ExpectExitCode(0)
		depositor := startGateway(t, profilePath)
		depositor.repeatRequest(http.MethodPut, "/bucket/deposit", "hello").expectResult(t, http.StatusOK, "")
		depositor.repeatRequest(http.MethodPut, "/bucket/deposit", "hello", "X-Amz-Meta-Box: 7").expectResult(t, http.StatusForbidden, "AccessDenied")
	})
	t.Run("keyed put", func(t *testing.T) {
		for _, contents := range []string{"hello", "other contents"} {
			info, err := putText(t.Context(), cluster.Client, "bucket/keyed", contents, client.PutOptions{Token: client.NewKeyedToken("put")})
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
		gateway.repeatRequest(http.MethodGet, "/bucket/deleted", "").expectBody(t, "hello")
	})
}
