package fsutil

import (
	"bytes"
	"runtime"
	"sync"
	"testing"
	"unsafe"
)

func TestContiguousBufferIsAlignedAndHasOneUserAtATime(t *testing.T) {
	var buffer ContiguousBuffer
	var users sync.WaitGroup
	for value := range byte(8) {
		users.Go(func() {
			buffer.UseBytes(func(contents []byte) {
				if address := uintptr(unsafe.Pointer(&contents[0])); len(contents) != ContiguousBufferSize || address%PageSize != 0 {
					t.Errorf("the buffer has %d bytes at %#x, expected %d at a multiple of %d", len(contents), address, ContiguousBufferSize, PageSize)
				}
				copy(contents, bytes.Repeat([]byte{value}, len(contents)))
				runtime.GC()
				if count := bytes.Count(contents, []byte{value}); count != len(contents) {
					t.Errorf("%d bytes still have the value %d, expected %d", count, value, len(contents))
				}
			})
		})
	}
	users.Wait()
}
