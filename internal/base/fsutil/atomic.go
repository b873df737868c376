// Package fsutil provides durable file operations that behave alike on Linux,
// macOS and Windows. Only CreateDirectory creates a directory: elsewhere a missing
// directory is an error that matches fs.ErrNotExist.
package fsutil

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"custody/internal/base/usage"
)

const temporaryInfix = ".tmp-"

// getTemporaryPrefix returns what precedes the random suffix in the name of a temporary file for path.
// It shortens a name that would exceed the 255 bytes that file systems allow.
func getTemporaryPrefix(path string) string {
	const maxCharacterCount = 56
	return fmt.Sprintf("%.*s", maxCharacterCount, filepath.Base(path)) + temporaryInfix
}

// WriteFile atomically and durably replaces path with data and the permission bits of mode.
// After a crash or an error, path has either its previous contents or data.
func WriteFile(path string, data []byte, mode fs.FileMode) error {
	return publishFile(path, mode, newDataWriter(data), os.Rename)
}

// CreateFile is like WriteFile, but fails with an error that matches fs.ErrExist instead of replacing a file. A crash can leave path empty.
func CreateFile(path string, data []byte, mode fs.FileMode) error {
	return publishFile(path, mode, newDataWriter(data), renameExclusively)
}

func newDataWriter(data []byte) func(*os.File) error {
	return func(file *os.File) error {
		_, err := file.Write(data)
		return err
	}
}

// renameExclusively reserves target with an empty file, because the file systems of removable disks have no hard links.
func renameExclusively(source, target string) error {
	reservation, err := os.OpenFile(target, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if err = reservation.Close(); err == nil {
		err = os.Rename(source, target)
	}
	if err != nil {
		return errors.Join(err, removeIfPresent(target))
	}
	return nil
}

// ReplaceFile is like WriteFile for contents that writeContents streams.
func ReplaceFile(path string, mode fs.FileMode, writeContents func(io.Writer) error) error {
	return publishFile(path, mode, func(file *os.File) error { return writeContents(file) }, os.Rename)
}

// PublishFile durably renames an open file to path, which must be in the same directory. checkFile runs just before the rename, and may prevent it.
func PublishFile(file *os.File, path string, checkFile func() error) error {
	preserveOwner(file, path)
	err := file.Sync()
	if err == nil {
		err = checkFile()
	}
	if err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return syncDirectoryIfPermitted(filepath.Dir(path))
}

// WriteHole is like WriteFile for size zero bytes. It needs no data block on a file system with sparse files.
func WriteHole(path string, size int64, mode fs.FileMode) error {
	return publishFile(path, mode, func(file *os.File) error { return file.Truncate(size) }, os.Rename)
}

func publishFile(path string, mode fs.FileMode, writeContents func(*os.File) error, rename func(source, target string) error) error {
	directory := filepath.Dir(path)
	temporary, err := os.CreateTemp(directory, getTemporaryPrefix(path))
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	preserveOwner(temporary, path)
	err = errors.Join(fillFile(temporary, mode, writeContents), temporary.Close())
	if err == nil {
		err = rename(temporary.Name(), path)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", path, errors.Join(err, removeIfPresent(temporary.Name())))
	}
	return syncDirectoryIfPermitted(directory)
}

// syncDirectoryIfPermitted tolerates a directory in which the user may create an entry, but which the user may not open.
func syncDirectoryIfPermitted(directory string) error {
	if err := SyncDirectory(directory); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return nil
}

func fillFile(file *os.File, mode fs.FileMode, writeContents func(*os.File) error) error {
	// The file was created with mode 0600. A file system such as FAT or CIFS has one mode for all files, and refuses to change it.
	if err := file.Chmod(mode); err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	if err := writeContents(file); err != nil {
		return err
	}
	countSync(file)
	return file.Sync()
}

// countSync counts the fsync of a temporary file under the name of the file that it replaces.
func countSync(file *os.File) {
	name, _, _ := strings.Cut(filepath.Base(file.Name()), temporaryInfix)
	usage.AddCount(usage.Fsyncs, name, 1)
}

func syncAndCloseDirectory(directory *os.File) error {
	usage.AddCount(usage.Fsyncs, "parent_directory", 1)
	return errors.Join(directory.Sync(), directory.Close())
}

// CreateDirectory is like os.MkdirAll, and makes the entry of each directory that it creates durable, if it may open the parent.
func CreateDirectory(path string, mode fs.FileMode) error {
	var absent []string
	for current := filepath.Clean(path); current != filepath.Dir(current); current = filepath.Dir(current) {
		if _, err := os.Stat(current); !errors.Is(err, fs.ErrNotExist) {
			break
		}
		absent = append(absent, current)
	}
	if err := os.MkdirAll(path, mode); err != nil {
		return err
	}
	for _, created := range absent {
		if err := syncDirectoryIfPermitted(filepath.Dir(created)); err != nil {
			return err
		}
	}
	return nil
}

// RemoveFile durably removes path. An absent file is not an error, but an absent directory is.
func RemoveFile(path string) error {
	if err := removeIfPresent(path); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}

// RemoveTemporaryFiles removes what interrupted replacements of path left behind.
// No replacement of path may be in progress.
func RemoveTemporaryFiles(path string) error {
	directory := filepath.Dir(path)
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), getTemporaryPrefix(path)) {
			if err := RemoveFile(filepath.Join(directory, entry.Name())); err != nil {
				return err
			}
		}
	}
	return nil
}

func removeIfPresent(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// CheckLinked returns an error that matches fs.ErrNotExist if file was removed
// or replaced since it was opened. Writes to such a file succeed but are not durable.
func CheckLinked(file *os.File) error {
	opened, err := file.Stat()
	if err != nil {
		return err
	}
	current, err := os.Stat(file.Name())
	if err != nil {
		return err
	}
	if !os.SameFile(opened, current) {
		return fmt.Errorf("%s was replaced while it was open: %w", file.Name(), fs.ErrNotExist)
	}
	return nil
}
