package bench

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"

	"custody/internal/bench/homenet"
)

const bulkBufferSize = 64 << 10

type flowDirection bool

const (
	directionUpload   flowDirection = true
	directionDownload flowDirection = false
)

// bulkServer is a host with an unlimited link, with which homes exchange endless TCP streams.
type bulkServer struct {
	listener net.Listener
	address  netip.AddrPort
	flows    sync.WaitGroup
}

func (b *benchmark) startBulkServer() (*bulkServer, error) {
	spec := b.local.Homes.GetClientHome().GetSpec()
	spec.ForwardsPort = true
	host, err := b.local.AllocateHome(spec)
	if err != nil {
		return nil, err
	}
	listener, err := host.Home.Listen(host.Listen.String())
	return &bulkServer{listener: listener, address: host.Advertise}, err
}

// startFlow sends as fast as TCP can until ctx ends, and adds the bytes that arrive to byteCount. It is not safe for concurrent use.
func (s *bulkServer) startFlow(ctx context.Context, home *homenet.Home, direction flowDirection, byteCount *atomic.Int64) (err error) {
	var sender, receiver net.Conn
	if sender, err = home.Dial(ctx, s.address); err != nil {
		return err
	}
	if receiver, err = s.listener.Accept(); err != nil {
		sender.Close()
		return err
	}
	if direction == directionDownload {
		sender, receiver = receiver, sender
	}
	s.flows.Go(func() { repeatTransfer(ctx, sender, sender.Write, new(atomic.Int64)) })
	s.flows.Go(func() { repeatTransfer(ctx, receiver, receiver.Read, byteCount) })
	return nil
}

func repeatTransfer(ctx context.Context, connection net.Conn, transfer func([]byte) (int, error), byteCount *atomic.Int64) {
	context.AfterFunc(ctx, func() { connection.Close() })
	for buffer := make([]byte, bulkBufferSize); ; {
		length, err := transfer(buffer)
		if err != nil {
			return
		}
		byteCount.Add(int64(length))
	}
}

// close waits for the flows, whose contexts must have ended.
func (s *bulkServer) close() {
	s.listener.Close()
	s.flows.Wait()
}
