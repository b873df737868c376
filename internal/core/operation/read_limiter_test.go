package operation

import (
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// limiterFixture is also the clock of its limiter.
type limiterFixture struct {
	readLimiter
	now        reactor.Instant
	codeCounts map[protocol.Code]int
}

func newLimiterFixture() *limiterFixture {
	f := &limiterFixture{codeCounts: map[protocol.Code]int{}}
	f.reactor, f.queues = reactor.New(reactor.Config{Clock: f, Random: rand.New(rand.NewPCG(1, 1))}), map[readDestination]*readQueue{}
	return f
}

func (f *limiterFixture) GetMonotonicTime() reactor.Instant { return f.now }

func (*limiterFixture) GetWallTime() protocol.Timestamp { return 0 }

func (f *limiterFixture) requestSlots(destination readDestination, count int) {
	for range count {
		f.acquireSlot(destination, time.Second, func(err error) { f.codeCounts[protocol.GetCode(err)]++ })
	}
}

// expectResults checks the results of the requests that have ended since the previous call.
func (f *limiterFixture) expectResults(t *testing.T, code protocol.Code, count int) {
	t.Helper()
	if f.reactor.Flush(); !maps.Equal(f.codeCounts, map[protocol.Code]int{code: count}) {
		t.Fatalf("the results are %v, expected %d with code %s", f.codeCounts, count, code)
	}
	clear(f.codeCounts)
}

func TestReadLimiterBoundsEachDestination(t *testing.T) {
	f, first, second := newLimiterFixture(), readDestination{peer: 1}, readDestination{peer: 1, group: 1}
	f.requestSlots(first, maxPendingReadCount+1)
	f.requestSlots(second, 1)
	f.expectResults(t, protocol.CodeOK, maxPendingReadCount+1)
	f.now += time.Second
	f.expectResults(t, protocol.CodeOverloaded, 1)
	f.requestSlots(first, 3)
	f.releaseSlot(first, nil)
	f.expectResults(t, protocol.CodeOK, 1)
	f.releaseSlot(first, protocol.NewError(protocol.CodeUnreachable, "no reply"))
	f.expectResults(t, protocol.CodeUnreachable, 2)
	f.requestSlots(first, 1)
	f.expectResults(t, protocol.CodeOK, 1)
	for range maxPendingReadCount {
		f.releaseSlot(first, nil)
	}
	if f.releaseSlot(second, nil); len(f.queues) != 0 {
		t.Errorf("%d queues remain, expected 0", len(f.queues))
	}
}

func TestReadLimiterScalesWithTheFastestReply(t *testing.T) {
	f, destination := newLimiterFixture(), readDestination{peer: 1}
	f.requestSlots(destination, 1)
	f.recordReply(destination, 3*limitScaleUnit)
	f.recordReply(destination, time.Minute)
	f.requestSlots(destination, maxLimitScale*maxPendingReadCount)
	f.expectResults(t, protocol.CodeOK, 3*maxPendingReadCount)
}
