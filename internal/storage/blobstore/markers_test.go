package blobstore

import (
	"os"
	"runtime"
	"slices"
	"syscall"
	"testing"

	"custody/internal/base/fsutil"
	"custody/internal/protocol"
	"custody/test/testassert"
)

// createUnmarkedStore returns a closed store as an earlier release leaves it, with one copy in each of pageCount label pages, and one idle page.
func createUnmarkedStore(t *testing.T, pageCount int) (directory string, labels []protocol.Label) {
	directory = t.TempDir()
	store, _ := openTestStore(t, directory, Options{})
	for index := range pageCount + 1 {
		labels = append(labels, storeObjects(t, store, protocol.TransferID(index+1), 100)...)
	}
	testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(labels[0])))
	labelFile := readFile(t, directory, labelFileName)
	for encoded := range slices.Chunk(labelFile, slotSize) {
		if isFreeSlot((*[slotSize]byte)(encoded)) {
			clear(encoded)
		}
	}
	return createDirectory(t, labelFile, readFile(t, directory, objectFileName)), labels[1:]
}

func TestReleasedSlotsOfAnEarlierReleaseAreMarked(t *testing.T) {
	directory, labels := createUnmarkedStore(t, maxMarkedLength/fsutil.PageSize+2)
	store, file := openUnreliableStore(t, directory, labelFileName)
	testassert.RequireNoError(t, store.MarkFreeSlots())
	requireEqual(t, "HasUnverifiedSlots before the release", store.GetUsage().HasUnverifiedSlots, true)
	requireEqual(t, "HasZeroedLabels before the release", store.HasZeroedLabels(), false)

	file.alterWrite = func(data []byte, offset int64) error { // A power failure destroys the pages of this write.
		labelFile := append(readFile(t, directory, labelFileName), make([]byte, len(data))...)
		clear(labelFile[offset:][:len(data)])
		recovered, _ := openTestStore(t, createDirectory(t, labelFile, readFile(t, directory, objectFileName)), Options{})
		requireReadable(t, recovered, labels...)
		return nil
	}
	store.ReleaseUnlabelledSpace()
	testassert.RequireNoError(t, store.MarkFreeSlots())
	testassert.RequireNoError(t, store.Close())

	store, _ = openTestStore(t, directory, Options{})
	requireEqual(t, "HasUnverifiedSlots after a restart", store.GetUsage().HasUnverifiedSlots, false)
	requireEqual(t, "isMarked after a restart", store.isMarked.Load(), true)
	requireReadable(t, store, labels...)
	testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(labels...)))
	requireEqual(t, "usage", store.GetUsage(), Usage{})
}

func TestZeroedLabelOfAMarkedStoreIsDamageUntilItIsCleared(t *testing.T) {
	directory, _ := createStoreWithIdleSpace(t, 100)
	store, _ := openTestStore(t, directory, Options{})
	testassert.RequireNoError(t, store.MarkFreeSlots())
	writeFirstLabelPage(t, directory, make([]byte, fsutil.PageSize))
	for _, isExpected := range []bool{true, false} {
		testassert.RequireNoError(t, store.Close())
		store, _ = openTestStore(t, directory, Options{})
		testassert.RequireNoError(t, store.MarkFreeSlots())
		requireEqual(t, "HasZeroedLabels", store.HasZeroedLabels(), isExpected)
		testassert.RequireNoError(t, store.ClearZeroedLabels())
		requireEqual(t, "HasZeroedLabels after ClearZeroedLabels", store.HasZeroedLabels(), false)
	}
}

func TestStoreIsNotMarkedIfItsFileSystemReportsNoHoles(t *testing.T) {
	store, _ := openTestStore(t, t.TempDir(), Options{})
	store.allocator.isHole = func(*os.File, int64, int64) bool { return false }
	testassert.RequireNoError(t, store.MarkFreeSlots())
	requireEqual(t, "isMarked", store.isMarked.Load(), runtime.GOOS != "linux") // Only Linux punches holes.
}

// A batch of slotsPerPage copies leaves a gap in the object file, and none in the label file.
func TestEmptiedLabelFileBesideRetainedBytesIsNotLost(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		directory := t.TempDir()
		store, _ := openTestStore(t, directory, Options{})
		testassert.RequireNoError(t, store.MarkFreeSlots())
		labels := storeObjects(t, store, 1, slices.Repeat([]int64{100}, slotsPerPage)...)
		testassert.RequireNoError(t, store.Close())

		store, file := openUnreliableStore(t, directory, labelFileName)
		if store.RetainUnlabelledSpace(true); isFull && runtime.GOOS == "linux" {
			file.alterWrite = func([]byte, int64) error { return syscall.ENOSPC }
		}
		testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(labels...)))
		testassert.RequireNoError(t, store.Close())

		store, batches := openTestStore(t, directory, Options{})
		requireEqual(t, "batch count", len(batches), 0)
		requireEqual(t, "HasUnlabelledBytes", store.GetUsage().HasUnlabelledBytes, true)
		requireEqual(t, "HasUnverifiedSlots", store.GetUsage().HasUnverifiedSlots, false)
		store.ReleaseUnlabelledSpace()
		requireEqual(t, "size of both files", len(readFile(t, directory, labelFileName))+len(readFile(t, directory, objectFileName)), 0)
	}
}
