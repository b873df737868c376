package listing

import (
	"context"
	"slices"
	"strings"
	"time"

	"custody/internal/protocol"
)

// A cursor reads directories with about initialBatchSize keys at once, which fill the first page. Each read asks every group,
// so the size doubles up to maxBatchSize while the listing continues. A larger directory is read one level at a time.
const (
	initialBatchSize = 2048
	maxBatchSize     = 64 * initialBatchSize
)

// Selection is the part of a bucket that one call of Config.Gather reads.
type Selection struct {
	Bucket, Prefix string
	// Subdirectories selects every key below these directories of the level of Prefix.
	// If it is empty, the selection is that level: the keys without a slash after Prefix, and the directories.
	Subdirectories []string
}

// cursor is the state of one listing.
type cursor struct {
	id        string
	query     Query
	marker    string // The last key that a page has had.
	batchSize int
	// stack has the unread entries. Those of each frame precede those of the frames below it.
	stack    []frame
	keyCount int // Estimates the keys of the whole listing.
	expiry   *time.Timer
}

// frame has sorted entries, whose directories are in the level of prefix.
type frame struct {
	prefix    string
	entries   []Entry
	nextIndex int
}

func (c *cursor) countEntries() (count int) {
	for _, current := range c.stack {
		count += len(current.entries)
	}
	return count
}

// readPage advances the cursor, which must not be used after an error.
func (p *Pager) readPage(ctx context.Context, c *cursor, maxCount int) (page Page, err error) {
	for len(c.stack) > 0 && !page.IsTruncated && err == nil {
		top := &c.stack[len(c.stack)-1]
		if top.nextIndex == len(top.entries) {
			c.stack = slices.Delete(c.stack, len(c.stack)-1, len(c.stack))
			continue
		}
		switch entry := top.entries[top.nextIndex]; {
		case !entry.followsMarker(c.marker): // A common prefix can recur in later directories.
			top.nextIndex++
		case entry.isDirectory():
			err = p.expandDirectories(ctx, c, top)
		case len(page.Entries) == maxCount:
			page.IsTruncated = true
		default:
			page.Entries, c.marker = append(page.Entries, entry), entry.Key
			top.nextIndex++
		}
	}
	page.KeyCount = c.keyCount
	return page, err
}

// expandDirectories replaces the next entry of top, which is a directory, and as many following ones as fit into a batch.
func (p *Pager) expandDirectories(ctx context.Context, c *cursor, top *frame) error {
	batchSize, selection := c.batchSize, Selection{Bucket: c.query.Bucket, Prefix: top.prefix}
	c.batchSize = min(2*batchSize, maxBatchSize)
	if first := top.entries[top.nextIndex]; first.DocumentCount > batchSize {
		top.nextIndex++
		selection.Prefix = first.Key
		return p.pushFrame(ctx, c, selection, nil)
	}
	var interleaved []Entry
	for keyCount := 0; top.nextIndex < len(top.entries) && len(selection.Subdirectories) < protocol.MaxSubdirectoryCount; top.nextIndex++ {
		entry := top.entries[top.nextIndex]
		if keyCount += max(entry.DocumentCount, 1); keyCount > batchSize {
			break
		}
		if entry.isDirectory() {
			selection.Subdirectories = append(selection.Subdirectories, entry.Key)
		} else {
			interleaved = append(interleaved, entry)
		}
	}
	return p.pushFrame(ctx, c, selection, interleaved)
}

// pushFrame reads a selection, and sorts it together with interleaved.
func (p *Pager) pushFrame(ctx context.Context, c *cursor, selection Selection, interleaved []Entry) error {
	if err := p.gatherSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer p.gatherSlots.Release(1)
	builder := &Builder{query: c.query, marker: c.marker, maxEntryCount: p.config.MaxEntryCount, commonPrefixes: map[string]struct{}{}}
	if err := p.config.Gather(ctx, selection, builder); err != nil {
		return err
	}
	if len(c.stack) == 0 {
		for _, entry := range builder.entries {
			c.keyCount += max(entry.DocumentCount, 1)
		}
	}
	entries := append(builder.entries, interleaved...) //nolint:gocritic // The builder is not used again.
	slices.SortFunc(entries, func(left, right Entry) int { return strings.Compare(left.Key, right.Key) })
	c.stack = append(c.stack, frame{prefix: selection.Prefix, entries: entries})
	return nil
}
