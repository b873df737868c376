package peer

import (
	"errors"

	"custody/internal/protocol"
	"custody/internal/storage/datadir"
)

// loadGenerations fails only for files that a later release wrote.
func (p *Peer) loadGenerations() (protocol.SavedGenerations, error) {
	saved, err := p.disk.LoadGenerations()
	if err == nil || errors.Is(err, datadir.ErrGenerationsVersion) {
		return saved, err
	}
	p.logger.Error("a generation file is damaged", "has_lost_claims", saved.HasLostClaims, "error", err)
	return saved, nil
}

// recoveryDisk implements recovery.Disk.
type recoveryDisk struct{ peer *Peer }

func (d recoveryDisk) SaveGenerations(saved *protocol.SavedGenerations, done func(error)) {
	d.peer.runInBackground(func() error { return d.peer.stopIfVanished(d.peer.disk.SaveGenerations(saved)) }, done)
}

func (d recoveryDisk) ListCopies(after protocol.CopyRef, limit int, done func([]protocol.ListedCopy, error)) {
	var copies []protocol.ListedCopy
	d.peer.runInBackground(func() error {
		listed, err := d.peer.disk.store.ListCopies(after, limit)
		for _, found := range listed {
			copies = append(copies, protocol.ListedCopy{
				Label: found.Label, HasBytes: found.Damage == protocol.CodeOK, HasReadError: found.Damage == protocol.CodeCorrupt,
			})
		}
		return err
	}, func(err error) { done(copies, err) })
}
