package admin

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"custody/internal/base/fsutil"
	"custody/internal/protocol"
)

const (
	secretFileMode      fs.FileMode = 0o600
	secretDirectoryMode fs.FileMode = 0o700
)

// Layout is the directory that CreateArchive fills, or that holds one machine's share of the peers.
type Layout string

// GetAdminProfilePath returns the path of the administrator's profile.
func (l Layout) GetAdminProfilePath() string { return filepath.Join(string(l), "admin.toml") }

// GetClientProfilePath returns the path of the first writer's profile.
func (l Layout) GetClientProfilePath() string { return filepath.Join(string(l), "client.toml") }

// GetAuthorityPath returns the path of the CA's certificate and key.
func (l Layout) GetAuthorityPath() string { return filepath.Join(string(l), "ca.key") }

// GetBundlePath returns the path of the bootstrap bundle, which exists only if no data directories were created.
func (l Layout) GetBundlePath() string { return filepath.Join(string(l), "founders.bundle") }

func (l Layout) getKeyDirectory() string { return filepath.Join(string(l), "founders.keys") }

// GetPeerDirectory returns the data directory of the bootstrap peer with an index.
func (l Layout) GetPeerDirectory(index int) string {
	return filepath.Join(string(l), "peers", strconv.Itoa(index))
}

// GetLogDirectory returns the directory of the bootstrap peers' log files.
func (l Layout) GetLogDirectory() string { return filepath.Join(string(l), "logs") }

// GetPeerLogPath returns the log file of the bootstrap peer with an index.
func (l Layout) GetPeerLogPath(index int) string {
	return filepath.Join(l.GetLogDirectory(), strconv.Itoa(index)+".log")
}

// getFoundedMarkerPath returns the empty file that records that a data directory was created from a bundle.
func (l Layout) getFoundedMarkerPath(index int) string {
	return filepath.Join(string(l), "founded", strconv.Itoa(index))
}

// CheckPathIsUnused returns an error if writing to path would replace a file, or if path is "-". It only
// gives an early and clear message: fsutil.CreateFile is what keeps a concurrent command from replacing the file.
func CheckPathIsUnused(path string) error {
	if path == "-" {
		return protocol.NewError(protocol.CodeInvalid, "the output path is -, expected a file: keys are never written to the standard output")
	}
	_, err := os.Lstat(path)
	if err == nil {
		return fmt.Errorf("%s already exists: choose another path, or remove it", path)
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// IsPathUsed reports whether path exists or cannot be examined.
func IsPathUsed(path string) bool { return CheckPathIsUnused(path) != nil }

// writeOperatorFiles writes the administrator's profile last, so that its presence implies the other files.
// An empty authorityPath selects that of the layout. issued starts the register.
func (i *Issuer) writeOperatorFiles(layout Layout, authorityPath string, issued []Credential) error {
	authorityPath = cmp.Or(authorityPath, layout.GetAuthorityPath())
	err := errors.Join(
		CheckPathIsUnused(authorityPath),
		CheckPathIsUnused(layout.GetClientProfilePath()),
		CheckPathIsUnused(layout.GetAdminProfilePath()),
		fsutil.CreateDirectory(string(layout), secretDirectoryMode))
	if err != nil {
		return err
	}
	if err := fsutil.CreateFile(authorityPath, []byte(i.authority.Encode()), secretFileMode); err != nil {
		return err
	}
	if err := layout.checkAuthorityIsSeparate(authorityPath); err != nil {
		return errors.Join(err, os.Remove(authorityPath))
	}
	i.Register = layout.GetRegister(i.operator)
	self := DescribeCredential(i.operator.Credentials.Certificate, filepath.Base(layout.GetAdminProfilePath()))
	if err := i.Register.RecordCredentials(append(issued, self)...); err != nil {
		return err
	}
	if _, err := i.InviteClient(layout.GetClientProfilePath(), protocol.RoleWriter); err != nil {
		return err
	}
	return createProfile(layout.GetAdminProfilePath(), i.operator)
}

// checkAuthorityIsSeparate compares files instead of paths, which links and letter case can make ambiguous.
func (l Layout) checkAuthorityIsSeparate(authorityPath string) error {
	authority, err := os.Stat(authorityPath)
	for _, path := range []string{l.GetAdminProfilePath(), l.GetClientProfilePath(), l.getRegisterPath()} {
		if other, otherErr := os.Stat(path); err == nil && otherErr == nil && os.SameFile(authority, other) {
			return protocol.NewError(protocol.CodeInvalid, "the path of the CA key is that of %s, expected a file of its own", path)
		}
	}
	return err
}

// reserveEmptyDirectory creates the directory if necessary, and fails unless it is empty.
// Until release, every other call for that directory fails, so all that it contains is the caller's.
func (l Layout) reserveEmptyDirectory() (release func(), err error) {
	if l == "" {
		return nil, protocol.NewError(protocol.CodeInvalid, "the archive's path is empty, expected a directory")
	}
	// The directory derives from a joined path, as those of the files do: Join resolves ".." without the file system.
	markerPath := filepath.Join(string(l), "init-in-progress")
	directory, notEmptyErr := filepath.Dir(markerPath), fmt.Errorf("%s is not empty: pass a new directory", l)
	if err := fsutil.CreateDirectory(directory, secretDirectoryMode); err != nil {
		return nil, err
	}
	if err := os.Mkdir(markerPath, secretDirectoryMode); errors.Is(err, fs.ErrExist) {
		return nil, notEmptyErr
	} else if err != nil {
		return nil, err
	}
	release = func() { _ = os.Remove(markerPath) } // A marker that remains in a complete archive has no effect.
	entries, err := os.ReadDir(directory)
	if err != nil || len(entries) > 1 {
		release()
		return nil, cmp.Or(err, notEmptyErr)
	}
	return release, nil
}

// removeArchive removes what a failed CreateArchive has written. The caller must have reserved the directory.
func (l Layout) removeArchive() error {
	return errors.Join(
		os.RemoveAll(filepath.Dir(l.GetPeerDirectory(0))), os.RemoveAll(l.GetBundlePath()), os.RemoveAll(l.getKeyDirectory()),
		os.RemoveAll(l.GetAuthorityPath()), os.RemoveAll(l.GetClientProfilePath()), os.RemoveAll(l.getRegisterPath()))
}

// ListPeerIndexes returns the indexes of the data directories that exist, in ascending order.
func (l Layout) ListPeerIndexes() ([]int, error) {
	entries, err := os.ReadDir(filepath.Dir(l.GetPeerDirectory(0)))
	var indexes []int
	for _, entry := range entries {
		if index, err := strconv.Atoi(entry.Name()); err == nil {
			indexes = append(indexes, index)
		}
	}
	slices.Sort(indexes)
	return indexes, err
}
