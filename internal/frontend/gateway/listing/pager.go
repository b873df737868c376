package listing

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// Config holds the source and the limits of a Pager.
type Config struct {
	// Gather adds every key that may match query to builder, or fails.
	Gather              func(ctx context.Context, query Query, builder *Builder) error
	MaxEntryCount       int // Entries of one listing.
	MaxGatherCount      int // Concurrent calls of Gather.
	MaxCachedCount      int // Snapshots kept for later pages.
	MaxCachedEntryCount int // Entries of all kept snapshots.
	IdleTimeout         time.Duration
}

// Request asks for one page.
type Request struct {
	Query
	Marker   string // The page starts after this key.
	MaxCount int    // At least 1.
	// IsContinuation states that Marker came from an earlier page of this Pager. Otherwise the request starts a new listing.
	IsContinuation bool
}

// Page is a run of consecutive entries, which the caller must not modify.
type Page struct {
	Entries      []Entry
	IsTruncated  bool
	SnapshotSize int // The entries of all pages.
}

// cachedSnapshot serves the later pages of every open listing of one Query.
type cachedSnapshot struct {
	query    Query
	snapshot Snapshot
	sequence uint64
	// openMarkers counts the listings whose next page starts after each key.
	openMarkers map[string]int
	expiry      *time.Timer
}

// Pager answers page requests. It is safe for concurrent use.
//
// A later page is never older than the first page of its listing, because the cached
// snapshot of a Query is only ever followed by one whose gathering began later.
type Pager struct {
	config      Config
	gatherSlots *semaphore.Weighted

	mutex        sync.Mutex
	lastSequence uint64            // Orders the starts of all calls of Gather.
	minSequence  uint64            // No snapshot below it may be cached, because a later one has been removed.
	cache        []*cachedSnapshot // Least recently used first.
}

// NewPager returns a Pager with an empty cache.
func NewPager(config Config) *Pager {
	return &Pager{config: config, gatherSlots: semaphore.NewWeighted(int64(config.MaxGatherCount))}
}

// GetPage returns the requested page. It calls Config.Gather unless the request continues a cached listing.
func (p *Pager) GetPage(ctx context.Context, request Request) (Page, error) {
	if page, isCached := p.continueListing(request); isCached {
		return page, nil
	}
	if err := p.gatherSlots.Acquire(ctx, 1); err != nil {
		return Page{}, err
	}
	defer p.gatherSlots.Release(1)
	sequence := p.allocateSequence()
	builder := &Builder{query: request.Query, maxEntryCount: p.config.MaxEntryCount, commonPrefixes: map[string]struct{}{}}
	if err := p.config.Gather(ctx, request.Query, builder); err != nil {
		return Page{}, err
	}
	return p.startListing(request, builder.buildSnapshot(), sequence), nil
}

func (p *Pager) allocateSequence() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastSequence++
	return p.lastSequence
}

func (p *Pager) continueListing(request Request) (Page, bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	cached := p.findSnapshot(request.Query)
	if !request.IsContinuation || cached == nil || cached.openMarkers[request.Marker] == 0 {
		return Page{}, false
	}
	if cached.openMarkers[request.Marker]--; cached.openMarkers[request.Marker] == 0 {
		delete(cached.openMarkers, request.Marker)
	}
	return p.issuePage(cached, request), true
}

func (p *Pager) startListing(request Request, snapshot Snapshot, sequence uint64) Page {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	cached := p.findSnapshot(request.Query)
	if cached == nil {
		if page := snapshot.getPage(request.Marker, request.MaxCount); !page.IsTruncated || sequence < p.minSequence {
			return page
		}
		cached = &cachedSnapshot{query: request.Query, openMarkers: map[string]int{}}
		cached.expiry = time.AfterFunc(p.config.IdleTimeout, func() { p.expireSnapshot(cached) })
	}
	if sequence > cached.sequence {
		cached.snapshot, cached.sequence = snapshot, sequence
	}
	page := p.issuePage(cached, request)
	for len(p.cache) > p.config.MaxCachedCount || p.countCachedEntries() > p.config.MaxCachedEntryCount {
		p.removeSnapshot(p.cache[0])
	}
	return page
}

// issuePage records the marker of the next page, and frees a snapshot that has no open listing.
func (p *Pager) issuePage(cached *cachedSnapshot, request Request) Page {
	page := cached.snapshot.getPage(request.Marker, request.MaxCount)
	if page.IsTruncated {
		cached.openMarkers[page.Entries[len(page.Entries)-1].Key]++
	}
	if len(cached.openMarkers) == 0 {
		p.removeSnapshot(cached)
		return page
	}
	p.cache = append(slices.DeleteFunc(p.cache, func(other *cachedSnapshot) bool { return other == cached }), cached)
	cached.expiry.Reset(p.config.IdleTimeout)
	return page
}

func (p *Pager) findSnapshot(query Query) *cachedSnapshot {
	for _, cached := range p.cache {
		if cached.query == query {
			return cached
		}
	}
	return nil
}

func (p *Pager) countCachedEntries() int {
	count := 0
	for _, cached := range p.cache {
		count += len(cached.snapshot)
	}
	return count
}

func (p *Pager) expireSnapshot(cached *cachedSnapshot) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.removeSnapshot(cached)
}

func (p *Pager) removeSnapshot(cached *cachedSnapshot) {
	cached.expiry.Stop()
	p.cache = slices.DeleteFunc(p.cache, func(other *cachedSnapshot) bool { return other == cached })
	p.minSequence = max(p.minSequence, cached.sequence)
}
