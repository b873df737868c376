package harness

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"custody/internal/core/directory"
	"custody/internal/storage/blobstore"
	"custody/internal/storage/datadir"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// ExpectEmptyDisk expects that peer has no copy and no witness file.
func ExpectEmptyDisk(t *testing.T, peer *testcluster.Peer) {
	t.Helper()
	copies, err := peer.ListCopies()
	testassert.RequireNoError(t, err)
	logs, err := os.ReadDir(filepath.Join(peer.DataDirectory, "witness"))
	testassert.RequireNoError(t, err)
	if len(copies) > 0 || len(logs) > 0 {
		t.Fatalf("peer %s has %d copies and witness files %v, expected none", peer.ID, len(copies), logs)
	}
}

// ReadSavedTable returns the directory that peer has written to its disk.
func ReadSavedTable(t *testing.T, peer *testcluster.Peer) *directory.Table {
	t.Helper()
	opened, err := datadir.Open(peer.DataDirectory)
	testassert.RequireNoError(t, err)
	table, err := opened.ReadTable()
	testassert.RequireNoError(t, err)
	return table
}

// FlipFileBit inverts the lowest bit of the byte at offset.
func FlipFileBit(t *testing.T, path string, offset int64) {
	t.Helper()
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	testassert.RequireNoError(t, err)
	var stored [1]byte
	_, readErr := file.ReadAt(stored[:], offset)
	_, writeErr := file.WriteAt([]byte{stored[0] ^ 1}, offset)
	testassert.RequireNoError(t, errors.Join(readErr, writeErr, file.Close()))
}

// GetLabelsPath returns the path of the label file of peer.
func GetLabelsPath(peer *testcluster.Peer) string {
	return filepath.Join(peer.DataDirectory, "copies", "labels.v1")
}

// CountAddressesInFiles returns how many of the other peers' addresses occur in the files below path.
func CountAddressesInFiles(t *testing.T, cluster *testcluster.Cluster, owner *testcluster.Peer, path string) (count int) {
	t.Helper()
	var contents []byte
	testassert.RequireNoError(t, filepath.WalkDir(path, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		data, err := os.ReadFile(path)
		contents = append(contents, data...)
		return err
	}))
	for _, peer := range cluster.Admin.ListKnownPeers() {
		if peer.ID != owner.ID && bytes.Contains(contents, []byte(peer.Address)) {
			count++
		}
	}
	return count
}

// ListPeerCopies returns the copies in a peer's files, in file order.
func ListPeerCopies(t *testing.T, peer *testcluster.Peer) []blobstore.ScannedCopy {
	t.Helper()
	copies, err := peer.ListCopies()
	testassert.RequireNoError(t, err)
	slices.SortFunc(copies, func(left, right blobstore.ScannedCopy) int { return cmp.Compare(left.Offset, right.Offset) })
	return copies
}

// FillPeer stores documents one at a time until peer holds count copies. Rotation must be paused.
func FillPeer(t *testing.T, cluster *testcluster.Cluster, peer *testcluster.Peer, count, size int) (all, held testcluster.Documents) {
	t.Helper()
	all, held = testcluster.Documents{}, testcluster.Documents{}
	cluster.WaitUntil("the peer holds enough copies", func(context.Context) error {
		for range 50 {
			documents := testcluster.GenerateDocuments(fmt.Sprintf("b/%d", len(all)), 1, size)
			cluster.PutDocuments(documents)
			name := documents.ListNames()[0]
			all[name] = documents[name]
			if cluster.GetHolder(name) == peer {
				held[name] = documents[name]
			}
			if len(held) == count {
				return nil
			}
		}
		return fmt.Errorf("it holds %d of %d", len(held), len(all))
	})
	return all, held
}

// OverwriteFileBytes damages a file in place.
func OverwriteFileBytes(t *testing.T, path string, offset int64) {
	t.Helper()
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	testassert.RequireNoError(t, err)
	_, err = file.WriteAt([]byte("sixteen new bytes"), offset)
	testassert.RequireNoError(t, errors.Join(err, file.Close()))
}

// CorruptCurrentCopy flips one bit at an offset of a document's copy.
func CorruptCurrentCopy(t *testing.T, cluster *testcluster.Cluster, name string, offset int64) {
	object, copies := cluster.Client.GetObjectID(name), ListPeerCopies(t, cluster.GetHolder(name))
	found := copies[slices.IndexFunc(copies, func(found blobstore.ScannedCopy) bool { return found.Label.Object == object })]
	file, err := os.OpenFile(found.Path, os.O_RDWR, 0)
	testassert.RequireNoError(t, err)
	var value [1]byte
	_, readErr := file.ReadAt(value[:], found.Offset+offset)
	_, writeErr := file.WriteAt([]byte{value[0] ^ 1}, found.Offset+offset)
	testassert.RequireNoError(t, errors.Join(readErr, writeErr, file.Sync(), file.Close()))
}
