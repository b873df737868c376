package filetree

import (
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
)

const (
	// A shared sync also waits for the writes of other programs. It pays only for files of at most
	// maxSharedFileSize bytes, and only in an export that has more than minSharedFileCount of them.
	maxSharedFileSize  = 1 << 20
	minSharedFileCount = 1024
	// While the system has more than maxUnwrittenSize bytes to write, a shared sync can take minutes, so each file gets its own fsync.
	maxUnwrittenSize     = 128 << 20
	backlogCheckInterval = 20 * time.Millisecond
	// maxQueuedFileCount bounds the files that wait for the next shared sync.
	maxQueuedFileCount = 8192
	// A goroutine runs callbackChunkLength callbacks after a shared sync.
	callbackChunkLength = 128
)

// fileSystem is the part of fsutil.FileSystem that a sharedSync uses.
type fileSystem interface {
	ContainsFile(file *os.File) bool
	GetUnwrittenSize() (int64, error)
	SyncFiles() error
}

// sharedSync makes all the small files that were written during one sync durable with the next.
type sharedSync struct {
	fileSystem     fileSystem
	smallFileCount atomic.Int64
	hasFailed      atomic.Bool
	backlogCheck   rate.Sometimes
	hasBacklog     atomic.Bool
	queue          chan func(error)
	stopped        chan struct{}
}

// startSharedSync requires a later call of drainQueue.
func startSharedSync(system fileSystem) *sharedSync {
	s := &sharedSync{fileSystem: system, queue: make(chan func(error), maxQueuedFileCount), stopped: make(chan struct{})}
	s.backlogCheck.Interval = backlogCheckInterval
	go s.runSyncs()
	return s
}

// acceptsFile reports whether runAfterSync may replace the fsync of a file of size bytes. A nil sharedSync accepts none.
func (s *sharedSync) acceptsFile(file *os.File, size int64) bool {
	if s == nil || size > maxSharedFileSize || s.smallFileCount.Add(1) <= minSharedFileCount || s.hasFailed.Load() {
		return false
	}
	s.backlogCheck.Do(func() {
		unwrittenSize, err := s.fileSystem.GetUnwrittenSize()
		s.hasBacklog.Store(err != nil || unwrittenSize > maxUnwrittenSize)
	})
	return !s.hasBacklog.Load() && s.fileSystem.ContainsFile(file)
}

// runAfterSync passes to callback, on another goroutine, the result of a sync that starts after this call.
func (s *sharedSync) runAfterSync(callback func(error)) { s.queue <- callback }

// drainQueue returns once every callback has returned. No call of runAfterSync may follow.
func (s *sharedSync) drainQueue() {
	if s != nil {
		close(s.queue)
		<-s.stopped
	}
}

func (s *sharedSync) runSyncs() {
	defer close(s.stopped)
	var workers errgroup.Group
	workers.SetLimit(exportWorkerCount)
	var firstErr error
	for first := range s.queue {
		callbacks := []func(error){first}
		for range len(s.queue) {
			callbacks = append(callbacks, <-s.queue)
		}
		// The kernel reports a failed write once, and it may belong to a file that is not yet queued.
		if firstErr == nil {
			firstErr = s.fileSystem.SyncFiles()
			s.hasFailed.Store(firstErr != nil)
		}
		err := firstErr
		for chunk := range slices.Chunk(callbacks, callbackChunkLength) {
			workers.Go(func() error {
				for _, callback := range chunk {
					callback(err)
				}
				return nil
			})
		}
	}
	_ = workers.Wait() // A worker returns no error.
}
