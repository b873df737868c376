package blobstore

import (
	"bytes"
	"slices"
	"testing"

	"custody/internal/base/fsutil"
	"custody/internal/protocol"
	"custody/test/testassert"
)

// destroyDirtySectors returns the durable contents, with each physical sector that has an unsynchronized write filled with one byte.
func (f *recordingFile) destroyDirtySectors(filler byte) []byte {
	current := f.readContents()
	state := make([]byte, len(current))
	copy(state, f.durable)
	for offset := 0; offset < len(state); offset += fsutil.PageSize {
		if sector := state[offset:][:fsutil.PageSize]; !bytes.Equal(sector, current[offset:][:fsutil.PageSize]) {
			copy(sector, bytes.Repeat([]byte{filler}, fsutil.PageSize))
		}
	}
	return state
}

func TestPowerFailureThatDestroysALabelSectorLosesNoOtherCopy(t *testing.T) {
	var store *recordedStore
	var required []protocol.Label
	store = openRecordedStore(t, func() {
		for _, labelFile := range [][]byte{store.labelFile.destroyDirtySectors(0), store.labelFile.destroyDirtySectors(0xa5), store.labelFile.durable} {
			directory := createDirectory(t, labelFile, store.objectFile.durable)
			recovered, batches := openTestStore(t, directory, Options{})
			requireReadable(t, recovered, required...)
			labels := collectLabels(batches)
			requireEqual(t, "scanned copy count", len(scanContents(t, directory).Copies), len(labels))
			for index, label := range labels[:min(len(labels), 2)] {
				testassert.RequireNoError(t, recovered.Wipe(testGroup, getRefs(label)))
				requireEqual(t, "scanned copy count after a wipe", len(scanContents(t, directory).Copies), len(labels)-index-1)
			}
			testassert.RequireNoError(t, recovered.Wipe(testGroup, getRefs(labels...)))
			requireEqual(t, "scanned copy count after all wipes", len(scanContents(t, directory).Copies), 0)
			testassert.RequireNoError(t, recovered.Close())
		}
	})
	required = storeObjects(t, store.Store, 1, slices.Repeat([]int64{100, 0}, slotsPerPage-10)...)
	required = append(required, storeObjects(t, store.Store, 2, 100, 100)...)
	for _, count := range []int{1, slotsPerPage, 12, 1} {
		wiped := required[:count]
		required = required[count:]
		testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(wiped...)))
	}
	requireEqual(t, "usage", store.GetUsage(), Usage{})
}
