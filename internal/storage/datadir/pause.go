package datadir

import (
	"os"

	"custody/internal/base/fsutil"
)

// pauseFileName is an empty file that exists from the volunteer's pause until the volunteer resumes.
const pauseFileName = "paused"

// RecordPause durably records or withdraws the volunteer's pause. A peer that is running applies it at its next check.
func (d *Directory) RecordPause(isPaused bool) error {
	path := d.getFilePath(pauseFileName)
	if !isPaused {
		return fsutil.RemoveFile(path)
	}
	defer fsutil.InheritDirectoryOwner(path)
	return fsutil.WriteFile(path, nil, fileMode)
}

// IsPauseRecorded reports what RecordPause last recorded.
func (d *Directory) IsPauseRecorded() bool {
	_, err := os.Stat(d.getFilePath(pauseFileName))
	return err == nil
}
