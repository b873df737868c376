package transport

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// A shaped write has the bytes of chunkDuration, which is the queue that it causes in a router.
	chunkDuration = 10 * time.Millisecond
	minChunkSize  = 4 << 10
	// A burst is burstChunkCount chunks, so that a late wake-up loses no bandwidth.
	burstChunkCount = 3
	// Control traffic may use maxControlShare of the limit. The rest keeps documents readable and moving during a flood of control messages.
	maxControlShare = 0.8
	// A client opens 16 connections to a holder at once, and gives up if a ping then takes 1.5 s. Their handshakes
	// and confirmations fit into minControlBurstSize. Streams wait until that burst is repaid, so the mean stays within the limit.
	minControlBurstSize = 96 << 10
	// maxSparseSize covers each flight of a handshake. A larger control write shows a backlog.
	maxSparseSize = 3000
	// maxUnrequestedDebt bounds the delay that bytes cause which the process cannot hold back, such as the kernel's acknowledgements.
	// Otherwise a flood of incoming packets would silence the peer.
	maxUnrequestedDebt = 2 * time.Second
)

// trafficClass selects the priority of bytes in a Shaper. All classes but classBulk are control traffic, which never waits for classBulk.
type trafficClass uint32

const (
	// classControl is for control connections, offers and the handshakes that this process starts.
	classControl trafficClass = iota
	// One write of each of the next two classes at a time joins the queue of classControl. A ping then waits
	// for two writes, however many readers connect, and however many connections have more to send than the limit allows.
	classDataHandshake // The answer to the handshake of an inbound data connection.
	classBacklog       // A write of classControl above maxSparseSize.
	// classBulk is for streams and relayed bytes, which get what control traffic leaves.
	classBulk
	classCount
)

// Shaper limits the total rate of the bytes that pass it. It is safe for concurrent use, and a nil Shaper has no limit.
type Shaper struct {
	// All bytes take tokens from totalLimiter. Control traffic waits only for controlLimiter.
	totalLimiter, controlLimiter *rate.Limiter
	// turns lets one caller of each class reserve tokens at a time, so that a caller who gives up has wasted none.
	turns     [classCount]chan struct{}
	chunkSize atomic.Int64 // Zero while there is no limit.
}

// NewShaper returns a Shaper without a limit.
func NewShaper() *Shaper {
	s := &Shaper{totalLimiter: rate.NewLimiter(rate.Inf, minChunkSize), controlLimiter: rate.NewLimiter(rate.Inf, minControlBurstSize)}
	for class := range classCount {
		s.turns[class] = make(chan struct{}, 1)
	}
	return s
}

func (s *Shaper) getLimiter(class trafficClass) *rate.Limiter {
	if class == classBulk {
		return s.totalLimiter
	}
	return s.controlLimiter
}

// SetRate sets the limit in bytes per second. Zero removes it.
func (s *Shaper) SetRate(byteRate int64) {
	if byteRate == 0 {
		s.chunkSize.Store(0)
		return
	}
	size := max(int64(float64(byteRate)*chunkDuration.Seconds()), minChunkSize)
	s.totalLimiter.SetBurst(burstChunkCount * int(size))
	s.totalLimiter.SetLimit(rate.Limit(byteRate))
	s.controlLimiter.SetBurst(max(burstChunkCount*int(size), minControlBurstSize))
	s.controlLimiter.SetLimit(rate.Limit(maxControlShare * float64(byteRate)))
	s.chunkSize.Store(size)
}

func (s *Shaper) isLimited() bool { return s != nil && s.chunkSize.Load() > 0 }

// getMaxQueueSize returns the queued bytes from which envelopes to one destination are dropped. Under a low limit
// MaxQueueSize would hold minutes of messages for which no caller waits any more.
func (s *Shaper) getMaxQueueSize() int {
	if !s.isLimited() {
		return MaxQueueSize
	}
	return int(min(float64(s.controlLimiter.Limit())*RetransmissionTimeout.Seconds(), MaxQueueSize))
}

// limitChunk returns the first chunkCount chunks of bytes, or all bytes if there is no limit.
func (s *Shaper) limitChunk(bytes []byte, chunkCount int) []byte {
	if !s.isLimited() {
		return bytes
	}
	return bytes[:min(len(bytes), chunkCount*max(int(s.chunkSize.Load()), minChunkSize))]
}

// waitForBytes blocks until byteCount bytes may be sent. The callers of a class pass in the order of their arrival.
func (s *Shaper) waitForBytes(ctx context.Context, class trafficClass, byteCount int) error {
	if !s.isLimited() {
		return nil
	}
	if class == classControl && byteCount > maxSparseSize {
		class = classBacklog
	}
	turns := []chan struct{}{s.turns[class]}
	if class == classDataHandshake || class == classBacklog {
		turns = append(turns, s.turns[classControl])
	}
	for _, turn := range turns {
		select {
		case turn <- struct{}{}:
			defer func() { <-turn }()
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	if delay := s.takeTokens(class, byteCount); delay > 0 {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// hasCapacity reports whether waitForBytes would return at once.
func (s *Shaper) hasCapacity(class trafficClass, byteCount int) bool {
	return !s.isLimited() || len(s.turns[class]) == 0 && s.getLimiter(class).Tokens() >= float64(byteCount)
}

// chargeBytes makes later callers wait for byteCount bytes that have been sent without waitForBytes.
func (s *Shaper) chargeBytes(class trafficClass, byteCount int) {
	if !s.isLimited() {
		return
	}
	// The write of a waiting caller is debt too.
	limiter := s.getLimiter(class)
	if -limiter.Tokens() < float64(limiter.Limit())*maxUnrequestedDebt.Seconds()+float64(2*s.chunkSize.Load()) {
		s.takeTokens(class, byteCount)
	}
}

// takeTokens returns the time after which the bytes may be sent.
func (s *Shaper) takeTokens(class trafficClass, byteCount int) (delay time.Duration) {
	// The tokens are taken in parts, because the burst may shrink at any time. The limit may have ended while the caller awaited its turn.
	for now := time.Now(); byteCount > 0 && s.isLimited(); byteCount -= minChunkSize {
		partSize := min(byteCount, minChunkSize)
		delay = s.totalLimiter.ReserveN(now, partSize).DelayFrom(now)
		if class != classBulk {
			delay = s.controlLimiter.ReserveN(now, partSize).DelayFrom(now)
		}
	}
	return delay
}
