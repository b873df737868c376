package blobstore

import (
	"errors"
	"io"
	"syscall"
	"testing"

	"custody/internal/base/fsutil"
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
