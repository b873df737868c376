//go:build linux

package blobstore

import (
	"errors"
	"io/fs"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"custody/internal/base/fsutil"
	"custody/internal/protocol"
	"custody/test/testassert"
)

// measureDiskUsage counts allocated blocks, like du. Only the allocator changes them, so its lock gives a consistent sum.
func measureDiskUsage(t *testing.T, store *Store) (diskBytes int64) {
	store.allocator.mutex.Lock()
	defer store.allocator.mutex.Unlock()
	err := filepath.Walk(store.allocator.directory, func(_ string, information fs.FileInfo, err error) error {
		if err == nil {
			diskBytes += information.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return err
	})
	if err != nil {
		t.Error(err)
	}
	return diskBytes
}

// fillStore stores objects of the given size until the store refuses one.
func fillStore(t *testing.T, store *Store, size int64) (stored []protocol.Label) {
	for transfer := protocol.TransferID(1); ; transfer++ {
		labels, availableBytes := createLabels(transfer, size), store.GetAvailableBytes()
		if err := writeBatch(store, labels); err != nil {
			testassert.RequireErrorIs(t, err, ErrFull)
			requireEqual(t, "GetAvailableBytes below the refused size", availableBytes < size, true)
			return stored
		}
		stored = append(stored, labels...)
	}
}

func TestQuotaHoldsUnderConcurrentWriters(t *testing.T) {
	const quotaBytes = 4 << 20
	store, _ := openTestStore(t, t.TempDir(), Options{QuotaBytes: quotaBytes})
	stored := fillStore(t, store, 100_000)
	requireEqual(t, "stored count", len(stored), 39) // Each has 25 pages of bytes and one of labels.
	for i := range 10 {
		testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(stored[i])))
		stored = slices.Delete(stored, i, i+1) // Every second object, so no hole fits a larger batch.
	}
	var writers errgroup.Group
	var acceptedCount atomic.Int64
	for transfer := range protocol.TransferID(100) {
		writers.Go(func() error {
			err := writeBatch(store, createLabels(1000+transfer, 100_000, 100_000))
			if diskBytes := measureDiskUsage(t, store); diskBytes > quotaBytes {
				t.Errorf("disk usage is %d bytes, expected at most %d", diskBytes, quotaBytes)
			}
			if errors.Is(err, ErrFull) {
				return nil
			}
			acceptedCount.Add(1)
			return err
		})
	}
	testassert.RequireNoError(t, writers.Wait())
	requireEqual(t, "accepted count", acceptedCount.Load(), int64(5))
	requireReadable(t, store, stored...)
}

func TestStoreWithoutSpaceStillReadsAndWipes(t *testing.T) {
	for _, options := range []Options{{QuotaBytes: 1}, {ReserveBytes: math.MaxInt64 / 2}} {
		directory := t.TempDir()
		store, _ := openTestStore(t, directory, Options{})
		labels := storeObjects(t, store, 1, 100_000)
		testassert.RequireNoError(t, store.Close())
		store, _ = openTestStore(t, directory, options)
		requireEqual(t, "available bytes", store.GetAvailableBytes(), int64(0))
		testassert.RequireErrorIs(t, writeBatch(store, createLabels(2, 1)), ErrFull)
		requireReadable(t, store, labels...)
		testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(labels...)))
		requireEqual(t, "usage", store.GetUsage(), Usage{})
	}
}

func TestDiskSpaceIsReturned(t *testing.T) {
	directory := t.TempDir()
	store, _ := openTestStore(t, directory, Options{})
	labels := storeObjects(t, store, 1, 100, 2*minIdleObjectLimit, 100)
	testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(labels[1])))
	if diskBytes := measureDiskUsage(t, store); diskBytes > minIdleObjectLimit {
		t.Fatalf("disk usage is %d bytes after shrinking, expected at most %d", diskBytes, minIdleObjectLimit)
	}
	requireReadable(t, store, labels[0], labels[2])
	testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(labels...)))
	requireEqual(t, "size of the files", len(readFile(t, directory, labelFileName))+len(readFile(t, directory, objectFileName)), 0)
}

func TestRandomOperationsKeepAccountingExact(t *testing.T) {
	const quotaBytes = 1 << 20
	directory, random := t.TempDir(), rand.New(rand.NewPCG(5, 6))
	store, _ := openTestStore(t, directory, Options{QuotaBytes: quotaBytes})
	var stored []protocol.Label
	for transfer := range protocol.TransferID(400) {
		labels := createLabels(transfer+1, random.Int64N(2)*random.Int64N(100), random.Int64N(10_000), random.Int64N(100_000))
		if err := writeBatch(store, labels); !errors.Is(err, ErrFull) {
			testassert.RequireNoError(t, err)
			stored = append(stored, labels...)
		}
		random.Shuffle(len(stored), func(i, j int) { stored[i], stored[j] = stored[j], stored[i] })
		wipedCount := min(random.IntN(5), len(stored))
		testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(stored[:wipedCount]...)))
		stored = stored[wipedCount:]
		if transfer%50 == 49 {
			busyBytes := store.allocator.busyBytes.Load()
			for _, backup := range store.staleBackups {
				busyBytes -= backup.getLength()
			}
			testassert.RequireNoError(t, store.Close())
			store, _ = openTestStore(t, directory, Options{QuotaBytes: quotaBytes})
			requireEqual(t, "busy bytes after reopening", store.allocator.busyBytes.Load(), busyBytes)
			if transfer%100 == 49 { // Otherwise the quota makes a later batch release the space.
				store.ReleaseUnlabelledSpace()
				requireEqual(t, "disk bytes after the release", store.GetUsage().DiskBytes, busyBytes)
			}
			requireReadable(t, store, stored...)
		}
		const metadataBytes = 3 * fsutil.PageSize
		counted := store.GetUsage().DiskBytes
		if len(stored) > 0 {
			counted += 2 * fsutil.PageSize // The checksum file and the group file.
		}
		if measured := measureDiskUsage(t, store); measured < counted || measured > min(counted+metadataBytes, quotaBytes) {
			t.Fatalf("disk usage is %d bytes, and the store counts %d", measured, counted)
		}
	}
}

func TestAvailableBytesDoNotWaitForAHungFileSystem(t *testing.T) {
	t.Parallel()
	store, _ := openTestStore(t, t.TempDir(), Options{})
	store.allocator.freeSpace.Store(&freeSpaceMeasurement{limitBytes: 1 << 30})
	store.allocator.getFreeBytes = func(string) (int64, error) {
		<-t.Context().Done()
		return 0, nil
	}
	for range 2 {
		if store.GetAvailableBytes() == 0 {
			t.Fatal("no bytes are available, expected those of the last measurement")
		}
	}
}
