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

	"custody/internal/base/fsutil"
	"custody/internal/storage/datadir"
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
	// redirectedDirectory is empty unless the socket is outside the data directory. socket then describes the file that points to it.
	redirectedDirectory string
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
	s.redirectedDirectory = ""
	listener, err := useSocketPath(s.directory, listenAt)
	if err != nil {
		// Where the cause is a full or read-only disk, this fails too, and the first error names that.
		if redirected, redirectErr := s.listenElsewhere(); redirectErr == nil {
			listener, err = redirected, nil
		}
	}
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

func listenAt(path string) (*net.UnixListener, error) {
	return net.ListenUnix("unix", &net.UnixAddr{Name: path, Net: "unix"})
}

// listenElsewhere serves a data directory whose file system has no sockets, such as FAT or exFAT. It requires mutex.
func (s *Server) listenElsewhere() (*net.UnixListener, error) {
	parent := datadir.GetRuntimePath()
	if fsutil.CreatePrivateDirectory(parent) != nil {
		parent = os.TempDir()
	}
	parent, err := filepath.Abs(parent)
	if err == nil {
		err = os.WriteFile(s.getPath(), []byte(parent), 0o600)
	}
	if err != nil {
		return nil, err
	}
	directory := findSocketDirectory(s.directory)
	if err := fsutil.CreatePrivateDirectory(directory); err != nil {
		return nil, err
	}
	if err := os.RemoveAll(filepath.Join(directory, socketName)); err != nil {
		return nil, err
	}
	s.redirectedDirectory = directory
	return useSocketPath(directory, listenAt)
}

func (s *Server) getPath() string { return filepath.Join(s.directory, socketName) }

func (s *Server) isSocketLinked() bool {
	current, err := os.Lstat(s.getPath())
	if err == nil && s.redirectedDirectory != "" {
		_, err = os.Lstat(filepath.Join(s.redirectedDirectory, socketName))
	}
	return err == nil && os.SameFile(current, s.socket)
}

// Close stops listening and removes the socket, unless another process has replaced it.
// It leaves an empty file, which reserves the socket's inode for the next start.
func (s *Server) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	if s.listener == nil {
		return nil
	}
	if s.isSocketLinked() && os.Remove(s.getPath()) == nil {
		_ = os.WriteFile(s.getPath(), nil, 0o600) // EnsureSocket works without it while any inode is free.
	}
	if s.redirectedDirectory != "" {
		_ = os.RemoveAll(s.redirectedDirectory) // The next start reuses one that remains.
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
