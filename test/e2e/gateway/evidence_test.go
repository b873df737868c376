package gateway

import (
	"io"
	"net/http"
	"testing"

	"custody/client"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestOnlyAChangeOfMetadataKeepsTheDepositor(t *testing.T) {
	t.Parallel()
	cluster, gateway := harness.StartGatewayWithBucket(t, testcluster.Options{PeerCount: 5, GroupCount: 1, PausesRotation: true})
	depositor := harness.InviteProfile(t, cluster, "depositor")
	cluster.RunCommand("put", "bucket/letter", harness.WriteInputFile(t, "letter", "hello"), "--profile", depositor.Path).ExpectExitCode(0)
	gatewayID := harness.RunReportCommand[struct{ ID protocol.PeerID }](t, cluster, 0, "whoami", "--profile", cluster.GetClientProfilePath()).ID
	for name, expected := range map[string]protocol.PeerID{"bucket/letter": depositor.ID, "bucket/copy": gatewayID} {
		gateway.RepeatRequest(http.MethodPut, "/"+name, "", "X-Amz-Copy-Source: /bucket/letter", "X-Amz-Metadata-Directive: REPLACE", "X-Amz-Meta-From: Ada").ExpectResult(t, http.StatusOK, "")
		reader := testassert.RequireValue(cluster.Client.Get(t.Context(), name, client.GetOptions{}))
		_, deposit, err := reader.VerifyContents(io.Discard)
		if reader.Close(); deposit == nil || deposit.Depositor.ID != expected || len(reader.Metadata) == 0 {
			t.Errorf("%s has the deposit %+v, the metadata %v and error %v, expected one of %s with new metadata", name, deposit, reader.Metadata, err, expected)
		}
	}
}
