package client

import (
	"context"
	"sync"

	"custody/internal/access/sealing"
)

const (
	// maxSentChunkCount and maxReadChunkCount bound the chunks that one stream moves at a time. Most have different
	// holders, whose uplinks add up. A home's downlink is the faster direction. journal/large-documents.md has the rates.
	maxSentChunkCount = 8
	maxReadChunkCount = 12
	// maxFetchedChunkCount bounds the read-ahead. It exceeds maxReadChunkCount, so that one slow holder leaves no other idle.
	maxFetchedChunkCount = 16
	// maxSharedBufferCount bounds the buffers that all streams of the process have beyond their first, at 4 MiB each.
	maxSharedBufferCount = 16
)

var (
	chunkBuffers      = sync.Pool{New: func() any { return new(sealing.ChunkBuffer) }}
	sharedBufferSlots = make(chan struct{}, maxSharedBufferCount)
)

// bufferQuota admits the buffers of one stream. One of them needs no shared slot, so that stalled streams block no other.
type bufferQuota struct {
	ownSlot, activeSlots chan struct{}
}

func newBufferQuota(maxCount int) bufferQuota {
	return bufferQuota{ownSlot: make(chan struct{}, 1), activeSlots: make(chan struct{}, maxCount)}
}

// chunkBuffer is a buffer with its slots.
type chunkBuffer struct {
	memory *sealing.ChunkBuffer // Nil until getMemory.
	slots  [2]chan struct{}
}

// acquireBuffer waits until the quota admits a buffer.
func (q bufferQuota) acquireBuffer(ctx context.Context) (*chunkBuffer, error) {
	select {
	case q.activeSlots <- struct{}{}:
	case <-ctx.Done():
		return nil, newCancellationError(ctx.Err())
	}
	select {
	case q.ownSlot <- struct{}{}:
		return q.newBuffer(q.ownSlot), nil
	case sharedBufferSlots <- struct{}{}:
		return q.newBuffer(sharedBufferSlots), nil
	case <-ctx.Done():
		<-q.activeSlots
		return nil, newCancellationError(ctx.Err())
	}
}

// tryAcquireShared returns nil unless a shared slot is free. It must not run concurrently with itself.
func (q bufferQuota) tryAcquireShared() *chunkBuffer {
	if len(q.activeSlots) == cap(q.activeSlots) {
		return nil
	}
	select {
	case sharedBufferSlots <- struct{}{}:
		q.activeSlots <- struct{}{}
		return q.newBuffer(sharedBufferSlots)
	default:
		return nil
	}
}

func (q bufferQuota) newBuffer(slot chan struct{}) *chunkBuffer {
	return &chunkBuffer{slots: [2]chan struct{}{slot, q.activeSlots}}
}

func (b *chunkBuffer) getMemory() *sealing.ChunkBuffer {
	if b.memory == nil {
		b.memory = chunkBuffers.Get().(*sealing.ChunkBuffer)
	}
	return b.memory
}

// releaseBuffer reuses the memory only if isIdle, because the goroutine of an abandoned stream may still read it.
func (b *chunkBuffer) releaseBuffer(isIdle bool) {
	if isIdle && b.memory != nil {
		chunkBuffers.Put(b.memory)
	}
	for _, slot := range b.slots {
		<-slot
	}
}
