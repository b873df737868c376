package homenet

import (
	"errors"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// forwarderNiceness keeps delays exact on a busy machine. Only root may set it.
const forwarderNiceness = -10

// runOnDisposableThread runs function on a thread that then exits, so that no other goroutine inherits its namespace.
func runOnDisposableThread(function func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() == unix.Getpid() {
			// The main thread cannot exit. While it is locked, the next goroutine gets another.
			defer runtime.UnlockOSThread()
			result <- runOnDisposableThread(function)
			return
		}
		result <- function()
	}()
	return <-result
}

func openCurrentNamespace() (namespace, error) {
	file, err := os.Open("/proc/thread-self/ns/net")
	return namespace{file}, err
}

func createNamespace() (created namespace, err error) {
	err = runOnDisposableThread(func() error {
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			return os.NewSyscallError("unshare", err)
		}
		created, err = openCurrentNamespace()
		return err
	})
	return created, err
}

// runFunction runs function in the namespace. Sockets and processes that its own goroutine creates stay there.
func (n namespace) runFunction(function func() error) error {
	return runOnDisposableThread(func() error {
		if err := unix.Setns(int(n.Fd()), unix.CLONE_NEWNET); err != nil {
			return os.NewSyscallError("setns", err)
		}
		return function()
	})
}

func killWithThread(command *exec.Cmd) {
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}

// dedicateThread gives the calling goroutine a thread of its own, which exits with it.
func dedicateThread() {
	runtime.LockOSThread()
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Nice: forwarderNiceness, Flags: unix.SCHED_FLAG_RESET_ON_FORK}, 0)
}

func sleepThread(duration time.Duration) {
	if duration > 0 {
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(duration))), nil) // A signal only shortens one tick.
	}
}

// tunnel is a non-blocking tun device that the Go runtime does not poll.
type tunnel struct{ descriptor int }

func createTunnel(name string) (*tunnel, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: "/dev/net/tun", Err: err}
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	return &tunnel{descriptor}, os.NewSyscallError("TUNSETIFF", unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request))
}

// setSegmentation selects whether the kernel splits what it sends into packets of at most the MTU.
func (t *tunnel) setSegmentation(isSegmented bool) error {
	offloads := unix.TUN_F_CSUM
	if !isSegmented {
		offloads |= unix.TUN_F_TSO4 | unix.TUN_F_TSO6
	}
	return os.NewSyscallError("TUNSETOFFLOAD", unix.IoctlSetInt(t.descriptor, unix.TUNSETOFFLOAD, offloads))
}

// readFrame returns nil and no error if no frame is waiting.
func (t *tunnel) readFrame(buffer []byte) ([]byte, error) {
	length, err := unix.Read(t.descriptor, buffer)
	if errors.Is(err, unix.EAGAIN) {
		return nil, nil
	}
	return buffer[:max(length, 0)], os.NewSyscallError("read from tun", err)
}

func (t *tunnel) writeFrame(frame []byte) error {
	_, err := unix.Write(t.descriptor, frame)
	return os.NewSyscallError("write to tun", err)
}

// close accepts a nil receiver.
func (t *tunnel) close() {
	if t != nil {
		unix.Close(t.descriptor)
	}
}

// poller is an epoll instance for the tunnels of one forwarder.
type poller struct {
	descriptor int
	events     [homesPerForwarder]unix.EpollEvent
}

func newPoller() (*poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &poller{descriptor: descriptor}, os.NewSyscallError("epoll_create1", err)
}

func (p *poller) addTunnel(t *tunnel, index int) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(index)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, t.descriptor, &event))
}

// visitReadable waits for at most timeout, and passes the index of each readable tunnel to visit.
func (p *poller) visitReadable(timeout time.Duration, visit func(index int)) {
	count, _ := unix.EpollWait(p.descriptor, p.events[:], int(timeout.Milliseconds())) // Only a signal makes it fail.
	for _, event := range p.events[:max(count, 0)] {
		visit(int(event.Fd))
	}
}

func (p *poller) close() { unix.Close(p.descriptor) }
