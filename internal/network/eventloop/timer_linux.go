package eventloop

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// kernelTimer is a timerfd. A timer of the Go runtime also wakes the runtime's monitor thread twice,
// and starts a goroutine whose stack must grow. journal/wakeups.md has the measurements.
type kernelTimer struct {
	file       *os.File
	descriptor int
}

// newKernelTimer returns a stopped timer. It returns a timer of the runtime if the process has no free file descriptor.
func newKernelTimer(callback func()) wakeTimer {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return newRuntimeTimer(callback)
	}
	timer := kernelTimer{os.NewFile(uintptr(descriptor), "timerfd"), descriptor}
	raw, _ := timer.file.SyscallConn() // It fails only for a nil file.
	go func() {
		for raw.Read(takeExpiry) == nil {
			callback()
		}
	}()
	return timer
}

// takeExpiry, like Reset, bypasses the scheduler, which would wake the monitor thread.
func takeExpiry(descriptor uintptr) (hasExpired bool) {
	var expiryCount uint64
	_, _, _ = syscall.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(&expiryCount)), unsafe.Sizeof(expiryCount))
	return expiryCount > 0
}

func (t kernelTimer) Reset(delay time.Duration) bool {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(max(delay.Nanoseconds(), 1))} // Zero would disarm the timer.
	_, _, errno := syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(t.descriptor), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	return errno == 0
}

func (t kernelTimer) Stop() bool { return t.file.Close() == nil }
