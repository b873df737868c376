package blobstore

import (
	"bytes"
	"crypto/sha256"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"custody/internal/protocol"
	"custody/test/testassert"
)

func TestCopiesSurviveReopening(t *testing.T) {
	directory := t.TempDir()
	store, _ := openTestStore(t, directory, Options{})
	expected := []Batch{
		{testGroup, 1, testStoredAt, storeObjects(t, store, 1, 0, 1, chunkSize-1, 0, chunkSize, chunkSize+1, 3*bufferSize, 0), 0},
		{testGroup, 2, testStoredAt, storeObjects(t, store, 2, slices.Repeat([]int64{4096}, protocol.MaxBatchCount)...), 0},
		{testGroup, 3, testStoredAt, storeObjects(t, store, 3, 0), 0},
	}
	requireReadable(t, store, collectLabels(expected)...)
	testassert.RequireNoError(t, store.Close())
	store, batches := openTestStore(t, directory, Options{})
	requireEqual(t, "batches", batches, expected)
	labels := collectLabels(batches)
	requireReadable(t, store, labels...)
	slices.Reverse(labels)
	requireReadable(t, store, slices.Concat(labels, labels[len(labels)-2:], labels[len(labels)-2:])...)
}

func TestLargestObjectRoundTrips(t *testing.T) {
	store, _ := openTestStore(t, t.TempDir(), Options{})
	label := protocol.Label{Transfer: 1, Size: protocol.MaxObjectSize}
	hash := sha256.New()
	_, _ = io.CopyN(hash, rand.NewChaCha8([32]byte{}), label.Size)
	hash.Sum(label.Digest[:0])
	writer, err := store.CreateBatch(testGroup, 1, []protocol.Label{label})
	testassert.RequireNoError(t, err)
	testassert.RequireNoError(t, writer.WriteObject(0, rand.NewChaCha8([32]byte{})))
	_, err = writer.SyncBytes()
	testassert.RequireNoError(t, err)
	testassert.RequireNoError(t, writer.WriteKeys(testStoredAt))
	hash.Reset()
	testassert.RequireNoError(t, store.CopyRange(hash, testGroup, label.GetRef(), 0, -1))
	requireEqual(t, "digest", protocol.Digest(hash.Sum(nil)), label.Digest)
}

func TestCopyRangeClampsToObject(t *testing.T) {
	const size = 6*chunkSize + 10
	store, _ := openTestStore(t, t.TempDir(), Options{})
	label := storeObjects(t, store, 1, 100, size, 100)[1]
	contents := generateContents(label)
	boundaries := []int64{-1, 0, 1, chunkSize - 1, chunkSize, chunkSize + 1, 5 * chunkSize, size - 1, size, size + 1, math.MaxInt64}
	for _, offset := range boundaries {
		for _, length := range boundaries {
			expected := contents[min(max(offset, 0), size):]
			if length >= 0 {
				expected = expected[:min(length, int64(len(expected)))]
			}
			var actual bytes.Buffer
			testassert.RequireNoError(t, store.CopyRange(&actual, testGroup, label.GetRef(), offset, length))
			if !bytes.Equal(actual.Bytes(), expected) {
				t.Fatalf("offset %d and length %d returned %d bytes that differ from the %d expected", offset, length, actual.Len(), len(expected))
			}
		}
	}
}

func TestDroppedObjectsLeaveOthersIntactAndNoPlaintext(t *testing.T) {
	directory := t.TempDir()
	store, _ := openTestStore(t, directory, Options{})
	labels := createLabels(1, 5000, 2*bufferSize, 5000, 5000, 2*bufferSize, 100, 5000)
	writer, err := store.CreateBatch(testGroup, 1, labels)
	testassert.RequireNoError(t, err)
	writePrefix := func(index int, missingCount int64) error {
		return writer.WriteObject(index, bytes.NewReader(generateContents(labels[index])[:labels[index].Size-missingCount]))
	}
	testassert.RequireNoError(t, writePrefix(0, 0))
	testassert.RequireErrorIs(t, writer.WriteObject(1, bytes.NewReader(make([]byte, labels[1].Size))), ErrDigestMismatch)
	testassert.RequireNoError(t, writePrefix(3, 0))
	testassert.RequireErrorIs(t, writePrefix(4, 1), io.ErrUnexpectedEOF)
	testassert.RequireNoError(t, writePrefix(5, 0))
	testassert.RequireErrorIs(t, writePrefix(6, 1), io.ErrUnexpectedEOF)
	verified, err := writer.SyncBytes()
	testassert.RequireNoError(t, err)
	requireEqual(t, "verified", verified, []protocol.Label{labels[0], labels[3], labels[5]})
	testassert.RequireNoError(t, writer.WriteKeys(testStoredAt))
	writer.Discard()
	requireReadable(t, store, verified...)
	requireEqual(t, "scanned copy count", len(scanContents(t, directory).Copies), len(verified))

	files := append(readFile(t, directory, objectFileName), readFile(t, directory, labelFileName)...)
	for _, label := range labels {
		for sample := range slices.Chunk(generateContents(label), 1000) {
			if bytes.Contains(files, sample[:16]) {
				t.Fatalf("the files contain unencrypted bytes of object %s", label.Object)
			}
		}
	}
	testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(labels...)))
	requireEqual(t, "usage", store.GetUsage(), Usage{})
}

func TestBatchIsNeverReplaced(t *testing.T) {
	directory, labels := t.TempDir(), createLabels(1, 100, 100)
	store, _ := openTestStore(t, directory, Options{})
	writer, err := writeBytes(store, labels)
	testassert.RequireNoError(t, err)
	testassert.RequireErrorIs(t, writeBatch(store, labels), ErrBatchExists)
	writer.Discard()
	testassert.RequireErrorIs(t, writer.WriteKeys(testStoredAt), errWriterState)
	requireEqual(t, "usage after Discard", store.GetUsage(), Usage{})

	testassert.RequireNoError(t, writeBatch(store, labels))
	testassert.RequireErrorIs(t, writeBatch(store, labels), ErrBatchExists)
	testassert.RequireNoError(t, store.Close())
	store, _ = openTestStore(t, directory, Options{})
	testassert.RequireErrorIs(t, writeBatch(store, labels), ErrBatchExists)
	requireReadable(t, store, labels...)
}

func TestInvalidLabelsAreRefused(t *testing.T) {
	store, _ := openTestStore(t, t.TempDir(), Options{})
	for name, labels := range map[string][]protocol.Label{
		"too many":       createLabels(1, make([]int64, protocol.MaxBatchCount+1)...),
		"repeated":       {{Transfer: 1}, {Transfer: 1}},
		"other transfer": {{Transfer: 2}},
		"negative size":  {{Transfer: 1, Size: -1}},
		"oversized":      {{Transfer: 1, Size: protocol.MaxObjectSize + 1}},
	} {
		_, err := store.CreateBatch(testGroup, 1, labels)
		requireEqual(t, name, protocol.GetCode(err), protocol.CodeInvalid)
	}
}

func TestWipeErasesOnlyItsKey(t *testing.T) {
	directory := t.TempDir()
	store, _ := openTestStore(t, directory, Options{})
	labels := storeObjects(t, store, 1, 100, 100, 100)
	key := store.findCopies(testGroup, getRefs(labels[1]))[0].key
	testassert.RequireNoError(t, store.Wipe(testGroup+1, getRefs(labels...)))
	requireEqual(t, "presence of the key", bytes.Contains(readFile(t, directory, labelFileName), key[:]), true)
	testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(labels[1], labels[1], createLabels(2, 1)[0])))
	requireEqual(t, "presence of the wiped key", bytes.Contains(readFile(t, directory, labelFileName), key[:]), false)
	err := readCopy(store, labels[1])
	testassert.RequireErrorIs(t, err, ErrWiped)
	storeObjects(t, store, 3, 100)
	requireReadable(t, store, labels[0], labels[2])
	requireEqual(t, "copy count", store.GetUsage().CopyCount, 3)
}

func TestPaddingNeverOverwritesTheNextCopy(t *testing.T) {
	store, _ := openTestStore(t, t.TempDir(), Options{})
	labels := storeObjects(t, store, 1, 5000, 5000)
	testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(labels[0])))
	storeObjects(t, store, 2, 5000) // Fits in the freed bytes, but its last page does not.
	requireReadable(t, store, labels[1])
}

func TestWipeAndReuseDuringReadIsNotCorruption(t *testing.T) {
	store, _ := openTestStore(t, t.TempDir(), Options{})
	labels := storeObjects(t, store, 1, 3*bufferSize)
	var received []byte
	err := store.CopyRange(writerFunc(func(chunk []byte) (int, error) {
		if received = append(received, chunk...); len(received) == 4*chunkSize { // The buffer is exhausted.
			testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(labels...)))
			testassert.RequireNoError(t, writeBatch(store, labels))
		}
		return len(chunk), nil
	}), testGroup, labels[0].GetRef(), 0, -1)
	testassert.RequireErrorIs(t, err, ErrWiped)
	requireEqual(t, "correctness of the prefix", bytes.HasPrefix(generateContents(labels[0]), received), true)
}

func TestReadsEndBeforeTheKeyLeavesTheFile(t *testing.T) {
	afterWrite := func() {}
	store := openRecordedStore(t, func() { afterWrite() })
	labels := storeObjects(t, store.Store, 1, 100, 100)
	var readErr error
	afterWrite = func() { readErr = readCopy(store.Store, labels[0]) }
	testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(labels[0])))
	testassert.RequireErrorIs(t, readErr, ErrWiped)
	requireReadable(t, store.Store, labels[1])
}

func TestConcurrentRotationNeverReportsDamage(t *testing.T) {
	directory := t.TempDir()
	store, _ := openTestStore(t, directory, Options{})
	var workers errgroup.Group
	workers.SetLimit(8)
	for transfer := range protocol.TransferID(200) {
		workers.Go(func() error {
			labels := createLabels(transfer+1, 100, 5000, 70_000, 0)
			if err := writeBatch(store, labels); err != nil {
				return err
			}
			var wipes errgroup.Group
			wipes.Go(func() error { return store.Wipe(testGroup, getRefs(labels[1:3]...)) })
			wipes.Go(func() error { return store.Wipe(testGroup, getRefs(labels[1:]...)) })
			if err := readCopy(store, labels[2]); err != nil && protocol.GetCode(err) != protocol.CodeSuperseded {
				t.Errorf("error is %v, expected nil or ErrWiped", err)
			}
			listed, listErr := store.ListCopies(protocol.CopyRef{}, 50)
			if listErr != nil || slices.ContainsFunc(listed, func(c ListedCopy) bool { return c.Damage != protocol.CodeOK }) {
				t.Errorf("listing has error %v or a damaged copy", listErr)
			}
			if result, err := Scan(directory, ScanOptions{VerifyContents: true}); err != nil || len(result.Unreadable) > 0 {
				t.Errorf("scan has error %v and unreadable copies %v, expected neither", err, result.Unreadable)
			}
			return wipes.Wait()
		})
	}
	testassert.RequireNoError(t, workers.Wait())
	requireEqual(t, "readable copy count", len(scanContents(t, directory).Copies), 200)
}

func TestListCopiesPagesInOrder(t *testing.T) {
	directory := t.TempDir()
	store, _ := openTestStore(t, directory, Options{})
	for transfer := range protocol.TransferID(10) {
		labels := createLabels(1, 10, 20, 30, 40, 50) // The same objects in each transfer.
		for i := range labels {
			labels[i].Transfer = transfer + 1
		}
		testassert.RequireNoError(t, writeBatch(store, labels))
	}
	scanned := scanContents(t, directory).Copies
	requireEqual(t, "scanned copy count", len(scanned), 50)
	var after protocol.CopyRef
	for expected := range slices.Chunk(scanned, 7) {
		page, err := store.ListCopies(after, 7)
		testassert.RequireNoError(t, err)
		requireEqual(t, "page length", len(page), len(expected))
		for i, listed := range page {
			requireEqual(t, "listed copy", listed, expected[i].ListedCopy)
			requireEqual(t, "order", compareRefs(after, listed.Label.GetRef()), -1)
			after = listed.Label.GetRef()
		}
	}
}

// The fixture was written by the first release and must never be regenerated.
func TestVersion1FixtureOpens(t *testing.T) {
	directory := t.TempDir()
	testassert.RequireNoError(t, os.CopyFS(directory, os.DirFS("testdata/v1")))
	store, batches := openTestStore(t, directory, Options{})
	requireEqual(t, "batches", batches, []Batch{
		{testGroup, 11, testStoredAt, slices.Delete(createLabels(11, 0, 100, 200, 65537), 2, 3), 0},
		{testGroup, 12, testStoredAt, createLabels(12, 50), 0},
	})
	requireReadable(t, store, collectLabels(batches)...)
}
