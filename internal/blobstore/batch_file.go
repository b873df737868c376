package blobstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"custody/internal/fsutil"
)

func getBatchPath(directory string, id batchID) string {
	return filepath.Join(directory, fmt.Sprintf("%d-%d.%s", id.group, id.transfer, objectFileName))
}

// batchFile reads the object file of one batch at a time.
type batchFile struct {
	directory string
	id        batchID
	file      *os.File
}

func (f *batchFile) selectBatch(id batchID) (isChanged bool) {
	if isChanged = id != f.id; isChanged {
		f.closeFile()
		f.id = id
	}
	return isChanged
}

func (f *batchFile) ReadAt(buffer []byte, offset int64) (length int, err error) {
	if f.file == nil {
		if f.file, err = os.Open(getBatchPath(f.directory, f.id)); errors.Is(err, fs.ErrNotExist) {
			return 0, io.EOF
		} else if err != nil {
			return 0, err
		}
	}
	return f.file.ReadAt(buffer, offset)
}

func (f *batchFile) closeFile() {
	if f.file != nil {
		_ = f.file.Close()
		f.file = nil
	}
}

// freeBatchBytes removes the file of an empty batch, and otherwise punches the wiped pages out of it.
func (a *allocator) freeBatchBytes(batch *storedBatch, isEmpty bool, wiped extentSet) {
	path := getBatchPath(a.directory, batch.id)
	var freedBytes int64
	if isEmpty {
		_ = os.Remove(path) // Open removes a file that has no labels.
		freedBytes = batch.diskBytes.Swap(0)
	} else if file, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
		defer file.Close()
		for _, bytes := range wiped {
			if pages := bytes.getInnerPages(); pages.getLength() > 0 && fsutil.PunchHole(file, pages.start, pages.getLength()) == nil {
				freedBytes += pages.getLength()
			}
		}
		batch.diskBytes.Add(-freedBytes)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.objectBytes -= freedBytes
	a.publishUsage()
}

// loadBatchFiles counts the files of the batches and removes those of unfinished batches.
func (s *Store) loadBatchFiles() error {
	paths, err := filepath.Glob(filepath.Join(s.allocator.directory, "*."+objectFileName))
	for _, path := range paths {
		var id batchID
		_, _ = fmt.Sscanf(filepath.Base(path), "%d-%d", &id.group, &id.transfer)
		if batch := s.batches[id]; batch == nil {
			err = errors.Join(err, os.Remove(path))
		} else {
			batch.diskBytes.Store(batch.copies[len(batch.copies)-1].getExtent().getOuterPages().end)
			s.allocator.objectBytes += batch.diskBytes.Load()
		}
	}
	s.allocator.publishUsage()
	return err
}
