// Package filetree copies and compares between directory trees and an archive.
//
// Import and Export keep no record of their progress. They compare each file's contents with the
// fingerprint in its custody record, so a second run resumes the first and never skips a changed file.
package filetree

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"custody/client"
	"custody/internal/base/fsutil"
)

// NormalizePrefix makes a prefix denote a directory. The empty prefix denotes the whole archive.
func NormalizePrefix(prefix string) string {
	if prefix == "" || strings.HasSuffix(prefix, "/") {
		return prefix
	}
	return prefix + "/"
}

// matchFile reports whether the file at path has the contents that info describes.
func matchFile(archive *client.Client, info client.Info, openFile func(string) (*os.File, error), path string) (bool, error) {
	file, err := openFile(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	status, err := file.Stat()
	if err != nil {
		return false, err
	}
	isEqual, err := archive.MatchContents(info, file)
	if err == nil {
		err = fsutil.CheckUnmodified(file, status)
	}
	return isEqual && err == nil, err
}

// resolvePath returns a path of the same file without symbolic links. The text of a link in /proc may name another file.
func resolvePath(path string) (string, error) {
	resolved, err := filepath.EvalSymlinks(path)
	if err != nil {
		return "", err
	}
	expected, expectedErr := os.Stat(path)
	actual, actualErr := os.Stat(resolved)
	if err = cmp.Or(expectedErr, actualErr); err == nil && resolved != filepath.Clean(path) && !os.SameFile(expected, actual) {
		err = fmt.Errorf("the links in %s name %s, which is another file: use a path in this mount namespace", path, resolved)
	}
	return resolved, err
}

// resolveDirectory is resolvePath for a directory. filepath.Join would take "link/.." for ".".
func resolveDirectory(path string) (string, error) {
	resolved, err := resolvePath(path)
	if err != nil {
		return "", err
	}
	if status, err := os.Stat(resolved); err != nil || status.IsDir() {
		return resolved, err
	}
	return "", fmt.Errorf("%s is not a directory", path)
}

// openWalkedFile opens a regular file below a result of resolveDirectory. It fails if a symbolic link has since replaced a part of path.
func openWalkedFile(path string) (*os.File, error) {
	listed, err := os.Lstat(path)
	if err != nil {
		return nil, err
	}
	errReplaced := fmt.Errorf("%s or a directory above it was replaced during the import, and a symbolic link is not followed", path)
	if !listed.Mode().IsRegular() {
		return nil, errReplaced
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	opened, err := file.Stat()
	if resolved, _ := filepath.EvalSymlinks(path); err != nil || resolved != path || !os.SameFile(listed, opened) {
		return nil, errors.Join(errReplaced, err, file.Close())
	}
	return file, nil
}
