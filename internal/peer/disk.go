package peer

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"custody/internal/base/fsutil"
	"custody/internal/core/directory"
	"custody/internal/core/holder"
	"custody/internal/core/writemeter"
	"custody/internal/protocol"
	"custody/internal/storage/blobstore"
	"custody/internal/storage/datadir"
	"custody/internal/storage/logstore"
)

// disk is the open data directory.
type disk struct {
	*datadir.Locked
	store      *blobstore.Store
	witnessLog *logstore.Log
	watermarks *watermarkFile // It may be accessed only inside an event.

	savedDamage   holder.DamageRecord // When the peer started.
	unsavedDamage atomic.Pointer[holder.DamageRecord]
	damageMutex   sync.Mutex // Orders the writes of the damage record.

	// The results of the last wipe and the last write of the witness log. They may be accessed only inside an event.
	wipeErr, witnessLogErr error
}

// diskContents is what the disk held when the peer started.
type diskContents struct {
	state          protocol.PeerState
	revision       uint64
	table          *directory.Table
	witnessRecords [][]byte
	batches        []holder.StoredBatch
}

func openDisk(config Config) (*disk, *diskContents, error) {
	locked, err := config.Directory.Lock()
	if err != nil {
		return nil, nil, err
	}
	d := &disk{Locked: locked, watermarks: openWatermarkFile(locked.Identity.ID, config.Logger)}
	contents, err := d.loadContents(config)
	if err != nil {
		return nil, nil, errors.Join(err, d.close())
	}
	return d, contents, nil
}

func (d *disk) loadContents(config Config) (contents *diskContents, err error) {
	contents = &diskContents{}
	if contents.state, err = d.ReadState(); err != nil {
		config.Logger.Error("the recorded state is unreadable, so the peer is in danger until 'custody danger --clear'", "error", err)
		contents.state = protocol.PeerDanger
	}
	if contents.state == protocol.PeerLeft {
		return nil, fmt.Errorf("peer %s has left the archive: delete %s, and ask for a new invitation to join again", d.Identity.ID, d.Path)
	}
	if contents.revision, err = d.RaiseRevision(protocol.NewTimestamp(time.Now())); fsutil.IsUnwritable(err) {
		config.Logger.Warn("the disk cannot be written, so the next start takes its revision from the clock", "error", err)
	} else if err != nil {
		return nil, err
	}
	if contents.table, err = d.ReadTable(); err != nil {
		config.Logger.Warn("the saved directory is unreadable; starting from the invitation's contacts", "error", err)
	}
	if d.witnessLog, contents.witnessRecords, err = logstore.Open(d.GetWitnessPath()); err != nil {
		return nil, err
	}
	if d.savedDamage, err = d.ReadDamageRecord(); err != nil {
		config.Logger.Error("the damage record is unreadable, which counts as damage", "error", err)
	}
	contents.batches, err = d.openStore(config)
	return contents, err
}

func (d *disk) openStore(config Config) (stored []holder.StoredBatch, err error) {
	options := blobstore.Options{QuotaBytes: int64(config.Settings.MaxStorage), ReserveBytes: blobstore.DefaultReserveBytes}
	var batches []blobstore.Batch
	if d.store, batches, err = blobstore.Open(d.GetCopiesPath(), options); err != nil {
		return nil, err
	}
	if count := d.store.GetUsage().DamagedLabelCount; count > 0 {
		config.Logger.Error("damaged labels are set aside; their copies are unavailable", "label_count", count)
	} else if d.store.HasZeroedLabels() {
		config.Logger.Warn("slots of the label file read as zeros or are outdated; their copies, if any, are unavailable")
	}
	_ = d.store.MarkFreeSlots() // Each ReleaseUnlabelledSpace repeats it.
	return convertBatches(batches), nil
}

func convertBatches(batches []blobstore.Batch) (stored []holder.StoredBatch) {
	for _, batch := range batches {
		stored = append(stored, holder.StoredBatch(batch))
	}
	return stored
}

// saveDamageRecord writes the newest record that is not yet durable, if there is one.
func (d *disk) saveDamageRecord() error {
	d.damageMutex.Lock()
	defer d.damageMutex.Unlock()
	record := d.unsavedDamage.Load()
	if record == nil {
		return nil
	}
	err := d.CheckPresent()
	if err == nil {
		err = d.WriteDamageRecord(*record)
	}
	if err == nil {
		d.unsavedDamage.CompareAndSwap(record, nil)
	}
	return err
}

// probeWrites also fails once the file system is writable again, if the copies were opened read-only.
func (d *disk) probeWrites() error {
	if d.store.IsReadOnly() {
		return errors.New("the file system was read-only when the peer started: repair it, and then restart the peer")
	}
	return d.ProbeDisk()
}

func (d *disk) close() (err error) {
	if d.store != nil {
		err = d.store.Close()
	}
	if d.witnessLog != nil {
		err = errors.Join(err, d.witnessLog.Close())
	}
	d.watermarks.closeFile()
	return errors.Join(err, d.Close())
}

// stopIfVanished stops the peer if err shows that its files are gone, and returns err.
func (p *Peer) stopIfVanished(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		p.stop(fmt.Errorf("data directory %s, or a part of it, was removed or replaced while the peer ran (%w): "+
			"put it back, then start the peer again", p.disk.Path, err))
	}
	return err
}

// handleWriteResult reacts to the result of storing a transfer, and returns it. It must be called inside an event.
func (p *Peer) handleWriteResult(err error) error {
	if errors.Is(err, blobstore.ErrReadBackFailed) {
		p.node.Holder.ReportDamagedWrite()
	}
	return p.stopIfVanished(err)
}

func (p *Peer) checkDisk() error {
	return p.stopIfVanished(cmp.Or(p.disk.CheckPresent(), p.disk.store.CheckFiles()))
}

// copyStore implements holder.Store.
type copyStore struct{ peer *Peer }

func (s copyStore) GetAvailableBytes() int64 { return s.peer.getAvailableBytes() }

func (s copyStore) GetWriteLoad() writemeter.Load { return s.peer.disk.store.GetWriteLoad() }

func (s copyStore) Wipe(group protocol.GroupID, copies []protocol.CopyRef, done func(error)) {
	s.peer.runInBackground(func() error { return s.peer.stopIfVanished(s.peer.disk.store.Wipe(group, copies)) }, func(err error) {
		s.peer.disk.wipeErr = err
		done(err)
	})
}

func (s copyStore) GetDamagedLabelCount() int { return s.peer.disk.store.GetUsage().DamagedLabelCount }

func (s copyStore) ReloadLabels(done func([]holder.StoredBatch)) {
	var found []blobstore.Batch
	s.peer.runInBackground(func() error {
		found = s.peer.disk.store.ReloadLabels()
		return nil
	}, func(error) { done(convertBatches(found)) })
}

func (s copyStore) HasUnlabelledBytes() bool { return s.peer.disk.store.GetUsage().HasUnlabelledBytes }

func (s copyStore) HasUnverifiedSlots() bool { return s.peer.disk.store.GetUsage().HasUnverifiedSlots }

func (s copyStore) GetRetainedBytes() int64 { return s.peer.disk.store.GetRetainedBytes() }

func (s copyStore) MayLackLabels() bool { return s.peer.disk.store.MayLackLabels() }

func (s copyStore) MayLackGroupLabels(id protocol.GroupID) bool {
	return s.peer.disk.store.MayLackGroupLabels(id)
}

func (s copyStore) HasZeroedLabels() bool { return s.peer.disk.store.HasZeroedLabels() }

func (s copyStore) RetainUnlabelledSpace(isRetained bool) {
	s.peer.disk.store.RetainUnlabelledSpace(isRetained)
}

func (s copyStore) ReleaseUnlabelledSpace() {
	s.peer.tasks.Go(func() {
		s.peer.disk.store.ReleaseUnlabelledSpace()
		_ = s.peer.disk.store.MarkFreeSlots() // The next sweep of the holder repeats it.
	})
}

func (s copyStore) LoadDamageRecord() holder.DamageRecord { return s.peer.disk.savedDamage }

func (s copyStore) SaveDamageRecord(record holder.DamageRecord) {
	self, _ := s.peer.table.Peers.GetPeer(s.peer.GetID())
	record.Revision = self.Revision
	s.peer.disk.unsavedDamage.Store(&record)
	s.peer.tasks.Go(func() { _ = s.peer.disk.saveDamageRecord() }) // The maintenance repeats and logs a failed write.
}

func (s copyStore) FindReadable(copies []protocol.CopyRef, done func([]protocol.CopyRef)) {
	var readable []protocol.CopyRef
	s.peer.runInBackground(func() error {
		for _, ref := range copies {
			if s.peer.lifetime.Err() == nil && s.peer.disk.store.VerifyCopy(s.peer.getGroup(ref.Object), ref) == nil {
				readable = append(readable, ref)
			}
		}
		return nil
	}, func(error) { done(readable) })
}
