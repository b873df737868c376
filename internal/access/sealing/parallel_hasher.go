package sealing

import (
	"hash"
	"sync"
)

const (
	// maxSerialSize is the number of bytes that a parallelHasher hashes without a goroutine or a buffer.
	maxSerialSize = 1 << 20
	hashBlockSize = 1 << 20
)

// parallelHasher computes the hashes of a large document beside each other, and beside its encryption.
type parallelHasher struct {
	hashes           []hash.Hash
	size             int64
	filling, hashing []byte // The goroutines of running read hashing.
	running          sync.WaitGroup
}

// addBytes does not retain data.
func (h *parallelHasher) addBytes(data []byte) {
	h.size += int64(len(data))
	if h.size <= maxSerialSize {
		for _, state := range h.hashes {
			state.Write(data)
		}
		return
	}
	for len(data) > 0 {
		if h.filling == nil {
			h.filling = make([]byte, 0, hashBlockSize)
		}
		count := min(len(data), hashBlockSize-len(h.filling))
		h.filling, data = append(h.filling, data[:count]...), data[count:]
		if len(h.filling) == hashBlockSize {
			h.startBlock()
		}
	}
}

func (h *parallelHasher) startBlock() {
	h.running.Wait()
	h.filling, h.hashing = h.hashing[:0], h.filling
	for _, state := range h.hashes {
		h.running.Go(func() { state.Write(h.hashing) })
	}
}

// flushBytes returns once the hashes cover every added byte.
func (h *parallelHasher) flushBytes() {
	if len(h.filling) > 0 {
		h.startBlock()
	}
	h.running.Wait()
}
