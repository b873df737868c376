package client

import (
	"sync/atomic"
	"time"
)

// progressClock tells when a job has last made progress. It is safe for concurrent use, and takes each write for progress.
type progressClock struct{ progressedAt atomic.Pointer[time.Time] }

func (c *progressClock) recordProgress() { c.progressedAt.Store(new(time.Now())) }

// getIdleDuration requires an earlier recordProgress.
func (c *progressClock) getIdleDuration() time.Duration { return time.Since(*c.progressedAt.Load()) }

func (c *progressClock) Write(data []byte) (int, error) {
	c.recordProgress()
	return len(data), nil
}

// chunkWindow limits the chunks that all uploads of a client send at a time, once they have starved each other.
// Among 20 connections on 1 Mbit/s, some lose packets for so long that their receivers seem to have failed.
type chunkWindow struct {
	*transferWindow
	uplink progressClock // Of the bytes of any chunk.
}

func newChunkWindow() *chunkWindow {
	w := &chunkWindow{transferWindow: newTransferWindow(1, 0)}
	w.size = maxWindowSize
	w.uplink.recordProgress()
	return w
}

// releaseStoredChunk adds one slot for each window of stored chunks.
func (w *chunkWindow) releaseStoredChunk() {
	w.mutex.Lock()
	w.size = min(w.size+1/w.size, maxWindowSize)
	w.mutex.Unlock()
	w.releaseIdleSlot()
}

// releaseStalledChunk reports whether the store that began at start deserves another attempt among fewer others.
// It does not if it ran alone, or if no chunk has sent a byte within maxIdleDuration, as on a dead link.
func (w *chunkWindow) releaseStalledChunk(start time.Time, maxIdleDuration time.Duration) (wasStarved bool) {
	defer w.releaseIdleSlot()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case w.uplink.getIdleDuration() > maxIdleDuration:
		return false
	case w.shrunkAt.After(start):
		return true
	case w.runningCount > 1:
		w.size, w.shrunkAt = max(min(w.size, float64(w.runningCount))/2, w.minSize), time.Now()
		return true
	}
	return false
}
