package datadir

import (
	"errors"
	"io/fs"
	"os"

	"custody/internal/storage/blobstore"
)

// ScanCopies lists the copies from the files alone. verifiesContents also authenticates every byte.
func (d *Directory) ScanCopies(verifiesContents bool) (blobstore.ScanResult, error) {
	if _, err := os.Stat(d.GetCopiesPath()); errors.Is(err, fs.ErrNotExist) {
		return blobstore.ScanResult{}, d.checkIdentityFile()
	}
	return blobstore.Scan(d.GetCopiesPath(), blobstore.ScanOptions{VerifyContents: verifiesContents})
}

// HasWitnessLog reports whether the disk has a custody log, or a remnant of one.
func (d *Directory) HasWitnessLog() (bool, error) {
	entries, err := os.ReadDir(d.GetWitnessPath())
	if errors.Is(err, fs.ErrNotExist) {
		return false, d.checkIdentityFile()
	}
	return len(entries) > 0, err
}

// checkIdentityFile tells an emptied disk from one that is no longer there.
func (d *Directory) checkIdentityFile() error {
	_, err := os.Stat(d.getFilePath(identityFileName))
	return err
}
