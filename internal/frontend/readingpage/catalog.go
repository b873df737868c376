package readingpage

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"custody/client"
	"custody/internal/base/units"
)

const (
	// replyTimeout is how long a request waits for a listing, before it is answered with an older or a partial one.
	replyTimeout = 600 * time.Millisecond
	// abandonTimeout ends a listing for which no browser has asked any more, so that it does not fill a slow link.
	abandonTimeout = 15 * time.Second
	// retentionTimeout removes an unused listing, and with it the names, from memory.
	retentionTimeout = 30 * time.Minute

	maxListingSize   = 128 << 20 // About 400,000 documents.
	maxRetainedSize  = 512 << 20
	maxRetainedCount = 256
	maxRunningCount  = 8
)

var errTooManyListings = fmt.Errorf("%d other listings are in progress: try again", maxRunningCount)

// listingKey selects one level of a directory, or for a search all documents below it.
type listingKey struct {
	prefix      string
	isRecursive bool
}

// listing is one pass over the archive. It has every document that existed from startedAt to its end, unless err is set.
type listing struct {
	startedAt time.Time
	finished  chan struct{}
	abandon   *time.Timer

	// The catalog's mutex guards these. rows only grows, until a sorted copy replaces it at the end.
	rows []*row
	size int
	err  error
}

// catalogEntry has at least one of its two listings.
type catalogEntry struct {
	last, running *listing
	usedAt        time.Time
	expiry        *time.Timer
}

// catalog shares listings between requests. The peers cannot sort or search sealed names, so every page and every search needs a whole listing.
type catalog struct {
	lifetime       context.Context
	lister         Lister
	createdAt      time.Time
	maxListingSize int

	mutex        sync.Mutex
	entries      map[listingKey]*catalogEntry
	runningCount int
}

func newCatalog(lifetime context.Context, lister Lister) *catalog {
	return &catalog{lifetime: lifetime, lister: lister, createdAt: time.Now(), maxListingSize: maxListingSize, entries: map[listingKey]*catalogEntry{}}
}

// snapshot is what a request gets of a listing. The caller must not modify rows.
type snapshot struct {
	rows      []*row
	startedAt time.Time
	state     listingState
	err       error // Why a listing that has ended is incomplete.
}

// listingState tells how far a snapshot can be trusted.
type listingState string

const (
	stateComplete listingState = "complete"
	stateFailed   listingState = "failed"   // It has ended, and lacks documents.
	statePartial  listingState = "partial"  // It is still running, and its rows are not sorted.
	stateOutdated listingState = "outdated" // It started too early, and a newer one is running.
)

// getSnapshot returns a listing that started at notBefore or later, if one ends within replyTimeout.
func (c *catalog) getSnapshot(ctx context.Context, key listingKey, notBefore time.Time) (snapshot, error) {
	ctx, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	for {
		result, finished, err := c.requestListing(key, notBefore)
		if finished == nil || ctx.Err() != nil {
			return result, err
		}
		select {
		case <-finished:
		case <-ctx.Done():
		}
	}
}

// requestListing returns the best snapshot so far and, unless that is final, the end of the listing that may improve on it.
func (c *catalog) requestListing(key listingKey, notBefore time.Time) (result snapshot, finished <-chan struct{}, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.entries[key]
	isCurrent := entry != nil && entry.last != nil && !entry.last.startedAt.Before(notBefore)
	if !isCurrent && (entry == nil || entry.running == nil) {
		if c.runningCount >= maxRunningCount {
			return snapshot{}, nil, errTooManyListings
		}
		entry = c.startListing(key)
	}
	entry.usedAt = time.Now()
	entry.expiry.Reset(retentionTimeout)
	switch last := entry.last; {
	case isCurrent && last.err == nil:
		return snapshot{last.rows, last.startedAt, stateComplete, nil}, nil, nil
	case isCurrent:
		return snapshot{last.rows, last.startedAt, stateFailed, last.err}, nil, nil
	case last != nil && last.err == nil:
		result = snapshot{last.rows, last.startedAt, stateOutdated, nil}
	default:
		result = snapshot{entry.running.rows, entry.running.startedAt, statePartial, nil}
	}
	entry.running.abandon.Reset(abandonTimeout)
	return result, entry.running.finished, nil
}

// startListing requires mutex.
func (c *catalog) startListing(key listingKey) *catalogEntry {
	entry := c.entries[key]
	if entry == nil {
		entry = &catalogEntry{expiry: time.AfterFunc(retentionTimeout, c.removeUnusedEntries)}
		c.entries[key] = entry
	}
	ctx, cancel := context.WithCancel(c.lifetime)
	started := &listing{startedAt: time.Now(), finished: make(chan struct{}), abandon: time.AfterFunc(abandonTimeout, cancel)}
	entry.running = started
	c.runningCount++
	go func() {
		defer cancel()
		err := c.collectRows(ctx, key, started)
		started.abandon.Stop()
		sorted := slices.SortedFunc(slices.Values(started.rows), compareRows) // Only this goroutine changes the field.
		c.mutex.Lock()
		started.rows, started.err, entry.running = sorted, err, nil
		c.runningCount--
		if ctx.Err() == nil {
			entry.last = started
		}
		c.mutex.Unlock()
		close(started.finished)
		c.removeUnusedEntries()
	}()
	return entry
}

func (c *catalog) listEntries(ctx context.Context, key listingKey) iter.Seq2[client.Entry, error] {
	options := client.ListOptions{Prefix: key.prefix, RecordsOnly: true, ContinueOnError: true}
	if !key.isRecursive {
		return c.lister.ListLevel(ctx, options)
	}
	return func(yield func(client.Entry, error) bool) {
		for record, err := range c.lister.List(ctx, options) {
			if !yield(client.Entry{Record: record}, err) {
				return
			}
		}
	}
}

func (c *catalog) collectRows(ctx context.Context, key listingKey, target *listing) (unconfirmedErr error) {
	for entry, err := range c.listEntries(ctx, key) {
		if err != nil {
			return err
		}
		if entry.Name == key.prefix && entry.Size == 0 { // The directory's own marker.
			continue
		}
		if entry.Damage == client.CodeUnrecovered {
			unconfirmedErr = errors.New("a rebuilt group cannot confirm that the documents marked as unrecovered still exist")
		}
		added := newRow(&entry, key)
		if target.size+added.getMemorySize() > c.maxListingSize {
			return fmt.Errorf("the names and metadata exceed %s: search in a subdirectory, or use 'custody ls'", units.Size(c.maxListingSize))
		}
		c.mutex.Lock()
		target.rows, target.size = append(target.rows, added), target.size+added.getMemorySize()
		c.mutex.Unlock()
	}
	return unconfirmedErr
}

// removeUnusedEntries retains the most recently used listings that fit the limits.
func (c *catalog) removeUnusedEntries() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var keys []listingKey
	for key, entry := range c.entries {
		if entry.running == nil {
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, func(left, right listingKey) int { return c.entries[right].usedAt.Compare(c.entries[left].usedAt) })
	totalSize := 0
	for index, key := range keys {
		entry := c.entries[key]
		if entry.last != nil {
			totalSize += entry.last.size
		}
		if entry.last == nil || totalSize > maxRetainedSize || index >= maxRetainedCount || time.Since(entry.usedAt) >= retentionTimeout {
			entry.expiry.Stop()
			delete(c.entries, key)
		}
	}
}
