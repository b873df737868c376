package transport

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/testassert"
)

// addressedConn reports source as the remote address of a loopback connection.
type addressedConn struct {
	net.Conn
	source netip.Addr
}

func (c addressedConn) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(c.source, 1))
}

// beginHandshake sends hello and nothing else, and reports whether the Endpoint has answered it.
func (e *testEndpoint) beginHandshake(t *testing.T, source netip.Addr, hello []byte) (isAdmitted bool) {
	listener := testassert.RequireValue(Listen("127.0.0.1:0"))
	defer listener.Close()
	local := testassert.RequireValue(net.Dial("tcp", listener.Addr().String()))
	t.Cleanup(func() { local.Close() })
	testassert.RequireNoError(t, local.SetDeadline(time.Now().Add(testTimeout)))
	e.ServeConnection(addressedConn{testassert.RequireValue(listener.Accept()), source})
	testassert.RequireValue(local.Write(hello))
	_, err := local.Read(make([]byte, 1))
	return err == nil
}

func TestUnfinishedHandshakesOfOneSourceRefuseNoOtherCaller(t *testing.T) {
	const limit = 8
	for name, getSource := range map[string]func(index byte) netip.Addr{
		"one IPv4 address":        func(byte) netip.Addr { return netip.MustParseAddr("192.0.2.1") },
		"subnets of an IPv6 site": func(index byte) netip.Addr { return netip.AddrFrom16([16]byte{0x20, 0x01, 0x0d, 0xb8, 7: index}) },
	} {
		t.Run(name, func(t *testing.T) {
			archive := newTestArchive(t)
			peer, client := archive.startPeer(1, Options{MaxHandshakeCount: limit, DialTimeout: time.Hour}), archive.createClient(Options{})
			hello := client.recordHello(1)
			for index := range byte(2 * limit) {
				// A source must not displace its own handshakes, or none would finish in an overload.
				if isAdmitted := peer.beginHandshake(t, getSource(index), hello); isAdmitted != (index < limit) {
					t.Fatalf("isAdmitted is %t for handshake %d at a limit of %d", isAdmitted, index, limit)
				}
			}
			testassert.RequireNoError(t, client.exchangeEcho(t, 1, 10))
		})
	}
}

func TestConnectionsOfOneIDRefuseNoOtherCaller(t *testing.T) {
	const limit = 4 * maxRestrictedCount
	archive := newTestArchive(t)
	receiver := archive.createEndpoint(1, protocol.RolePeer, Options{MaxInboundCount: limit}).startServing(answerAndHoldStream)
	busyPeer := archive.startPeer(2, Options{})
	streamCount := 0
	for streamCount <= limit && busyPeer.openHeldStream(t, receiver.id) == nil {
		streamCount++
	}
	if streamCount < limit*3/4 {
		t.Errorf("one ID has %d of %d connections, expected at least three quarters", streamCount, limit)
	}
	testassert.RequireNoError(t, archive.createClient(Options{}).openHeldStream(t, receiver.id))
}

// answerAndHoldStream keeps the connection in use until the caller closes it.
func answerAndHoldStream(stream *Stream, _ protocol.Message) {
	if stream.WriteMessage(&protocol.Done{}) == nil {
		_, _ = stream.Read(make([]byte, 1))
	}
}

// openHeldStream opens a stream to answerAndHoldStream, which lasts until the test ends.
func (e *testEndpoint) openHeldStream(t *testing.T, peer protocol.PeerID) error {
	stream, err := e.OpenStream(t.Context(), peer)
	if err != nil {
		return err
	}
	t.Cleanup(stream.Close)
	if err := stream.WriteMessage(&protocol.StreamHeader{}); err != nil {
		return err
	}
	_, err = protocol.CastReply[*protocol.Done](stream.ReadMessage())
	return err
}
