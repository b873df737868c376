//go:build unix

package transport

import (
	"errors"
	"io"
	"os"
	"syscall"
)

// receiveBytes returns at least one byte. It holds no buffer while it waits.
func (s *socket) receiveBytes() (*buffer, error) {
	if s.raw == nil {
		return s.receiveBlocking()
	}
	var result struct {
		input *buffer
		err   error
	}
	err := s.raw.Read(func(descriptor uintptr) bool {
		result.input, result.err = readAvailable(int(descriptor))
		return !errors.Is(result.err, syscall.EAGAIN)
	})
	if err != nil {
		return nil, err
	}
	return result.input, result.err
}

func readAvailable(descriptor int) (*buffer, error) {
	input := bulkBuffers.acquireBuffer()
	count, err := readDescriptor(descriptor, input.bytes[:bulkCapacity])
	for errors.Is(err, syscall.EINTR) {
		count, err = readDescriptor(descriptor, input.bytes[:bulkCapacity])
	}
	if count > 0 {
		input.bytes = input.bytes[:count]
		return input, nil
	}
	input.releaseBuffer()
	switch {
	case err == nil:
		return nil, io.EOF
	case errors.Is(err, syscall.EAGAIN):
		return nil, err
	default:
		return nil, os.NewSyscallError("read", err)
	}
}

// writeAvailable writes as many bytes as the kernel accepts without blocking.
// It leaves the detection of errors to the writeAll that follows a partial write.
func (s *socket) writeAvailable(bytes []byte) (count int) {
	if s.raw == nil {
		return 0
	}
	_ = s.raw.Write(func(descriptor uintptr) bool {
		count, _ = writeDescriptor(int(descriptor), bytes)
		return true
	})
	return max(count, 0)
}
