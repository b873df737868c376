package clients

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"custody/client"
	"custody/test/e2e/harness"
	"custody/test/testcluster"
)

// The first read precedes any report of the absences, so the group still calls the document decodable.
func TestReadReportsNoLossBeforeTheGroupNoticesAbsentShards(t *testing.T) {
	t.Parallel()
	cluster, documents := testcluster.Start(t, harness.GetParityOptions()), testcluster.Documents{"letters/june": []byte("Dear Ada")}
	harness.StoreProtectedDocuments(t, cluster, documents)
	holder := cluster.GetHolder("letters/june")
	sleepingPeers := slices.DeleteFunc(listParityHolders(t, cluster), func(peer *testcluster.Peer) bool { return peer == holder })
	for _, peer := range sleepingPeers {
		cluster.PausePeer(peer)
	}
	harness.CorruptCurrentCopy(t, cluster, "letters/june", 50)
	if _, err := testcluster.ReadDocument(t.Context(), cluster.Client, "letters/june", client.GetOptions{}); client.GetCode(err) != client.CodeHolderUnreachable {
		t.Errorf("the read failed with %v, expected %s", err, client.CodeHolderUnreachable)
	}
	for _, peer := range sleepingPeers {
		cluster.ResumePeer(peer)
	}
	harness.WaitForExitCode(t, cluster, 0, "verify", "letters")
}

func TestStatusAndAuditCallADocumentLostOnlyOnceItsShardsAreRevoked(t *testing.T) {
	t.Parallel()
	cluster, documents := testcluster.Start(t, harness.GetParityOptions()), testcluster.Documents{"letters/june": []byte("Dear Ada")}
	harness.StoreProtectedDocuments(t, cluster, documents)
	holder := cluster.GetHolder("letters/june")
	sleepingPeers := slices.DeleteFunc(listParityHolders(t, cluster), func(peer *testcluster.Peer) bool { return peer == holder })
	harness.KillEachPeer(sleepingPeers)
	expectCounts := func(expected ...string) {
		for _, command := range []string{"status", "audit"} {
			cluster.WaitUntil(command+" has the counts", func(context.Context) error {
				output := cluster.RunCommand(command, "--json").Stdout
				if slices.ContainsFunc(expected, func(count string) bool { return !strings.Contains(output, count) }) {
					return fmt.Errorf("it prints %s, expected %q", output, expected)
				}
				return nil
			})
		}
	}
	harness.KillAndRevokePeers(cluster, holder)
	expectCounts(`"lost_count":0`, `"stranded_count":1`)
	harness.KillAndRevokePeers(cluster, sleepingPeers...)
	expectCounts(`"lost_count":1`, `"stranded_count":0`)
}
