//go:build unix

package testbed

import "syscall"

// The signals that freeze a process and let it continue.
const (
	PauseSignal  = syscall.SIGSTOP
	ResumeSignal = syscall.SIGCONT
)
