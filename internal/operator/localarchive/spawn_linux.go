package localarchive

import (
	"os/exec"
	"runtime"
	"sync"
	"syscall"
)

const stopSignal = syscall.SIGTERM

// getSpawnQueue returns the queue of a thread that lives as long as the process.
// Linux sends the parent-death signal when the thread that forked exits, even if its process continues.
var getSpawnQueue = sync.OnceValue(func() chan<- func() {
	queue := make(chan func())
	go func() {
		runtime.LockOSThread()
		for spawn := range queue {
			spawn()
		}
	}()
	return queue
})

// startDependentProcess starts a process that the kernel kills when this process ends.
// It has its own process group, so that an interrupt from the terminal reaches only the launcher.
func startDependentProcess(command *exec.Cmd) error {
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	result := make(chan error)
	getSpawnQueue() <- func() { result <- command.Start() }
	return <-result
}

// ExitWithLauncher makes a process that a Launcher started exit when its launcher ends. On Linux the kernel does that.
func ExitWithLauncher() {}
