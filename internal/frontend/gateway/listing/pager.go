package listing

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// Config holds the source and the limits of a Pager.
type Config struct {
	// Gather adds every entry of selection to builder, or fails.
	Gather              func(ctx context.Context, selection Selection, builder *Builder) error
	MaxEntryCount       int // Entries of one call of Gather.
	MaxGatherCount      int // Concurrent calls of Gather.
	MaxCachedCount      int // Cursors kept for later pages.
	MaxCachedEntryCount int // Entries of all kept cursors.
	IdleTimeout         time.Duration
}

// Request asks for one page.
type Request struct {
	Query
	Marker   string // The page starts after this key.
	MaxCount int    // At least 1.
	// CursorID is that of the page that ended at Marker. Without it, or if that cursor is gone, the request starts a new listing.
	CursorID string
}

// Page is a run of consecutive entries.
type Page struct {
	Entries     []Entry
	IsTruncated bool
	CursorID    string // A result of rand.Text, if IsTruncated.
	KeyCount    int    // Estimates the entries of all pages.
}

// Pager answers page requests. It is safe for concurrent use. A later page is never older than the first page of its listing,
// because no two listings share a cursor.
type Pager struct {
	config      Config
	gatherSlots *semaphore.Weighted

	mutex sync.Mutex
	cache []*cursor // Those that no request is using, least recently used first.
}

// NewPager returns a Pager with an empty cache.
func NewPager(config Config) *Pager {
	return &Pager{config: config, gatherSlots: semaphore.NewWeighted(int64(config.MaxGatherCount))}
}

// GetPage returns the requested page.
func (p *Pager) GetPage(ctx context.Context, request Request) (Page, error) {
	c := p.takeCursor(func(c *cursor) bool {
		return c.id == request.CursorID && c.query == request.Query && c.marker == request.Marker
	})
	if c == nil {
		c = &cursor{id: rand.Text(), query: request.Query, marker: request.Marker, batchSize: initialBatchSize}
		if err := p.pushFrame(ctx, c, Selection{Bucket: request.Bucket, Prefix: request.Prefix}, nil); err != nil {
			return Page{}, err
		}
	}
	page, err := p.readPage(ctx, c, request.MaxCount)
	if err != nil {
		return Page{}, err
	}
	if page.IsTruncated {
		page.CursorID = c.id
		p.storeCursor(c)
	}
	return page, nil
}

// takeCursor removes the matching cursor from the cache, or returns nil.
func (p *Pager) takeCursor(matches func(*cursor) bool) *cursor {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index := slices.IndexFunc(p.cache, matches); index >= 0 {
		return p.removeCursor(index)
	}
	return nil
}

func (p *Pager) storeCursor(stored *cursor) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	stored.expiry = time.AfterFunc(p.config.IdleTimeout, func() { p.takeCursor(func(c *cursor) bool { return c == stored }) })
	p.cache = append(p.cache, stored)
	for len(p.cache) > p.config.MaxCachedCount || p.countCachedEntries() > p.config.MaxCachedEntryCount {
		p.removeCursor(0)
	}
}

func (p *Pager) countCachedEntries() (count int) {
	for _, cached := range p.cache {
		count += cached.countEntries()
	}
	return count
}

func (p *Pager) removeCursor(index int) *cursor {
	removed := p.cache[index]
	removed.expiry.Stop()
	p.cache = slices.Delete(p.cache, index, index+1)
	return removed
}
