package blobstore

import (
	"bytes"
	"slices"
	"syscall"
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

// It destroys the page that both labels share when the wipe writes it. Every other write fails for lack of space.
func TestPowerFailureInAWipeOnAFullFileSystemLosesNoOtherLabel(t *testing.T) {
	directory := t.TempDir()
	store, file := openUnreliableStore(t, directory, labelFileName)
	labels := storeObjects(t, store, 1, 100, 100)
	sharedPage := int64(len(bytes.TrimRight(readFile(t, directory, labelFileName), "\x00"))-1) / fsutil.PageSize * fsutil.PageSize
	file.alterWrite = func(_ []byte, offset int64) error {
		if offset != sharedPage {
			return syscall.ENOSPC
		}
		labelFile := readFile(t, directory, labelFileName)
		copy(labelFile[offset:], bytes.Repeat([]byte{0xa5}, fsutil.PageSize))
		_, batches := openTestStore(t, createDirectory(t, labelFile, readFile(t, directory, objectFileName)), Options{})
		if !slices.Contains(collectLabels(batches), labels[1]) {
			t.Error("the copy that was not being wiped has no label")
		}
		return nil
	}
	testassert.RequireErrorIs(t, store.Wipe(testGroup, getRefs(labels[0])), syscall.ENOSPC)
}

func TestPowerFailureInTheRewriteOfAKeptBackupLosesNoOtherLabel(t *testing.T) {
	directory := t.TempDir()
	store, file := openUnreliableStore(t, directory, labelFileName)
	first, second := storeObjects(t, store, 1, 100, 100), storeObjects(t, store, 2, 100, 100)
	file.alterWrite = func(data []byte, offset int64) error {
		if offset == 0 {
			clear(data) // The pages of both batches.
		}
		return nil
	}
	testassert.RequireErrorIs(t, store.Wipe(testGroup, getRefs(first[0], second[0])), ErrReadBackFailed)
	file.alterWrite = func(data []byte, offset int64) error {
		labelFile := append(readFile(t, directory, labelFileName), make([]byte, len(data))...)
		clear(labelFile[offset:][:len(data)])
		recovered, _ := openTestStore(t, createDirectory(t, labelFile, readFile(t, directory, objectFileName)), Options{})
		requireReadable(t, recovered, second[1])
		return nil
	}
	testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(first[1])))
}
