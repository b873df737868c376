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
	"time"
)

const (
	maxRequestSize     = 4 << 10
	maxConnectionCount = 16
	ioTimeout          = 5 * time.Second
	acceptRetryDelay   = 100 * time.Millisecond
)

// Handler answers one Request. It is called concurrently, and returns ErrNotRunning if the peer is shutting down.
type Handler func(Request) (Report, error)

// Server answers the requests of local commands.
type Server struct {
	listener *net.UnixListener
	path     string
	socket   fs.FileInfo
}

// Listen serves the socket of a data directory, whose lock the caller holds.
func Listen(directory string, handle Handler) (*Server, error) {
	server := &Server{path: filepath.Join(directory, socketName)}
	if err := os.Remove(server.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var err error
	server.listener, err = useSocketPath(directory, func(path string) (*net.UnixListener, error) {
		return net.ListenUnix("unix", &net.UnixAddr{Name: path, Net: "unix"})
	})
	if err != nil {
		return nil, fmt.Errorf("create the control socket in %s: %w", directory, err)
	}
	server.listener.SetUnlinkOnClose(false)
	server.socket, _ = os.Lstat(server.path)
	go server.acceptConnections(handle)
	return server, nil
}

// Close stops listening and removes the socket, unless another process has replaced it.
func (s *Server) Close() error {
	if current, err := os.Lstat(s.path); err == nil && os.SameFile(current, s.socket) {
		os.Remove(s.path)
	}
	return s.listener.Close()
}

func (s *Server) acceptConnections(handle Handler) {
	slots := make(chan struct{}, maxConnectionCount)
	for {
		conn, err := s.listener.Accept()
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
