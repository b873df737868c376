// Package breakpoint stops a peer process at a step of the protocol, so that a
// test can inject a fault exactly there. It can also fail the reads of copies.
//
// The shipped binary does not contain this package. WriteOverlay makes "go build
// -overlay" insert calls to Reach into a copy of the sources. A test and its
// peers communicate through files in one directory.
package breakpoint

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"custody/internal/protocol"
)

// directoryVariable is the environment variable that names the shared directory.
const directoryVariable = "CUSTODY_BREAKPOINT_DIRECTORY"

const releasePollInterval = 2 * time.Millisecond

// ErrDisk is the error of an injected failure to read.
var ErrDisk = errors.New("input/output error")

// Step is a point in the protocol. Its name says which party is about to do what.
type Step string

// Controller is the test's side of a shared directory.
type Controller string

func (c Controller) getArmedPath(step Step) string {
	return filepath.Join(string(c), "armed "+string(step))
}

func (c Controller) getStoppedPath() string { return filepath.Join(string(c), "stopped") }

func (c Controller) getReceiverPath() string { return filepath.Join(string(c), "receiver") }

// GetEnvironment returns the KEY=VALUE pair that the peers need.
func (c Controller) GetEnvironment() string { return directoryVariable + "=" + string(c) }

// Arm stops the first peer that reaches step, until Release. Later peers pass.
func (c Controller) Arm(step Step) error { return os.WriteFile(c.getArmedPath(step), nil, 0o600) }

// Disarm withdraws Arm.
func (c Controller) Disarm(step Step) error { return os.Remove(c.getArmedPath(step)) }

// CheckStopped returns nil while a peer is stopped at the armed step.
func (c Controller) CheckStopped() error {
	_, err := os.Stat(c.getStoppedPath())
	return err
}

// GetStoppedProcessID returns the process that is stopped at the armed step. It fails until there is one.
func (c Controller) GetStoppedProcessID() (int, error) {
	contents, err := os.ReadFile(c.getStoppedPath())
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(string(contents))
}

// Release lets the stopped peer continue.
func (c Controller) Release() error { return os.Remove(c.getStoppedPath()) }

// GetReceiver returns the receiver that was last chosen for a handoff or store.
func (c Controller) GetReceiver() (protocol.PeerID, error) {
	target, err := os.ReadFile(c.getReceiverPath())
	if err != nil {
		return 0, err
	}
	return protocol.ParsePeerID(string(target))
}

// LimitToProcess returns the step to arm for one process.
func (s Step) LimitToProcess(processID int) Step { return s + Step(" in "+strconv.Itoa(processID)) }

// IsArmedHere is IsArmed for a step that was limited to this process.
func IsArmedHere(step Step) bool { return IsArmed(step.LimitToProcess(os.Getpid())) }

// IsArmed reports whether the test has armed step.
func IsArmed(step Step) bool {
	_, err := os.Stat(Controller(os.Getenv(directoryVariable)).getArmedPath(step))
	return err == nil
}

// Reach blocks if step is armed and no other peer has reached it first.
func Reach(step Step) {
	controller := Controller(os.Getenv(directoryVariable))
	if controller == "" || os.Rename(controller.getArmedPath(step), controller.getStoppedPath()) != nil {
		return
	}
	// A failure shows as an error of GetStoppedProcessID. The file is not created, because the test may have released the step.
	if file, err := os.OpenFile(controller.getStoppedPath(), os.O_WRONLY, 0); err == nil {
		_, _ = file.WriteString(strconv.Itoa(os.Getpid()))
		_ = file.Close()
	}
	for controller.CheckStopped() == nil {
		time.Sleep(releasePollInterval)
	}
}

// ReachMessage reaches the step that is named by action and the type of message, and records a chosen receiver.
func ReachMessage(action string, message protocol.Message) {
	switch command := message.(type) {
	case *protocol.PrepareHandoff:
		recordReceiver(command.Receiver)
	case *protocol.PrepareStore:
		recordReceiver(command.Receiver)
	}
	Reach(Step(fmt.Sprintf("%s %s", action, protocol.GetMessageName(message))))
}

func recordReceiver(receiver protocol.PeerID) {
	if controller := Controller(os.Getenv(directoryVariable)); controller != "" {
		// The rename keeps GetReceiver from reading a truncated file. A failure shows as an error of GetReceiver.
		temporaryPath := fmt.Sprintf("%s %d", controller.getReceiverPath(), os.Getpid())
		if os.WriteFile(temporaryPath, []byte(receiver.String()), 0o600) == nil {
			_ = os.Rename(temporaryPath, controller.getReceiverPath())
		}
	}
}
