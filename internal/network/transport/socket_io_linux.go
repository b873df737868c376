package transport

import (
	"syscall"
	"unsafe"
)

// The sockets are non-blocking, so these calls bypass the scheduler. syscall.Read and syscall.Write would wake
// the runtime's monitor thread of an idle process for every message (journal/s3-gateway.md).

func readDescriptor(descriptor int, bytes []byte) (int, error) {
	return transferBytes(syscall.SYS_READ, descriptor, bytes)
}

func writeDescriptor(descriptor int, bytes []byte) (int, error) {
	return transferBytes(syscall.SYS_WRITE, descriptor, bytes)
}

func transferBytes(call uintptr, descriptor int, bytes []byte) (int, error) {
	count, _, errno := syscall.RawSyscall(call, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(bytes))), uintptr(len(bytes)))
	if errno != 0 {
		return -1, errno
	}
	return int(count), nil
}

// setLowWaterMark only tunes timing, so the kernel may refuse it.
func (s *socket) setLowWaterMark(size int) {
	_ = s.raw.Control(func(descriptor uintptr) {
		_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, size)
	})
}
