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

// Open opens the store in an existing directory, which only one process may use at a time.
// It returns every batch, ordered by group and transfer, and makes them durable.
// It frees the bytes of unfinished batches and erases damaged labels.
func Open(directory string, options Options) (*Store, []Batch, error) {
	return openStore(directory, options, func(file *os.File) diskFile { return systemFile{file} })
}

func openStore(directory string, options Options, wrapFile func(*os.File) diskFile) (*Store, []Batch, error) {
	store := &Store{batches: map[batchID]*storedBatch{}}
	var batches []Batch
	err := store.openFiles(directory, options, wrapFile)
	if err == nil {
		batches, err = store.loadCopies()
	}
	if err != nil {
		return nil, nil, fmt.Errorf("open the copies in %s: %w", directory, errors.Join(err, store.Close()))
	}
	return store, batches, nil
}

func (s *Store) openFiles(directory string, options Options, wrapFile func(*os.File) diskFile) error {
	if options.QuotaBytes < 0 || options.ReserveBytes < 0 {
		return fmt.Errorf("QuotaBytes is %d and ReserveBytes is %d, expected neither to be negative", options.QuotaBytes, options.ReserveBytes)
	}
	if err := checkFormatVersion(directory); err != nil {
		return err
	}
	for _, name := range []string{objectFileName, labelFileName} {
		file, err := os.OpenFile(filepath.Join(directory, name), os.O_RDWR|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		s.files = append(s.files, file)
		if err := errors.Join(wrapFile(file).SyncData(), fsutil.DropCache(file)); err != nil {
			return err
		}
	}
	objectFile, labelFile := s.files[0], s.files[1]
	s.objects.diskFile, s.labels.diskFile = wrapFile(objectFile), wrapFile(labelFile)
	s.allocator = allocator{
		directory:    directory,
		limitBytes:   getUsageLimit(options.QuotaBytes),
		reserveBytes: options.ReserveBytes,
		labels:       fileSpace{file: labelFile, alignment: slotSize, minIdleLimit: minIdleLabelLimit},
		objects:      fileSpace{file: objectFile, alignment: fsutil.PageSize, minIdleLimit: minIdleObjectLimit},
	}
	return fsutil.SyncDirectory(directory)
}

func (s *Store) loadCopies() ([]Batch, error) {
	slots, damaged, err := readSlots(&s.labels, extent{0, maxFileSize})
	if err != nil {
		return nil, err
	}
	if s.damagedLabelCount = len(damaged); len(damaged) > 0 {
		if err := errors.Join(s.labels.zeroExtents(damaged), s.labels.SyncData()); err != nil {
			return nil, fmt.Errorf("erase %d damaged labels: %w", len(damaged), err)
		}
	}
	if err := s.loadAllocations(slots); err != nil {
		return nil, err
	}
	return s.loadBatches(slots), nil
}

// loadAllocations takes slots in file order, and sorts them by the offset of their bytes.
func (s *Store) loadAllocations(slots []slot) error {
	var usedSlots, usedBytes, overlappedBytes extentSet
	for i := range slots {
		usedSlots.addExtent(slots[i].getSlotExtent())
	}
	slices.SortStableFunc(slots, func(a, b slot) int { return cmp.Compare(a.offset, b.offset) })
	for i := range slots {
		bytes := slots[i].getExtent()
		if len(usedBytes) > 0 {
			overlappedBytes.addExtent(bytes.getIntersection(usedBytes[len(usedBytes)-1]))
		}
		usedBytes.addExtent(bytes)
	}
	// Labels overlap only if the disk lost a wipe that it had reported as durable.
	for i := range slots {
		slots[i].isOverlapped = overlappedBytes.getOverlapLength(slots[i].getExtent()) > 0
	}
	if err := errors.Join(s.allocator.labels.loadExtents(usedSlots), s.allocator.objects.loadExtents(usedBytes)); err != nil {
		return err
	}
	// Releasing the free pages makes the accounting exact, because some of them are already holes.
	// A full file system may refuse; the pages then stay counted.
	_ = s.allocator.releaseIdlePages()
	s.allocator.publishUsage()
	return nil
}

func (s *Store) loadBatches(slots []slot) (batches []Batch) {
	slices.SortStableFunc(slots, func(a, b slot) int {
		return cmp.Or(cmp.Compare(a.batch.group, b.batch.group), cmp.Compare(a.batch.transfer, b.batch.transfer))
	})
	for i := range slots {
		id := slots[i].batch
		if s.batches[id] == nil {
			s.batches[id] = &storedBatch{id: id}
			batches = append(batches, Batch{Group: id.group, Transfer: id.transfer, StoredAt: slots[i].storedAt})
		}
		stored, listed := s.batches[id], &batches[len(batches)-1]
		stored.copies = append(stored.copies, slots[i].storedCopy)
		listed.Labels = append(listed.Labels, slots[i].getLabel(id.transfer))
	}
	s.copyCount = len(slots)
	return batches
}
