package blobstore

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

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

// journal/bug-key-stays-on-full-copy-on-write.md shows why this case remains.
func TestKnownIssueWipedKeyStaysOnAFullCopyOnWriteFileSystem(t *testing.T) {
	t.Parallel()
	source := t.TempDir()
	store, _ := openTestStore(t, source, Options{})
	labels := storeObjects(t, store, 1, 100, 100, 100)
	disk := testdisk.MountBtrfs(t, 128<<20)
	directory := filepath.Join(disk.Path, "copies")
	testassert.RequireNoError(t, os.CopyFS(directory, os.DirFS(source)))
	disk.FillSpace()
	store, _ = openTestStore(t, directory, Options{})
	labelPath := filepath.Join(directory, "labels.v1")
	previous := testassert.RequireValue(os.ReadFile(labelPath))
	wipeErr := store.Wipe(testGroup, getRefs(labels[1]))
	var violation error
	if bytes.Equal(testassert.RequireValue(os.ReadFile(labelPath)), previous) {
		violation = fmt.Errorf("the label file is unchanged after a wipe, which returned: %w", wipeErr)
	}
	testassert.ExpectKnownIssue(t, violation)
}
