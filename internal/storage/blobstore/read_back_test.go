package blobstore

import (
	"bytes"
	"hash/crc32"
	"testing"

	"custody/internal/base/fsutil"
	"custody/test/testassert"
)

// observedDeviceFile passes the result of each device read to onRead, which may change it.
type observedDeviceFile struct {
	diskFile
	onRead func(data []byte, offset int64)
}

func (f observedDeviceFile) ReadDeviceAt(buffer []byte, offset int64) (int, error) {
	length, err := f.diskFile.ReadDeviceAt(buffer, offset)
	f.onRead(buffer[:length], offset)
	return length, err
}

func TestLargeObjectIsReadBackWhileItArrives(t *testing.T) {
	store, _ := openTestStore(t, t.TempDir(), Options{})
	labels := createLabels(1, 2*maxUnsyncedBytes+2<<20)
	var verified extentSet
	store.objects.diskFile = observedDeviceFile{store.objects.diskFile, func(data []byte, offset int64) {
		verified.addExtent(extent{offset, offset + int64(len(data))})
	}}
	writer, err := store.CreateBatch(testGroup, 1, labels)
	testassert.RequireErrorIs(t, err, nil)
	defer writer.Discard()
	testassert.RequireErrorIs(t, writer.WriteObject(0, newContentsReader(labels[0])), nil)
	if remaining := labels[0].Size - verified.getLength(); remaining > maxUnsyncedBytes {
		t.Errorf("%d bytes remain for the last read-back, expected at most %d", remaining, maxUnsyncedBytes)
	}
	_, err = writer.SyncBytes()
	testassert.RequireErrorIs(t, err, nil)
	requireEqual(t, "verified byte count", verified.getOverlapLength(writer.verified[0].getExtent()), getEncryptedSize(labels[0].Size))
}

func TestDamageInAnyPartOfALargeObjectFailsItsBatch(t *testing.T) {
	for _, damagedOffset := range []int64{1 << 20, maxUnsyncedBytes + 1<<20} {
		store, _ := openTestStore(t, t.TempDir(), Options{})
		store.objects.diskFile = observedDeviceFile{store.objects.diskFile, func(data []byte, offset int64) {
			if offset <= damagedOffset && damagedOffset < offset+int64(len(data)) {
				data[damagedOffset-offset]++
			}
		}}
		testassert.RequireErrorIs(t, writeBatch(store, createLabels(1, maxUnsyncedBytes+2<<20)), ErrReadBackFailed)
	}
}

func TestCopyThatIsIntactOnlyInThePageCacheIsReadableAfterAnIOError(t *testing.T) {
	store, _ := openTestStore(t, t.TempDir(), Options{})
	unreadable, cached := storeObjects(t, store, 1, 1000)[0], storeObjects(t, store, 2, 1000)[0]
	file := observedDeviceFile{store.objects.diskFile, func(data []byte, _ int64) { clear(data) }}
	store.objects.diskFile = badSectorFile{file, &badSectorReader{ReaderAt: file}}
	testassert.RequireErrorIs(t, readCopy(store, unreadable), ErrReadFailed)
	store.objects.diskFile = file
	testassert.RequireErrorIs(t, readCopy(store, cached), nil)
}

// The buffer of large read-backs is reused, so it may still have the expected bytes when a read returns none.
func TestShortReadFailsALargeReadBack(t *testing.T) {
	store, _ := openTestStore(t, t.TempDir(), Options{})
	contents := bytes.Repeat([]byte{7}, fsutil.ContiguousBufferSize)
	written, checksum := extent{0, int64(len(contents))}, crc32.ChecksumIEEE(contents)
	testassert.RequireValue(store.objects.WriteAt(contents, 0))
	testassert.RequireErrorIs(t, store.objects.readBack(written, checksum), nil)
	testassert.RequireErrorIs(t, store.files[0].Truncate(written.end-fsutil.PageSize), nil)
	testassert.RequireErrorIs(t, store.objects.readBack(written, checksum), ErrReadBackFailed)
}

func TestLargeBatchIsReadBackInFewRequests(t *testing.T) {
	store, _ := openTestStore(t, t.TempDir(), Options{})
	var readCount int
	store.objects.diskFile = observedDeviceFile{store.objects.diskFile, func([]byte, int64) { readCount++ }}
	testassert.RequireErrorIs(t, writeBatch(store, createLabels(1, 3<<20)), nil)
	requireEqual(t, "read count", readCount, 2)
}
