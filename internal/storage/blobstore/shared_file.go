package blobstore

import (
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"

	"custody/internal/base/fsutil"
)

// diskFile is the part of a file that determines what survives a crash.
type diskFile interface {
	io.ReaderAt
	io.WriterAt
	SyncData() error
	// ReadDeviceAt is like ReadAt, but bypasses the page cache where the platform allows it.
	ReadDeviceAt(buffer []byte, offset int64) (int, error)
}

// deviceReader is the io.ReaderAt of ReadDeviceAt.
type deviceReader struct{ file diskFile }

func (r deviceReader) ReadAt(buffer []byte, offset int64) (int, error) {
	return r.file.ReadDeviceAt(buffer, offset)
}

type systemFile struct {
	*os.File
	device *fsutil.DeviceReader
}

func (f systemFile) ReadDeviceAt(buffer []byte, offset int64) (int, error) {
	return f.device.ReadAt(buffer, offset)
}

// SyncData also fails if the file was unlinked, because its contents would not survive a restart.
func (f systemFile) SyncData() error {
	if err := fsutil.SyncData(f.File); err != nil {
		return err
	}
	return fsutil.CheckNotDeleted(f.File)
}

// sharedFile lets concurrent writers share fsync calls.
//
// The kernel reports a write-back error to only one fsync and then discards the
// dirty pages, whoever wrote them. A failure therefore fails every writer that began before it.
type sharedFile struct {
	diskFile
	failureCount atomic.Uint64
	startedCount atomic.Uint64 // Of fsync calls.

	syncMutex   sync.Mutex
	lastFailure error
}

// writeMark is the failure count of a sharedFile before a sequence of writes.
type writeMark uint64

func (f *sharedFile) beginWrites() writeMark { return writeMark(f.failureCount.Load()) }

// syncWrites makes the caller's writes since mark durable.
func (f *sharedFile) syncWrites(mark writeMark) error {
	startedBefore := f.startedCount.Load()
	f.syncMutex.Lock()
	defer f.syncMutex.Unlock()
	// Any fsync that started while this call waited has covered its writes.
	if f.startedCount.CompareAndSwap(startedBefore, startedBefore+1) {
		if err := f.SyncData(); err != nil {
			f.lastFailure = err
			f.failureCount.Add(1)
		}
	}
	if f.beginWrites() != mark {
		return fmt.Errorf("the written bytes may not be durable: %w", f.lastFailure)
	}
	return nil
}

// zeroExtents overwrites the extents with zeros.
func (f *sharedFile) zeroExtents(extents extentSet) error {
	buffer := acquireBuffer()
	defer releaseBuffer(buffer)
	for _, remaining := range extents {
		zeros := (*buffer)[:min(remaining.getLength(), bufferSize)]
		clear(zeros)
		for ; remaining.getLength() > 0; remaining.start += bufferSize {
			if _, err := f.WriteAt(zeros[:min(remaining.getLength(), bufferSize)], remaining.start); err != nil {
				return err
			}
		}
	}
	return nil
}

// bufferSize is the size of each read and write buffer: four chunks and room for page alignment.
const bufferSize = 4*chunkSize + 2*fsutil.PageSize

var bufferPool = sync.Pool{New: func() any { return new(fsutil.NewAlignedBuffer(bufferSize)) }}

func acquireBuffer() *[]byte { return bufferPool.Get().(*[]byte) }

func releaseBuffer(buffer *[]byte) {
	if buffer != nil {
		bufferPool.Put(buffer)
	}
}
