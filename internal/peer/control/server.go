package control

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"
)

const (
	maxRequestSize     = 16 << 20 // It fits 100,000 DiscardedCopies.
	maxConnectionCount = 16
	ioTimeout          = 5 * time.Second
	acceptRetryDelay   = 100 * time.Millisecond
)

// Handler answers one Request. It is called concurrently, and returns ErrNotRunning if the peer is shutting down.
type Handler func(Request) (Report, error)

// Server answers the requests of local commands.
type Server struct {
	directory string
	handle    Handler

	mutex    sync.Mutex
	listener *net.UnixListener // nil until EnsureSocket succeeds.
	socket   fs.FileInfo
	isClosed bool
}

// NewServer returns the server of a data directory, whose lock the caller holds. It has no socket until EnsureSocket.
func NewServer(directory string, handle Handler) *Server {
	return &Server{directory: directory, handle: handle}
}

// EnsureSocket creates the socket unless it exists, and so restores one that was removed.
func (s *Server) EnsureSocket() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed || s.isSocketLinked() {
		return nil
	}
	if err := os.Remove(s.getPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	listener, err := useSocketPath(s.directory, func(path string) (*net.UnixListener, error) {
		return net.ListenUnix("unix", &net.UnixAddr{Name: path, Net: "unix"})
	})
	if err != nil {
		return fmt.Errorf("create the control socket in %s: %w", s.directory, err)
	}
	listener.SetUnlinkOnClose(false)
	if s.listener != nil {
		s.listener.Close()
	}
	s.listener = listener
	s.socket, _ = os.Lstat(s.getPath())
	go acceptConnections(listener, s.handle)
	return nil
}

func (s *Server) getPath() string { return filepath.Join(s.directory, socketName) }

func (s *Server) isSocketLinked() bool {
	current, err := os.Lstat(s.getPath())
	return err == nil && os.SameFile(current, s.socket)
}

// Close stops listening and removes the socket, unless another process has replaced it.
// It leaves an empty file, which reserves the socket's inode for the next start.
func (s *Server) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed = true; s.listener == nil {
		return nil
	}
	if s.isSocketLinked() && os.Remove(s.getPath()) == nil {
		_ = os.WriteFile(s.getPath(), nil, 0o600) // EnsureSocket works without it while any inode is free.
	}
	return s.listener.Close()
}

func acceptConnections(listener net.Listener, handle Handler) {
	slots := make(chan struct{}, maxConnectionCount)
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			time.Sleep(acceptRetryDelay)
			continue
		}
		slots <- struct{}{}
		go func() {
			defer func() { conn.Close(); <-slots }()
			_ = conn.SetReadDeadline(time.Now().Add(ioTimeout))
			report, err := answerRequest(conn, handle)
			if errors.Is(err, ErrNotRunning) {
				return
			}
			response := responseFrame{Report: report}
			if err != nil {
				response.Error = err.Error()
			}
			_ = conn.SetWriteDeadline(time.Now().Add(ioTimeout))
			_ = json.NewEncoder(conn).Encode(response)
		}()
	}
}

func answerRequest(input io.Reader, handle Handler) (Report, error) {
	var frame requestFrame
	if err := json.NewDecoder(io.LimitReader(input, maxRequestSize)).Decode(&frame); err != nil {
		return Report{}, fmt.Errorf("malformed control request: %w", err)
	}
	if frame.Version != formatVersion {
		return Report{}, fmt.Errorf("control format version is %d, expected %d: restart the peer with the new program",
			frame.Version, formatVersion)
	}
	return handle(frame.Request)
}
