package transport

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"custody/internal/access/identity"
	"custody/internal/protocol"
	"custody/test/testassert"
)

func (e *testEndpoint) dialSocket(t *testing.T) net.Conn {
	conn := testassert.RequireValue(net.Dial("tcp", e.getAddress()))
	t.Cleanup(func() { conn.Close() })
	testassert.RequireNoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
	return conn
}

// recordFirstWrite returns the ClientHello of a TLS client.
func recordFirstWrite(createClient func(net.Conn) *tls.Conn) []byte {
	local, remote := net.Pipe()
	defer remote.Close()
	go func() { _ = createClient(local).Handshake() }()
	record := make([]byte, 16<<10)
	return record[:testassert.RequireValue(remote.Read(record))]
}

func (e *testEndpoint) recordHello(peer protocol.PeerID) []byte {
	return recordFirstWrite(func(conn net.Conn) *tls.Conn {
		return e.config.Identity.NewClient(conn, identity.Target{Peer: peer, Channel: identity.ChannelControl})
	})
}

func (e *testEndpoint) expectStanding(t *testing.T, peer protocol.PeerID, expected protocol.CredentialStatus) {
	t.Helper()
	e.sendMessage(peer, 1, &protocol.GetCertificate{})
	if actual := string(receiveValue(t, e.arrivals).Body.Message.(*protocol.PeerCertificate).Certificate); actual != expected.String() {
		t.Errorf("standing is %s, expected %s", actual, expected)
	}
}

func TestEveryInvalidHelloGetsTheSameAlert(t *testing.T) {
	archive := newTestArchive(t)
	peer, client := archive.startPeer(1, Options{}), archive.createClient(Options{})
	recordPlainHello := func(protocols ...string) []byte {
		return recordFirstWrite(func(conn net.Conn) *tls.Conn {
			return tls.Client(conn, &tls.Config{InsecureSkipVerify: true, NextProtos: protocols})
		})
	}
	copiedToken := client.recordHello(1)
	if bytes.Contains(copiedToken, []byte("custody")) || bytes.Contains(copiedToken, []byte("aaaaaaaa")) {
		t.Errorf("the ClientHello %q has the product's name or a plain token", copiedToken)
	}
	copiedToken[len(copiedToken)-1]++ // The key share is the last extension.
	var expected bytes.Buffer
	testassert.RequireNoError(t, identity.RejectHello(&expected))
	for name, hello := range map[string][]byte{
		"plain TLS": recordPlainHello(), "wire version 1": recordPlainHello("custody-control/1"), "HTTP": []byte("GET / HTTP/1.0\r\n\r\n"),
		"other archive": newTestArchive(t).createClient(Options{}).recordHello(1), "other peer": client.recordHello(2), "other key share": copiedToken,
	} {
		conn := peer.dialSocket(t)
		testassert.RequireValue(conn.Write(hello))
		if answer, err := io.ReadAll(conn); err != nil || !bytes.Equal(answer, expected.Bytes()) {
			t.Errorf("%s: answer is %x and error is %v, expected only the alert", name, answer, err)
		}
	}
}

func TestWireVersionMismatchNamesTheUpgrade(t *testing.T) {
	archive := newTestArchive(t)
	peer, client := archive.startPeer(1, Options{}), archive.createClient(Options{})
	newer := client.config.Identity.NewClient(peer.dialSocket(t), identity.Target{Peer: 1, Channel: identity.ChannelControl, WireVersion: protocol.WireVersion + 1})
	_, err := readFrame(newer, &protocol.Envelope{})
	testassert.RequireErrorText(t, err, "uses wire version 2")

	// A server of wire version 1 is an unmodified TLS server.
	credentials := testassert.RequireValue(archive.authority.Issue(protocol.Caller{ID: 2, Role: protocol.RolePeer}, time.Now().Add(time.Hour)))
	certificate := testassert.RequireValue(tls.X509KeyPair([]byte(credentials.Certificate), []byte(credentials.PrivateKey)))
	listener := testassert.RequireValue(tls.Listen("tcp", "127.0.0.1:0", &tls.Config{Certificates: []tls.Certificate{certificate}, NextProtos: []string{"custody-control/1"}}))
	defer listener.Close()
	go func() {
		conn := testassert.RequireValue(listener.Accept())
		defer conn.Close()
		_, _ = io.Copy(io.Discard, conn)
	}()
	testassert.RequireErrorText(t, client.Probe(t.Context(), 2, listener.Addr().String()), "wire version 1, expected 2: upgrade custody on that machine")
}

func TestExpiredPeerIsReachedOnlyByRestrictedCalls(t *testing.T) {
	archive := newTestArchive(t)
	peer := archive.startPeer(1, Options{})
	expired := archive.createEndpointWithLifetime(2, protocol.RolePeer, Options{}, -time.Hour).startServing(echoStream)
	expired.expectStanding(t, 1, protocol.CredentialExpired)
	testassert.RequireErrorText(t, peer.callEcho(2), "expired at") // The inbound connection has not become a link.
	peer.revokedIDs.Store(expired.id, true)
	_, err := protocol.CastReply[*protocol.Done](peer.CallRestricted(t.Context(), 2, &protocol.Done{}))
	testassert.RequireNoError(t, err)
}

func TestExpiryClosesAnOpenConnection(t *testing.T) {
	archive := newTestArchive(t)
	peer, client := archive.startPeer(1, Options{}), archive.createClient(Options{})
	client.expectStanding(t, 1, protocol.CredentialValid)
	peer.mutex.Lock()
	for c := range peer.connections {
		c.remoteExpiry = c.remoteExpiry.Add(-time.Hour)
	}
	peer.mutex.Unlock()
	peer.sweepIdleConnections()
	testassert.RequireCode(t, receiveValue(t, client.disconnects), protocol.CodeUnreachable)
}

func TestHandshakeRunsOverAnyConnectionThatEitherSideDialled(t *testing.T) {
	archive := newTestArchive(t)
	peer, client := archive.startPeer(1, Options{}), archive.createClient(Options{})
	listener := testassert.RequireValue(Listen("127.0.0.1:0"))
	defer listener.Close()
	type opaqueConn struct{ net.Conn }
	peer.ServeConnection(opaqueConn{testassert.RequireValue(net.Dial("tcp", listener.Addr().String()))})
	local := opaqueConn{testassert.RequireValue(listener.Accept())}
	target := identity.Target{Peer: 1, Channel: identity.ChannelData}
	client.addIdleConnection(testassert.RequireValue(client.initiateHandshake(t.Context(), local, target, peer.getAddress())))
	testassert.RequireNoError(t, client.exchangeEcho(t, 1, 1<<20))
	if count := client.GetStatistics().DialCount; count != 1 {
		t.Errorf("dial count is %d, expected only the handshake on the pipe", count)
	}
}

func TestSilentConnectionsRefuseNoCaller(t *testing.T) {
	const limit = 8
	archive := newTestArchive(t)
	peer := archive.startPeer(1, Options{MaxPendingCount: limit, MaxHandshakeCount: limit, MaxInboundCount: limit, DialTimeout: time.Hour})
	for range 4 * limit {
		peer.dialSocket(t)
	}
	waitUntil(t, "the excess is closed", func() bool { return peer.GetStatistics().RefusedCount == 3*limit })
	testassert.RequireNoError(t, archive.createClient(Options{}).exchangeEcho(t, 1, 10))
}

func FuzzReadHello(f *testing.F) {
	archive := newTestArchive(f)
	peer := archive.createEndpoint(1, protocol.RolePeer, Options{})
	f.Add(peer.recordHello(2))
	f.Fuzz(func(t *testing.T, record []byte) {
		if _, err := peer.config.Identity.ReadHello(bytes.NewReader(record)); err == nil {
			t.Errorf("accepted %x, which does not address the peer", record)
		}
	})
}

func BenchmarkHandshake(b *testing.B) {
	archive := newTestArchive(b)
	address, client := archive.startPeer(1, Options{}).getAddress(), archive.createClient(Options{})
	for b.Loop() {
		testassert.RequireNoError(b, client.Probe(b.Context(), 1, address))
	}
}
