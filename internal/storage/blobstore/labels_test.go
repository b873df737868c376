package blobstore

import (
	"bytes"
	"encoding/binary"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"custody/internal/base/fsutil"
	"custody/internal/protocol"
	"custody/internal/storage/crc"
	"custody/test/testassert"
)

const slotsPerPage = fsutil.PageSize / slotSize

// faultyFile passes each read from the device through alterRead.
type faultyFile struct {
	systemFile
	alterRead func(buffer []byte, offset int64) error
}

func (f faultyFile) ReadDeviceAt(buffer []byte, offset int64) (int, error) {
	length, err := f.systemFile.ReadDeviceAt(buffer, offset)
	if err := f.alterRead(buffer[:length], offset); err != nil {
		return 0, err
	}
	return length, err
}

func openFaultyStore(t *testing.T, directory, faultyName string, alterRead func([]byte, int64) error) (*Store, []Batch) {
	store, batches, err := openStore(directory, Options{}, func(file systemFile) diskFile {
		if filepath.Base(file.Name()) == faultyName {
			return faultyFile{file, alterRead}
		}
		return file
	})
	testassert.RequireNoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return store, batches
}

// createFiles returns the files of a store with count small copies.
func createFiles(t *testing.T, count int) (labelFile, objectFile []byte, labels []protocol.Label) {
	directory := t.TempDir()
	store, _ := openTestStore(t, directory, Options{})
	labels = storeObjects(t, store, 1, slices.Repeat([]int64{100}, count)...)
	return readFile(t, directory, labelFileName), readFile(t, directory, objectFileName), labels
}

func TestEveryFlippedBitOfASlotIsRepaired(t *testing.T) {
	labelFile, objectFile, labels := createFiles(t, 8*slotSize)
	for bit := range 8 * slotSize {
		labelFile[bit*slotSize+bit/8] ^= 1 << (bit % 8)
	}
	copy(labelFile[8*digestOffset*slotSize+digestOffset:], "a longer error in the digest")
	directory := createDirectory(t, labelFile, objectFile)
	requireEqual(t, "scanned count", len(scanContents(t, directory).Copies), len(labels))
	store, batches := openTestStore(t, directory, Options{})
	requireEqual(t, "labels", collectLabels(batches), labels)
	requireReadable(t, store, labels...)
	requireEqual(t, "label file", readFile(t, directory, labelFileName), labelFile)
	testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(labels...)))
	requireEqual(t, "usage", store.GetUsage(), Usage{})
}

func TestDamagedSlotAndItsBytesAreSetAside(t *testing.T) {
	for name, damageSlot := range map[string]func(encoded []byte){
		"overwritten object ID": func(encoded []byte) { copy(encoded, "sixteen new bytes") },
		"unknown size": func(encoded []byte) {
			binary.LittleEndian.PutUint64(encoded[32:], protocol.MaxObjectSize+1)
			binary.LittleEndian.PutUint32(encoded[checksumOffset:], crc.ComputeChecksum(encoded[:checksumOffset]))
		},
	} {
		t.Run(name, func(t *testing.T) {
			labelFile, objectFile, labels := createFiles(t, 4)
			damageSlot(labelFile)
			directory := createDirectory(t, labelFile, objectFile)
			store, batches := openTestStore(t, directory, Options{})
			requireEqual(t, "labels", collectLabels(batches), labels[1:])
			requireReadable(t, store, labels[1:]...)
			testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(labels...)))
			testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(storeObjects(t, store, 2, 100, 100)...)))
			requireEqual(t, "slot", readFile(t, directory, labelFileName)[:slotSize], labelFile[:slotSize])
			requireEqual(t, "bytes", readFile(t, directory, objectFileName)[:100+tagSize], objectFile[:100+tagSize])
			requireEqual(t, "reported damage", store.GetUsage().DamagedLabelCount, 1)
			requireEqual(t, "scanned damage", scanContents(t, directory).DamagedLabelCount, 1)

			testassert.RequireNoError(t, store.DiscardDamagedLabels())
			requireEqual(t, "usage", store.GetUsage(), Usage{})
			requireEqual(t, "size of the files", len(readFile(t, directory, labelFileName))+len(readFile(t, directory, objectFileName)), 0)
		})
	}
}

var readFaults = map[string]func(page []byte) error{
	"zeros":   func(page []byte) error { clear(page); return nil },
	"garbage": func(page []byte) error { copy(page, bytes.Repeat([]byte{0xff}, len(page))); return nil },
	"EIO":     func([]byte) error { return syscall.EIO },
}

func TestOneWrongReadOfTheLabelsHidesNoCopy(t *testing.T) {
	labelFile, objectFile, labels := createFiles(t, 100)
	for name, injectFault := range readFaults {
		for wrongIndex := range 2 {
			readIndex := -1
			store, batches := openFaultyStore(t, createDirectory(t, labelFile, objectFile), labelFileName, func(buffer []byte, _ int64) error {
				if readIndex++; readIndex == wrongIndex {
					return injectFault(buffer)
				}
				return nil
			})
			requireEqual(t, "labels after "+name, collectLabels(batches), labels)
			requireEqual(t, "damage after "+name, store.GetUsage().DamagedLabelCount, 0)
		}
	}
}

func TestCopiesReturnWhenTheirLabelSectorIsReadableAgain(t *testing.T) {
	labelFile, objectFile, labels := createFiles(t, 100)
	for name, injectFault := range readFaults {
		t.Run(name, func(t *testing.T) {
			isFaulty := true
			store, batches := openFaultyStore(t, createDirectory(t, labelFile, objectFile), labelFileName, func(buffer []byte, offset int64) error {
				if isFaulty && offset == 0 {
					return injectFault(buffer[:fsutil.PageSize])
				}
				return nil
			})
			hidden, visible := labels[:slotsPerPage], labels[slotsPerPage:]
			requireEqual(t, "labels", collectLabels(batches), visible)
			requireReadable(t, store, visible...)
			added := storeObjects(t, store, 2, 5000, 100)
			testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(visible...)))

			isFaulty = false
			store.ReleaseUnlabelledSpace()
			testassert.RequireNoError(t, store.DiscardDamagedLabels())
			requireEqual(t, "reloaded labels", collectLabels(store.ReloadLabels()), hidden)
			requireReadable(t, store, slices.Concat(hidden, added)...)
			testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(slices.Concat(hidden, added)...)))
			requireEqual(t, "usage", store.GetUsage(), Usage{})
		})
	}
}

func TestBatchFailsOnlyIfTheDeviceKeepsReturningWrongBytes(t *testing.T) {
	for name, injectFault := range readFaults {
		for wrongCount, expectedErr := range []error{nil, nil, ErrReadBackFailed} {
			store, _ := openFaultyStore(t, t.TempDir(), objectFileName, func(buffer []byte, _ int64) error {
				if wrongCount--; wrongCount >= 0 {
					return injectFault(buffer[100:116])
				}
				return nil
			})
			testassert.RequireErrorIs(t, writeBatch(store, createLabels(1, 100, 5000)), expectedErr)
			requireEqual(t, "presence of copies after "+name, store.GetUsage().CopyCount > 0, expectedErr == nil)
		}
	}
}
