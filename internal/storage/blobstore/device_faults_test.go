package blobstore

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"custody/internal/base/fsutil"
	"custody/internal/protocol"
	"custody/test/testassert"
)

// unreliableFile passes reads through the page cache to alterCachedRead, and writes to alterWrite, if they are set.
type unreliableFile struct {
	systemFile
	alterCachedRead, alterWrite func(data []byte, offset int64) error
}

func (f *unreliableFile) ReadAt(buffer []byte, offset int64) (int, error) {
	length, err := f.File.ReadAt(buffer, offset)
	if f.alterCachedRead != nil {
		if err := f.alterCachedRead(buffer[:length], offset); err != nil {
			return 0, err
		}
	}
	return length, err
}

// WriteAt completes a partial page by a read, as the kernel does.
func (f *unreliableFile) WriteAt(data []byte, offset int64) (int, error) {
	pages := extent{offset, offset + int64(len(data))}.getOuterPages()
	contents := make([]byte, pages.getLength())
	if len(contents) > len(data) {
		if _, err := f.ReadAt(contents, pages.start); errors.Is(err, syscall.EIO) {
			return 0, err
		}
	}
	copy(contents[offset-pages.start:], data)
	if f.alterWrite != nil {
		if err := f.alterWrite(contents, pages.start); err != nil {
			return 0, err
		}
	}
	_, err := f.File.WriteAt(contents, pages.start)
	return len(data), err
}

func openUnreliableStore(t *testing.T, directory, name string) (*Store, *unreliableFile) {
	unreliable := &unreliableFile{}
	store, _, err := openStore(directory, Options{}, func(file systemFile) diskFile {
		if filepath.Base(file.Name()) != name {
			return file
		}
		unreliable.systemFile = file
		return unreliable
	})
	testassert.RequireNoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return store, unreliable
}

func ignoreOffset(injectFault func([]byte) error) func([]byte, int64) error {
	return func(data []byte, _ int64) error { return injectFault(data) }
}

func TestWrongReadDuringAWipeErasesNoOtherLabel(t *testing.T) {
	labelFile, objectFile, labels := createFiles(t, slotsPerPage+4)
	for name, injectFault := range readFaults {
		directory := createDirectory(t, labelFile, objectFile)
		store, file := openUnreliableStore(t, directory, labelFileName)
		file.alterCachedRead = ignoreOffset(injectFault)
		testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(labels[0], labels[len(labels)-1])))
		_, batches := openTestStore(t, directory, Options{})
		requireEqual(t, "labels after "+name, collectLabels(batches), labels[1:len(labels)-1])
	}
}

func TestWipeReplacesAnUnreadableLabelSector(t *testing.T) {
	labelFile, objectFile, labels := createFiles(t, 1)
	directory, isUnreadable := createDirectory(t, labelFile, objectFile), false
	store, _ := openFaultyStore(t, directory, labelFileName, func([]byte, int64) error {
		if isUnreadable {
			return syscall.EIO
		}
		return nil
	})
	isUnreadable = true
	testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(labels...)))
	requireEqual(t, "scanned count", len(scanContents(t, directory).Copies), 0)
}

func TestBatchFailsIfTheDeviceStoresWrongLabels(t *testing.T) {
	store, file := openUnreliableStore(t, t.TempDir(), labelFileName)
	file.alterWrite = func(data []byte, _ int64) error { data[keyOffset] ^= 0xff; return nil }
	testassert.RequireErrorIs(t, writeBatch(store, createLabels(1, 100)), ErrReadBackFailed)
}

func TestWipeWhoseWriteDamagesASharedPageLosesNoOtherCopy(t *testing.T) {
	directory := t.TempDir()
	store, file := openUnreliableStore(t, directory, labelFileName)
	labels, unrelated := storeObjects(t, store, 1, 100, 100, 100), storeObjects(t, store, 2, 100, 100)
	file.alterWrite = func(data []byte, offset int64) error {
		if offset == 0 {
			clear(data[:fsutil.PageSize])
		}
		return nil
	}
	for range 20 {
		testassert.RequireErrorIs(t, store.Wipe(testGroup, getRefs(labels[0])), ErrReadBackFailed)
	}
	testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(unrelated[0])))
	reopened, _ := openTestStore(t, directory, Options{})
	requireReadable(t, reopened, labels[1:]...)
	if size := len(readFile(t, directory, labelFileName)); size > 4*fsutil.PageSize {
		t.Errorf("the label file has %d bytes after 20 failed wipes, expected two batches and two backups", size)
	}

	file.alterWrite = nil
	testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(labels[:2]...)))
	requireEqual(t, "scanned count", len(scanContents(t, directory).Copies), 2)
	testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(labels[2], unrelated[1])))
	requireEqual(t, "usage", store.GetUsage(), Usage{})
}

func TestWipeRewritesNoSharedPageIfItsBackupCannotBeAllocated(t *testing.T) {
	directory := t.TempDir()
	store, _ := openTestStore(t, directory, Options{})
	labels := storeObjects(t, store, 1, 100, 100)
	before := readFile(t, directory, labelFileName)
	readOnly := testassert.RequireValue(os.Open(filepath.Join(directory, labelFileName)))
	defer readOnly.Close()
	store.allocator.labels.file = readOnly
	testassert.RequireErrorIs(t, store.Wipe(testGroup, getRefs(labels[0])), syscall.EBADF)
	requireEqual(t, "label file", readFile(t, directory, labelFileName), before)
}

func TestCopyIsReadableAfterItsWipeFailed(t *testing.T) {
	store, file := openUnreliableStore(t, t.TempDir(), labelFileName)
	labels := storeObjects(t, store, 1, 100)
	file.alterWrite = func([]byte, int64) error { return syscall.EROFS }
	testassert.RequireErrorIs(t, store.Wipe(testGroup, getRefs(labels...)), syscall.EROFS)
	requireReadable(t, store, labels...)
}

func TestWrongPageInTheCacheDoesNotHideACopy(t *testing.T) {
	for name, injectFault := range readFaults {
		store, file := openUnreliableStore(t, t.TempDir(), objectFileName)
		labels := storeObjects(t, store, 1, 100, 3*chunkSize)
		file.alterCachedRead = ignoreOffset(injectFault)
		requireReadable(t, store, labels...)
		for _, listed := range testassert.RequireValue(store.ListCopies(labels[0].GetRef(), 1)) {
			requireEqual(t, "damage after "+name, listed.Damage.String(), "ok")
		}
	}
}

func TestScanReportsNoDamageAfterOneWrongRead(t *testing.T) {
	labelFile, objectFile, labels := createFiles(t, 1)
	wrongFile := bytes.Repeat([]byte{0}, len(objectFile))
	for _, verifiesContents := range []bool{false, true} {
		scan := scanner{
			options: ScanOptions{VerifyContents: verifiesContents}, labels: bytes.NewReader(labelFile),
			objects: objectReaders{cached: bytes.NewReader(wrongFile), device: bytes.NewReader(objectFile)},
		}
		scan.scanSlots(extent{0, fsutil.PageSize})
		requireEqual(t, "readable and unreadable counts", []int{len(scan.result.Copies), len(scan.result.Unreadable)}, []int{len(labels), 0})
	}
}

func TestBytesOfALabelThatReadsAsZerosStayWhileTheyAreRetained(t *testing.T) {
	labelFile, objectFile, labels := createFiles(t, slotsPerPage+1)
	isFaulty := true
	store, batches := openFaultyStore(t, createDirectory(t, labelFile, objectFile), labelFileName, func(buffer []byte, offset int64) error {
		if isFaulty && offset == 0 {
			clear(buffer[:min(len(buffer), fsutil.PageSize)])
		}
		return nil
	})
	store.RetainUnlabelledSpace(true)
	testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(collectLabels(batches)...)))
	requireEqual(t, "presence of unlabelled bytes", store.GetUsage().HasUnlabelledBytes, true)
	isFaulty = false
	store.ReloadLabels()
	requireReadable(t, store, labels[:slotsPerPage]...)
}

func TestRestartsBesideADamagedLabelLeakNoSpace(t *testing.T) {
	labelFile, objectFile, _ := createFiles(t, 2)
	copy(labelFile, "sixteen new bytes")
	directory := createDirectory(t, labelFile, objectFile)
	var diskBytes []int64
	for range 4 {
		store, _ := openTestStore(t, directory, Options{})
		testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(storeObjects(t, store, 2, 1<<20)...)))
		diskBytes = append(diskBytes, store.GetUsage().DiskBytes)
		testassert.RequireNoError(t, store.Close())
	}
	if slices.Max(diskBytes) > 1<<20 {
		t.Errorf("the disk usage after each start is %v, expected less than one wiped copy", diskBytes)
	}
}

func TestRetainedSpaceIsNotAvailable(t *testing.T) {
	const quotaBytes = 4 << 20
	store, _ := openTestStore(t, createDirectory(t, nil, make([]byte, quotaBytes/2)), Options{QuotaBytes: quotaBytes})
	store.RetainUnlabelledSpace(true)
	storeObjects(t, store, 1, store.GetAvailableBytes())
}

func TestWipeFreesTheBytesOfCopiesThatHaveABackup(t *testing.T) {
	labelFile, objectFile, labels := createFiles(t, 2)
	directory := createDirectory(t, slices.Concat(labelFile, labelFile), objectFile)
	store, _ := openTestStore(t, directory, Options{})
	testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(labels...)))
	testassert.RequireNoError(t, store.Close())
	requireEqual(t, "HasUnlabelledBytes", scanContents(t, directory).HasUnlabelledBytes, false)
}

// createStoreWithIdleSpace returns a closed store with one small copy in each of the label pages 0 and 4, and idleBytes of wiped bytes.
// Page 1 is a hole, page 2 is that of the wiped copy, and page 3 that of an interrupted transfer.
func createStoreWithIdleSpace(t *testing.T, idleBytes int64) (directory string, labels []protocol.Label) {
	directory = t.TempDir()
	store, _ := openTestStore(t, directory, Options{})
	labels = storeObjects(t, store, 1, 100)
	released, wiped := storeObjects(t, store, 2, 100), storeObjects(t, store, 3, idleBytes)
	testassert.RequireValue(writeBytes(store, createLabels(4, 100)))
	labels = append(labels, storeObjects(t, store, 5, 100)...)
	testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(released...)))
	testassert.RequireNoError(t, store.allocator.releaseIdlePages())
	testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(wiped...)))
	testassert.RequireNoError(t, store.Close())
	return directory, labels
}

// A holder retains the space for as long as a group names a copy that it lacks.
func TestMissingCopyDoesNotRetainTheSpaceOfWipedCopies(t *testing.T) {
	const quotaBytes = 4 << 20
	directory, labels := createStoreWithIdleSpace(t, quotaBytes/2)
	store, _ := openTestStore(t, directory, Options{QuotaBytes: quotaBytes})
	store.RetainUnlabelledSpace(true)
	requireEqual(t, "availability of the wiped space", store.GetAvailableBytes() > quotaBytes*3/4, true)
	requireReadable(t, store, append(labels, storeObjects(t, store, 6, store.GetAvailableBytes())...)...)
}

func TestNoBatchTakesTheBytesOfALabelThatReadsAsFree(t *testing.T) {
	const quotaBytes = 4 << 20
	for name, alterLabels := range map[string]func(labelFile []byte){
		"slot of zeros":     func(labelFile []byte) { clear(labelFile[:slotSize]) },
		"page of zeros":     func(labelFile []byte) { clear(labelFile[:fsutil.PageSize]) },
		"another free page": func(labelFile []byte) { copy(labelFile, labelFile[2*fsutil.PageSize:3*fsutil.PageSize]) },
	} {
		t.Run(name, func(t *testing.T) {
			directory, labels := createStoreWithIdleSpace(t, quotaBytes/2)
			intact, altered := readFile(t, directory, labelFileName), readFile(t, directory, labelFileName)
			alterLabels(altered)
			writeFirstLabelPage(t, directory, altered)
			store, _ := openTestStore(t, directory, Options{QuotaBytes: quotaBytes})
			store.RetainUnlabelledSpace(true)
			requireEqual(t, "HasUnverifiedSlots", store.GetUsage().HasUnverifiedSlots, true)
			testassert.RequireErrorIs(t, writeBatch(store, createLabels(6, quotaBytes*3/4)), ErrFull)
			writeFirstLabelPage(t, directory, intact)
			store.ReloadLabels()
			requireReadable(t, store, append(labels, storeObjects(t, store, 6, quotaBytes*3/4)...)...)
		})
	}
}

func writeFirstLabelPage(t *testing.T, directory string, labelFile []byte) {
	file := testassert.RequireValue(os.OpenFile(filepath.Join(directory, labelFileName), os.O_WRONLY, 0))
	_, err := file.Write(labelFile[:fsutil.PageSize])
	testassert.RequireNoError(t, errors.Join(err, file.Close()))
}

// Nothing but its label tells where the bytes of a copy are.
func TestKnownIssueLabelThatReadsAsZerosRetainsTheSpaceOfWipedCopies(t *testing.T) {
	const quotaBytes = 4 << 20
	directory, _ := createStoreWithIdleSpace(t, quotaBytes/2)
	writeFirstLabelPage(t, directory, make([]byte, fsutil.PageSize))
	store, _ := openTestStore(t, directory, Options{QuotaBytes: quotaBytes})
	store.RetainUnlabelledSpace(true)
	var violation error
	if availableBytes := store.GetAvailableBytes(); availableBytes < quotaBytes/2 {
		violation = fmt.Errorf("a store with two small copies has %d of %d bytes available", availableBytes, quotaBytes)
	}
	testassert.ExpectKnownIssue(t, violation)
}
