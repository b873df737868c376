// Package listing turns the archive's unordered listings into sorted S3 pages.
//
// The first page of a listing always gathers a new Snapshot, so it includes every
// write that was acknowledged before the request. Later pages reuse that snapshot.
package listing

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"strings"
)

// ErrTooLarge is returned by Builder.Add when a listing exceeds Config.MaxEntryCount.
var ErrTooLarge = errors.New("the listing is too large to sort")

// Query selects the keys of one listing.
type Query struct {
	Bucket    string
	Prefix    string
	Delimiter string // Empty for a recursive listing.
}

// Entry is an object or a common prefix.
type Entry struct {
	Key        string
	ETag       string // Empty for a common prefix.
	Size       int64
	ModifiedAt int64 // Unix milliseconds.
	Version    uint64
}

// IsCommonPrefix reports whether the entry stands for all keys that start with Key.
func (e Entry) IsCommonPrefix() bool { return e.ETag == "" }

// Snapshot is the complete result of a Query, in the byte order of the keys.
type Snapshot []Entry

// getPage returns at most maxCount entries whose keys follow marker.
func (s Snapshot) getPage(marker string, maxCount int) Page {
	rest := s[sort.Search(len(s), func(index int) bool { return s[index].Key > marker }):]
	return Page{Entries: rest[:min(maxCount, len(rest))], IsTruncated: len(rest) > maxCount, SnapshotSize: len(s)}
}

// Builder collects the entries of one Query in any order.
type Builder struct {
	query          Query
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
	if len(b.entries) >= b.maxEntryCount {
		return fmt.Errorf("%w: it has more than %d entries; use a longer prefix, the delimiter /, or 'custody ls'", ErrTooLarge, b.maxEntryCount)
	}
	b.entries = append(b.entries, entry)
	return nil
}

func (b *Builder) buildSnapshot() Snapshot {
	slices.SortFunc(b.entries, func(a, b Entry) int { return strings.Compare(a.Key, b.Key) })
	return b.entries
}
