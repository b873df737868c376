package datadir

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"custody/internal/base/fsutil"
	"custody/internal/protocol"
	"custody/internal/storage/logstore"
)

// Spec describes a new data directory.
type Spec struct {
	Invitation
	Config         Config
	Table          []byte   // The result of directory.Table.Encode. A peer that joins needs none.
	WitnessRecords [][]byte // Of a bootstrap witness.
	// Sibling, if not nil, is an unused directory that was created with the same Table. Its file is
	// hard-linked where possible, so that the space and time for N bootstrap peers do not grow with N squared.
	Sibling *Directory
}

// Create durably creates a data directory at a path that is absent or empty, and its missing parents.
// After an error the path holds no files. Calls for different paths may run concurrently, and are bound by fsync.
func Create(path string, spec Spec) (*Directory, error) {
	if err := spec.Config.Validate(); err != nil {
		return nil, err
	}
	subject, err := spec.LoadIdentity()
	if err != nil {
		return nil, err
	}
	if err := fsutil.CreateDirectory(path, directoryMode); err != nil {
		return nil, err
	}
	if err := checkEmpty(path); err != nil {
		return nil, err
	}
	d := &Directory{Path: path, Invitation: spec.Invitation, Identity: subject}
	// The first entry is created exclusively, so only one of two concurrent calls continues.
	if err := os.Mkdir(d.GetCopiesPath(), directoryMode); err != nil {
		return nil, err
	}
	if err := d.writeContents(spec); err != nil {
		for _, name := range []string{identityFileName, configFileName, tableFileName, stateFileName, witnessName, copiesName} {
			os.RemoveAll(d.getFilePath(name))
		}
		return nil, fmt.Errorf("create data directory %s: %w", path, err)
	}
	return d, nil
}

// checkEmpty accepts the root of a new file system.
func checkEmpty(path string) error {
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		if entry.Name() == "lost+found" {
			continue
		}
		if _, err := os.Lstat(filepath.Join(path, identityFileName)); errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("%s is not empty, and has no %s: pass another --data-dir. If 'custody join' was interrupted there, "+
				"and no peer has run in it, you may delete what that left instead", path, identityFileName)
		}
		return fmt.Errorf("%s is not empty: if it is this peer's data directory run 'custody peer', otherwise pass another --data-dir", path)
	}
	return err
}

// writeContents writes the identity last, because that file marks a complete data directory.
func (d *Directory) writeContents(spec Spec) error {
	if err := checkFileSystem(d.Path); err != nil {
		return err
	}
	err := errors.Join(
		d.createSubdirectories(),
		d.writeFirstTable(spec),
		d.writeWitnessRecords(spec.WitnessRecords),
		d.overwriteValue(stateFileName, protocol.PeerActive.String()),
		d.WriteConfig(spec.Config))
	if err != nil {
		return err
	}
	return errors.Join(
		WriteInvitation(d.getFilePath(identityFileName), spec.Invitation),
		fsutil.SyncDirectory(filepath.Dir(filepath.Clean(d.Path))))
}

func (d *Directory) writeFirstTable(spec Spec) error {
	path := d.getFilePath(tableFileName)
	if len(spec.Table) == 0 || spec.Sibling != nil && os.Link(spec.Sibling.getFilePath(tableFileName), path) == nil {
		return nil
	}
	return fsutil.WriteFile(path, spec.Table, fileMode)
}

func (d *Directory) writeWitnessRecords(records [][]byte) error {
	if len(records) == 0 {
		return nil
	}
	log, _, err := logstore.Open(d.GetWitnessPath())
	if err != nil {
		return err
	}
	return errors.Join(log.Rewrite(records), log.Close())
}
