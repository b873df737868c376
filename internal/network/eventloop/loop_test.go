package eventloop

import (
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

type recordingNetwork struct {
	mutex                  sync.Mutex
	queuedCount, sentCount int
}

func (n *recordingNetwork) Send(protocol.PeerID, protocol.Envelope) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.queuedCount++
}

func (n *recordingNetwork) Flush() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.sentCount = n.queuedCount
}

func TestTimersFireAtTheirDeadlines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := newLoop(1, &recordingNetwork{}, slog.Default(), newRuntimeTimer)
		var actual []time.Duration
		record := func() { actual = append(actual, loop.Reactor.GetNow()) }
		for _, delay := range []time.Duration{time.Minute, 2 * time.Second, time.Hour, 3 * time.Hour} {
			loop.Run(func() { loop.Reactor.RunAfter(delay, record) })
		}
		cancelled := loop.Reactor.NewTimer(record)
		loop.Run(func() { cancelled.Reset(time.Second) })
		loop.Run(cancelled.Stop)
		time.Sleep(2 * time.Hour) // The clock of synctest is simulated.
		loop.Stop()
		time.Sleep(2 * time.Hour)
		if expected := []time.Duration{2 * time.Second, time.Minute, time.Hour}; !slices.Equal(actual, expected) {
			t.Errorf("timers fired at %v, expected %v", actual, expected)
		}
	})
}

func TestEventsAreSerializedAndFlushed(t *testing.T) {
	const eventCount = 100
	network := &recordingNetwork{}
	loop := newLoop(1, network, slog.Default(), newRuntimeTimer)
	var callers sync.WaitGroup
	for range eventCount {
		callers.Go(func() {
			loop.Run(func() { loop.Reactor.Defer(func() { loop.Reactor.Notify(2, &protocol.Ping{}) }) })
		})
	}
	callers.Wait()
	loop.Stop()
	<-loop.GetStopSignal()
	if loop.Run(func() { t.Error("an event ran after Stop") }) || network.sentCount != eventCount {
		t.Errorf("sent %d envelopes, expected %d and a refused event", network.sentCount, eventCount)
	}
}

func (*recordingNetwork) IsConnected(protocol.PeerID) bool { return true }

func (*recordingNetwork) RetainConnection(protocol.PeerID) {}

func TestKernelTimerRunsTheRemainingTimersInOrder(t *testing.T) {
	loop := newLoop(1, &recordingNetwork{}, slog.Default(), newKernelTimer)
	defer loop.Stop()
	fired := make(chan time.Duration, 4)
	startTimer := func(delay time.Duration) *reactor.Timer {
		return loop.Reactor.RunAfter(delay, func() { fired <- delay })
	}
	loop.Run(func() { startTimer(time.Hour) })
	loop.Run(func() {
		startTimer(20 * time.Millisecond)
		startTimer(time.Millisecond).Stop()
		startTimer(time.Microsecond)
	})
	for _, expected := range []time.Duration{time.Microsecond, 20 * time.Millisecond} {
		if actual := <-fired; actual != expected {
			t.Errorf("the timer of %s fired, expected that of %s", actual, expected)
		}
	}
}
