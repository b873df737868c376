package client

import (
	"context"
	"iter"
	"strings"

	"custody/internal/access/sealing"
	"custody/internal/protocol"
)

// ListOptions selects the documents of a listing. The zero value selects all.
type ListOptions struct {
	// Prefix is any string with which the names must start.
	Prefix string
	// Holder, if not zero, selects the documents of one peer.
	Holder PeerID
	// Stranded selects the documents that cannot be read: those whose Damage is not CodeOK.
	Stranded bool
	// RecordsOnly asks no holder, as in StatRecord. That saves a disk read on a holder for each document, but a lost
	// document may then have no Damage: use it for names and custody only. Stranded overrides it.
	// journal/lost-documents-in-listings.md has the cost.
	RecordsOnly bool
	// ContinueOnError makes the listing yield the documents of every available group before its error.
	ContinueOnError bool
	// Subdirectories, unless empty, makes List select the documents below these directories, which ListLevel has yielded for Prefix.
	Subdirectories []string
	// CountsDocuments makes ListLevel set Entry.DocumentCount. It then yields the directories last.
	CountsDocuments bool
}

// List yields documents at every depth, in no particular order and in bounded memory. A document that exists
// throughout the call appears exactly once. If the listing is incomplete, its last element is an error.
// Each Damage is that of Stat.
func (c *Client) List(ctx context.Context, options ListOptions) iter.Seq2[Record, error] {
	return c.listGroups(ctx, c.session.GetArchive().ListGroupIDs(), options)
}

// ListGroup is List for one witness group.
func (c *Client) ListGroup(ctx context.Context, group GroupID, options ListOptions) iter.Seq2[Record, error] {
	if int64(group) >= int64(c.groupCount) {
		err := protocol.NewError(CodeInvalid, "group is %d, expected less than %d", group, c.groupCount)
		return func(yield func(Record, error) bool) { yield(Record{}, wrapError("list", options.Prefix, err)) }
	}
	return c.listGroups(ctx, []GroupID{group}, options)
}

func (c *Client) listGroups(ctx context.Context, groups []GroupID, options ListOptions) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		scan := c.newScan(options, false)
		for entry, err := range scan.iterateEntries(ctx, groups) {
			if (err != nil || !sealing.IsBucketMarker(entry.ObjectID)) && !yield(entry.Record, wrapError("list", options.Prefix, err)) {
				return
			}
		}
	}
}

// Entry is an element of a shallow listing: a document, or a directory.
type Entry struct {
	// Record describes a document. Of a directory only Name is set, and it ends in a slash.
	Record
	IsDirectory bool
	// DocumentCount estimates the documents at every depth below a directory. It needs ListOptions.CountsDocuments.
	DocumentCount int
}

// ListLevel is a listing with the delimiter "/", as in S3. It yields the documents that start with options.Prefix and have no
// further slash, and once each the directories that contain the others. For a prefix without a slash, those are the buckets.
// Order and errors are those of List. Memory grows with the number of directories.
func (c *Client) ListLevel(ctx context.Context, options ListOptions) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		scan := c.newScan(options, true)
		scan.listsMarkersAsDirectories = true
		for entry, err := range scan.iterateEntries(ctx, c.session.GetArchive().ListGroupIDs()) {
			if !yield(entry, wrapError("list", options.Prefix, err)) {
				return
			}
		}
	}
}

// ListDirectory is ListLevel with the default options, for a prefix that includes the bucket and its slash.
func (c *Client) ListDirectory(ctx context.Context, prefix string) iter.Seq2[Entry, error] {
	if !strings.Contains(prefix, sealing.Separator) {
		err := wrapError("list", prefix, protocol.NewError(CodeInvalid, "the prefix has no slash, expected bucket/"))
		return func(yield func(Entry, error) bool) { yield(Entry{}, err) }
	}
	return c.ListLevel(ctx, ListOptions{Prefix: prefix})
}
