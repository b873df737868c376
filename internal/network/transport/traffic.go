package transport

import (
	"context"
	"net"
	"sync/atomic"
	"time"
)

// Every byte and every connection of an Endpoint passes its trafficMeter, which counts both directions and applies the Shaper.
// The counts are those of the network interface. The process sees only TCP payload, so it adds an estimate
// of the headers and of the packets that the kernel sends by itself. Only retransmitted data is missing.

const (
	// A packet has an Ethernet, an IP and a TCP header with timestamps.
	ipv4HeaderSize = 14 + 20 + 32
	ipv6HeaderSize = 14 + 40 + 32
	// segmentPayloadSize is that of a full packet behind PPPoE or a tunnel, and slightly below that of plain Ethernet.
	segmentPayloadSize = 1400
	// Beside its data, each side of a connection sends at most a SYN, a FIN and the acknowledgements of the other side's.
	connectionPacketCount = 4
	// synInterval is the shortest pause after which a kernel repeats an unanswered SYN.
	synInterval = time.Second
)

// GetPayloadRate returns the TCP payload that full IPv4 packets carry within wireRate. Both are in bytes per second.
func GetPayloadRate(wireRate int64) int64 {
	return int64(float64(wireRate) * segmentPayloadSize / (segmentPayloadSize + ipv4HeaderSize))
}

type trafficMeter struct {
	shaper *Shaper // Nil for no limit.

	// The fields of Statistics with the same names.
	sentByteCount, receivedByteCount         atomic.Uint64
	wireSentByteCount, wireReceivedByteCount atomic.Uint64
	servedByteCount, relayedByteCount        atomic.Uint64
}

// dialTCP counts the attempts of a dial. It waits while control traffic exceeds the limit, because absent peers can cause many dials.
func (m *trafficMeter) dialTCP(ctx context.Context, dialer *net.Dialer, family Family, address string) (net.Conn, error) {
	const synSize = ipv6HeaderSize + 8 // A SYN has further options.
	if err := m.shaper.waitForBytes(ctx, classControl, synSize); err != nil {
		return nil, err
	}
	startedAt := time.Now()
	conn, err := dialer.DialContext(ctx, string(family), address)
	repeatedSize := int(time.Since(startedAt)/synInterval) * synSize
	m.shaper.chargeBytes(classControl, repeatedSize)
	m.wireSentByteCount.Add(uint64(synSize + repeatedSize))
	return conn, err
}

// connectionMeter is the part of a trafficMeter for one TCP connection.
type connectionMeter struct {
	*trafficMeter
	headerSize int
	class      atomic.Uint32   // The trafficClass of the current bytes.
	lifetime   context.Context // Ends when the connection is closed.
	cancel     context.CancelFunc
}

func (m *trafficMeter) addConnection(conn net.Conn) *connectionMeter {
	c := &connectionMeter{trafficMeter: m, headerSize: ipv6HeaderSize}
	if getRemoteAddress(conn).Addr().Is4() {
		c.headerSize = ipv4HeaderSize
	}
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	overhead := connectionPacketCount * c.headerSize
	m.shaper.chargeBytes(classControl, overhead)
	m.wireSentByteCount.Add(uint64(overhead))
	m.wireReceivedByteCount.Add(uint64(overhead))
	return c
}

func (c *connectionMeter) getClass() trafficClass { return trafficClass(c.class.Load()) }

func (c *connectionMeter) setClass(class trafficClass) { c.class.Store(uint32(class)) }

// getOverhead returns the size of the headers of payloadSize bytes. Their acknowledgements have at most the same size.
func (c *connectionMeter) getOverhead(payloadSize int) int {
	return (payloadSize + segmentPayloadSize - 1) / segmentPayloadSize * c.headerSize
}

// waitForOutput blocks until payloadSize bytes may be written, or the connection is closed.
func (c *connectionMeter) waitForOutput(payloadSize int) error {
	if c.shaper.waitForBytes(c.lifetime, c.getClass(), payloadSize+c.getOverhead(payloadSize)) != nil {
		return net.ErrClosed
	}
	return nil
}

// writeIfAllowed runs write, which must not block and returns how many of payloadSize bytes it has written, unless those bytes have to wait.
func (c *connectionMeter) writeIfAllowed(payloadSize int, write func() int) (count int) {
	if c.shaper.hasCapacity(c.getClass(), payloadSize+c.getOverhead(payloadSize)) {
		count = write()
		c.shaper.takeTokens(c.getClass(), count+c.getOverhead(count))
		c.recordOutput(count)
	}
	return count
}

func (c *connectionMeter) recordOutput(payloadSize int) {
	overhead := c.getOverhead(payloadSize)
	c.sentByteCount.Add(uint64(payloadSize))
	c.wireSentByteCount.Add(uint64(payloadSize + overhead))
	c.wireReceivedByteCount.Add(uint64(overhead))
}

// recordInput charges the acknowledgements of bytes that have been read. A fast download would send more
// of them than a low limit allows, so the reader of more than a message waits, which slows the remote side down.
func (c *connectionMeter) recordInput(payloadSize int) {
	overhead := c.getOverhead(payloadSize)
	c.receivedByteCount.Add(uint64(payloadSize))
	c.wireReceivedByteCount.Add(uint64(payloadSize + overhead))
	c.wireSentByteCount.Add(uint64(overhead))
	if payloadSize <= minChunkSize {
		c.shaper.chargeBytes(c.getClass(), overhead)
	} else {
		_ = c.shaper.waitForBytes(c.lifetime, c.getClass(), overhead) // On a closed connection the next read fails.
	}
}
