package fsutil

import (
	"errors"
	"io"
	"os"
	"unsafe"
)

// DropCache evicts the clean pages of file from the page cache. After a failed
// fsync, Linux marks pages clean although the disk does not have their contents.
func DropCache(file *os.File) error { return dropCachedRange(file, 0, 0) }

// DeviceReader reads a file from its device. Only Linux bypasses the page cache. It is safe for concurrent use.
type DeviceReader struct {
	file     *os.File
	isDirect bool
	// skipsCache is false if a read must evict its range first. That alone would miss a large folio that extends beyond the range.
	skipsCache bool
}

// OpenDeviceReader opens an existing file.
func OpenDeviceReader(path string) (*DeviceReader, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	reader := &DeviceReader{file: file}
	reader.isDirect, reader.skipsCache = enableDirectReads(file)
	return reader, nil
}

// ReadAt implements io.ReaderAt. It copies the bytes unless buffer and offset are aligned to PageSize.
func (r *DeviceReader) ReadAt(buffer []byte, offset int64) (int, error) {
	start, end := AlignDown(offset, PageSize), AlignUp(offset+int64(len(buffer)), PageSize)
	if !r.skipsCache {
		_ = dropCachedRange(r.file, start, max(end-start, 1)) // After a failure the cache may answer.
	}
	if !r.isDirect {
		return r.file.ReadAt(buffer, offset)
	}
	if end-start == int64(len(buffer)) && uintptr(unsafe.Pointer(unsafe.SliceData(buffer)))%PageSize == 0 {
		return r.readPages(buffer, offset)
	}
	pages := NewAlignedBuffer(int(end - start))
	length, err := r.readPages(pages, start)
	if length = copy(buffer, pages[min(int(offset-start), length):length]); length == len(buffer) {
		return length, nil
	}
	return length, err
}

func (r *DeviceReader) readPages(pages []byte, offset int64) (int, error) {
	length, err := r.file.ReadAt(pages, offset)
	if length%PageSize != 0 {
		// The file ends within a page. ReadAt has tried to continue there, which direct I/O may refuse as unaligned.
		return length, io.EOF
	}
	return length, err
}

// GetSize returns the file's current size in bytes.
func (r *DeviceReader) GetSize() (int64, error) { return r.file.Seek(0, io.SeekEnd) }

// Close releases the file.
func (r *DeviceReader) Close() error { return r.file.Close() }

// ReadPages reads length bytes of file from offset, and continues after I/O errors.
// A page that cannot be read is zeros in contents, and its offset is in unreadableOffsets. Bytes beyond the file's end are zeros.
func ReadPages(file io.ReaderAt, offset, length int64) (contents []byte, unreadableOffsets []int64) {
	contents = make([]byte, length)
	if _, err := file.ReadAt(contents, offset); err == nil || errors.Is(err, io.EOF) {
		return contents, nil
	}
	for page := AlignDown(offset, PageSize); page < offset+length; page += PageSize {
		part := contents[max(page-offset, 0):min(page+PageSize-offset, length)]
		if _, err := file.ReadAt(part, max(page, offset)); err != nil && !errors.Is(err, io.EOF) {
			clear(part)
			unreadableOffsets = append(unreadableOffsets, page)
		}
	}
	return contents, unreadableOffsets
}
