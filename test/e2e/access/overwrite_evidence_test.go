package access

import (
	"crypto/md5"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"custody/client"
	"custody/test/e2e/harness"
	"custody/test/testassert"
)

func TestOverwriteWithEqualContentsKeepsTheEvidence(t *testing.T) {
	t.Parallel()
	const name, contents = "box/letter", "contents"
	cluster := startCollectionCluster(t)
	depositor, gateway := harness.InviteProfile(t, cluster, "depositor"), harness.StartGateway(t, harness.InviteProfile(t, cluster, "writer").Path)
	inputPath := filepath.Join(t.TempDir(), "letter")
	testassert.RequireNoError(t, os.WriteFile(inputPath, []byte(contents), 0o600))
	cluster.RunCommand("put", name, inputPath, "--profile", depositor.Path).ExpectExitCode(0)
	readEvidence := func() evidenceReport { return harness.RunReportCommand[evidenceReport](t, cluster, 0, "stat", name) }
	deposited := readEvidence()

	for writer, overwriteDocument := range map[string]func(){
		"put": func() { cluster.RunCommand("put", name, inputPath, "--meta", "writer=put").ExpectExitCode(0) },
		"import": func() {
			table := harness.WriteInputFile(t, "metadata.csv", "path,writer\nletter,import\n")
			cluster.RunCommand("import", filepath.Dir(inputPath), "box", "--metadata", table, "--overwrite").ExpectExitCode(0)
		},
		"PutObject": func() { gateway.StoreObject(t, "/"+name, contents, "X-Amz-Meta-Writer: PutObject") },
		"UploadPartCopy": func() {
			uploadPath := gateway.CreateUpload("/"+name, "X-Amz-Meta-Writer: UploadPartCopy")
			gateway.StoreObject(t, uploadPath+"&partNumber=1", "", "X-Amz-Copy-Source: /"+name)
			parts := fmt.Sprintf("<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%x</ETag></Part></CompleteMultipartUpload>", md5.Sum([]byte(contents)))
			gateway.SendRequest(http.MethodPost, uploadPath, parts).ExpectResult(t, http.StatusOK, "")
		},
		"chunks": func() {
			options := client.PutOptions{KeepsEvidence: true, ExpectedSize: client.MaxUnchunkedSize + 1, Metadata: map[string]string{"writer": "chunks"}}
			for range 2 { // The second replaces a manifest.
				testassert.RequireValue(cluster.Client.Put(t.Context(), name, strings.NewReader(contents), options))
			}
		},
	} {
		overwriteDocument()
		if actual, metadata := readEvidence(), cluster.StatDocument(name).Metadata; actual != deposited || metadata["writer"] != writer {
			t.Errorf("after %s the evidence is %+v beside the metadata %v, expected %+v", writer, actual, metadata, deposited)
		}
	}

	expectNewDeposit := func(cause string, previous evidenceReport) {
		t.Helper()
		if actual := readEvidence(); actual.Evidence != "valid" || actual.Depositor == previous.Depositor {
			t.Errorf("after %s the evidence is %+v, expected a valid one of another depositor than %s", cause, actual, previous.Depositor)
		}
	}
	harness.KillAndRevokePeers(cluster, cluster.GetHolder(name))
	cluster.RunCommand("put", name, inputPath).ExpectExitCode(0)
	expectNewDeposit("a repair", deposited)
	repaired := readEvidence()
	gateway.StoreObject(t, "/"+name, "CONTENTS")
	expectNewDeposit("a change of the contents", repaired)
}
