package localarchive

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"
)

const readyPollInterval = 10 * time.Millisecond

// PeerSpec holds the settings of one peer. It may be changed while the peer is not running.
type PeerSpec struct {
	DataDirectory string
	LogPath       string   // Standard output and standard error are appended to this file.
	Arguments     []string // Appended to Config.Arguments.
	Environment   []string // Appended to Config.Environment.
	// CommandPrefix is a command, such as nsenter, that replaces itself with the peer.
	CommandPrefix []string
}

// Peer controls the successive processes of one data directory. Its methods are safe for concurrent use.
type Peer struct {
	PeerSpec

	config Config
	mutex  sync.Mutex
	latest *process // Nil before the first start.
}

type process struct {
	handle    *os.Process
	logOffset int64         // Size of the log file before the process started.
	exited    chan struct{} // Closed after exitError is set.
	exitError error
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// Start starts the process and waits until it prints a line that starts with "ready".
// If the process exits first, the error quotes the end of its log. If ctx ends first, the process is killed.
func (p *Peer) Start(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	started, err := p.spawnProcess()
	if err != nil {
		return fmt.Errorf("start peer %s: %w", p.DataDirectory, err)
	}
	ticker := time.NewTicker(readyPollInterval)
	defer ticker.Stop()
	for !hasReadyLine(p.LogPath, started.logOffset) {
		select {
		case <-ticker.C:
		case <-started.exited:
			return fmt.Errorf("peer %s exited before it was ready: %s", p.DataDirectory, readLogTail(p.LogPath, started.logOffset))
		case <-ctx.Done():
			p.Kill()
			return fmt.Errorf("wait for peer %s, which logs to %s: %w", p.DataDirectory, p.LogPath, ctx.Err())
		}
	}
	return nil
}

func (p *Peer) spawnProcess() (*process, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.latest != nil && !p.latest.hasExited() {
		return nil, fmt.Errorf("process %d is already running", p.latest.handle.Pid)
	}
	logFile, logOffset, err := openLog(p.LogPath)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	// The peers of one machine stop together, so a long stop gains nothing. A later flag overrides this one.
	arguments := slices.Concat(p.CommandPrefix, []string{p.config.Binary, "peer", "--data-dir", p.DataDirectory, "--stop-timeout", "8s"}, p.config.Arguments, p.Arguments)
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Env = slices.Concat(os.Environ(), p.config.Environment, p.Environment)
	command.Stdout, command.Stderr = logFile, logFile
	if err := startDependentProcess(command); err != nil {
		return nil, err
	}
	p.latest = &process{handle: command.Process, logOffset: logOffset, exited: make(chan struct{})}
	go p.reapProcess(command, p.latest)
	return p.latest, nil
}

func (p *Peer) reapProcess(command *exec.Cmd, started *process) {
	if err := command.Wait(); err != nil {
		started.exitError = fmt.Errorf("peer %s ended with %w: %s", p.DataDirectory, err, readLogTail(p.LogPath, started.logOffset))
	}
	close(started.exited)
}

func (p *Peer) getLatestProcess() *process {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.latest
}

// GetProcessID returns the ID of the running process, or 0.
func (p *Peer) GetProcessID() int {
	if latest := p.getLatestProcess(); latest != nil && !latest.hasExited() {
		return latest.handle.Pid
	}
	return 0
}

// IsRunning reports whether a process was started and has not exited.
func (p *Peer) IsRunning() bool { return p.GetProcessID() != 0 }

// SendSignal sends a signal, such as SIGSTOP, to the running process. Without one it returns os.ErrProcessDone.
func (p *Peer) SendSignal(signal os.Signal) error {
	latest := p.getLatestProcess()
	if latest == nil {
		return os.ErrProcessDone
	}
	return latest.handle.Signal(signal)
}

// Wait blocks until the latest process exits or ctx ends. An exit status other than 0
// is an error that wraps an *exec.ExitError and quotes the end of the log.
func (p *Peer) Wait(ctx context.Context) error {
	latest := p.getLatestProcess()
	if latest == nil {
		return nil
	}
	select {
	case <-latest.exited:
		return latest.exitError
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Stop sends SIGTERM and returns the result of Wait. If ctx ends first, it kills the process.
// It does nothing if the peer is not running. Windows has no SIGTERM, so there Stop kills at once.
func (p *Peer) Stop(ctx context.Context) error {
	if !p.IsRunning() {
		return nil
	}
	defer p.Kill()
	if err := p.SendSignal(stopSignal); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("stop peer %s: %w", p.DataDirectory, err)
	}
	return p.Wait(ctx)
}

// Kill ends the process without warning and waits until it has exited. It does nothing if the peer is not running.
func (p *Peer) Kill() {
	if latest := p.getLatestProcess(); latest != nil {
		_ = latest.handle.Kill() // A child process can be killed unless it has already exited.
		<-latest.exited
	}
}

// Restart calls Kill and then Start.
func (p *Peer) Restart(ctx context.Context) error {
	p.Kill()
	return p.Start(ctx)
}
