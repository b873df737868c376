package encoding

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"

	"custody/internal/network/session"
	"custody/internal/protocol"
	"custody/internal/storage/blobstore"
	"custody/internal/storage/datadir"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// archive has one group, and enough holders for a stripe to survive the loss of several.
type archive struct {
	*testcluster.Cluster
	t *testing.T
}

func getArchiveOptions() testcluster.Options {
	return testcluster.Options{PeerCount: 13, GroupCount: 1, Parity: true, PausesRotation: true}
}

func startArchive(t *testing.T, options testcluster.Options) archive {
	return archive{testcluster.Start(t, options), t}
}

func (a archive) getStatus(ctx context.Context) (*protocol.GroupStatus, error) {
	_, status, err := a.Admin.GetGroupStatus(ctx, 0, protocol.GetGroupStatus{IncludeTransfers: true})
	return status, err
}

// waitForProtection returns once every document is protected, and the running peers have exactly the recorded objects.
func (a archive) waitForProtection() {
	a.t.Helper()
	a.WaitUntil("every document is protected, and no spare copy remains", func(ctx context.Context) error {
		status, err := a.getStatus(ctx)
		if err != nil {
			return err
		}
		if parity := status.Parity; parity.UnprotectedCount+parity.UndispersedCount-parity.WeakCount+parity.DegradedStripeCount > 0 || len(status.Transfers) > 0 {
			return fmt.Errorf("parity is %+v, with %d pending transfers", parity, len(status.Transfers))
		}
		return a.compareDisks(ctx)
	})
}

func (a archive) compareDisks(ctx context.Context) error {
	page, err := session.CallGroup[*protocol.RecordPage](ctx, a.Admin.GetSession(), 0, &protocol.ListRecords{OmitDetails: true, IncludesParity: true})
	if err != nil {
		return err
	}
	if page.HasMore {
		a.t.Fatal("the records do not fit one page")
	}
	recorded := map[protocol.Label]protocol.PeerID{}
	for _, record := range page.Records {
		if a.GetPeer(record.GetHolder()).IsRunning() {
			recorded[record.Label] = record.GetHolder()
		} else if !record.Label.Object.IsParity() {
			return fmt.Errorf("object %s is on a peer that is not running", record.Label.Object)
		}
	}
	for _, peer := range a.listRunningPeers() {
		copies, err := peer.ListCopies()
		if err != nil {
			return err
		}
		for _, found := range copies {
			if recorded[found.Label] != peer.ID {
				return fmt.Errorf("peer %s has the spare copy %+v", peer.ID, found.Label)
			}
			delete(recorded, found.Label)
		}
	}
	if len(recorded) > 0 {
		return fmt.Errorf("%d recorded copies are on no disk, such as %+v", len(recorded), slices.Collect(maps.Keys(recorded))[0])
	}
	return nil
}

func (a archive) listRunningPeers() []*testcluster.Peer {
	return slices.DeleteFunc(a.GetPeers(), func(peer *testcluster.Peer) bool { return !peer.IsRunning() })
}

// readLiveObjects returns the contents of every copy on the disks of the running peers.
func (a archive) readLiveObjects() map[protocol.ObjectID][]byte {
	objects, peers := map[protocol.ObjectID][]byte{}, a.listRunningPeers()
	a.PausePeers(peers...)
	var paths []string
	for _, peer := range peers {
		paths = append(paths, a.CopyDataDirectory(peer))
	}
	for _, peer := range peers {
		a.ResumePeer(peer)
	}
	for _, path := range paths {
		store, batches, err := blobstore.Open(testassert.RequireValue(datadir.Open(path)).GetCopiesPath(), blobstore.Options{})
		testassert.RequireNoError(a.t, err)
		for _, batch := range batches {
			for _, label := range batch.Labels {
				var contents bytes.Buffer
				testassert.RequireNoError(a.t, store.CopyRange(&contents, batch.Group, label.GetRef(), 0, -1))
				objects[label.Object] = contents.Bytes()
			}
		}
		testassert.RequireNoError(a.t, store.Close())
	}
	return objects
}
