package transport

import (
	"sync"
	"sync/atomic"
)

// Pacer limits and observes the output of one Stream. It is safe for concurrent use, also before and after that stream.
type Pacer struct {
	mutex  sync.Mutex
	rate   int64
	socket *socket // Nil unless the stream has bulk output.
	// fallback enforces the rate where the kernel cannot.
	fallback *Shaper
	// Where the kernel reports no deliveries, writtenCount and isWriting stand in for them.
	writtenCount, deliveredBase int64
	isWriting                   bool
	lastDelivery                *Delivery // Nil unless the kernel has reported one.

	reportCount atomic.Int64 // Of the progress reports that the stream has read.
}

// Delivery is the progress of a stream's output.
type Delivery struct {
	ByteCount int64
	// IsNetworkLimited tells that further bytes wait for the network, and not for the sending or the receiving process.
	IsNetworkLimited bool
}

// SetPacer must precede the first write. The stream's bytes then do not count as served.
func (s *Stream) SetPacer(pacer *Pacer) { s.pacer = pacer }

// SetRate sets the limit in bytes per second. Zero removes it.
func (p *Pacer) SetRate(rate int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if rate != p.rate {
		p.rate = rate
		p.applyRateLocked()
	}
}

func (p *Pacer) applyRateLocked() {
	if p.socket == nil || p.socket.setMaxPacingRate(p.rate) {
		return
	}
	if p.fallback == nil {
		p.fallback = NewShaper()
	}
	p.fallback.SetRate(p.rate)
}

// GetDelivery returns the current progress.
func (p *Pacer) GetDelivery() Delivery {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.socket != nil {
		if delivery, isKnown := p.socket.getDelivery(); isKnown {
			p.lastDelivery = &Delivery{ByteCount: delivery.ByteCount - p.deliveredBase}
			return Delivery{ByteCount: p.lastDelivery.ByteCount, IsNetworkLimited: delivery.IsNetworkLimited}
		}
		// The socket is closed, and the bytes that it had buffered were never delivered.
		if p.lastDelivery != nil {
			return *p.lastDelivery
		}
	}
	return Delivery{ByteCount: p.writtenCount, IsNetworkLimited: p.isWriting}
}

// setSocket moves the limit to the socket next, which may be nil. p may be nil.
func (p *Pacer) setSocket(next *socket) {
	if p == nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.socket == next {
		return
	}
	if p.socket != nil && p.rate != 0 {
		p.socket.setMaxPacingRate(0)
	}
	p.socket = next
	if next == nil {
		return
	}
	delivery, isKnown := next.getDelivery()
	if isKnown {
		p.lastDelivery = &Delivery{ByteCount: p.writtenCount}
	}
	p.deliveredBase = delivery.ByteCount - p.writtenCount
	if p.rate != 0 {
		p.applyRateLocked()
	}
}

// isLimited reports whether there is a limit. p may be nil.
func (p *Pacer) isLimited() bool {
	if p == nil {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.rate != 0
}

// getFallback returns nil unless the process must enforce the rate. p may be nil.
func (p *Pacer) getFallback() *Shaper {
	if p == nil {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.fallback
}

func (p *Pacer) recordWrite(isWriting bool, byteCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isWriting, p.writtenCount = isWriting, p.writtenCount+int64(byteCount)
}
