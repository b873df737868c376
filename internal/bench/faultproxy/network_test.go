package faultproxy

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"runtime"
	"testing"
	"time"
)

var (
	callerHost     = netip.MustParseAddr("127.1.0.1")
	unaffectedHost = netip.MustParseAddr("127.1.0.2")
	targetHost     = netip.MustParseAddr("127.1.0.3")
)

type fixture struct {
	*Network
	t        *testing.T
	listener *net.TCPListener
	address  netip.AddrPort
}

func newFixture(t *testing.T) *fixture {
	if runtime.GOOS == "darwin" {
		t.Skip("macOS has only one loopback address")
	}
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.AddrPortFrom(targetHost, 0)))
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{Network: New(), t: t, listener: listener}
	t.Cleanup(func() {
		f.Close()
		if err := errors.Join(f.GetFailure(), listener.Close()); err != nil {
			t.Error(err)
		}
	})
	if f.address, err = f.Forward(netip.MustParseAddrPort("127.2.0.3:0"), listener.Addr().(*net.TCPAddr).AddrPort()); err != nil {
		t.Fatal(err)
	}
	return f
}

func (f *fixture) dialFrom(host netip.Addr) net.Conn {
	connection, err := new(net.Dialer).DialTCP(f.t.Context(), "tcp", netip.AddrPortFrom(host, 0), f.address)
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { connection.Close() })
	return connection
}

// connectFrom returns both ends of a relayed connection, and checks that the target sees host as its source.
func (f *fixture) connectFrom(host netip.Addr) (caller, callee net.Conn) {
	caller = f.dialFrom(host)
	callee, err := f.listener.Accept()
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { callee.Close() })
	if source := callee.RemoteAddr().(*net.TCPAddr).AddrPort().Addr(); source != host {
		f.t.Fatalf("accepted a connection from %s, expected %s", source, host)
	}
	return caller, callee
}

func (f *fixture) sendText(connection net.Conn, text string) {
	if _, err := io.WriteString(connection, text); err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) expectText(connection net.Conn, expected string) {
	f.t.Helper()
	_ = connection.SetReadDeadline(time.Now().Add(time.Minute))
	received := make([]byte, len(expected))
	if _, err := io.ReadFull(connection, received); err != nil || string(received) != expected {
		f.t.Fatalf("received %d bytes that differ from the expected ones, error %v", len(received), err)
	}
}

func (f *fixture) expectNoMessage(connection net.Conn) {
	f.t.Helper()
	_ = connection.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
	if length, err := connection.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		f.t.Fatalf("read returned %d bytes and error %v, expected a timeout", length, err)
	}
}

func involvesCaller(first, second netip.Addr) bool {
	return first == callerHost || second == callerHost
}

func TestBlockDelaysBothDirectionsUntilHeal(t *testing.T) {
	f := newFixture(t)
	caller, callee := f.connectFrom(callerHost)
	f.Block(involvesCaller)
	f.sendText(caller, "request")
	f.sendText(callee, "reply")
	f.expectNoMessage(callee)
	f.expectNoMessage(caller)
	f.Heal()
	f.expectText(callee, "request")
	f.expectText(caller, "reply")
}

func TestBlockHidesTheEndOfAConnection(t *testing.T) {
	f := newFixture(t)
	caller, callee := f.connectFrom(callerHost)
	f.Block(involvesCaller)
	caller.Close()
	f.expectNoMessage(callee)
	f.Heal()
	_ = callee.SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := callee.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Fatalf("read after the heal returned %v, expected EOF", err)
	}
}

func TestBlockStopsNewConnectionsOfMatchingHostsOnly(t *testing.T) {
	f := newFixture(t)
	f.Block(involvesCaller)
	f.expectNoMessage(f.dialFrom(callerHost))
	unaffected, callee := f.connectFrom(unaffectedHost)
	f.sendText(unaffected, "request")
	f.expectText(callee, "request")
}

func TestLimitUplinkDelaysOnlyWhatTheHostSends(t *testing.T) {
	f := newFixture(t)
	f.LimitUplink(callerHost, 1)
	caller, callee := f.connectFrom(callerHost)
	burst := string(make([]byte, uplinkBurstSize))
	f.sendText(caller, burst)
	f.expectText(callee, burst)
	f.sendText(caller, string(make([]byte, 1000)))
	f.expectNoMessage(callee)
	f.sendText(callee, "reply")
	f.expectText(caller, "reply")
}
