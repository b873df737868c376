package peer

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"time"

	"custody/internal/core/directory"
	"custody/internal/core/holder"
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
	d := &disk{Locked: locked}
	contents, err := d.loadContents(config)
	if err != nil {
		return nil, nil, errors.Join(err, d.close())
	}
	return d, contents, nil
}

func (d *disk) loadContents(config Config) (contents *diskContents, err error) {
	contents = &diskContents{}
	if contents.state, err = d.ReadState(); err != nil {
		return nil, err
	}
	if contents.state == protocol.PeerLeft {
		return nil, fmt.Errorf("peer %s has left the archive: delete %s, and ask for a new invitation to join again", d.Identity.ID, d.Path)
	}
	if contents.revision, err = d.RaiseRevision(protocol.NewTimestamp(time.Now())); err != nil {
		return nil, err
	}
	if contents.table, err = d.ReadTable(); err != nil {
		config.Logger.Warn("the saved directory is unreadable; starting from the invitation's contacts", "error", err)
	}
	d.witnessLog, contents.witnessRecords, err = logstore.Open(d.GetWitnessPath())
	if errors.Is(err, logstore.ErrCorrupt) {
		err = d.discardWitnessLog(config.Logger, err)
	}
	if err != nil {
		return nil, err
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
		config.Logger.Error("erased unreadable labels; their copies are lost", "label_count", count)
	}
	for _, batch := range batches {
		stored = append(stored, holder.StoredBatch(batch))
	}
	return stored, nil
}

// discardWitnessLog replaces a corrupt log by an empty one, which is safe because no replica ID is ever reused.
func (d *disk) discardWitnessLog(logger *slog.Logger, cause error) (err error) {
	logger.Error("discarding the witness log; its groups will replace this peer's replicas", "error", cause)
	if err := logstore.Discard(d.GetWitnessPath()); err != nil {
		return err
	}
	d.witnessLog, _, err = logstore.Open(d.GetWitnessPath())
	return err
}

func (d *disk) close() (err error) {
	if d.store != nil {
		err = d.store.Close()
	}
	if d.witnessLog != nil {
		err = errors.Join(err, d.witnessLog.Close())
	}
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

func (p *Peer) checkDisk() error {
	return p.stopIfVanished(cmp.Or(p.disk.CheckPresent(), p.disk.store.CheckFiles()))
}

// copyStore implements holder.Store.
type copyStore struct{ peer *Peer }

func (s copyStore) GetAvailableBytes() int64 { return s.peer.disk.store.GetAvailableBytes() }

func (s copyStore) Wipe(group protocol.GroupID, copies []protocol.CopyRef, done func(error)) {
	s.peer.runInBackground(func() error { return s.peer.stopIfVanished(s.peer.disk.store.Wipe(group, copies)) }, done)
}

func (s copyStore) FindReadable(copies []protocol.CopyRef, done func([]protocol.CopyRef)) {
	var readable []protocol.CopyRef
	s.peer.runInBackground(func() error {
		for _, ref := range copies {
			if s.peer.lifetime.Err() == nil && s.peer.disk.store.CopyRange(io.Discard, s.peer.getGroup(ref.Object), ref, 0, -1) == nil {
				readable = append(readable, ref)
			}
		}
		return nil
	}, func(error) { done(readable) })
}
