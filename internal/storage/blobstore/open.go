package blobstore

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"custody/internal/base/fsutil"
)

// The idle space that the files may retain however few copies they hold.
const (
	minIdleLabelLimit  = 256 << 10
	minIdleObjectLimit = 32 << 20
)

// See fileSpace.minSurplus.
const (
	minLabelSurplus  = 16 << 10
	minObjectSurplus = 512 << 10
)

// Open opens the store in an existing directory, which only one process may use at a time.
// It returns every batch, ordered by group and transfer, and makes them durable if the disk can be written.
// It changes no byte of the label and object files.
func Open(directory string, options Options) (*Store, []Batch, error) {
	return openStore(directory, options, func(file systemFile) diskFile { return file })
}

func openStore(directory string, options Options, wrapFile func(systemFile) diskFile) (*Store, []Batch, error) {
	store := &Store{batches: map[batchID]*storedBatch{}, duplicateSlots: map[int64][]extent{}}
	var batches []Batch
	err := store.openFiles(directory, options, wrapFile)
	if err == nil {
		batches, err = store.loadCopies()
	}
	if err != nil {
		return nil, nil, fmt.Errorf("open the copies in %s: %w", directory, errors.Join(err, store.closeFiles()))
	}
	store.consumeCloseRecord()
	return store, batches, nil
}

func (s *Store) openFiles(directory string, options Options, wrapFile func(systemFile) diskFile) error {
	if options.QuotaBytes < 0 || options.ReserveBytes < 0 {
		return fmt.Errorf("QuotaBytes is %d and ReserveBytes is %d, expected neither to be negative", options.QuotaBytes, options.ReserveBytes)
	}
	if err := checkFormatVersion(directory); err != nil {
		return err
	}
	for _, name := range []string{objectFileName, labelFileName} {
		file, isReadOnly, err := fsutil.OpenOrCreate(filepath.Join(directory, name), 0o600)
		if err != nil {
			return err
		}
		s.isReadOnly = s.isReadOnly || isReadOnly
		opened, err := newSystemFile(file)
		if err != nil {
			return err
		}
		s.files = append(s.files, opened)
		if err := errors.Join(fsutil.IgnoreUnwritable(wrapFile(opened).SyncData()), fsutil.DropCache(file)); err != nil {
			return err
		}
	}
	objectFile, labelFile := s.files[0].File, s.files[1].File
	s.objects.diskFile, s.labels.diskFile = wrapFile(s.files[0]), wrapFile(s.files[1])
	s.labels.hasKeys = true
	s.allocator = allocator{
		getFreeBytes:           fsutil.GetFreeBytes,
		isHole:                 fsutil.IsHole,
		directory:              directory,
		limitBytes:             getUsageLimit(options.QuotaBytes),
		reserveBytes:           options.ReserveBytes,
		releaseUnlabelledSpace: s.reclaimUnlabelledSpace,
		labels:                 fileSpace{file: labelFile, minIdleLimit: minIdleLabelLimit, minSurplus: minLabelSurplus, overwritesInPlace: true},
		objects:                fileSpace{file: objectFile, minIdleLimit: minIdleObjectLimit, minSurplus: minObjectSurplus, syncEmptiedFile: s.objects.SyncData},
		ballast:                newBallastFile(directory, options.QuotaBytes),
	}
	s.checksum.loadFile(directory)
	_, err := os.Stat(s.getMarkedFilePath())
	s.isMarked.Store(!errors.Is(err, os.ErrNotExist))
	return fsutil.IgnoreUnwritable(fsutil.SyncDirectory(directory))
}

func (s *Store) loadCopies() ([]Batch, error) {
	information, err := s.allocator.labels.file.Stat()
	if err != nil {
		return nil, err
	}
	listing := s.listSlots(extent{0, information.Size()}.getOuterPages())
	s.allocator.damagedLabelCount.Store(int64(listing.countDamaged()))
	if err := s.loadAllocations(listing.valid); err != nil {
		return nil, err
	}
	s.allocator.loadUnverifiedSlots(listing.marked)
	s.groups.loadFile(s.allocator.directory, listing.valid)
	return s.loadBatches(listing.valid), nil
}

// loadAllocations takes slots in file order, and sorts them by the offset of their bytes.
func (s *Store) loadAllocations(slots []slot) error {
	var usedSlots, usedBytes, overlappedBytes extentSet
	for i := range slots {
		usedSlots.addExtent(slots[i].getSlotExtent())
	}
	slices.SortStableFunc(slots, func(a, b slot) int { return cmp.Compare(a.offset, b.offset) })
	// A backup overlaps its first slot, whose bytes a wipe must still free.
	isBackup := func(i int) bool {
		return i > 0 && slots[i].getIdentity(slots[i].batch) == slots[i-1].getIdentity(slots[i-1].batch)
	}
	for i := range slots {
		bytes := slots[i].getExtent()
		if len(usedBytes) > 0 && !isBackup(i) {
			overlappedBytes.addExtent(bytes.getIntersection(usedBytes[len(usedBytes)-1]))
		}
		usedBytes.addExtent(bytes)
	}
	// Labels overlap only if the disk lost a wipe that it had reported as durable.
	for i := range slots {
		slots[i].isOverlapped = isBackup(i) || overlappedBytes.getOverlapLength(slots[i].getExtent()) > 0
	}
	if err := errors.Join(s.allocator.labels.loadExtents(usedSlots), s.allocator.objects.loadExtents(usedBytes)); err != nil {
		return err
	}
	s.allocator.resizeBallast()
	s.allocator.publishUsage()
	_, _ = s.allocator.measureFreeSpace() // A failure counts as no space.
	return nil
}

func (s *Store) loadBatches(slots []slot) (batches []Batch) {
	slices.SortStableFunc(slots, func(a, b slot) int {
		return cmp.Or(cmp.Compare(a.batch.group, b.batch.group), cmp.Compare(a.batch.transfer, b.batch.transfer))
	})
	defer s.verifyChecksum()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for i := range slots {
		id := slots[i].batch
		if s.batches[id] == nil {
			s.batches[id] = &storedBatch{id: id, storedAt: slots[i].storedAt, history: slots[i].history}
		}
		if s.addDuplicate(s.batches[id], &slots[i]) {
			continue
		}
		if last := len(batches) - 1; last < 0 || id != (batchID{batches[last].Group, batches[last].Transfer}) {
			batches = append(batches, Batch{Group: id.group, Transfer: id.transfer, StoredAt: slots[i].storedAt, History: slots[i].history})
		}
		stored, listed := s.batches[id], &batches[len(batches)-1]
		stored.copies = append(stored.copies, slots[i].storedCopy)
		listed.Labels = append(listed.Labels, slots[i].getLabel(id.transfer))
		s.copyCount++
		hash := hashCopy(id, slots[i].object)
		s.checksum.current, s.checksum.loaded = s.checksum.current^hash, s.checksum.loaded^hash
	}
	return batches
}
