// Package filetree copies between directory trees and an archive.
//
// Import and Export keep no state of their own. They compare each file's contents with the
// fingerprint in its custody record, so a second run resumes the first and never skips a changed file.
package filetree

import "strings"

// normalizePrefix makes a prefix denote a directory. The empty prefix denotes the whole archive.
func normalizePrefix(prefix string) string {
	if prefix == "" || strings.HasSuffix(prefix, "/") {
		return prefix
	}
	return prefix + "/"
}
