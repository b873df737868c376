package blobstore

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"custody/internal/base/fsutil"
)

// A power failure or a kill also leaves labels that do not match checksumFileName, so that mismatch is no evidence of damage.
// Close therefore writes closedFileName, with the checksum and the modification time of the label file. That record is valid
// while the time is unchanged, which excludes a write by an earlier release. Open removes the file, or renames it to
// mismatchFileName if the labels contradict it. Its checksum follows later writes, but not atomically, so a match
// only ends the damage, and is no proof. So do the release of the unlabelled bytes, and the volunteer's order.
const (
	closedFileName   = "closed"
	mismatchFileName = "mismatch"
	closeRecordSize  = 2 * checksumSize
)

func encodeCloseRecord(checksum uint64, labelFile fs.FileInfo) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, checksum), uint64(labelFile.ModTime().UnixNano()))
}

// loadMismatch takes an unreadable file for one that no labels match.
func (c *labelChecksum) loadMismatch() {
	contents, err := os.ReadFile(filepath.Join(filepath.Dir(c.path), mismatchFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	c.hasMismatchFile.Store(true)
	c.hasSavedFile = false // It may be as outdated as the labels.
	if len(contents) >= checksumSize {
		c.expected = binary.LittleEndian.Uint64(contents)
	}
}

// loadCloseRecord replaces the saved checksum by that of closedFileName, if its record is valid.
func (c *labelChecksum) loadCloseRecord(labelFile fs.FileInfo) (isValid bool) {
	contents, err := os.ReadFile(filepath.Join(filepath.Dir(c.path), closedFileName))
	if err != nil || len(contents) != closeRecordSize {
		return false
	}
	checksum := binary.LittleEndian.Uint64(contents)
	if isValid = slices.Equal(contents, encodeCloseRecord(checksum, labelFile)); isValid {
		c.saved, c.hasSavedFile, c.followsLabelFile = checksum, true, true
	}
	return isValid
}

// consumeCloseRecord must follow the first read of the labels. After an error the next write of a label invalidates the record.
func (s *Store) consumeCloseRecord() {
	c, directory := &s.checksum, s.allocator.directory
	// A damaged or zeroed label explains a mismatch, and is itself found at each start.
	if c.wasClosed && s.MayLackLabels() && s.allocator.damagedLabelCount.Load() == 0 && !s.HasZeroedLabels() {
		c.expected = c.saved
		c.hasMismatchFile.Store(true)
		c.matchesExpected.Store(false)
		if os.Rename(filepath.Join(directory, closedFileName), filepath.Join(directory, mismatchFileName)) == nil {
			_ = fsutil.SyncDirectory(directory)
		}
		return
	}
	_ = removeFiles(directory, closedFileName)
	s.updateMismatchFile()
}

// hasMismatch reports whether the labels have contradicted the record of a Close.
func (s *Store) hasMismatch() bool {
	return s.checksum.hasMismatchFile.Load() && !s.checksum.matchesExpected.Load() && s.MayLackLabels()
}

// updateMismatchFile removes that file, or writes the checksum of the stored and the unread labels. A later call repeats it after an error.
func (s *Store) updateMismatchFile() {
	c := &s.checksum
	if !c.hasMismatchFile.Load() {
		return
	}
	if !s.hasMismatch() {
		c.hasMismatchFile.Store(removeFiles(s.allocator.directory, mismatchFileName) != nil)
		return
	}
	s.mutex.RLock()
	checksum := c.current ^ c.expected ^ c.loaded
	s.mutex.RUnlock()
	if file, err := os.OpenFile(filepath.Join(s.allocator.directory, mismatchFileName), os.O_WRONLY, 0); err == nil {
		_, _ = file.Write(binary.LittleEndian.AppendUint64(nil, checksum))
		_, _ = fsutil.SyncData(file), file.Close()
	}
}

// saveCloseRecord must follow closeFiles, after which no write of a label begins. A failure only leaves the next start without evidence.
func (s *Store) saveCloseRecord() {
	checksum, isExact := s.getExactChecksum()
	if labelFile, err := os.Stat(filepath.Join(s.allocator.directory, labelFileName)); err == nil && isExact {
		_ = os.WriteFile(filepath.Join(s.allocator.directory, closedFileName), encodeCloseRecord(checksum, labelFile), 0o600)
	}
}

// getExactChecksum reports false if the store is empty, or if an unread label or a running or failed write can make the label file differ.
func (s *Store) getExactChecksum() (checksum uint64, isExact bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, batch := range s.batches {
		if len(batch.copies) == 0 || batch.hasFailedWrite || slices.ContainsFunc(batch.copies, func(stored storedCopy) bool { return stored.isWiping }) {
			return 0, false
		}
	}
	return s.checksum.current, s.copyCount > 0 && s.checksum.isVerified.Load()
}

// removeFiles durably removes those of names that exist in directory.
func removeFiles(directory string, names ...string) error {
	for _, name := range names {
		err := os.Remove(filepath.Join(directory, name))
		if err == nil {
			err = fsutil.SyncDirectory(directory)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
