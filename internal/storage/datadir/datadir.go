// Package datadir is the layout of a peer's data directory. No file names the directory's own path, so it can be moved.
//
//	peer.toml      the Config, which the volunteer may edit
//	identity.toml  the Invitation: format version, credentials, archive parameters and contacts
//	state          active, danger, leaving or left
//	paused         exists while the volunteer has paused the peer
//	page           the port and the token of the volunteer's page; absent until 'custody page' has run
//	revision       the revision of the peer's directory record at its last start
//	damage         the damage that the disk has caused; absent until there is any
//	directory      the peers, routes and orders that were last known; see Retention
//	witness/       the witness log
//	copies/        the copies
//	unconfirmed-departure  exists while no other peer has acknowledged the state left
//	lock           locked by the running peer
//	control.sock   the socket of package control; an empty file while the peer is stopped
package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"sync"

	"custody/internal/access/identity"
	"custody/internal/base/fsutil"
)

const (
	formatVersion = 1

	identityFileName = "identity.toml"
	configFileName   = "peer.toml"
	tableFileName    = "directory"
	orderFileName    = "orders" // Has the orders that arrived since the directory file was written.
	witnessName      = "witness"
	copiesName       = "copies"

	fileMode      fs.FileMode = 0o600
	directoryMode fs.FileMode = 0o700
)

// Directory is an existing data directory. Reading it and recording a state need no lock.
type Directory struct {
	Path       string
	Invitation Invitation
	Identity   *identity.Identity
}

// GetDefaultPath returns the data directory of the current user.
func GetDefaultPath() (string, error) {
	// The roaming directory of Windows is avoided, because a server would keep a second copy of it.
	if local := os.Getenv("LocalAppData"); runtime.GOOS == "windows" && local != "" {
		return filepath.Join(local, "custody"), nil
	}
	home, err := os.UserHomeDir()
	if err != nil {
		return "", fmt.Errorf("no default data directory, so pass --data-dir: %w", err)
	}
	return GetPathInHome(home), nil
}

// GetPathInHome returns the default data directory of the user with that home directory, on systems other than Windows.
func GetPathInHome(home string) string { return filepath.Join(home, ".custody") }

// Open reads the identity of a data directory. It creates nothing.
func Open(path string) (*Directory, error) {
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("data directory %s does not exist: mount its disk, pass --data-dir, or create it with 'custody join'", path)
	}
	invitation, subject, err := ReadInvitation(filepath.Join(path, identityFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not a data directory, because it has no %s: mount its disk, pass --data-dir, or run 'custody join'",
			path, identityFileName)
	}
	if err != nil {
		return nil, err
	}
	return &Directory{Path: path, Invitation: invitation, Identity: subject}, nil
}

// GetIdentityPath returns the file with the peer's key. Its owner is the peer's user.
func (d *Directory) GetIdentityPath() string { return d.getFilePath(identityFileName) }

// GetCopiesPath returns the directory of the blobstore.
func (d *Directory) GetCopiesPath() string { return d.getFilePath(copiesName) }

// GetWitnessPath returns the directory of the logstore.
func (d *Directory) GetWitnessPath() string { return d.getFilePath(witnessName) }

func (d *Directory) getFilePath(name string) string { return filepath.Join(d.Path, name) }

// createSubdirectories adds those that are missing, which makes the disk an empty one.
func (d *Directory) createSubdirectories() error {
	for _, path := range []string{d.GetCopiesPath(), d.GetWitnessPath()} {
		if err := os.Mkdir(path, directoryMode); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return nil
}

// Locked is a data directory that one running peer owns.
type Locked struct {
	*Directory
	lock         *fsutil.Lock
	renewalMutex sync.Mutex
}

// Lock takes the directory for a peer process, and repairs what a crash or an emptied disk left.
func (d *Directory) Lock() (*Locked, error) {
	lock, err := fsutil.LockDirectory(d.Path)
	if errors.Is(err, fsutil.ErrLocked) {
		return nil, fmt.Errorf("data directory %s is %w: stop that peer first, or pass another --data-dir", d.Path, fsutil.ErrLocked)
	}
	if err != nil {
		return nil, err
	}
	err = errors.Join(
		fsutil.RemoveTemporaryFiles(d.getFilePath(tableFileName)),
		fsutil.RemoveTemporaryFiles(d.getFilePath(orderFileName)),
		fsutil.RemoveTemporaryFiles(d.getFilePath(identityFileName)),
		d.createSubdirectories(),
		fsutil.SyncDirectory(d.Path))
	d.restoreOwner()
	if fsutil.IgnoreUnwritable(err) != nil {
		lock.Close()
		return nil, err
	}
	return &Locked{Directory: d, lock: lock}, nil
}

// CheckPresent returns an error that matches fs.ErrNotExist if the directory was removed, moved or replaced since Lock.
func (l *Locked) CheckPresent() error { return l.lock.Check() }

// Close releases the lock.
func (l *Locked) Close() error {
	l.restoreOwner()
	return l.lock.Close()
}

// restoreOwner gives the peer's user whatever root has created in the directory.
func (d *Directory) restoreOwner() {
	fsutil.InheritTreeOwner(d.Path, identityFileName, copiesName, witnessName)
}
