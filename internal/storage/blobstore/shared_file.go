package blobstore

import (
	"errors"
	"fmt"
	"hash/crc32"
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
	// WriteSectorsAt writes whole logical sectors and no other part of their pages, or fails with errors.ErrUnsupported.
	WriteSectorsAt(data []byte, offset int64) error
}

// logicalSectorSize is the smallest write of most devices.
const logicalSectorSize = 512

// deviceReader is the io.ReaderAt of ReadDeviceAt.
type deviceReader struct{ file diskFile }

func (r deviceReader) ReadAt(buffer []byte, offset int64) (int, error) {
	return r.file.ReadDeviceAt(buffer, offset)
}

type systemFile struct {
	*os.File
	device *fsutil.DeviceReader
}

// newSystemFile closes file after an error.
func newSystemFile(file *os.File) (systemFile, error) {
	device, err := fsutil.OpenDeviceReader(file.Name())
	if err != nil {
		return systemFile{}, errors.Join(err, file.Close())
	}
	return systemFile{file, device}, nil
}

func (f systemFile) Close() error { return errors.Join(f.File.Close(), f.device.Close()) }

func (f systemFile) ReadDeviceAt(buffer []byte, offset int64) (int, error) {
	return f.device.ReadAt(buffer, offset)
}

func (f systemFile) WriteSectorsAt(data []byte, offset int64) (err error) {
	direct, err := os.OpenFile(f.Name(), os.O_WRONLY, 0)
	if err == nil {
		defer func() { err = errors.Join(err, direct.Close()) }()
		err = fsutil.CheckLinked(f.File) // The name may refer to another file by now.
	}
	if errors.Is(err, os.ErrNotExist) || err == nil && !fsutil.EnableDirectIO(direct, logicalSectorSize) {
		return errors.ErrUnsupported
	} else if err != nil {
		return err
	}
	aligned := fsutil.NewAlignedBuffer(len(data))
	defer clear(aligned)
	copy(aligned, data)
	_, err = direct.WriteAt(aligned, offset)
	return err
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

	hasKeys         bool // No buffer may retain its contents.
	largeReadBuffer fsutil.ContiguousBuffer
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

// readBack compares the device's contents with the IEEE CRC-32 of what was written.
// One wrong read does not show that the stored bytes are wrong, so it is repeated.
func (f *sharedFile) readBack(written extent, expectedChecksum uint32) (err error) {
	for range 2 {
		var checksum uint32
		if checksum, err = f.computeDeviceChecksum(written); err == nil && checksum == expectedChecksum {
			return nil
		}
	}
	return errors.Join(ErrReadBackFailed, err)
}

// computeDeviceChecksum reads a large extent in parts, so that concurrent read-backs take turns at largeReadBuffer.
func (f *sharedFile) computeDeviceChecksum(remaining extent) (checksum uint32, err error) {
	readPart := func(buffer []byte) {
		buffer = buffer[:min(remaining.getLength(), int64(len(buffer)))]
		_, err = io.ReadFull(io.NewSectionReader(deviceReader{f.diskFile}, remaining.start, remaining.getLength()), buffer)
		checksum, remaining.start = crc32.Update(checksum, crc32.IEEETable, buffer), remaining.start+int64(len(buffer))
		if f.hasKeys {
			clear(buffer)
		}
	}
	for remaining.getLength() > 0 && err == nil {
		if remaining.getLength() > bufferSize && !f.hasKeys {
			f.largeReadBuffer.UseBytes(readPart)
		} else {
			buffer := acquireBuffer()
			readPart(*buffer)
			releaseBuffer(buffer)
		}
	}
	return checksum, err
}

// bufferSize is the size of each read and write buffer: four chunks and space for page alignment.
const bufferSize = 4*chunkSize + 2*fsutil.PageSize

var bufferPool = sync.Pool{New: func() any { return new(fsutil.NewAlignedBuffer(bufferSize)) }}

func acquireBuffer() *[]byte { return bufferPool.Get().(*[]byte) }

func releaseBuffer(buffer *[]byte) {
	if buffer != nil {
		bufferPool.Put(buffer)
	}
}
