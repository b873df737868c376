package transport

import "sync"

const (
	// bulkSize is the number of plaintext bytes that a Stream sends in one system call.
	bulkSize = 128 << 10
	// bulkCapacity adds headroom for the overhead of TLS records to bulkSize.
	bulkCapacity = bulkSize + 8<<10
)

// A connection has a buffer only while that holds bytes, so an idle one has none.
var (
	smallBuffers = bufferPool{capacity: 1 << 10}
	bulkBuffers  = bufferPool{capacity: bulkCapacity}
)

type bufferPool struct {
	capacity int
	pool     sync.Pool
}

type buffer struct {
	bytes []byte
	owner *bufferPool
}

// acquireBuffer returns an empty buffer with at least the pool's capacity.
func (p *bufferPool) acquireBuffer() *buffer {
	if b, found := p.pool.Get().(*buffer); found {
		return b
	}
	return &buffer{bytes: make([]byte, 0, p.capacity), owner: p}
}

// releaseBuffer returns the buffer, which may be nil, to its pool, unless it has grown too large to retain.
func (b *buffer) releaseBuffer() {
	if b != nil && cap(b.bytes) <= bulkCapacity {
		b.bytes = b.bytes[:0]
		b.owner.pool.Put(b)
	}
}
