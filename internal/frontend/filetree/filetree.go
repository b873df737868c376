// Package filetree copies and compares between directory trees and an archive.
//
// Import and Export keep no state of their own. They compare each file's contents with the
// fingerprint in its custody record, so a second run resumes the first and never skips a changed file.
package filetree

import (
	"os"
	"strings"

	"custody/client"
)

// normalizePrefix makes a prefix denote a directory. The empty prefix denotes the whole archive.
func normalizePrefix(prefix string) string {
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
	return archive.MatchContents(info, file)
}
