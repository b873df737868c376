package handoff

import (
	"context"
	"errors"
	"time"

	"custody/client"
	"custody/test/history"
	"custody/test/testcluster"
)

// peerFault takes a peer out of service and brings it back.
type peerFault struct {
	name           string
	inject, revert func(*testcluster.Cluster, *testcluster.Peer)
}

var (
	killFault = peerFault{
		name:   "kill",
		inject: func(_ *testcluster.Cluster, peer *testcluster.Peer) { peer.Kill() },
		revert: (*testcluster.Cluster).StartPeer,
	}
	pauseFault = peerFault{name: "pause", inject: (*testcluster.Cluster).PausePeer, revert: (*testcluster.Cluster).ResumePeer}
	cutFault   = peerFault{
		name:   "cut",
		inject: func(c *testcluster.Cluster, peer *testcluster.Peer) { c.CutOff(peer) },
		revert: func(c *testcluster.Cluster, _ *testcluster.Peer) { c.Heal() },
	}
	peerFaults = []peerFault{killFault, pauseFault, cutFault}
)

// isTransientRefusal is false for a refusal that reports a missing or corrupt copy.
func isTransientRefusal(err error) bool {
	code := client.GetCode(err)
	return errors.Is(err, client.ErrRefused) && code != client.CodeMissing && code != client.CodeCorrupt
}

// waitForAnswer records reads of name until one returns a document or "not found".
func waitForAnswer(c *testcluster.Cluster, recorder *history.Recorder, name string) (exists bool) {
	c.WaitUntil("a read of "+name+" is answered", func(ctx context.Context) error {
		err := recorder.Get(ctx, c.Client, name, client.GetOptions{})
		if exists = err == nil; errors.Is(err, client.ErrNotFound) {
			return nil
		}
		return err
	})
	return exists
}

// startRecordedReads reads name continually: as a user does, and directly from each of peers, so that a former holder is asked too.
func startRecordedReads(c *testcluster.Cluster, recorder *history.Recorder, name string, peers ...*testcluster.Peer) (stop func()) {
	reader := c.OpenClient(c.GetClientProfilePath(), client.Options{Timeout: 2 * time.Second})
	return c.RepeatInBackground(len(peers)+1, 50*time.Millisecond, func(ctx context.Context, worker int) {
		var options client.GetOptions
		if worker < len(peers) {
			options.ViaPeer = peers[worker].ID
		}
		_ = recorder.Get(ctx, reader, name, options) // The recorder evaluates the error.
	})
}
