package gateway

import (
	"fmt"
	"maps"
	"net/http"
	"strings"
	"testing"

	"custody/client"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestS3ToolsKeepAllMetadataOfADocument(t *testing.T) {
	t.Parallel()
	rclone, python := harness.FindTool(t, "rclone"), harness.FindTool(t, "python3")
	cluster, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	expected := map[string]string{"a-title": "Köln", "größe": "A4", "автор": "Чехов", "a-note": "line 1\nline 2", "a-margin": " a ", "custody-other": "a=b"}
	for index := range 120 {
		expected[fmt.Sprint("k", index)] = strings.Repeat("v", 27)
	}
	testassert.RequireValue(harness.PutText(t.Context(), cluster.Client, "bucket/key", "hello", client.PutOptions{Metadata: maps.Clone(expected)}))
	gateway.RunTool([]string{"RCLONE_CONFIG=" + gateway.WriteConfig("rclone")}, rclone, "touch", "--timestamp", "2001-02-03T04:05:06", "custody:bucket/key")
	const program = `
import boto3, email.header
s3 = boto3.client("s3")
metadata = s3.get_object(Bucket="bucket", Key="key")["Metadata"]
s3.put_object(Bucket="bucket", Key="stored", Body=b"hello", Metadata=metadata)
s3.copy_object(Bucket="bucket", Key="copied", CopySource="bucket/key")
print(ascii(str(email.header.make_header(email.header.decode_header(metadata["a-title"])))))`
	harness.ExpectOutputText(t, gateway.RunTool(nil, "sh", "-c", `. "$0" && exec "$@"`, gateway.WriteConfig("env"), python, "-c", program), `'K\xf6ln'`)
	for _, name := range []string{"bucket/key", "bucket/stored", "bucket/copied"} {
		actual := cluster.StatDocument(name).Metadata
		if expected["mtime"] = actual["mtime"]; !maps.Equal(actual, expected) {
			t.Errorf("%s has the metadata %q, expected %q", name, actual, expected)
		}
	}
	if actual := gateway.RepeatRequest(http.MethodHead, "/bucket/key", "").Header.Get("X-Amz-Meta-A-Title"); actual != "Köln" {
		t.Errorf("another client gets the title %q, expected its bytes", actual)
	}
	for _, header := range []string{"X-Amz-Meta-A: ", "X-Amz-Meta-Custody-Other: a=", "Cache-Control: "} {
		gateway.RepeatRequest(http.MethodPut, "/bucket/key", "", header+strings.Repeat("v", 4096)).ExpectResult(t, http.StatusBadRequest, "MetadataTooLarge")
	}
}

func TestCreationOfAnExistingBucketNeedsNoS3Name(t *testing.T) {
	t.Parallel()
	cluster, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	gateway.RepeatRequest(http.MethodPut, "/field_notes", "").ExpectResult(t, http.StatusBadRequest, "InvalidBucketName")
	cluster.PutDocuments(testcluster.Documents{"field_notes/a": nil})
	gateway.RepeatRequest(http.MethodPut, "/field_notes", "").ExpectResult(t, http.StatusOK, "")
}
