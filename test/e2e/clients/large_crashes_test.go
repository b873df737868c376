package clients

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"custody/client"
	"custody/test/breakpoint"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// The client and the peer at one step both crash. Either version may remain, but only whole, and with no other chunk.
func TestCrashAtEachStepOfALargeWriteLeavesOneWholeVersion(t *testing.T) {
	t.Parallel()
	storeSteps := []breakpoint.Step{breakpoint.LeaderProposesStore, breakpoint.ReceiverWritesKeys, breakpoint.LeaderProposesCommit, breakpoint.LeaderReportsOutcome}
	for phase, steps := range map[string][]breakpoint.Step{
		"chunk": storeSteps, "manifest": storeSteps, "delete": {breakpoint.LeaderProposesDelete, breakpoint.LeaderReportsOutcome, breakpoint.HolderWipes},
	} {
		t.Run(phase, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true, UsesBreakpoints: true})
			old, replacement := harness.GenerateSeededBytes(1, 1000), harness.GenerateSeededBytes(2, chunkSize+1)
			for _, step := range steps {
				testassert.RequireValue(putChunked(t.Context(), cluster.Client, bytes.NewReader(old), client.PutOptions{}))
				crashAtStep(t, cluster, phase, step, replacement)
				var contents []byte
				var err error
				cluster.WaitUntil("the read is answered", func(ctx context.Context) error {
					contents, err = testcluster.ReadDocument(ctx, cluster.Client, videoName, client.GetOptions{})
					if errors.Is(err, client.ErrRefused) && !client.IsLoss(client.GetCode(err)) {
						return err
					}
					return nil
				})
				isWritten := bytes.Equal(contents, replacement) || phase == "delete" && client.GetCode(err) == client.CodeNotFound
				if !isWritten && !bytes.Equal(contents, old) {
					t.Fatalf("after a crash at %q the read has %d bytes and error %v, expected one of the versions", step, len(contents), err)
				}
			}
			var objectCount int
			cluster.WaitUntil("one version has all chunks", func(ctx context.Context) (err error) {
				objectCount, err = countVersionObjects(ctx, cluster)
				return err
			})
			cluster.WaitForSingleCopies(objectCount)
		})
	}
}

func crashAtStep(t *testing.T, cluster *testcluster.Cluster, phase string, step breakpoint.Step, contents []byte) {
	archive, ended := cluster.OpenClient(cluster.GetClientProfilePath(), client.Options{}), make(chan struct{})
	options := client.PutOptions{UploadTimeout: 20 * time.Second}
	if phase == "manifest" {
		options.Finalize = func(*client.Attributes) error { return cluster.Breakpoints.Arm(step) }
	} else {
		testassert.RequireNoError(t, cluster.Breakpoints.Arm(step))
	}
	go func() { // The crash decides the results.
		defer close(ended)
		if phase == "delete" {
			_ = archive.Delete(t.Context(), videoName, client.DeleteOptions{})
		} else {
			_, _ = putChunked(t.Context(), archive, bytes.NewReader(contents), options)
		}
	}()
	var processID int
	cluster.WaitUntil("a peer has reached "+string(step), func(context.Context) (err error) {
		processID, err = cluster.Breakpoints.GetStoppedProcessID()
		return err
	})
	_ = archive.Close()
	<-ended
	peers := cluster.GetPeers()
	stopped := peers[slices.IndexFunc(peers, func(peer *testcluster.Peer) bool { return peer.GetProcessID() == processID })]
	stopped.Kill()
	testassert.RequireNoError(t, cluster.Breakpoints.Release())
	cluster.StartPeer(stopped)
}

// countVersionObjects fails unless no transfer is pending, and the witnesses record only the intact chunks of the current manifest.
func countVersionObjects(ctx context.Context, cluster *testcluster.Cluster) (int, error) {
	transfers, _, err := cluster.Admin.ListTransfers(ctx)
	if err != nil {
		return 0, err
	}
	record, err := cluster.Client.Stat(ctx, videoName)
	switch count := len(harness.ListChunkRecords(cluster)); {
	case err != nil && client.GetCode(err) != client.CodeNotFound:
		return 0, err
	case count != record.Link.ChunkCount || len(transfers) > 0:
		return 0, fmt.Errorf("%d chunks are recorded and %d transfers pending, expected %d and none", count, len(transfers), record.Link.ChunkCount)
	case err != nil:
		return 0, nil
	default:
		return 1 + count, record.CheckDamage()
	}
}
