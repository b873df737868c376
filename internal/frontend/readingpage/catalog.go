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
	// replyTimeout is how long a request waits for a listing, before it is answered with a partial one.
	replyTimeout = 600 * time.Millisecond
	// abandonTimeout ends a listing for which no browser has asked any more, so that it does not fill a slow link.
	abandonTimeout = 15 * time.Second
	// retentionTimeout is how long a listing that has ended waits for the last poll of its browser.
	retentionTimeout = 15 * time.Second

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
	key       listingKey
	startedAt time.Time
	finished  chan struct{}
	cancel    context.CancelFunc
	abandon   *time.Timer

	// The catalog's mutex guards these. rows only grows, until a sorted copy replaces it at the end.
	rows  []*row
	size  int
	state listingState
	err   error
}

// catalog runs the listings for which browsers poll. The peers cannot sort or search sealed names, so every page and every search needs a whole listing.
// No view gets rows that were listed before its first request, because documents and the profile's rights may have changed since.
type catalog struct {
	lifetime       context.Context
	lister         Lister
	createdAt      time.Time
	maxListingSize int

	mutex    sync.Mutex
	listings []*listing // In the order of their starts.
}

func newCatalog(lifetime context.Context, lister Lister) *catalog {
	return &catalog{lifetime: lifetime, lister: lister, createdAt: time.Now(), maxListingSize: maxListingSize}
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
	stateFailed   listingState = "failed"  // It has ended, and lacks documents.
	statePartial  listingState = "partial" // It is still running, and its rows are not sorted.
)

// getSnapshot returns a listing that started at notBefore or later. It waits for its end for at most replyTimeout.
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

// requestListing returns the snapshot so far and, unless that is final, the end of its listing.
func (c *catalog) requestListing(key listingKey, notBefore time.Time) (result snapshot, finished <-chan struct{}, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(c.listings, func(l *listing) bool { return l.key == key && !l.startedAt.Before(notBefore) })
	if index < 0 {
		if err := c.startListing(key); err != nil {
			return snapshot{}, nil, err
		}
		index = len(c.listings) - 1
	}
	found := c.listings[index]
	if found.state == statePartial {
		found.abandon.Reset(abandonTimeout)
		finished = found.finished
	}
	return snapshot{found.rows, found.startedAt, found.state, found.err}, finished, nil
}

// startListing requires mutex. Of two running listings of key, it replaces the newer, whose browsers accept the replacement too.
// The older one continues, so that a stream of requests cannot keep every listing from ending.
func (c *catalog) startListing(key listingKey) error {
	running := slices.DeleteFunc(slices.Clone(c.listings), func(l *listing) bool { return l.state != statePartial })
	runningCount := len(running)
	if sameKey := slices.DeleteFunc(running, func(l *listing) bool { return l.key != key }); len(sameKey) > 1 {
		sameKey[1].cancel()
		c.removeListing(sameKey[1])
	} else if runningCount >= maxRunningCount {
		return errTooManyListings
	}
	ctx, cancel := context.WithCancel(c.lifetime)
	started := &listing{
		key: key, startedAt: time.Now(), finished: make(chan struct{}), cancel: cancel, abandon: time.AfterFunc(abandonTimeout, cancel), state: statePartial,
	}
	c.listings = append(c.listings, started)
	go c.runListing(ctx, started)
	return nil
}

func (c *catalog) runListing(ctx context.Context, target *listing) {
	defer target.cancel()
	defer close(target.finished)
	err := c.collectRows(ctx, target.key, target)
	sorted := slices.SortedFunc(slices.Values(target.rows), compareRows) // Only this goroutine changes the field.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	target.abandon.Stop()
	if ctx.Err() != nil {
		c.removeListing(target)
		return
	}
	target.rows, target.err, target.state = sorted, err, stateComplete
	if err != nil {
		target.state = stateFailed
	}
	time.AfterFunc(retentionTimeout, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.removeListing(target)
	})
	c.removeExcessListings(target)
}

// removeListing requires mutex. It releases the rows of a listing that has ended, which its timer still references.
func (c *catalog) removeListing(removed *listing) {
	c.listings = slices.DeleteFunc(c.listings, func(l *listing) bool { return l == removed })
	if removed.state != statePartial {
		removed.rows = nil
	}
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

// removeExcessListings requires mutex. It retains ended, and the newest other listings that have ended and fit the limits.
func (c *catalog) removeExcessListings(ended *listing) {
	count, totalSize := 1, ended.size
	for _, other := range slices.Backward(slices.Clone(c.listings)) {
		if other == ended || other.state == statePartial {
			continue
		}
		if count, totalSize = count+1, totalSize+other.size; count > maxRetainedCount || totalSize > maxRetainedSize {
			c.removeListing(other)
		}
	}
}
