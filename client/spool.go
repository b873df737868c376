package client

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"custody/internal/base/fsutil"
)

// maxSpoolMemorySize is the size in bytes above which a spool moves to a temporary file.
const maxSpoolMemorySize = 1 << 20

// spool holds the encrypted body of a document between sealing and the last attempt to send it.
type spool struct {
	directory string
	memory    []byte
	file      *fsutil.TemporaryFile // Nil while the body is in memory.
	size      int64
	checksum  uint32 // Of the bytes that were written to file.
}

func (s *spool) Write(data []byte) (int, error) {
	s.size += int64(len(data))
	if s.size <= maxSpoolMemorySize {
		s.memory = append(s.memory, data...)
		return len(data), nil
	}
	if err := s.appendToFile(data); err != nil {
		return 0, fmt.Errorf("write the encrypted document to a temporary file: %w", err)
	}
	return len(data), nil
}

func (s *spool) appendToFile(data []byte) (err error) {
	if s.file == nil {
		if s.file, err = fsutil.CreateTemporaryFile(s.directory, "custody-spool-"); err != nil {
			return err
		}
		data, s.memory = append(s.memory, data...), nil
	}
	s.checksum = crc32.Update(s.checksum, crc32.IEEETable, data)
	_, err = s.file.Write(data)
	return err
}

func (s *spool) newReader() io.Reader {
	if s.file == nil {
		return bytes.NewReader(s.memory)
	}
	return &spoolReader{source: io.NewSectionReader(s.file, 0, s.size), expected: s.checksum}
}

// spoolReader fails instead of ending if the file does not have the bytes that were written to it.
type spoolReader struct {
	source           io.Reader
	expected, actual uint32
}

func (r *spoolReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	r.actual = crc32.Update(r.actual, crc32.IEEETable, buffer[:count])
	if errors.Is(err, io.EOF) && r.actual != r.expected {
		err = errors.New("the temporary file of the document reads back wrong: check the disk of TMPDIR")
	}
	return count, err
}

// closeFile deletes the temporary file, if there is one. A stream that is still reading it then fails.
func (s *spool) closeFile() {
	if s.file != nil {
		_ = s.file.Close()
	}
}
