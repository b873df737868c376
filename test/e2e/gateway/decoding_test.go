package gateway

import (
	"net/http"
	"strings"
	"testing"

	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestGatewayServesDecodableDocumentsLikeAnyOther(t *testing.T) {
	t.Parallel()
	for _, fault := range holderFaults {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			aws, source, download := harness.FindTool(t, "aws"), t.TempDir(), t.TempDir()
			cluster, gateway := harness.StartGatewayWithBucket(t, harness.GetParityOptions())
			environment := []string{"AWS_CONFIG_FILE=" + gateway.WriteConfig("aws"), "AWS_PROFILE=custody", "AWS_MAX_ATTEMPTS=1"}
			runAWS := func(arguments ...string) string {
				return gateway.RunTool(environment, aws, append([]string{"--endpoint-url", gateway.Endpoint, "s3"}, arguments...)...)
			}
			// The aws CLI uploads the large file in parts, and downloads it in concurrent ranges.
			files := testcluster.Documents{"empty": {}, "small": []byte("Dear Ada"), "multipart": harness.GenerateSeededBytes(1, 9<<20)}
			harness.WriteFileTree(t, source, files)
			runAWS("sync", source, "s3://bucket")
			for name := range files {
				testassert.RequireNoError(t, cluster.Client.AwaitProtection(t.Context(), cluster.StatDocument("bucket/"+name).Info))
			}
			cluster.WaitForDispersal()
			listing := gateway.SendRequest(http.MethodGet, "/bucket?list-type=2", "").ExpectResult(t, http.StatusOK, "").Body
			etag := gateway.SendRequest(http.MethodHead, "/bucket/multipart", "").ExpectResult(t, http.StatusOK, "").Header.Get("ETag")

			for _, holder := range harness.ListHolders(cluster, "bucket/empty", "bucket/small", "bucket/multipart") {
				fault.inject(cluster, holder)
			}
			gateway.SendRequest(http.MethodGet, "/bucket?list-type=2", "").ExpectBody(t, listing)
			if actual := gateway.SendRequest(http.MethodHead, "/bucket/multipart", "").Header.Get("ETag"); actual != etag || !strings.Contains(etag, "-") {
				t.Errorf("the ETag is %s, expected that of the multipart upload, %s", actual, etag)
			}
			gateway.SendRequest(http.MethodGet, "/bucket/multipart", "", "If-None-Match: "+etag).ExpectResult(t, http.StatusNotModified, "")
			if response := gateway.SendRequest(http.MethodGet, "/bucket/small", "", "Range: bytes=5-"); response.Status != http.StatusPartialContent || response.Body != "Ada" {
				t.Errorf("a range returned status %d and %q, expected 206 and \"Ada\"", response.Status, response.Body)
			}
			if output := runAWS("sync", source, "s3://bucket"); output != "" {
				t.Errorf("a second upload printed %q, expected nothing to do", output)
			}
			runAWS("cp", "s3://bucket/small", "s3://bucket/copy")
			runAWS("sync", "s3://bucket", download)
			files["copy"] = files["small"]
			harness.ExpectFileTree(t, download, files)
		})
	}
}
