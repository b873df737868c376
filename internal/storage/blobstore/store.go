// Package blobstore keeps a holder's copies on disk.
//
// A store is two files in one directory: fixed-size slots with each copy's label
// and key, and the encrypted bytes. Freed space in both is reused in place.
// A third file, the ballast, only occupies space for wipes on a full file system.
// A fourth has a checksum that shows whether a start has read every label, and a fifth the groups that the labels belong to.
// Four rules define what survives a crash:
//
//  1. A copy exists if and only if its slot is valid.
//  2. A slot is written only after the copy's bytes are durable. Both are read back from the device.
//  3. A slot and its bytes are reused only after the slot is durably erased.
//  4. A write touches no 4 KiB sector with the bytes or the only slot of another copy.
//
// All methods block. A Store is safe for concurrent use and has no background activity.
package blobstore

import (
	"errors"
	"sync"
	"sync/atomic"

	"custody/internal/base/fsutil"
	"custody/internal/protocol"
)

// DefaultReserveBytes is a suitable Options.ReserveBytes for a peer.
const DefaultReserveBytes = 256 << 20

// Options limits a store's disk usage.
type Options struct {
	// QuotaBytes is the most disk space that the store's files occupy. Zero means no limit.
	// The files are sparse, so their apparent size may be larger.
	QuotaBytes int64
	// ReserveBytes is the free space that the store leaves on the file system, for the witness log.
	ReserveBytes int64
}

// Batch lists the copies that remain of one transfer.
type Batch struct {
	Group    protocol.GroupID
	Transfer protocol.TransferID
	StoredAt protocol.Timestamp
	Labels   []protocol.Label
	History  protocol.TimelineID
}

// Usage summarizes a store.
type Usage struct {
	CopyCount int
	DiskBytes int64 // Includes unfinished batches and space that is kept for reuse.
	// DamagedLabelCount is the number of slots that are set aside because they can be neither read nor repaired.
	DamagedLabelCount int
	// HasUnlabelledBytes tells that bytes are set aside. They may belong to a label that was misread as free.
	HasUnlabelledBytes bool
	// HasUnverifiedSlots tells that such a label may exist, because a slot is neither valid nor marked as free, or the labels differ from those of a Close.
	HasUnverifiedSlots bool
}

type batchID struct {
	group    protocol.GroupID
	transfer protocol.TransferID
}

// storedBatch is guarded by Store.mutex. It has no copies while it is being written and after its last wipe.
type storedBatch struct {
	id       batchID
	storedAt protocol.Timestamp
	history  protocol.TimelineID
	copies   []storedCopy // In the order of their bytes.
	// hasFailedWrite tells that the label file may lack some of the copies.
	hasFailedWrite bool
}

// findCopy returns the index of an object, or -1. It starts at hint, which makes lookups in order O(1).
func (b *storedBatch) findCopy(object protocol.ObjectID, hint int) int {
	for step := range b.copies {
		if index := (hint + step) % len(b.copies); b.copies[index].object == object {
			return index
		}
	}
	return -1
}

// copyHandle is a snapshot of a copy, which may since have been wiped.
type copyHandle struct {
	batch *storedBatch // nil if the store did not have the copy.
	index int
	storedCopy
}

// Store is an open directory of copies.
type Store struct {
	files           []systemFile
	labels, objects sharedFile
	allocator       allocator
	checksum        labelChecksum
	groups          groupIndex
	writeMeter      writeMeter
	isReadOnly      bool

	// wipeMutex keeps a slot from being freed and reused between a wipe's lookup and its write.
	wipeMutex    sync.Mutex
	staleBackups []*staleBackup // Guarded by wipeMutex.
	wipeQueue    wipeQueue

	retainsUnlabelledSpace atomic.Bool
	isMarked               atomic.Bool // Whether markedFileName exists.
	isDiscardingLabels     bool        // Guarded by allocator.mutex.

	mutex          sync.RWMutex // Never held during a system call.
	batches        map[batchID]*storedBatch
	copyCount      int
	duplicateSlots map[int64][]extent // The further slots of a copy, by its slotOffset.
}

// GetBusyBytes returns the disk space of the copies and of the unfinished batches. It never waits.
func (s *Store) GetBusyBytes() int64 { return s.allocator.busyBytes.Load() }

// GetAvailableBytes returns how many more object bytes fit within the quota and
// the file system, assuming objects of at least 4 KiB. It never waits for
// another operation or a hung file system, and queries the file system at most once a second.
func (s *Store) GetAvailableBytes() int64 {
	const smallObjectSize = 4096
	diskBytes := max(s.allocator.getAvailableBytes()-2*fsutil.PageSize, 0)
	diskBytes = max(diskBytes-s.GetRetainedBytes(), 0)
	return diskBytes / (smallObjectSize + tagSize + slotSize) * smallObjectSize
}

// GetUsage returns the current usage without a system call.
func (s *Store) GetUsage() Usage {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return Usage{
		CopyCount:          s.copyCount,
		DiskBytes:          s.allocator.busyBytes.Load() + s.allocator.idleBytes.Load(),
		DamagedLabelCount:  int(s.allocator.damagedLabelCount.Load()),
		HasUnlabelledBytes: s.allocator.hasUnlabelledBytes.Load(),
		HasUnverifiedSlots: s.allocator.hasUnverifiedSlots.Load() || s.hasMismatch(),
	}
}

// CheckFiles returns an error that matches fs.ErrNotExist if a file of the store was
// removed or replaced. The store then accepts no batch until it is opened again.
func (s *Store) CheckFiles() (err error) {
	for _, file := range s.files {
		err = errors.Join(err, fsutil.CheckLinked(file.File))
	}
	return err
}

// IsReadOnly reports whether Open found the file system unwritable. Every write then fails until the store is opened again.
func (s *Store) IsReadOnly() bool { return s.isReadOnly }

// Close releases the files. Operations in progress fail with an error that matches fs.ErrClosed.
func (s *Store) Close() error {
	checksumErr := s.saveChecksum(true) // A failure only leaves the next start without a valid checksum.
	s.pruneGroupIndex()
	err := s.closeFiles()
	s.closeGroupIndex()
	if checksumErr == nil && err == nil {
		s.saveCloseRecord()
	}
	return err
}

func (s *Store) closeFiles() (err error) {
	for _, file := range s.files {
		err = errors.Join(err, file.Close())
	}
	return err
}

func (s *Store) getObjectReaders() objectReaders {
	return objectReaders{cached: &s.objects, device: deviceReader{s.objects.diskFile}}
}

// findCopies returns one handle for each reference.
func (s *Store) findCopies(group protocol.GroupID, refs []protocol.CopyRef) []copyHandle {
	handles := make([]copyHandle, len(refs))
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	index := -1
	for i, ref := range refs {
		if batch := s.batches[batchID{group, ref.Transfer}]; batch != nil {
			if index = batch.findCopy(ref.Object, index+1); index >= 0 {
				handles[i] = copyHandle{batch: batch, index: index, storedCopy: batch.copies[index]}
			}
		}
	}
	return handles
}

// isReadable reports whether the copy is stored and no wipe of it is running.
func (s *Store) isReadable(handle *copyHandle) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if handle.batch == nil {
		return false
	}
	index := handle.batch.findCopy(handle.object, handle.index)
	return index >= 0 && !handle.batch.copies[index].isLocked
}

// isStored reports whether the copy has not been wiped, and therefore its bytes have not been reused.
func (s *Store) isStored(handle *copyHandle) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return handle.batch != nil && handle.batch.findCopy(handle.object, handle.index) >= 0
}
