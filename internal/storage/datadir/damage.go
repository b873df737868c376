package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"custody/internal/base/fsutil"
	"custody/internal/core/holder"
)

const damageFileName = "damage"

// damageFile is the JSON contents of the damage file.
type damageFile struct {
	Version int
	holder.DamageRecord
}

// ReadDamageRecord returns the record that was last written. If the file is unreadable, it returns the error and a record of one fault.
func (d *Directory) ReadDamageRecord() (holder.DamageRecord, error) {
	var file damageFile
	contents, err := os.ReadFile(d.getFilePath(damageFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return holder.DamageRecord{}, nil
	}
	if err == nil {
		err = json.Unmarshal(contents, &file)
	}
	if err == nil && file.Version != formatVersion {
		err = fmt.Errorf("format version is %d, expected %d", file.Version, formatVersion)
	}
	if err != nil {
		return holder.DamageRecord{FaultCount: 1}, fmt.Errorf("%s: %w", d.getFilePath(damageFileName), err)
	}
	return file.DamageRecord, nil
}

// WriteDamageRecord durably replaces the record.
func (l *Locked) WriteDamageRecord(record holder.DamageRecord) error {
	contents, err := json.Marshal(damageFile{formatVersion, record})
	if err != nil {
		return err
	}
	defer fsutil.InheritDirectoryOwner(l.getFilePath(damageFileName))
	return fsutil.WriteFile(l.getFilePath(damageFileName), contents, fileMode)
}
