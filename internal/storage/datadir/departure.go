package datadir

import (
	"errors"
	"io/fs"
	"os"

	"custody/internal/base/fsutil"
)

// departureFileName is an empty file that exists from just before the state "left" is recorded until other peers have acknowledged it.
const departureFileName = "unconfirmed-departure"

// BeginDeparture durably records that no other peer has acknowledged the state "left".
func (l *Locked) BeginDeparture() error {
	file, err := os.OpenFile(l.getFilePath(departureFileName), os.O_WRONLY|os.O_CREATE, fileMode)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), fsutil.SyncDirectory(l.Path))
}

// ConfirmDeparture durably undoes BeginDeparture.
func (l *Locked) ConfirmDeparture() error {
	if err := os.Remove(l.getFilePath(departureFileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fsutil.SyncDirectory(l.Path)
}

// IsDepartureUnconfirmed reports whether BeginDeparture was not followed by ConfirmDeparture.
func (d *Directory) IsDepartureUnconfirmed() bool {
	_, err := os.Stat(d.getFilePath(departureFileName))
	return !errors.Is(err, fs.ErrNotExist)
}
