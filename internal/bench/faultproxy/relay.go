package faultproxy

import (
	"context"
	"io"
	"net"
	"net/netip"
	"sync"

	"golang.org/x/time/rate"

	"custody/internal/network/transport"
)

const (
	// chunkSize is the most bytes that a relay forwards at once.
	chunkSize = 16 << 10
	// uplinkBurstSize lets a limited host make up for the granularity of timers.
	uplinkBurstSize = 4 * chunkSize
	// receiveBufferSize bounds the bytes that a host can send ahead of its uplink limit, per connection.
	receiveBufferSize = 128 << 10
)

// endpoint is one side of a relayed connection.
type endpoint struct {
	host       netip.Addr
	connection *net.TCPConn
}

func (n *Network) relayConnection(accepted *net.TCPConn, target netip.AddrPort) {
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { accepted.Close() })
	caller := endpoint{accepted.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap(), accepted}
	if n.rule.Load().isBlocked(caller.host, target.Addr()) {
		// As after a lost SYN, the target never learns of the connection and the caller hears nothing.
		n.tasks.Go(func() {
			_, _ = io.Copy(io.Discard, accepted)
			cancel()
		})
		_ = n.waitUntilUnblocked(ctx, caller.host, target.Addr())
		return
	}
	// A port that is bound before the connect must be unused for every destination, and many archives on one machine exhaust those.
	dialed, err := (&net.Dialer{Control: transport.DeferPortSelection}).DialTCP(ctx, "tcp", netip.AddrPortFrom(caller.host, 0), target)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { dialed.Close() })
	callee := endpoint{target.Addr(), dialed}
	var directions sync.WaitGroup
	directions.Go(func() { n.relayBytes(ctx, caller, callee) })
	n.relayBytes(ctx, callee, caller)
	directions.Wait()
}

// relayBytes forwards one direction of a connection, and then its end.
func (n *Network) relayBytes(ctx context.Context, source, destination endpoint) {
	_ = source.connection.SetReadBuffer(receiveBufferSize)
	output := destination.connection
	uplink := n.getUplink(source.host)
	buffer := make([]byte, chunkSize)
	for {
		length, readErr := source.connection.Read(buffer)
		if uplink.Limit() != rate.Inf && uplink.WaitN(ctx, length) != nil {
			return
		}
		if n.waitUntilUnblocked(ctx, source.host, destination.host) != nil {
			return
		}
		if readErr != nil {
			_ = output.CloseWrite()
			return
		}
		if _, err := output.Write(buffer[:length]); err != nil {
			source.connection.Close()
			return
		}
	}
}
