package fsutil

import (
	"runtime"
	"sync"
)

// ContiguousBufferSize is the size of a huge page on common processors.
const ContiguousBufferSize = 2 << 20

// ContiguousBuffer is memory for large direct reads. Where Linux grants a huge page, a read into it is one segment for the
// device instead of one for each page, which halves its cost on a virtual disk. The zero value occupies no memory until its first use.
type ContiguousBuffer struct {
	mutex sync.Mutex
	bytes []byte
}

// UseBytes runs use with ContiguousBufferSize bytes that are aligned to PageSize. Calls run one at a time, and must not retain the bytes.
func (b *ContiguousBuffer) UseBytes(use func(bytes []byte)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.bytes == nil {
		var unmap func()
		if b.bytes, unmap = mapHugePage(); b.bytes != nil {
			runtime.AddCleanup(b, func(unmap func()) { unmap() }, unmap)
		} else {
			b.bytes = NewAlignedBuffer(ContiguousBufferSize)
		}
	}
	use(b.bytes)
}
