//go:build !linux

package transport

// setLowWaterMark does nothing: its effect on non-blocking reads is verified only on Linux.
func (*socket) setLowWaterMark(int) {}
