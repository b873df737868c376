package fsutil

import "unsafe"

// PageSize is the file system block size that disk formats and buffers are aligned to.
const PageSize = 4096

// AlignUp returns the smallest multiple of alignment that is not less than the non-negative value.
func AlignUp[Integer int | int64](value, alignment Integer) Integer {
	return (value + alignment - 1) / alignment * alignment
}

// AlignDown returns the largest multiple of alignment that is not greater than the non-negative value.
func AlignDown[Integer int | int64](value, alignment Integer) Integer {
	return value / alignment * alignment
}

// NewAlignedBuffer returns size zero bytes whose address is a multiple of PageSize, as direct I/O requires.
func NewAlignedBuffer(size int) []byte {
	return alignBuffer(make([]byte, size+PageSize), size, PageSize)
}

// alignBuffer returns the first size bytes of buffer whose address is a multiple of alignment, a power of two.
func alignBuffer(buffer []byte, size int, alignment uintptr) []byte {
	start := int(-uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) % alignment)
	return buffer[start : start+size : start+size]
}
