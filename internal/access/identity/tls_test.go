package identity

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/testassert"
)

// teeConn retains the bytes that it has read.
type teeConn struct {
	net.Conn
	input bytes.Buffer
}

func (c *teeConn) Read(destination []byte) (int, error) {
	return io.TeeReader(c.Conn, &c.input).Read(destination)
}

// A server that supports only P-384 answers with a HelloRetryRequest (RFC 8446, section 4.1.4).
func TestHelloRetryRequestGetsNoPlainToken(t *testing.T) {
	listener := testassert.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	clientSocket := testassert.RequireValue(net.Dial("tcp", listener.Addr().String()))
	serverSocket := &teeConn{Conn: testassert.RequireValue(listener.Accept())}
	defer serverSocket.Close()
	clientResult := make(chan error, 1)
	go func() {
		defer clientSocket.Close()
		reader := issueIdentity(testassert.RequireValue(CreateAuthority()), readerSubject, time.Hour)
		clientResult <- reader.NewClient(clientSocket, Target{Peer: peerSubject.ID, Channel: ChannelData}).Handshake()
	}()
	serverErr := tls.Server(serverSocket, &tls.Config{CurvePreferences: []tls.CurveID{tls.CurveP384}}).Handshake()
	if err := <-clientResult; serverErr == nil || protocol.GetCode(err) != protocol.CodeUnreachable {
		t.Errorf("the client's error is %v and the server's %v, expected unreachable and a failure", err, serverErr)
	}
	if plainProof := tokenEncoding.EncodeToString(make([]byte, proofSize-1)); bytes.Contains(serverSocket.input.Bytes(), []byte(plainProof)) {
		t.Error("a server outside the archive received the unmasked token")
	}
}
