package peers

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"custody/client"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testcluster"
)

func TestOperatorIsToldTheShortestEpoch(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1, PausesRotation: true})
	cluster.PutDocuments(testcluster.GenerateDocuments("b", 10, 1_000_000))
	for _, peer := range cluster.GetPeers() {
		harness.RestartWithArguments(cluster, peer, "--max-upload", "400kbit/s")
	}
	cluster.WaitForSurvey("every peer accepts, and the group answers", func(survey *admin.Survey) bool { return survey.Status.ShortestEpochSeconds == 50 })

	harness.ExpectOutputText(t, cluster.RunCommand("settings", "set", "epoch=20s").ExpectExitCode(0).Stderr, "the shortest that they can carry is 50s")
	harness.ExpectOutputText(t, cluster.RunCommand("status", "--json").Stdout, "epoch_too_short")
	if output := cluster.RunCommand("settings", "set", "epoch=50s").ExpectExitCode(0); output.Stderr != "" {
		t.Errorf("a sufficient epoch printed %q, expected no warning", output.Stderr)
	}
	for _, peer := range testcluster.ParseJSONLines[admin.Peer](cluster.RunCommand("peers", "--json").ExpectExitCode(0)) {
		if peer.UplinkBitsPerSecond != 381_984 { // The limit without packet headers.
			t.Errorf("peer %s has uplink_bits_per_second %d, expected 381984", peer.ID, peer.UplinkBitsPerSecond)
		}
	}
}

func TestPopularDocumentStopsNeitherOtherReadsNorADeparture(t *testing.T) {
	t.Parallel()
	const readerCount = 12
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1, PausesRotation: true})
	documents := testcluster.GenerateDocuments("b", 5, 200_000)
	cluster.PutDocuments(documents)
	var holder *testcluster.Peer
	namesByHolder := map[*testcluster.Peer][]string{}
	for _, name := range documents.ListNames() {
		peer := cluster.GetHolder(name)
		namesByHolder[peer] = append(namesByHolder[peer], name)
		if len(namesByHolder[peer]) > 1 {
			holder = peer
		}
	}
	popularName, otherName := namesByHolder[holder][0], namesByHolder[holder][1]
	harness.RestartWithArguments(cluster, holder, "--max-upload", "2Mbit/s")
	readers := make([]*client.Client, readerCount)
	for index := range readers {
		readers[index] = cluster.OpenClient(cluster.GetClientProfilePath(), client.Options{})
	}
	var overloadCount atomic.Int64
	defer cluster.RepeatInBackground(readerCount, 0, func(ctx context.Context, worker int) {
		ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
		defer cancel()
		if _, err := testcluster.ReadDocument(ctx, readers[worker], popularName, client.GetOptions{}); err != nil && strings.Contains(err.Error(), "other reads of this document") {
			overloadCount.Add(1)
		}
	})()
	cluster.WaitUntil("the excess is refused with its cause", func(ctx context.Context) error {
		status, err := cluster.Admin.GetPeerStatus(ctx, holder.ID, protocol.GetPeerStatus{})
		if err == nil && (overloadCount.Load() == 0 || status.Holder.ReadCount == 0) {
			return fmt.Errorf("%d reads were served and %d told the cause, expected both above 0", status.Holder.ReadCount, overloadCount.Load())
		}
		return err
	})
	cluster.ExpectDocuments(testcluster.Documents{otherName: documents[otherName]})
	cluster.RunCommand("leave", "--data-dir", holder.DataDirectory).ExpectExitCode(0)
	cluster.ExpectDocuments(documents)
}
