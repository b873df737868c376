//go:build unix

package testbed

import (
	"os"
	"syscall"
)

// PauseSignal freezes a process, and ResumeSignal lets it continue.
var PauseSignal, ResumeSignal os.Signal = syscall.SIGSTOP, syscall.SIGCONT
