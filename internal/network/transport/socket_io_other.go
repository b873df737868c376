//go:build unix && !linux

package transport

import "syscall"

func readDescriptor(descriptor int, bytes []byte) (int, error) {
	return syscall.Read(descriptor, bytes)
}

func writeDescriptor(descriptor int, bytes []byte) (int, error) {
	return syscall.Write(descriptor, bytes)
}
