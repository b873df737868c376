// Package listing turns the archive's unordered listings into sorted S3 pages.
//
// Peers cannot sort names. A listing therefore reads one level of the directory tree, sorts it, and reads what is below
// a directory only when its pages reach that. All is read after the first page was requested, so no page lacks an earlier write.
package listing

import (
	"errors"
	"fmt"
	"strings"
)

// ErrTooLarge is returned by Builder.Add when one call of Config.Gather exceeds Config.MaxEntryCount.
var ErrTooLarge = errors.New("the listing is too large to sort")

// Query selects the keys of one listing.
type Query struct {
	Bucket    string
	Prefix    string
	Delimiter string // Empty for a recursive listing.
}

// Entry is an object or a common prefix, or a directory that has not been read. No Page has such a directory.
type Entry struct {
	Key        string
	ETag       string // Empty unless the entry is an object.
	Size       int64
	ModifiedAt int64 // Unix milliseconds.
	Version    uint64
	// IsUnprotected means that the object is readable, but would be lost with its holder.
	IsUnprotected bool
	// DocumentCount is positive only for a directory, whose Key ends in a slash. It estimates the keys below that.
	DocumentCount int
}

// IsCommonPrefix reports whether the entry stands for all keys that start with Key.
func (e Entry) IsCommonPrefix() bool { return e.ETag == "" }

func (e Entry) isDirectory() bool { return e.DocumentCount > 0 }

// followsMarker reports whether a page after marker may have the entry, or a key below it.
func (e Entry) followsMarker(marker string) bool {
	return e.Key > marker || e.isDirectory() && strings.HasPrefix(marker, e.Key)
}

// Builder collects entries of one Query in any order.
type Builder struct {
	query          Query
	marker         string
	maxEntryCount  int
	entries        []Entry
	commonPrefixes map[string]struct{}
}

// Add ignores a key outside the query's prefix, and replaces a key that has the delimiter
// after the prefix by its common prefix.
func (b *Builder) Add(entry Entry) error {
	rest, hasPrefix := strings.CutPrefix(entry.Key, b.query.Prefix)
	if !hasPrefix {
		return nil
	}
	if index := strings.Index(rest, b.query.Delimiter); index >= 0 && b.query.Delimiter != "" {
		entry = Entry{Key: entry.Key[:len(b.query.Prefix)+index+len(b.query.Delimiter)]}
		if _, isKnown := b.commonPrefixes[entry.Key]; isKnown {
			return nil
		}
		b.commonPrefixes[entry.Key] = struct{}{}
	}
	if !entry.followsMarker(b.marker) {
		return nil
	}
	if len(b.entries) >= b.maxEntryCount {
		return fmt.Errorf("%w: one directory has more than %d entries; use a longer prefix, or 'custody ls'", ErrTooLarge, b.maxEntryCount)
	}
	b.entries = append(b.entries, entry)
	return nil
}
