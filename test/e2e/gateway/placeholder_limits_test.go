package gateway

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestKnownIssueRcloneSkipsALostDocumentWithoutComparingIt(t *testing.T) {
	t.Parallel()
	rclone := harness.FindTool(t, "rclone")
	a := startDamagedArchive(t, holderFaults[2])
	gateway := harness.StartGateway(t, a.GetClientProfilePath())
	for relative := range a.files {
		testassert.RequireNoError(t, os.Chtimes(filepath.Join(a.source, relative), time.Time{}, time.Now().Add(-time.Hour)))
	}
	for _, flags := range [][]string{{"--ignore-existing"}, {"--update", "--use-server-modtime"}} {
		var violation error
		_, err := gateway.TryTool(nil, rclone, append(flags, "copy", a.source, "custody:scans", "--config", gateway.WriteConfig("rclone"))...)
		if err == nil && a.runAsWriter(t, "verify", "scans").ExitCode == 1 {
			violation = fmt.Errorf("copy with %q succeeded, and documents are still lost", flags)
		}
		testassert.ExpectKnownIssue(t, violation)
	}
}

func TestKnownIssueRcloneUpdatesNoLostDocumentWithoutAModificationTime(t *testing.T) {
	t.Parallel()
	rclone := harness.FindTool(t, "rclone")
	gateway, directory := startLostDocument(t)
	gateway.RunTool(nil, rclone, "move", "--update", directory, "custody:bucket", "--config", gateway.WriteConfig("rclone"))
	harness.ExpectFileTree(t, directory, testcluster.Documents{})
	var violation error
	if response := gateway.SendRequest(http.MethodGet, "/bucket/key", ""); response.Body != "hello" {
		response.ExpectResult(t, http.StatusServiceUnavailable, "ServiceUnavailable")
		violation = fmt.Errorf("status after the deletion of the original is %d, expected its contents", response.Status)
	}
	testassert.ExpectKnownIssue(t, violation)
}

func TestKnownIssueUnreachableDocumentHasItsTrueSize(t *testing.T) {
	t.Parallel()
	rclone, aws := harness.FindTool(t, "rclone"), harness.FindTool(t, "aws")
	a := startDamagedArchive(t, holderFaults[0])
	gateway := harness.StartGateway(t, a.GetClientProfilePath())
	environment := []string{"AWS_CONFIG_FILE=" + gateway.WriteConfig("aws"), "AWS_PROFILE=custody", "AWS_MAX_ATTEMPTS=1"}
	for _, command := range [][]string{
		{rclone, "check", "--size-only", a.source, "custody:scans", "--config", gateway.WriteConfig("rclone")},
		{aws, "--endpoint-url", gateway.Endpoint, "s3", "sync", "--delete", "s3://scans", a.source},
	} {
		var violation error
		if _, err := gateway.TryTool(environment, command[0], command[1:]...); err == nil {
			violation = fmt.Errorf("%q succeeded beside %d unreadable documents", command, len(a.lostNames))
		}
		testassert.ExpectKnownIssue(t, violation)
	}
}
