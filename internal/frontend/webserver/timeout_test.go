package webserver

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"custody/test/testassert"
)

// pipeListener accepts in-memory connections, which let a test use the clock of synctest.
type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if conn, isOpen := <-l; isOpen {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error {
	close(l)
	return nil
}

func (pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

// sendRawRequest returns all that the server sends until it closes the connection, which it must do within an hour.
func sendRawRequest(t *testing.T, handler http.HandlerFunc, request string) []byte {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	var server sync.WaitGroup
	defer server.Wait()
	defer cancel()
	connections := make(pipeListener)
	server.Go(func() { _ = (&Listener{Listener: connections}).Serve(ctx, handler, slog.New(slog.DiscardHandler)) })
	clientConn, serverConn := net.Pipe()
	defer clientConn.Close()
	connections <- serverConn
	testassert.RequireNoError(t, clientConn.SetDeadline(time.Now().Add(time.Hour)))
	_, err := io.WriteString(clientConn, request)
	testassert.RequireNoError(t, err)
	response, err := io.ReadAll(clientConn)
	testassert.RequireNoError(t, err)
	return response
}

func TestServeClosesConnectionWhoseUnreadBodyStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if response := sendRawRequest(t, http.NotFound, "PUT / HTTP/1.1\r\nHost: host\r\nContent-Length: 5\r\n\r\nab"); len(response) == 0 {
			t.Error("the refusal was not sent")
		}
	})
}

func TestServeDoesNotLimitHandlerAfterTheBody(t *testing.T) {
	handler := func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		select {
		case <-request.Context().Done():
			t.Error("the request was cancelled while its client was waiting")
		case <-time.After(10 * time.Minute):
		}
	}
	for _, request := range []string{"GET / HTTP/1.0\r\n\r\n", "PUT / HTTP/1.0\r\nContent-Length: 2\r\n\r\nab"} {
		synctest.Test(t, func(t *testing.T) { sendRawRequest(t, handler, request) })
	}
}
