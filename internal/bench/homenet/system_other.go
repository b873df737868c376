//go:build !linux

package homenet

import (
	"errors"
	"os/exec"
	"time"
)

// IsIsolated is false on these systems, so New fails before any of the following runs.

type (
	tunnel struct{}
	poller struct{}
)

func openCurrentNamespace() (namespace, error)         { return namespace{}, errors.ErrUnsupported }
func createNamespace() (namespace, error)              { return namespace{}, errors.ErrUnsupported }
func (namespace) runFunction(func() error) error       { return errors.ErrUnsupported }
func killWithThread(*exec.Cmd)                         {}
func dedicateThread()                                  {}
func sleepThread(time.Duration)                        {}
func createTunnel(string) (*tunnel, error)             { return nil, errors.ErrUnsupported }
func (*tunnel) setSegmentation(bool) error             { return errors.ErrUnsupported }
func (*tunnel) readFrame([]byte) ([]byte, error)       { return nil, errors.ErrUnsupported }
func (*tunnel) writeFrame([]byte) error                { return errors.ErrUnsupported }
func (*tunnel) close()                                 {}
func newPoller() (*poller, error)                      { return nil, errors.ErrUnsupported }
func (*poller) addTunnel(*tunnel, int) error           { return errors.ErrUnsupported }
func (*poller) visitReadable(time.Duration, func(int)) {}
func (*poller) close()                                 {}
