package harness

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"custody/client"
	"custody/internal/protocol"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// GetParityOptions describes an archive with one group, about one holder for each placement class, and no rotation.
// At its epoch no document is rebuilt during a test merely because its holder is away.
func GetParityOptions() testcluster.Options {
	return testcluster.Options{Parity: true, PeerCount: 20, GroupCount: 1, Epoch: time.Minute, PausesRotation: true}
}

// ListNamesOfDistinctClasses returns count names below prefix that can share a stripe.
func ListNamesOfDistinctClasses(archive *client.Client, prefix string, count int) (names []string) {
	var classes protocol.SlotSet
	for index := 0; len(names) < count; index++ {
		name := fmt.Sprintf("%s/%d", prefix, index)
		if class := archive.GetObjectID(name).GetSlot(); !classes.HasSlot(class) {
			classes.AddSlot(class)
			names = append(names, name)
		}
	}
	return names
}

// PutUnconfirmed returns at the commit of a document, before it has parity.
func PutUnconfirmed(t *testing.T, archive *client.Client, name string, contents []byte) (stored client.Info) {
	t.Helper()
	var failure error
	writer := archive.NewUnconfirmedBulkWriter(t.Context())
	writer.Put(name, bytes.NewReader(contents), client.PutOptions{}, func(info client.Info, err error) { stored, failure = info, err })
	writer.Flush()
	testassert.RequireNoError(t, failure)
	return stored
}

// StoreProtectedDocuments returns once dispersed parity protects every document. They share their stripes.
func StoreProtectedDocuments(t *testing.T, cluster *testcluster.Cluster, documents testcluster.Documents) {
	t.Helper()
	waiter := cluster.Client.NewProtectionWaiter()
	for _, name := range documents.ListNames() {
		waiter.Add(PutUnconfirmed(t, cluster.Client, name, documents[name]))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*testcluster.Timeout) // The largest document has 2.8 GB of parity.
	defer cancel()
	if stranded, err := waiter.Wait(ctx); err != nil || len(stranded) > 0 {
		t.Fatalf("the wait for protection ended with %d stranded documents and error %v, expected neither", len(stranded), err)
	}
	cluster.WaitForDispersal()
}

// ListHolders returns the distinct holders of the named documents.
func ListHolders(cluster *testcluster.Cluster, names ...string) (holders []*testcluster.Peer) {
	for _, name := range names {
		if holder := cluster.GetHolder(name); !slices.Contains(holders, holder) {
			holders = append(holders, holder)
		}
	}
	return holders
}

// IsLossTolerated reports whether every document could be decoded without the peers.
func IsLossTolerated(cluster *testcluster.Cluster, peers ...*testcluster.Peer) bool {
	var query protocol.GetGroupStatus
	for _, peer := range peers {
		query.ExcludedHolders = append(query.ExcludedHolders, peer.ID)
	}
	return !slices.ContainsFunc(cluster.Admin.GetArchive().ListGroupIDs(), func(id protocol.GroupID) bool {
		var status *protocol.GroupStatus
		cluster.WaitUntil(fmt.Sprintf("group %d answers", id), func(ctx context.Context) (err error) {
			_, status, err = cluster.Admin.GetGroupStatus(ctx, id, query)
			return err
		})
		return status.Parity.UndecodableCount > 0
	})
}
