// Package logstore keeps a peer's witness log: a durable sequence of opaque
// records in one file. journal/witness-log.md compares it with the alternatives.
package logstore

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"custody/internal/base/fsutil"
)

// FileName is the log's file within its directory. It exists only while the log has records.
const FileName = "witness.log"

const (
	// growthSize is the granularity with which Append extends the file with zeros.
	// Overwriting them changes no file system metadata, which makes fdatasync cheaper.
	growthSize = 256 << 10
	// maxRetainedBufferSize bounds the buffer that is kept between appends.
	maxRetainedBufferSize = 2 * growthSize
)

// errRewriteIncomplete is returned by Append while the file is damaged, or it is unknown which file would survive a crash.
var errRewriteIncomplete = errors.New("the log is damaged or its last Rewrite failed, so a Rewrite must come first")

// Log is an open witness log. Its methods block, and are not safe for concurrent use.
type Log struct {
	path         string
	file         *os.File // nil if the log has no file.
	header       fileHeader
	end          int64 // Offset of the next frame.
	fileSize     int64
	tornSize     int // Of the remains of a torn append at end.
	buffer       []byte
	needsRewrite bool
	// unmigratedRecords are the contents of a version 1 file, which the next write replaces atomically. file is nil until then.
	unmigratedRecords [][]byte
	syncData          func(*os.File) error
	erasures          sync.WaitGroup
}

// Open opens the log in an existing directory and returns its records, which are durable unless NeedsRewrite reports true.
// It drops a torn last record, and neither creates nor changes the file.
//
// A nil record stands for records that damage has destroyed.
func Open(directory string) (*Log, [][]byte, error) {
	log := &Log{path: filepath.Join(directory, FileName), syncData: fsutil.SyncData}
	records, err := log.recoverRecords()
	if err != nil {
		return nil, nil, fmt.Errorf("open %s: %w", log.path, errors.Join(err, log.Close()))
	}
	return log, records, nil
}

// NeedsRewrite reports whether Append fails until a Rewrite succeeds: the log is damaged, or its records could not be made durable.
func (l *Log) NeedsRewrite() bool { return l.needsRewrite }

func (l *Log) recoverRecords() ([][]byte, error) {
	directoryErr := errors.Join(fsutil.RemoveTemporaryFiles(l.path), fsutil.SyncDirectory(filepath.Dir(l.path)))
	if fsutil.IgnoreUnwritable(directoryErr) != nil {
		return nil, directoryErr
	}
	openErr := l.openFile()
	if errors.Is(openErr, fs.ErrNotExist) {
		return nil, nil
	} else if fsutil.IgnoreUnwritable(openErr) != nil {
		return nil, openErr
	}
	decoded, err := readFile(l.path)
	if err != nil {
		return nil, err
	}
	l.tornSize = decoded.tornSize
	l.header, l.end, l.fileSize, l.needsRewrite = decoded.header, int64(decoded.end), int64(decoded.end), decoded.isDamaged() || directoryErr != nil || openErr != nil
	if l.header.sectorSize != sectorSize {
		l.unmigratedRecords = decoded.records
		return decoded.records, l.closeFile()
	}
	return decoded.records, nil
}

// ReadRecords returns the records of the log in directory without changing it. isComplete is false if the file has further bytes, damaged or torn.
func ReadRecords(directory string) (records [][]byte, isComplete bool, err error) {
	decoded, err := readFile(filepath.Join(directory, FileName))
	return decoded.records, !decoded.isDamaged() && decoded.tornSize == 0, err
}

func readFile(path string) (decodedFile, error) {
	file, err := fsutil.OpenDeviceReader(path)
	if err != nil {
		return decodedFile{}, err
	}
	defer file.Close()
	size, err := file.GetSize()
	if err != nil {
		return decodedFile{}, err
	}
	return decodeBestRead(func() ([]byte, []int64) { return fsutil.ReadPages(file, 0, size) })
}

// decodeBestRead reads twice, because one wrong read would pass for damage or for a shorter log.
func decodeBestRead(readContents func() (contents []byte, unreadableOffsets []int64)) (decodedFile, error) {
	first, firstErr := decodeFile(readContents())
	second, secondErr := decodeFile(readContents())
	if first.validCount > second.validCount || first.validCount == second.validCount && !first.isDamaged() {
		return first, cmp.Or(firstErr, secondErr)
	}
	return second, cmp.Or(firstErr, secondErr)
}

// openFile opens the log's file and makes its cached contents equal to those on the disk.
func (l *Log) openFile() (err error) {
	if l.file, err = os.OpenFile(l.path, os.O_RDWR, 0); err != nil {
		return err
	}
	fsutil.EnableDirectIO(l.file, sectorSize)
	return errors.Join(l.syncData(l.file), fsutil.DropCache(l.file))
}

// Append durably adds a record with one write and one fdatasync.
// After an error the record may or may not survive a crash. Repeating the call
// is safe: it writes the same sectors again, and so does not rely on a failed fsync.
func (l *Log) Append(record []byte) error {
	if err := l.appendRecord(record); err != nil {
		return fmt.Errorf("append %d bytes to the witness log: %w", len(record), err)
	}
	return nil
}

func (l *Log) appendRecord(record []byte) error {
	if l.needsRewrite {
		return errRewriteIncomplete
	}
	if err := checkRecordSizes(record); err != nil {
		return err
	}
	if l.file == nil {
		return l.replaceFile(append(slices.Clip(l.unmigratedRecords), record))
	}
	if err := l.clearTornTail(); err != nil {
		return err
	}
	frameEnd := l.end + int64(getFrameSize(len(record)))
	writeEnd := frameEnd
	if frameEnd > l.fileSize {
		writeEnd = fsutil.AlignUp(frameEnd, growthSize)
	}
	if _, err := l.file.WriteAt(l.encodeFrame(record, int(writeEnd-l.end)), l.end); err != nil {
		return err
	}
	if err := errors.Join(l.syncData(l.file), fsutil.CheckNotDeleted(l.file)); err != nil {
		return err
	}
	l.end, l.fileSize = frameEnd, max(l.fileSize, writeEnd)
	return nil
}

// clearTornTail durably restores the zeros that precede an append. A second torn frame over the remains would pass for a complete, damaged one.
func (l *Log) clearTornTail() error {
	if l.tornSize == 0 {
		return nil
	}
	if _, err := l.file.WriteAt(fsutil.NewAlignedBuffer(l.tornSize), l.end); err != nil {
		return err
	}
	if err := l.syncData(l.file); err != nil {
		return err
	}
	l.tornSize = 0
	return nil
}

// encodeFrame returns the next frame, padded with zeros to paddedSize.
func (l *Log) encodeFrame(record []byte, paddedSize int) []byte {
	buffer := l.buffer
	if len(buffer) < paddedSize {
		buffer = fsutil.NewAlignedBuffer(paddedSize)
		if paddedSize <= maxRetainedBufferSize {
			l.buffer = buffer
		}
	}
	length := copy(buffer, l.header.encodeFrameHeader(l.end, record))
	length += copy(buffer[length:], record)
	length += copy(buffer[length:getFrameSize(len(record))], padding)
	clear(buffer[length:paddedSize])
	return buffer[:paddedSize]
}

// Rewrite atomically and durably replaces all records. With none, it removes the file.
// After an error a crash leaves either the previous or the new records, and
// Append fails until a Rewrite succeeds.
func (l *Log) Rewrite(records [][]byte) error {
	if err := checkRecordSizes(records...); err != nil {
		return err
	}
	l.needsRewrite, l.unmigratedRecords = true, nil
	if err := l.replaceFile(records); err != nil {
		return fmt.Errorf("rewrite the witness log with %d records: %w", len(records), err)
	}
	l.needsRewrite = false
	return nil
}

// replaceFile leaves the log without an open file if it fails.
func (l *Log) replaceFile(records [][]byte) error {
	replaced := l.file
	if runtime.GOOS == "windows" || replaced == nil { // Windows cannot replace an open file.
		if err := l.closeFile(); err != nil {
			return err
		}
		return l.writeFile(records)
	}
	l.file = nil
	if err := l.writeFile(records); err != nil {
		return errors.Join(err, replaced.Close())
	}
	// Its free blocks would keep the member keys of deleted documents. No append waits for the erasure, whose failure leaves the log intact.
	l.erasures.Go(func() { _ = errors.Join(fsutil.EraseReplacedFile(replaced), replaced.Close()) })
	return nil
}

func (l *Log) writeFile(records [][]byte) error {
	if len(records) == 0 {
		l.buffer = nil
		return errors.Join(fsutil.RemoveTemporaryFiles(l.path), fsutil.RemoveFile(l.path))
	}
	l.header = newFileHeader(records)
	l.end, l.fileSize, l.tornSize = int64(l.header.baseSize), int64(l.header.baseSize), 0
	err := fsutil.ReplaceFile(l.path, 0o600, func(file io.Writer) error { return writeRecords(file, l.header, records) })
	if err == nil {
		err = l.openFile()
	}
	if err != nil {
		return errors.Join(err, l.closeFile())
	}
	l.unmigratedRecords = nil
	return nil
}

func writeRecords(file io.Writer, header fileHeader, records [][]byte) error {
	// A bufio.Writer retains its first error and returns it from Flush.
	writer := bufio.NewWriterSize(file, 64<<10)
	_, _ = writer.Write(header.encodeHeader())
	offset := int64(sectorSize)
	for _, record := range records {
		frameSize := getFrameSize(len(record))
		_, _ = writer.Write(header.encodeFrameHeader(offset, record))
		_, _ = writer.Write(record)
		_, _ = writer.Write(padding[:frameSize-frameHeaderSize-len(record)])
		offset += int64(frameSize)
	}
	return writer.Flush()
}

func checkRecordSizes(records ...[]byte) error {
	for _, record := range records {
		if len(record) > MaxRecordSize {
			return fmt.Errorf("record has %d bytes, expected at most %d", len(record), MaxRecordSize)
		}
	}
	return nil
}

// Close releases the file, once the replaced ones are erased. Every record is already durable.
func (l *Log) Close() error {
	l.erasures.Wait()
	if l.file == nil {
		return nil
	}
	return l.file.Close()
}

func (l *Log) closeFile() error {
	err := l.Close()
	l.file = nil
	return err
}
