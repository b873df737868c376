//go:build !linux

package eventloop

func newKernelTimer(callback func()) wakeTimer { return newRuntimeTimer(callback) }
