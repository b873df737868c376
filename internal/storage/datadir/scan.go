package datadir

import (
	"errors"
	"io/fs"
	"os"
	"slices"

	"custody/internal/protocol"
	"custody/internal/storage/blobstore"
	"custody/internal/storage/logstore"
)

// ScanCopies lists the copies from the files alone. verifiesContents also authenticates every byte.
func (d *Directory) ScanCopies(verifiesContents bool) (blobstore.ScanResult, error) {
	if _, err := os.Stat(d.GetCopiesPath()); errors.Is(err, fs.ErrNotExist) {
		return blobstore.ScanResult{}, d.checkIdentityFile()
	}
	return blobstore.Scan(d.GetCopiesPath(), blobstore.ScanOptions{VerifyContents: verifiesContents})
}

// HasWitnessLog reports whether the disk has a custody log, or a remnant of one. The records of a monitor share its file, but are only positions.
func (d *Directory) HasWitnessLog() (bool, error) {
	entries, err := os.ReadDir(d.GetWitnessPath())
	if errors.Is(err, fs.ErrNotExist) {
		return false, d.checkIdentityFile()
	}
	if err != nil || len(entries) != 1 {
		return len(entries) > 0, err
	}
	records, isComplete, readErr := logstore.ReadRecords(d.GetWitnessPath())
	return readErr != nil || !isComplete || len(records) == 0 || slices.ContainsFunc(records, func(encoded []byte) bool {
		var record protocol.WitnessRecord
		return protocol.Decode(encoded, &record) != nil || len(record.Writes) > 0
	}), nil
}

// checkIdentityFile tells an emptied disk from one that is no longer there.
func (d *Directory) checkIdentityFile() error {
	_, err := os.Stat(d.getFilePath(identityFileName))
	return err
}
