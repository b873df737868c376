package blobstore

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"custody/internal/base/fsutil"
	"custody/internal/protocol"
	"custody/test/testassert"
)

// wipeBehindAWrite wipes first, and starts a wipe of each of others during its first write. alterWrite sees every write.
func wipeBehindAWrite(store *Store, file *unreliableFile, first protocol.Label, others []protocol.Label, alterWrite func(offset int64) error) []error {
	results := make([]error, 1+len(others))
	var wipes sync.WaitGroup
	startOthers := sync.OnceFunc(func() {
		for index, label := range others {
			wipes.Go(func() { results[1+index] = store.Wipe(testGroup, getRefs(label)) })
		}
		for deadline := time.Now().Add(10 * time.Second); store.wipeQueue.countRequests() < len(others) && time.Now().Before(deadline); {
			time.Sleep(time.Millisecond)
		}
	})
	file.alterWrite = func(_ []byte, offset int64) error {
		startOthers()
		return alterWrite(offset)
	}
	results[0] = store.Wipe(testGroup, getRefs(first))
	wipes.Wait()
	return results
}

func (q *wipeQueue) countRequests() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.requests)
}

func TestWaitingWipesShareTheirWrites(t *testing.T) {
	labelFile, objectFile, labels := createFiles(t, 200)
	directory := createDirectory(t, labelFile, objectFile)
	store, file := openUnreliableStore(t, directory, labelFileName)
	var wiped, kept []protocol.Label
	for index := 0; index < len(labels); index += 2 {
		wiped, kept = append(wiped, labels[index]), append(kept, labels[index+1])
	}
	var writeCount atomic.Int64
	for _, err := range wipeBehindAWrite(store, file, wiped[0], wiped[1:], func(int64) error { writeCount.Add(1); return nil }) {
		testassert.RequireNoError(t, err)
	}
	if writeCount.Load() > 6 {
		t.Errorf("%d wipes made %d writes, expected three for the first and three for all others", len(wiped), writeCount.Load())
	}
	_, batches := openTestStore(t, directory, Options{})
	requireEqual(t, "remaining labels", collectLabels(batches), kept)
}

func TestUnwritablePageFailsOnlyItsOwnWipe(t *testing.T) {
	const unwritableIndex = 5
	directory := t.TempDir()
	store, file := openUnreliableStore(t, directory, labelFileName)
	var labels []protocol.Label
	for transfer := range protocol.TransferID(10) {
		labels = append(labels, storeObjects(t, store, transfer+1, 100)...)
		storeObjects(t, store, transfer+100, 100) // Its page keeps the writes of two wipes apart.
	}
	results := wipeBehindAWrite(store, file, labels[0], labels[1:], func(offset int64) error {
		if offset == 2*unwritableIndex*fsutil.PageSize {
			return syscall.EIO
		}
		return nil
	})
	for index, err := range results {
		if (err != nil) != (index == unwritableIndex) {
			t.Errorf("wipe %d returned %v, expected that only wipe %d fails", index, err, unwritableIndex)
		}
	}
	requireReadable(t, store, labels[unwritableIndex])
	requireEqual(t, "scanned count", len(scanContents(t, directory).Copies), len(labels)+1)
}

// ignoreZeroing makes the device acknowledge each write of zeros from minOffset on, and keep its contents.
func ignoreZeroing(file *unreliableFile, minOffset int64) {
	file.alterWrite = func(data []byte, offset int64) error {
		if offset >= minOffset && !(labelPages{contents: data}).hasSlots() {
			_, _ = file.File.ReadAt(data, offset)
		}
		return nil
	}
}

func TestWipeFailsIfTheDeviceKeepsTheKeys(t *testing.T) {
	for name, minOffset := range map[string]int64{"in their page": 0, "in a backup": fsutil.PageSize} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			store, file := openUnreliableStore(t, directory, labelFileName)
			labels := storeObjects(t, store, 1, 100, 100)
			ignoreZeroing(file, minOffset)
			if minOffset > 0 {
				testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(labels[0])))
			}
			testassert.RequireErrorIs(t, store.Wipe(testGroup, getRefs(labels...)), ErrReadBackFailed)
			file.alterWrite = nil
			testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(labels...)))
			requireEqual(t, "scanned count", len(scanContents(t, directory).Copies), 0)
		})
	}
}

func TestBackupPageThatStoresGarbageFailsAtMostOneWipe(t *testing.T) {
	for name, wipedCount := range map[string]int{"whole batch": 3, "part of a batch": 1} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			store, file := openUnreliableStore(t, directory, labelFileName)
			labels := storeObjects(t, store, 1, 100, 100, 100, 100)
			file.alterWrite = func(data []byte, offset int64) error {
				if offset == fsutil.PageSize {
					_, _ = rand.NewChaCha8([32]byte{}).Read(data[:fsutil.PageSize])
				}
				return nil
			}
			refs := getRefs(labels[:1+wipedCount]...)
			testassert.RequireErrorIs(t, store.Wipe(testGroup, refs[:1]), ErrReadBackFailed)
			testassert.RequireNoError(t, store.Wipe(testGroup, refs))
			requireReadable(t, store, labels[1+wipedCount:]...)
			requireEqual(t, "scanned count", len(scanContents(t, directory).Copies), len(labels)-len(refs))
		})
	}
}
