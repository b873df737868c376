package blobstore

import (
	"slices"
	"testing"

	"custody/internal/base/fsutil"
	"custody/internal/protocol"
	"custody/test/testassert"
)

func getFileSizes(store *Store) (sizes [2]int64) {
	for index, file := range store.files {
		sizes[index] = testassert.RequireValue(file.Stat()).Size()
	}
	return sizes
}

// storeGrowthBase stores enough labels and bytes for both files to grow by a surplus.
func storeGrowthBase(t *testing.T, store *Store) []protocol.Label {
	return storeObjects(t, store, 1, append(slices.Repeat([]int64{0}, 600), 9<<20)...)
}

func TestSmallBatchesGrowTheFilesInFewSteps(t *testing.T) {
	store, _ := openTestStore(t, t.TempDir(), Options{})
	stored, stepCount := storeGrowthBase(t, store), 0
	for transfer := range protocol.TransferID(100) {
		previousSizes := getFileSizes(store)
		stored = append(stored, storeObjects(t, store, 2+transfer, 100_000)...)
		if getFileSizes(store) != previousSizes {
			stepCount++
		}
	}
	if stepCount > 20 {
		t.Errorf("100 batches made the files grow %d times, expected at most 20", stepCount)
	}
	requireReadable(t, store, stored...)
	testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(stored...)))
	requireEqual(t, "disk bytes of the emptied store", store.GetUsage().DiskBytes, int64(0))
}

func TestCrashDuringAGrowthWithSurplusLosesNothing(t *testing.T) {
	var store *recordedStore
	expected, checkCrashStates := expectation{}, func() {}
	store = openRecordedStore(t, func() { checkCrashStates() })
	expected.setRequired(storeGrowthBase(t, store.Store), true)
	checkCrashStates = func() { store.checkCrashStates(t, expected) }
	for transfer := range protocol.TransferID(2) { // The second uses the surplus of the first.
		labels := createLabels(2+transfer, 5000)
		expected.setRequired(labels, false)
		testassert.RequireNoError(t, writeBatch(store.Store, labels))
		expected.setRequired(labels, true)
		checkCrashStates()
		requireEqual(t, "both files have a surplus", min(store.allocator.labels.idleBytes, store.allocator.objects.idleBytes) >= fsutil.PageSize, true)
	}
}

func TestSurplusSlotsHaveMarkersAndReplaceNoConcurrentLabel(t *testing.T) {
	var store *recordedStore
	var stored []protocol.Label
	afterWrite := func() {}
	store = openRecordedStore(t, func() { afterWrite() })
	stored = storeGrowthBase(t, store.Store)
	afterWrite = func() { // The markers of the batch itself are written, and those of its surplus are not.
		afterWrite = func() {}
		stored = append(stored, storeObjects(t, store.Store, 3, 5000)...)
	}
	last := storeObjects(t, store.Store, 2, 5000)
	reopened, batches := openTestStore(t, createDirectory(t, store.labelFile.durable, store.objectFile.durable), Options{})
	requireEqual(t, "label count", len(collectLabels(batches)), len(stored)+len(last))
	requireEqual(t, "HasUnverifiedSlots", reopened.GetUsage().HasUnverifiedSlots, false)
}

func TestFluctuatingLoadStopsReleasingItsSpace(t *testing.T) {
	store, _ := openTestStore(t, t.TempDir(), Options{})
	const idleLimit = 1 << 20
	store.allocator.objects.minIdleLimit = idleLimit
	resident := storeObjects(t, store, 1, 100)
	storeAndWipe := func(transfer protocol.TransferID, size int64) (idleBytes int64) {
		testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(storeObjects(t, store, transfer, size)...)))
		return store.allocator.objects.idleBytes
	}
	requireEqual(t, "idle bytes after the first wipe", storeAndWipe(2, 2*idleLimit), int64(idleLimit/2))
	requireEqual(t, "the second wipe retains its space", storeAndWipe(3, 2*idleLimit) >= 2*idleLimit, true)
	for transfer := range protocol.TransferID(3) {
		requireEqual(t, "the retained space is bounded", storeAndWipe(4+transfer, 8*idleLimit) <= (1+maxRegrownFactor)*idleLimit, true)
	}
	testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(resident...)))
	requireEqual(t, "disk bytes of the emptied store", store.GetUsage().DiskBytes, int64(0))
}
