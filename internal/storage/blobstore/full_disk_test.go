package blobstore

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"custody/internal/protocol"
	"custody/test/testassert"
	"custody/test/testdisk"
)

func TestEachWipeSucceedsOnAFullBtrfs(t *testing.T) {
	t.Parallel()
	disk := testdisk.MountBtrfs(t, 128<<20)
	store, _ := openTestStore(t, disk.Path, Options{})
	labels := storeObjects(t, store, 1, 100, 100, 100)
	for index, label := range labels {
		disk.FillSpace()
		testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(label)))
		requireEqual(t, "scanned count", len(scanContents(t, disk.Path).Copies), len(labels)-index-1)
	}
}

// A copied label file, like one that an earlier release created, keeps copy-on-write.
func TestWipesNeedNoSpaceWithACopyOnWriteLabelFile(t *testing.T) {
	t.Parallel()
	source := t.TempDir()
	store, _ := openTestStore(t, source, Options{})
	labels := storeObjects(t, store, 1, slices.Repeat([]int64{9000}, 10)...)
	source = createDirectory(t, readFile(t, source, labelFileName), readFile(t, source, objectFileName)) // It has no ballast file.
	disk := testdisk.MountBtrfs(t, 128<<20)
	directory := filepath.Join(disk.Path, "copies")
	testassert.RequireNoError(t, os.CopyFS(directory, os.DirFS(source)))
	disk.FillSpace()
	store, _ = openTestStore(t, directory, Options{})
	_ = store.Wipe(testGroup, getRefs(labels[3])) // It may fail to erase the key, but not to destroy the bytes.
	requireEqual(t, "scanned count", len(scanContents(t, directory).Copies), len(labels)-1)
	requireReadable(t, store, slices.Concat(labels[:3], labels[4:])...)
	disk.FillSpace()
	testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(labels...)))
	requireEqual(t, "scan", scanContents(t, directory), ScanResult{})
}

func TestEachWipeErasesItsKeyFromACopiedStoreOnAFullFileSystem(t *testing.T) {
	t.Parallel()
	for name, mountDisk := range map[string]func(testing.TB, int64) *testdisk.Disk{
		"btrfs": testdisk.MountBtrfs, "ext4": testdisk.MountExt4, "tmpfs": testdisk.MountTmpfs,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := t.TempDir()
			store, _ := openTestStore(t, source, Options{})
			labels := storeObjects(t, store, 1, slices.Repeat([]int64{100}, slotsPerPage)...)
			disk := mountDisk(t, 128<<20)
			directory := filepath.Join(disk.Path, "copies")
			testassert.RequireNoError(t, os.CopyFS(directory, os.DirFS(source)))
			disk.FillSpace()
			store, _ = openTestStore(t, directory, Options{})
			for index, label := range labels {
				key := store.findCopies(testGroup, getRefs(label))[0].key
				testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(label)))
				requireEqual(t, "presence of the wiped key", bytes.Contains(readFile(t, directory, labelFileName), key[:]), false)
				requireEqual(t, "scanned count", len(scanContents(t, directory).Copies), len(labels)-index-1)
				if index < 3 {
					disk.FillSpace()
				}
			}
			requireEqual(t, "file count of the empty store", len(testassert.RequireValue(os.ReadDir(directory))), 2)
		})
	}
}

func TestWipeOnAFullFileSystemMayExposeMoreLabelsThanTheBallastHolds(t *testing.T) {
	t.Parallel()
	const pageCount = 10
	labelFile, objectFile, labels := createFiles(t, pageCount*slotsPerPage)
	disk := testdisk.MountTmpfs(t, 1<<20)
	testassert.RequireNoError(t, os.CopyFS(disk.Path, os.DirFS(createDirectory(t, labelFile, objectFile))))
	store, _ := openTestStore(t, disk.Path, Options{QuotaBytes: 2 << 20}) // Open creates a ballast of one page.
	disk.FillSpace()
	var wiped []protocol.Label
	for page := range slices.Chunk(labels, slotsPerPage) {
		wiped = append(wiped, page[0])
	}
	testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(wiped...)))
	requireEqual(t, "scanned count", len(scanContents(t, disk.Path).Copies), len(labels)-pageCount)
}

// journal/bugs/key-stays-on-full-copy-on-write.md shows why this case remains.
func TestKnownIssueWipeWaitsOnAFullFileSystemWithoutBallast(t *testing.T) {
	t.Parallel()
	labelFile, objectFile, labels := createFiles(t, 3)
	disk := testdisk.MountBtrfs(t, 128<<20)
	directory := filepath.Join(disk.Path, "copies")
	testassert.RequireNoError(t, os.CopyFS(directory, os.DirFS(createDirectory(t, labelFile, objectFile))))
	disk.FillSpace()
	store, _ := openTestStore(t, directory, Options{})
	key := store.findCopies(testGroup, getRefs(labels[1]))[0].key
	wipeErr := store.Wipe(testGroup, getRefs(labels[1]))
	var violation error
	if bytes.Contains(readFile(t, directory, labelFileName), key[:]) {
		violation = fmt.Errorf("the label file has the key after a wipe, which returned: %w", wipeErr)
	}
	disk.FreeSpace()
	testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(labels[1])))
	requireEqual(t, "scanned count", len(scanContents(t, directory).Copies), 2)
	testassert.ExpectKnownIssue(t, violation)
}
