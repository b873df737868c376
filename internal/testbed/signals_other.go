//go:build !unix

package testbed

import (
	"os"
	"syscall"
)

// PauseSignal and ResumeSignal cannot be sent on this system, so sending them returns an error.
var PauseSignal, ResumeSignal os.Signal = syscall.Signal(-1), syscall.Signal(-1)
