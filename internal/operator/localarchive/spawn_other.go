//go:build !linux

package localarchive

import (
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"
)

// launcherVariable tells a peer that its standard input is a pipe that closes when its launcher ends.
const launcherVariable = "CUSTODY_LAUNCHER_PIPE"

var stopSignal = getStopSignal()

func getStopSignal() os.Signal {
	if runtime.GOOS == "windows" {
		return os.Kill
	}
	return syscall.SIGTERM
}

// startDependentProcess starts a process whose call of ExitWithLauncher takes effect when this process ends.
func startDependentProcess(command *exec.Cmd) error {
	command.Env = append(command.Env, launcherVariable+"=1")
	// command keeps the write end open until Wait returns.
	if _, err := command.StdinPipe(); err != nil {
		return err
	}
	return command.Start()
}

// ExitWithLauncher makes a process that a Launcher started exit when its launcher ends.
func ExitWithLauncher() {
	if os.Getenv(launcherVariable) != "" {
		go func() {
			_, _ = io.Copy(io.Discard, os.Stdin) // An error also means that the pipe has closed.
			os.Exit(1)
		}()
	}
}
