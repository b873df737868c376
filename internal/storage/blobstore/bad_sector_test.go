package blobstore

import (
	"errors"
	"fmt"
	"io"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"custody/internal/base/fsutil"
	"custody/test/testassert"
)

// badSectorReader fails each read that includes the page at offset. The page cache returns the bytes before it, and direct I/O none.
type badSectorReader struct {
	io.ReaderAt
	offset       int64
	isCached     bool
	failureCount int
}

func (r *badSectorReader) ReadAt(buffer []byte, offset int64) (length int, err error) {
	if offset >= r.offset+fsutil.PageSize || offset+int64(len(buffer)) <= r.offset {
		return r.ReaderAt.ReadAt(buffer, offset)
	}
	if r.failureCount++; r.isCached {
		length, _ = r.ReaderAt.ReadAt(buffer[:max(r.offset-offset, 0)], offset)
	}
	return length, syscall.EIO
}

func TestBadSectorIsReadTwiceAndFailsOnlyItsOwnCopy(t *testing.T) {
	store, _ := openTestStore(t, t.TempDir(), Options{})
	labels := storeObjects(t, store, 1, 50_000, 50_000, 50_000)
	for _, isCached := range []bool{true, false} {
		reader := store.NewReader(testGroup, getRefs(labels...))
		first := &badSectorReader{ReaderAt: &store.objects, offset: 20 * fsutil.PageSize, isCached: isCached}
		device := &badSectorReader{ReaderAt: &store.objects, offset: first.offset}
		reader.decoder.objects = objectReaders{first, device}
		for index := range labels {
			requireEqual(t, "failure of the read", errors.Is(reader.CopyObject(io.Discard, index), ErrReadFailed), index == 1)
		}
		if reader.Close(); isCached {
			requireEqual(t, "failed read count", first.failureCount+device.failureCount, 2)
		}
	}
}

func TestKnownIssueEachReaderRepeatsABadSector(t *testing.T) {
	store, _ := openTestStore(t, t.TempDir(), Options{})
	labels := storeObjects(t, store, 1, 1000)
	sector := &badSectorReader{ReaderAt: store.objects.diskFile}
	store.objects.diskFile = badSectorFile{store.objects.diskFile, sector}
	for range 3 {
		testassert.RequireErrorIs(t, store.CopyRange(io.Discard, testGroup, labels[0].GetRef(), 0, -1), ErrReadFailed)
	}
	var violation error
	if sector.failureCount > 2 {
		violation = fmt.Errorf("%d reads of the sector failed, expected at most 2", sector.failureCount)
	}
	testassert.ExpectKnownIssue(t, violation)
}

type badSectorFile struct {
	diskFile
	reader *badSectorReader
}

func (f badSectorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return f.reader.ReadAt(buffer, offset)
}

func (f badSectorFile) ReadDeviceAt(buffer []byte, offset int64) (int, error) {
	return f.reader.ReadAt(buffer, offset)
}

type slowFailureReader struct{}

func (slowFailureReader) ReadAt([]byte, int64) (int, error) {
	time.Sleep(7 * time.Second)
	return 0, syscall.EIO
}

func TestOneSlowReadFailureDoesNotFailAnIntactCopy(t *testing.T) {
	store, _ := openTestStore(t, t.TempDir(), Options{})
	reader := store.NewReader(testGroup, getRefs(storeObjects(t, store, 1, 1000)...))
	defer reader.Close()
	reader.decoder.objects.cached = slowFailureReader{}
	synctest.Test(t, func(t *testing.T) { testassert.RequireErrorIs(t, reader.CopyObject(io.Discard, 0), nil) })
}
