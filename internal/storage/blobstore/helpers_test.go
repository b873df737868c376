package blobstore

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"custody/internal/protocol"
	"custody/test/testassert"
)

const (
	testGroup    protocol.GroupID   = 7
	testStoredAt protocol.Timestamp = 1_700_000_000_000
)

// generateContents returns the bytes of a labelled test object, which depend only on its ID and size.
func generateContents(label protocol.Label) []byte {
	contents := make([]byte, label.Size)
	_, _ = rand.NewChaCha8(sha256.Sum256(label.Object[:])).Read(contents)
	return contents
}

func createLabels(transfer protocol.TransferID, sizes ...int64) []protocol.Label {
	labels := make([]protocol.Label, len(sizes))
	for i, size := range sizes {
		labels[i] = protocol.Label{Transfer: transfer, Version: protocol.Version(i + 1), Size: size}
		binary.BigEndian.PutUint64(labels[i].Object[:], uint64(i+1))
		binary.BigEndian.PutUint64(labels[i].Object[8:], uint64(transfer))
		labels[i].Digest = sha256.Sum256(generateContents(labels[i]))
	}
	return labels
}

func getRefs(labels ...protocol.Label) []protocol.CopyRef {
	refs := make([]protocol.CopyRef, len(labels))
	for i, label := range labels {
		refs[i] = label.GetRef()
	}
	return refs
}

func openTestStore(t testing.TB, directory string, options Options) (*Store, []Batch) { //nolint:unparam,nolintlint // Only the Linux tests pass other options.
	t.Helper()
	store, batches, err := Open(directory, options)
	testassert.RequireNoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return store, batches
}

// writeBytes performs the first phase of storing a batch. The writer is nil after an error.
func writeBytes(store *Store, labels []protocol.Label) (*BatchWriter, error) {
	writer, err := store.CreateBatch(testGroup, labels[0].Transfer, labels)
	if err != nil {
		return nil, err
	}
	for i, label := range labels {
		_ = writer.WriteObject(i, newContentsReader(label)) // SyncBytes repeats a disk error.
	}
	if _, err := writer.SyncBytes(); err != nil {
		writer.Discard()
		return nil, err
	}
	return writer, nil
}

func writeBatch(store *Store, labels []protocol.Label) error {
	writer, err := writeBytes(store, labels)
	if err != nil {
		return err
	}
	return writer.WriteKeys(testStoredAt)
}

func storeObjects(t testing.TB, store *Store, transfer protocol.TransferID, sizes ...int64) []protocol.Label {
	t.Helper()
	labels := createLabels(transfer, sizes...)
	testassert.RequireNoError(t, writeBatch(store, labels))
	return labels
}

func requireReadable(t testing.TB, store *Store, labels ...protocol.Label) {
	t.Helper()
	reader := store.NewReader(testGroup, getRefs(labels...))
	defer reader.Close()
	for i, label := range labels {
		var contents bytes.Buffer
		testassert.RequireNoError(t, reader.CopyObject(&contents, i))
		if !bytes.Equal(contents.Bytes(), generateContents(label)) {
			t.Fatalf("object %s has wrong contents", label.Object)
		}
	}
}

func requireEqual(t testing.TB, name string, actual, expected any) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s is %+v, expected %+v", name, actual, expected)
	}
}

func readCopy(store *Store, label protocol.Label) error {
	return store.CopyRange(io.Discard, testGroup, label.GetRef(), 0, -1)
}

func collectLabels(batches []Batch) (labels []protocol.Label) {
	for _, batch := range batches {
		labels = append(labels, batch.Labels...)
	}
	return labels
}

func scanContents(t testing.TB, directory string) ScanResult {
	t.Helper()
	result, err := Scan(directory, ScanOptions{VerifyContents: true})
	testassert.RequireNoError(t, err)
	return result
}

func readFile(t testing.TB, directory, name string) []byte {
	t.Helper()
	contents, err := os.ReadFile(filepath.Join(directory, name))
	testassert.RequireNoError(t, err)
	return contents
}

func createDirectory(t testing.TB, labelFile, objectFile []byte) string {
	t.Helper()
	directory := t.TempDir()
	testassert.RequireNoError(t, os.WriteFile(filepath.Join(directory, labelFileName), labelFile, 0o600))
	testassert.RequireNoError(t, os.WriteFile(filepath.Join(directory, objectFileName), objectFile, 0o600))
	return directory
}

func flipBit(t testing.TB, directory, name string, offset int64) {
	t.Helper()
	contents := readFile(t, directory, name)
	contents[offset] ^= 1
	testassert.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), contents, 0o600))
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

func newContentsReader(label protocol.Label) *bytes.Reader {
	return bytes.NewReader(generateContents(label))
}
