package homenet

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
)

// isolationVariable holds the identity of the namespace that Isolate has left.
const isolationVariable = "HOMENET_OUTER_NAMESPACE"

func getNamespaceIdentity() string {
	identity, _ := os.Readlink("/proc/thread-self/ns/net") // It is empty on a system without namespaces.
	return identity
}

// IsIsolated reports whether this process runs in a namespace from Isolate that has no interface but loopback.
func IsIsolated() bool {
	outer := os.Getenv(isolationVariable)
	interfaces, err := net.Interfaces()
	return outer != "" && outer != getNamespaceIdentity() && err == nil && !slices.ContainsFunc(interfaces, func(device net.Interface) bool {
		return device.Flags&net.FlagUp != 0 && device.Flags&net.FlagLoopback == 0
	})
}

// Isolate makes a command that has not started run in a new network namespace, in which New works.
func Isolate(command *exec.Cmd) {
	prefix := []string{"unshare", "--net"}
	if os.Geteuid() != 0 {
		prefix = append(prefix, "--map-root-user")
	}
	// The PATH of an ordinary user may lack ip and nft.
	command.Env = append(command.Environ(), isolationVariable+"="+getNamespaceIdentity(), "PATH="+os.Getenv("PATH")+":/usr/sbin:/sbin")
	prependArguments(command, prefix)
}

// CheckSupport returns the reason why this machine cannot run a Network, or nil.
func CheckSupport() error {
	command := exec.Command("sh", "-c", "ip tuntap add probe mode tun && nft list tables && nsenter --version")
	Isolate(command)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("the home network needs Linux with user namespaces, /dev/net/tun, ip, nft, nsenter and unshare: %w: %s", err, output)
	}
	return nil
}

// EnterPrivateNamespace returns nil if IsIsolated. Otherwise it starts this program
// again in a new namespace, in the same process, and returns only on an error.
func EnterPrivateNamespace() error {
	if IsIsolated() {
		return nil
	}
	executable, err := os.Executable()
	if err = errors.Join(err, CheckSupport()); err != nil {
		return err
	}
	command := exec.Command(executable, os.Args[1:]...)
	Isolate(command)
	return syscall.Exec(command.Path, command.Args, command.Environ())
}

func prependArguments(command *exec.Cmd, prefix []string) {
	wrapped := exec.Command(prefix[0], slices.Concat(prefix[1:], []string{command.Path}, command.Args[1:])...)
	command.Path, command.Args, command.Err = wrapped.Path, wrapped.Args, errors.Join(command.Err, wrapped.Err)
}

// namespace keeps a network namespace alive.
type namespace struct{ *os.File }

func (n namespace) getPath() string { return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), n.Fd()) }

func (n namespace) getCommandPrefix() []string { return []string{"nsenter", "--net=" + n.getPath()} }

func (n namespace) runProgram(input, program string, arguments ...string) error {
	command := exec.Command(program, arguments...)
	command.Stdin = strings.NewReader(input)
	return n.runCommand(command)
}

// runCommand runs a command in the namespace to its end. It does not outlive this process.
func (n namespace) runCommand(command *exec.Cmd) error {
	return n.runFunction(func() error {
		killWithThread(command)
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("%s: %w: %s", command.Args[0], err, output[max(len(output)-1000, 0):])
		}
		return nil
	})
}

// enableSettings sets sysctl variables under net to 1, in the namespace of the calling thread.
func enableSettings(names ...string) (err error) {
	for _, name := range names {
		err = errors.Join(err, os.WriteFile("/proc/sys/net/"+name, []byte("1"), 0))
	}
	return err
}
