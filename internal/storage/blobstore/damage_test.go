package blobstore

import (
	"bytes"
	"encoding/binary"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"custody/internal/protocol"
	"custody/internal/storage/crc"
	"custody/test/testassert"
)

func TestCorruptChunkIsNeverReturned(t *testing.T) {
	directory := t.TempDir()
	store, _ := openTestStore(t, directory, Options{})
	labels := storeObjects(t, store, 1, 100, 3*chunkSize, 100)
	scanned := scanContents(t, directory).Copies[1]
	flipBit(t, directory, filepath.Base(scanned.Path), scanned.Offset+sealedChunkSize+5)

	reader := store.NewReader(testGroup, getRefs(labels...))
	defer reader.Close()
	for i, expectedErr := range []error{nil, ErrCorrupt, nil} {
		var contents bytes.Buffer
		testassert.RequireErrorIs(t, reader.CopyObject(&contents, i), expectedErr)
		requireEqual(t, "contents", contents.Bytes(), generateContents(labels[i])[:min(labels[i].Size, chunkSize)])
	}
	scanned.Damage = protocol.CodeCorrupt
	requireEqual(t, "unreadable copies", scanContents(t, directory).Unreadable, []ScannedCopy{scanned})
}

func TestReorderedChunksAreCorrupt(t *testing.T) {
	directory := t.TempDir()
	store, _ := openTestStore(t, directory, Options{})
	label := storeObjects(t, store, 1, 2*chunkSize)[0]
	contents := readFile(t, directory, objectFileName)
	swapped := slices.Concat(contents[sealedChunkSize:2*sealedChunkSize], contents[:sealedChunkSize])
	store, _ = openTestStore(t, createDirectory(t, readFile(t, directory, labelFileName), swapped), Options{})
	err := readCopy(store, label)
	testassert.RequireErrorIs(t, err, ErrCorrupt)
}

func TestLabelsOutliveTheirBytes(t *testing.T) {
	for name, test := range map[string]struct {
		loseBytes   func(path string) error
		intactCount int
	}{
		"truncated": {func(path string) error { return os.Truncate(path, 6000) }, 1},
		"deleted":   {os.Remove, 0},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			store, _ := openTestStore(t, directory, Options{})
			labels := storeObjects(t, store, 1, 5000, 5000, 5000)
			testassert.RequireNoError(t, store.Close())
			testassert.RequireNoError(t, test.loseBytes(filepath.Join(directory, objectFileName)))
			requireEqual(t, "unreadable count", len(scanContents(t, directory).Unreadable), 3-test.intactCount)

			store, batches := openTestStore(t, directory, Options{})
			requireEqual(t, "labels", collectLabels(batches), labels)
			for transfer := range protocol.TransferID(2) { // The second pass sees a file that was extended again.
				for _, label := range labels[test.intactCount:] {
					err := readCopy(store, label)
					testassert.RequireErrorIs(t, err, ErrMissing)
					listed, err := store.ListCopies(protocol.CopyRef{Object: label.Object}, 1)
					testassert.RequireNoError(t, err)
					requireEqual(t, "listed damage", listed[0].Damage, protocol.CodeMissing)
				}
				requireReadable(t, store, storeObjects(t, store, transfer+2, 100)...)
			}
			requireReadable(t, store, labels[:test.intactCount]...)
		})
	}
}

func TestWipingStaleLabelKeepsTheBytesThatReplacedIt(t *testing.T) {
	directory := t.TempDir()
	store, _ := openTestStore(t, directory, Options{})
	stale := storeObjects(t, store, 1, 20_000)
	staleSlot := readFile(t, directory, labelFileName)[:slotSize]
	testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(stale...)))
	current := storeObjects(t, store, 2, 10_000)

	labelFile := slices.Concat(readFile(t, directory, labelFileName), staleSlot)
	store, _ = openTestStore(t, createDirectory(t, labelFile, readFile(t, directory, objectFileName)), Options{})
	testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(stale...)))
	storeObjects(t, store, 3, 10_000)
	requireReadable(t, store, current...)
}

func TestRemovedDirectoryIsNotRecreated(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows cannot remove an open file")
	}
	directory := t.TempDir()
	store, _ := openTestStore(t, directory, Options{})
	storeObjects(t, store, 1, 100)
	testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(storeObjects(t, store, 2, 100)...))) // Leaves space to reuse.
	testassert.RequireNoError(t, store.CheckFiles())
	testassert.RequireNoError(t, os.RemoveAll(directory))

	testassert.RequireErrorIs(t, store.CheckFiles(), fs.ErrNotExist)
	testassert.RequireErrorIs(t, writeBatch(store, createLabels(3, 100)), fs.ErrNotExist)
	listed, err := store.ListCopies(protocol.CopyRef{}, 1)
	testassert.RequireNoError(t, err)
	requireEqual(t, "listed damage", listed[0].Damage, protocol.CodeMissing)
	_, _, err = Open(directory, Options{})
	testassert.RequireErrorIs(t, err, fs.ErrNotExist)
	_, err = Scan(directory, ScanOptions{})
	testassert.RequireErrorIs(t, err, fs.ErrNotExist)
}

func TestUnknownVersionIsRefused(t *testing.T) {
	directory := t.TempDir()
	testassert.RequireNoError(t, os.WriteFile(filepath.Join(directory, "labels.v2"), nil, 0o600))
	_, _, openErr := Open(directory, Options{})
	if _, scanErr := Scan(directory, ScanOptions{}); openErr == nil || scanErr == nil {
		t.Fatalf("errors are %v and %v, expected both Open and Scan to fail", openErr, scanErr)
	}
}

// FuzzOpen checks that no contents of the files cause a panic, or prevent using and emptying the store.
func FuzzOpen(f *testing.F) {
	labelFile, objectFile := readFile(f, "testdata/v1", labelFileName)[:5*slotSize], readFile(f, "testdata/v1", objectFileName)[:400]
	f.Add(labelFile, objectFile, false)
	f.Add(slices.Concat(labelFile, labelFile, []byte{1}), objectFile, true)
	f.Add(slices.Concat(labelFile[:slotSize+checksumOffset-1], []byte{1}, labelFile[slotSize+checksumOffset:]), objectFile, true) // An offset of 2^56.
	f.Fuzz(func(t *testing.T, labelFile, objectFile []byte, repairsChecksums bool) {
		labelFile = slices.Clone(labelFile)
		for encoded := range slices.Chunk(labelFile, slotSize) {
			if repairsChecksums && len(encoded) == slotSize {
				binary.LittleEndian.PutUint32(encoded[checksumOffset:], crc.ComputeChecksum(encoded[:checksumOffset]))
			}
		}
		directory := createDirectory(t, labelFile, objectFile)
		scanned := scanContents(t, directory)
		store, batches := openTestStore(t, directory, Options{})
		requireEqual(t, "copy count", store.GetUsage().CopyCount, len(scanned.Copies)+len(scanned.Unreadable))
		added := createLabels(1<<63+12345, 5000)
		testassert.RequireNoError(t, writeBatch(store, added))
		for _, batch := range batches {
			for _, label := range batch.Labels {
				testassert.RequireNoError(t, store.Wipe(batch.Group, getRefs(label)))
			}
		}
		requireReadable(t, store, added...)
		requireEqual(t, "copy count after wiping", store.GetUsage().CopyCount, 1)
	})
}
