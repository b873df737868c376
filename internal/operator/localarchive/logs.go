package localarchive

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
)

const logTailSize = 2048

// openLog opens a log file for appending, and returns its size.
func openLog(path string) (*os.File, int64, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, 0, err
	}
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, info.Size(), nil
}

// hasReadyLine reports whether a line at or after offset starts with "ready".
func hasReadyLine(path string, offset int64) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	lines := bufio.NewScanner(io.NewSectionReader(file, offset, math.MaxInt64-offset))
	for lines.Scan() {
		if bytes.HasPrefix(lines.Bytes(), []byte("ready")) {
			return true
		}
	}
	return false
}

// readLogTail returns the last logTailSize bytes at or after offset, or the reason why they are unreadable.
func readLogTail(path string, offset int64) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return err.Error()
	}
	tail, err := io.ReadAll(io.NewSectionReader(file, max(offset, size-logTailSize), logTailSize))
	if err != nil {
		return err.Error()
	}
	return string(bytes.TrimSpace(tail))
}
