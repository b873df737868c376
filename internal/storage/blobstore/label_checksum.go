package blobstore

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"custody/internal/base/fsutil"
	"custody/internal/protocol"
)

// An outdated label page looks like a free one. The file checksumFileName therefore has the XOR of the hashes of all stored copies,
// and a start that reads labels with that checksum has missed none. Any other contents prove nothing.
// Updates are not synced, so until Close the checksum includes the hash of the boot ID, and is invalid after a power failure.
const (
	checksumFileName = "checksum"
	checksumSize     = 8
)

// labelChecksum maintains checksumFileName.
type labelChecksum struct {
	path     string
	bootHash uint64
	// isVerified is set once no label that the store has not read can refer to its bytes.
	isVerified      atomic.Bool
	hasMismatchFile atomic.Bool
	matchesExpected atomic.Bool
	wasClosed       bool // The start found a valid closedFileName.

	// Guarded by Store.mutex.
	current      uint64 // Of the stored copies.
	loaded       uint64 // Of the labels that have been read from the label file.
	saved        uint64 // The contents of the file at the start.
	expected     uint64 // The checksum of mismatchFileName at the start.
	hasSavedFile bool
	// followsLabelFile is false if the label file was modified later, as by an earlier release. The checksum then explains no unverified slot.
	followsLabelFile bool

	fileMutex  sync.Mutex
	file       *os.File
	isReplaced bool // No power failure can restore the file of the last Close.
	isClosed   bool
}

// getBootHash is random if the system has no boot ID.
func getBootHash() uint64 {
	bootID, err := os.ReadFile(fsutil.BootIDPath)
	if err != nil || len(bootID) == 0 {
		bootID = []byte(rand.Text())
	}
	return hashBytes(bootID)
}

func hashBytes(contents []byte) uint64 {
	digest := sha256.Sum256(contents)
	return binary.LittleEndian.Uint64(digest[:])
}

func hashCopy(batch batchID, object protocol.ObjectID) uint64 {
	var buffer [len(object) + 8]byte
	binary.LittleEndian.PutUint64(buffer[copy(buffer[:], object[:]):], uint64(batch.transfer))
	return hashBytes(buffer[:])
}

// loadFile must precede the sync of directory.
func (c *labelChecksum) loadFile(directory string) {
	c.path, c.bootHash = filepath.Join(directory, checksumFileName), getBootHash()
	contents, err := os.ReadFile(c.path)
	c.isReplaced = errors.Is(err, fs.ErrNotExist)
	if err == nil && len(contents) == checksumSize {
		c.saved, c.hasSavedFile = binary.LittleEndian.Uint64(contents), true
	}
	checksumFile, checksumErr := os.Stat(c.path)
	labelFile, labelErr := os.Stat(filepath.Join(directory, labelFileName))
	c.followsLabelFile = checksumErr == nil && labelErr == nil && !checksumFile.ModTime().Before(labelFile.ModTime())
	c.loadMismatch()
	c.wasClosed = labelErr == nil && c.loadCloseRecord(labelFile)
}

// verifyChecksum must follow each read of labels. After Open it requires allocator.mutex.
func (s *Store) verifyChecksum() {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	c := &s.checksum
	c.matchesExpected.Store(c.expected != 0 && c.expected == c.loaded)
	if c.hasSavedFile && (c.saved == c.loaded || c.saved == c.loaded^c.bootHash) {
		s.allocator.matchesChecksum = c.followsLabelFile
		s.allocator.publishUsage()
		c.isVerified.Store(c.isVerified.Load() || !s.allocator.hasUnverifiedSlots.Load())
	}
	if !s.allocator.hasUnlabelledBytes.Load() {
		c.isVerified.Store(true)
	}
}

// saveChecksum removes the file if the store is empty, may lack a label, or cannot write it.
// After an error the file may lack a stored copy, which must then not be committed.
func (s *Store) saveChecksum(isClosing bool) error {
	c := &s.checksum
	c.fileMutex.Lock()
	defer c.fileMutex.Unlock()
	if c.isClosed {
		return fs.ErrClosed
	}
	s.mutex.RLock()
	checksum, isValid := c.current, s.copyCount > 0 && c.isVerified.Load()
	s.mutex.RUnlock()
	c.isClosed = isClosing
	if isClosing {
		defer c.closeFile()
	} else {
		checksum ^= c.bootHash
	}
	if c.file == nil {
		if err := s.CheckFiles(); err != nil { // The path may now be that of another store.
			return err
		}
	}
	s.updateMismatchFile()
	if !isClosing && !c.isReplaced {
		if err := c.removeFile(); err != nil {
			return err
		}
	}
	if !isValid || c.writeFile(checksum) != nil {
		return c.removeFile()
	}
	return nil
}

// writeFile requires fileMutex.
func (c *labelChecksum) writeFile(checksum uint64) (err error) {
	if c.file == nil {
		if c.file, err = os.OpenFile(c.path, os.O_WRONLY|os.O_CREATE, 0o600); err != nil {
			return err
		}
	}
	_, err = c.file.WriteAt(binary.LittleEndian.AppendUint64(nil, checksum), 0)
	return err
}

// removeFile requires fileMutex.
func (c *labelChecksum) removeFile() error {
	c.closeFile()
	if err := os.Remove(c.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if c.isReplaced {
		return nil
	}
	err := fsutil.SyncDirectory(filepath.Dir(c.path))
	c.isReplaced = err == nil
	return err
}

func (c *labelChecksum) closeFile() {
	if c.file != nil {
		_, c.file = c.file.Close(), nil
	}
}

// MayLackLabels reports whether a label that the store has not read may refer to the bytes that are set aside. It makes no system call.
func (s *Store) MayLackLabels() bool {
	return s.allocator.hasUnlabelledBytes.Load() && !s.checksum.isVerified.Load()
}
