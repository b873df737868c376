package blobstore

import (
	"syscall"
	"testing"

	"custody/test/testassert"
)

func TestWipeAfterFailedFsyncErasesTheBackupOfItsKey(t *testing.T) {
	for name, sizes := range map[string][]int64{"last copy of its page": {100, 100}, "beside another copy": {100, 100, 100}} {
		t.Run(name, func(t *testing.T) {
			store := openRecordedStore(t, func() {})
			storeObjects(t, store.Store, 1, 100)
			labels := storeObjects(t, store.Store, 2, sizes...)
			testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(labels[0])))
			store.labelFile.nextSyncErr = syscall.EIO
			if store.Wipe(testGroup, getRefs(labels[1])) == nil {
				t.Fatal("Wipe succeeded although its fsync failed")
			}
			testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(labels[1])))
			for _, found := range scanContents(t, createDirectory(t, store.labelFile.durable, store.objectFile.durable)).Copies {
				if found.Label == labels[1] {
					t.Errorf("the durable files have the key of object %s after Wipe succeeded", found.Label.Object)
				}
			}
		})
	}
}

func TestRetriesOfAFailingWipeReuseOneBackup(t *testing.T) {
	store := openRecordedStore(t, func() {})
	labels := storeObjects(t, store.Store, 1, 100, 100)
	for range 20 {
		store.labelFile.nextSyncErr = syscall.EIO
		testassert.RequireErrorIs(t, store.Wipe(testGroup, getRefs(labels[0])), syscall.EIO)
	}
	requireEqual(t, "stale backup count", len(store.staleBackups), 1)
	testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(labels[0])))
	store.checkCrashStates(t, expectation{labels[0]: false, labels[1]: true})
}
