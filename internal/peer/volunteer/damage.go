package volunteer

import (
	"context"
	"errors"
	"slices"
	"time"

	"custody/internal/base/fsutil"
	"custody/internal/core/holder"
	"custody/internal/peer/control"
	"custody/internal/protocol"
	"custody/internal/storage/blobstore"
	"custody/internal/storage/datadir"
)

// confirmFromFiles corrects a running peer's report that nothing can leave any more, because its last read may predate a recovery of the disk.
func confirmFromFiles(directory *datadir.Directory, progress *Progress) error {
	if !progress.IsEmpty && !progress.HasOnlyDamagedCopies() {
		return nil
	}
	scan, err := directory.ScanCopies(true)
	for _, found := range scan.Copies {
		index := slices.IndexFunc(progress.Damaged, func(damaged control.DamagedCopy) bool { return damaged.Copy == found.Label.GetRef() })
		if index < 0 {
			progress.addCopy(found.Label)
		} else {
			progress.Damaged, progress.Obstacle = slices.Delete(progress.Damaged, index, index+1), ObstacleReadError
		}
	}
	progress.DamagedLabelCount = scan.DamagedLabelCount
	progress.IsEmpty = progress.IsEmpty && len(scan.Copies)+len(scan.Unreadable)+scan.DamagedLabelCount == 0
	if scan.HasReadError {
		progress.Obstacle = ObstacleReadError
	}
	return err
}

// DiscardDamaged erases the damaged copies and labels of progress, after passing them to list.
// If the peer is stopped, it finds them by reading every copy, and erases nothing while the disk returns I/O errors for some of them.
func DiscardDamaged(ctx context.Context, directory *datadir.Directory, progress Progress, list func(Progress)) error {
	if !progress.IsRunning {
		scan, err := directory.ScanCopies(true) // Without the lock, so that the peer can start meanwhile.
		isIntact := len(scan.Unreadable)+scan.DamagedLabelCount == 0 && !scan.HasUnlabelledBytes
		if err != nil || isIntact || scan.HasReadError && progress.Obstacle != ObstacleReadError {
			return err
		}
		return discardScanned(directory, scan, list)
	}
	list(progress)
	request := control.Request{DiscardDamaged: true}
	for _, damaged := range progress.Damaged {
		request.DiscardedCopies = append(request.DiscardedCopies, damaged.Copy)
	}
	ctx, cancel := context.WithTimeout(ctx, discardTimeout)
	defer cancel()
	_, err := control.GetReport(ctx, directory.Path, request)
	return err
}

// discardScanned erases what is still damaged when it is read once more. It leaves that to a peer that has started since the scan.
func discardScanned(directory *datadir.Directory, scan blobstore.ScanResult, list func(Progress)) error {
	locked, err := directory.Lock()
	if errors.Is(err, fsutil.ErrLocked) {
		return nil
	} else if err != nil {
		return err
	}
	defer locked.Close()
	store, _, err := blobstore.Open(directory.GetCopiesPath(), blobstore.Options{})
	if err != nil {
		return err
	}
	store.RetainUnlabelledSpace(true)
	damaged := slices.DeleteFunc(scan.Unreadable, func(found blobstore.ScannedCopy) bool {
		err := store.VerifyCopy(found.Group, found.Label.GetRef())
		return err == nil || errors.Is(err, blobstore.ErrWiped)
	})
	listed := Progress{DamagedLabelCount: store.GetUsage().DamagedLabelCount, HasUnlabelledBytes: scan.HasUnlabelledBytes}
	record, _ := directory.ReadDamageRecord() // An unreadable record counts as a fault.
	record.RecordErasedLabels(listed.DamagedLabelCount, 0)
	for _, found := range damaged {
		listed.Damaged = append(listed.Damaged, control.DamagedCopy{Copy: found.Label.GetRef(), Damage: found.Damage})
		record.LostTransfers = record.LostTransfers.Include(found.Group, found.Label.Transfer)
		if !slices.Contains(record.ClearedCopies, found.Label.GetRef()) {
			record.FaultCount++
		}
	}
	list(listed)
	err = fsutil.IgnoreUnwritable(locked.WriteDamageRecord(record))
	for _, found := range damaged {
		err = errors.Join(err, store.Wipe(found.Group, []protocol.CopyRef{found.Label.GetRef()}))
	}
	return errors.Join(err, store.DiscardDamagedLabels(), store.Close())
}

// ClearDamage durably lets a running or stopped peer accept transfers despite the damage that its disk has caused so far.
// It replaces an unreadable state by danger, which a peer also assumes at its start.
func ClearDamage(ctx context.Context, directory *datadir.Directory) (Progress, error) {
	if _, err := directory.ReadState(); err != nil {
		if err := directory.UpdateState(func(previous protocol.PeerState) protocol.PeerState { return previous }); err != nil {
			return Progress{}, err
		}
	}
	report, err := control.GetReport(ctx, directory.Path, control.Request{ClearDamage: true})
	if err == nil {
		return convertReport(report), nil
	}
	if errors.Is(err, control.ErrNotRunning) {
		err = clearStoppedDisk(directory)
	}
	if err != nil {
		return Progress{}, err
	}
	return scanDisk(directory, ObstacleStopped)
}

// clearStoppedDisk reads every copy and records the damage as cleared, while no peer can start.
func clearStoppedDisk(directory *datadir.Directory) error {
	locked, err := directory.Lock()
	if err != nil {
		return err
	}
	defer locked.Close()
	scan, err := directory.ScanCopies(true)
	if err != nil {
		return err
	}
	revision, err := locked.RaiseRevision(protocol.NewTimestamp(time.Now())) // It exceeds that of the fault which the peer has announced.
	if err != nil {
		return err
	}
	previous, _ := directory.ReadDamageRecord() // The new record replaces an unreadable one.
	record := holder.DamageRecord{ClearedLabelCount: scan.DamagedLabelCount, LostTransfers: previous.LostTransfers, Revision: revision}
	for _, found := range scan.Unreadable {
		record.ClearedCopies = append(record.ClearedCopies, found.Label.GetRef())
	}
	return errors.Join(locked.WriteDamageRecord(record), blobstore.RemoveMarkedFile(directory.GetCopiesPath()))
}
