package client

import (
	"context"
	"io"
	"slices"
	"sync"
	"time"
)

const (
	// maxSharedSize is the largest sealed object that concurrent calls of Get keep in memory to share it.
	maxSharedSize = 4 << 20
	// A call reads for itself if the download that it has joined takes longer than this to begin, or to end.
	sharedHeaderTimeout = time.Second
	sharedBodyTimeout   = 5 * time.Second
)

// sharedDownload is the read of a whole document by one call, whose bytes other calls may use.
// Each of those confirms with the witnesses, after it began, that the version is current.
type sharedDownload struct {
	opened, finished chan struct{} // Closed when the first chunk has arrived, and when the fields below are final.
	hasFollowers     bool          // Guarded by the mutex of downloadTable.

	version Version
	sealed  []byte // Nil if the download failed, or the object is too large.
}

type downloadTable struct {
	mutex   sync.Mutex
	running map[ObjectID]*sharedDownload
}

// joinDownload returns the running download of an object. If it has created one, the caller must call finishDownload.
func (t *downloadTable) joinDownload(id ObjectID) (download *sharedDownload, isCreated bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if download = t.running[id]; download != nil {
		download.hasFollowers = true
		return download, false
	}
	if t.running == nil {
		t.running = map[ObjectID]*sharedDownload{}
	}
	download = &sharedDownload{opened: make(chan struct{}), finished: make(chan struct{})}
	t.running[id] = download
	return download, true
}

func (t *downloadTable) hasFollowers(download *sharedDownload) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return download.hasFollowers
}

func (t *downloadTable) finishDownload(id ObjectID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	close(t.running[id].finished)
	delete(t.running, id)
}

// readWhole is readHeader for the whole object. The prefix is all of it if concurrent calls share it.
func (r *sealedReader) readWhole() (openedObject, error) {
	downloads := &r.client.downloads
	download, isCreated := downloads.joinDownload(r.object.id)
	if !isCreated {
		return r.followDownload(download)
	}
	defer downloads.finishDownload(r.object.id)
	opened, err := r.readHeader(wholeObjectLength)
	close(download.opened)
	if prefixSize := len(opened.prefix); err == nil && r.end <= maxSharedSize && downloads.hasFollowers(download) {
		opened.prefix = slices.Grow(opened.prefix, int(r.end)-prefixSize)[:r.end]
		for remaining := opened.prefix[prefixSize:]; len(remaining) > 0 && err == nil; {
			var count int
			r.startsNewCall = true // Progress renews the timeout, as in Reader.Read.
			count, err = io.ReadAtLeast(r, remaining, 1)
			remaining = remaining[count:]
		}
	}
	if err == nil && r.position == r.end {
		download.version, download.sealed = r.version, opened.prefix
	}
	return opened, err
}

func (r *sealedReader) followDownload(download *sharedDownload) (openedObject, error) {
	// The waits leave the call most of its timeout, so that a refusal names the party that failed.
	timeout, startedAt := r.client.getTimeout(r.ctx), time.Now()
	version, err := r.confirmVersion()
	if err != nil {
		return openedObject{}, err
	}
	if !r.awaitSignal(download.opened, startedAt.Add(min(sharedHeaderTimeout, timeout/3))) ||
		!r.awaitSignal(download.finished, startedAt.Add(min(sharedBodyTimeout, timeout/3))) || download.sealed == nil || download.version != version {
		return r.readHeader(wholeObjectLength)
	}
	return r.adoptPrefix(version, download.sealed)
}

func (r *sealedReader) awaitSignal(signal <-chan struct{}, deadline time.Time) bool {
	ctx, cancel := context.WithDeadline(r.ctx, deadline)
	defer cancel()
	_, err := awaitValue(ctx, r.client, signal)
	return err == nil
}
