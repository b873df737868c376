package blobstore

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"custody/internal/base/fsutil"
)

// freeSpaceMaxAge is how long GetAvailableBytes relies on one measurement of the file system.
const freeSpaceMaxAge = time.Second

// freeSpaceTimeout bounds the wait for a new measurement, because the query of a hung file system may never return.
const freeSpaceTimeout = 250 * time.Millisecond

// allocator assigns space in the label and object files within one quota.
type allocator struct {
	directory    string
	limitBytes   int64 // For the busy and idle pages of both files.
	reserveBytes int64
	getFreeBytes func(directory string) (int64, error)
	isHole       func(file *os.File, offset, length int64) bool
	// releaseUnlabelledSpace frees the space that is set aside, if it can. It requires mutex.
	releaseUnlabelledSpace func()

	mutex   sync.Mutex // Held during system calls that grow and shrink the files.
	labels  fileSpace
	objects fileSpace
	ballast ballastFile
	// unverifiedSlots are set aside, have a disk block, and have been read neither as a label nor as marked.
	unverifiedSlots extentSet
	unmarkedPages   extentSet // They had unverified slots, which have been released.
	matchesChecksum bool      // Every label has been read, so unverifiedSlots only lack their markers.

	// busyBytes and idleBytes mirror the sums for readers that must not wait for mutex.
	busyBytes, idleBytes atomic.Int64
	damagedLabelCount    atomic.Int64
	hasUnlabelledBytes   atomic.Bool
	hasUnverifiedSlots   atomic.Bool
	releasableBytes      atomic.Int64                         // The part of idleBytes that is set aside.
	freeSpace            atomic.Pointer[freeSpaceMeasurement] // Never nil.
	isMeasuring          atomic.Bool
}

type freeSpaceMeasurement struct {
	measuredAt time.Time
	limitBytes int64 // The usage at which only the reserve would remain free.
}

// reservation is the space of one batch.
type reservation struct {
	slots, bytes extent
	hasNewSlots  bool // Some pages of slots had no disk block, and therefore have no markers.
	// surplusSlots follow slots. The caller frees them after it has written their markers, which would otherwise replace the labels of another batch.
	surplusSlots extent
}

// getUsageLimit subtracts the ballast, the checksum and group files, and an allowance for directory and extent-tree blocks from a quota.
func getUsageLimit(quotaBytes int64) int64 {
	if quotaBytes == 0 {
		return maxFileSize
	}
	return quotaBytes - quotaBytes/256 - 4*fsutil.PageSize - getBallastSize(quotaBytes)
}

func (a *allocator) publishUsage() (usedBytes int64) {
	busyBytes, idleBytes := a.labels.busyBytes+a.objects.busyBytes, a.labels.idleBytes+a.objects.idleBytes
	busyBytes -= a.labels.setAsideHoleBytes + a.objects.setAsideHoleBytes
	var releasableBytes int64
	if a.damagedLabelCount.Load() == 0 {
		releasableBytes = a.labels.setAsideBlockBytes + a.objects.setAsideBlockBytes
		busyBytes, idleBytes = busyBytes-releasableBytes, idleBytes+releasableBytes
	}
	a.releasableBytes.Store(releasableBytes)
	a.hasUnlabelledBytes.Store(len(a.objects.setAside) > 0)
	a.hasUnverifiedSlots.Store(len(a.unverifiedSlots) > 0 && !a.matchesChecksum)
	a.busyBytes.Store(busyBytes)
	a.idleBytes.Store(idleBytes)
	return busyBytes + idleBytes
}

// measureFreeSpace reports no usable space if the file system cannot be queried.
func (a *allocator) measureFreeSpace() (*freeSpaceMeasurement, error) {
	measurement := &freeSpaceMeasurement{measuredAt: time.Now()}
	freeBytes, err := a.getFreeBytes(a.directory)
	if err == nil {
		measurement.limitBytes = a.busyBytes.Load() + a.idleBytes.Load() + freeBytes - a.reserveBytes
	}
	a.freeSpace.Store(measurement)
	return measurement, err
}

// getAvailableBytes returns the disk space that new batches may occupy.
func (a *allocator) getAvailableBytes() int64 {
	if time.Since(a.freeSpace.Load().measuredAt) > freeSpaceMaxAge {
		a.refreshFreeSpace()
	}
	return max(min(a.limitBytes, a.freeSpace.Load().limitBytes)-a.busyBytes.Load(), 0)
}

// refreshFreeSpace starts a measurement unless one runs, and waits for at most freeSpaceTimeout.
func (a *allocator) refreshFreeSpace() {
	if a.isMeasuring.Swap(true) {
		return
	}
	done := make(chan struct{})
	go func() {
		_, _ = a.measureFreeSpace() // A failure counts as no space.
		a.isMeasuring.Store(false)
		close(done)
	}()
	select {
	case <-done:
	case <-time.After(freeSpaceTimeout):
	}
}

// reserveSpace allocates contiguous slots and contiguous bytes, each in pages that are entirely free.
func (a *allocator) reserveSpace(slotCount int, byteCount int64) (reservation, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	defer a.publishUsage()
	slots, bytes, err := a.planReservation(fsutil.AlignUp(int64(slotCount)*slotSize, fsutil.PageSize), byteCount)
	if err != nil {
		return reservation{}, err
	}
	// The surplus takes so little of the remaining space that it makes no other batch fail.
	maxSurplusLength := (min(a.limitBytes, a.freeSpace.Load().limitBytes) - a.publishUsage() - slots.growthBytes - bytes.growthBytes) / 16
	reserved := reservation{slots: slots.extent, bytes: bytes.extent, hasNewSlots: slots.growthBytes > 0}
	reserved.surplusSlots = a.labels.extendGrowth(&slots, maxSurplusLength)
	surplusBytes := a.objects.extendGrowth(&bytes, maxSurplusLength)
	if err := errors.Join(a.labels.applyAllocation(slots), a.objects.applyAllocation(bytes)); err != nil {
		a.labels.freeExtent(slots.extent)
		a.objects.freeExtent(bytes.extent)
		// Some of the pages have no disk blocks, so none may remain idle.
		return reservation{}, fmt.Errorf("%w: %w", ErrFull, errors.Join(err, a.releaseIdlePages()))
	}
	if surplusBytes.getLength() > 0 {
		a.objects.freeExtent(surplusBytes)
	}
	a.resizeBallast()
	return reserved, nil
}

// planReservation releases the idle pages if the reservation does not fit beside them.
func (a *allocator) planReservation(slotBytes, objectBytes int64) (slots, bytes allocation, err error) {
	for canRelease := true; ; canRelease = false {
		slots, bytes = a.labels.planAllocation(slotBytes), a.objects.planAllocation(objectBytes)
		limitBytes, growthBytes := a.limitBytes, slots.growthBytes+bytes.growthBytes
		usedBytes := a.publishUsage()
		if growthBytes > 0 {
			measurement, err := a.measureFreeSpace()
			if err != nil {
				return slots, bytes, err
			}
			limitBytes = min(limitBytes, measurement.limitBytes)
		}
		if usedBytes+growthBytes <= limitBytes {
			return slots, bytes, nil
		}
		neededBytes, availableBytes := slots.pages.getLength()+bytes.pages.getLength(), limitBytes-a.busyBytes.Load()
		if !canRelease || neededBytes > availableBytes {
			return slots, bytes, fmt.Errorf("%w: the batch needs %d bytes and %d are available; raise the quota or free disk space",
				ErrFull, neededBytes, max(availableBytes, 0))
		}
		a.releaseUnlabelledSpace()
		if err := a.releaseIdlePages(); err != nil {
			return slots, bytes, err
		}
	}
}

// releaseIdlePages shrinks the label file last, because an empty one beside bytes counts as lost.
func (a *allocator) releaseIdlePages() error {
	return errors.Join(a.objects.releaseIdlePages(0), a.labels.releaseIdlePages(0))
}

// freeExtents makes extents reusable. No durable label may refer to them.
func (a *allocator) freeExtents(slots, bytes extentSet) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, freed := range slots {
		a.labels.freeExtent(freed)
	}
	for _, freed := range bytes {
		a.objects.freeExtent(freed)
	}
	// Pages that cannot be released stay idle and within the quota; the next call tries again.
	if a.damagedLabelCount.Load() > 0 {
		_ = a.releaseIdlePages() // The next start would set them aside for as long as the damage lasts.
	}
	_ = errors.Join(a.objects.trimIdlePages(), a.labels.trimIdlePages())
	a.resizeBallast()
	a.publishUsage()
}
