package blobstore

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"custody/internal/base/fsutil"
	"custody/test/testassert"
)

func TestNoOperationReleasesTheRetainedBytesOfAMisreadLabel(t *testing.T) {
	const quotaBytes = 4 << 20
	pages := map[string][]byte{
		"stale":   newLabelPages(extent{0, fsutil.PageSize}).contents,
		"zeroed":  make([]byte, fsutil.PageSize),
		"damaged": bytes.Repeat([]byte{0xa5}, fsutil.PageSize),
	}
	operations := map[string]func(*testing.T, *Store, []Batch){
		"release":   func(_ *testing.T, store *Store, _ []Batch) { store.ReleaseUnlabelledSpace() },
		"full disk": func(_ *testing.T, store *Store, _ []Batch) { store.deallocateWipingPages() },
		"batch":     func(t *testing.T, store *Store, _ []Batch) { storeObjects(t, store, 6, store.GetAvailableBytes()) },
		"oversized batch": func(t *testing.T, store *Store, _ []Batch) {
			testassert.RequireErrorIs(t, writeBatch(store, createLabels(6, quotaBytes*3/4)), ErrFull)
		},
		"last wipe": func(t *testing.T, store *Store, batches []Batch) {
			testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(collectLabels(batches)...)))
		},
	}
	for pageName, page := range pages {
		for operationName, runOperation := range operations {
			t.Run(pageName+"/"+operationName, func(t *testing.T) {
				directory, labels := createStoreWithIdleSpace(t, quotaBytes/2)
				intact := readFile(t, directory, labelFileName)
				writeFirstLabelPage(t, directory, page)
				store, batches := openTestStore(t, directory, Options{QuotaBytes: quotaBytes})
				store.RetainUnlabelledSpace(true)
				runOperation(t, store, batches)
				requireEqual(t, "MayLackLabels", store.MayLackLabels(), true)
				requireEqual(t, "MayLackLabels after a kill", openCopiedStore(t, directory).MayLackLabels(), true)
				testassert.RequireNoError(t, store.Close())
				store, _ = openTestStore(t, directory, Options{QuotaBytes: quotaBytes})
				requireEqual(t, "MayLackLabels after a restart", store.MayLackLabels(), true)
				writeFirstLabelPage(t, directory, intact)
				store.ReloadLabels()
				requireReadable(t, store, labels[0])
			})
		}
	}
}

// openCopiedStore opens what a kill of the process would leave in directory.
func openCopiedStore(t *testing.T, directory string) *Store {
	copied := t.TempDir()
	testassert.RequireNoError(t, os.CopyFS(copied, os.DirFS(directory)))
	for _, entry := range testassert.RequireValue(os.ReadDir(directory)) {
		testassert.RequireNoError(t, os.Chtimes(filepath.Join(copied, entry.Name()), time.Time{}, testassert.RequireValue(entry.Info()).ModTime()))
	}
	store, _ := openTestStore(t, copied, Options{})
	return store
}

func TestChecksumIsValidAfterAKillOrACloseButNotAfterAPowerFailure(t *testing.T) {
	directory := t.TempDir()
	store, _ := openTestStore(t, directory, Options{})
	labels := append(storeObjects(t, store, 1, 100), storeObjects(t, store, 2, 100)...)
	testassert.RequireNoError(t, store.Close())
	store, _ = openTestStore(t, directory, Options{})
	requireEqual(t, "HasUnlabelledBytes", store.GetUsage().HasUnlabelledBytes, true)
	requireEqual(t, "MayLackLabels after Close", store.MayLackLabels(), false)
	storeObjects(t, store, 6, 100)
	requireEqual(t, "MayLackLabels after a batch and a kill", openCopiedStore(t, directory).MayLackLabels(), false)
	testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(labels[0])))
	requireEqual(t, "MayLackLabels after a wipe and a kill", openCopiedStore(t, directory).MayLackLabels(), false)

	store.checksum.bootHash++
	storeObjects(t, store, 7, 100)
	rebooted := openCopiedStore(t, directory)
	requireEqual(t, "MayLackLabels after a power failure", rebooted.MayLackLabels(), true)
	rebooted.ReleaseUnlabelledSpace()
	requireEqual(t, "isVerified after the release and a kill", openCopiedStore(t, rebooted.allocator.directory).checksum.isVerified.Load(), true)
	testassert.RequireNoError(t, store.Close())
	requireEqual(t, "MayLackLabels after Close and a reboot", openCopiedStore(t, directory).MayLackLabels(), false)
}

func TestFilledHolesOfACopiedStoreAreNoZeroedLabels(t *testing.T) {
	directory, _ := createStoreWithIdleSpace(t, 100)
	store, _ := openTestStore(t, directory, Options{})
	testassert.RequireNoError(t, store.MarkFreeSlots())
	copied := openCopiedStore(t, directory)
	requireEqual(t, "HasZeroedLabels", copied.HasZeroedLabels(), false)
	requireEqual(t, "MayLackLabels", copied.MayLackLabels(), false)

	testassert.RequireNoError(t, os.Chtimes(filepath.Join(directory, labelFileName), time.Time{}, time.Now().Add(time.Minute)))
	requireEqual(t, "MayLackLabels after a write by an earlier release", openCopiedStore(t, directory).MayLackLabels(), true)
}

// syncObserver calls onSync after each SyncData.
type syncObserver struct {
	diskFile
	onSync func()
}

func (f syncObserver) SyncData() error {
	defer f.onSync()
	return f.diskFile.SyncData()
}

// openObservedStore also returns the contents of each file at its last sync.
func openObservedStore(t *testing.T, directory string) (store *Store, durable map[string][]byte) {
	durable = map[string][]byte{}
	store, _, err := openStore(directory, Options{}, func(file systemFile) diskFile {
		name := filepath.Base(file.Name())
		return syncObserver{file, func() { durable[name] = readFile(t, directory, name) }}
	})
	testassert.RequireNoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return store, durable
}

func TestEmptiedStoreHasNoBytesAfterAPowerFailure(t *testing.T) {
	for _, isRetained := range []bool{false, true} {
		directory, labels := createStoreWithIdleSpace(t, 100)
		store, durable := openObservedStore(t, directory)
		store.ReleaseUnlabelledSpace()
		if isRetained {
			testassert.RequireNoError(t, store.Close())
			store, durable = openObservedStore(t, directory)
			store.RetainUnlabelledSpace(true)
		}
		testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(labels...)))
		store.RetainUnlabelledSpace(false)
		store.ReleaseUnlabelledSpace()
		requireEqual(t, "durable size of the object file", len(durable[objectFileName]), 0)
	}
}

// btrfs makes only the synced file durable.
func TestPowerFailureInTheFirstTransferLeavesNoUnverifiedSlot(t *testing.T) {
	store, durable := openObservedStore(t, t.TempDir())
	testassert.RequireValue(writeBytes(store, createLabels(1, 100)))
	restarted, _ := openTestStore(t, createDirectory(t, durable[labelFileName], durable[objectFileName]), Options{})
	requireEqual(t, "HasUnlabelledBytes", restarted.GetUsage().HasUnlabelledBytes, true)
	requireEqual(t, "HasUnverifiedSlots", restarted.GetUsage().HasUnverifiedSlots, false)
}

// A kill between the bytes and the labels of the second batch leaves the same files.
func TestKnownIssueChecksumAsStaleAsTheLabelsPermitsAnOverwrite(t *testing.T) {
	const quotaBytes = 4 << 20
	directory := t.TempDir()
	store, _ := openTestStore(t, directory, Options{QuotaBytes: quotaBytes})
	storeObjects(t, store, 1, 100)
	staleFiles := map[string][]byte{labelFileName: readFile(t, directory, labelFileName), checksumFileName: readFile(t, directory, checksumFileName)}
	storeObjects(t, store, 2, quotaBytes/2)
	testassert.RequireNoError(t, store.Close())
	for name, contents := range staleFiles {
		testassert.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), contents, 0o600))
	}
	store, _ = openTestStore(t, directory, Options{QuotaBytes: quotaBytes})
	store.RetainUnlabelledSpace(true)
	var violation error
	if err := writeBatch(store, createLabels(6, quotaBytes*3/4)); err == nil {
		violation = errors.New("a batch has overwritten the retained bytes of a stored copy")
	} else {
		testassert.RequireErrorIs(t, err, ErrFull)
	}
	testassert.ExpectKnownIssue(t, violation)
}
