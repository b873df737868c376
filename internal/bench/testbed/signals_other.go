//go:build !unix

package testbed

import "syscall"

// This system cannot freeze a process, so sending these signals returns an error.
const (
	PauseSignal  = syscall.Signal(-1)
	ResumeSignal = syscall.Signal(-1)
)
