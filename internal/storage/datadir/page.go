package datadir

import (
	"fmt"

	"custody/internal/base/fsutil"
)

const pageFileName = "page"

// PageAccess is what a bookmark of the volunteer's page depends on.
type PageAccess struct {
	Port  uint16 // The loopback port that the peer tries first.
	Token string
}

type pageFile struct {
	Version int
	PageAccess
}

// ReadPageAccess returns what WritePageAccess last wrote. The error matches fs.ErrNotExist if it never ran.
func (d *Directory) ReadPageAccess() (PageAccess, error) {
	var file pageFile
	if err := d.readJSON(pageFileName, &file); err != nil {
		return PageAccess{}, fmt.Errorf("read %s: %w", d.getFilePath(pageFileName), err)
	}
	if file.Version != formatVersion {
		return PageAccess{}, fmt.Errorf("%s has format version %d, expected %d", d.getFilePath(pageFileName), file.Version, formatVersion)
	}
	return file.PageAccess, nil
}

// WritePageAccess durably replaces the port and the token. A running peer accepts only the new token from then on.
func (d *Directory) WritePageAccess(access PageAccess) error {
	defer fsutil.InheritDirectoryOwner(d.getFilePath(pageFileName))
	return d.writeJSON(pageFileName, pageFile{formatVersion, access})
}
